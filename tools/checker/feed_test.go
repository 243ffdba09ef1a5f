package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

func appendHold(chunk *history.Chunk, request history.Request, seat uint32, status reservation.Status) {
	request.Operation, request.EventCount = reservation.OperationHold, 1
	chunk.Requests = append(chunk.Requests, request)
	chunk.Events = append(chunk.Events, history.Event{Seat: seat, Owner: seat, Status: status})
}

// Seats 1 and 2 are held, a second hold of seat 1 is rejected, and the hold of seat 3 has an unknown outcome.
func TestFeedCheckAcceptsOnlyTheAppliedWritesInOrder(t *testing.T) {
	for name, test := range map[string]struct {
		receivedSeats []uint32
		isValid       bool
	}{
		"exact":                    {[]uint32{1, 2}, true},
		"unknown write in between": {[]uint32{1, 3, 2}, true},
		"unknown write last":       {[]uint32{1, 2, 3}, true},
		"unknown write twice":      {[]uint32{1, 3, 2, 3}, false},
		"gap":                      {[]uint32{2}, false},
		"missing end":              {[]uint32{1}, false},
		"reordered":                {[]uint32{2, 1}, false},
		"rejected write":           {[]uint32{1, 2, 1}, false},
		"invented":                 {[]uint32{1, 4, 2}, false},
	} {
		t.Run(name, func(t *testing.T) {
			checker := New(history.Shape{SeatCount: 5, ClientCount: 1, StreamCount: 1})
			var lags []time.Duration
			checker.ExpectConsumers(1, func(reported []history.FeedLag) {
				for _, lag := range reported {
					lags = append(lags, lag.Duration)
				}
			})
			received, sent := &history.Chunk{}, &history.Chunk{Watermark: history.EndOfStream}
			for _, seat := range test.receivedSeats {
				appendHold(received, history.Request{Completed: 15}, seat, 0)
			}
			acknowledged := history.OutcomeAcknowledged
			appendHold(sent, history.Request{Ordinal: 1, Position: 0, Completed: 10, Outcome: acknowledged}, 1,
				reservation.StatusOK)
			appendHold(sent, history.Request{Ordinal: 2, Position: 1, Completed: 20, Outcome: acknowledged}, 2,
				reservation.StatusOK)
			appendHold(sent, history.Request{Ordinal: 3, Position: 2, Completed: 20, Outcome: acknowledged}, 1,
				reservation.StatusSeatHeld)
			appendHold(sent, history.Request{Ordinal: 4, Outcome: history.OutcomeUnknown}, 3, 0)
			checker.AddConsumerChunk(received)
			checker.AddChunk(sent)
			checker.FinishFeedCheck()

			result := checker.GetResult()
			if (result.ViolationCounts[CheckFeed-1] == 0) != test.isValid || result.GetViolationCount() > 1 {
				t.Errorf("the violations are %+v", result.Examples)
			}
			if expected := []time.Duration{5, 0}; test.isValid && !slices.Equal(lags, expected) {
				t.Errorf("the lags are %v, expected %v", lags, expected)
			}
		})
	}
}

func TestOnlyTheSeatsOfAWholeReservationMayChangeTheirOrder(t *testing.T) {
	for operation, expectedSeat := range map[reservation.Operation]uint32{
		reservation.OperationConfirmReservation: 2, reservation.OperationConfirm: 1,
	} {
		changes := []expectedChange{{change: change{seat: 1}},
			{change{seat: 2}, &history.Request{Operation: operation}}, {change: change{seat: 3}}}
		moveToFront(changes, change{seat: 2})
		moveToFront(changes, change{seat: 3})
		if changes[0].seat != expectedSeat {
			t.Errorf("the first change of %v has seat %d, expected %d", operation, changes[0].seat, expectedSeat)
		}
	}
}

func TestOnlyARepeatedHoldPermitsAnotherOrderOfItsReservation(t *testing.T) {
	const owner, confirm = 7, reservation.OperationConfirmReservation
	for _, test := range []struct {
		repeatedOperation      reservation.Operation
		repeatedOwner          uint32
		expectedViolationCount int
	}{{reservation.OperationHold, owner, 0}, {reservation.OperationHold, owner + 1, 1}, {confirm, owner, 1}} {
		checker := New(history.Shape{SeatCount: 5, ClientCount: 1, StreamCount: 1})
		checker.ExpectConsumers(1, func([]history.FeedLag) {})
		checker.feed.addEarlierAttempt(&history.Request{Operation: test.repeatedOperation},
			&history.Event{Owner: test.repeatedOwner})
		first := history.Event{Seat: 1, Owner: owner, Status: reservation.StatusOK}
		second := history.Event{Seat: 2, Owner: owner, Status: reservation.StatusOK}
		checker.feed.addAppliedWrite(&history.Request{Operation: confirm}, []history.Event{first, second})
		checker.AddConsumerChunk(&history.Chunk{Events: []history.Event{second, first},
			Requests: []history.Request{{Operation: reservation.OperationConfirm, EventCount: 2}}})
		if result := checker.GetResult(); result.GetViolationCount() != test.expectedViolationCount {
			t.Errorf("%+v has the violations %+v", test, result.Examples)
		}
	}
}
