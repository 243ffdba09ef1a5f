package inventory

import (
	"math"
	"math/bits"
	"slices"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/reservation"
)

// ordering is an order of a show's sections in which one kind of selection is contiguous.
type ordering uint8

const (
	orderingByRank ordering = iota
	orderingByID
	orderingByGroup
	orderingCount
)

const positionBitCount = 16

// sectionSelection has the sections whose key in ordering is from firstKey to lastKey. The zero value has all.
type sectionSelection struct {
	ordering          ordering
	firstKey, lastKey uint64
	groupHash         uint64 // resolveSelection converts it to the keys.
}

// findRange returns the range of the selected keys among the sorted keys.
func (s *sectionSelection) findRange(keys []uint64) (first, end int) {
	if s.ordering == orderingByRank {
		return 0, len(keys)
	}
	first, _ = slices.BinarySearch(keys, s.firstKey)
	end, _ = slices.BinarySearch(keys, s.lastKey+1)
	return first, end
}

// indexedShow is the part of the seatIndex for one show.
type indexedShow struct {
	classes []indexedClass
	// classNumbers has 1 + the index into classes, or 0, for each getClassKey up to the highest of the show.
	classNumbers []uint16
	// sectionKeys has the keys of each seated section, best first. An index into it is a section's position.
	sectionKeys [][orderingCount]uint64
	orders      [orderingCount]sectionOrder // Each is empty until it is needed.
	groupKeys   map[uint64]uint64           // By sectionRanking.GroupHash. No section has key 0.
	pools       indexedPools
	size        int // The bytes of seatIndex.arena that the classes and their trees use.
}

// indexedClass has the counters of a show that have one code.
type indexedClass struct {
	// root is a copy of that of the tree of orderingByRank. Without that tree, it rejects nothing.
	root counterSummary
	// In that tree, no leaf before firstLeaves[q-1] has a block of q seats. That includes the seats of unswept holds
	// only in resetSecond.
	firstLeaves [maxHintedQuantity]uint16
	resetSecond uint32
	// hasPools says that a pool has the class, so that the seated sections alone cannot reject a search.
	hasPools      bool
	writes        *packlog.WriteSet
	firstCounters [maxHintedQuantity]*classCounter // Those of firstLeaves.
	trees         [orderingCount]counterTree       // Each has no nodes until it is needed.
	members       []classMember                    // In ascending order of position.
	_             [32]byte                         // Each element of indexedShow.classes starts at a cache line.
}

type classMember struct {
	counter  *classCounter
	position uint16
}

// counterTree is a complete binary tree. Its root is node 1, and the second half of nodes are its leaves.
type counterTree struct {
	nodes    []counterSummary
	counters []*classCounter // By leaf.
	keys     []uint64        // By leaf.
}

// counterSummary describes a set of counters well enough to reject a search of all of them.
type counterSummary struct {
	// heldQuantities has bit q-1 if a counter has fewer than q free seats, but at least q unsold ones.
	heldQuantities uint64
	earliestExpiry uint32
	seatMaximums
	firstPosition uint16 // The minimum.
}

// seatMaximums counts at most reservation.MaxQuantity seats. It is a type of its own, because the compiler keeps only a
// struct of at most four fields in registers.
type seatMaximums struct{ blockBound, freeCount uint8 }

func (counter *classCounter) getSummary(position uint16) counterSummary {
	freeCount := counter.getFreeCount()
	return counterSummary{
		heldQuantities: (1<<counter.getUnsoldCount() - 1) &^ (1<<freeCount - 1),
		earliestExpiry: counter.earliestExpiry,
		seatMaximums:   seatMaximums{getSmaller(counter.blockBound, freeCount), freeCount},
		firstPosition:  position,
	}
}

func mergeSummaries(first, second counterSummary) counterSummary {
	return counterSummary{
		heldQuantities: first.heldQuantities | second.heldQuantities,
		earliestExpiry: getEarlier(first.earliestExpiry, second.earliestExpiry),
		seatMaximums: seatMaximums{
			getLarger(first.blockBound, second.blockBound), getLarger(first.freeCount, second.freeCount),
		},
		firstPosition: min(first.firstPosition, second.firstPosition),
	}
}

// getLarger and getSmaller have no branch. The compiler has no conditional move for bytes.
func getLarger(first, second uint8) uint8  { return uint8(max(uint32(first), uint32(second))) }
func getSmaller(first, second uint8) uint8 { return uint8(min(uint32(first), uint32(second))) }

