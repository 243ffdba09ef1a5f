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
			len(current.otherEvents) > 0 && !slices.Equal(current.otherEvents, applied.otherEvents) {
			status = reservation.StatusOperationIDConflict
		}
	}
	return usedIndex, status
}

// executeOnce records the event's operation ID, which is unused.
func (m *model) executeOnce(event reservation.Event) expectation {
	if !event.OperationID.IsZero() {
		m.chainOperations[makeOperationKey(event)] = m.describeOperation(event)
	}
	if event.Operation.IsWholeReservation() {
		return m.executeWholeReservation(event)
	}
	return m.executeEvent(event)
}

// executeWholeReservation executes the seat operation of event on the seats that its reservation ID encodes.
func (m *model) executeWholeReservation(event reservation.Event) expectation {
	id := event.ReservationID
	key := operationKey{reservationID: id, operation: event.Operation}
	_, isUsedBefore := m.operations[key]
	_, isUsedInChain := m.chainOperations[key]
	isConfirmation := event.Operation == reservation.OperationConfirmReservation
	usesZeroID := (isConfirmation || event.Operation == reservation.OperationRefundReservation) &&
		event.OperationID.IsZero()
	mayBeRedelivery := usesZeroID && (isUsedBefore || isUsedInChain) && !m.chainRefunds[id]

	seats := decodeSeats(id)
	event.Operation = event.Operation.GetSeatOperation()
	event.Section, event.Seat, event.Quantity = seats.Section, seats.Seat, seats.Quantity
	m.isWholeReservation = true
	expected := m.executeEvent(event)
	m.isWholeReservation = false
	status := expected.statuses[0]
	if status == reservation.StatusHoldExpired && event.Operation == reservation.OperationRefund {
		return expectRejection(reservation.StatusNotConfirmed)
	}
	if mayBeRedelivery && (status == reservation.StatusOK || isConfirmation && !status.IsSuccess()) {
		return expectRejection(reservation.StatusOperationIDRequired)
	}
	if usesZeroID {
		m.chainOperations[key] = appliedOperation{}
	}
	expected.result.Seat = 0
	if expected.result.State == reservation.SeatExpired {
		expected.result.State = reservation.SeatFree
	}
	return expected
}
