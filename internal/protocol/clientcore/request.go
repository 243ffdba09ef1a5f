package clientcore

import (
	"errors"
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	maxRetryExponent = 3
	maxPauseExponent = 3
)

// CanSubmit reports whether Submit would accept a valid request.
func (s *Session) CanSubmit() bool {
	return s.window.next-s.window.lowest < wire.ClientMaxInFlight && s.isLoadBelow(wire.ClientMaxInFlight) &&
		!s.isClosing && !s.isFinished
}

// Submit gives the request the next sequence, which it returns, and transmits it if the session is
// ready. It fails with ErrEventSize, ErrWindowFull or ErrClosed.
func (s *Session) Submit(now time.Duration, request Request) (uint64, error) {
	size := len(request.Events)
	if size == 0 || size%multibatch.EventSize != 0 || size > multibatch.MaxEventCount*multibatch.EventSize {
		return 0, fmt.Errorf("%w, got %d bytes", ErrEventSize, size)
	}
	if s.isClosing || s.isFinished {
		return 0, ErrClosed
	}
	if !s.CanSubmit() {
		return 0, ErrWindowFull
	}
	s.startWaiting(now)
	s.group.now, s.congestion.hasSpareSlot = now, false
	sequence := s.window.add(now, request)
	s.transmit()
	return sequence, nil
}

// Abandon completes a pending request with reason and stops resending it. A transmitted copy may
// still be applied, but never after a later request of the session. It reports whether the request
// was pending.
func (s *Session) Abandon(sequence uint64, reason error) bool {
	if !s.window.isPending(sequence) {
		return false
	}
	s.failRequest(sequence, reason)
	s.transmit()
	return true
}

// SendDuplicate transmits another copy of a request under its original identity, also after it has
// completed, to exercise deduplication. events must equal the original events. The second reply
// goes to Driver.OnExtraReply; it has status stale once the cluster has released the cached one.
// It reports false, and sends nothing, if the session is not sending or the original is not
// transmitted yet. Do not duplicate a request that completed with OutcomeNotApplied.
func (s *Session) SendDuplicate(sequence uint64, events []byte) bool {
	if !s.canTransmit() || s.isCloseSent || sequence == 0 || sequence >= s.window.cursor {
		return false
	}
	if s.window.isPending(sequence) {
		s.window.getEntry(sequence).countCopy()
	}
	s.sendRequest(sequence, events)
	return true
}

func (s *Session) canTransmit() bool { return s.active != nil && s.resumeTime == 0 }

// transmit sends the requests from the cursor on, and the close frame when it is due.
func (s *Session) transmit() {
	if !s.canTransmit() {
		return
	}
	for w := &s.window; w.cursor < w.next; w.cursor++ {
		switch request := w.getEntry(w.cursor); request.state {
		case entryPending:
			if w.lowest < min(w.cursor, w.serialEnd) {
				return
			}
			request.countCopy()
			s.sendRequest(w.cursor, request.events)
		case entryAbandoned:
			// Later requests would be gaps until the earlier ones complete.
			return
		case entryAnswered:
		}
	}
	if s.isClosing && !s.isCloseSent && s.window.pendingCount == 0 {
		s.isCloseSent = true
		s.active.sendFrame(wire.AppendClientClose(s.getFrameBuffer()))
	}
}

func (s *Session) sendRequest(sequence uint64, events []byte) {
	w := &s.window
	if sequence < w.transmittedEnd {
		s.group.statistics.ResendCount++
	}
	w.transmittedEnd = max(w.transmittedEnd, sequence+1)
	request := wire.ClientRequest{Sequence: sequence, LowestUnanswered: min(w.lowest, sequence), Events: events}
	if w.isPending(sequence) {
		pending := w.getEntry(sequence)
		if pending.deadline != NoDeadline {
			request.Timeout = max(pending.deadline-s.group.now, 1)
		}
		// An earlier copy may have been applied, and only this one can fetch its results.
		if pending.unrefusedCopyCount == 1 || !pending.priority.IsSheddable() {
			request.Priority = pending.priority
		}
	}
	s.active.sendFrame(wire.AppendClientRequest(s.getFrameBuffer(), request))
}

// restartTransmission sends the pending requests on a connection that has become active, and restarts their timeouts.
func (s *Session) restartTransmission(now time.Duration) {
	s.active.silenceTime, s.progressTime = now, now
	s.resumeTime, s.retryCount, s.isCloseSent = 0, 0, false
	s.window.restart(now)
	s.group.now, s.congestion.abandonedSequences, s.congestion.resumeTime = now, nil, 0
	s.transmit()
}

func (s *Session) getResendDeadline() time.Duration {
	switch {
	case s.resumeTime != 0:
		return s.resumeTime
	case s.isWaiting():
		return s.progressTime + s.group.config.RetryTimeout<<s.retryCount
	default:
		return NoDeadline
	}
}

// resend ends a pause, or handles the retry timeout.
func (s *Session) resend(now time.Duration) {
	if s.resumeTime == 0 {
		s.handleRetryTimeout()
	}
	s.resumeTime, s.progressTime = 0, now
	s.transmit()
}

// handleRetryTimeout resends only the lowest request, or the close frame. A connection loses no
// copy, so the usual cause is an overloaded or unavailable cluster, and each copy adds to its load.
func (s *Session) handleRetryTimeout() {
	w := &s.window
	incrementUpTo(&s.retryCount, maxRetryExponent)
	s.retryEnd, s.isCloseSent = w.next, false
	if w.pendingCount > 0 {
		s.SendDuplicate(w.lowest, w.getEntry(w.lowest).events)
	} else {
		s.congestion.hasSpareSlot = true
	}
}

