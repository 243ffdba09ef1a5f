package inventory

import (
	"math"

	"github.com/palomar-seats/packlog/reservation"
)

// With ruleEndedHolds, a hold that was released or has expired stays ended for the retention time. An expired ticket
// says so itself. A ticket that leaves its reservation earlier leaves a record in Machine.endedHolds.
// See journal/2010-ended-holds.md.

// recordKind is part of the key of a record.
type recordKind uint32

const (
	recordEndedSeats       recordKind = iota // The value has a bit for each of seatsPerRecord seats of a section.
	recordEndedLine                          // One order line of a show.
	recordEndedReservation                   // In one show, or in all. See endReservation.
	recordAbandoned                          // See abandoned_records.go.
	recordGeneration                         // This and the next are those of hold_identities.go.
	recordIdentity
	recordRejection // This and the next are those of rejected_confirmations.go.
	recordVoid
)

const seatsPerRecord = 32

// makeKey returns a hash of 62 bits. Nothing else distinguishes the records of one reservation.
func (o *recordOwner) makeKey(kind recordKind, scope uint64, number uint32) uint64 {
	return max(hashWords64(o.keySeed, scope, makeKey(uint32(kind), number))&^recordFlagMask, minRecordKey)
}

func (o *recordOwner) makeLineKey(showID, lineIndex uint32) uint64 {
	return o.makeKey(recordEndedLine, uint64(showID), lineIndex)
}

// getCheckValue returns the value of a record that only exists or not.
func (o *recordOwner) getCheckValue() uint32 { return uint32(o.keySeed) | 1 }

// GetRetentionSeconds returns for how long an ended hold is remembered.
func (m *Machine) GetRetentionSeconds() uint32 { return m.endedHolds.retentionSeconds }

// advanceEndedHolds runs before the events of each prepare with ruleEndedHolds.
func (m *Machine) advanceEndedHolds() {
	if m.reservationSeed.get(0).Seed == 0 {
		m.drawReservationSeed()
		m.markLegacyOrders()
	}
	m.endedHolds.depthLimit = m.endedHolds.maxDepth + uint16(extraDepthCount*toBit(m.hasRule(ruleDeepPartitions)))
	m.rehashReservations()
	m.followCalendarOffset()
	m.copyEndedHoldConstants()
	m.sweepEndedHolds()
	m.advanceReserveEpoch()
}

func (m *Machine) copyEndedHoldConstants() {
	m.currentDates, m.currentSeed = *m.endedHoldDates.get(0), *m.reservationSeed.get(0)
}

// addRecordBits sets bits in a record, and keeps it for the retention time from now.
func (m *Machine) addRecordBits(owner *recordOwner, key uint64, addedBits uint32) {
	added := recordValue{Value: addedBits, Expiry: m.now + m.endedHolds.retentionSeconds}
	m.endedHolds.updateRecord(owner, key, 0, added, m.now)
}

// setRecord replaces the value of a record, and keeps it for the retention time from the Unix second start.
func (m *Machine) setRecord(owner *recordOwner, key uint64, value, start uint32) {
	added := recordValue{Value: value, Expiry: start + m.endedHolds.retentionSeconds}
	m.endedHolds.updateRecord(owner, key, math.MaxUint32, added, m.now)
}

func (m *Machine) hasRecord(owner *recordOwner, key uint64) bool {
	return m.endedHolds.getValue(owner, key, m.now) == owner.getCheckValue()
}

// recordEndedSeats records the end of the holds of count seats from firstSeat. sectionKey is a section.Key.
func (m *Machine) recordEndedSeats(owner *recordOwner, sectionKey uint64, firstSeat, count uint32) {
	for seat, end := firstSeat, firstSeat+count; seat < end; seat = roundUp(seat+1, seatsPerRecord) {
		seatBits := uint32(1)<<(end-seat) - 1
		key := owner.makeKey(recordEndedSeats, sectionKey, seat/seatsPerRecord)
		m.addRecordBits(owner, key, seatBits<<(seat%seatsPerRecord))
	}
}

// findEndedSeats returns a bit for each of the event's seats that recordEndedSeats has recorded.
func (m *Machine) findEndedSeats(owner *recordOwner, event *reservation.Event) uint64 {
	return m.findEndedRange(owner, makeKey(event.Show, event.Section), event.Seat, uint32(event.Quantity))
}

func (m *Machine) findEndedRange(owner *recordOwner, sectionKey uint64, firstSeat, count uint32) (seatBits uint64) {
	for offset := uint32(0); offset < count; {
		seat := firstSeat + offset
		key := owner.makeKey(recordEndedSeats, sectionKey, seat/seatsPerRecord)
		seatBits |= uint64(m.endedHolds.getValue(owner, key, m.now)>>(seat%seatsPerRecord)) << offset
		offset += seatsPerRecord - seat%seatsPerRecord
	}
	return seatBits & (1<<count - 1)
}

