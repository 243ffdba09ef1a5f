package referencemodel

import (
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// gapExtension is the latest extension of a hold that precedes a gap, or zero.
type gapExtension struct {
	expiresAt, earlierExpiresAt uint32
	precedesGap                 bool
	gapSeconds                  int64
}

// extendHold makes the hold show the expiry time expiresAt.
func (t *ticket) extendHold(expiresAt uint32) {
	if t.precedesGap {
		if t.extension.expiresAt == 0 || t.extension.precedesGap {
			t.extension = gapExtension{earlierExpiresAt: t.expiresAt}
		}
		t.extension.expiresAt = expiresAt
	}
	t.expiresAt = expiresAt + t.getUncountedSeconds()
}

// computeSettledExpiry returns the expiry time after a correction by seconds, which t.gapSeconds includes.
func (t *ticket) computeSettledExpiry(seconds int64) uint32 {
	extension := t.extension
	if extension.expiresAt == 0 {
		return t.getShownExpiry()
	}
	if extension.precedesGap {
		extension.expiresAt -= uint32(min(max(extension.gapSeconds+seconds, 0), int64(extension.expiresAt)))
	}
	return max(extension.earlierExpiresAt-t.getUncountedSeconds(), extension.expiresAt)
}

// ApplyUncountedGap follows SetTime if calendar time has moved by seconds for an outage that logged time omits.
func (m *Model) ApplyUncountedGap(seconds int64) {
	for _, t := range m.findTickets(func(t *ticket) bool { return t.state == reservation.SeatHeld }) {
		t.precedesGap, t.extension.precedesGap = true, true
		t.extension.gapSeconds += seconds
		t.gapSeconds += seconds
	}
	m.nowCeiling++
	m.minHeldAt = m.nowCeiling
}

// SettleGaps follows SetTime if the operator has moved calendar time by seconds.
func (m *Model) SettleGaps(seconds int64) {
	for _, t := range m.findTickets(func(t *ticket) bool { return t.state == reservation.SeatHeld && t.precedesGap }) {
		t.gapSeconds += seconds
		t.heldAt, t.expiresAt = t.heldAt-t.getUncountedSeconds(), max(t.computeSettledExpiry(seconds), m.now)
		t.precedesGap, t.gapSeconds, t.extension = false, 0, gapExtension{}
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
