package inventory

import "math/bits"

// This file reads and writes the records of an endedHoldTable.

// recordHome is the result of one probe for a reservation. It is valid until the next change of the table.
type recordHome struct {
	buckets bucketPair
	slots   slotSet // It is 0 only if the reservation has no record.
}

func (t *endedHoldTable) findHome(owner *recordOwner) recordHome {
	buckets := t.findBuckets(owner.partition, owner.hash)
	return recordHome{buckets, t.findTaggedSlots(buckets, owner.hash)}
}

// mayHaveRecords reports false only if owner has no record.
func (t *endedHoldTable) mayHaveRecords(owner *recordOwner) bool {
	for home := t.findHome(owner); home.slots != 0; home.slots &= home.slots - 1 {
		if t.records.get(home.buckets.getFirstRecord(home.slots)).ReservationHash == owner.hash {
			return true
		}
	}
	return false
}

// findAmong returns the index of the record among home.slots that has hash and key, or 0.
func (t *endedHoldTable) findAmong(home recordHome, hash uint32, key uint64) uint32 {
	for ; home.slots != 0; home.slots &= home.slots - 1 {
		index := home.buckets.getFirstRecord(home.slots)
		if record := t.records.get(index); record.ReservationHash == hash && record.getKey() == key {
			return index
		}
	}
	return 0
}

// findExact returns the index of a record, which may have expired, or 0. key includes keyIsSpilled.
func (t *endedHoldTable) findExact(partition uint16, hash uint32, key uint64) uint32 {
	record := endedHoldRecord{ReservationHash: hash, Key: uint32(key)}
	buckets := t.findBuckets(partition, record.getPosition())
	return t.findAmong(recordHome{buckets, t.findTaggedSlots(buckets, hash)}, hash, key)
}

// findRecord returns the index of a record, which may have spilled or expired, or 0.
func (t *endedHoldTable) findRecord(owner *recordOwner, home recordHome, key uint64) uint32 {
	index := t.findAmong(home, owner.hash, key)
	if index == 0 && t.findAmong(home, owner.hash, spillMarkerKey) != 0 {
		return t.findExact(owner.partition, owner.hash, key|keyIsSpilled)
	}
	return index
}

// getValue returns the value of a record that is valid at the Unix second now, or 0.
func (t *endedHoldTable) getValue(owner *recordOwner, key uint64, now uint32) uint32 {
	return t.records.get(t.findRecord(owner, t.findHome(owner), key)).getValueAt(now)
}

func (v recordValue) getValueAt(now uint32) uint32 { return v.Value & -toBit(v.Expiry > now) }

// updateRecord creates a record, or else clears clearedBits of its value, sets the bits of added.Value and postpones
// its expiry to added.Expiry. That is at least retentionSeconds after the Unix second now.
func (t *endedHoldTable) updateRecord(owner *recordOwner, key uint64, clearedBits uint32, added recordValue,
	now uint32) {
	home := t.findHome(owner)
	index := t.findRecord(owner, home, key)
	if t.records.get(index).Key&keyIsSpilled != 0 || index == 0 && home.isFull() && key != spillMarkerKey {
		t.updateRecord(owner, spillMarkerKey, 0, recordValue{Expiry: added.Expiry}, now)
		key |= keyIsSpilled
		// An expired record may have outlasted its marker.
		index, home.buckets = t.findExact(owner.partition, owner.hash, key), t.findBuckets(owner.partition, uint32(key))
	}
	added.Value |= t.records.get(index).getValueAt(now) &^ clearedBits
	t.writeRecord(owner, home.buckets, index, key, added, now)
}

func (home recordHome) isFull() bool {
	return bits.OnesCount64(uint64(home.slots)) >= maxHomeRecordCount
}

// writeRecord replaces record index without advancing its expiry. If index is 0, it adds a record to the buckets.
func (t *endedHoldTable) writeRecord(
	owner *recordOwner, buckets bucketPair, index uint32, key uint64, value recordValue, now uint32,
) {
	record := makeEndedHoldRecord(owner.hash, key, value)
	record.Key |= keyIsForgettable * toBit(value.Expiry <= owner.forgettableExpiry)
	if index == 0 {
		t.insertRecord(owner.partition, buckets, record, value.Expiry, now)
		return
	}
	old := t.records.mutate(index)
	if old.Expiry > now {
		record.Key, record.Expiry = record.Key&old.Key, max(record.Expiry, old.Expiry)
	}
	if record.Key != old.Key {
		t.countRecord(owner.partition, old.Key, -1)
		t.countRecord(owner.partition, record.Key, 1)
	}
	*old = record
}

// setDependentRecord writes a record that stays as long as owner's spill marker, which expires at markerExpiry.
func (t *endedHoldTable) setDependentRecord(owner *recordOwner, key uint64, value, markerExpiry, now uint32) {
	key |= keyIsSpilled
	if t.findExact(owner.partition, owner.hash, key) == 0 {
		record := makeEndedHoldRecord(owner.hash, key, recordValue{Value: value, Expiry: expiryOfMarker})
		t.insertRecord(owner.partition, t.findBuckets(owner.partition, uint32(key)), record, markerExpiry, now)
	}
}

func (t *endedHoldTable) countRecord(partition uint16, key uint32, difference int32) {
	t.header.mutate(0).Counts.addRecord(key, difference)
	t.partitions.mutate(uint32(partition)).Counts.addRecord(key, difference)
}

// insertRecord adds a record to its buckets. It is needed until the Unix second expiry.
func (t *endedHoldTable) insertRecord(partition uint16, buckets bucketPair, record endedHoldRecord, expiry,
	now uint32) {
	t.reportRecord(partition, record.ReservationHash)
	for hasRoom := true; hasRoom; buckets = t.findBuckets(partition, record.getPosition()) {
		switch page, freeSlots := buckets.first/bucketsPerPage, t.findFreeSlots(buckets); {
		case page == 0:
			hasRoom = t.allocatePage(endedHoldPage{Partition: partition, EarliestExpiry: now + t.retentionSeconds}) != 0
		case freeSlots == 0:
			hasRoom = t.evictRecord(buckets) || t.splitPage(page)
		default:
			index := buckets.getFirstRecord(freeSlots)
			*t.records.mutate(index) = record
			t.setTag(index, getTag(record.ReservationHash))
			t.countRecord(partition, record.Key, 1)
			return
		}
	}
	t.writes.AddAllKeys()
	incompleteUntil := &t.partitions.mutate(uint32(partition)).IncompleteUntil
	*incompleteUntil = max(*incompleteUntil, expiry)
}
