package gateway

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func (h *harness) submitWriteWithTimeout(timeout time.Duration) {
	batch := multibatch.NewKeyedBatch("scope", "key", buildEvents(1, 1, 1))
	batch.GetRemainingTime = func() time.Duration { return timeout }
	require.NoError(h.t, h.gateway.Submit(h.now, Sender{}, batch, func(multibatch.Reply, error) {}))
}

func TestDeadlineOfASubmittedWriteIsWithinItsTimeout(t *testing.T) {
	h := newHarness(t, Options{})
	h.announcePrimaryAtTime(0, 1000)
	h.submitWriteWithTimeout(9900 * time.Millisecond)
	h.submitWriteWithTimeout(9100 * time.Millisecond)
	h.submitKeyedWrite()
	h.submitWriteWithTimeout(time.Hour)
	h.poll()
	h.requirePackDeadlines(0, 1009, 1030)
}

func TestPackBeforeTheFirstStatusGetsTheEarliestDeadlineOfItsWrites(t *testing.T) {
	h := newHarness(t, Options{})
	h.setStatus(0, wire.GatewayStatus{})
	h.submitKeyedWrite()
	h.submitWriteWithTimeout(9 * time.Second)
	h.advance(5 * time.Second)
	h.announcePrimaryAtTime(0, 1000)
	h.requirePackDeadlines(0, 1004)
}
