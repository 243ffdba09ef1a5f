package inventory

import "math/bits"

// An ID set is an ordered set of 32-bit IDs: a radix tree of 64-bit bitmaps whose nodes are in one hash
// table. The table is empty until the first prepare with wire.RulesVersion2.

const (
	firstIDSetArrayID = 180
	bitsPerIDLevel    = 6
	showIDLevelCount  = 6
	// sectionIDLevelCount covers reservation.MaxSectionID.
	sectionIDLevelCount = 3
)

// idNode has one bit for each ID at level 0, and one for each child node at the other levels.
type idNode struct {
	Key  uint64 // See makeNodeKey.
	Bits uint64 // Never 0.
}

type idSetHeader struct {
	HasIndexedIDs    uint32 // 1 once indexIDs has run.
	DeletedNodeCount uint32 // The nodes of deletedShowIDs. They count against reservation.TableShows.
	// LargeSectionCounts has the number of large sections for each admission.GetSectionBitIndex.
	LargeSectionCounts [64]int32
}

// idSetState is part of the checkpoint format.
type idSetState struct {
	idHeader table[idSetHeader]
	idNodes  hashTable[idNode]
}

func newIDSetState(factory *tableFactory, showCount, sectionCount int) idSetState {
	return idSetState{
		idHeader: newTable[idSetHeader](factory, 1),
		idNodes:  newHashTable[idNode](factory, showCount*showIDLevelCount+sectionCount*sectionIDLevelCount),
	}
}

// idSet names one set.
type idSet struct{ number, levelCount uint32 }

var (
	showIDs = idSet{number: 0, levelCount: showIDLevelCount}
	// deletedShowIDs has only level 0, so it supports containsID and not findID.
	deletedShowIDs = idSet{number: 1, levelCount: 1}
)

func getSectionIDs(showIndex uint32) idSet {
	return idSet{number: deletedShowIDs.number + showIndex, levelCount: sectionIDLevelCount}
}

func (set idSet) makeNodeKey(level, id uint32) uint64 {
	return makeKey(set.number*showIDLevelCount+level, id>>(bitsPerIDLevel*(level+1)))
}

func getIDBit(level, id uint32) uint64 { return 1 << (id >> (bitsPerIDLevel * level) % 64) }

// findIDNode returns the index of a node, or 0.
func (m *Machine) findIDNode(key uint64) uint32 {
	index := m.idNodes.findFirst(m.hashKey(key))
	for index != 0 && m.idNodes.entries.get(index).Key != key {
		index = m.idNodes.findNext(index)
	}
	return index
}

func (m *Machine) getIDBits(set idSet, level, id uint32) uint64 {
	return m.idNodes.entries.get(m.findIDNode(set.makeNodeKey(level, id))).Bits
}

func (m *Machine) containsID(set idSet, id uint32) bool {
	return m.getIDBits(set, 0, id)&getIDBit(0, id) != 0
}

func (m *Machine) insertID(set idSet, id uint32) {
	for level := range set.levelCount {
		key := set.makeNodeKey(level, id)
		if index := m.findIDNode(key); index != 0 {
			m.idNodes.entries.mutate(index).Bits |= getIDBit(level, id)
			return
		}
		_, node := m.idNodes.insert(m.hashKey(key))
		*node = idNode{Key: key, Bits: getIDBit(level, id)}
	}
}

// removeID does nothing if the set lacks id.
func (m *Machine) removeID(set idSet, id uint32) {
	for level := range set.levelCount {
		index := m.findIDNode(set.makeNodeKey(level, id))
		if index == 0 {
			return
		}
		node := m.idNodes.entries.mutate(index)
		node.Bits &^= getIDBit(level, id)
		if node.Bits != 0 {
			return
		}
		m.idNodes.remove(index)
	}
}

// findID returns the ID at position among those from firstID, in ascending order.
func (m *Machine) findID(set idSet, firstID, position uint32) (id uint32, exists bool) {
	return m.findIDInNode(set, set.levelCount-1, 0, firstID, &position)
}

// findIDInNode searches the node whose lowest possible ID is baseID, and subtracts the skipped IDs from position.
func (m *Machine) findIDInNode(set idSet, level, baseID, firstID uint32, position *uint32) (id uint32, exists bool) {
	remaining := m.getIDBits(set, level, baseID)
	if firstID > baseID {
		remaining &= ^uint64(0) << ((firstID - baseID) >> (bitsPerIDLevel * level))
	}
	for ; remaining != 0; remaining &= remaining - 1 {
		id = baseID + uint32(bits.TrailingZeros64(remaining))<<(bitsPerIDLevel*level)
		if level == 0 {
			exists = *position == 0
			*position--
		} else {
			id, exists = m.findIDInNode(set, level-1, id, firstID, position)
		}
		if exists {
			return id, true
		}
	}
	return 0, false
}
