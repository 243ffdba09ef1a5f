package inventory

import (
	"encoding/binary"
	"slices"

	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// From wire.RulesVersion2, a confirmation, a refund, an exchange and a transfer each have an identity that
// applies once. It is the event's operation ID. Without one, it is the kind of the operation, the reservation
// and the seats, and for a transfer the target. See journal/220-identity-of-a-sale.md.

func hasOperationID(event *reservation.Event) bool {
	return !event.OperationID.IsZero() && event.Operation.TakesOperationID()
}

// executeIdentifiedSale executes a sales event that has an operation ID.
func (m *Machine) executeIdentifiedSale(event *reservation.Event, result *reservation.Result) reservation.Status {
	if !m.isIdentityChecked(event) {
		if status := m.checkOperationUnused(event); status != reservation.StatusOK {
			return status
		}
	}
	if event.IsVoid() {
		return rejectVoid(event)
	}
	if !m.needsTombstone(event) {
		return m.executeSale(event, result)
	}
	// showIndex is 0 for the release of detached tickets, whose tombstone is detached too.
	showIndex := m.findShow(event.Show)
	if !m.hasTombstoneRoom(1) ||
		event.Operation == reservation.OperationExtend && showIndex != 0 && m.exceedsRepetitionQuota(showIndex) {
		return m.rejectAsFull(reservation.TableTombstones)
	}
	channel := m.findEventChannel(event) // executeSale may remove the reservation.
	status := m.executeSale(event, result)
	if !status.IsSuccess() {
		return status
	}
	if status == reservation.StatusRepeated && m.exceedsRepetitionQuota(showIndex) {
		*result = reservation.Result{}
		return m.rejectAsFull(reservation.TableTombstones)
	}
	m.recordSeatPayment(event)
	m.addOperationTombstones(event, channel, showIndex)
	return status
}

// isIdentityChecked reports whether checkChainIdentities, or an earlier event of the current chain, has found the
// identity of event unused.
func (m *Machine) isIdentityChecked(event *reservation.Event) bool {
	if m.hasRule(ruleChainIdentities) {
		return true
	}
	return m.chain != nil && slices.ContainsFunc(m.chain[:m.chainIndex], func(earlier reservation.Event) bool {
		return earlier.OperationID == event.OperationID && earlier.ReservationID == event.ReservationID &&
			earlier.Operation == event.Operation
	})
}

func computeOperationDigest(event *reservation.Event) reservation.ID {
	data := append(make([]byte, 0, 48), event.ReservationID[:]...)
	data = append(data, event.OperationID[:]...)
	if event.OperationID.IsZero() { // The show of a normalized operation on a whole reservation.
		data = binary.LittleEndian.AppendUint64(data, makeKey(event.Show, uint32(event.Quantity)))
	}
	return computeDigest(append(data, byte(event.Operation)))
}

// hashArguments covers the fields of event that wire.RulesVersion2 compares. See hashWrite for the others.
func hashArguments(event *reservation.Event) uint64 {
	data := binary.LittleEndian.AppendUint64(make([]byte, 0, 64), makeKey(event.Show, event.Section))
	data = binary.LittleEndian.AppendUint64(data, makeKey(event.Seat, uint32(event.Quantity)))
	switch event.Operation {
	case reservation.OperationTransfer, reservation.OperationTransferReservation:
		data = append(data, event.TargetReservationID[:]...)
	case reservation.OperationConfirm, reservation.OperationConfirmReservation:
		data = append(data, event.UserData[:]...)
	default:
	}
	digest := computeDigest(data)
	return binary.LittleEndian.Uint64(digest[:])
}

// checkOperationUnused returns StatusOK unless a valid tombstone records the event's identity. An operation on seats
// and the same one on a whole reservation share their operation IDs.
func (m *Machine) checkOperationUnused(event *reservation.Event) reservation.Status {
	status := m.compareWithTombstones(event, &m.getDigests(event).operation)
	if status != reservation.StatusOK || !m.hasRule(ruleChainIdentities) || event.OperationID.IsZero() {
		return status
	}
	if m.compareWithTombstones(event, &m.getDigests(event).sibling) != reservation.StatusOK {
		return reservation.StatusOperationIDConflict
	}
	if isHoldUpdate(event.Operation) && m.hasRule(ruleEndedHolds) {
		return m.compareWithIdentities(event)
	}
	return reservation.StatusOK
}

// compareWithTombstones returns StatusOK unless a valid tombstone has digest, which is one of the event's.
func (m *Machine) compareWithTombstones(event *reservation.Event, digest *reservation.ID) reservation.Status {
	status := reservation.StatusOK
	for seed := m.getCurrentSeed(); seed != 0; seed = m.getPreviousSeed(seed) {
		for index := m.tombstones.findFirst(hashID(seed, digest)); index != 0; index = m.tombstones.findNext(index) {
			entry := m.tombstones.entries.get(index)
			if entry.ID != *digest || !entry.isOperation() || m.isShowDeleted(entry.Show) && !m.outlastsItsShow(index) {
				continue
			}
			argumentHash := m.getDigests(event).completeHashes(event).argumentHash
			if entry.Bits == argumentHash && (event.OperationID.IsZero() || m.matchesFullIdentity(index, event)) {
				return reservation.StatusAlreadyApplied
			}
			status = reservation.StatusOperationIDConflict
		}
	}
	return status
}

// addOperationTombstones hashes the tombstones without their shows, so that an operation ID is unique in all shows.
func (m *Machine) addOperationTombstones(event *reservation.Event, channel uint8, showIndexes ...uint32) {
	digests := m.getDigests(event).completeHashes(event)
	entry := tombstone{ID: digests.operation, Bits: digests.argumentHash, Key: keyOperations + m.getDay()}
	namesNoShow := event.Operation.IsWholeReservation() && event.Flags&reservation.FlagOneShow == 0
	if namesNoShow && m.hasRule(rulePermanentIdentity) {
		entry.Key, showIndexes = keyPermanentOperation, showIndexes[len(showIndexes)-1:]
	}
	for _, showIndex := range showIndexes {
		entry.Show = showIndex
		m.saveFullIdentity(m.insertTombstone(entry, hashID(m.getCurrentSeed(), &entry.ID)), event, channel)
	}
}

// mayBeRedelivered reports whether only the tombstones can show that the event has not applied before.
func (m *Machine) mayBeRedelivered(event *reservation.Event, showIndex uint32) bool {
	return m.hasTombstone(&event.ReservationID, showIndex) && m.hasRule(ruleSaleIdentities) &&
		(event.OperationID.IsZero() || m.hasDerivedID(event)) && !m.followsRefund(&event.ReservationID)
}

// hasDerivedID reports whether the event is a transfer whose operation ID the caller has not chosen. The same command
// had no ID under wire.RulesVersion1, so an unused ID does not prove that the transfer is new.
func (m *Machine) hasDerivedID(event *reservation.Event) bool {
	return event.Operation == reservation.OperationTransfer && m.hasRule(ruleVersion1Orders) &&
		eventview.HasDerivedTransferID(event)
}

// recognizeEndedSale returns the status of a sales event that the current state of s rejects with status. If the event
// may be the redelivery of a purchase whose seats the reservation has lost since, status would deny that purchase.
func (m *Machine) recognizeEndedSale(
	event *reservation.Event, s *section, status reservation.Status,
) reservation.Status {
	if status == reservation.StatusCustomerMismatch || status == reservation.StatusReservationConflict ||
		!m.hasTombstone(&event.ReservationID, s.Show) || m.followsRefund(&event.ReservationID) {
		return status
	}
	switch {
	case event.Operation == reservation.OperationHoldBestAvailable:
		if event.Seat <= reservation.MaxLineIndex && m.hasLostLine(event, s.Show) {
			return reservation.StatusReservationEnded
		}
	case uint64(event.Seat)+uint64(event.Quantity) > reservation.MaxSectionCapacity: // No key has these seats.
	case event.Operation == reservation.OperationHold && m.findLostSeats(event, s.Show, event.Seat, lossAny) != 0:
		return reservation.StatusReservationEnded
	case status == reservation.StatusAlreadyConfirmed && m.namesPayment(event): // Its unused ID rules a redelivery out.
	case event.Operation == reservation.OperationConfirm && event.OperationID.IsZero() && m.mayHaveConfirmed(event, s):
		return reservation.StatusOperationIDRequired
	}
	return status
}

// mayHaveConfirmed reports whether each seat of a confirmation is sold as it asks, or may have been lost since.
func (m *Machine) mayHaveConfirmed(event *reservation.Event, s *section) bool {
	if !s.areSeatsBelow(event, s.SlotCount) {
		return false
	}
	var otherBits uint64
	selected, _ := m.selectTickets(event, s, &event.ReservationID)
	for offset, index := range selected {
		isSold := m.tickets.get(index).State == reservation.SeatSold
		otherBits |= uint64(toBit(!isSold || m.hasOtherSale(event, selected[offset:][:1]))) << offset
	}
	return m.mayHaveLostSeats(event, s, lossAny, otherBits)
}

// isAmbiguousConfirmation reports whether the event may be the confirmation of an ended sale: it would sell a
// seat, and the reservation has lost each of those before.
func (m *Machine) isAmbiguousConfirmation(event *reservation.Event, s *section, tickets []uint32) bool {
	if !m.mayBeRedelivered(event, s.Show) {
		return false
	}
	var heldBits uint64
	for offset, index := range tickets {
		heldBits |= uint64(toBit(m.tickets.get(index).State == reservation.SeatHeld)) << offset
	}
	return heldBits != 0 && m.mayHaveLostSeats(event, s, lossAny, heldBits)
}

// isAmbiguousRefund reports whether the reservation has lost each of the event's seats by this kind before.
func (m *Machine) isAmbiguousRefund(event *reservation.Event, s *section, kind lossKind) bool {
	return m.mayBeRedelivered(event, s.Show) && m.mayHaveLostSeats(event, s, kind, 1<<event.Quantity-1)
}

// mayHaveLostSeats reports whether the reservation may have lost all of seatBits, which start at event.Seat.
func (m *Machine) mayHaveLostSeats(event *reservation.Event, s *section, kind lossKind, seatBits uint64) bool {
	return seatBits&^m.findLostSeats(event, s.Show, event.Seat, kind) == 0 ||
		!s.IsPool && m.hasVersion1LineTombstone(&event.ReservationID, s.Show)
}

// getRefundKind returns lossExchange if the current chain holds a seat for reservation id.
func (m *Machine) getRefundKind(id *reservation.ID) lossKind {
	if m.hasChainedHold(id) {
		return lossExchange
	}
	return lossRefund
}

// followsRefund reports whether the current chain has refunded a seat of reservation id. That refund has
// applied for the first time, and so does the chain.
func (m *Machine) followsRefund(id *reservation.ID) bool {
	refundedCount, _ := m.countExchangedSeats(id)
	return refundedCount != 0
}

// admitHold reports whether the tombstones allow a hold from firstSeat that passes every other check.
// reservationIndex is that of the refreshed reservation, or 0.
func (m *Machine) admitHold(event *reservation.Event, showIndex, reservationIndex, firstSeat uint32) bool {
	if !m.hasRule(ruleSaleIdentities) {
		return m.admitHoldVersion1(event, showIndex, reservationIndex)
	}
	if !m.hasTombstone(&event.ReservationID, showIndex) || m.followsRefund(&event.ReservationID) {
		return true
	}
	entry := m.reservations.entries.get(reservationIndex)
	return entry.TicketCount != entry.ExpiredCount && !m.hasLostLine(event, showIndex) &&
		m.findLostSeats(event, showIndex, firstSeat, lossAny) == 0
}

// avoidLostSeats is avoidEarlierSeats before ruleAvoidedSeats. The second search excludes only the reservation's lost
// seats in the slot groups of the first result, firstSeat. If it fails, that result stays.
func (m *Machine) avoidLostSeats(event *reservation.Event, s *section, firstSeat uint32, filter classFilter) uint32 {
	if !m.hasRule(ruleSaleIdentities) || !m.hasTombstone(&event.ReservationID, s.Show) ||
		m.followsRefund(&event.ReservationID) || m.findLostSeats(event, s.Show, firstSeat, lossAny) == 0 {
		return firstSeat
	}
	firstGroup, lastGroup := firstSeat/groupSize, (firstSeat+uint32(event.Quantity)-1)/groupSize
	groupCount := lastGroup - firstGroup + 1
	groups := m.slotGroups.mutateRange(s.FirstSlot/groupSize+firstGroup, groupCount)
	var savedGroups [2]slotGroup
	copy(savedGroups[:], groups)
	for offset := range groupCount {
		key := makeSeatKey(event.Section, (firstGroup+offset)*groupSize)
		groups[offset].Taken |= m.getTombstoneBits(&event.ReservationID, s.Show, key)
	}
	m.resetSearchHints(s, firstGroup*groupSize, groupCount*groupSize)
	otherSeat, isFound := m.findSelectedBlock(s, uint(event.Quantity), filter)
	copy(groups, savedGroups[:])
	m.resetSearchHints(s, firstGroup*groupSize, groupCount*groupSize)
	if !isFound {
		return firstSeat
	}
	return otherSeat
}
