// Package mockfeed imitates the change feed of a replica.
package mockfeed

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Replica is one of three. Its feed has one change, at op 1.
type Replica struct {
	IsIsolated bool
	// IsBusy refuses every stream.
	IsBusy bool
	// ConsumerOp is the op that a named consumer has reported last.
	ConsumerOp atomic.Uint64
}

// StartServer returns the replica's admin address.
func (r *Replica) StartServer(t testing.TB) string {
	server := httptest.NewServer(r)
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// ServeHTTP implements http.Handler.
func (r *Replica) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	clusterID := wire.ClusterID{1}
	switch {
	case request.URL.Path == changestream.StatusPath:
		if op, err := strconv.ParseUint(request.Header.Get(changestream.ConsumerOpHeader), 10, 64); err == nil {
			r.ConsumerOp.Store(op)
		}
		_ = json.NewEncoder(writer).Encode(changestream.Status{
			ClusterID: clusterID, HistoryID: new(wire.HistoryID(clusterID)),
			ReplicaCount: 3, Op: 1, OldestOp: 1, IsIsolated: r.IsIsolated,
		})
		return
	case r.IsBusy:
		http.Error(writer, "busy", http.StatusServiceUnavailable)
		return
	case request.URL.Query().Get(changestream.FromParameter) == "1":
		var encoder changestream.Encoder
		encoder.Begin(changestream.Header{ClusterID: clusterID, Op: 1})
		blocks, _ := encoder.AppendRecord(nil)
		_, _ = writer.Write(encoder.Finish(blocks))
	}
	_ = http.NewResponseController(writer).Flush()
	<-request.Context().Done()
}
