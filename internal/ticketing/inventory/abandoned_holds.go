package inventory

import (
	"math"

	"github.com/palomar-seats/packlog/reservation"
)

// A reservation is abandoned if all of its tickets have expired. Beyond getExpiredTicketLimit, the sweep replaces such
// a reservation of one show by an abandonedHolds, and by a marker for each of its order lines and named seats. A hold
// that would have replaced the tickets clears the marker instead. See journal/2105-check-of-orders.md.

// abandonedHolds is the value of a record of kind recordAbandonedHolds, or 0. From the lowest bit, it has a number, the
// flag abandonedOnlyLine and the result of encodeAbandonedShow.
type abandonedHolds uint32

const (
	// abandonedNumberMask selects the number of markers, or with abandonedOnlyLine a section ID.
	abandonedNumberMask = 1<<10 - 1
	// abandonedOnlyLine says that the reservation had only order line 0 of one section, which then has no other record.
	abandonedOnlyLine  = 1 << 10
	abandonedShowShift = 11
	// largeShowID is the lowest show ID that needs a record of kind recordAbandonedShow.
	largeShowID = math.MaxUint32>>abandonedShowShift - 1
	// clearedLineMarker replaces the value of an order line's marker, which is its section ID plus 1.
	clearedLineMarker = math.MaxUint32
)

func encodeAbandonedShow(showID uint32) abandonedHolds {
	return abandonedHolds(min(showID, largeShowID)+1) << abandonedShowShift
}

func (holds abandonedHolds) isOnlyLine() bool { return holds&abandonedOnlyLine != 0 }

func (holds abandonedHolds) isEmpty() bool { return holds&(abandonedOnlyLine|abandonedNumberMask) == 0 }

// makeLineMarkerKey numbers the sections in which a reservation has the same order line by position, from 0.
func (o *recordOwner) makeLineMarkerKey(showID, lineIndex, position uint32) uint32 {
	return o.makeKey(recordAbandonedLine, makeKey(showID, lineIndex), position)
}

func (m *Machine) getAbandonedHolds(owner *recordOwner) abandonedHolds {
	return abandonedHolds(m.endedHolds.getValue(owner, owner.makeKey(recordAbandonedHolds, 0, 0), m.now))
}

func (m *Machine) setAbandonedHolds(owner *recordOwner, holds abandonedHolds) {
	m.setRecord(owner, owner.makeKey(recordAbandonedHolds, 0, 0), uint32(holds), m.now)
}

// findAbandonedHolds returns 0 unless the event addresses a show in which there are abandoned holds.
func (m *Machine) findAbandonedHolds(owner *recordOwner, event *reservation.Event) abandonedHolds {
	switch holds := m.getAbandonedHolds(owner); {
	case holds.isEmpty():
	case event.Operation.IsWholeReservation() && event.Flags&reservation.FlagOneShow == 0:
		return holds
	case (holds^encodeAbandonedShow(event.Show))>>abandonedShowShift != 0:
	case event.Show < largeShowID,
		event.Show == m.endedHolds.getValue(owner, owner.makeKey(recordAbandonedShow, 0, 0), m.now):
		return holds
	}
	return 0
}

func (m *Machine) hasAbandonedHolds(event *reservation.Event) bool {
	owner := m.findRecordOwner(&event.ReservationID)
	return m.hasRule(ruleEndedHolds) && m.findAbandonedHolds(&owner, event) != 0
}

// releasesAbandonedHolds reports whether the event is a whole release that addresses abandoned holds.
func (m *Machine) releasesAbandonedHolds(event *reservation.Event) bool {
	return event.Operation == reservation.OperationReleaseReservation && m.hasAbandonedHolds(event)
}

// removeAbandonedHolds removes all of holds. If that leaves markers, the empty value prevents a further compaction.
func (m *Machine) removeAbandonedHolds(owner *recordOwner, holds abandonedHolds) {
	if holds.isOnlyLine() {
		m.setRecord(owner, owner.makeLineKey(uint32(holds>>abandonedShowShift)-1, 0), owner.getCheckValue(), m.now)
		holds = 0
	}
	m.setAbandonedHolds(owner, holds&^abandonedNumberMask)
}

// retainAbandonedHolds keeps the abandoned holds, if any, while a seat is held until holdEnd.
func (m *Machine) retainAbandonedHolds(owner *recordOwner, holdEnd uint32) {
	for _, kind := range [...]recordKind{recordAbandonedHolds, recordAbandonedShow} {
		key := owner.makeKey(kind, 0, 0)
		value := m.endedHolds.getValue(owner, key, m.now)
		if value == 0 {
			return
		}
		m.setRecord(owner, key, value, holdEnd)
	}
}

// replaceAbandonedHolds is deleteReplacedTickets for the holds without tickets. The new hold lasts until holdEnd.
func (m *Machine) replaceAbandonedHolds(hold *reservation.Event, holdEnd uint32) {
	owner := m.findRecordOwner(&hold.ReservationID)
	if !m.hasRule(ruleEndedHolds) || m.getAbandonedHolds(&owner).isEmpty() {
		return
	}
	switch holds := m.findAbandonedHolds(&owner, hold); {
	case holds == 0:
	case holds.isOnlyLine():
		if hold.Seat == 0 && coversLineIn(hold, uint32(holds&abandonedNumberMask)) {
			m.removeAbandonedHolds(&owner, holds)
		}
	case hold.Operation == reservation.OperationHold:
		m.subtractAbandonedHolds(&owner, holds, m.clearSeatMarkers(&owner, hold))
	default:
		m.subtractAbandonedHolds(&owner, holds, m.clearLineMarkers(&owner, hold))
	}
	m.retainAbandonedHolds(&owner, holdEnd)
}

