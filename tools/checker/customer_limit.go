package checker

import (
	"slices"

	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

// customerState describes the customer of a client's latest new order.
type customerState struct {
	// acquiredSeats lists the seats that the customer has held at some time.
	acquiredSeats []acquiredSeat
	// isIncomplete is set if the customer may have seats that acquiredSeats lacks.
	isIncomplete bool
}

type acquiredSeat struct{ index, owner uint32 }

// updateCustomer precedes the events of a request. It returns the customer of a hold that has a limit, or else nil.
func (checker *Checker) updateCustomer(acknowledged *acknowledgedRequest, followsUnknownOutcome bool) *customerState {
	request, event := acknowledged.request, &acknowledged.events[0]
	if checker.customers == nil {
		return nil
	}
	customer := &checker.customers[request.Client]
	if followsUnknownOutcome {
		*customer = customerState{acquiredSeats: customer.acquiredSeats[:0], isIncomplete: true}
	}
	if !request.Operation.IsHold() || event.IsRedelivered() {
		return nil
	}
	isOfOrder := func(seat acquiredSeat) bool { return seat.owner == event.Owner }
	switch addsToOrder := event.Flags&history.EventAddsToOrder != 0; {
	case event.Flags&history.EventRetried != 0, addsToOrder && !slices.ContainsFunc(customer.acquiredSeats, isOfOrder):
		// The client may have sent holds for other customers since this one's.
		*customer = customerState{acquiredSeats: customer.acquiredSeats[:0], isIncomplete: true}
		checker.earlierCustomer = customerState{checker.earlierCustomer.acquiredSeats[:0], true}
		return &checker.earlierCustomer
	case !addsToOrder && event.Flags&history.EventReusesCustomer == 0:
		*customer = customerState{acquiredSeats: customer.acquiredSeats[:0]}
	}
	return customer
}

// countCustomerSeats bounds the customer's held plus sold seats in the show or the limit group of seatIndex, at
// the time of request.
func (checker *Checker) countCustomerSeats(
	customer *customerState, request *history.Request, seatIndex uint32,
) (minCount, maxCount uint32) {
	scopeSize := checker.shape.SeatsPerShow * max(checker.shape.LimitGroupSize, 1)
	scopeStart := seatIndex - seatIndex%scopeSize
	for _, seat := range customer.acquiredSeats {
		value := checker.seats.values[seat.index]
		if seat.index-scopeStart >= scopeSize || !value.hasOwner || value.owner != seat.owner {
			continue
		}
		maxCount++
		// A release with unknown outcome may have freed an uncertain seat.
		if !checker.seats.isUncertain.contains(seat.index) && !checker.seats.mayHaveExpired(seat.index, request) {
			minCount++
		}
	}
	return minCount, maxCount
}

// checkCustomerLimit precedes the replay of a valid hold event.
func (checker *Checker) checkCustomerLimit(customer *customerState, request *history.Request, event *history.Event) {
	limit, quantity := checker.shape.CustomerLimit, request.GetSeatsPerEvent()
	switch event.Status {
	case reservation.StatusOK:
		if minCount, _ := checker.countCustomerSeats(customer, request, event.Seat); minCount+quantity > limit {
			checker.result.AddViolation(CheckSeatState, "%s gives its customer %d seats, above the limit of %d",
				describeRequest(request), minCount+quantity, limit)
		}
		for offset := range quantity {
			customer.acquiredSeats = append(customer.acquiredSeats, acquiredSeat{event.Seat + offset, event.Owner})
		}
	case reservation.StatusCustomerLimitExceeded:
		checker.result.LimitRejectionCount++
		_, maxCount := checker.countCustomerSeats(customer, request, event.Seat)
		if maxCount+quantity <= limit && !customer.isIncomplete {
			checker.result.AddViolation(CheckSeatState, "%s has status %v, but its customer would have %d of %d seats",
				describeRequest(request), event.Status, maxCount+quantity, limit)
		}
	default:
	}
}
