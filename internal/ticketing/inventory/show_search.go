package inventory

import (
	"math"
	"math/bits"

	"github.com/palomar-seats/packlog/reservation"
)

// showSearch finds the best block among the selected sections and price levels. A candidate is a section's position
// with the block's first seat in the low bits, so the lowest one is the best. Before ruleLevelsBySeat those bits have
// the number of the price level.
type showSearch struct {
	selection sectionSelection
	class     reservation.ClassCode // Without a price level.
	// levels has bit n for price level n, or bit 0 for seats of any level.
	levels   uint64
	quantity uint8
	// firstCandidate excludes the lower ones.
	firstCandidate uint64

	// The result. counter is nil without a block, and then rejected describes all counters.
	counter   *classCounter
	candidate uint64
	firstSeat uint32
	rejected  counterSummary

	// These belong to the current tree.
	tree               *counterTree
	levelBits          uint32 // The low bits of its lowest possible candidates.
	firstLeaf, leafEnd int
}

// searchShow sets the result of search.
func (m *Machine) searchShow(indexed *indexedShow, search *showSearch) {
	search.counter, search.candidate = nil, math.MaxUint64
	for levels := search.levels; levels != 0; levels &= levels - 1 {
		level := uint32(bits.TrailingZeros64(levels))
		search.levelBits = level * toBit(!m.hasRule(ruleLevelsBySeat))
		code := search.class | reservation.ClassCode(level<<reservation.ClassPriceLevelShift)
		switch class := indexed.findClass(code); {
		case class == nil:
		case search.selection.ordering == orderingByRank && m.lacksBlock(&class.root, search.quantity):
			search.rejected = mergeSummaries(search.rejected, class.root)
		default:
			search.tree = indexed.getTree(&m.seatIndex, class, search.selection.ordering)
			search.firstLeaf, search.leafEnd = search.selection.findRange(search.tree.keys)
			m.searchNode(search, 1, 0, len(search.tree.nodes)/2)
		}
	}
}

// lacksBlock reports whether summary is exact, and excludes a block of quantity seats.
func (m *Machine) lacksBlock(summary *counterSummary, quantity uint8) bool {
	return summary.blockBound < quantity && !isAtOrBefore(summary.earliestExpiry, m.getUnsweptSecond())
}

// searchNode searches the leafCount leaves from firstLeaf, which are below node.
func (m *Machine) searchNode(search *showSearch, node, firstLeaf, leafCount int) {
	nodes := search.tree.nodes
	summary, leafEnd := &nodes[node], min(firstLeaf+leafCount, len(search.tree.counters))
	candidate := makeKey(uint32(summary.firstPosition), search.levelBits)
	switch half := leafCount / 2; {
	case max(firstLeaf, search.firstLeaf) >= min(leafEnd, search.leafEnd) || candidate > search.candidate:
	case m.lacksBlock(summary, search.quantity) && firstLeaf >= search.firstLeaf && leafEnd <= search.leafEnd:
		search.rejected = mergeSummaries(search.rejected, *summary)
	case leafCount == 1:
		m.searchCounter(search, search.tree.counters[firstLeaf], candidate)
		search.rejected = mergeSummaries(search.rejected, *summary)
	case nodes[2*node].firstPosition <= nodes[2*node+1].firstPosition:
		m.searchNode(search, 2*node, firstLeaf, half)
		m.searchNode(search, 2*node+1, firstLeaf+half, half)
	default:
		m.searchNode(search, 2*node+1, firstLeaf+half, half)
		m.searchNode(search, 2*node, firstLeaf, half)
	}
}

// searchCounter takes the lowest candidate that counter may have.
func (m *Machine) searchCounter(search *showSearch, counter *classCounter, candidate uint64) {
	if candidate|math.MaxUint32 < search.firstCandidate {
		return
	}
	m.refreshCounter(counter)
	firstSeat, isFound := counter.section.findBlock(counter, search.quantity)
	if m.hasRule(ruleLevelsBySeat) {
		candidate |= uint64(firstSeat)
	}
	if isFound && search.firstCandidate <= candidate && candidate < search.candidate {
		search.counter, search.candidate, search.firstSeat = counter, candidate, firstSeat
	}
}

// maxHintedQuantity is the length of indexedClass.firstLeaves.
const maxHintedQuantity = 8

// getFirstCounter returns the first counter that may have a block of quantity seats. It needs the tree by rank.
func (class *indexedClass) getFirstCounter(quantity uint8) *classCounter {
	return class.firstCounters[min(quantity-1, maxHintedQuantity-1)]
}

// lowerFirstLeaves follows a release that gives the counter new blocks of at most seatCount seats.
func (counter *classCounter) lowerFirstLeaves(seatCount uint8) {
	class, leaf := counter.class, counter.leaves[orderingByRank]
	for index := 0; counter.treeMask != 0 && index < min(int(seatCount), maxHintedQuantity); index++ {
		if leaf < class.firstLeaves[index] {
			class.firstLeaves[index], class.firstCounters[index] = leaf, counter
		}
	}
}

func (class *indexedClass) resetFirstLeaves() {
	for index := range class.firstCounters {
		class.firstLeaves[index], class.firstCounters[index] = 0, class.trees[orderingByRank].counters[0]
	}
}

// findFirstBlock is searchShow for all sections of one class. Without a block it returns nil, and class.root then
// describes the counters.
func (m *Machine) findFirstBlock(class *indexedClass, quantity uint8) (*classCounter, uint32) {
	tree, unsweptSecond := &class.trees[orderingByRank], m.getUnsweptSecond()
	if isAtOrBefore(class.root.earliestExpiry, unsweptSecond) && class.resetSecond != m.now {
		class.resetFirstLeaves()
		class.resetSecond = m.now
	}
	for counter := class.getFirstCounter(quantity); ; {
		m.refreshCounter(counter)
		if firstSeat, isFound := counter.section.findBlock(counter, quantity); isFound {
			return counter, firstSeat
		}
		if m.lacksBlock(&class.root, quantity) {
			return nil, 0
		}
		node, leafCount := 1, len(tree.nodes)/2
		for node < leafCount {
			left := &tree.nodes[2*node]
			isUnswept := isAtOrBefore(left.earliestExpiry, unsweptSecond)
			node = 2*node + int(toBit(left.blockBound < quantity)&^toBit(isUnswept))
		}
		if counter = tree.counters[node-leafCount]; quantity <= maxHintedQuantity {
			class.firstLeaves[quantity-1], class.firstCounters[quantity-1] = uint16(node-leafCount), counter
		}
	}
}
