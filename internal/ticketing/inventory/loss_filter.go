package inventory

import "github.com/palomar-seats/packlog/reservation"

const lossFilterBitCount = 1 << 18

// lossFilter is a Bloom filter of the IDs that have a tombstone with keyFlagFirst. Most tombstones of a sale record
// confirmations, so it saves a new hold their cache misses. It is derived, and keeps the bits of removed tombstones
// until ReloadState.
type lossFilter struct {
	words *[lossFilterBitCount / 64]uint64 // nil while there is no such ID.
}

func getLossBit(id *reservation.ID) uint32 {
	return hashID(0x9e3779b97f4a7c15, id) % lossFilterBitCount
}

func (f *lossFilter) mayContain(id *reservation.ID) bool {
	if f.words == nil {
		return false
	}
	bit := getLossBit(id)
	return f.words[bit/64]>>(bit%64)&1 != 0
}

func (f *lossFilter) addTombstone(entry *tombstone) {
	if entry.Key < keyFlagFirst {
		return
	}
	if f.words == nil {
		f.words = new([lossFilterBitCount / 64]uint64)
	}
	bit := getLossBit(&entry.ID)
	f.words[bit/64] |= 1 << (bit % 64)
}

func (m *Machine) rebuildLossFilter() {
	m.lossFilter = lossFilter{}
	for index := range m.tombstones.header.get(0).EntryEnd {
		m.lossFilter.addTombstone(m.tombstones.entries.get(index + 1))
	}
}
