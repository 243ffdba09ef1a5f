package inventory

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/palomar-seats/packlog/reservation"
)

// A tombstone records what a reservation has lost by a refund or a transfer, so that a redelivered
// event cannot take it again. It stays until its show is deleted. See journal/151-tombstones.md.

// tombstone has a bit for each of 64 consecutive seats of a section, or order lines of a show. With
// keyDigest, it records one transfer or exchange instead, and from keyOperations one event with an operation ID.
type tombstone struct {
	ID   reservation.ID // A reservation ID, or a digest.
	Bits uint64
	Show uint32 // Index into shows. It is 0 in a free or detached entry.
	Key  uint32
}

func (t *tombstone) isOperation() bool { return t.Key >= keyOperations && t.Key < keyFlagFirst }

// lossKind is the way in which a reservation has lost a seat.
type lossKind int

const (
	lossRefund   lossKind = iota
	lossExchange          // A refund in a chain that also holds seats for the reservation.
	// lossAny matches every loss in a search. It is recorded for an order line, and for the operations
	// whose identity has its own tombstone: a transfer, and the refund of a whole reservation.
	lossAny
)

// tombstoneKinds extends the element of state.tombstones that has the same index.
type tombstoneKinds struct {
	// UnusedBits[kind] has the bits of tombstone.Bits for which no loss of that kind is recorded. It is zero
	// without ruleSaleIdentities, so those losses match every kind. For an operation, see saveFullIdentity.
	UnusedBits [lossAny]uint64
}

// The values of tombstone.Key. Below keyLines, it is a section ID and a seat index divided by 64.
const (
	keySectionShift      = 14
	keyLines             = 1 << 30 // Plus an order line index divided by 64.
	keyDigest            = keyLines + 64
	keyLostByBothKinds   = keyDigest + 1 // See hasVersion1Tombstone.
	keyCustomer          = keyDigest + 2 // See makeTransferCounter.
	keyAnonymousCustomer = keyDigest + 3
	keyOperations        = keyDigest + 4 // Plus the day of the operation; see Machine.getDay.
	// keyFlagFirst marks the first tombstone of an ID and a show. It is hashed without its key, so one
	// probe shows that a reservation has none, and no hash chain grows with a reservation's history.
	keyFlagFirst = 1 << 31
	// keyPermanentOperation is that of an operation on a day that never comes, so its retention time never ends.
	keyPermanentOperation = keyFlagFirst - 1
)

// These declarations compile only if every section ID and seat index fits its part of a key.
const (
	_ uint = 64<<keySectionShift - reservation.MaxSectionCapacity
	_ uint = keyLines>>keySectionShift - 1 - reservation.MaxSectionID
)

func makeSeatKey(sectionID, seat uint32) uint32 { return sectionID<<keySectionShift | seat/64 }

func makeLineKey(lineIndex uint32) uint32 { return keyLines + lineIndex/64 }

func hashTombstone(seed uint64, idHash, showIndex, key uint32) uint32 {
	return hashWords(seed, makeKey(showIndex, idHash), uint64(key))
}

// findTombstoneByHashedKey finds a first tombstone if key is keyFlagFirst, and otherwise a later one.
func (m *Machine) findTombstoneByHashedKey(id *reservation.ID, showIndex, key uint32) (index uint32) {
	for seed := m.getCurrentSeed(); seed != 0 && index == 0; seed = m.getPreviousSeed(seed) {
		index = m.tombstones.findFirst(hashTombstone(seed, hashID(seed, id), showIndex, key))
		for ; index != 0; index = m.tombstones.findNext(index) {
			entry := m.tombstones.entries.get(index)
			if entry.ID == *id && entry.Show == showIndex && min(entry.Key, keyFlagFirst) == key {
				break
			}
		}
	}
	return index
}

// hasTombstone reports whether a refund or a transfer has taken a ticket of the show from reservation id.
func (m *Machine) hasTombstone(id *reservation.ID, showIndex uint32) bool {
	return m.lossFilter.mayContain(id) && m.findTombstoneByHashedKey(id, showIndex, keyFlagFirst) != 0
}

// findTombstone returns the index of a tombstone, or 0 and the key under which it would be hashed.
func (m *Machine) findTombstone(id *reservation.ID, showIndex, key uint32) (index, hashedKey uint32) {
	index = m.findTombstoneByHashedKey(id, showIndex, keyFlagFirst)
	if index == 0 || m.tombstones.entries.get(index).Key == key|keyFlagFirst {
		return index, keyFlagFirst
	}
	return m.findTombstoneByHashedKey(id, showIndex, key), key
}