// coversLineIn reports whether the hold replaces the order line with its index in a section of its show.
func coversLineIn(hold *reservation.Event, sectionID uint32) bool {
	return hold.Operation == reservation.OperationHoldBestAvailable &&
		(hold.Section == sectionID || hold.Flags&reservation.FlagExclusiveLine != 0)
}

func (m *Machine) subtractAbandonedHolds(owner *recordOwner, holds abandonedHolds, clearedCount uint32) {
	if holds -= abandonedHolds(clearedCount); holds.isEmpty() {
		holds = 0
	}
	m.setAbandonedHolds(owner, holds)
}

func (m *Machine) clearSeatMarkers(owner *recordOwner, hold *reservation.Event) (clearedCount uint32) {
	for seat := hold.Seat; seat < hold.Seat+uint32(hold.Quantity); seat++ {
		key := owner.makeKey(recordAbandonedSeats, makeKey(hold.Show, hold.Section), seat/seatsPerRecord)
		if seatBits := m.endedHolds.getValue(owner, key, m.now); seatBits>>(seat%seatsPerRecord)&1 != 0 {
			m.setRecord(owner, key, seatBits&^(1<<(seat%seatsPerRecord)), m.now)
			clearedCount++
		}
	}
	return clearedCount
}

func (m *Machine) clearLineMarkers(owner *recordOwner, hold *reservation.Event) (clearedCount uint32) {
	for position := uint32(0); ; position++ {
		key := owner.makeLineMarkerKey(hold.Show, hold.Seat, position)
		if marker := m.endedHolds.getValue(owner, key, m.now); marker == 0 {
			return clearedCount
		} else if marker != clearedLineMarker && coversLineIn(hold, marker-1) {
			m.setRecord(owner, key, clearedLineMarker, m.now)
			clearedCount++
		}
	}
}

// addAbandonedMarker marks the seat or the order line of t, and returns the number of new markers.
func (m *Machine) addAbandonedMarker(owner *recordOwner, t *ticket) abandonedHolds {
	sectionKey := m.getSectionKey(t)
	if t.getLine() == 0 {
		key := owner.makeKey(recordAbandonedSeats, sectionKey, t.Seat/seatsPerRecord)
		m.addRecordBits(owner, key, 1<<(t.Seat%seatsPerRecord))
		return 1
	}
	for position := uint32(0); ; position++ {
		key := owner.makeLineMarkerKey(uint32(sectionKey>>32), uint32(t.getLine())-1, position)
		switch m.endedHolds.getValue(owner, key, m.now) {
		case uint32(sectionKey) + 1:
			return 0
		case 0, clearedLineMarker:
			m.setRecord(owner, key, uint32(sectionKey)+1, m.now)
			return 1
		}
	}
}

// compactIfAbandoned replaces the reservation of ticket index by records if the expired tickets exceed their limit.
func (m *Machine) compactIfAbandoned(index uint32) {
	first := m.tickets.get(index)
	if first.State != reservation.SeatExpired || !m.hasRule(ruleEndedHolds) ||
		uint64(m.header.get(0).ExpiredCount) <= m.countUnlimitedExpiredTickets() {
		return
	}
	reservationIndex, sectionKey := first.Reservation, m.getSectionKey(first)
	entry := m.reservations.entries.get(reservationIndex)
	owner := m.findRecordOwner(&entry.ID)
	if entry.TicketCount != entry.ExpiredCount || !m.hasRecordRoom(&owner, useCeiling) ||
		m.getAbandonedHolds(&owner) != 0 {
		return
	}
	showID, sectionID := uint32(sectionKey>>32), uint32(sectionKey)
	isOnlyLine := showID < largeShowID && sectionID <= abandonedNumberMask
	for index := entry.FirstTicket; index != 0; index = m.getNextTicket(index) {
		t := m.tickets.get(index)
		if uint32(m.getSectionKey(t)>>32) != showID {
			return
		}
		isOnlyLine = isOnlyLine && t.getLine() == 1 && m.getSectionKey(t) == sectionKey
	}
	holds := encodeAbandonedShow(showID)
	if isOnlyLine {
		holds |= abandonedOnlyLine | abandonedHolds(sectionID)
	} else if showID >= largeShowID {
		m.setRecord(&owner, owner.makeKey(recordAbandonedShow, 0, 0), showID, m.now)
	}
	for index := entry.FirstTicket; index != 0; {
		t, next := m.tickets.mutate(index), m.getNextTicket(index)
		if !isOnlyLine {
			m.recordEndedHold(&owner, t)
			holds += m.addAbandonedMarker(&owner, t)
		}
		var ticketOwner ticketOwner
		m.openOwner(&ticketOwner, t.Section, reservationIndex)
		m.deleteTicket(&ticketOwner, index, t)
		index = next
	}
	m.setAbandonedHolds(&owner, holds)
}