// differsFrom ignores firstPosition, which is constant.
func (summary *counterSummary) differsFrom(other counterSummary) bool {
	return (summary.heldQuantities^other.heldQuantities)|uint64(summary.earliestExpiry^other.earliestExpiry)|
		uint64((summary.blockBound^other.blockBound)|(summary.freeCount^other.freeCount)) != 0
}

// getRejection returns the status of a search for quantity seats that has failed in each counter.
func (summary *counterSummary) getRejection(quantity uint8) reservation.Status {
	return rejections[summary.heldQuantities>>((quantity-1)%64)&1][toBit(summary.freeCount >= quantity)]
}

// rejections is indexed by whether held seats, and whether free seats, would suffice. Neither is predictable.
var rejections = [2][2]reservation.Status{
	{reservation.StatusSoldOut, reservation.StatusNoAdjacentSeats},
	{reservation.StatusTemporarilyHeld, reservation.StatusTemporarilyHeld},
}

// updateTrees follows each change of the counter.
func (counter *classCounter) updateTrees() {
	for mask := counter.treeMask; mask != 0; mask &= mask - 1 {
		ordering := ordering(bits.TrailingZeros8(mask))
		nodes := counter.class.trees[ordering].nodes
		if nodes == nil {
			continue
		}
		node := len(nodes)/2 + int(counter.leaves[ordering])
		summary := counter.getSummary(nodes[node].firstPosition)
		for ; node > 1 && nodes[node].differsFrom(summary); node /= 2 {
			nodes[node] = summary
			summary = mergeSummaries(summary, nodes[node^1])
		}
		if node != 1 || !nodes[1].differsFrom(summary) {
			continue
		}
		if nodes[1] = summary; ordering == orderingByRank {
			counter.class.root = summary
			counter.class.writes.AddKey(counter.class.getKey())
		}
	}
}

// getIndexedShow indexes a show and its seated sections, unless it is indexed.
func (m *Machine) getIndexedShow(showIndex uint32) *indexedShow {
	if indexed := getOptional(m.seatIndex.shows, showIndex); indexed != nil {
		return indexed
	}
	indexed := m.buildIndexedShow(showIndex)
	indexed.setWriteSet(m.writes)
	m.seatIndex.shows = setOptional(m.seatIndex.shows, showIndex, indexed)
	return indexed
}

func (m *Machine) buildIndexedShow(showIndex uint32) *indexedShow {
	rankedIDs := make([]uint64, 0, m.shows.entries.get(showIndex).SectionCount)
	for sectionIndex := range m.iterateSections(showIndex) {
		if s := m.sections.get(sectionIndex); !s.IsPool {
			rankedIDs = append(rankedIDs, makeKey(m.sectionRankings.get(sectionIndex).Rank-1, uint32(s.Key)))
		}
	}
	slices.Sort(rankedIDs) // The subtraction has made rank 0 the highest value.
	indexed := &indexedShow{sectionKeys: make([][orderingCount]uint64, len(rankedIDs)), groupKeys: map[uint64]uint64{}}
	indexed.pools = m.buildIndexedPools(showIndex)
	var members [][]classMember // By class.
	for position, rankedID := range rankedIDs {
		sectionIndex := m.findSectionIndex(showIndex, uint32(rankedID))
		groupHash := m.sectionRankings.get(sectionIndex).GroupHash
		if indexed.groupKeys[groupHash] == 0 {
			indexed.groupKeys[groupHash] = uint64(position + 1)
		}
		indexed.sectionKeys[position] = [orderingCount]uint64{
			orderingByID: uint64(uint32(rankedID)), orderingByGroup: indexed.groupKeys[groupHash],
		}
		counters := m.getIndexedSection(sectionIndex).getCounters()
		for index := range counters {
			members = indexed.addMember(members, classMember{&counters[index], uint16(position)})
		}
	}
	indexed.createClasses(&m.seatIndex, members)
	return indexed
}

// getClassKey moves the price level to the low bits, so that the usual classes have small keys.
func getClassKey(code reservation.ClassCode) int {
	kind := 2*code.GetAllocationNumber() + uint32(code/reservation.ClassAccessible)
	return int(kind*(reservation.MaxPriceLevelCount+1) + code.GetPriceLevelNumber())
}

// addMember returns the members of each class with this one.
func (indexed *indexedShow) addMember(members [][]classMember, member classMember) [][]classMember {
	key := getClassKey(member.counter.code)
	indexed.classNumbers = append(indexed.classNumbers, make([]uint16, max(0, key+1-len(indexed.classNumbers)))...)
	if indexed.classNumbers[key] == 0 {
		members = append(members, nil)
		indexed.classNumbers[key] = uint16(len(members))
	}
	index := indexed.classNumbers[key] - 1
	members[index] = append(members[index], member)
	return members
}

