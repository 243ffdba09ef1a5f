package simulator

import (
	"bytes"
	"errors"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/protocol/clientcore"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

// submitKeylessRequest acts like an HTTP caller without an idempotency key. The gateway chooses the
// session, so the history recognizes the request by its events.
func (s *simulation) submitKeylessRequest() {
	history := &s.oracle.history
	events := s.workload.GenerateRequest()
	if history.keylessRequests[string(events)] != nil {
		return
	}
	batch := multibatch.Batch{Kind: multibatch.KindRequest, Events: events}
	s.setCallerActor(&batch, len(history.keylessRequests))
	for _, o := range s.listOracles() {
		o.history.keylessRequests[string(events)] = &requestRecord{events: events, actor: batch.Actor}
	}
	node := drawOneOf(s.random, s.gateways...)
	complete := func(reply multibatch.Reply, err error) {
		request := s.getOracle(node.uplink.GetHistoryID()).history.keylessRequests[string(events)]
		checkKeylessCompletion(request, &reply, err)
	}
	node.dispatch(func() {
		err := node.core.Submit(s.now, s.drawSender(), batch, complete)
		if err != nil {
			complete(multibatch.Reply{}, err)
		}
		node.poll()
	})
}

// checkKeylessRequest checks one logged copy.
func (h *history) checkKeylessRequest(op uint64, batch *multibatch.Batch, reply *multibatch.Reply) {
	request := h.keylessRequests[string(batch.Events)]
	if reply.Status == multibatch.StatusApplied {
		if request.results != nil {
			failf("P4: op %d applies a keyless request in session %#x, which op %d has applied", op, batch.Session,
				request.op)
		}
		h.applyRequest(op, batch, reply, request)
		h.counters[CounterKeylessRequest]++
	}
	checkKeylessCompletion(request, reply, nil)
}

func checkKeylessCompletion(request *requestRecord, reply *multibatch.Reply, err error) {
	switch {
	case errors.Is(err, gateway.ErrNotAccepted):
		if request.results != nil {
			failf("a keyless request that op %d has applied fails with %q", request.op, err)
		}
		request.outcome = clientcore.OutcomeNotApplied
	case errors.Is(err, gateway.ErrAborted):
	case err != nil, reply.Status == multibatch.StatusGap, reply.Status == multibatch.StatusBusy:
		failf("a keyless request gets status %s and error %v", reply.Status, err)
	case reply.Status.HasResults() && !bytes.Equal(reply.Results, request.results):
		failf("P3: a keyless request gets status %s and results\n%x, expected\n%x", reply.Status, reply.Results,
			request.results)
	}
}
