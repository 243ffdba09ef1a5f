package gateway

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

type submissionOutcome struct {
	isComplete bool
	status     multibatch.Status
	err        error
}

var appliedOutcome = submissionOutcome{isComplete: true, status: multibatch.StatusApplied}

func (h *harness) submitKeyless() *submissionOutcome {
	outcome := &submissionOutcome{}
	batch := multibatch.Batch{Kind: multibatch.KindRequest, Events: buildEvents(1, 1, 2)}
	require.NoError(h.t, h.gateway.Submit(h.now, Sender{}, batch, func(reply multibatch.Reply, err error) {
		*outcome = submissionOutcome{true, reply.Status, err}
	}))
	return outcome
}

// getPendingBatches returns the batches that a replica has received and not answered.
func (h *harness) getPendingBatches(replicaIndex int) (batches []multibatch.Batch) {
	h.poll()
	for _, message := range h.replicas[replicaIndex].messages {
		_, decoded, err := new(multibatch.PackDecoder).Decode(message.Pack)
		require.NoError(h.t, err)
		batches = append(batches, decoded...)
	}
	return batches
}

func (h *harness) changePrimary() {
	h.setStatus(0, wire.GatewayStatus{})
	h.setStatus(1, wire.GatewayStatus{View: 1, IsPrimary: true})
	h.poll()
}

func reportUnknownSession(reply *multibatch.Reply) {
	*reply = multibatch.Reply{Status: multibatch.StatusUnknownSession}
}

// newPoolHarness returns a gateway with one idle pooled session.
func newPoolHarness(t *testing.T) *harness {
	h := newHarness(t, Options{})
	outcome := h.submitKeyless()
	h.answerAllPacks(0)
	requireEqual(t, "first outcome", *outcome, appliedOutcome)
	return h
}

func TestKeylessRequestIsResentUnderOneIdentity(t *testing.T) {
	h := newPoolHarness(t)
	outcome := h.submitKeyless()
	first := h.getPendingBatches(0)[0]
	requireEqual(t, "sequence in the reused session", first.Sequence, 2)
	h.changePrimary()
	resent := h.getPendingBatches(1)[0]
	requireEqual(t, "identity", [2]uint64{resent.Session, resent.Sequence}, [2]uint64{first.Session, first.Sequence})
	h.answerAllPacks(1)
	requireEqual(t, "outcome", *outcome, appliedOutcome)
}

func TestKeylessRequestChangesItsSessionOnlyIfItWasSentOnce(t *testing.T) {
	h := newPoolHarness(t)
	outcome := h.submitKeyless()
	h.poll()
	h.answerOldestPack(0, reportUnknownSession)
	h.answerAllPacks(0)
	requireEqual(t, "outcome after one copy", *outcome, appliedOutcome)

	outcome = h.submitKeyless()
	h.poll()
	h.changePrimary()
	h.answerOldestPack(1, reportUnknownSession)
	requireEqual(t, "status after two copies", outcome.status, multibatch.StatusUnknownSession)
	requireEqual(t, "batches after two copies", len(h.getPendingBatches(1)), 0)
}

func TestKeylessRequestIsNotSentLate(t *testing.T) {
	h := newHarness(t, Options{})
	outcome := h.submitKeyless()
	h.poll()
	h.now += maxSubmittedWriteAge
	h.answerOldestPack(0, nil)
	requireEqual(t, "error after a late registration", outcome.err, ErrAborted)

	h = newPoolHarness(t)
	outcome = h.submitKeyless()
	h.poll()
	h.setStatus(0, wire.GatewayStatus{})
	h.advance(maxSubmittedWriteAge)
	h.changePrimary()
	requireEqual(t, "error after an outage", outcome.err, ErrAborted)
	requireEqual(t, "kind of the withdrawn batch", h.getPendingBatches(1)[0].Kind, multibatch.KindCloseSession)
}

func TestKeylessReplyIsVerified(t *testing.T) {
	h := newPoolHarness(t)
	outcome := h.submitKeyless()
	h.poll()
	h.answerOldestPack(0, func(reply *multibatch.Reply) { reply.Checksum++ })
	requireEqual(t, "error", outcome.err, ErrInvalidReply)
}

func TestSessionPoolGrowsToTheConcurrencyAndShrinks(t *testing.T) {
	const concurrency = 1000
	h := newHarness(t, Options{})
	for range 3 {
		var outcomes []*submissionOutcome
		for range concurrency {
			outcomes = append(outcomes, h.submitKeyless())
		}
		h.answerAllPacks(0)
		hasFailure := slices.ContainsFunc(outcomes, func(o *submissionOutcome) bool { return *o != appliedOutcome })
		requireEqual(t, "a request has failed", hasFailure, false)
	}
	requireEqual(t, "registration count", h.gateway.pool.registrationCount, concurrency)
	h.advance(maxPooledSessionIdleTime + maxPooledSessionIdleTime/60)
	h.answerAllPacks(0)
	requireEqual(t, "idle session count", len(h.gateway.pool.idle), 0)
	requireEqual(t, "registrations, requests and closes", h.gateway.GetStatistics().RequestCount, 5*concurrency)
}
