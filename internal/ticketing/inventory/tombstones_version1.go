package inventory

import (
	"slices"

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

// hasVersion1Tombstone reports whether reservation id has lost a seat of the show under wire.RulesVersion1. Its first
// tombstone then has a bit that matches every kind. So does a seat that was both refunded and exchanged later, which
// indexVersion1Losses and recordLossByBothKinds distinguish.
func (m *Machine) hasVersion1Tombstone(id *reservation.ID, showIndex uint32) bool {
	lostBits := m.getBitsLostByBothKinds(m.findTombstoneByHashedKey(id, showIndex, keyFlagFirst))
	return lostBits != 0 && lostBits&^m.getTombstoneBits(id, showIndex, keyLostByBothKinds) != 0 && m.hasMarkedLoss(id)
}

func (m *Machine) hasMarkedLoss(id *reservation.ID) bool {
	return m.getTombstoneBits(id, 0, keyDigest)&markerHasLoss != 0
}

func (m *Machine) getBitsLostByBothKinds(index uint32) uint64 {
	unusedBits := &m.tombstoneKinds.get(index).UnusedBits
	return m.tombstones.entries.get(index).Bits &^ (unusedBits[lossRefund] | unusedBits[lossExchange])
}

// recordLossByBothKinds follows the first loss by one kind of the seat that is bit in a tombstone.
func (m *Machine) recordLossByBothKinds(index uint32, bit uint64) {
	entry := m.tombstones.entries.get(index)
	if entry.Key >= keyFlagFirst && m.getBitsLostByBothKinds(index)&bit != 0 && m.hasRule(ruleVersion1Orders) {
		m.tombstones.entries.mutate(m.ensureTombstone(&entry.ID, entry.Show, keyLostByBothKinds)).Bits |= bit
	}
}

// version1Markers describes the markers, and is part of the checkpoint format. A marker is a permanent tombstone of
// show index 0 for a reservation that may have been confirmed under wire.RulesVersion1. Markers do not count against
// the limit of reservation.TableTombstones, because an upgrade must not reduce a show's quota.
type version1Markers struct {
	HasIndexedLosses uint32 // 1 once indexVersion1Losses has run.
	Count            uint32
}

// markerHasLoss is set in the marker of a reservation that has lost a seat of any show under wire.RulesVersion1.
const markerHasLoss = 1

func (m *Machine) ensureVersion1Marker(id *reservation.ID, bits uint64) {
	if !m.hasTombstone(id, 0) && m.hasTombstoneRoom(1) {
		m.setTombstoneBits(id, 0, keyDigest, bits)
		m.version1Markers.mutate(0).Count++
	}
}

func (t *ticket) isVersion1Sale() bool {
	return t.State == reservation.SeatSold && t.Origin&(originTransfer|originHasJoins|originHasExactUserData) == 0
}

// preserveVersion1Sale precedes the removal of t from its reservation. t may be the only record of its confirmation.
func (m *Machine) preserveVersion1Sale(owner *ticketOwner, t *ticket) {
	if t.isVersion1Sale() && m.hasRule(ruleVersion1Orders) {
		m.ensureVersion1Marker(&owner.entry.ID, 0)
	}
}

// mayRepeatVersion1Order reports whether the event, which has no operation ID and addresses the tickets, may repeat a
// command of wire.RulesVersion1. Those named all seats of the reservation, and so left no tombstone of the zero ID.
func (m *Machine) mayRepeatVersion1Order(event *reservation.Event, tickets []uint32) bool {
	id, isConfirmation := &event.ReservationID, event.Operation == reservation.OperationConfirmReservation
	isMarkedConfirmation := isConfirmation && m.hasTombstone(id, 0)
	isEarlierSale := func(index uint32) bool { return m.tickets.get(index).isVersion1Sale() }
	hasEarlierLoss := func(showIndex uint32) bool {
		return m.hasVersion1Tombstone(id, showIndex) || isMarkedConfirmation && m.hasTombstone(id, showIndex)
	}
	return m.mayRepeatOrderOfDeletedShow(event) || isConfirmation && slices.ContainsFunc(tickets, isEarlierSale) ||
		slices.ContainsFunc(m.listOrderShows(event, tickets), hasEarlierLoss) ||
		event.Flags&reservation.FlagOneShow == 0 && (isMarkedConfirmation || m.hasMarkedLoss(id))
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
