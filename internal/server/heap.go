package server

import (
	"runtime/debug"
	"time"

	"github.com/palomar-seats/packlog/internal/heap"
)

// The replicated state is off the Go heap, so the live heap is small and the packs that pass through
// would trigger several collections per second. Each one stops every loop twice and moves the loops
// between threads. A pointer-free allocation that is never touched raises the heap goal by twice its
// size, and costs resident memory only as garbage accumulates (journal/005-replica-latency.md).
const (
	replicaBallastSize = 256 << 20
	gatewayBallastSize = 128 << 20
)

const (
	// minPrefaultSessionCount sessions announce a load for which a replica keeps its heap resident.
	minPrefaultSessionCount = 128
	sessionCheckInterval    = 100 * time.Millisecond
	// prefaultInterval is shorter than the two minutes after which the runtime collects an idle heap.
	prefaultInterval = time.Minute
)

func allocateBallast(isReplica bool) []byte {
	if isReplica {
		return make([]byte, replicaBallastSize)
	}
	return make([]byte, gatewayBallastSize)
}

// keepHeapResident prefaults the heap of a replica that has many sessions and little traffic, as
// before a sale. It returns when the process stops.
func (p *process) keepHeapResident() {
	var lastPrefaultTime time.Time
	for ticks := time.Tick(sessionCheckInterval); ; {
		select {
		case <-p.stopping:
			return
		case <-ticks:
		}
		if time.Since(lastPrefaultTime) < prefaultInterval || p.replica.GetStatus().SessionCount < minPrefaultSessionCount {
			continue
		}
		var collections debug.GCStats
		debug.ReadGCStats(&collections)
		// Traffic that causes collections uses the whole heap anyway.
		if lastPrefaultTime.IsZero() || time.Since(collections.LastGC) > prefaultInterval/2 {
			heap.Prefault(replicaBallastSize)
		}
		lastPrefaultTime = time.Now()
	}
}
