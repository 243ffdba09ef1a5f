package referencemodel

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

func (m *Model) executeLookup(event reservation.Event) reservation.Result {
	switch event.Operation {
	case reservation.OperationLookup:
		return m.lookUpSeat(event)
	case reservation.OperationLookupReservation:
		return m.lookUpReservation(event)
	case reservation.OperationLookupAvailability:
		return m.lookUpAvailability(event)
	case reservation.OperationLookupSaleSettings, reservation.OperationLookupAllocation,
		reservation.OperationLookupPriceLevel:
		return m.lookUpSaleSettings(event)
	case reservation.OperationLookupSectionRanking:
		return m.lookUpSectionRanking(event)
	case reservation.OperationScanClasses:
		return m.scanClasses(event)
	case reservation.OperationLookupShow:
		if show, exists := m.shows[event.Show]; exists {
			return show.EncodeResult()
		}
		return newResult(reservation.StatusShowNotFound)
	case reservation.OperationListShows:
		return m.listShow(event)
	case reservation.OperationListSections:
		return m.listSection(event)
	case reservation.OperationScanSeats:
		return m.scanSeats(event)
	case reservation.OperationLookupSectionLabel:
		return readLabel(event, m.checkSection(event), m.sectionLabels[getSectionKey(event)])
	case reservation.OperationLookupSeatLabel:
		return m.lookUpSeatLabel(event)
	case reservation.OperationResolveSectionLabel:
		return m.resolveSectionLabel(event)
	default:
		return m.resolveSeatLabel(event)
	}
}

func (m *Model) lookUpSeatLabel(event reservation.Event) reservation.Result {
	seat := seatKey{getSectionKey(event), event.Seat}
	result := readLabel(event, m.checkSeats(event, 1), m.seatLabels[seat])
	if result.Status == reservation.StatusOK && m.hasGap(seat) {
		result.Quantity = 1
	}
	return result
}

func (m *Model) lookUpSeat(event reservation.Event) reservation.Result {
	if event.Value > uint32(reservation.SeatFieldUserDataHigh) {
		return newResult(reservation.StatusInvalidValue)
	}
	if status := m.checkSeats(event, 1); status != reservation.StatusOK {
		return newResult(status)
	}
	seat := seatKey{getSectionKey(event), event.Seat}
	t := m.findOccupant(seat)
	if t == nil {
		return reservation.Result{Status: reservation.StatusOK, State: m.getSeatState(seat), Quantity: 1,
			Seat: event.Seat}
	}
	result := describeTickets(reservation.StatusOK, t, 1)
	if m.isOtherChannel(t) {
		return result
	}
	fields := []reservation.ID{t.reservationID, t.customerID, reservation.ID(t.userData[:16]),
		reservation.ID(t.userData[16:])}
	result.ReservationID = fields[event.Value]
	return result
}

func (m *Model) lookUpReservation(event reservation.Event) reservation.Result {
	if event.ReservationID.IsZero() {
		return newResult(reservation.StatusInvalidReservationID)
	}
	tickets := m.findTickets(func(t *ticket) bool { return t.reservationID == event.ReservationID })
	if int64(event.Value) >= int64(len(tickets)) {
		return newResult(reservation.StatusReservationNotFound)
	}
	var result reservation.Result
	var digest eventview.ReservationDigest
	for position, t := range slices.Backward(tickets) {
		seat := reservation.ReservedSeat{Show: t.show, Section: t.section, Seat: t.seat, State: t.state}
		seat.ExpiresAt = t.getShownExpiry()
		digest.AddSeat(seat)
		if position == int(event.Value) {
			result = seat.EncodeResult(len(tickets))
		}
	}
	if len(tickets) > eventview.MaxUndigestedSeatCount {
		digest.EncodeInto(&result)
	}
	return result
}

func (m *Model) scanSeats(event reservation.Event) reservation.Result {
	if status := m.checkSeats(event, event.Quantity); status != reservation.StatusOK {
		return newResult(status)
	}
	seats := listSeats(event)
	result := reservation.Result{Status: reservation.StatusOK, State: m.getSeatState(seats[0]),
		Quantity: event.Quantity, Seat: event.Seat}
	for offset, seat := range seats {
		result.SetScannedState(offset, m.getSeatState(seat))
	}
	return result
}

func readLabel(event reservation.Event, addressStatus reservation.Status, label reservation.Label) reservation.Result {
	switch {
	case event.Value >= uint32(reservation.LabelPartCount):
		return newResult(reservation.StatusInvalidValue)
	case addressStatus != reservation.StatusOK:
		return newResult(addressStatus)
	case label == reservation.Label{}:
		return newResult(reservation.StatusLabelNotFound)
	}
	return reservation.Result{Status: reservation.StatusOK,
		ReservationID: reservation.ID(label[int(event.Value)*reservation.PayloadSize:])}
}

func (m *Model) resolveSectionLabel(event reservation.Event) reservation.Result {
	if _, exists := m.shows[event.Show]; !exists {
		return newResult(reservation.StatusShowNotFound)
	}
	key, exists := findLabel(m.sectionLabels, event.GetLabel(), func(key sectionKey) bool {
		return key.show == event.Show
	})
	if !exists {
		return newResult(reservation.StatusLabelNotFound)
	}
	return reservation.Result{Status: reservation.StatusOK, Seat: key.section}
}

func (m *Model) resolveSeatLabel(event reservation.Event) reservation.Result {
	key, exists := findLabel(m.seatLabels, event.GetLabel(), func(key seatKey) bool {
		return key.sectionKey == getSectionKey(event)
	})
	switch status := m.checkSection(event); {
	case status != reservation.StatusOK:
		return newResult(status)
	case !exists:
		return newResult(reservation.StatusLabelNotFound)
	case key.seat >= m.sections[key.sectionKey].capacity:
		return newResult(reservation.StatusSeatNotFound)
	}
	return reservation.Result{Status: reservation.StatusOK, Seat: key.seat}
}
