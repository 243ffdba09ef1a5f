package checker

import (
	"math"
	"time"

	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

// The checker learns the cluster's time from the results. A successful hold reveals its second, and a result
// that shows a hold as ended claims that its expiry has passed. All later results must agree with that claim,
// and the time must advance like the coordinator's clock.

const (
	// unknownExpiry marks a hold that may end at any time. A seat without an expiring hold has expiry 0.
	unknownExpiry = math.MaxUint32
	// firstSecond is the second of the first hold with a timeout. The others are relative to it.
	firstSecond = 1 << 16
	// The cluster's time may differ from the coordinator's by clockTolerance plus one part in driftDivisor.
	clockTolerance = time.Second
	driftDivisor   = 1000
)

// expiryModel is the part of a seatModel that a history without Shape.HasExpiry does not use.
type expiryModel struct {
	expiries []uint32 // By seat.
	// now is a lower bound of the cluster's second, and nextExpiry one of the expiries above it.
	now, nextExpiry uint32
	// firstHold relates the cluster's time to the coordinator's. Its request is nil before the first hold.
	firstHold acknowledgedRequest
}

// getEarliestSecond returns a lower bound of the cluster's second at the coordinator's time instant.
func (model *expiryModel) getEarliestSecond(instant time.Duration) uint32 {
	elapsed := instant - model.firstHold.latestCompletion
	return firstSecond + uint32(max(elapsed-elapsed/driftDivisor-clockTolerance, 0)/time.Second)
}

// getLatestSecond returns an upper bound.
func (model *expiryModel) getLatestSecond(instant time.Duration) uint32 {
	elapsed := max(instant-model.firstHold.earliestSent, 0)
	return firstSecond + 1 + uint32((elapsed+elapsed/driftDivisor+clockTolerance)/time.Second)
}

// observeTime precedes the events of each request.
func (model *seatModel) observeTime(acknowledged *acknowledgedRequest) {
	request := acknowledged.request
	model.latestCompletion = acknowledged.latestCompletion
	if model.firstHold.request == nil {
		if request.TimeoutSeconds == 0 {
			return
		}
		model.firstHold = *acknowledged
	}
	model.advanceTime(model.getEarliestSecond(acknowledged.earliestSent))
	if request.TimeoutSeconds == 0 {
		return
	}
	step := int16(request.StartSecond - model.firstHold.request.StartSecond - uint16(model.now))
	if second := model.now + uint32(step); step >= 0 && second <= model.getLatestSecond(model.latestCompletion) {
		model.advanceTime(second)
	} else {
		model.result.AddViolation(CheckSeatState,
			"the expiry time of %s differs by %d s from the time that earlier results imply",
			describeRequest(request), step)
	}
}

// advanceTime ends the holds that expire up to second. It scans the seats at most once per second.
func (model *seatModel) advanceTime(second uint32) {
	model.now = max(model.now, second)
	if model.now < model.nextExpiry {
		return
	}
	model.nextExpiry = unknownExpiry
	for index, expiry := range model.expiries {
		switch {
		case expiry == 0:
		case expiry > model.now:
			model.nextExpiry = min(model.nextExpiry, expiry)
		case model.isUncertain.contains(uint32(index)):
			model.expiries[index] = unknownExpiry // A confirm with unknown outcome may have sold the seat.
		default:
			model.setValue(uint32(index), nil, seatValue{})
		}
	}
}

// mayReachNextExpiry reports whether another hold may have expired before the request that is being replayed.
func (model *seatModel) mayReachNextExpiry() bool {
	return model.firstHold.request != nil && model.nextExpiry <= model.getLatestSecond(model.latestCompletion)
}

// mayHaveExpired reports whether the model's hold of a seat may have ended before request, which is being replayed.
func (model *seatModel) mayHaveExpired(seatIndex uint32, request *history.Request) bool {
	if model.expiries == nil || model.expiries[seatIndex] == 0 {
		return false
	}
	expiry, isTimeKnown := model.expiries[seatIndex], request.TimeoutSeconds != 0
	return expiry == unknownExpiry || !isTimeKnown && expiry <= model.getLatestSecond(model.latestCompletion)
}

// setExpiry follows an successful write of the seat.
func (model *expiryModel) setExpiry(seatIndex uint32, timeoutSeconds uint16) {
	model.expiries[seatIndex] = 0
	if timeoutSeconds != 0 {
		model.expiries[seatIndex] = model.now + 1 + uint32(timeoutSeconds)
		model.nextExpiry = min(model.nextExpiry, model.expiries[seatIndex])
	}
}

// claimExpiry ends the hold of a seat because a result says so, unless it is too early for that.
func (model *seatModel) claimExpiry(seatIndex uint32, seat *uncertainSeat) {
	expiry := model.expiries[seatIndex]
	if expiry != unknownExpiry {
		if expiry == 0 || expiry > model.getLatestSecond(model.latestCompletion) {
			return
		}
		model.advanceTime(expiry)
	}
	model.setValue(seatIndex, seat, seatValue{})
}

// reportsExpiry reports whether the result of a valid confirm or release says that its hold has expired. The
// cluster remembers a bounded number of expired holds.
func reportsExpiry(operation reservation.Operation, event *history.Event) bool {
	isConfirm, isRelease := operation == reservation.OperationConfirm, operation == reservation.OperationRelease
	switch event.Status {
	case reservation.StatusOK:
		return isRelease && event.State == reservation.SeatExpired
	case reservation.StatusHoldExpired:
		return isConfirm
	case reservation.StatusReservationEnded: // The rejection of the earlier attempt is final.
		return isConfirm && event.Flags&history.EventRetried != 0
	case reservation.StatusReservationNotFound, reservation.StatusNotOwner:
		return isConfirm || isRelease
	default:
		return false
	}
}

// applyLateEvent handles an event for which reportsExpiry is true.
func (model *seatModel) applyLateEvent(request *history.Request, event *history.Event) {
	model.result.LateEventCount++
	held := newOwnedSeatValue(reservation.SeatHeld, event.Owner)
	if model.values[event.Seat] == held {
		model.claimExpiry(event.Seat, model.uncertainSeats[event.Seat])
	}
	if model.values[event.Seat] == held {
		model.result.AddViolation(CheckSeatState, "%s has status %v for seat %d, whose hold cannot have expired",
			describeRequest(request), event.Status, event.Seat)
	}
}
