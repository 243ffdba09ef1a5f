package inventory

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

// seatIndex has the counters of each section by class (class_counters.go), and trees over them for each show
// (show_trees.go). It is derived from the slots on first use and is in no checkpoint, so it differs between replicas.
// Therefore it only answers exact questions: it writes no table and charges no scan work.
// See journal/2220-best-available-in-a-show.md.
type seatIndex struct {
	sections   []*indexedSection // By section index. An element is nil until it is needed.
	shows      []*indexedShow    // By show index, likewise.
	names      []*indexedNames   // By show index, likewise.
	classCache classCache
	// arena has the sections, the classes, their trees and the slots of classCache. It is nil until it is needed.
	arena         *arraystore.Arena
	discardedSize int         // The bytes of arena that are no longer in use.
	partBuffer    []classPart // See buildIndexedSection.
	// deferred is a change that the counters lack. It has seats only if isDeferring.
	deferred    groupChange
	isDeferring bool
	// What the current chain has changed, for rollBackChain.
	changedGroups   []sectionGroup
	changedSections []sectionOfShow
}

type sectionGroup struct{ sectionIndex, group uint32 }

// groupChange is a write of expiry to some slots of a group.
type groupChange struct {
	sectionGroup
	seatBits uint64
	expiry   uint32
}

type sectionOfShow struct{ sectionIndex, showIndex uint32 }

// allocateSlice returns zero elements that are valid until resetSeatIndex. They may point only to other such elements,
// or to what the Machine keeps alive.
func allocateSlice[T any](index *seatIndex, count int) []T {
	if index.arena == nil {
		index.arena = new(arraystore.Arena)
	}
	return arraystore.AllocateSlice[T](index.arena, count)
}

func (index *seatIndex) getUsedSize() int {
	if index.arena == nil {
		return 0
	}
	return index.arena.GetUsedSize()
}

// maxDiscardedSize is the size in bytes up to which a small seatIndex keeps discarded memory.
const maxDiscardedSize = 16 << 20

// freeDiscardedIndexes starts a new seatIndex once that costs less than building the discarded parts has. It runs
// between events.
func (m *Machine) freeDiscardedIndexes() {
	if index := &m.seatIndex; index.discardedSize > max(maxDiscardedSize, index.getUsedSize()/2) {
		m.resetSeatIndex()
	}
}

// resetSeatIndex also drops the hints of the prefetcher, which point into the arena.
func (m *Machine) resetSeatIndex() {
	index := &m.seatIndex
	if index.arena != nil {
		index.arena.Free()
	}
	*index = seatIndex{changedGroups: index.changedGroups, changedSections: index.changedSections}
	m.prefetcher.predictionHints = predictionHints{}
}

// getOptional returns elements[index], or nil beyond the end.
func getOptional[T any](elements []*T, index uint32) *T {
	if int(index) >= len(elements) {
		return nil
	}
	return elements[index]
}

// setOptional returns elements with this element, and enough nil elements before it.
func setOptional[T any](elements []*T, index uint32, element *T) []*T {
	if missingCount := int(index) + 1 - len(elements); missingCount > 0 {
		elements = append(elements, make([]*T, missingCount)...)
	}
	elements[index] = element
	return elements
}

// discardIndexedShow follows a change of the show's names, of a ranking or of a pool's class.
func (m *Machine) discardIndexedShow(showIndex uint32) { m.discardIndexes(sectionOfShow{0, showIndex}) }

// discardIndexedSection accompanies the creation or the removal of a section, and a change of its capacity, its classes
// or its gaps.
func (m *Machine) discardIndexedSection(sectionIndex uint32) {
	m.discardIndexes(sectionOfShow{sectionIndex, m.sections.get(sectionIndex).Show})
}

