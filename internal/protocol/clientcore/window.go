package clientcore

import (
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

type entryState uint8

const (
	entryPending entryState = iota
	entryAnswered
	// entryAbandoned may be a hole in the session's sequence. The cluster skips the hole only when
	// the lowest unanswered sequence has passed it.
	entryAbandoned
)

type entry struct {
	events   []byte
	tag      uint64
	deadline time.Duration
	// startTime is when the request was submitted, or when the current connection became active.
	startTime time.Duration
	state     entryState
	priority  wire.Priority
	// unansweredCopyCount counts the copies whose reply is still expected on this connection.
	unansweredCopyCount uint16
	// unrefusedCopyCount counts the copies on all connections that no gateway has refused.
	unrefusedCopyCount uint32
}

func (e *entry) countCopy() {
	e.unansweredCopyCount++
	e.unrefusedCopyCount++
}

// window holds the requests from the lowest unanswered sequence on, in a ring that grows on demand.
// Invariant: lowest <= cursor <= next, and the entry of lowest is pending unless lowest == next.
type window struct {
	entries []entry
	lowest  uint64
	// cursor is the next sequence to transmit. Each pending request below it has a copy in flight.
	cursor uint64
	next   uint64
	// No request from transmittedEnd on has ever been transmitted.
	transmittedEnd uint64
	// Requests below serialEnd are transmitted one at a time, after a full reply cache or a repeated gap.
	serialEnd uint64
	// rewindEnd was transmittedEnd at the last rewind.
	rewindEnd uint64
	// earliestDeadline is a lower bound of the deadlines of the pending requests.
	earliestDeadline time.Duration
	// lowestStartTime is the startTime of lowest, so that timers need not load its entry.
	lowestStartTime time.Duration
	// abandonedSequence is 0, or the first abandoned request whose reply is still expected on this connection. It is
	// timed like a pending one, because otherwise no request with a short deadline would ever be late.
	abandonedSequence  uint64
	abandonedStartTime time.Duration
	pendingCount       int32
}

func newWindow() window {
	return window{lowest: 1, cursor: 1, next: 1, earliestDeadline: NoDeadline}
}

func (w *window) getEntry(sequence uint64) *entry {
	return &w.entries[sequence&uint64(len(w.entries)-1)]
}

func (w *window) isPending(sequence uint64) bool {
	return sequence >= w.lowest && sequence < w.next && w.getEntry(sequence).state == entryPending
}

// add appends a request and returns its sequence.
func (w *window) add(now time.Duration, request Request) uint64 {
	if int(w.next-w.lowest) == len(w.entries) {
		w.grow()
	}
	deadline := request.Deadline
	if deadline == 0 {
		deadline = NoDeadline
	}
	*w.getEntry(w.next) = entry{
		events: request.Events, tag: request.Tag, deadline: deadline, startTime: now, priority: request.Priority,
	}
	if w.pendingCount == 0 {
		w.lowestStartTime = now
	}
	w.earliestDeadline = min(w.earliestDeadline, deadline)
	w.pendingCount++
	w.next++
	return w.next - 1
}

func (w *window) grow() {
	previous := *w
	w.entries = make([]entry, max(2, 2*len(w.entries)))
	for sequence := w.lowest; sequence < w.next; sequence++ {
		*w.getEntry(sequence) = *previous.getEntry(sequence)
	}
}

// remove ends a pending request and advances lowest past every ended request.
func (w *window) remove(sequence uint64, state entryState) {
	request := w.getEntry(sequence)
	if state == entryAbandoned && request.unansweredCopyCount > 0 && w.abandonedSequence == 0 {
		w.abandonedSequence, w.abandonedStartTime = sequence, request.startTime
	}
	*request = entry{state: state}
	for w.lowest < w.next && w.getEntry(w.lowest).state != entryPending {
		w.lowest++
	}
	w.cursor = max(w.cursor, w.lowest)
	w.pendingCount--
	if w.pendingCount == 0 {
		w.earliestDeadline = NoDeadline
	} else {
		w.lowestStartTime = w.getEntry(w.lowest).startTime
	}
}

// getOldestStartTime returns the startTime of the oldest pending or abandoned request without a reply, or NoDeadline.
func (w *window) getOldestStartTime() time.Duration {
	startTime := NoDeadline
	if w.pendingCount > 0 {
		startTime = w.lowestStartTime
	}
	if w.abandonedSequence != 0 {
		startTime = min(startTime, w.abandonedStartTime)
	}
	return startTime
}

// restart prepares the pending requests for their transmission on another connection.
func (w *window) restart(now time.Duration) {
	w.cursor, w.lowestStartTime, w.abandonedSequence = w.lowest, now, 0
	for sequence := w.lowest; sequence < w.next; sequence++ {
		request := w.getEntry(sequence)
		request.startTime, request.unansweredCopyCount = now, 0
	}
}

// getFailureOutcome returns what is known about a pending request that ends without a reply.
func (w *window) getFailureOutcome(sequence uint64) Outcome {
	if w.getEntry(sequence).unrefusedCopyCount != 0 {
		return OutcomeUnknown
	}
	return OutcomeNotApplied
}
