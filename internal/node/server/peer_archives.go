package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/internal/node/admin"
	"github.com/palomar-seats/packlog/internal/node/config"
)

// The delay between the status calls to a peer that does not answer doubles between these bounds.
const (
	minPeerStatusDelay = 250 * time.Millisecond
	maxPeerStatusDelay = 8 * time.Second
)

// startFetchingPeerArchivePaths calls each other replica until it has answered once. The result is
// ReplicaNodeOptions.GetPeerArchivePaths.
func (p *process) startFetchingPeerArchivePaths() (getPaths func() []string) {
	var mutex sync.Mutex
	var paths []string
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
			fetched := p.fetchArchivePaths(ctx, config.NewReplicaID(index))
			mutex.Lock()
			defer mutex.Unlock()
			paths = slices.Concat(paths, fetched)
		})
	}
	return func() []string {
		mutex.Lock()
		defer mutex.Unlock()
		return paths
	}
}

// fetchArchivePaths returns nil if ctx ends, or if replica id has no archive or runs an earlier release.
func (p *process) fetchArchivePaths(ctx context.Context, id config.NodeID) []string {
	for delay := minPeerStatusDelay; ; delay = min(2*delay, maxPeerStatusDelay) {
		client := admin.NewClient(p.Cluster.GetCurrent(), p.credentials.NewMonitorClient())
		status, err := client.GetStatus(ctx, id)
		client.Close()
		// The feed of a replica with a closed data directory has no oldest op.
		if err == nil && status.Replica != nil && status.Replica.Feed.OldestOp > 0 {
			return status.Replica.Feed.ArchivePaths
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(delay):
		}
	}
}
