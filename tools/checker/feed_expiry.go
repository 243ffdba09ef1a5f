package checker

import "github.com/palomar-seats/packlog/reservation"

// The position of an expiry among the changes of other seats is not visible to clients. So it is checked
// against the changes of its own seat, and at the end against the model.

// followHolds checks that a received change fits the earlier ones of its seat.
func (feed *feedChecker) followHolds(consumerIndex int, received receivedChange) {
	lastChanges := feed.consumers[consumerIndex].lastChanges
	previous := lastChanges[received.seat]
	isHeld := previous.operation == reservation.OperationHold
	isLegal := isHeld && previous.owner == received.owner
	if received.operation == reservation.OperationHold {
		isLegal = !isHeld
	}
	if !isLegal {
		feed.result.AddViolation(CheckFeed, "consumer %d received %v after %v",
			consumerIndex, received.change, previous.change)
	}
	lastChanges[received.seat] = received
}

// countMissingExpiries returns the number of holds that have ended in the model, but not for the consumer.
func (consumer *consumerState) countMissingExpiries(model *seatModel) (count int) {
	for seat, last := range consumer.lastChanges {
		if last.operation == reservation.OperationHold && model.values[seat] == (seatValue{}) &&
			!model.isUncertain.contains(last.seat) && !consumer.unknownSearches[last.owner] {
			count++
		}
	}
	return count
}

// countEarlyExpiries returns the number of holds in the model whose expiry the consumer has received too early.
func (consumer *consumerState) countEarlyExpiries(model *seatModel) (count int) {
	for seat, last := range consumer.lastChanges {
		if last.operation != reservation.OperationExpire {
			continue
		}
		isHeld := model.values[seat] == newOwnedSeatValue(reservation.SeatHeld, last.owner)
		expiry := model.expiries[seat]
		isEarly := expiry == 0 || expiry != unknownExpiry && expiry > model.getLatestSecond(last.arrival)
		if isHeld && isEarly {
			count++
		}
	}
	return count
}
