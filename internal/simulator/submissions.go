package simulator

import (
	"bytes"
	"errors"
	"strconv"
	"time"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// minAbortAge is below the gateway's 15 s, which count from the first batch of the pack.
const minAbortAge = 10 * time.Second

// requestKey is the Session and Sequence of a keyed batch.
type requestKey [2]uint64

// repeatedKeyCount is the number of latest keys that callers repeat.
const repeatedKeyCount = 2

func (s *simulation) addKeyedBatch() {
	index := len(s.keyedBatches)
	batch := multibatch.NewKeyedBatch("", strconv.Itoa(index), s.workload.GenerateRequest())
	if s.parameters.replica.Protocol.RulesVersions.Min >= wire.RulesVersion2 { // Release 0.2 has no channels.
		batch.Channel = uint8(index % 4 / 3)
	}
	s.setCallerActor(&batch, index)
	s.keyedBatches = append(s.keyedBatches, batch)
	for _, o := range s.listOracles() {
		request := &requestRecord{events: batch.Events, actor: batch.Actor}
		o.history.keyedRequests[requestKey{batch.Session, batch.Sequence}] = request
	}
}

// submitKeyedRequest acts like an HTTP caller: it gives any gateway a new request with an
// idempotency key, or repeats a recent one.
func (s *simulation) submitKeyedRequest() {
	index := len(s.keyedBatches) - s.random.IntN(repeatedKeyCount+1)
	if index < 0 || index == len(s.keyedBatches) {
		index = len(s.keyedBatches)
		s.addKeyedBatch()
	}
	batch, node := s.keyedBatches[index], drawOneOf(s.random, s.gateways...)
	node.dispatch(func() {
		// A gateway that is overloaded or has no primary refuses the batch.
		submitTime := s.now
		_ = node.core.Submit(s.now, s.drawSender(), batch, func(reply multibatch.Reply, err error) {
			if err != nil {
				checkAbortedSubmission(err, s.now-submitTime)
				return
			}
			if age := s.now - submitTime; reply.Status == multibatch.StatusExpired && age < minAbortAge {
				failf("a keyed write expires after %v, expected at least %v", age, minAbortAge)
			}
			s.getOracle(node.uplink.GetHistoryID()).history.checkKeyedReply(&batch, &reply)
		})
		node.poll()
	})
}

// checkAbortedSubmission allows a refusal at any age, and an unknown outcome only after minAbortAge.
func checkAbortedSubmission(err error, age time.Duration) {
	isLateAbort := errors.Is(err, gateway.ErrAborted) && age >= minAbortAge
	if !isLateAbort && !errors.Is(err, gateway.ErrNotAccepted) {
		failf("a keyed write fails after %v with %q, expected a refusal, or an abort after %v", age, err, minAbortAge)
	}
}

// checkKeyedRequest checks one logged copy. No key expires within a run.
func (h *history) checkKeyedRequest(op uint64, batch *multibatch.Batch, reply *multibatch.Reply) {
	if request := h.keyedRequests[requestKey{batch.Session, batch.Sequence}]; reply.Status == multibatch.StatusApplied {
		if request.results != nil {
			failf("P4: op %d applies the request with key %#x, which op %d has applied", op, batch.Session, request.op)
		}
		h.applyRequest(op, batch, reply, request)
		h.counters[CounterKeyedRequest]++
	}
	h.checkKeyedReply(batch, reply)
}

func (h *history) checkKeyedReply(batch *multibatch.Batch, reply *multibatch.Reply) {
	request := h.keyedRequests[requestKey{batch.Session, batch.Sequence}]
	isRefused := reply.Status == multibatch.StatusTableFull || reply.Status == multibatch.StatusExpired ||
		reply.Status == multibatch.StatusActorLimit && batch.Actor != 0
	if !isRefused && (request.results == nil || !bytes.Equal(reply.Results, request.results)) {
		failf("P3: the request with key %#x gets status %s and results\n%x, expected\n%x", batch.Session,
			reply.Status, reply.Results, request.results)
	}
}
