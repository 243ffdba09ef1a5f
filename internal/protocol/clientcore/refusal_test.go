package clientcore

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

var (
	rateRefusal  = &wire.Refusal{Text: "max_rate", RetryAfter: 100 * time.Millisecond}
	scopeRefusal = &wire.Refusal{Text: "shows", IsForbidden: true}
)

func TestLimitRefusalDelaysTheResendAndKeepsTheOrder(t *testing.T) {
	h := newReadyHarness(t, Config{})
	h.submit(3, 0)
	h.expectRequests(1, 2, 3)
	h.receive(wire.AppendClientRefusal(wire.AppendClientRefusal(nil, 2, rateRefusal), 3, rateRefusal))
	h.reply(1, multibatch.StatusApplied)
	h.submit(1, 0)
	h.session.Tick(rateRefusal.RetryAfter - 1)
	h.expectRequests()
	h.now = 2 * rateRefusal.RetryAfter
	h.session.Tick(h.now)
	for sequence := uint64(2); sequence <= 4; sequence++ {
		h.expectRequests(sequence)
		h.reply(sequence, multibatch.StatusApplied)
	}
	h.expectOutcomes(OutcomeApplied, OutcomeApplied, OutcomeApplied, OutcomeApplied)
	if refusal := h.session.GetLimitRefusal(); refusal != nil {
		t.Fatalf("GetLimitRefusal is %v, expected nil", refusal)
	}
}

func TestForbiddenRequestFailsAloneAndIsSkipped(t *testing.T) {
	h := newReadyHarness(t, Config{})
	h.submit(2, 0)
	h.expectRequests(1, 2)
	h.receive(wire.AppendClientRefusal(nil, 1, scopeRefusal))
	h.reply(2, multibatch.StatusGap)
	h.runNextTimer()
	if lowest := h.expectRequests(2)[0].LowestUnanswered; lowest != 2 {
		t.Fatalf("LowestUnanswered is %d, expected 2", lowest)
	}
	h.reply(2, multibatch.StatusApplied)
	h.expectOutcomes(OutcomeNotApplied, OutcomeApplied)
	if err := h.completions[0].Err; !errors.Is(err, wire.ErrForbidden) {
		t.Fatalf("error is %v, expected ErrForbidden", err)
	}
}

func TestRefusalProvesNothingAboutTheCopyOfAnEarlierConnection(t *testing.T) {
	for _, refusal := range []*wire.Refusal{rateRefusal, scopeRefusal} {
		h := newReadyHarness(t, Config{})
		h.submit(1, 0)
		h.session.active.OnDisconnected(h.now, io.EOF)
		h.submit(1, 0)
		h.runNextTimer()
		h.completeHandshake(0)
		h.expectRequests(1, 1, 2)
		h.receive(wire.AppendClientRefusal(wire.AppendClientRefusal(nil, 1, refusal), 2, refusal))
		h.session.Abandon(1, ErrDeadline)
		h.session.Abandon(2, ErrDeadline)
		h.expectOutcomes(OutcomeUnknown, OutcomeNotApplied)
	}
}
