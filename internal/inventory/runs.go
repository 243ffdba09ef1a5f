package inventory

import (
	"encoding/binary"

	"github.com/palomar-seats/packlog/reservation"
)

// A run is a sequence of unlinked one-seat events that differ only in their consecutive seats and
// their user data: one order, sent seat by seat. This file executes the common runs with one
// validation and one lookup of the section and the reservation. Whatever is unusual about a run
// sends its events to the general path, and both paths give the same results.

// countRun returns the length of the run that the first event of eventBytes starts.
func countRun(eventBytes []byte) int {
	first, count := (*[reservation.EventSize]byte)(eventBytes), 1
	for rest := eventBytes[reservation.EventSize:]; len(rest) >= reservation.EventSize; rest = rest[reservation.EventSize:] {
		next := (*[reservation.EventSize]byte)(rest)
		difference := getWord(first, 0) + uint64(count)<<32 ^ getWord(next, 0) // Seat is the upper half.
		difference |= (getWord(first, 1) ^ getWord(next, 1)) | (getWord(first, 2) ^ getWord(next, 2)) |
			(getWord(first, 3) ^ getWord(next, 3)) | (getWord(first, 4) ^ getWord(next, 4)) |
			(getWord(first, 5) ^ getWord(next, 5)) | (getWord(first, 6) ^ getWord(next, 6)) |
			getWord(next, 13) | getWord(next, 14) | getWord(next, 15)
		if difference != 0 {
			break
		}
		count++
	}
	return count
}

func getWord(event *[reservation.EventSize]byte, index int) uint64 {
	return binary.LittleEndian.Uint64(event[index*8:])
}

// executeRun executes a prefix of the run at the start of eventBytes and returns its length, which
// may be 0.
func (m *Machine) executeRun(eventBytes []byte, events []reservation.Event, results []reservation.Result) int {
	first := &events[0]
	if first.Flags != 0 || first.Quantity != 1 || hasReservedBytes(first) || first.ReservationID.IsZero() {
		return 0
	}
	s, _ := m.findSection(first)
	if s == nil || s.IsPool || first.Seat >= s.Capacity {
		return 0
	}
	count := min(uint32(countRun(eventBytes)), s.Capacity-first.Seat, reservation.MaxQuantity)
	if first.Operation == reservation.OperationHold {
		return m.holdRun(events[:count], results[:count], s)
	}
	return m.releaseRun(events[:count], results[:count], s)
}

// holdRun executes a run that starts a reservation, so that every taken seat is another's.
func (m *Machine) holdRun(events []reservation.Event, results []reservation.Result, s *section) int {
	first, h := &events[0], m.shows.entries.get(s.Show)
	if first.TimeoutSeconds > h.HoldLimitSeconds || h.getSaleStatus() != reservation.StatusOK ||
		m.findReservation(&first.ReservationID) != 0 {
		return 0
	}
	m.expireSlots(s.FirstSlot+first.Seat, uint32(len(events)))
	if m.checkLimits(s, &first.CustomerID, uint32(len(events))) != reservation.StatusOK {
		return 0
	}
	var order holdOrder
	for offset, seatSlot := range m.slots.getRange(s.FirstSlot+first.Seat, uint32(len(events))) {
		event, result := &events[offset], &results[offset]
		*result = reservation.Result{Sequence: m.sequence}
		if seatSlot.Expiry > m.now {
			result.Status = getTakenStatus(seatSlot)
			continue
		}
		if order.entry == nil {
			m.beginOrder(&order, first, 0)
		}
		m.createHold(&order, event, event.Seat)
		result.Status, result.State = reservation.StatusOK, reservation.SeatHeld
		result.Quantity, result.Seat, result.ExpiresAt = 1, event.Seat, order.expiry
	}
	return len(events)
}

// releaseRun executes a run up to the first seat that the reservation does not hold.
func (m *Machine) releaseRun(events []reservation.Event, results []reservation.Result, s *section) int {
	var owner ticketOwner
	for offset, seatSlot := range m.slots.getRange(s.FirstSlot+events[0].Seat, uint32(len(events))) {
		if m.getSlotState(seatSlot) != reservation.SeatHeld {
			return offset
		}
		reservationIndex := m.tickets.get(seatSlot.Ticket).Reservation
		if offset == 0 && m.reservations.entries.get(reservationIndex).ID == events[0].ReservationID {
			m.openOwner(&owner, m.lastSection, reservationIndex)
		}
		if reservationIndex != owner.reservationIndex {
			return offset
		}
		m.freeTicket(&owner, seatSlot.Ticket, reservation.OperationRelease)
		result := &results[offset]
		*result = reservation.Result{Sequence: m.sequence}
		result.Status, result.State, result.Quantity, result.Seat = reservation.StatusOK, reservation.SeatFree, 1, events[offset].Seat
	}
	return len(events)
}
