package clientcore

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

var resendRefusal = &wire.Refusal{IsOverloaded: true}

func (h *harness) expectFreeSlotCount(expected int) {
	h.t.Helper()
	count := 0
	for ; h.session.CanSubmit(); count++ {
		h.submit(1, 0)
		h.session.Abandon(h.session.window.next-1, context.Canceled)
	}
	if count != expected {
		h.t.Fatalf("the session accepts %d requests, expected %d", count, expected)
	}
}

func TestAbandonedRequestKeepsItsSlotUntilItIsAnswered(t *testing.T) {
	h := newReadyHarness(t, Config{})
	h.expectFreeSlotCount(wire.ClientMaxInFlight)
	h.receive(wire.AppendClientRefusal(nil, 10, resendRefusal))
	h.expectFreeSlotCount(1)
	h.reply(3, multibatch.StatusApplied)
	h.expectFreeSlotCount(3)
	h.now = h.session.getResendDeadline()
	h.session.resend(h.now)
	h.expectFreeSlotCount(1)
	h.session.active.OnDisconnected(h.now, io.EOF)
	h.runNextTimer()
	h.completeHandshake(0)
	h.expectFreeSlotCount(wire.ClientMaxInFlight)
}

func TestWindowOfAbandonedRequestsDetectsASilentGateway(t *testing.T) {
	h := newReadyHarness(t, Config{GatewayCount: 2})
	h.expectFreeSlotCount(wire.ClientMaxInFlight)
	for len(h.connections) == 1 {
		h.runNextTimer()
	}
	expectAtMost(t, "time of the next dial", h.now, 4*time.Second)
}

func TestEachCopyCarriesTheRemainingTime(t *testing.T) {
	h := newReadyHarness(t, Config{})
	h.submitRequest(Request{Deadline: 8 * time.Second, Priority: wire.PriorityLow})
	if first := h.expectRequests(1)[0]; first.Timeout != 8*time.Second || first.Priority != wire.PriorityLow {
		t.Fatalf("the first copy has timeout %v and priority %d", first.Timeout, first.Priority)
	}
	h.now = 3 * time.Second
	h.session.ResetConnection(h.now)
	h.completeHandshake(0)
	if second := h.expectRequests(1)[0]; second.Timeout != 5*time.Second || second.Priority.IsSheddable() {
		t.Fatalf("the second copy has timeout %v and priority %d", second.Timeout, second.Priority)
	}
	// The first copy may have been applied.
	h.receive(wire.AppendClientRefusal(nil, 1, shedRefusal))
	h.expectOutcomes()
	h.session.Abandon(1, ErrDeadline)
	h.expectOutcomes(OutcomeUnknown)
}

func TestRequestsBehindAShedOneAreResentOnce(t *testing.T) {
	h := newReadyHarness(t, Config{})
	for _, priority := range []wire.Priority{wire.PriorityNormal, wire.PriorityNormal, wire.PriorityUrgent} {
		h.submitRequest(Request{Priority: priority})
	}
	h.expectRequests(1, 2, 3)
	h.receive(wire.AppendClientRefusal(nil, 1, shedRefusal))
	h.receive(wire.AppendClientRefusal(nil, 2, resendRefusal))
	h.receive(wire.AppendClientRefusal(nil, 3, resendRefusal))
	h.runNextTimer()
	expectAtMost(t, "time of the resend", h.now, 5*time.Millisecond)
	if lowest := h.expectRequests(2, 3)[0].LowestUnanswered; lowest != 2 {
		t.Fatalf("LowestUnanswered is %d, expected 2", lowest)
	}
	h.expectOutcomes(OutcomeNotApplied)
	if err := h.completions[0].Err; !errors.Is(err, wire.ErrOverloaded) {
		t.Fatalf("error is %v, expected ErrOverloaded", err)
	}
}

func TestWindowFollowsTheQueueDelayAndTimeouts(t *testing.T) {
	h := newReadyHarness(t, Config{})
	// runRoundTrip fills the congestion window, answers it, and returns its size.
	runRoundTrip := func(queueDelay time.Duration) (count int) {
		for ; h.session.canSubmitSheddable(h.now); count++ {
			h.submit(1, 0)
		}
		for h.session.GetPendingCount() > 0 {
			h.replyWithQueueDelay(h.session.window.lowest, queueDelay)
		}
		return count
	}
	expectDoubling := func() {
		t.Helper()
		for expected := 1; expected <= wire.ClientMaxInFlight; expected *= 2 {
			if count := runRoundTrip(wire.CongestedQueueDelay - time.Millisecond); count != expected {
				t.Fatalf("the window is %d, expected %d", count, expected)
			}
		}
	}
	for expected := wire.ClientMaxInFlight; expected > 1; expected /= 2 {
		if count := runRoundTrip(wire.CongestedQueueDelay); count != expected {
			t.Fatalf("the window is %d, expected %d", count, expected)
		}
	}
	expectDoubling()
	h.submit(6, time.Millisecond)
	h.runNextTimer()
	h.reply(h.session.window.next-1, multibatch.StatusApplied)
	expectDoubling()
}
