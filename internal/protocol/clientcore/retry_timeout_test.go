package clientcore

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

// A resend while the gateway answers earlier copies would make each request slower than the last.
func TestReplyWithoutResultsRestartsTheRetryTimeout(t *testing.T) {
	for sequence, status := range map[uint64]multibatch.Status{1: multibatch.StatusStale, 2: multibatch.StatusGap} {
		h := newHarness(t, Config{GatewayCount: 1}, 1)
		h.completeHandshake(0)
		h.submit(2, 0)
		h.session.SendDuplicate(2, h.session.window.getEntry(2).events)
		h.expectRequests(1, 2, 2)
		h.reply(1, multibatch.StatusApplied)
		retryTimeout := h.session.group.config.RetryTimeout
		h.advanceTime(retryTimeout - time.Second)
		h.reply(sequence, status)
		h.advanceTime(retryTimeout - time.Second)
		h.expectRequests()
		h.advanceTime(2 * time.Second)
		h.expectRequests(2)
	}
}
