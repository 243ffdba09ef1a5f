package heap

import (
	"runtime"
	"runtime/metrics"
	"time"
)

const (
	idleCheckInterval = time.Second
	// A process is idle during an idleCheckInterval with at most maxIdleEventCount events and maxIdleAllocatedBytes.
	maxIdleEventCount     = 10_000
	maxIdleAllocatedBytes = 8 << 20
	// An idle process collects once it has allocated 1/headroomDivisor of what would start a collection.
	headroomDivisor = 4
)

type sample struct {
	eventCount uint64
	// objectBytes includes the garbage. liveBytes is the result of the last collection, and the next one ends at
	// about goalBytes.
	objectBytes, liveBytes, goalBytes int64
}

func takeSample(eventCount uint64) sample {
	values := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"},
	}
	metrics.Read(values)
	return sample{
		eventCount:  eventCount,
		objectBytes: int64(values[0].Value.Uint64()),
		liveBytes:   int64(values[1].Value.Uint64()),
		goalBytes:   int64(values[2].Value.Uint64()),
	}
}

// getHeadroom returns the bytes between two collections, at most liveBytes: GOGC or CollectEarly may raise the goal.
func (s sample) getHeadroom() int64 { return min(s.goalBytes-s.liveBytes, s.liveBytes) }

func isCollectionDue(previous, current sample) bool {
	allocatedBytes := current.objectBytes - previous.objectBytes // It is negative after a collection.
	isIdle := current.eventCount-previous.eventCount <= maxIdleEventCount &&
		allocatedBytes >= 0 && allocatedBytes <= maxIdleAllocatedBytes
	return isIdle && current.objectBytes-current.liveBytes > current.getHeadroom()/headroomDivisor
}

// CollectWhileIdle collects garbage early while the result of getEventCount grows slowly, until stop is closed. The
// handshakes before a sale would otherwise leave the next collection to its first seconds
// (journal/313-collections-at-peak.md).
func CollectWhileIdle(stop <-chan struct{}, getEventCount func() uint64) {
	var previous sample
	for ticks := time.Tick(idleCheckInterval); ; {
		select {
		case <-stop:
			return
		case <-ticks:
		}
		current := takeSample(getEventCount())
		if isCollectionDue(previous, current) {
			runtime.GC()
		}
		previous = current
	}
}
