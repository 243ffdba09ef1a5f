package server

import (
	"math/rand/v2"
	"sync/atomic"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

// spillSizeDivisor is the ratio of gateway.max_queue_bytes to spillSize, which is 1,024 events by default.
const spillSizeDivisor = 32

// submissionRouter selects the loop of each submission. Waking a loop costs more than packing a submission, so
// they fill one loop after the other (journal/294-http-cpu.md). Busy loops need no wake-up, and get equal shares.
// It is safe for concurrent use.
type submissionRouter struct {
	// pendingSizes has, for each loop, the event bytes of its unanswered submissions.
	pendingSizes []atomic.Int64
	spillSize    int64
	isLoopBusy   func(index int) bool // It may be nil.
}

type submissionCallback = func(multibatch.Reply, error)

func newSubmissionRouter(loopCount, maxQueueSize int) submissionRouter {
	return submissionRouter{
		pendingSizes: make([]atomic.Int64, loopCount), spillSize: int64(maxQueueSize / spillSizeDivisor),
	}
}

// selectLoop returns a loop's index, and the callback that replaces complete.
func (r *submissionRouter) selectLoop(events []byte, complete submissionCallback) (int, submissionCallback) {
	randomIndex := rand.IntN(len(r.pendingSizes))
	if randomIndex != 0 && r.isLoopBusy != nil && r.isLoopBusy(randomIndex) {
		return randomIndex, complete
	}
	for index := range r.pendingSizes {
		pendingSize, size := &r.pendingSizes[index], int64(len(events))
		if pendingSize.Load() >= r.spillSize {
			continue
		}
		pendingSize.Add(size)
		return index, func(reply multibatch.Reply, err error) {
			pendingSize.Add(-size)
			complete(reply, err)
		}
	}
	return randomIndex, complete
}
