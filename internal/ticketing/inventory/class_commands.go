package inventory

import (
	"math/bits"

	"github.com/palomar-seats/packlog/reservation"
)

// This file executes the commands that name a class (commands.go), which are most of a tour's requests. Each function
// reports false, and has changed nothing, if anything is unusual. The general path then gives the result, and both
// paths give the same results and the same state. See journal/3001-class-commands.md.

// acceptsSearch reports whether the settings of the show allow a commandSearch. It writes nothing.
func (m *Machine) acceptsSearch(event *reservation.Event, resolved *resolvedClass) bool {
	return event.TimeoutSeconds <= m.getHoldLimit(m.shows.entries.get(resolved.showIndex)) &&
		m.getSaleStatus(resolved.showIndex, resolved.code.GetAllocationNumber()) == reservation.StatusOK
}

// decidesSearch reports whether resolved.class has all the seats that event may take.
func (resolved *resolvedClass) decidesSearch(event *reservation.Event) bool {
	return resolved.class != nil && !resolved.class.hasPools && event.Section&^reservation.SearchPriceLevels == 0
}

// executeSearch executes a commandSearch whose reservation ID is new.
func (m *Machine) executeSearch(event *reservation.Event, result *reservation.Result) bool {
	if !m.hasRule(ruleSeatIndex) || m.work.scanWork >= m.work.scanWorkLimit || m.HasUnsettledGap() {
		return false
	}
	resolved := m.resolveClass(event)
	if resolved == nil || !m.acceptsSearch(event, resolved) || !m.isNewReservation(event, resolved.showIndex) {
		return false
	}
	quantity := uint8(event.Quantity)
	class := resolved.class
	if class != nil && event.Section&^reservation.SearchPriceLevels == 0 {
		var counter *classCounter
		var firstSeat uint32
		if !m.lacksBlock(&class.root, quantity) {
			counter, firstSeat = m.findFirstBlock(class, quantity)
		}
		switch {
		case counter != nil:
			m.finishSearch(event, result, counter, firstSeat)
		case class.hasPools:
			search := showSearch{class: resolved.code, levels: resolved.levels, quantity: quantity}
			search.rejected = class.root
			m.finishPoolSearch(event, result, m.getIndexedShow(resolved.showIndex), &search)
		default:
			*result = reservation.Result{}
			result.Status, result.Sequence = class.root.getRejection(quantity), m.sequence
		}
		return true
	}
	search := showSearch{class: resolved.code, levels: resolved.levels, quantity: quantity}
	search.selection, _ = parseSectionSelection(event)
	indexed := m.getIndexedShow(resolved.showIndex)
	if !indexed.resolveSelection(&search.selection) {
		return false
	}
	m.searchShow(indexed, &search)
	if search.selection.ordering == orderingByRank && bits.OnesCount64(resolved.levels) == 1 {
		resolved.class = indexed.findClass(resolved.getFirstCode())
	}
	if search.counter == nil {
		m.finishPoolSearch(event, result, indexed, &search)
	} else {
		m.finishSearch(event, result, search.counter, search.firstSeat)
	}
	return true
}

func (resolved *resolvedClass) getFirstCode() reservation.ClassCode {
	level := bits.TrailingZeros64(resolved.levels)
	return resolved.code | reservation.ClassCode(level<<reservation.ClassPriceLevelShift)
}

// finishSearch holds the block of counter from firstSeat.
func (m *Machine) finishSearch(
	event *reservation.Event, result *reservation.Result, counter *classCounter, firstSeat uint32,
) {
	*result = reservation.Result{}
	result.Sequence = m.sequence
	hold := m.makeSectionHold(event)
	s := m.enterSection(hold, counter.sectionIndex)
	m.slots.prefetch(s.FirstSlot + firstSeat)
	m.work.scanWork += getIndexedSearchWork(s)
	m.expireSearchedSlots(s.FirstSlot+firstSeat, uint32(event.Quantity))
	if result.Status = m.checkLimits(s, hold, 0, uint32(event.Quantity)); result.Status != reservation.StatusOK {
		m.describeFullTable(result)
		return
	}
	var order holdOrder
	order.origin, order.class = uint16(event.Seat+1), counter.code
	m.holdBlock(hold, result, 0, firstSeat, &order)
	result.SetSection(hold.Section)
}

// finishPoolSearch follows a search that has found no block.
func (m *Machine) finishPoolSearch(
	event *reservation.Event, result *reservation.Result, indexed *indexedShow, search *showSearch,
) {
	*result = reservation.Result{Sequence: m.sequence}
	hold := m.makeSectionHold(event)
	if result.Status = m.holdInPools(hold, result, indexed, search); result.Status == reservation.StatusOK {
		result.SetSection(hold.Section)
	}
	m.describeFullTable(result)
}

// executeCount executes a commandCount of a section that usesSeatIndex.
func (m *Machine) executeCount(event *reservation.Event, result *reservation.Result) bool {
	if !m.hasRule(ruleSeatIndex) || m.work.scanWork >= m.work.scanWorkLimit {
		return false
	}
	resolved := m.resolveClass(event)
	if resolved == nil {
		return false
	}
	m.lastSection = m.findSectionIndex(resolved.showIndex, event.Section)
	if !m.usesSeatIndex(m.sections.get(m.lastSection)) {
		return false
	}
	m.recordClassifiedSection()
	m.countIndexedSeats(result, resolved.getFirstCode())
	result.Status, result.Sequence = reservation.StatusOK, m.sequence
	return true
}
