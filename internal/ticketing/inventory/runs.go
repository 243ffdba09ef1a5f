package inventory

import (
	"math/bits"

	"github.com/palomar-seats/packlog/reservation"
)

// This file executes the common runs (commands.go) with one validation and one lookup of the section
// and the reservation. Whatever is unusual about a run sends its events to the general path, and both
// paths give the same results.

// executeRun executes a runCommand, which has one event per result.
func (m *Machine) executeRun(command []byte, results []reservation.Result) {
	event, holdData := &m.runEvent, command[runCommandSize:]
	viewRunCommand(command).decodeFirstEvent(event)
	for {
		count := m.executeRunPrefix(event, holdData, results)
		if count == 0 {
			copy(event.UserData[:], holdData)
			m.executeUnlinkedEvent(event, &results[0])
			count = 1
		}
		if count == len(results) {
			return
		}
		event.Seat += uint32(count)
		holdData, results = holdData[min(count*userDataSize, len(holdData)):], results[count:]
	}
}

// executeRunPrefix executes a prefix of the run that starts with first and returns its length, which
// may be 0.
func (m *Machine) executeRunPrefix(first *reservation.Event, holdData []byte, results []reservation.Result) int {
	s, _ := m.findSection(first)
	if s == nil || s.IsPool || first.Seat >= s.Capacity || !m.canAffordScans(first) {
		return 0
	}
	slots := m.slots.getRange(s.FirstSlot+first.Seat, min(uint32(len(results)), s.Capacity-first.Seat))
	switch {
	case first.Operation == reservation.OperationLookup:
		return m.lookUpRun(first, slots, results)
	case first.ReservationID.IsZero():
		return 0
	case first.Operation == reservation.OperationHold:
		return m.holdRun(first, holdData, slots, results, s)
	default:
		return m.releaseRun(first, slots, results, s)
	}
}

func (m *Machine) lookUpRun(first *reservation.Event, slots []slot, results []reservation.Result) int {
	field := reservation.SeatField(first.Value)
	if field > reservation.SeatFieldUserDataHigh {
		return 0
	}
	for offset, seatSlot := range slots {
		result := &results[offset]
		*result = reservation.Result{}
		m.describeSlot(result, seatSlot, first.Seat+uint32(offset), field)
		result.Status, result.Sequence = reservation.StatusOK, m.sequence
	}
	return len(slots)
}

// acceptsHoldRun reports whether the settings of the show and the classes of the seats allow a run of count holds. It
// writes nothing.
func (m *Machine) acceptsHoldRun(first *reservation.Event, s *section, count int) bool {
	return first.TimeoutSeconds <= m.getHoldLimit(m.shows.entries.get(s.Show)) &&
		m.getSaleStatus(s.Show, 0) == reservation.StatusOK &&
		(!s.HasClasses || m.areSeatsSelected(s, first.Seat, uint32(count), selectAllocation(0)))
}

// holdRun executes a run that starts a reservation, so that every taken seat is another's.
func (m *Machine) holdRun(
	first *reservation.Event, holdData []byte, slots []slot, results []reservation.Result, s *section,
) int {
	if !m.acceptsHoldRun(first, s, len(slots)) || !m.isNewReservation(first, s.Show) {
		return 0
	}
	m.expireSlots(s.FirstSlot+first.Seat, uint32(len(slots)))
	// checkLimits can expire the customer's tickets, which a released log does for a run of taken seats too.
	if (m.hasFreeSlot(slots) || !m.hasRule(ruleEndedHolds)) &&
		m.checkLimits(s, first, 0, uint32(len(slots))) != reservation.StatusOK {
		return 0
	}
	var order holdOrder
	for start := 0; start < len(slots); {
		end := start
		for end < len(slots) && slots[end].Expiry <= m.now {
			end++
		}
		if end == start {
			results[start] = reservation.Result{Status: getTakenStatus(slots[start]), Sequence: m.sequence}
			start++
			continue
		}
		if order.entry == nil {
			m.beginOrder(&order, first, 0)
		}
		seat := first.Seat + uint32(start)
		m.createTickets(&order, first, seat, uint32(end-start), holdData[start*userDataSize:], userDataSize)
		m.describeRun(results[start:end], seat, reservation.SeatHeld, order.expiry)
		start = end
	}
	return len(slots)
}

func (m *Machine) hasFreeSlot(slots []slot) bool {
	earliest := uint32(expirySold)
	for _, seatSlot := range slots {
		earliest = min(earliest, seatSlot.Expiry)
	}
	return earliest <= m.now
}

