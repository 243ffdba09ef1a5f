package referencemodel

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// transferOrder executes a normalized transfer of a whole reservation.
func (m *Model) transferOrder(event reservation.Event) reservation.Result {
	var wasApplied bool
	if event.OperationID.IsZero() {
		event.OperationID = eventview.DeriveOrderTransferID(&event)
		wasApplied = slices.ContainsFunc(m.operations, func(other appliedOperation) bool {
			return hasSameIdentity(event, other.event)
		})
	}
	owned := m.findTickets(func(t *ticket) bool {
		return t.reservationID == event.ReservationID &&
			(event.Flags&reservation.FlagOneShow == 0 || t.show == event.Show)
	})
	sold := slices.DeleteFunc(slices.Clone(owned), func(t *ticket) bool { return t.state != reservation.SeatSold })
	switch {
	case event.ReservationID.IsZero(), event.TargetReservationID.IsZero(),
		event.TargetReservationID == event.ReservationID:
		return newResult(reservation.StatusInvalidReservationID)
	case wasApplied:
		return newResult(reservation.StatusOperationIDRequired)
	case len(owned) == 0:
		return newResult(reservation.StatusReservationNotFound)
	case len(sold) == 0:
		return newResult(reservation.StatusNotConfirmed)
	}
	m.recordOrderIdentity(event, sold)
	for _, transfer := range splitIntoTransfers(event, sold) {
		if result := m.transferSeats(transfer); result.Status != reservation.StatusOK {
			return result // executeChain restores the state.
		}
	}
	return reservation.Result{Status: reservation.StatusOK, State: reservation.SeatSold, Quantity: uint16(len(sold))}
}

// splitIntoTransfers returns event as one transfer for each range of consecutive seats in tickets.
func splitIntoTransfers(event reservation.Event, tickets []*ticket) (transfers []reservation.Event) {
	event.Operation, event.Quantity = reservation.OperationTransfer, 0
	for index, t := range tickets {
		if index == 0 || tickets[index-1].seatKey != (seatKey{t.sectionKey, t.seat - 1}) ||
			transfers[len(transfers)-1].Quantity == reservation.MaxQuantity {
			event.Show, event.Section, event.Seat = t.show, t.section, t.seat
			transfers = append(transfers, event)
		}
		transfers[len(transfers)-1].Quantity++
	}
	return transfers
}
