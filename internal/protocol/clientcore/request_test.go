package clientcore

import (
	"errors"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestWindowIsBoundedByLowestUnanswered(t *testing.T) {
	h := newReadyHarness(t, Config{})
	h.submit(wire.ClientMaxInFlight, 0)
	h.reply(2, multibatch.StatusApplied)
	if _, err := h.session.Submit(0, Request{Events: newEvents(0)}); !errors.Is(err, ErrWindowFull) {
		t.Fatalf("error is %v while sequence 1 is unanswered", err)
	}
	h.reply(1, multibatch.StatusApplied)
	h.sent = nil
	h.submit(2, 0)
	if lowest := h.expectRequests(65, 66)[0].LowestUnanswered; lowest != 3 {
		t.Errorf("lowest unanswered is %d, expected 3", lowest)
	}
}

func TestGapsOfAPipelineCauseOneResend(t *testing.T) {
	h := newReadyHarness(t, Config{})
	h.submit(4, 0)
	h.expectRequests(1, 2, 3, 4)
	for sequence := uint64(2); sequence <= 4; sequence++ {
		h.reply(sequence, multibatch.StatusGap)
	}
	h.submit(1, 0)
	h.expectRequests()
	h.runNextTimer()
	h.expectRequests(1, 2, 3, 4, 5)
}

func TestGapOfAnEarlierCopyCausesNoResend(t *testing.T) {
	h := newReadyHarness(t, Config{})
	h.submit(3, 0)
	h.reply(2, multibatch.StatusGap)
	h.runNextTimer()
	h.expectRequests(1, 2, 3, 1, 2, 3)
	h.reply(3, multibatch.StatusGap)
	h.submit(1, 0)
	h.expectRequests(4)
}

func TestPathThatAlwaysReordersCostsAtMostThreeCopiesPerRequest(t *testing.T) {
	h := newReadyHarness(t, Config{})
	h.submit(wire.ClientMaxInFlight, 0)
	// Of each transmission only the lowest request is applied.
	for w := &h.session.window; w.pendingCount > 0; {
		for sequence := w.cursor - 1; sequence > w.lowest; sequence-- {
			h.reply(sequence, multibatch.StatusGap)
		}
		h.reply(w.lowest, multibatch.StatusApplied)
		h.advanceTime(10 * time.Millisecond)
	}
	expectAtMost(t, "copy count", len(h.sent), 3*wire.ClientMaxInFlight)
}

func TestBusyMakesPendingRequestsGoOneAtATime(t *testing.T) {
	h := newReadyHarness(t, Config{})
	h.submit(3, 0)
	h.reply(1, multibatch.StatusApplied)
	h.reply(2, multibatch.StatusBusy)
	h.reply(3, multibatch.StatusGap)
	h.runNextTimer()
	h.submit(2, 0)
	h.expectRequests(1, 2, 3, 2)
	h.reply(2, multibatch.StatusApplied)
	h.expectRequests(3)
	h.reply(3, multibatch.StatusApplied)
	h.expectRequests(4, 5)
}

func TestRetryTimeoutResendsOnlyTheLowestRequest(t *testing.T) {
	h := newReadyHarness(t, Config{RetryTimeout: time.Millisecond})
	h.submit(3, 0)
	for range 3 {
		h.runNextTimer()
	}
	h.expectRequests(1, 2, 3, 1, 1, 1)
}

// advanceTime runs the timers that are due within duration.
func (h *harness) advanceTime(duration time.Duration) {
	endTime := h.now + duration
	for h.session.GetNextDeadline() <= endTime {
		h.runNextTimer()
	}
	h.now = endTime
}

func TestSlowRepliesDoNotEachCauseACopy(t *testing.T) {
	h := newReadyHarness(t, Config{RetryTimeout: 10 * time.Millisecond})
	h.submit(wire.ClientMaxInFlight, 0)
	h.sent = nil
	for sequence := range uint64(wire.ClientMaxInFlight) {
		h.advanceTime(15 * time.Millisecond)
		h.reply(sequence+1, multibatch.StatusApplied)
	}
	h.expectRequests(1)

	// The results of a request that was submitted after the timeout reset the backoff.
	h.submit(2, 0)
	h.reply(65, multibatch.StatusApplied)
	h.advanceTime(15 * time.Millisecond)
	h.expectRequests(65, 66, 66)
}

func TestRetryTimeoutResendsTheCloseFrame(t *testing.T) {
	h := newReadyHarness(t, Config{RetryTimeout: time.Millisecond})
	h.session.Close(0)
	h.runNextTimer()
	if len(h.sent) != 2 || h.sent[1].GetType() != wire.ClientFrameClose {
		t.Errorf("sent frames are %v, expected two close frames", h.sent)
	}
}

func TestNotAppliedNeedsProof(t *testing.T) {
	for name, test := range map[string]struct {
		prepare  func(*harness)
		expected []Outcome
	}{
		"transmitted": {func(*harness) {}, []Outcome{OutcomeUnknown, OutcomeUnknown}},
		"gap": {func(h *harness) {
			h.reply(2, multibatch.StatusGap)
		}, []Outcome{OutcomeUnknown, OutcomeUnknown}},
		"submitted during a reconnection": {func(h *harness) {
			h.session.ResetConnection(0)
			h.submit(1, 0)
		}, []Outcome{OutcomeUnknown, OutcomeUnknown, OutcomeNotApplied}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newReadyHarness(t, Config{})
			h.submit(2, 0)
			test.prepare(h)
			h.session.Abort()
			h.expectOutcomes(test.expected...)
		})
	}
}

