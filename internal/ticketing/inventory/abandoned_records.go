package inventory

import (
	"encoding/binary"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// A compacted reservation is a sequence of numbered records of kind recordAbandoned. This is part of the checkpoint
// format. Record 0 has the hash of the customer, and expires the retention time after the base time. The others have 4
// bytes each of a sequence of varints: creator.channelBits with an optional hasActorBit, the actor index if that or
// ownerOnlyBit is set, then the ranges of seats, oldest first, then a 0. A range is its seat count, show ID, section
// ID, first seat, line, and the seconds from its retention start to the base time. A record of value 0 is omitted.
// From ruleWideCustomerHash, the record of makeCustomerKey has the high half of the hash.

const hasActorBit = 1 << 8 // From ruleExactCompaction.

const bytesPerRecordValue = 4

// abandonedSeat is all that a result can show of an expired ticket.
type abandonedSeat struct {
	showID, sectionID, seat, retentionStart uint32
	line                                    uint16
}

func (s abandonedSeat) addToSeat(offset int) abandonedSeat {
	s.seat += uint32(offset)
	return s
}

func (o *recordOwner) makeAbandonedKey(number int) uint64 {
	return o.makeKey(recordAbandoned, 0, uint32(number))
}

func (o *recordOwner) makeCustomerKey() uint64 { return o.makeKey(recordAbandoned, 1, 0) }

// readAbandonedHeader returns customerHash 0 unless the reservation is compacted.
func (m *Machine) readAbandonedHeader(owner *recordOwner) (customerHash, baseTime uint32) {
	t := &m.endedHolds
	record := t.records.get(t.findRecord(owner, t.findHome(owner), owner.makeAbandonedKey(0)))
	return record.getValueAt(m.now), record.Expiry - t.retentionSeconds
}

func (m *Machine) clearAbandonedRecords(owner *recordOwner) {
	m.setRecord(owner, owner.makeAbandonedKey(0), 0, m.now)
}

// writeAbandonedRecords encodes a reservation that has only expired tickets. hasActor says that its creator is known.
func (m *Machine) writeAbandonedRecords(
	owner *recordOwner, reservationIndex uint32, customerHash uint64, hasActor bool,
) {
	seats, baseTime := m.abandonedSeats[:0], m.now
	for index := m.reservations.entries.get(reservationIndex).FirstTicket; index != 0; index = m.getNextTicket(index) {
		t := m.tickets.get(index)
		key, start := m.getSectionKey(t), t.getRetentionStart()
		seats = append(seats, abandonedSeat{uint32(key >> 32), uint32(key), t.Seat, start, t.Origin & originLineMask})
		baseTime = max(baseTime, start)
	}
	slices.Reverse(seats)
	m.setRecord(owner, owner.makeAbandonedKey(0), uint32(customerHash), baseTime)
	_, baseTime = m.readAbandonedHeader(owner) // An earlier record 0 may have had a later expiry.
	if highHash := uint32(customerHash >> 32); highHash != 0 {
		m.setRecord(owner, owner.makeCustomerKey(), highHash, baseTime)
	}
	header := m.endedHolds.header.mutate(0)
	header.AbandonedUntil = max(header.AbandonedUntil, baseTime+m.endedHolds.retentionSeconds)

	creatorBits := uint64(m.getChannelBits(reservationIndex))
	if hasActor && creatorBits&ownerOnlyBit == 0 {
		creatorBits |= hasActorBit
	}
	data := binary.AppendUvarint(m.abandonedBytes[:0], creatorBits)
	if creatorBits&(ownerOnlyBit|hasActorBit) != 0 {
		data = binary.AppendUvarint(data, uint64(m.getCreatorActor(reservationIndex)))
	}
	m.abandonedBytes = appendSeatRanges(data, seats, baseTime)
	for offset := 0; offset < len(m.abandonedBytes); offset += bytesPerRecordValue {
		var valueBytes [bytesPerRecordValue]byte
		copy(valueBytes[:], m.abandonedBytes[offset:])
		key, value := owner.makeAbandonedKey(1+offset/bytesPerRecordValue), binary.LittleEndian.Uint32(valueBytes[:])
		if value != 0 || m.endedHolds.getValue(owner, key, m.now) != 0 {
			m.setRecord(owner, key, value, baseTime)
		}
	}
}

func appendSeatRanges(data []byte, seats []abandonedSeat, baseTime uint32) []byte {
	for len(seats) > 0 {
		first, count := seats[0], 1
		for count < len(seats) && seats[count] == first.addToSeat(count) {
			count++
		}
		for _, value := range [...]uint32{
			uint32(count), first.showID, first.sectionID, first.seat, uint32(first.line),
			baseTime - first.retentionStart,
		} {
			data = binary.AppendUvarint(data, uint64(value))
		}
		seats = seats[count:]
	}
	return append(data, 0)
}

// readAbandonedRecords returns the seats within their retention time, which are valid until the next read or write.
func (m *Machine) readAbandonedRecords(
	owner *recordOwner,
) (customerHash uint64, source creator, hasActor bool, seats []abandonedSeat) {
	lowHash, baseTime := m.readAbandonedHeader(owner)
	if lowHash == 0 {
		return 0, creator{}, false, nil
	}
	customerHash = makeKey(m.endedHolds.getValue(owner, owner.makeCustomerKey(), m.now), lowHash)
	data, offset := m.abandonedBytes[:0], 0
	readVarint := func() uint32 {
		for len(data) < offset+binary.MaxVarintLen32 {
			key := owner.makeAbandonedKey(1 + len(data)/bytesPerRecordValue)
			data = binary.LittleEndian.AppendUint32(data, m.endedHolds.getValue(owner, key, m.now))
		}
		value, size := binary.Uvarint(data[offset:][:binary.MaxVarintLen32])
		offset += size
		return uint32(value)
	}
	creatorBits := readVarint()
	source.channelBits, seats = uint8(creatorBits), m.abandonedSeats[:0]
	if hasActor = creatorBits&(ownerOnlyBit|hasActorBit) != 0; hasActor {
		source.actorIndex = readVarint()
	} else if !m.actorLimits.IsOwnerOnly {
		source.actorIndex = m.actorIndex // It lasts only if this actor adds a seat.
	}
	for count := readVarint(); count != 0; count = readVarint() {
		first := abandonedSeat{showID: readVarint(), sectionID: readVarint(), seat: readVarint()}
		first.line, first.retentionStart = uint16(readVarint()&originLineMask), baseTime-readVarint()
		if first.retentionStart+m.endedHolds.retentionSeconds <= m.now {
			continue
		}
		for seatOffset := range min(int(count), cap(seats)-len(seats)) {
			seats = append(seats, first.addToSeat(seatOffset))
		}
	}
	m.abandonedBytes = data
	return customerHash, source, hasActor, seats
}

// abandonedBuffers is not replicated.
type abandonedBuffers struct {
	abandonedSeats       [reservation.MaxReservationSeatCount]abandonedSeat
	abandonedBytes       []byte
	expandedReservations []expandedReservation
}