// describeRun writes the results of successful events for the seats from firstSeat.
func (m *Machine) describeRun(
	results []reservation.Result, firstSeat uint32, state reservation.SeatState, expiry uint32,
) {
	sequence := m.sequence
	for offset := range results {
		result := &results[offset]
		result.Status, result.State, result.Quantity, result.Seat = reservation.StatusOK, state, 1,
			firstSeat+uint32(offset)
		result.Sequence, result.ExpiresAt, result.ReservationID = sequence, expiry, reservation.ID{}
	}
}

// releaseRun executes a run for as long as its seats are held by tickets that are neighbors in the
// reservation's list, which is how an order creates them. It unlinks them at once.
func (m *Machine) releaseRun(first *reservation.Event, slots []slot, results []reservation.Result, s *section) int {
	index := slots[0].Ticket
	oldest := m.tickets.get(index)
	if !m.isHeld(slots[0]) || m.reservations.entries.get(oldest.Reservation).ID != first.ReservationID ||
		m.namesOtherCustomer(first, oldest.Reservation) || m.isOtherChannel(oldest.Reservation) {
		return 0
	}
	var ended endedSeatGroup
	if m.hasRule(ruleEndedHolds) {
		slots = slots[:m.countPlainReleases(&ended, first, len(slots))]
	}
	if len(slots) == 0 || oldest.getLine() != 0 && m.hasRule(ruleEndedHolds) {
		return 0
	}
	var owner ticketOwner
	m.openOwner(&owner, m.lastSection, oldest.Reservation)
	next, released := oldest.Links.Next, m.selected[:0]
	slots = m.slots.mutateRange(s.FirstSlot+first.Seat, uint32(len(slots)))
	for _, seatSlot := range slots {
		t := m.tickets.get(index)
		// admitRelease records an order line.
		if seatSlot.Ticket != index || !m.isHeld(seatSlot) || t.getLine() != 0 && m.hasRule(ruleEndedHolds) {
			break
		}
		released, index = append(released, index), t.Links.Previous
	}
	count := len(released)
	m.recordBlockChanges(reservation.OperationRelease, released, reservation.SeatFree)
	for offset, index := range released {
		t := m.tickets.mutate(index)
		if t.isCounted() {
			m.unlinkFromCustomer(index, t)
		}
		m.uncountHeldSeat(index)
		m.deallocateTicket(owner.header, index, t, t.Expiry)
		slots[offset] = slot{}
	}
	m.unlinkFromReservation(&owner, listLinks{Next: next, Previous: index}, uint16(count))
	if m.hasRule(ruleEndedHolds) {
		m.addEndedSeats(&ended, first.Seat, uint32(count))
	}
	owner.section.HeldCount -= uint32(count)
	m.indexSeats(owner.sectionIndex, first.Seat, uint32(count), 0)
	if s.HasTakenBits {
		m.setTakenBits(s, first.Seat, uint32(count), false)
	}
	m.describeRun(results[:count], first.Seat, reservation.SeatFree, 0)
	return count
}

// endedSeatGroup is the record of kind recordEndedSeats for the first seat of a run, which needs only one probe.
type endedSeatGroup struct {
	owner           recordOwner
	buckets         bucketPair
	key             uint64
	index, seatBits uint32
}

// countPlainReleases fills group. It returns how many of count releases from first only add their seats to it.
func (m *Machine) countPlainReleases(group *endedSeatGroup, first *reservation.Event, count int) int {
	t := &m.endedHolds
	m.locateRecords(&group.owner, &first.ReservationID)
	group.key = group.owner.makeKey(recordEndedSeats, makeKey(first.Show, first.Section), first.Seat/seatsPerRecord)
	home := t.findHome(&group.owner)
	if group.buckets = home.buckets; home.slots != 0 {
		// A reservation with a spill marker may have the identity of an equal release.
		if home.isFull() || t.findAmong(home, group.owner.hash, spillMarkerKey) != 0 {
			return 0
		}
		group.index = t.findAmong(home, group.owner.hash, group.key)
	}
	if !m.hasRecordRoom(&group.owner, useCeiling) {
		return 0
	}
	group.seatBits = t.records.get(group.index).getValueAt(m.now)
	return min(count, bits.TrailingZeros64((1<<seatsPerRecord|uint64(group.seatBits))>>(first.Seat%seatsPerRecord)))
}

func (m *Machine) addEndedSeats(group *endedSeatGroup, firstSeat, count uint32) {
	seatBits := group.seatBits | (1<<count-1)<<(firstSeat%seatsPerRecord)
	value := recordValue{Value: seatBits, Expiry: m.now + m.endedHolds.retentionSeconds}
	m.endedHolds.writeRecord(&group.owner, group.buckets, group.index, group.key, value, m.now)
}

func (m *Machine) isHeld(seatSlot slot) bool {
	return seatSlot.Expiry > m.now && seatSlot.Expiry < expiryBlocked
}