func (m *Machine) discardIndexes(changed sectionOfShow) {
	index := &m.seatIndex
	index.classCache.invalidateShow(changed.showIndex)
	if indexed := getOptional(index.sections, changed.sectionIndex); indexed != nil {
		index.discardedSize += indexed.size
		index.sections[changed.sectionIndex] = nil
	}
	if getOptional(index.names, changed.showIndex) != nil {
		index.names[changed.showIndex] = nil
	}
	if show := getOptional(index.shows, changed.showIndex); show != nil {
		clear(show.classes) // The counters of the other sections still refer to them.
		index.discardedSize += show.size
		index.shows[changed.showIndex] = nil
	}
	if m.undo.isActive && !slices.Contains(index.changedSections, changed) {
		index.changedSections = append(index.changedSections, changed)
	}
}

// indexSeats follows each write of expiry to the slots of 1 to 64 seats.
func (m *Machine) indexSeats(sectionIndex, firstSeat, count, expiry uint32) {
	if !m.undo.isActive && getOptional(m.seatIndex.sections, sectionIndex) == nil {
		return
	}
	lowBits, highBits := splitSeatBits(firstSeat, count)
	m.indexGroup(sectionGroup{sectionIndex, firstSeat / groupSize}, lowBits, expiry)
	if highBits != 0 {
		m.indexGroup(sectionGroup{sectionIndex, firstSeat/groupSize + 1}, highBits, expiry)
	}
}

// indexGroup is indexSeats for the seatBits of one group.
func (m *Machine) indexGroup(changed sectionGroup, seatBits uint64, expiry uint32) {
	switch deferred := &m.seatIndex.deferred; {
	case !m.seatIndex.isDeferring:
		m.updateIndexedGroup(changed, seatBits, expiry)
	case deferred.sectionGroup == changed && deferred.expiry == expiry:
		deferred.seatBits |= seatBits
	default:
		m.applyDeferredChange()
		deferred.sectionGroup, deferred.seatBits, deferred.expiry = changed, seatBits, expiry
	}
}

// deferIndexing lets indexSeats combine the changes of consecutive seats. Nothing may read the seatIndex until
// resumeIndexing.
func (m *Machine) deferIndexing() { m.seatIndex.isDeferring = true }

func (m *Machine) resumeIndexing() {
	m.applyDeferredChange()
	m.seatIndex.isDeferring = false
}

func (m *Machine) applyDeferredChange() {
	if deferred := &m.seatIndex.deferred; deferred.seatBits != 0 {
		m.updateIndexedGroup(deferred.sectionGroup, deferred.seatBits, deferred.expiry)
		deferred.seatBits = 0
	}
}

func (m *Machine) updateIndexedGroup(changed sectionGroup, seatBits uint64, expiry uint32) {
	m.writes.AddKey(getCountersKey(changed.sectionIndex))
	index := &m.seatIndex
	if count := len(index.changedGroups); m.undo.isActive && (count == 0 || index.changedGroups[count-1] != changed) {
		index.changedGroups = append(index.changedGroups, changed)
	}
	indexed := getOptional(index.sections, changed.sectionIndex)
	if indexed == nil || int(changed.group) >= len(indexed.groups) { // A removed seat may have an expired hold.
		return
	}
	states := indexed.groups[changed.group].getStates()
	states.free, states.sold, states.blocked = states.free&^seatBits, states.sold&^seatBits, states.blocked&^seatBits
	states.addSeats(seatBits, expiry, m.now)
	indexed.setSeatStates(changed.group, states)
}

// rollBackChain restores the tables, and then the seatIndex from them.
func (m *Machine) rollBackChain() {
	m.undo.rollBack()
	for _, changed := range m.seatIndex.changedSections {
		m.discardIndexes(changed)
	}
	for _, changed := range m.seatIndex.changedGroups {
		indexed := getOptional(m.seatIndex.sections, changed.sectionIndex)
		if indexed != nil && int(changed.group) < len(indexed.groups) {
			indexed.setSeatStates(changed.group, m.readGroupStates(changed))
		}
	}
}

func (m *Machine) resetUndoLog() {
	m.undo.reset()
	index := &m.seatIndex
	index.changedGroups, index.changedSections = index.changedGroups[:0], index.changedSections[:0]
}

// getUnsweptSecond returns the time up to which holds may have expired without a call of indexSeats, or 0.
func (m *Machine) getUnsweptSecond() uint32 { return m.now & -toBit(m.isSweepDue()) }
