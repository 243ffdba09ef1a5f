package vsr

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/wire"
)

// If a minority of the wall clocks is wrong, the true time lies between the latest time that a
// majority has reached and the earliest that a majority has not passed. While replicas are down, one
// wrong clock can hold those bounds far apart. The lower one alone would lag and later jump, which
// shortens the timeouts that began meanwhile. So each replica also keeps an estimate: a past lower
// bound, advanced by its monotonic clock. Between the bounds a majority decides, each replica by the
// later of its wall clock and its estimate. On a machine with right clocks, neither is ahead.

// peerClocks holds the clocks of a peer minus the local monotonic time. The delay of its last message
// makes them underestimates.
type peerClocks struct {
	wallOffset, estimateOffset int64
}

// GetClusterTime returns a time that each of a majority has reached by its wall clock or its estimate,
// so that a minority of wrong clocks expires nothing early. It is 0 without a live majority.
func (r *Replica) GetClusterTime() int64 {
	monotonic, wall := r.host.GetTime()
	lower, upper, isComplete := r.getTimeBounds(int64(monotonic), wall)
	if isComplete || lower == upper {
		return lower
	}
	offsets := append(make([]int64, 0, wire.MaxReplicaCount), max(wall-int64(monotonic), r.estimateOffset))
	for _, peer := range r.iterateLivePeers {
		offsets = append(offsets, max(peer.clocks.wallOffset, peer.clocks.estimateOffset))
	}
	return min(selectReached(offsets, r.getMajority())+int64(monotonic), upper)
}

// getTimeBounds returns zeros without a live majority. isComplete says that every replica is live.
func (r *Replica) getTimeBounds(monotonic, wall int64) (lower, upper int64, isComplete bool) {
	clocks := append(make([]int64, 0, wire.MaxReplicaCount), wall)
	for _, peer := range r.iterateLivePeers {
		clocks = append(clocks, peer.clocks.wallOffset+monotonic)
	}
	if len(clocks) < r.getMajority() {
		return 0, 0, false
	}
	slices.Sort(clocks)
	return clocks[len(clocks)-r.getMajority()], clocks[r.getMajority()-1], len(clocks) == r.ReplicaCount
}

// updateTimeEstimate raises the estimate to the lower bound and to the last timestamp in the log. It
// also lowers the estimate while every replica is live, so that no drift accumulates. A replica with a
// slow wall clock does not: a late message lowers the bound, and that replica may never regain it.
func (r *Replica) updateTimeEstimate() {
	monotonic, wall := r.host.GetTime()
	estimate, _, isComplete := r.getTimeBounds(int64(monotonic), wall)
	// A primary advances its peers' clocks by its own for up to margin, so a timestamp can be that far
	// ahead. If the estimate adopted it, the next timestamp would add to the error.
	margin := int64(r.Limits.FailureTicks+1) * int64(TickInterval)
	if !isComplete || wall < estimate-margin {
		estimate = max(estimate, r.estimateOffset+int64(monotonic), r.log.getHead().Timestamp-margin)
	}
	r.estimateOffset = estimate - int64(monotonic)
}