// getTombstoneBits returns 0 if the tombstone does not exist.
func (m *Machine) getTombstoneBits(id *reservation.ID, showIndex, key uint32) uint64 {
	index, _ := m.findTombstone(id, showIndex, key)
	return m.tombstones.entries.get(index).Bits
}

// ensureTombstone returns the index of a tombstone, which it creates without bits if necessary.
func (m *Machine) ensureTombstone(id *reservation.ID, showIndex, key uint32) uint32 {
	index, hashedKey := m.findTombstone(id, showIndex, key)
	if index != 0 {
		return index
	}
	hash := hashTombstone(m.getCurrentSeed(), hashID(m.getCurrentSeed(), id), showIndex, hashedKey)
	return m.insertTombstone(tombstone{ID: *id, Show: showIndex, Key: key | hashedKey}, hash)
}

func (m *Machine) insertTombstone(created tombstone, hash uint32) uint32 {
	index, entry := insertSalesEntry(m, &m.tombstones, hash)
	*entry = created
	*m.tombstoneCounts.mutate(created.Show)++
	m.lossFilter.addTombstone(entry)
	m.reportReservation(&entry.ID)
	return index
}

func (m *Machine) setTombstoneBits(id *reservation.ID, showIndex, key uint32, bits uint64) {
	m.tombstones.entries.mutate(m.ensureTombstone(id, showIndex, key)).Bits = bits
}

// A hold may use all of its show's quota of tombstones. A transfer may use half, so transfers never stop holds.
const (
	holdQuotaDivisor     = 1
	transferQuotaDivisor = 2
)

// fitsTombstoneQuota reports whether a show may add count tombstones. Half of the table is divided equally among
// the shows. Beyond its part, a show may have as many as remain unused of the other half. The detached
// tombstones reduce the table's size for this purpose. With ruleTombstoneOverdraft, a show has its part even if
// other shows have exceeded the table's limit.
func (m *Machine) fitsTombstoneQuota(showIndex uint32, quotaDivisor, count uint64) bool {
	limit, totalCount := m.tableLimits[reservation.TableTombstones], m.getUsedCount(reservation.TableTombstones)
	if !m.hasTombstoneRoom(count) {
		return false
	}
	detachedCount := uint64(m.getDetachedTombstoneCount() - m.version1Markers.get(0).Count)
	limit, totalCount = limit-min(limit, detachedCount), totalCount-detachedCount
	weightedCount := uint64(*m.tombstoneCounts.get(showIndex)) * quotaDivisor
	return 2*(weightedCount+totalCount) < limit || 2*weightedCount*uint64(m.shows.getEntryCount()) < limit ||
		!m.hasRule(ruleShowQuotas)
}

// exceedsRepetitionQuota reports whether a show lacks the quota for the operation ID of an extension or of a repeated
// event. Unlike the other events with an ID, these can follow one hold in any number.
func (m *Machine) exceedsRepetitionQuota(showIndex uint32) bool {
	return !m.fitsTombstoneQuota(showIndex, transferQuotaDivisor, 1)
}

// hasTombstoneRoom reports whether the table can take count more entries. The quotas admit holds, whose confirmations,
// releases and refunds then add a few entries each. With ruleTombstoneOverdraft those may exceed the table's limit.
func (m *Machine) hasTombstoneRoom(count uint64) bool {
	limits := &m.tableLimits
	if m.hasRule(ruleTombstoneOverdraft) {
		limits = &m.ceilings
	}
	return uint64(m.tombstones.getEntryCount())+count <= limits[reservation.TableTombstones]
}

// recordLoss records that the reservation loses the sold ticket t, and with it a seat of its order line.
func (m *Machine) recordLoss(owner *ticketOwner, t *ticket, kind lossKind) {
	if !m.hasRule(ruleTombstones) {
		return
	}
	m.preserveVersion1Sale(owner, t)
	line := uint32(t.getLine())
	if line != 0 {
		m.addLostBit(owner, makeLineKey(line-1), line-1, lossAny)
	}
	if line == 0 || m.hasRule(ruleSaleIdentities) {
		m.addLostBit(owner, makeSeatKey(uint32(owner.section.Key), t.Seat), t.Seat, kind)
	}
}

