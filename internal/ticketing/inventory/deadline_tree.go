package inventory

const deadlineFanOut = 16

// deadlineTree is a tree of minimums over the ticket table. A leaf covers deadlineFanOut
// tickets and holds a lower bound of their deadlines in Unix seconds, or 0 for none. A release,
// a confirmation or an extension leaves the bound stale and so costs nothing here; the sweep
// corrects a stale bound when it becomes due.
type deadlineTree struct {
	nodes        table[uint32]
	levelOffsets []uint32 // Level 0 has the leaves, and the last level has only the root.
	root         uint32
}

func newDeadlineTree(factory *tableFactory, leafCount int) deadlineTree {
	levelOffsets, offset := []uint32{0}, 0
	for count := leafCount; count > 1; {
		count = roundUp(count, deadlineFanOut)
		offset += count
		levelOffsets = append(levelOffsets, uint32(offset))
		count /= deadlineFanOut
	}
	return deadlineTree{nodes: newTable[uint32](factory, offset+1), levelOffsets: levelOffsets, root: uint32(offset)}
}

// isAtOrBefore reports whether there is a deadline and it is not after second.
func isAtOrBefore(deadline, second uint32) bool { return deadline-1 < second }

// getEarlier returns the earlier of two deadlines, where 0 is none.
func getEarlier(first, second uint32) uint32 { return min(first-1, second-1) + 1 }

func (t *deadlineTree) getEarliest() uint32 { return t.nodes.elements[t.root] }

func (t *deadlineTree) addDeadline(ticketIndex, deadline uint32) {
	index := ticketIndex
	for _, offset := range t.levelOffsets {
		index /= deadlineFanOut
		if isAtOrBefore(*t.nodes.get(offset + index), deadline) {
			return
		}
		*t.nodes.mutate(offset + index) = deadline
	}
}

// findDueLeaf returns the first leaf whose bound is not after second. The root must be due.
func (t *deadlineTree) findDueLeaf(second uint32) uint32 {
	return t.findDueLeafBelow(len(t.levelOffsets)-1, 0, second)
}

// findDueLeafBelow is findDueLeaf for the subtree of a due node.
func (t *deadlineTree) findDueLeafBelow(level int, index, second uint32) uint32 {
	for level--; level >= 0; level-- {
		index *= deadlineFanOut
		for !isAtOrBefore(*t.nodes.get(t.levelOffsets[level] + index), second) {
			index++
		}
	}
	return index
}

// findNextDueLeaf returns the first due leaf after leaf index.
func (t *deadlineTree) findNextDueLeaf(index, second uint32) (leaf uint32, exists bool) {
	for level, offset := range t.levelOffsets[:len(t.levelOffsets)-1] {
		for sibling := index + 1; sibling%deadlineFanOut != 0; sibling++ {
			if isAtOrBefore(*t.nodes.get(offset + sibling), second) {
				return t.findDueLeafBelow(level, sibling, second), true
			}
		}
		index /= deadlineFanOut
	}
	return 0, false
}

// setLeaf replaces a leaf's bound and recomputes its ancestors.
func (t *deadlineTree) setLeaf(index, deadline uint32) {
	for _, offset := range t.levelOffsets {
		if *t.nodes.get(offset + index) == deadline {
			return
		}
		*t.nodes.mutate(offset + index) = deadline
		if offset == t.root {
			return
		}
		index /= deadlineFanOut
		for _, sibling := range t.nodes.getRange(offset+index*deadlineFanOut, deadlineFanOut) {
			deadline = getEarlier(deadline, sibling)
		}
	}
}

// extendedDeadlineArrayID is the array of deadlineIndex.extended.
const extendedDeadlineArrayID = 149

// deadlineIndex covers the ticket table with two trees. The layout of a tree depends on its size, and
// that of the first is fixed by the configured limits. The second covers the tickets of raised limits.
type deadlineIndex struct {
	configured, extended deadlineTree
	configuredLeafCount  uint32
}

func newDeadlineIndex(factory *tableFactory, configuredLeafCount, leafCount int) deadlineIndex {
	extendedFactory := &tableFactory{store: factory.store, undo: factory.undo, lastID: extendedDeadlineArrayID - 1}
	return deadlineIndex{
		configured:          newDeadlineTree(factory, configuredLeafCount),
		extended:            newDeadlineTree(extendedFactory, leafCount-configuredLeafCount),
		configuredLeafCount: uint32(configuredLeafCount),
	}
}

func (d *deadlineIndex) getEarliest() uint32 {
	return getEarlier(d.configured.getEarliest(), d.extended.getEarliest())
}

func (d *deadlineIndex) addDeadline(ticketIndex, deadline uint32) {
	if firstExtended := d.configuredLeafCount * deadlineFanOut; ticketIndex < firstExtended {
		d.configured.addDeadline(ticketIndex, deadline)
	} else {
		d.extended.addDeadline(ticketIndex-firstExtended, deadline)
	}
}

func (d *deadlineIndex) findDueLeaf(second uint32) uint32 {
	if isAtOrBefore(d.configured.getEarliest(), second) {
		return d.configured.findDueLeaf(second)
	}
	return d.configuredLeafCount + d.extended.findDueLeaf(second)
}

// findNextDueLeaf searches only the tree of leaf index.
func (d *deadlineIndex) findNextDueLeaf(index, second uint32) (leaf uint32, exists bool) {
	if index < d.configuredLeafCount {
		return d.configured.findNextDueLeaf(index, second)
	}
	leaf, exists = d.extended.findNextDueLeaf(index-d.configuredLeafCount, second)
	return d.configuredLeafCount + leaf, exists
}

func (d *deadlineIndex) setLeaf(index, deadline uint32) {
	if index < d.configuredLeafCount {
		d.configured.setLeaf(index, deadline)
	} else {
		d.extended.setLeaf(index-d.configuredLeafCount, deadline)
	}
}
