package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/ticketing/stateread"
)

const (
	// seatMapTimeout lets a second replica answer before the HTTP API's cached map is too old to serve.
	seatMapTimeout = 600 * time.Millisecond
	// slowReadTimeout bounds every other read from one replica.
	slowReadTimeout = 3 * time.Second
	// concurrentReadCount bounds a node's seat map reads in flight, and separately its other reads.
	concurrentReadCount = 2
	// adminClientLifetime bounds the use of replaced addresses and certificates.
	adminClientLifetime = 10 * time.Second
)

// replicaReader reads the state of a backup, or else of the primary, through its admin address.
type replicaReader struct {
	process                     *process
	seatMapSlots, slowReadSlots *semaphore.Weighted
	// preferredIndex is the backup that answered last, modulo the replica count.
	preferredIndex atomic.Int64

	mutex        sync.Mutex
	client       *admin.Client
	creationTime time.Time // Of client.
}

func newReplicaReader(p *process) *replicaReader {
	reader := &replicaReader{
		process:       p,
		seatMapSlots:  semaphore.NewWeighted(concurrentReadCount),
		slowReadSlots: semaphore.NewWeighted(concurrentReadCount),
	}
	reader.preferredIndex.Store(int64(p.Index))
	p.closers = append(p.closers, func() { reader.getClient().Close() })
	return reader
}

func (r *replicaReader) getClient() *admin.Client {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.creationTime) > adminClientLifetime {
		if r.client != nil {
			r.client.Close()
		}
		r.client = admin.NewClient(r.process.Cluster.GetCurrent(), r.process.credentials.NewMonitorClient())
		r.creationTime = time.Now()
	}
	return r.client
}

// readState is a stateread.Source.
func (r *replicaReader) readState(ctx context.Context, query stateread.Query) (stateread.Answer, error) {
	slots, timeout := r.slowReadSlots, slowReadTimeout
	if query.Kind == stateread.KindSeatMap || query.Kind == stateread.KindSectionCounts {
		slots, timeout = r.seatMapSlots, seatMapTimeout
	}
	if err := slots.Acquire(ctx, 1); err != nil {
		return stateread.Answer{}, err
	}
	defer slots.Release(1)
	queryText, _ := json.Marshal(query) // A Query always has an encoding.

	var failures []error
	replicaCount, firstIndex, primaryIndex := len(r.process.Cluster.Replicas), int(r.preferredIndex.Load()), -1
	for offset := range replicaCount {
		index := (firstIndex + offset) % replicaCount
		answer, err := r.callReplica(ctx, index, stateReadPath, queryText, timeout)
		if err == nil {
			r.preferredIndex.Store(int64(index))
			return answer, nil
		}
		failures = append(failures, err)
		if refusal, ok := errors.AsType[*admin.RefusalError](err); ok && refusal.StatusCode == http.StatusConflict {
			primaryIndex = index
		}
	}
	if primaryIndex >= 0 {
		answer, err := r.callReplica(ctx, primaryIndex, stateReadPath+"?"+allowsPrimaryParameter, queryText, timeout)
		if err == nil {
			return answer, nil
		}
		failures = append(failures, err)
	}
	return stateread.Answer{}, fmt.Errorf("no replica serves its state: %s", errors.Join(failures...).Error())
}

func (r *replicaReader) callReplica(
	ctx context.Context, index int, path string, queryText []byte, timeout time.Duration,
) (answer stateread.Answer, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err = r.getClient().CallWithBody(ctx, config.NewReplicaID(index), http.MethodGet, path, queryText, &answer)
	return answer, err
}

// subscribeToChanges is httpapi.Options.Subscribe.
func (p *process) subscribeToChanges(
	ctx context.Context, settings client.SubscribeConfig,
) (*client.Subscription, error) {
	for _, node := range p.Cluster.GetCurrent().Replicas {
		settings.AdminAddresses = append(settings.AdminAddresses, node.AdminAddress)
	}
	settings.ClusterID, settings.TLSConfig = p.Cluster.ClusterID, p.credentials.NewMonitorClient().NewTLSConfig()
	return client.Subscribe(ctx, settings)
}
