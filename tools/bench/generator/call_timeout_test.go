package generator

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/platform/sliceview"
	"github.com/palomar-seats/packlog/internal/protocol/clientcore"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/bench/workload"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

// collectingChannel keeps the submitted requests of all clients.
type collectingChannel struct {
	packChannel
	requests []*request
	sequence uint64
}

func (*collectingChannel) canSubmit() bool { return true }

func (channel *collectingChannel) submitRequest(r *request) {
	channel.sequence++
	r.sequence, channel.requests = channel.sequence, append(channel.requests, r)
}

// runCallsWithTimeouts runs 1,500 calls. Of their attempts, tour.timeoutFraction have a late result, or one that is
// lost, or do not arrive.
func (tour *modelTour) runCallsWithTimeouts(s *stream) {
	channel := &collectingChannel{}
	s.groups[0].callTimeout, s.assignment.Clients.CallRetryCount = time.Hour, 2
	for index := range s.clients {
		s.clients[index].channel = channel
	}
	for step := 0; step < 1500 || len(channel.requests) > 0; step++ {
		if s.now += 30 * time.Millisecond; step < 1500 {
			s.runOrderTimers()
			s.drawClient().scheduleRequest(s.now)
		}
		requests := channel.requests
		channel.requests = nil
		for _, r := range requests {
			c, completion := r.client, clientcore.Completion{}
			switch {
			case !s.random.DrawBool(tour.timeoutFraction):
				c.completeRequest(r, history.OutcomeAcknowledged, tour.executeRequest(s, r))
				continue
			case !s.random.DrawBool(tour.unknownFraction):
				completion.Outcome = clientcore.OutcomeApplied
				completion.Results = sliceview.Convert[byte](tour.executeRequest(s, r))
			case s.random.DrawBool(0.5):
				tour.executeRequest(s, r)
			case s.random.DrawBool(0.5):
				completion.Outcome = clientcore.OutcomeNotApplied
			}
			c.abandonAttempt(r, completion)
		}
		s.expireQueuedRequests(s.now)
	}
	s.expireAbandonedAttempts(never)
}

func TestRetriedCallsHaveNoViolation(t *testing.T) {
	seatMix := workload.OperationMix{Hold: 0.5, Confirm: 0.02, Release: 0.4, Lookup: 0.08}
	for seed := range uint64(18) {
		tour := modelTour{mix: []workload.OperationMix{sectionMix, showMix, seatMix}[seed%3], timeoutFraction: 0.3,
			unknownFraction: []float64{0, 0.1, 1}[seed/3%3], hasNoCheckout: seed%3 == 2}
		result := tour.requireNoViolation(t, seed)
		if result.RepetitionCount == 0 || tour.unknownFraction == 0 && result.UndecidedSearchCount > 0 {
			t.Fatalf("seed %d has the result %+v, expected checked repetitions and searches", seed, result)
		}
	}
}

func TestChecksFindWrongAnswersToRetries(t *testing.T) {
	const confirm, release = reservation.OperationConfirmReservation, reservation.OperationReleaseReservation
	// The faulty cluster tells each retry of the operation that its earlier attempt was applied.
	newLostWriteFault := func(operation reservation.Operation, status reservation.Status) modelTour {
		answerRetry := func(r *request) []reservation.Result {
			if r.events[0].Operation != operation || r.invalidMask != 0 {
				return nil
			}
			results := make([]reservation.Result, len(r.events))
			for index := range results {
				results[index] = reservation.Result{Status: status, Seat: r.events[index].Seat}
			}
			return results
		}
		return modelTour{timeoutFraction: 0.3, unknownFraction: 0.5, answerRetry: answerRetry}
	}
	for name, test := range map[string]struct {
		expectedText string
		tour         modelTour
	}{
		"a rejected hold is repeated": {"found seat",
			newLostWriteFault(reservation.OperationHold, reservation.StatusRepeated)},
		"a lost confirmation is already applied": {" sold by ",
			newLostWriteFault(confirm, reservation.StatusAlreadyApplied)},
		"a first attempt is already applied": {"has status already_applied", modelTour{timeoutFraction: 0.3,
			alterResult: newResultFault(release, func(r *reservation.Result) {
				r.Status = reservation.StatusAlreadyApplied
			}).alterResult}},
	} {
		test.tour.requireViolation(t, name, test.expectedText)
	}
}

func TestQueuedCallIsDroppedAfterItsLastAttempt(t *testing.T) {
	s := newTourStream(t, 1, workload.OperationMix{Lookup: 1})
	s.groups[0].callTimeout, s.assignment.Clients.CallRetryCount = time.Second, 2
	s.clients[0].channel = &packChannel{} // It has no session yet.
	s.clients[0].scheduleRequest(0)
	chunk := s.recorder.chunk
	s.now = 3*time.Second - 1
	if s.expireQueuedRequests(s.now); len(chunk.Incidents) > 0 {
		t.Fatalf("the call has the incidents %+v during its third attempt", chunk.Incidents)
	}
	s.now++
	s.expireQueuedRequests(s.now)
	expected := []history.Incident{history.NewDroppedIncident(0, s.clients[0].index, reservation.OperationLookup)}
	if !slices.Equal(chunk.Incidents, expected) || s.awaitedCount != 0 {
		t.Errorf("the incidents are %+v and %d requests are awaited, expected %+v and 0", chunk.Incidents,
			s.awaitedCount, expected)
	}
}
