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

// startFetchingPeerFeeds calls each other replica as pollFeedStatus does. The results are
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
			hasPaths := false
			p.pollFeedStatus(ctx, config.NewReplicaID(index), func(fetched changestream.FeedStatus) {
				mutex.Lock()
				defer mutex.Unlock()
				if !hasPaths {
					paths, hasPaths = slices.Concat(paths, fetched.ArchivePaths), true
				}
				firstOp.Store(max(firstOp.Load(), fetched.ConfirmedFirstOp))
			})
		})
	}
	return func() []string {
		mutex.Lock()
		defer mutex.Unlock()
		return paths
	}, firstOp.Load
}

// pollFeedStatus visits the first answer of replica id. In an event log it continues until one has a ConfirmedFirstOp.
func (p *process) pollFeedStatus(ctx context.Context, id config.NodeID, visit func(changestream.FeedStatus)) {
	for delay := minPeerStatusDelay; ; delay = min(2*delay, maxPeerStatusDelay) {
		client := admin.NewClient(p.Cluster.GetCurrent(), p.credentials.NewMonitorClient())
		status, err := client.GetStatus(ctx, id)
		client.Close()
		// The feed of a replica with a closed data directory has no oldest op.
		if err == nil && status.Replica != nil && status.Replica.Feed.OldestOp > 0 {
			visit(status.Replica.Feed)
			if !status.Replica.KeepsUnarchivedOps || status.Replica.Feed.ConfirmedFirstOp > 0 {
				return
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
	}
}
