package checker

import (
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

// replayWholeRelease replays a successful release of a whole reservation. Its result is the same for held and for
// expired seats, so within the tolerance of the clocks a consumer may receive either a release or an expiry.
func (checker *Checker) replayWholeRelease(acknowledged *acknowledgedRequest) {
	model, request, events := checker.seats, acknowledged.request, acknowledged.events
	heldEvents, mayHaveExpired := checker.heldEvents[:0], false
	for index := range events {
		event := &events[index]
		checker.checkResult(request, index, event)
		if checker.shape.HasExpiry && model.values[event.Seat] != newOwnedSeatValue(reservation.SeatHeld, event.Owner) {
			checker.result.LateEventCount++
			continue
		}
		heldEvents = append(heldEvents, *event)
		mayHaveExpired = mayHaveExpired || model.mayHaveExpired(event.Seat, request)
		model.applyEvent(acknowledged, event)
	}
	if checker.heldEvents = heldEvents; mayHaveExpired {
		checker.feed.addUnknownWrite(request, heldEvents)
	} else {
		checker.feed.addAppliedWrite(request, heldEvents)
	}
}

// replayLateConfirmation replays the confirmation of a whole reservation that reports an expired hold. The seats may
// be those of several holds, so the result concerns only the one that expires first.
func (checker *Checker) replayLateConfirmation(acknowledged *acknowledgedRequest) {
	model, first := checker.seats, &acknowledged.events[0]
	for index := range acknowledged.events {
		checker.checkResult(acknowledged.request, index, &acknowledged.events[index])
	}
	for index := range acknowledged.events {
		event := &acknowledged.events[index]
		if model.values[event.Seat] != newOwnedSeatValue(reservation.SeatHeld, event.Owner) ||
			model.expiries[event.Seat] == unknownExpiry {
			checker.result.LateEventCount++
			return
		}
		if expiry := model.expiries[event.Seat]; expiry != 0 &&
			(model.expiries[first.Seat] == 0 || expiry < model.expiries[first.Seat]) {
			first = event
		}
	}
	model.applyLateEvent(acknowledged.request, first)
}

// checkRedelivery requires results that report no change. The model and the expected change feed stay as they are,
// so a change that the results conceal fails the later checks.
func (checker *Checker) checkRedelivery(acknowledged *acknowledgedRequest) {
	request := acknowledged.request
	checker.result.RedeliveryCount++
	for index := range acknowledged.events {
		event := &acknowledged.events[index]
		if checker.checkResult(request, index, event) && !checker.seats.isRedeliveryResult(request.Operation, event) {
			checker.result.AddViolation(CheckAtMostOnce, "the redelivered %s has status %v for seat %d, which is %v",
				describeRequest(request), event.Status, event.Seat, checker.seats.values[event.Seat])
		}
	}
}

func (model *seatModel) isRedeliveryResult(operation reservation.Operation, event *history.Event) bool {
	value := model.values[event.Seat]
	isOwner := value.hasOwner && value.owner == event.Owner
	switch event.Status {
	case reservation.StatusRepeated:
		return operation.IsHold() && isOwner
	case reservation.StatusReservationEnded, reservation.StatusReservationIDTooOld:
		return operation.IsHold() && (!isOwner || value.getState() != reservation.SeatSold)
	case reservation.StatusAlreadyApplied:
		return !operation.IsHold()
	case reservation.StatusOK: // The release of a forgotten reservation succeeds without a seat.
		return operation == reservation.OperationReleaseReservation && event.State == reservation.SeatExpired
	default:
		return event.IsRefused()
	}
}
