package inventory

import (
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

func (m *Machine) transferSeats(event *reservation.Event, result *reservation.Result, s *section) reservation.Status {
	if event.TargetReservationID.IsZero() || event.TargetReservationID == event.ReservationID {
		return reservation.StatusInvalidReservationID
	}
	if !m.hasRule(ruleExactRetries) {
		return m.transferSeatsVersion0(event, result, s)
	}
	if received := m.selectReceivedTickets(event, s); received != nil {
		return m.answerRepeatedTransfer(event, result, received)
	}
	selected, status := m.selectSoldTickets(event, s)
	if selected == nil {
		return status
	}
	if m.shows.entries.get(s.Show).isCancelled() {
		return reservation.StatusShowCancelled
	}
	if status := m.checkTransferIsNew(event, s.Show); status != reservation.StatusOK {
		return status
	}
	targetSeat, isFound := m.chooseTargetSeat(event, s)
	if !isFound {
		return reservation.StatusReservationFull
	}
	return m.moveTickets(event, result, selected, targetSeat)
}

// countTransferredSeats counts the event's seats that its source has ever transferred to its target.
func (m *Machine) countTransferredSeats(event *reservation.Event, showIndex uint32) (count uint16) {
	for offset := range uint32(event.Quantity) {
		if _, wasTransferred := m.findTransferredSeat(event, showIndex, event.Seat+offset); wasTransferred {
			count++
		}
	}
	return count
}

// checkTransferIsNew returns StatusOK unless the event may be the redelivery of a transfer whose seats have
// returned to the source.
func (m *Machine) checkTransferIsNew(event *reservation.Event, showIndex uint32) reservation.Status {
	switch transferredCount := m.countTransferredSeats(event, showIndex); {
	case !m.hasRule(ruleSaleIdentities) && transferredCount != 0:
		return reservation.StatusReservationEnded
	case transferredCount == event.Quantity && m.mayBeRedelivered(event, showIndex):
		return reservation.StatusOperationIDRequired
	}
	return reservation.StatusOK
}

// transferSeatsVersion0 takes the target's tickets for the result of an earlier transfer, whatever
// their origin, and never renumbers a ticket.
func (m *Machine) transferSeatsVersion0(
	event *reservation.Event, result *reservation.Result, s *section,
) reservation.Status {
	_, sourceCount := m.selectTickets(event, s, &event.ReservationID)
	selected, targetCount := m.selectTickets(event, s, &event.TargetReservationID)
	if sourceCount == 0 && targetCount == len(selected) && m.areAllInState(selected, reservation.SeatSold) {
		m.describeTicket(result, selected[0], event.Quantity)
		return reservation.StatusRepeated
	}
	selected, status := m.selectSoldTickets(event, s)
	switch {
	case selected == nil:
		return status
	case targetCount != 0:
		return reservation.StatusReservationConflict
	}
	return m.moveTickets(event, result, selected, event.Seat)
}

func (m *Machine) selectSoldTickets(event *reservation.Event, s *section) ([]uint32, reservation.Status) {
	selected, status := m.selectOwnedTickets(event, s)
	if selected != nil && !m.areAllInState(selected, reservation.SeatSold) {
		return nil, reservation.StatusNotConfirmed
	}
	return selected, status
}

// selectReceivedTickets returns the target's tickets if the source has transferred the event's seats to
// it and it still has them all, and otherwise nil.
func (m *Machine) selectReceivedTickets(event *reservation.Event, s *section) []uint32 {
	if _, sourceCount := m.selectTickets(event, s, &event.ReservationID); sourceCount != 0 {
		return nil
	}
	received := *event
	received.Seat, _ = m.findTransferredSeat(event, s.Show, event.Seat)
	for offset := range uint32(event.Quantity) {
		seat, isFound := m.findTransferredSeat(event, s.Show, event.Seat+offset)
		if !isFound || seat != received.Seat+offset {
			return nil
		}
	}
	selected, targetCount := m.selectTickets(&received, s, &event.TargetReservationID)
	if targetCount != len(selected) {
		return nil
	}
	for offset, index := range selected {
		// t may be a later ticket of TargetReservationID for the same seat, from a hold or another transfer.
		t := m.tickets.get(index)
		if t.Origin&originTransfer == 0 || t.getTransferHash() != hashTransfer(event, event.Seat+uint32(offset)) {
			return nil
		}
	}
	return selected
}

func (m *Machine) answerRepeatedTransfer(
	event *reservation.Event, result *reservation.Result, received []uint32,
) reservation.Status {
	switch {
	case m.reservations.entries.get(m.tickets.get(received[0]).Reservation).CustomerID != event.CustomerID:
		return reservation.StatusCustomerMismatch
	case m.hasOtherSale(event, received), m.isSecondTransfer(event, received):
		return reservation.StatusReservationConflict
	}
	m.describeTicket(result, received[0], event.Quantity)
	return reservation.StatusRepeated
}

// chooseTargetSeat returns the index of the first transferred ticket in the target. Tickets of a pool keep
// their numbers unless the target has or has lost one of them, since a redelivered event could then
// address the wrong ticket. In that case they get the lowest unused range.
func (m *Machine) chooseTargetSeat(event *reservation.Event, s *section) (uint32, bool) {
	if !s.IsPool {
		return event.Seat, true
	}
	return m.findUnusedTickets(&event.TargetReservationID, s, event.Seat, event.Quantity)
}

// findUnusedTickets returns the start of quantity numbers in the pool s, which is m.lastSection, of which
// reservation id has none and has lost none. That is preferredSeat if possible, and otherwise the lowest.
func (m *Machine) findUnusedTickets(
	id *reservation.ID, s *section, preferredSeat uint32, quantity uint16,
) (uint32, bool) {
	var isUsed [reservation.MaxReservationSeatCount]bool
	for firstSeat := uint32(0); firstSeat < reservation.MaxReservationSeatCount; firstSeat += 64 {
		lostBits := m.getTombstoneBits(id, s.Show, makeSeatKey(uint32(s.Key), firstSeat))
		for offset := range uint32(64) {
			isUsed[firstSeat+offset] = lostBits>>offset&1 != 0
		}
	}
	for index := m.getFirstTicket(m.findRefreshedReservation(id)); index != 0; index = m.getNextTicket(index) {
		if t := m.tickets.get(index); t.Section == m.lastSection {
			isUsed[t.Seat] = true
		}
	}
	if !slices.Contains(isUsed[preferredSeat:][:quantity], true) {
		return preferredSeat, true
	}
	var firstSeat uint32
	for seat := range uint32(len(isUsed)) {
		if isUsed[seat] {
			firstSeat = seat + 1
		} else if seat+1-firstSeat == uint32(quantity) {
			return firstSeat, true
		}
	}
	return 0, false
}

// moveTickets moves the selected sold tickets of section m.lastSection, if the target may take them. They
// get the indexes from targetSeat.
func (m *Machine) moveTickets(
	event *reservation.Event, result *reservation.Result, selected []uint32, targetSeat uint32,
) reservation.Status {
	targetIndex, status := m.checkReservation(event, &event.TargetReservationID, targetSeat)
	if status != reservation.StatusOK {
		return status
	}
	var source, target ticketOwner
	m.openOwner(&source, m.lastSection, m.tickets.get(selected[0]).Reservation)
	showIndex := source.section.Show
	isSameCustomer := source.entry.CustomerID == event.CustomerID && !m.isAnonymous(&event.CustomerID)
	fitsLimit := isSameCustomer ||
		m.fitsCustomerLimit(showIndex, &event.CustomerID, &event.TargetReservationID, targetIndex,
			uint32(event.Quantity))
	switch {
	case !fitsLimit:
		return reservation.StatusCustomerLimitExceeded
	case m.hasRule(ruleTombstones) &&
		!m.fitsTombstoneQuota(showIndex, transferQuotaDivisor,
			2*uint64(event.Quantity)+uint64(toBit(m.hasRule(ruleWholeCancellation)))):
		return m.rejectAsFull(reservation.TableTombstones)
	}
	if !isSameCustomer && m.saleSettings.get(showIndex).CountsTransfers {
		m.addTransferredTickets(showIndex, source.entry, event.Quantity)
	}
	if targetIndex == 0 {
		targetIndex = m.createReservation(
			&event.TargetReservationID, &event.CustomerID, m.getCreator(source.reservationIndex))
	}
	m.openOwner(&target, m.lastSection, targetIndex)
	for offset, index := range selected {
		m.moveTicket(event, &source, &target, index, targetSeat+uint32(offset))
	}
	m.deleteReplacedTickets(targetIndex, event, targetSeat)
	m.describeTicket(result, selected[0], event.Quantity)
	return reservation.StatusOK
}

func (m *Machine) moveTicket(event *reservation.Event, source, target *ticketOwner, index, targetSeat uint32) {
	t, showIndex := m.tickets.mutate(index), source.section.Show
	sourceSeat, origin := t.Seat, uint16(0)
	m.markListedTicket(index) // recordTransfer marks only the target.
	m.deleteUserDataDigest(index, t)
	if m.hasRule(ruleTombstones) {
		m.recordLoss(source, t, lossAny)
		m.addTransferTombstone(event, showIndex, sourceSeat, targetSeat)
		m.addTransferMarker(&event.ReservationID, showIndex)
		t.setTransferHash(hashTransfer(event, sourceSeat))
		origin = originTransfer
	}
	m.unlinkFromReservation(source, t.Links, 1)
	m.linkToReservation(target, index, t)
	if t.isCounted() {
		m.unlinkFromCustomer(index, t)
	}
	if m.needsCustomerLink(showIndex, &event.CustomerID) {
		t.Flags |= ticketIsCounted
		m.linkToCustomer([]uint32{index}, showIndex, &event.CustomerID)
	}
	t.Seat, t.Origin = targetSeat, origin|t.Origin&originHasClass
	t.Flags &^= ticketHasOperationID
	t.replaceUserData(event)
	m.recordTransfer(index, &event.ReservationID, sourceSeat)
}
