package server

import (
	"math"
	"os"
	"runtime/debug"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/internal/platform/heap"
)

// The replicated state is off the Go heap, so the live heap is small and fan-out copies or a backlog
// would trigger several collections per second. Each one stops every loop twice and moves the loops
// between threads. A pointer-free allocation that is never touched raises the heap goal,
// and costs resident memory only as garbage accumulates (journal/005-replica-latency.md).
const (
	// replicaHeadroom and gatewayHeadroom are what that ballast adds to the allocations between two collections.
	replicaHeadroom = 256 << 20
	gatewayHeadroom = 128 << 20
	// replicaGCPercent is below the default because a replica's live heap is mostly caches without pointers. They
	// cost a collection nothing, and the default would double their resident size (journal/checks/401-soak-memory.md).
	replicaGCPercent = 50
)

// gatewayHugeHeapSize covers the heap of a gateway with about 30,000 clients, and its garbage. Each request touches
// the state of another client, and would miss the TLB several times.
const gatewayHugeHeapSize = 1 << 30

const (
	// minPrefaultSessionCount sessions announce a load for which a replica keeps its heap resident.
	minPrefaultSessionCount = 128
	sessionCheckInterval    = 100 * time.Millisecond
	// replicaHeapGrowth covers the buffers that a load adds to the live heap, and their share of the headroom.
	replicaHeapGrowth = 128 << 20
	// maxIdleEventCount events per sessionCheckInterval count as little traffic.
	maxIdleEventCount = 1000
	// prefaultInterval is shorter than the two minutes after which the runtime collects an idle heap.
	prefaultInterval = time.Minute
)

// processHeap outlasts a restart of the node within the process. A second ballast could reuse pages, which the runtime
// zeroes and so makes resident.
var processHeap struct {
	once    sync.Once
	ballast []byte
}

// configureHeap sets up the garbage collector of the process at its first call.
func configureHeap(isReplica bool) {
	processHeap.once.Do(func() {
		processHeap.ballast = createBallast(isReplica)
		excludeFromMemoryLimit(int64(len(processHeap.ballast)))
	})
}

// excludeFromMemoryLimit raises GOMEMLIMIT by byteCount, which the runtime counts although it is not resident.
func excludeFromMemoryLimit(byteCount int64) {
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), math.MaxInt64-byteCount) + byteCount)
}

// createBallast also sets the collector's percentage or the huge pages that go with the result.
func createBallast(isReplica bool) (ballast []byte) {
	switch {
	case isReplica && os.Getenv("GOGC") != "":
		return make([]byte, replicaHeadroom)
	case isReplica:
		debug.SetGCPercent(replicaGCPercent)
		return make([]byte, replicaHeadroom*100/replicaGCPercent)
	}
	ballast = make([]byte, gatewayHeadroom)
	heap.AdviseHugePages(gatewayHugeHeapSize)
	if os.Getenv("GOGC") == "" {
		go heap.CollectEarly(nil)
	}
	return ballast
}

// prefaultSchedule selects the times at which a replica has many sessions and little traffic, as before a sale.
type prefaultSchedule struct {
	eventCount uint64
	// earliestTime is zero until the first prefault.
	earliestTime time.Time
}

// isPrefaultDue is called every sessionCheckInterval.
func (s *prefaultSchedule) isPrefaultDue(now time.Time, sessionCount, eventCount uint64) bool {
	isIdle := eventCount-s.eventCount <= maxIdleEventCount
	s.eventCount = eventCount
	isDue := isIdle && sessionCount >= minPrefaultSessionCount && !now.Before(s.earliestTime)
	// Traffic postpones the next prefault, or the pause of a view change would start one.
	if isDue || !isIdle && !s.earliestTime.IsZero() {
		s.earliestTime = now.Add(prefaultInterval)
	}
	return isDue
}

// keepHeapResident prefaults a replica's heap on a prefaultSchedule. It returns when the process stops.
func (p *process) keepHeapResident() {
	var schedule prefaultSchedule
	for ticks := time.Tick(sessionCheckInterval); ; {
		select {
		case <-p.stopping:
			return
		case <-ticks:
		}
		status := p.replica.GetStatus()
		isDue := schedule.isPrefaultDue(time.Now(), status.SessionCount, status.EventCount)
		if isDue {
			heap.Prefault(replicaHeadroom + replicaHeapGrowth)
		}
	}
}

// getEventCount returns the number of events that the process has executed, or else passed on.
func (p *process) getEventCount() uint64 {
	if p.replica != nil {
		return p.replica.GetStatus().EventCount
	}
	return p.gateway.GetStatistics().EventCount
}
