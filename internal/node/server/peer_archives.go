package server

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
)

// The delay between the status calls to a peer that does not answer doubles between these bounds.
const (
	minPeerStatusDelay = 250 * time.Millisecond
	maxPeerStatusDelay = 8 * time.Second
)

// startFetchingPeerFeeds calls each other replica until it has answered once. The results are
// ReplicaNodeOptions.GetPeerArchivePaths and GetPeerFirstOp.
func (p *process) startFetchingPeerFeeds() (getPaths func() []string, getFirstOp func() uint64) {
	var mutex sync.Mutex
	var paths []string
	var firstOp atomic.Uint64
	var fetchers sync.WaitGroup
	ctx, cancel := context.WithCancel(context.Background())
	p.closers = append(p.closers, func() {
		cancel()
		fetchers.Wait()
	})
	for index := range p.Cluster.Replicas {
		if index == p.Index {
			continue
		}
		fetchers.Go(func() {
			fetched := p.fetchFeedStatus(ctx, config.NewReplicaID(index))
			mutex.Lock()
			defer mutex.Unlock()
			paths = slices.Concat(paths, fetched.ArchivePaths)
			firstOp.Store(max(firstOp.Load(), fetched.ConfirmedFirstOp))
		})
	}
	return func() []string {
		mutex.Lock()
		defer mutex.Unlock()
		return paths
	}, firstOp.Load
}

// fetchFeedStatus returns zero if ctx ends.
func (p *process) fetchFeedStatus(ctx context.Context, id config.NodeID) changestream.FeedStatus {
	for delay := minPeerStatusDelay; ; delay = min(2*delay, maxPeerStatusDelay) {
		client := admin.NewClient(p.Cluster.GetCurrent(), p.credentials.NewMonitorClient())
		status, err := client.GetStatus(ctx, id)
		client.Close()
		// The feed of a replica with a closed data directory has no oldest op.
		if err == nil && status.Replica != nil && status.Replica.Feed.OldestOp > 0 {
			return status.Replica.Feed
		}
		select {
		case <-ctx.Done():
			return changestream.FeedStatus{}
		case <-time.After(delay):
		}
	}
}
