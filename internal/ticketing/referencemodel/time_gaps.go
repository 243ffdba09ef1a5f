package referencemodel

import (
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// ApplyUncountedGap follows SetTime if calendar time has moved by seconds for an outage that logged time omits.
func (m *Model) ApplyUncountedGap(seconds int64) {
	for _, t := range m.findTickets(func(t *ticket) bool { return t.state == reservation.SeatHeld }) {
		t.precedesGap = true
		t.gapSeconds += seconds
	}
	m.nowCeiling++
	m.minHeldAt = m.nowCeiling
}

// SettleGaps follows SetTime if the operator has moved calendar time by seconds.
func (m *Model) SettleGaps(seconds int64) {
	for _, t := range m.findTickets(func(t *ticket) bool { return t.state == reservation.SeatHeld && t.precedesGap }) {
		t.gapSeconds += seconds
		t.heldAt, t.expiresAt = t.heldAt-t.getUncountedSeconds(), max(t.getShownExpiry(), m.now)
		t.precedesGap, t.gapSeconds = false, 0
		if t.expiresAt == m.now {
			t.state = reservation.SeatExpired
		}
	}
	m.forgetExpiredTickets()
}

func (t *ticket) getUncountedSeconds() uint32 {
	if t.state != reservation.SeatHeld {
		return 0
	}
	return uint32(min(max(t.gapSeconds, 0), int64(t.heldAt)))
}

func (t *ticket) getShownExpiry() uint32 {
	if t.isDetached {
		return 0
	}
	return t.expiresAt - t.getUncountedSeconds()
}

func (m *Model) isSuspended(t *ticket) bool {
	return t.state == reservation.SeatHeld && t.precedesGap && (t.gapSeconds <= 0 || t.getShownExpiry() <= m.now)
}

func (m *Model) needsSuspendedHold(event reservation.Event) bool {
	seats := listSeats(event)
	return event.Operation != reservation.OperationRelease && slices.ContainsFunc(m.tickets, func(t ticket) bool {
		return m.isSuspended(&t) && t.reservationID == event.ReservationID &&
			(event.Operation == reservation.OperationHoldBestAvailable || slices.Contains(seats, t.seatKey))
	})
}