func (indexed *indexedShow) createClasses(index *seatIndex, members [][]classMember) {
	initialSize := index.getUsedSize()
	indexed.classes = allocateSlice[indexedClass](index, len(members))
	for classIndex, classMembers := range members {
		class, code := &indexed.classes[classIndex], classMembers[0].counter.code
		class.root.blockBound = reservation.MaxQuantity
		class.hasPools = indexed.pools.hasClass(code, 1<<code.GetPriceLevelNumber())
		class.members = allocateSlice[classMember](index, len(classMembers))
		copy(class.members, classMembers)
		for _, member := range classMembers {
			member.counter.class, member.counter.treeMask = class, 0
		}
	}
	indexed.size = index.getUsedSize() - initialSize
}

// resolveSelection sets the keys of a group, and reports whether selection has a seated section.
func (indexed *indexedShow) resolveSelection(selection *sectionSelection) bool {
	if selection.ordering == orderingByRank {
		return len(indexed.sectionKeys) != 0
	}
	if selection.ordering == orderingByGroup {
		key := indexed.groupKeys[selection.groupHash]
		selection.firstKey, selection.lastKey = key, key
	}
	first, end := selection.findRange(indexed.getOrder(selection.ordering).keys)
	return first < end
}

// sectionOrder has the seated sections of a show in ascending order of key, then of position.
type sectionOrder struct {
	keys      []uint64
	positions []uint16
}

func (indexed *indexedShow) getOrder(ordering ordering) *sectionOrder {
	order, count := &indexed.orders[ordering], len(indexed.sectionKeys)
	if order.keys != nil {
		return order
	}
	order.keys, order.positions = make([]uint64, count), make([]uint16, count)
	// A sort of integers is several times as fast as one with a comparison function.
	for position := range count {
		order.keys[position] = indexed.sectionKeys[position][ordering]<<positionBitCount | uint64(position)
	}
	slices.Sort(order.keys)
	for index, key := range order.keys {
		order.keys[index], order.positions[index] = key>>positionBitCount, uint16(key)
	}
	return order
}

// findClass returns nil if code selects no seat of the show.
func (indexed *indexedShow) findClass(code reservation.ClassCode) *indexedClass {
	key := getClassKey(code)
	if key >= len(indexed.classNumbers) || indexed.classNumbers[key] == 0 {
		return nil
	}
	return &indexed.classes[indexed.classNumbers[key]-1]
}

func (indexed *indexedShow) getTree(index *seatIndex, class *indexedClass, ordering ordering) *counterTree {
	if class.trees[ordering].nodes == nil {
		initialSize := index.getUsedSize()
		class.trees[ordering] = indexed.buildTree(index, class.members, ordering)
		indexed.size += index.getUsedSize() - initialSize
		if ordering == orderingByRank {
			class.root = class.trees[ordering].nodes[1]
			class.resetFirstLeaves()
		}
	}
	return &class.trees[ordering]
}

func (indexed *indexedShow) buildTree(index *seatIndex, members []classMember, ordering ordering) counterTree {
	if ordering != orderingByRank {
		counters := make([]*classCounter, len(indexed.sectionKeys)) // By position.
		for _, member := range members {
			counters[member.position] = member.counter
		}
		members = make([]classMember, 0, len(members))
		for _, position := range indexed.getOrder(ordering).positions {
			if counters[position] != nil {
				members = append(members, classMember{counters[position], position})
			}
		}
	}
	leafCount := 1 << bits.Len(uint(len(members)-1))
	tree := counterTree{
		nodes:    allocateSlice[counterSummary](index, 2*leafCount),
		counters: allocateSlice[*classCounter](index, len(members)), keys: allocateSlice[uint64](index, len(members)),
	}
	for leaf := len(members); leaf < leafCount; leaf++ {
		tree.nodes[leafCount+leaf].firstPosition = math.MaxUint16
	}
	for leaf, member := range members {
		member.counter.ensureBounds()
		member.counter.leaves[ordering] = uint16(leaf)
		member.counter.treeMask |= 1 << ordering
		tree.nodes[leafCount+leaf] = member.counter.getSummary(member.position)
		tree.counters[leaf], tree.keys[leaf] = member.counter, indexed.sectionKeys[member.position][ordering]
	}
	for node := leafCount - 1; node != 0; node-- {
		tree.nodes[node] = mergeSummaries(tree.nodes[2*node], tree.nodes[2*node+1])
	}
	return tree
}
