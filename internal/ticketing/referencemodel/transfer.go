package referencemodel

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

// listTransferredSeats returns the target's indexes of those of the event's seats that the source has ever
// transferred to it.
func (m *Model) listTransferredSeats(event reservation.Event) (targetSeats []uint32) {
	for _, seat := range listSeats(event) {
		key := transferKey{seat, event.ReservationID, event.TargetReservationID}
		if targetSeat, exists := m.transfers[key]; exists {
			targetSeats = append(targetSeats, targetSeat)
		}
	}
	return targetSeats
}

// findReceived returns the target's tickets if the transfer's effect is in the state, and otherwise nil.
func (m *Model) findReceived(event reservation.Event) []*ticket {
	targetSeats := m.listTransferredSeats(event)
	if len(targetSeats) != int(event.Quantity) || len(m.findOwned(event, event.ReservationID)) > 0 {
		return nil
	}
	event.Seat = targetSeats[0]
	received := m.findOwned(event, event.TargetReservationID)
	isReceived := func(t *ticket, seat uint32) bool {
		return t.seat == seat && t.transfer.sourceID == event.ReservationID
	}
	if !slices.EqualFunc(received, targetSeats, isReceived) {
		return nil
	}
	return received
}

// renumberTickets returns the event with the seats that its tickets get in reservation id.
func (m *Model) renumberTickets(event reservation.Event, id reservation.ID) (reservation.Event, bool) {
	used := slices.DeleteFunc(slices.Concat(m.tickets, m.lostTickets), func(t ticket) bool {
		return t.reservationID != id
	})
	isUnused := func(candidate reservation.Event) bool {
		seats := listSeats(candidate)
		return !slices.ContainsFunc(used, func(t ticket) bool { return slices.Contains(seats, t.seatKey) })
	}
	if !m.sections[getSectionKey(event)].isPool || isUnused(event) {
		return event, true
	}
	for event.Seat = 0; event.Seat+uint32(event.Quantity) <= reservation.MaxReservationSeatCount; event.Seat++ {
		if isUnused(event) {
			return event, true
		}
	}
	return event, false
}

func (m *Model) transferSeats(event reservation.Event) reservation.Result {
	source, received := m.findOwned(event, event.ReservationID), m.findReceived(event)
	renumbered, hasNumbers := m.renumberTickets(event, event.TargetReservationID)
	switch status := m.checkOwnership(event); {
	case received != nil && received[0].customerID != event.CustomerID:
		return newResult(reservation.StatusCustomerMismatch)
	case received != nil && (hasOtherSale(event, received) || m.isSecondTransfer(event, received)):
		return newResult(reservation.StatusReservationConflict)
	case received != nil:
		for _, t := range received {
			t.hasOperationID = t.hasOperationID || m.namesPayment(event)
		}
		return describeTickets(reservation.StatusRepeated, received[0], event.Quantity)
	case status != reservation.StatusOK:
		return newResult(status)
	case containsState(source, reservation.SeatHeld):
		return newResult(reservation.StatusNotConfirmed)
	case m.shows[event.Show].SaleState == reservation.SaleCancelled:
		return newResult(reservation.StatusShowCancelled)
	case len(m.listTransferredSeats(event)) == len(source) && !m.isKnownToBeNew(event):
		return newResult(reservation.StatusOperationIDRequired)
	case !hasNumbers:
		return newResult(reservation.StatusReservationFull)
	}
	addedCount := len(source)
	if source[0].customerID == event.CustomerID && !event.CustomerID.IsZero() {
		addedCount = 0
	}
	status := m.checkRecipient(renumbered, event.TargetReservationID, addedCount, noLine)
	if status != reservation.StatusOK {
		return newResult(status)
	}
	var moved []ticket
	for offset, t := range source {
		copied := *t
		copied.reservationID, copied.customerID = event.TargetReservationID, event.CustomerID
		copied.seat, copied.line, copied.holdQuantity = renumbered.Seat+uint32(offset), noLine, 0
		copied.isOfRulesVersion1, copied.hasOperationID = false, m.namesPayment(event)
		copied.replaceUserData(event)
		copied.transfer = transferKey{t.seatKey, event.ReservationID, event.TargetReservationID}
		copied.channel = m.findChannel(event.TargetReservationID, t.channel)
		copied.isCounted = m.shows[event.Show].CustomerLimit != 0
		moved = append(moved, copied)
		if scope := m.limitScopes[event.Show]; scope.CountsTransfers && addedCount != 0 {
			m.countedTransfers = append(m.countedTransfers, countedTransfer{*t, scope.Group})
		}
		t.isMarkedTransfer = m.rulesVersion >= wire.RulesVersion5
		m.recordLoss(*t, lossOther)
		m.transfers[copied.transfer] = copied.seat
	}
	m.deleteTickets(event, event.ReservationID)
	m.replaceExpiredTickets(renumbered, event.TargetReservationID, noLine)
	m.tickets = append(m.tickets, moved...)
	return describeTickets(reservation.StatusOK, &moved[0], event.Quantity)
}
