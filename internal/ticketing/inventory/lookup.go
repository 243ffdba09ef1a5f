package inventory

import (
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

func (m *Machine) executeLookup(event *reservation.Event, result *reservation.Result) reservation.Status {
	switch event.Operation {
	case reservation.OperationLookup:
		return m.lookUpSeat(event, result)
	case reservation.OperationLookupReservation:
		return m.lookUpReservation(event, result)
	case reservation.OperationLookupAvailability:
		return m.lookUpAvailability(event, result)
	case reservation.OperationLookupShow:
		return m.lookUpShow(event, result)
	case reservation.OperationListShows, reservation.OperationListSections:
		return m.executeListing(event, result)
	case reservation.OperationLookupSaleSettings, reservation.OperationLookupAllocation,
		reservation.OperationLookupPriceLevel:
		return m.lookUpSaleSettings(event, result)
	case reservation.OperationLookupSectionRanking:
		return m.lookUpSectionRanking(event, result)
	case reservation.OperationScanClasses:
		return m.scanClasses(event, result)
	case reservation.OperationScanSeats:
		return m.scanSeats(event, result)
	case reservation.OperationLookupSectionLabel, reservation.OperationLookupSeatLabel:
		return m.lookUpLabel(event, result)
	default:
		return m.resolveLabel(event, result)
	}
}

func (m *Machine) lookUpSeat(event *reservation.Event, result *reservation.Result) reservation.Status {
	field := reservation.SeatField(event.Value)
	if field > reservation.SeatFieldUserDataHigh {
		return reservation.StatusInvalidValue
	}
	s, status := m.findSeats(event, 1)
	if s == nil {
		return status
	}
	m.describeSlot(result, *m.slots.get(s.FirstSlot + event.Seat), event.Seat, field)
	return reservation.StatusOK
}

// describeSlot fills the zero result of a lookup.
func (m *Machine) describeSlot(result *reservation.Result, seatSlot slot, seat uint32, field reservation.SeatField) {
	if seatSlot.Ticket == 0 || seatSlot.Expiry <= m.now {
		result.State, result.Quantity, result.Seat = m.getSlotState(seatSlot), 1, seat
		return
	}
	t := m.tickets.get(seatSlot.Ticket)
	result.State, result.Quantity, result.Seat = t.State, 1, seat
	if result.ExpiresAt = t.Expiry & -toBit(t.Expiry != expirySold); m.HasUnsettledGap() {
		result.ExpiresAt = m.getHoldExpiry(seatSlot.Ticket)
	}
	if m.hasAccessRules() && m.isOtherChannel(t.Reservation) {
		return
	}
	switch field {
	case reservation.SeatFieldReservationID:
		result.ReservationID = m.reservations.entries.get(t.Reservation).ID
	case reservation.SeatFieldCustomerID:
		result.ReservationID = m.reservations.entries.get(t.Reservation).CustomerID
	case reservation.SeatFieldUserDataLow:
		copy(result.GetPayload()[:], t.UserData[:])
	case reservation.SeatFieldUserDataHigh:
		copy(result.GetPayload()[:], t.UserData[reservation.PayloadSize:])
	}
}

func (m *Machine) lookUpReservation(event *reservation.Event, result *reservation.Result) reservation.Status {
	if event.ReservationID.IsZero() {
		return reservation.StatusInvalidReservationID
	}
	reservationIndex := m.findRefreshedReservation(&event.ReservationID)
	entry := m.reservations.entries.get(reservationIndex)
	if event.Value >= uint32(entry.TicketCount) {
		return reservation.StatusReservationNotFound
	}
	var digest eventview.ReservationDigest
	hasDigest := entry.TicketCount > eventview.MaxUndigestedSeatCount && m.hasRule(ruleReservationDigests)
	index := m.getFirstTicket(reservationIndex)
	for other := index; hasDigest && other != 0; other = m.getNextTicket(other) {
		digest.AddSeat(m.describeReservedSeat(other))
	}
	for range uint32(entry.TicketCount) - 1 - event.Value {
		index = m.getNextTicket(index)
	}
	*result = m.describeReservedSeat(index).EncodeResult(int(entry.TicketCount))
	digest.EncodeInto(result)
	return reservation.StatusOK
}

func (m *Machine) describeReservedSeat(ticketIndex uint32) reservation.ReservedSeat {
	t := m.tickets.get(ticketIndex)
	key := m.getSectionKey(t)
	seat := reservation.ReservedSeat{Show: uint32(key >> 32), Section: uint32(key), Seat: t.Seat, State: t.State}
	if t.Section != 0 { // A detached ticket has no expiry time.
		seat.ExpiresAt = m.getHoldExpiry(ticketIndex)
	}
	return seat
}

func (m *Machine) lookUpAvailability(event *reservation.Event, result *reservation.Result) reservation.Status {
	s, status := m.findSection(event)
	if s == nil {
		return status
	}
	filter, exists := classFilter{}, true
	if selectsClass(event) {
		filter, exists = m.resolveFilter(event, s)
	}
	if !exists {
		return reservation.StatusClassNotFound
	}
	if filter.mask != 0 && m.usesSeatIndex(s) {
		m.countIndexedSeats(result, filter.code)
		return reservation.StatusOK
	}
	m.refreshSection(m.lastSection)
	*result = m.countSelectedSeats(s, filter).EncodeResult()
	return reservation.StatusOK
}

func (m *Machine) lookUpShow(event *reservation.Event, result *reservation.Result) reservation.Status {
	index := m.findShow(event.Show)
	if index == 0 {
		return reservation.StatusShowNotFound
	}
	*result = m.describeShow(index)
	return reservation.StatusOK
}

func (m *Machine) describeShow(index uint32) reservation.Result {
	show := m.shows.entries.get(index)
	return reservation.Show{
		SaleState: reservation.SaleState(show.SaleState), CustomerLimit: show.CustomerLimit,
		HoldLimitSeconds: show.HoldLimitSeconds, SectionCount: show.SectionCount, SectionIDEnd: show.SectionIDEnd,
		Incarnation: m.showExtensions.get(index).Incarnation,
	}.EncodeResult()
}

func (m *Machine) scanSeats(event *reservation.Event, result *reservation.Result) reservation.Status {
	s, status := m.findSeats(event, event.Quantity)
	if s == nil {
		return status
	}
	for offset, seatSlot := range m.slots.getRange(s.FirstSlot+event.Seat, uint32(event.Quantity)) {
		result.SetScannedState(offset, m.getSlotState(seatSlot))
	}
	result.State, result.Quantity, result.Seat = result.GetScannedState(0), event.Quantity, event.Seat
	return reservation.StatusOK
}
