package simulator

import (
	"bytes"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/protocol/clientcore"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// history compares three records of each request: what its client sent, what the log applied, with
// the results that the Workload has checked, and what the client was told.
type history struct {
	workload      Workload
	sessions      map[uint64]*sessionRecord
	keyedRequests map[requestKey]*requestRecord
	// keylessRequests is indexed by the bytes of the events.
	keylessRequests map[string]*requestRecord
	counters        *Counters
	// appliedEvents holds the events and results of the current prepare's applied requests, without queries.
	appliedEvents executor.Changes

	actors actorHistory

	packDecoder   multibatch.PackDecoder
	resultDecoder multibatch.ResultDecoder
}

type sessionRecord struct {
	id    uint64
	actor uint32
	// requests[sequence-1] is the request with that sequence.
	requests            []*requestRecord
	lastAppliedSequence uint64
	// isLogged says that a committed op has one of requests.
	isLogged bool
}

type requestRecord struct {
	events []byte
	actor  uint32
	// results is nil until the log applies the request, at op.
	results []byte
	op      uint64

	isCompleted bool
	outcome     clientcore.Outcome
}

func newHistory(workload Workload, counters *Counters) history {
	return history{
		workload:        workload,
		sessions:        map[uint64]*sessionRecord{},
		keyedRequests:   map[requestKey]*requestRecord{},
		keylessRequests: map[string]*requestRecord{},
		counters:        counters,
		actors:          actorHistory{nameNumbers: map[uint32]uint32{}, keyCounts: map[uint32]int{}},
	}
}

// registerSession records the ID that a welcome has given to session.
func (h *history) registerSession(session *sessionRecord, id uint64) {
	if other := h.sessions[id]; other != nil && other != session {
		failf("P4: two clients have session ID %#x", id)
	}
	session.id, h.sessions[id] = id, session
}

// checkPrepare checks the replies to every batch of a newly committed prepare.
func (h *history) checkPrepare(prepare *wire.Prepare, resultPacks []executor.ResultPack) {
	h.workload.BeginPrepare(&prepare.PrepareHeader)
	if observer, isObserver := h.workload.(interface{ applyPromotion() }); isObserver && prepare.HasSystemOp() {
		if op, _ := system.ParseOp(prepare.GetSystemOp()); op.IsPromotion() {
			observer.applyPromotion()
		}
	}
	h.appliedEvents = executor.Changes{}
	packIndex := 0
	for _, pack := range prepare.Packs() {
		header, batches, err := h.packDecoder.Decode(pack)
		requireNoError(err, "decode a committed pack")
		resultHeader, replies, err := h.resultDecoder.Decode(resultPacks[packIndex].Bytes)
		requireNoError(err, "decode a result pack")
		if resultHeader.ID != header.ID || len(replies) != len(batches) {
			failf("P3: op %d answers pack %v of %d batches with pack %v of %d replies", prepare.Op, header.ID,
				len(batches), resultHeader.ID, len(replies))
		}
		for index := range batches {
			checkExpiry(prepare, header.Deadline, &replies[index])
			h.actors.checkActor(prepare, &batches[index], replies[index].Status)
			h.checkBatch(prepare.Op, &batches[index], &replies[index])
		}
		packIndex++
	}
}

// checkExpiry permits multibatch.StatusExpired only from the deadline of the reply's pack on.
func checkExpiry(prepare *wire.Prepare, deadline multibatch.Deadline, reply *multibatch.Reply) {
	seconds := time.Unix(0, prepare.Timestamp).Unix()
	if reply.Status == multibatch.StatusExpired && (deadline == 0 || seconds < int64(deadline)) {
		failf("op %d refuses a write as expired in second %d, but its deadline is %d", prepare.Op, seconds, deadline)
	}
}

func (h *history) checkBatch(op uint64, batch *multibatch.Batch, reply *multibatch.Reply) {
	h.counters.addStatus(reply.Status)
	switch batch.Kind {
	case multibatch.KindRequest:
		if h.sessions[batch.Session] == nil && h.keylessRequests[string(batch.Events)] != nil {
			h.checkKeylessRequest(op, batch, reply)
		} else {
			h.checkRequest(op, batch, reply)
		}
	case multibatch.KindKeyedRequest:
		h.checkKeyedRequest(op, batch, reply)
	case multibatch.KindQuery:
		h.applyRequest(op, batch, reply, &requestRecord{events: batch.Events, actor: batch.Actor})
	case multibatch.KindOpenSession, multibatch.KindCloseSession:
	}
}

func (h *history) checkRequest(op uint64, batch *multibatch.Batch, reply *multibatch.Reply) {
	session := h.sessions[batch.Session]
	if session == nil || batch.Sequence > uint64(len(session.requests)) ||
		!bytes.Equal(batch.Events, session.requests[batch.Sequence-1].events) {
		failf("P3: op %d holds request %#x/%d, which no client has sent", op, batch.Session, batch.Sequence)
	}
	request := session.requests[batch.Sequence-1]
	session.isLogged = true
	if reply.Status == multibatch.StatusApplied {
		session.checkOrder(op, batch.Sequence)
		request.actor = session.actor
		h.applyRequest(op, batch, reply, request)
	}
	if reply.Status.HasResults() && !bytes.Equal(reply.Results, request.results) {
		failf("P3: op %d answers request %#x/%d with status %s and results\n%x, expected\n%x", op,
			batch.Session, batch.Sequence,
			reply.Status, reply.Results, request.results)
	}
}

// checkOrder lets a request follow its predecessor, or requests that the client has abandoned.
func (s *sessionRecord) checkOrder(op, sequence uint64) {
	if earlier := s.requests[sequence-1]; earlier.results != nil {
		failf("P4: op %d applies request %#x/%d, which op %d has applied", op, s.id, sequence, earlier.op)
	}
	if sequence < s.lastAppliedSequence {
		failf("P2: op %d applies request %#x/%d after sequence %d", op, s.id, sequence, s.lastAppliedSequence)
	}
	for skipped := s.lastAppliedSequence + 1; skipped < sequence; skipped++ {
		if !s.requests[skipped-1].isCompleted {
			failf("P2: op %d applies request %#x/%d before the pending sequence %d", op, s.id, sequence, skipped)
		}
	}
	s.lastAppliedSequence = sequence
}

func (h *history) applyRequest(op uint64, batch *multibatch.Batch, reply *multibatch.Reply, request *requestRecord) {
	if request.outcome == clientcore.OutcomeNotApplied {
		failf("op %d applies request %#x/%d, which its client reported as not applied", op, batch.Session,
			batch.Sequence)
	}
	h.actors.checkSender(op, batch, request.actor)
	request.op, request.results = op, bytes.Clone(reply.Results)
	applied := packlog.Batch{Events: request.events, IsPrivileged: batch.Privileged, Channel: batch.Channel}
	if count := applied.GetEventCount(); len(request.results) != count*packlog.ResultSize {
		failf("P3: op %d answers %d events with %d bytes of results", op, count, len(request.results))
	}
	if observer, isObserver := h.workload.(senderObserver); isObserver {
		observer.setSender(h.actors.nameNumbers[batch.Actor])
	}
	if err := h.workload.CheckRequest(applied, request.results); err != nil {
		failf("op %d, request %#x/%d: %v", op, batch.Session, batch.Sequence, err)
	}
	if batch.Kind != multibatch.KindQuery {
		h.appliedEvents.Records = append(h.appliedEvents.Records, request.events...)
		h.appliedEvents.Results = append(h.appliedEvents.Results, request.results...)
	}
}

// checkCompletion checks what a client reports for a request of session.
func (h *history) checkCompletion(session *sessionRecord, completion *clientcore.Completion) {
	request := session.requests[completion.Sequence-1]
	switch {
	case request.isCompleted:
		failf("request %#x/%d completes twice", session.id, completion.Sequence)
	case completion.Outcome == clientcore.OutcomeApplied:
		session.checkResults(completion.Sequence, completion.Results)
		h.counters[CounterAcknowledgedRequest]++
	case completion.Outcome == clientcore.OutcomeUnknown:
		h.counters[CounterUnknownOutcome]++
	case request.results != nil:
		failf("request %#x/%d is reported as not applied (%v), but op %d has applied it", session.id,
			completion.Sequence, completion.Err, request.op)
	default:
		h.counters[CounterNotApplied]++
	}
	request.isCompleted, request.outcome = true, completion.Outcome
}

func (s *sessionRecord) checkResults(sequence uint64, results []byte) {
	switch request := s.requests[sequence-1]; {
	case request.results == nil:
		failf("P1: request %#x/%d is acknowledged, but no committed op has applied it", s.id, sequence)
	case !bytes.Equal(results, request.results):
		failf("P3: request %#x/%d gets results\n%x, expected\n%x", s.id, sequence,
			results, request.results)
	}
}
