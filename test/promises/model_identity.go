package main

import (
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// operationKey is the identity of an event that has an operation ID.
type operationKey struct {
	reservationID, operationID reservation.ID
	operation                  reservation.Operation
}

// appliedOperation is what a redelivery has in common with the event that used an operation ID.
type appliedOperation struct {
	event reservation.Event
	// otherEvents are the events of its chain that have no operation ID.
	otherEvents []reservation.Event
}

func makeOperationKey(event reservation.Event) operationKey {
	return operationKey{event.ReservationID, event.OperationID, event.Operation.GetSeatOperation()}
}

func (m *model) describeOperation(event reservation.Event) appliedOperation {
	described := appliedOperation{event: selectArguments(event)}
	for _, other := range m.chain {
		if other.OperationID.IsZero() {
			described.otherEvents = append(described.otherEvents, selectArguments(other))
		}
	}
	return described
}

// selectArguments returns the event without its link. The workload sets no field that an operation ignores.
func selectArguments(event reservation.Event) reservation.Event {
	event.Flags &^= reservation.FlagLinked
	return event
}

// findUsedOperationID returns the index of the current chain's first event with a used ID, or -1, and its status.
func (m *model) findUsedOperationID() (usedIndex int, status reservation.Status) {
	usedIndex, status = -1, reservation.StatusAlreadyApplied
	for index, event := range slices.Backward(m.chain) {
		if event.OperationID.IsZero() {
			continue
		}
		applied, isUsed := m.operations[makeOperationKey(event)]
		if isUsed {
			usedIndex = index
		}
		if current := m.describeOperation(event); current.event != applied.event ||
			!slices.Equal(current.otherEvents, applied.otherEvents) {
			status = reservation.StatusOperationIDConflict
		}
	}
	return usedIndex, status
}

// executeOnce records the identity of an event whose operation ID, if any, is unused.
func (m *model) executeOnce(event reservation.Event) expectation {
	operation := event.Operation.GetSeatOperation()
	switch m.mayBeRedelivery = false; {
	case !event.OperationID.IsZero():
		m.chainOperations[makeOperationKey(event)] = m.describeOperation(event)
	case operation == reservation.OperationExtend, event.Operation.IsWholeReservation():
		m.mayBeRedelivery = m.useImplicitIdentity(event, event.TimeoutSeconds)
	case operation == reservation.OperationHold && event.GetAttempt() != 0:
		m.mayBeRedelivery = m.useImplicitIdentity(event, event.GetAttempt())
	}
	if operation == reservation.OperationRelease || operation == reservation.OperationExtend {
		return m.executeHoldUpdate(event)
	}
	return m.executeSeatsOrReservation(event)
}

func (m *model) executeSeatsOrReservation(event reservation.Event) expectation {
	if event.Operation.IsWholeReservation() {
		return m.executeWholeReservation(event)
	}
	return m.executeEvent(event)
}

// executeWholeReservation executes the seat operation of event on the seats that its reservation ID encodes.
func (m *model) executeWholeReservation(event reservation.Event) expectation {
	isConfirmation := event.Operation == reservation.OperationConfirmReservation
	seats := decodeSeats(event.ReservationID)
	event.Operation = event.Operation.GetSeatOperation()
	event.Section, event.Seat, event.Quantity = seats.Section, seats.Seat, seats.Quantity
	m.isWholeReservation = true
	expected := m.executeEvent(event)
	m.isWholeReservation = false
	status := expected.statuses[0]
	if status == reservation.StatusHoldExpired && event.Operation == reservation.OperationRefund {
		return expectRejection(reservation.StatusNotConfirmed)
	}
	if m.mayBeRedelivery && (status == reservation.StatusOK || isConfirmation && !status.IsSuccess()) {
		return expectRejection(reservation.StatusOperationIDRequired)
	}
	expected.result.Seat = 0
	if expected.result.State == reservation.SeatExpired {
		expected.result.State = reservation.SeatFree
	}
	return expected
}
