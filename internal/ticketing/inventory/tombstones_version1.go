package inventory

import (
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// This file replays the holds of wire.RulesVersion1, and interprets the tombstones that those rules have left.

// hasVersion1LineTombstone reports whether reservation id has lost a best available seat under
// wire.RulesVersion1, which recorded the order line and not the seat.
func (m *Machine) hasVersion1LineTombstone(id *reservation.ID, showIndex uint32) bool {
	for lineIndex := uint32(0); lineIndex <= reservation.MaxLineIndex; lineIndex += 64 {
		if m.getLostBits(id, showIndex, makeLineKey(lineIndex), lossRefund) != 0 {
			return true
		}
	}
	return false
}

// addressesTombstone reports whether a hold names a seat or an order line that its reservation has lost.
func (m *Machine) addressesTombstone(event *reservation.Event, showIndex uint32) bool {
	if event.Operation == reservation.OperationHoldBestAvailable {
		return m.hasLostLine(event, showIndex)
	}
	return m.findLostSeats(event, showIndex, event.Seat, lossAny) != 0
}

// admitHoldVersion1 reports whether the tombstones allow a hold that passes every other check. reservationIndex
// is 0 if the reservation has no ticket. It records an exchange that adds seats, because the refund of
// such an exchange may succeed a second time.
func (m *Machine) admitHoldVersion1(event *reservation.Event, showIndex, reservationIndex uint32) bool {
	isEnded := m.hasTombstone(&event.ReservationID, showIndex) &&
		(reservationIndex == 0 || m.addressesTombstone(event, showIndex))
	refundedCount, heldCount := m.countExchangedSeats(&event.ReservationID)
	if refundedCount == 0 {
		return !isEnded
	}
	if heldCount <= refundedCount || !m.hasRule(ruleTombstones) {
		return true
	}
	digest := computeDigest(eventview.ViewEventBytes(m.chain[:m.chainIndex+1]))
	if isEnded && m.getTombstoneBits(&digest, showIndex, keyDigest) != 0 {
		return false
	}
	m.setTombstoneBits(&digest, showIndex, keyDigest, 1)
	return true
}