// recordEndedHold records what the hold of t has named: its order line, or else its seat.
func (m *Machine) recordEndedHold(owner *recordOwner, t *ticket) {
	if sectionKey, line := m.getSectionKey(t), uint32(t.getLine()); line != 0 {
		m.setRecord(owner, owner.makeLineKey(uint32(sectionKey>>32), line-1), owner.getCheckValue(), m.now)
	} else {
		m.recordEndedSeats(owner, sectionKey, t.Seat, 1)
	}
}

// isNewReservation reports whether the reservation of a hold does not exist and has no past, so that the hold passes
// admitNewHold and admitHold, whatever its seats, and needs no record.
func (m *Machine) isNewReservation(hold *reservation.Event, showIndex uint32) bool {
	id := &hold.ReservationID
	if m.findReservation(id) != 0 || m.hasTombstone(id, showIndex) {
		return false
	}
	return !m.hasRule(ruleEndedHolds) || m.needsNoRecord(hold, m.hashReservation(id))
}

// needsNoRecord is the part of isNewReservation for ruleEndedHolds. It writes nothing.
func (m *Machine) needsNoRecord(hold *reservation.Event, reservationHash uint32) bool {
	id := &hold.ReservationID
	var owner recordOwner // The other fields matter only at the limit of the table, where the general path decides.
	owner.hash, owner.partition = reservationHash, m.findPartition(id)
	return hold.GetAttempt() == 0 && !m.endedHolds.mayHaveRecords(&owner) && m.hasRecordRoom(&owner, useLimit) &&
		!m.mayBeForgotten(id)
}

// admitNewHold returns StatusOK unless a hold in section m.lastSection, none of whose seats its reservation holds or
// has bought, may have ended or could not be remembered.
func (m *Machine) admitNewHold(event *reservation.Event) reservation.Status {
	if !m.hasRule(ruleEndedHolds) {
		return reservation.StatusOK
	}
	id := &event.ReservationID
	owner, reservationIndex := m.findRecordOwner(id), m.findRefreshedReservation(id)
	mayHaveEnded := m.reservations.entries.get(reservationIndex).ExpiredCount != 0 ||
		m.endedHolds.mayHaveRecords(&owner)
	switch {
	case reservationIndex == 0 && m.mayBeForgotten(id):
		return reservation.StatusReservationIDTooOld
	case mayHaveEnded && (m.hasRule(ruleEndedInExchanges) || !m.followsRefund(id)) &&
		m.hasHoldEnded(&owner, event, reservationIndex):
		return reservation.StatusReservationEnded
	}
	return m.checkRecordRoom(&owner, useLimit)
}

func (m *Machine) hasHoldEnded(owner *recordOwner, event *reservation.Event, reservationIndex uint32) bool {
	switch {
	case m.hasRecord(owner, owner.makeKey(recordEndedReservation, 0, 0)),
		m.hasRecord(owner, owner.makeKey(recordEndedReservation, uint64(event.Show), 1)):
		return true
	case m.followsRelease(&event.ReservationID):
		return false
	case m.findIdentity(owner, hashAttempt(owner, event)) != 0:
		return true
	case event.GetAttempt() != 0:
		return false
	case m.hasExpiredTicket(event, reservationIndex):
		return true
	case event.Operation == reservation.OperationHold:
		return m.findEndedSeats(owner, event) != 0
	}
	return m.hasRecord(owner, owner.makeLineKey(event.Show, event.Seat))
}

// hasExpiredTicket reports whether a seat that the hold names, or its order line in the show, has an expired ticket.
func (m *Machine) hasExpiredTicket(event *reservation.Event, reservationIndex uint32) bool {
	for index := m.getFirstTicket(reservationIndex); index != 0; index = m.getNextTicket(index) {
		t := m.tickets.get(index)
		isNamed := t.isInRange(m.lastSection, event.Seat, uint32(event.Quantity))
		if event.Operation == reservation.OperationHoldBestAvailable {
			isNamed = uint32(t.getLine()) == event.Seat+1 && uint32(m.getSectionKey(t)>>32) == event.Show
		}
		if isNamed && t.State == reservation.SeatExpired {
			return true
		}
	}
	return false
}

// followsRelease reports whether the current chain has released a seat of reservation id. That release has applied
// for the first time, and so does the chain.
func (m *Machine) followsRelease(id *reservation.ID) bool {
	for index := range m.chain {
		if event := &m.chain[index]; index < m.chainIndex && event.ReservationID == *id &&
			event.Operation.GetSeatOperation() == reservation.OperationRelease {
			return true
		}
	}
	return false
}

// hasChainedHold reports whether the current chain holds a seat for reservation id.
func (m *Machine) hasChainedHold(id *reservation.ID) bool {
	for index := range m.chain {
		if event := &m.chain[index]; event.Operation.IsHold() && event.ReservationID == *id {
			return true
		}
	}
	return false
}
