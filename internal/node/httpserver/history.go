package httpserver

import (
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/protocol/historyheader"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// A request that names a history waits for up to historyTimeout until a new gateway has reached a primary.
	historyTimeout      = time.Second
	historyPollInterval = 5 * time.Millisecond
)

// historyGuard names the gateway's history in responses, and refuses the callers that expect another one.
type historyGuard struct {
	clusterID    wire.ClusterID
	clusterText  string
	replacedIDs  []wire.ClusterID
	hasTLS       bool
	getHistoryID func() wire.HistoryID
	// value is nil until the gateway has a history, which then never changes.
	value atomic.Pointer[string]
}

// getValue returns the header's value, or "" while the gateway has no history.
func (g *historyGuard) getValue() string {
	if value := g.value.Load(); value != nil {
		return *value
	}
	if g.getHistoryID == nil || g.getHistoryID().IsZero() {
		return ""
	}
	value := historyheader.FormatValue(g.getHistoryID())
	g.value.Store(&value)
	return value
}

// getResponseValue returns "" to a caller that expects another cluster, whose history it must not adopt.
func (g *historyGuard) getResponseValue(statusCode int, requestHeader http.Header) string {
	if statusCode == http.StatusMisdirectedRequest && g.checkCluster(requestHeader) != nil {
		return ""
	}
	return g.getValue()
}

// isSuccessorOf is false until the gateway has a history.
func (g *historyGuard) isSuccessorOf(clusterText string) bool {
	return g.getValue() != "" &&
		slices.ContainsFunc(g.replacedIDs, func(id wire.ClusterID) bool { return id.String() == clusterText })
}

// checkCluster also refuses a caller that names no cluster, but a history with another root. That caller would adopt
// the history of a rehearsal. With TLS it has verified the cluster.
func (g *historyGuard) checkCluster(header http.Header) error {
	if len(header[wire.ClusterHeader]) > 0 || g.hasTLS || len(g.replacedIDs) > 0 || g.getValue() == "" {
		return httpjson.CheckClusterHeader(header, g.clusterID)
	}
	for _, expected := range header[historyheader.Name] {
		id, err := historyheader.ParseValue(expected)
		if err == nil && id.GetRootPrefix() != g.getHistoryID().GetRootPrefix() {
			return httpjson.NewError(http.StatusMisdirectedRequest, "wrong_cluster",
				"the caller expects history %s, but the node serves history %s of cluster %s, which has no "+
					"replaced_cluster_ids", id, g.getHistoryID(), g.clusterID)
		}
	}
	return nil
}

func (g *historyGuard) refuseOtherHistories(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		for _, expected := range request.Header[historyheader.Name] {
			if err := g.checkValue(request, expected); err != nil {
				writer.Header()["Connection"] = httpjson.CloseConnection // The caller is not authenticated yet.
				httpjson.WriteResponse(writer, nil, err)
				return
			}
		}
		handler.ServeHTTP(writer, request)
	})
}

func (g *historyGuard) checkValue(request *http.Request, expected string) error {
	const idSize = 2 * len(wire.HistoryID{})
	if value := g.getValue(); value != "" && (expected == value || expected == value[:idSize]) {
		return nil
	}
	if err := httpjson.CheckClusterHeader(request.Header, g.clusterID); err != nil {
		return err
	}
	expectedID, err := historyheader.ParseValue(expected)
	if err != nil {
		return httpjson.NewInputError("%v", err)
	}
	LeaveLoop(request.Context())
	for deadline := time.Now().Add(historyTimeout); g.getValue() == ""; time.Sleep(historyPollInterval) {
		if time.Now().After(deadline) {
			return httpjson.NewError(http.StatusServiceUnavailable, "unavailable",
				"the caller expects history %s, but the node has not reached a primary since its start", expectedID)
		}
	}
	if err := g.checkCluster(request.Header); err != nil {
		return err
	}
	if id := g.getHistoryID(); id != expectedID && !id.IsSuccessorOf(expectedID) {
		return httpjson.NewError(http.StatusMisdirectedRequest, historyheader.ErrorCode,
			"the caller expects history %s or a later fork of it, but the node serves history %s", expectedID, id)
	}
	return nil
}
