package server

import (
	"time"

	"github.com/palomar-seats/packlog/internal/heap"
)

// The replicated state is off the Go heap, so the live heap is small and fan-out copies or a backlog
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
	// maxIdleEventCount events per sessionCheckInterval count as little traffic.
	maxIdleEventCount = 1000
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
	var lastEventCount uint64
	for ticks := time.Tick(sessionCheckInterval); ; {
		select {
		case <-p.stopping:
			return
		case <-ticks:
		}
		status := p.replica.GetStatus()
		isIdle := status.EventCount-lastEventCount <= maxIdleEventCount
		if lastEventCount = status.EventCount; isIdle && status.SessionCount >= minPrefaultSessionCount && time.Since(lastPrefaultTime) >= prefaultInterval {
			heap.Prefault(replicaBallastSize)
			lastPrefaultTime = time.Now()
		}
	}
}
