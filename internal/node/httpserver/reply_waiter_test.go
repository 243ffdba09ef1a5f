package httpserver

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

func TestOverdueWaitStillGetsItsOwnReply(t *testing.T) {
	var watchdog replyWatchdog
	for sequence := range uint64(9) {
		waiter, isOverdue, startTime := replyWaiters.Get().(*replyWaiter), sequence%3 == 2, time.Now()
		if !isOverdue {
			waiter.complete(multibatch.Reply{Checksum: sequence}, nil)
		}
		result := waiter.awaitUsualReply(&watchdog)
		duration := time.Since(startTime)
		if result.isOverdue != isOverdue || isOverdue && duration < usualReplyTimeout {
			t.Fatalf("wait %d has isOverdue %v after %v, expected %v", sequence, result.isOverdue, duration, isOverdue)
		}
		if isOverdue {
			waiter.complete(multibatch.Reply{Checksum: sequence}, nil)
			result = <-waiter.completions
		}
		if result.reply.Checksum != sequence {
			t.Fatalf("wait %d has the completion %+v, expected its own reply", sequence, result)
		}
	}
}