func TestAbandonedRequestHoldsBackLaterOnesUntilItIsSkipped(t *testing.T) {
	h := newHarness(t, Config{}, 1)
	h.submit(1, 0)
	h.submit(1, time.Millisecond)
	h.submit(1, 0)
	h.runNextTimer()
	h.expectOutcomes(OutcomeNotApplied)
	h.completeHandshake(0)
	h.expectRequests(1)
	h.reply(1, multibatch.StatusApplied)
	if lowest := h.expectRequests(3)[0].LowestUnanswered; lowest != 3 {
		t.Errorf("lowest unanswered is %d, expected 3", lowest)
	}
}

func TestWrongReplyIsNeverAResult(t *testing.T) {
	for name, corrupt := range map[string]func(*wire.ClientReply){
		"other request": func(reply *wire.ClientReply) {
			*reply = newReply(4, multibatch.StatusApplied)
			reply.Sequence = 1
		},
		"flipped bit": func(reply *wire.ClientReply) { reply.Results[5] ^= 1 },
		"zero status": func(reply *wire.ClientReply) { reply.Status = 0 },
		"stale":       func(reply *wire.ClientReply) { *reply = newReply(1, multibatch.StatusStale) },
	} {
		h := newReadyHarness(t, Config{})
		h.submit(1, 0)
		reply := newReply(1, multibatch.StatusApplied)
		corrupt(&reply)
		h.receive(wire.AppendClientReply(nil, reply))
		h.expectOutcomes(OutcomeUnknown)
		if !errors.Is(h.completions[0].Err, ErrInvalidReply) {
			t.Errorf("%s: error is %v", name, h.completions[0].Err)
		}
	}
}

func TestDuplicateOfAnsweredRequestGetsExtraReply(t *testing.T) {
	h := newReadyHarness(t, Config{})
	h.submit(1, 0)
	h.reply(1, multibatch.StatusApplied)
	if !h.session.SendDuplicate(1, newEvents(1)) || h.session.SendDuplicate(2, newEvents(2)) {
		t.Fatal("SendDuplicate must accept exactly the transmitted sequences")
	}
	h.expectRequests(1, 1)
	h.reply(1, multibatch.StatusDuplicate)
	h.expectOutcomes(OutcomeApplied)
	if len(h.extraReplies) != 1 || !VerifyReply(testSessionID, newEvents(1), h.extraReplies[0]) {
		t.Errorf("extra replies are %v", h.extraReplies)
	}
}

func TestRetryTimeoutDoubles(t *testing.T) {
	h := newReadyHarness(t, Config{RetryTimeout: 10 * time.Millisecond})
	h.submit(1, 0)
	for _, expected := range []time.Duration{10, 30, 70, 150, 230} {
		h.expectRequests(1)
		h.runNextTimer()
		if h.now != expected*time.Millisecond {
			t.Fatalf("resend time is %v, expected %d ms", h.now, expected)
		}
	}
}

// discardingDriver is the cheapest driver.
type discardingDriver struct{ harness }

func (*discardingDriver) Send([]byte)           {}
func (*discardingDriver) Close()                {}
func (*discardingDriver) OnComplete(Completion) {}

// newRoundTrip returns a function that submits one request of 4 events and answers it.
func newRoundTrip(t testing.TB) func() {
	session := newReadyHarness(t, Config{}).session
	session.driver, session.active.link = &discardingDriver{}, &discardingDriver{}
	events, results := make([]byte, 4*multibatch.EventSize), make([]byte, 4*multibatch.ResultSize)
	digest := multibatch.ComputeEventsDigest(events)
	var frame []byte
	return func() {
		sequence, err := session.Submit(0, Request{Events: events})
		frame = wire.AppendClientReply(frame[:0], wire.ClientReply{
			Sequence: sequence, Status: uint8(multibatch.StatusApplied), Results: results,
			Checksum: multibatch.ComputeReplyChecksumFromDigest(testSessionID, sequence, digest, results),
		})
		session.active.Receive(0, frame)
		if err != nil || session.GetNextDeadline() != NoDeadline {
			t.Fatalf("request is still pending, error %v", err)
		}
	}
}

func TestRoundTripDoesNotAllocate(t *testing.T) {
	if count := testing.AllocsPerRun(100, newRoundTrip(t)); count != 0 {
		t.Errorf("a round trip allocates %v times", count)
	}
}

func BenchmarkRoundTrip(b *testing.B) {
	runRoundTrip := newRoundTrip(b)
	for b.Loop() {
		runRoundTrip()
	}
}

func TestRepeatedBusyStatusSlowsTheResends(t *testing.T) {
	h := newReadyHarness(t, Config{})
	for h.submit(1, 0); h.now < time.Second; h.runNextTimer() {
		h.reply(1, multibatch.StatusBusy)
	}
	expectAtMost(t, "copies in one second", len(h.sent), 100)
}