func (m *Machine) addLostBit(owner *ticketOwner, key, bitIndex uint32, kind lossKind) {
	index, bit := m.ensureTombstone(&owner.entry.ID, owner.section.Show, key), uint64(1)<<(bitIndex%64)
	entry := m.tombstones.entries.mutate(index)
	if m.hasRule(ruleSaleIdentities) {
		unusedBits := &m.tombstoneKinds.mutate(index).UnusedBits
		for otherKind := range unusedBits {
			unusedBits[otherKind] |= bit &^ entry.Bits
		}
		if kind != lossAny && unusedBits[kind]&bit != 0 {
			unusedBits[kind] &^= bit
			m.recordLossByBothKinds(index, bit)
		}
	}
	entry.Bits |= bit
}

// getLostBits returns the bits of a tombstone that may have been lost by kind.
func (m *Machine) getLostBits(id *reservation.ID, showIndex, key uint32, kind lossKind) uint64 {
	index, _ := m.findTombstone(id, showIndex, key)
	lostBits := m.tombstones.entries.get(index).Bits
	if kind == lossAny {
		return lostBits
	}
	return lostBits &^ m.tombstoneKinds.get(index).UnusedBits[kind]
}

// findLostSeats returns a bit for each of event.Quantity seats from firstSeat that the event's reservation may
// have lost by kind.
func (m *Machine) findLostSeats(event *reservation.Event, showIndex, firstSeat uint32, kind lossKind) uint64 {
	lastSeat, shift := firstSeat+uint32(event.Quantity)-1, firstSeat%64
	lowBits := m.getLostBits(&event.ReservationID, showIndex, makeSeatKey(event.Section, firstSeat), kind)
	highBits := m.getLostBits(&event.ReservationID, showIndex, makeSeatKey(event.Section, lastSeat), kind)
	return (lowBits>>shift | highBits<<(64-shift)) & (1<<event.Quantity - 1)
}

// hasLostLine reports whether the event is a best available hold whose order line has lost a seat.
func (m *Machine) hasLostLine(event *reservation.Event, showIndex uint32) bool {
	return event.Operation == reservation.OperationHoldBestAvailable &&
		m.getTombstoneBits(&event.ReservationID, showIndex, makeLineKey(event.Seat))>>(event.Seat%64)&1 != 0
}

// countExchangedSeats returns the seats that the current chain has refunded from reservation id so far,
// and those that the whole chain holds for it.
func (m *Machine) countExchangedSeats(id *reservation.ID) (refundedCount, heldCount int) {
	for index := range m.chain {
		switch event := &m.chain[index]; {
		case event.ReservationID != *id:
		case event.Operation == reservation.OperationRefund && index < m.chainIndex:
			refundedCount += int(event.Quantity)
		case event.Operation == reservation.OperationRefundReservation && index < m.chainIndex:
			refundedCount++ // The rules that have this operation only compare the count with 0.
		case event.Operation.IsHold():
			heldCount += int(event.Quantity)
		}
	}
	return refundedCount, heldCount
}

func computeDigest(data []byte) reservation.ID {
	digest := sha256.Sum256(data)
	return reservation.ID(digest[:])
}

// computeTransferDigest identifies the transfer of one seat from the event's source to its target.
func computeTransferDigest(event *reservation.Event, seat uint32) reservation.ID {
	data := append(make([]byte, 0, 40), event.ReservationID[:]...)
	data = append(data, event.TargetReservationID[:]...)
	return computeDigest(binary.LittleEndian.AppendUint64(data, makeKey(event.Section, seat)))
}

func hashTransfer(event *reservation.Event, seat uint32) uint32 {
	digest := computeTransferDigest(event, seat)
	return binary.LittleEndian.Uint32(digest[:])
}

// findTransferredSeat returns the index that seat got in the target, if it was ever transferred there
// from the event's source.
func (m *Machine) findTransferredSeat(event *reservation.Event, showIndex, seat uint32) (uint32, bool) {
	digest := computeTransferDigest(event, seat)
	value := m.getTombstoneBits(&digest, showIndex, keyDigest)
	return uint32(value - 1), value != 0
}

func (m *Machine) addTransferTombstone(event *reservation.Event, showIndex, seat, targetSeat uint32) {
	digest := computeTransferDigest(event, seat)
	m.setTombstoneBits(&digest, showIndex, keyDigest, uint64(targetSeat)+1)
}

// deleteTombstone frees a tombstone of a deleted show.
func (m *Machine) deleteTombstone(index uint32) {
	*m.tombstoneCounts.mutate(m.tombstones.entries.get(index).Show)--
	clearElement(&m.tombstoneKinds, index)
	m.tombstones.remove(index)
}
