package server

import (
	"context"
	"sync/atomic"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/logclient"
)

// lineageCache asks the replicas for wire.ClientLineage.Roots when a client first needs them. The ancestors of a
// gateway's history never change.
type lineageCache struct {
	roots    atomic.Pointer[[][4]byte]
	requests chan struct{}
}

func newLineageCache() *lineageCache { return &lineageCache{requests: make(chan struct{}, 1)} }

// getRoots is gateway.Options.GetLineageRoots.
func (c *lineageCache) getRoots() [][4]byte {
	if roots := c.roots.Load(); roots != nil {
		return *roots
	}
	select {
	case c.requests <- struct{}{}:
	default:
	}
	return nil
}

// serveRequests returns once the cache is filled or ctx has ended.
func (c *lineageCache) serveRequests(ctx context.Context, p *process) {
	for c.roots.Load() == nil {
		select {
		case <-ctx.Done():
			return
		case <-c.requests:
		}
		historyID := p.gateway.uplink.GetHistoryID()
		if historyID.IsZero() {
			continue
		}
		feed := p.replicaReader.GetFeedEndpoints()
		history, err := logclient.FetchHistory(changestream.WithKnownHistory(ctx, historyID), logclient.SubscribeConfig{
			ClusterID: feed.ClusterID, TLSConfig: feed.TLSConfig, AdminAddresses: feed.AdminAddresses,
		})
		if err != nil || history.ID != historyID {
			continue // The client's next attempt repeats the request.
		}
		roots := [][4]byte{historyID.GetRootPrefix()}
		for _, earlier := range history.Earlier {
			roots = append(roots, wire.HistoryID(earlier.ID).GetRootPrefix())
		}
		c.roots.Store(&roots)
	}
}
