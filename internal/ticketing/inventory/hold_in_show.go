package inventory

import (
	"math/bits"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

// A hold in a show chooses a section, and is then a best available hold of an exclusive order line there. So the rules
// of retries, ended holds and limits see only that event.

// ruleSeatIndex counts and searches a seated section with classes in the seatIndex, which changes the scan work.
const ruleSeatIndex = rule(wire.RulesVersion4)

func (m *Machine) usesSeatIndex(s *section) bool {
	return s.HasClasses && !s.IsPool && m.hasRule(ruleSeatIndex)
}

// holdInShow is executeSale for reservation.OperationHoldInShow, with a valid quantity and reservation ID.
func (m *Machine) holdInShow(event *reservation.Event, result *reservation.Result) reservation.Status {
	showIndex := m.findShow(event.Show)
	if showIndex == 0 {
		return reservation.StatusShowNotFound
	}
	hold := m.makeSectionHold(event)
	if m.HasUnsettledGap() && m.needsSuspendedHold(hold) {
		return reservation.StatusHoldSuspended
	}
	var search showSearch
	status := m.parseShowSearch(&search, event, showIndex)
	if status == reservation.StatusOK {
		status = m.holdInBestSection(hold, result, showIndex, &search)
	}
	if !status.IsSuccess() {
		return m.recognizeEndedSale(hold, &section{Show: showIndex}, status)
	}
	result.SetSection(hold.Section)
	return status
}

// makeSectionHold returns the best available hold of a hold in a show, without its section.
func (m *Machine) makeSectionHold(event *reservation.Event) *reservation.Event {
	hold := &m.sectionHold
	*hold = *event
	hold.Operation, hold.Flags = reservation.OperationHoldBestAvailable, event.Flags|reservation.FlagExclusiveLine
	return hold
}

// parseSectionSelection also validates the other arguments of a hold in a show that need no state.
func parseSectionSelection(event *reservation.Event) (selection sectionSelection, status reservation.Status) {
	if first, last, isSet := event.GetSectionRange(); isSet {
		selection = sectionSelection{ordering: orderingByID, firstKey: uint64(first), lastKey: uint64(last)}
	} else if hash, isSet := event.GetSectionGroupHash(); isSet {
		selection = sectionSelection{ordering: orderingByGroup, groupHash: hash}
	}
	levelDigest, hasLevels := event.GetPriceLevelDigest()
	switch {
	case event.Seat > reservation.MaxLineIndex, hasLevels && levelDigest.IsZero(),
		event.Section&^reservation.SearchPriceLevels > reservation.SearchSectionGroup,
		selection.ordering == orderingByGroup && selection.groupHash == 0, selection.firstKey > selection.lastKey:
		return selection, reservation.StatusInvalidValue
	case event.TimeoutSeconds > reservation.MaxTimeoutSeconds:
		return selection, reservation.StatusInvalidTimeout
	}
	return selection, reservation.StatusOK
}

// parseShowSearch validates the event, and sets the arguments of the zero search.
func (m *Machine) parseShowSearch(
	search *showSearch, event *reservation.Event, showIndex uint32,
) (status reservation.Status) {
	if search.selection, status = parseSectionSelection(event); status != reservation.StatusOK {
		return status
	}
	class, levels, exists := m.findSearchClasses(showIndex, event)
	if !exists {
		return reservation.StatusClassNotFound
	}
	search.class, search.levels, search.quantity = class, levels, uint8(event.Quantity)
	return reservation.StatusOK
}

// findSearchClasses returns showSearch.class and showSearch.levels, or false if the show lacks one of the names.
func (m *Machine) findSearchClasses(showIndex uint32, event *reservation.Event) (reservation.ClassCode, uint64, bool) {
	code, exists := m.findClassCode(showIndex, event.GetClass())
	levels := uint64(1) << code.GetPriceLevelNumber()
	if levelDigest, hasLevels := event.GetPriceLevelDigest(); exists && hasLevels {
		levels, exists = m.getIndexedNames(showIndex).findPriceLevels(levelDigest)
	}
	return code &^ reservation.ClassPriceLevelMask, levels, exists
}

// selectCounterSeats returns the filter for the seats of the classCounter with code.
func selectCounterSeats(code reservation.ClassCode) classFilter {
	filter := classFilter{code, reservation.ClassAllocationMask | reservation.ClassAccessible}
	if code.GetPriceLevelNumber() != 0 {
		filter.mask |= reservation.ClassPriceLevelMask
	}
	return filter
}

// holdInBestSection is holdBestAvailable for a whole show. It sets hold.Section.
func (m *Machine) holdInBestSection(
	hold *reservation.Event, result *reservation.Result, showIndex uint32, search *showSearch,
) reservation.Status {
	if ticketIndex := m.findOldestLineTicket(hold, showIndex); ticketIndex != 0 {
		return m.answerRepeatedSearch(hold, result, ticketIndex, search)
	}
	if status := m.admitNewHold(hold); status != reservation.StatusOK {
		return status
	}
	if hold.TimeoutSeconds > m.getHoldLimit(m.shows.entries.get(showIndex)) {
		return reservation.StatusInvalidTimeout
	}
	// The sale state precedes the selection, so the holds during an import do not index its show again and again.
	order := holdOrder{origin: uint16(hold.Seat + 1), allocation: search.class.GetAllocationNumber()}
	if status := m.getSaleStatus(showIndex, order.allocation); status != reservation.StatusOK {
		return status
	}
	indexed := m.getIndexedShow(showIndex)
	if !indexed.resolveSelection(&search.selection) && len(m.selectPools(indexed, &search.selection)) == 0 {
		return reservation.StatusSectionNotFound
	}
	m.searchShow(indexed, search)
	if search.counter == nil {
		return m.holdInPools(hold, result, indexed, search)
	}
	firstSeat, status := m.chooseCandidate(hold, indexed, search)
	if status != reservation.StatusOK {
		return status
	}
	return m.createHolds(hold, result, m.sections.get(m.lastSection), firstSeat, &order)
}

// enterSection makes hold an event of a section, and sets m.lastSection.
func (m *Machine) enterSection(hold *reservation.Event, sectionIndex uint32) *section {
	s := m.sections.get(sectionIndex)
	m.lastSection, hold.Section = sectionIndex, uint32(s.Key)
	return s
}

// chooseCandidate continues a successful search while its candidate has only seats that avoidEarlierSeats excludes. If
// that is true of all, it returns the outcome of the first. If a section's best block has such a seat, the section's
// price levels are compared again by their remaining blocks. It enters the section of its result.
func (m *Machine) chooseCandidate(
	hold *reservation.Event, indexed *indexedShow, search *showSearch,
) (chosenSeat uint32, chosenStatus reservation.Status) {
	var chosenSection, previousSection uint32
	hasAvoidedBlock, comparesLevels := false, m.hasRule(ruleLevelsBySeat) && bits.OnesCount64(search.levels) > 1
	for ; search.counter != nil; m.searchShow(indexed, search) {
		sectionIndex := search.counter.sectionIndex
		if hasAvoidedBlock && sectionIndex != chosenSection {
			break
		}
		if chosenStatus != 0 && m.work.scanWork >= m.work.scanWorkLimit {
			return 0, reservation.StatusWorkLimitExceeded
		}
		s := m.enterSection(hold, sectionIndex)
		m.work.scanWork += getIndexedSearchWork(s)
		filter := selectCounterSeats(search.counter.code)
		seat, status, isAvoided := m.avoidEarlierSeats(hold, s, search.firstSeat, filter)
		isSectionBest := sectionIndex != previousSection && seat == search.firstSeat
		if isAvoided && (isSectionBest || !comparesLevels) {
			return seat, status
		}
		if chosenStatus == 0 || isAvoided && (!hasAvoidedBlock || seat < chosenSeat) {
			chosenSection, chosenSeat, chosenStatus, hasAvoidedBlock = sectionIndex, seat, status, isAvoided
		}
		previousSection, search.firstCandidate = sectionIndex, search.candidate+1
	}
	m.enterSection(hold, chosenSection)
	return chosenSeat, chosenStatus
}

// getIndexedSearchWork returns the scan work of a successful indexedSection.findBlock.
func getIndexedSearchWork(s *section) int64 { return int64(s.Capacity / groupSize) }

// findIndexedSeats is findBestSeats for a section that usesSeatIndex.
func (m *Machine) findIndexedSeats(s *section, quantity uint8, filter classFilter) (uint32, reservation.Status) {
	indexed := m.getIndexedSection(m.lastSection)
	counter := indexed.findCounter(filter.code)
	if counter == nil {
		return 0, reservation.StatusSoldOut
	}
	m.refreshCounter(counter)
	firstSeat, isFound := indexed.findBlock(counter, quantity)
	if !isFound {
		summary := counter.getSummary(0)
		return 0, summary.getRejection(quantity)
	}
	m.work.scanWork += getIndexedSearchWork(s)
	return firstSeat, reservation.StatusOK
}

// findOldestLineTicket returns the oldest held or sold ticket of the hold's order line in a show, or 0.
func (m *Machine) findOldestLineTicket(hold *reservation.Event, showIndex uint32) (oldestIndex uint32) {
	for index := m.getFirstTicket(m.findReservation(&hold.ReservationID)); index != 0; index = m.getNextTicket(index) {
		t := m.tickets.get(index)
		if uint32(t.getLine()) == hold.Seat+1 && t.Expiry > m.now && m.sections.get(t.Section).Show == showIndex {
			oldestIndex = index
		}
	}
	return oldestIndex
}

// answerRepeatedSearch is answerRepeatedHold in the section of a ticket of the hold's order line.
func (m *Machine) answerRepeatedSearch(
	hold *reservation.Event, result *reservation.Result, ticketIndex uint32, search *showSearch,
) reservation.Status {
	m.enterSection(hold, m.tickets.get(ticketIndex).Section)
	tickets, _ := m.selectOrderLine(hold)
	code, selection := search.class, &search.selection
	if search.levels != 1 {
		code |= m.getTicketClass(ticketIndex) & reservation.ClassPriceLevelMask
	}
	if search.levels>>code.GetPriceLevelNumber()&1 == 0 || selection.ordering == orderingByID &&
		(uint64(hold.Section) < selection.firstKey || uint64(hold.Section) > selection.lastKey) {
		tickets = nil
	}
	if selection.ordering == orderingByGroup && !m.hasBeenInGroup(ticketIndex, selection.groupHash) {
		// StatusRepeated would be false for a search in another group, and a conflict for a retry.
		if (m.mayPrecedeGroupFilters(ticketIndex) || m.formerGroups.get(m.lastSection).IsIncomplete) &&
			m.compareRepeatedHold(hold, tickets, selectCounterSeats(code)) == reservation.StatusOK {
			return reservation.StatusOperationIDRequired
		}
		tickets = nil
	}
	return m.answerRepeatedHold(hold, result, tickets, selectCounterSeats(code))
}
