package inventory

import "github.com/palomar-seats/packlog/reservation"

// A reservation is abandoned if all of its tickets have expired. Beyond getExpiredTicketLimit, the sweep replaces such
// a reservation by a record of kind recordAbandonedHolds. Its value is the sum of the keys of the expired order lines
// and named seats, so it returns to 0 once each of them is held again. If it is the key of the only order line, it
// also stands for that line's record.

func (o *recordOwner) makeAbandonedSeatKey(sectionKey uint64, seat uint32) uint32 {
	return o.makeKey(recordAbandonedHolds, sectionKey, seat+1)
}

// getAbandonedHolds returns 0 unless the reservation has expired holds without tickets.
func (m *Machine) getAbandonedHolds(owner *recordOwner) uint32 {
	return m.endedHolds.getValue(owner, owner.makeKey(recordAbandonedHolds, 0, 0), m.now)
}

func (m *Machine) hasAbandonedHolds(id *reservation.ID) bool {
	owner := m.findRecordOwner(id)
	return m.hasRule(ruleEndedHolds) && m.getAbandonedHolds(&owner) != 0
}

func (m *Machine) addAbandonedHolds(owner *recordOwner, keySum uint32) {
	oldSum := m.getAbandonedHolds(owner)
	if oldSum >= minRecordKey { // It may be the key of an order line.
		m.setRecord(owner, oldSum, owner.getCheckValue(), m.now)
	}
	m.setRecord(owner, owner.makeKey(recordAbandonedHolds, 0, 0), oldSum+keySum, m.now)
}

// areAbandonedHoldsInShow reports whether there are abandoned holds, and all are known to be in one show. Unless they
// are one order line, that show then has a record of kind recordAbandonedShow with the same value.
func (m *Machine) areAbandonedHoldsInShow(owner *recordOwner, showID uint32) bool {
	keySum := m.getAbandonedHolds(owner)
	if keySum == 0 {
		return false
	}
	for lineIndex := range uint32(reservation.MaxLineIndex + 1) {
		if keySum == owner.makeLineKey(showID, lineIndex) {
			return true
		}
	}
	return keySum == m.endedHolds.getValue(owner, owner.makeKey(recordAbandonedShow, uint64(showID), 0), m.now)
}

func (m *Machine) setAbandonedShow(owner *recordOwner, showID, holdEnd uint32) {
	if keySum := m.getAbandonedHolds(owner); keySum != 0 {
		m.setRecord(owner, owner.makeKey(recordAbandonedShow, uint64(showID), 0), keySum, holdEnd)
	}
}

// releasesAbandonedHolds reports whether the event is a release that addresses abandoned holds, and all of them.
func (m *Machine) releasesAbandonedHolds(owner *recordOwner, event *reservation.Event) bool {
	return event.Operation == reservation.OperationReleaseReservation && m.getAbandonedHolds(owner) != 0 &&
		(event.Flags&reservation.FlagOneShow == 0 || m.areAbandonedHoldsInShow(owner, event.Show))
}

// retainAbandonedHolds keeps the record of the abandoned holds, if any, while a seat is held until holdEnd.
func (m *Machine) retainAbandonedHolds(owner *recordOwner, holdEnd uint32) {
	if keySum := m.getAbandonedHolds(owner); keySum != 0 {
		m.setRecord(owner, owner.makeKey(recordAbandonedHolds, 0, 0), keySum, holdEnd)
	}
}

// replaceAbandonedHolds is deleteReplacedTickets for the holds without tickets. The new hold lasts until holdEnd.
func (m *Machine) replaceAbandonedHolds(hold *reservation.Event, holdEnd uint32) {
	if !m.hasAbandonedHolds(&hold.ReservationID) {
		return
	}
	owner := m.findRecordOwner(&hold.ReservationID)
	isOnlyShow := m.areAbandonedHoldsInShow(&owner, hold.Show)
	var keySum uint32
	if hold.Operation == reservation.OperationHold {
		seatBits, sectionKey := m.findEndedSeats(&owner, hold), makeKey(hold.Show, hold.Section)
		for offset := range uint32(hold.Quantity) {
			keySum += uint32(seatBits>>offset&1) * owner.makeAbandonedSeatKey(sectionKey, hold.Seat+offset)
		}
	} else if key := owner.makeLineKey(hold.Show, hold.Seat); m.getAbandonedHolds(&owner) == key ||
		m.hasRecord(&owner, key) {
		keySum = key
	}
	if keySum != 0 {
		m.addAbandonedHolds(&owner, -keySum)
	}
	m.retainAbandonedHolds(&owner, holdEnd)
	if isOnlyShow {
		m.setAbandonedShow(&owner, hold.Show, holdEnd)
	}
}

// compactIfAbandoned replaces the reservation of ticket index by records if the expired tickets exceed their limit.
func (m *Machine) compactIfAbandoned(index uint32) {
	first := m.tickets.get(index)
	if first.State != reservation.SeatExpired || !m.hasRule(ruleEndedHolds) ||
		uint64(m.header.get(0).ExpiredCount) <= m.countUnlimitedExpiredTickets() {
		return
	}
	reservationIndex := first.Reservation
	entry := m.reservations.entries.get(reservationIndex)
	owner := m.findRecordOwner(&entry.ID)
	if entry.TicketCount != entry.ExpiredCount || !m.hasRecordRoom(&owner, useCeiling) {
		return
	}
	keySum, keyCount := m.sumAbandonedKeys(&owner, reservationIndex)
	isOnlyLine := keyCount == 1 && first.getLine() != 0 && m.getAbandonedHolds(&owner) == 0
	showID := uint32(m.getSectionKey(first) >> 32)
	isOnlyShow := m.getAbandonedHolds(&owner) == 0 || m.areAbandonedHoldsInShow(&owner, showID)
	m.addAbandonedHolds(&owner, keySum)
	for index := entry.FirstTicket; index != 0; {
		t, next := m.tickets.mutate(index), m.getNextTicket(index)
		if !isOnlyLine {
			m.recordEndedHold(&owner, t)
		}
		isOnlyShow = isOnlyShow && uint32(m.getSectionKey(t)>>32) == showID
		var ticketOwner ticketOwner
		m.openOwner(&ticketOwner, t.Section, reservationIndex)
		m.deleteTicket(&ticketOwner, index, t)
		index = next
	}
	if isOnlyShow && !isOnlyLine {
		m.setAbandonedShow(&owner, showID, m.now)
	}
}

// sumAbandonedKeys counts an order line once, because its tickets are neighbors in the reservation's list.
func (m *Machine) sumAbandonedKeys(owner *recordOwner, reservationIndex uint32) (keySum uint32, keyCount int) {
	var previousKey uint32
	for index := m.reservations.entries.get(reservationIndex).FirstTicket; index != 0; index = m.getNextTicket(index) {
		t := m.tickets.get(index)
		key := owner.makeAbandonedSeatKey(m.getSectionKey(t), t.Seat)
		if t.getLine() != 0 {
			key = owner.makeLineKey(uint32(m.getSectionKey(t)>>32), uint32(t.getLine())-1)
		}
		if key != previousKey {
			keySum, keyCount, previousKey = keySum+key, keyCount+1, key
		}
	}
	return keySum, keyCount
}