func (s *Session) handleReply(now time.Duration, reply wire.ClientReply) {
	// While the gateway works through earlier copies, a resend would only lengthen its queue. So
	// would a refresh: every logged copy restarts the session's idle timeout.
	s.progressTime, s.refreshTime = now, now
	if w := &s.window; w.abandonedSequence != 0 && reply.Sequence >= w.abandonedSequence {
		if reply.Sequence == w.abandonedSequence && multibatch.Status(reply.Status).HasResults() {
			s.observeLatency(now, now-w.abandonedStartTime)
		}
		w.abandonedSequence = 0
	}
	s.congestion.releaseAbandonedSlots(now, reply.Sequence)
	if !s.window.isPending(reply.Sequence) {
		s.driver.OnExtraReply(reply)
		return
	}
	switch status := multibatch.Status(reply.Status); status {
	case multibatch.StatusApplied, multibatch.StatusDuplicate:
		s.pauseCount = 0
		s.resetRefusalBackoff(reply.Sequence)
		if reply.Sequence >= s.retryEnd {
			s.retryCount = 0
		}
		s.observeLatency(now, now-s.window.getEntry(reply.Sequence).startTime)
		s.congestion.observeQueueDelay(now, reply.QueueDelay, s.getLoad())
		s.completeRequest(reply)
	case multibatch.StatusGap, multibatch.StatusBusy, multibatch.StatusMalformed:
		s.handleRetryStatus(now, reply.Sequence, status)
	case multibatch.StatusUnknownSession:
		s.finish(ErrSessionExpired)
	default:
		s.rejectReply(reply.Sequence,
			fmt.Errorf("%w: unanswered sequence %d has status %v", ErrInvalidReply, reply.Sequence, status))
	}
	s.transmit()
}

// handleRetryStatus resends after a copy had no effect. The status is no proof that the request is
// not applied, because a gateway may get the same pack committed twice.
func (s *Session) handleRetryStatus(now time.Duration, sequence uint64, status multibatch.Status) {
	w := &s.window
	request := w.getEntry(sequence)
	request.unansweredCopyCount = max(request.unansweredCopyCount, 1) - 1
	if status == multibatch.StatusBusy {
		w.serialEnd = w.next
	}
	// One rewind of w.cursor covers all gaps of a pipeline: a later gap is at or beyond w.cursor, or has an unanswered
	// copy. A rewind for each would multiply the copies with every round trip.
	if sequence >= w.cursor || request.unansweredCopyCount > 0 {
		return
	}
	// If the path reorders resent requests too, each pass over the window would apply only its first few.
	if sequence < w.rewindEnd {
		w.serialEnd = w.next
	}
	w.rewindEnd = w.transmittedEnd
	// The pause grows while the session makes no progress.
	w.cursor, s.resumeTime = w.lowest, now+s.group.addJitter(s.group.config.GapDelay<<s.pauseCount)
	incrementUpTo(&s.pauseCount, maxPauseExponent)
}

// VerifyReply reports whether reply carries the results of the request with these events.
func VerifyReply(sessionID uint64, events []byte, reply wire.ClientReply) bool {
	return len(reply.Results) == len(events)/multibatch.EventSize*multibatch.ResultSize &&
		reply.Checksum == multibatch.ComputeReplyChecksum(sessionID, reply.Sequence, events, reply.Results)
}

func (s *Session) completeRequest(reply wire.ClientReply) {
	request := s.window.getEntry(reply.Sequence)
	if !VerifyReply(s.id, request.events, reply) {
		s.rejectReply(reply.Sequence, fmt.Errorf("%w: checksum or result count of session %d, sequence %d",
			ErrInvalidReply, s.id, reply.Sequence))
		return
	}
	completion := Completion{
		Tag: request.tag, Sequence: reply.Sequence, Events: request.events,
		Results: reply.Results, Outcome: OutcomeApplied,
	}
	s.window.remove(reply.Sequence, entryAnswered)
	s.driver.OnComplete(completion)
}

// rejectReply fails a request whose reply is wrong, with an unknown outcome.
func (s *Session) rejectReply(sequence uint64, reason error) {
	s.window.getEntry(sequence).unrefusedCopyCount++
	s.failRequest(sequence, reason)
}

func (s *Session) failRequest(sequence uint64, reason error) {
	request := s.window.getEntry(sequence)
	completion := Completion{
		Tag: request.tag, Sequence: sequence, Events: request.events,
		Outcome: s.window.getFailureOutcome(sequence), Err: reason,
	}
	if request.unansweredCopyCount > 0 && !errors.Is(reason, ErrInvalidReply) && !s.isFinished {
		s.congestion.keepAbandonedSlot(sequence, reason)
	}
	s.window.remove(sequence, entryAbandoned)
	s.driver.OnComplete(completion)
}

func (s *Session) abandonOverdueRequests(now time.Duration) {
	w := &s.window
	w.earliestDeadline = NoDeadline
	for sequence, end := w.lowest, w.next; sequence < end; sequence++ {
		if !w.isPending(sequence) {
			continue
		}
		if deadline := w.getEntry(sequence).deadline; deadline <= now {
			s.failRequest(sequence, ErrDeadline)
		} else {
			w.earliestDeadline = min(w.earliestDeadline, deadline)
		}
	}
	s.transmit()
}
