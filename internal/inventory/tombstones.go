package inventory

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"github.com/palomar-seats/packlog/internal/eventview"
	"github.com/palomar-seats/packlog/internal/wire"
	"github.com/palomar-seats/packlog/reservation"
)

// A tombstone records what a reservation has lost by a refund or a transfer, so that a redelivered
// event cannot take it again. It stays until its show is deleted. See journal/151-tombstones.md.

// tombstone has a bit for each of 64 consecutive seats of a section, or order lines of a show. With
// keyDigest, it records one transfer or exchange instead.
type tombstone struct {
	ID   reservation.ID // A reservation ID, or a digest.
	Bits uint64
	Show uint32 // Index into shows. It is 0 in a free entry.
	Key  uint32
}

// The values of tombstone.Key. Below keyLines, it is a section ID and a seat index divided by 64.
const (
	keySectionShift = 14
	keyLines        = 1 << 30 // Plus an order line index divided by 64.
	keyDigest       = keyLines + 64
	// keyFlagFirst marks the first tombstone of an ID and a show. It is hashed without its key, so one
	// probe shows that a reservation has none, and no hash chain grows with a reservation's history.
	keyFlagFirst = 1 << 31
)

// These declarations compile only if every section ID and seat index fits its part of a key.
const (
	_ uint = 64<<keySectionShift - reservation.MaxSectionCapacity
	_ uint = keyLines>>keySectionShift - 1 - reservation.MaxSectionID
)

func makeSeatKey(sectionID, seat uint32) uint32 { return sectionID<<keySectionShift | seat/64 }

func makeLineKey(lineIndex uint32) uint32 { return keyLines + lineIndex/64 }

func (m *Machine) hashTombstone(idHash, showIndex, key uint32) uint32 {
	return hashWords(m.hashSeed, makeKey(showIndex, idHash), uint64(key))
}

// findTombstoneByHashedKey finds a first tombstone if key is keyFlagFirst, and otherwise a later one.
func (m *Machine) findTombstoneByHashedKey(id *reservation.ID, showIndex, key uint32) uint32 {
	index := m.tombstones.findFirst(m.hashTombstone(hashID(m.hashSeed, id), showIndex, key))
	for ; index != 0; index = m.tombstones.findNext(index) {
		entry := m.tombstones.entries.get(index)
		if entry.ID == *id && entry.Show == showIndex && min(entry.Key, keyFlagFirst) == key {
			break
		}
	}
	return index
}

// hasTombstone reports whether a refund or a transfer has taken a ticket of the show from reservation id.
func (m *Machine) hasTombstone(id *reservation.ID, showIndex uint32) bool {
	return *m.tombstoneCounts.get(showIndex) != 0 && m.findTombstoneByHashedKey(id, showIndex, keyFlagFirst) != 0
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

func (m *Machine) addTombstoneBits(id *reservation.ID, showIndex, key uint32, addedBits uint64) {
	index, hashedKey := m.findTombstone(id, showIndex, key)
	if index == 0 {
		var entry *tombstone
		index, entry = m.tombstones.insert(m.hashTombstone(hashID(m.hashSeed, id), showIndex, hashedKey))
		*entry = tombstone{ID: *id, Show: showIndex, Key: key | hashedKey}
		*m.tombstoneCounts.mutate(showIndex)++
	}
	m.tombstones.entries.mutate(index).Bits |= addedBits
}

// hasTombstoneCapacity reports whether a hold or a transfer may add count tombstones.
func (m *Machine) hasTombstoneCapacity(count int) bool {
	return uint64(m.tombstones.getEntryCount()+count) <= m.tableLimits[reservation.TableTombstones]
}

// addTicketTombstone records that the reservation loses the sold ticket t. It names the ticket as its
// hold did: by its order line or by its seat.
func (m *Machine) addTicketTombstone(owner *ticketOwner, t *ticket) {
	key, bitIndex := makeSeatKey(uint32(owner.section.Key), t.Seat), t.Seat
	if line := uint32(t.getLine()); line != 0 {
		key, bitIndex = makeLineKey(line-1), line-1
	}
	m.addTombstoneBits(&owner.entry.ID, owner.section.Show, key, 1<<(bitIndex%64))
}

// addressesTombstone reports whether a hold names a seat or an order line that its reservation has lost.
func (m *Machine) addressesTombstone(event *reservation.Event, showIndex uint32) bool {
	id := &event.ReservationID
	if event.Operation == reservation.OperationHoldBestAvailable {
		return m.getTombstoneBits(id, showIndex, makeLineKey(event.Seat))>>(event.Seat%64)&1 != 0
	}
	lastSeat := event.Seat + uint32(event.Quantity) - 1
	highBits, lowBits := bits.Mul64(1<<event.Quantity-1, 1<<(event.Seat%64))
	return m.getTombstoneBits(id, showIndex, makeSeatKey(event.Section, event.Seat))&lowBits != 0 ||
		m.getTombstoneBits(id, showIndex, makeSeatKey(event.Section, lastSeat))&highBits != 0
}

// admitHold reports whether the tombstones allow a hold that passes every other check. reservationIndex
// is 0 if the reservation has no ticket. It records an exchange that adds seats, because the refund of
// such an exchange may succeed a second time.
func (m *Machine) admitHold(event *reservation.Event, showIndex, reservationIndex uint32) bool {
	isEnded := m.hasTombstone(&event.ReservationID, showIndex) &&
		(reservationIndex == 0 || m.addressesTombstone(event, showIndex))
	refundedCount, heldCount := m.countExchangedSeats(&event.ReservationID)
	if refundedCount == 0 {
		return !isEnded
	}
	if heldCount <= refundedCount || m.rulesVersion == wire.RulesVersion0 {
		return true
	}
	digest := computeDigest(eventview.ViewEventBytes(m.chain[:m.chainIndex+1]))
	if isEnded && m.getTombstoneBits(&digest, showIndex, keyDigest) != 0 {
		return false
	}
	m.addTombstoneBits(&digest, showIndex, keyDigest, 1)
	return true
}

// countExchangedSeats returns the seats that the current chain has refunded from reservation id so far,
// and those that the whole chain holds for it.
func (m *Machine) countExchangedSeats(id *reservation.ID) (refundedCount, heldCount int) {
	for index := range m.chain {
		switch event := &m.chain[index]; {
		case event.ReservationID != *id:
		case event.Operation == reservation.OperationRefund && index < m.chainIndex:
			refundedCount += int(event.Quantity)
		case event.Operation == reservation.OperationHold || event.Operation == reservation.OperationHoldBestAvailable:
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
	m.addTombstoneBits(&digest, showIndex, keyDigest, uint64(targetSeat)+1)
}

// deleteTombstone frees a tombstone of a deleted show.
func (m *Machine) deleteTombstone(index uint32) {
	*m.tombstoneCounts.mutate(m.tombstones.entries.get(index).Show)--
	m.tombstones.remove(index)
}
