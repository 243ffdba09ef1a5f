package inventory

import (
	"encoding/binary"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// From wire.RulesVersion2, a confirmation, a refund, an exchange and a transfer each have an identity that
// applies once. It is the event's operation ID. Without one, it is the kind of the operation, the reservation
// and the seats, and for a transfer the target. See journal/220-identity-of-a-sale.md.

// executeIdentifiedSale executes a sales event that has an operation ID.
func (m *Machine) executeIdentifiedSale(event *reservation.Event, result *reservation.Result) reservation.Status {
	if !m.continuesOperation(event) {
		if status := m.checkOperationUnused(event); status != reservation.StatusOK {
			return status
		}
	}
	if !m.hasRoom(reservation.TableTombstones, 1) {
		return m.rejectAsFull(reservation.TableTombstones)
	}
	status := m.executeSale(event, result)
	if !status.IsSuccess() {
		return status
	}
	// An event with StatusOK changes a ticket, which has reserved space for tombstones. StatusRepeated changes
	// none, so its tombstone counts against the show's quota.
	showIndex := m.findShow(event.Show)
	if status == reservation.StatusRepeated && !m.fitsTombstoneQuota(showIndex, transferQuotaDivisor, 1) {
		*result = reservation.Result{}
		return m.rejectAsFull(reservation.TableTombstones)
	}
	m.addOperationTombstones(event, showIndex)
	return status
}

// continuesOperation reports whether an earlier event of the current chain has the identity of event.
func (m *Machine) continuesOperation(event *reservation.Event) bool {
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

// hashArguments distinguishes a redelivery of event from another event with its operation ID.
func hashArguments(event *reservation.Event) uint64 {
	data := binary.LittleEndian.AppendUint64(make([]byte, 0, 64), makeKey(event.Show, event.Section))
	data = binary.LittleEndian.AppendUint64(data, makeKey(event.Seat, uint32(event.Quantity)))
	switch event.Operation {
	case reservation.OperationTransfer:
		data = append(data, event.TargetReservationID[:]...)
	case reservation.OperationConfirm, reservation.OperationConfirmReservation:
		data = append(data, event.UserData[:]...)
	default:
	}
	digest := computeDigest(data)
	return binary.LittleEndian.Uint64(digest[:])
}

// checkOperationUnused returns StatusOK unless a valid tombstone records the event's identity.
func (m *Machine) checkOperationUnused(event *reservation.Event) reservation.Status {
	digest, status := computeOperationDigest(event), reservation.StatusOK
	for index := m.tombstones.findFirst(hashID(m.hashSeed, &digest)); index != 0; index = m.tombstones.findNext(index) {
		entry := m.tombstones.entries.get(index)
		if entry.ID != digest || !entry.isOperation() || m.isShowDeleted(entry.Show) && !m.outlastsItsShow(entry) {
			continue
		}
		if entry.Bits == hashArguments(event) {
			return reservation.StatusAlreadyApplied
		}
		status = reservation.StatusOperationIDConflict
	}
	return status
}

// addOperationTombstones hashes the tombstones without their shows, so that an operation ID is unique in all shows.
func (m *Machine) addOperationTombstones(event *reservation.Event, showIndexes ...uint32) {
	entry := tombstone{ID: computeOperationDigest(event), Bits: hashArguments(event), Key: keyOperations + m.getDay()}
	for _, showIndex := range showIndexes {
		entry.Show = showIndex
		m.insertTombstone(entry, hashID(m.hashSeed, &entry.ID))
	}
}

// mayBeRedelivered reports whether only the tombstones can show that the event has not applied before.
func (m *Machine) mayBeRedelivered(event *reservation.Event, showIndex uint32) bool {
	return m.hasTombstone(&event.ReservationID, showIndex) && m.hasRule(ruleSaleIdentities) &&
		event.OperationID.IsZero() && !m.followsRefund(&event.ReservationID)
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
	for index := range m.chain {
		if event := &m.chain[index]; event.Operation.IsHold() && event.ReservationID == *id {
			return lossExchange
		}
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

// avoidLostSeats repeats a search whose result, firstSeat, includes a seat that admitHold would refuse. The second
// search excludes the reservation's lost seats in the slot groups of that result. If it fails, the result stays.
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
