package checker_test

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/checker"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

func TestUnknownSearchLeavesUndecidedOnlyTheSeatsThatItExplains(t *testing.T) {
	type step struct {
		request history.Request
		event   history.Event
	}
	search := step{
		history.Request{Operation: reservation.OperationHoldBestAvailable, Outcome: history.OutcomeUnknown,
			Quantity: 1},
		history.Event{Owner: 9},
	}
	newHold := func(owner uint32) step {
		return step{history.Request{Operation: reservation.OperationHold, Outcome: history.OutcomeAcknowledged},
			history.Event{Seat: 1, Owner: owner, Status: reservation.StatusOK, State: reservation.SeatHeld}}
	}
	newLookup := func(owner uint32) step {
		result := newHold(owner)
		result.request.Operation = reservation.OperationLookup
		return result
	}
	for name, testCase := range map[string]struct {
		steps                        []step
		illegalCount, undecidedCount int
	}{
		"one hold":                 {[]step{search, newHold(1), newLookup(1)}, 0, 0},
		"seat of the search":       {[]step{search, newLookup(9)}, 0, 1},
		"two holds of one seat":    {[]step{search, newHold(1), newHold(2)}, 1, 0},
		"seat of another owner":    {[]step{search, newLookup(8)}, 1, 0},
		"lookup before the search": {[]step{newLookup(9), search}, 1, 0},
	} {
		chunk := &history.Chunk{}
		for index, step := range testCase.steps {
			step.request.Sent, step.request.EventCount = time.Duration(index)*time.Second, 1
			step.request.Completed = step.request.Sent + time.Millisecond
			chunk.Requests, chunk.Events = append(chunk.Requests, step.request), append(chunk.Events, step.event)
		}
		shape := history.Shape{SeatCount: 4, SeatsPerSection: 4}
		result, err := checker.CheckLinearizability(t.Context(), shape, []*history.Chunk{chunk}, time.Minute)
		if err != nil || len(result.IllegalSeats) != testCase.illegalCount ||
			result.UndecidedSeatCount != testCase.undecidedCount {
			t.Errorf("%s: got %+v and error %v, expected %d illegal and %d undecided seats", name, result, err,
				testCase.illegalCount, testCase.undecidedCount)
		}
	}
}
