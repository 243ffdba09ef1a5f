package replica

import (
	"cmp"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// TimingReporter tells gateways where their packs have spent time.
type TimingReporter interface {
	// GetCPUWait returns the total time for which the threads on a request's path have waited for a CPU.
	GetCPUWait() time.Duration
	// SendTiming precedes the Environment.SendResult of the pack that timing describes.
	SendTiming(gateway uint64, timing wire.PackTiming)
}

// prepareTimes are those of a prepare that this primary has created. commitTime is 0 before the commit.
type prepareTimes struct {
	storedSize               int
	creationTime, commitTime time.Duration
}

// unansweredPack is what the primary knows of a pack until it sends the result.
type unansweredPack struct {
	arrivalTime, cpuWaitAtArrival time.Duration
	// prepare is nil while the pack is queued.
	prepare *prepareTimes
}

func (b *prepareBuilder) newUnansweredPack() unansweredPack {
	pack := unansweredPack{arrivalTime: b.getMonotonicTime()}
	if b.timingReporter != nil {
		pack.cpuWaitAtArrival = b.timingReporter.GetCPUWait()
	}
	return pack
}

// finishPack removes a pack whose result is about to be sent. It reports the timing if this primary prepared it.
// The wait for the backups' results, after readyTime, counts as Sync: a gateway takes Execution for a backlog.
func (b *prepareBuilder) finishPack(id multibatch.PackID, readyTime time.Duration) {
	pack := b.queue.unanswered[id]
	delete(b.queue.unanswered, id)
	if b.timingReporter == nil || pack.prepare == nil {
		return
	}
	now := b.getMonotonicTime()
	executionDelay := max(readyTime-cmp.Or(pack.prepare.commitTime, now), 0)
	b.timingReporter.SendTiming(id.Gateway, wire.PackTiming{
		PrepareWait: pack.prepare.creationTime - pack.arrivalTime,
		Sync:        now - pack.prepare.creationTime - executionDelay,
		Execution:   executionDelay,
		CPUWait:     b.timingReporter.GetCPUWait() - pack.cpuWaitAtArrival,
	})
}
