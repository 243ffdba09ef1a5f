package checker

import (
	"time"

	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

// executionResolution is the precision of history.Executions.Time.
const executionResolution = 10 * time.Millisecond

// executionCounter collects the counts from which the metrics derive the share of late executions.
type executionCounter struct {
	// report is nil unless the executions are counted.
	report func([]history.Executions)
	counts []history.Executions
}

// CountExecutions passes the replayed requests to report, which must not keep its argument.
func (checker *Checker) CountExecutions(report func([]history.Executions)) {
	checker.executions.report = report
}

// addRequest adds a request that follows unrecordedEventCount positions without a result.
func (counter *executionCounter) addRequest(acknowledged *acknowledgedRequest, unrecordedEventCount uint64) {
	if counter.report == nil || acknowledged.request.Client >= history.ClientFinalRead {
		return
	}
	instant := acknowledged.request.Completed.Truncate(executionResolution)
	if len(counter.counts) == 0 || counter.counts[len(counter.counts)-1].Time != instant {
		counter.counts = append(counter.counts, history.Executions{Time: instant})
	}
	counts := &counter.counts[len(counter.counts)-1]
	counts.RequestCount++
	counts.EventCount += int(acknowledged.request.GetPositionCount())
	counts.UnrecordedEventCount += int(unrecordedEventCount)
	if acknowledged.events[0].Flags&history.EventAbandoned != 0 {
		counts.LateCount++
	}
}

func (counter *executionCounter) reportCounts() {
	if len(counter.counts) > 0 {
		counter.report(counter.counts)
		counter.counts = counter.counts[:0]
	}
}

// reportsEarlierAttempt reports whether a valid event changes nothing, because an earlier attempt of its call has
// been applied.
func reportsEarlierAttempt(operation reservation.Operation, event *history.Event) bool {
	if event.Flags&history.EventRetried == 0 {
		return false
	}
	switch event.Status {
	case reservation.StatusReservationEnded, reservation.StatusReservationIDTooOld:
		return operation == reservation.OperationHold
	case reservation.StatusReservationNotFound, reservation.StatusNotOwner:
		return operation == reservation.OperationRelease
	default:
		return event.IsRepetition()
	}
}

// checkEarlierAttempt requires that the effect which the result of a retry reports is in place.
func (model *seatModel) checkEarlierAttempt(acknowledged *acknowledgedRequest, event *history.Event) {
	request := acknowledged.request
	operation, held := request.GetSeatOperation(), newOwnedSeatValue(reservation.SeatHeld, event.Owner)
	model.result.RepetitionCount++
	model.latestCompletion = acknowledged.latestCompletion
	switch {
	case operation == reservation.OperationRelease:
		if model.values[event.Seat] == held {
			model.observeSeat(request, event.Seat, seatValue{})
		}
	case event.IsRepetition():
		for offset := range request.GetSeatsPerEvent() {
			model.observeSeat(request, event.Seat+offset, getWrittenValue(operation, event.Owner))
		}
	case model.expiries == nil:
		model.result.AddViolation(CheckSeatState, "%s has status %v, although no hold expires",
			describeRequest(request), event.Status)
	}
}
