package inventory

import (
	"unsafe"

	"github.com/palomar-seats/packlog/internal/platform/prefetch"
	"github.com/palomar-seats/packlog/reservation"
)

// This file has the prefetcher's steps for the events that name a section.

// seatUse says which tables an event needs after its section.
type seatUse uint8

const (
	seatsUpdated seatUse = iota
	seatsLookedUp
	seatsHeld
	seatsCounted
	seatsSearched
	seatUseCount
)

var seatUses = [256]seatUse{
	reservation.OperationLookup: seatsLookedUp, reservation.OperationHold: seatsHeld,
	reservation.OperationLookupAvailability: seatsCounted, reservation.OperationHoldBestAvailable: seatsSearched,
}

// seatHint is a range of seats.
type seatHint struct {
	// index is in the table after which its list is named.
	index, firstSeat, seatCount uint32
	eventOffset                 uint32
}

// showHint has the index of a show.
type showHint struct {
	seatHint
	section uint32
	use     seatUse
}

type seatHints struct {
	shows                    hintList[showHint]
	seatEvents               hintList[uint32] // See ownedEvents.
	sectionIndexes, sections [seatUseCount]hintList[seatHint]
	slots                    [seatsCounted]hintList[seatHint]
	lookedUpTickets          hintList[uint32]
}

func (m *Machine) prefetchShows() {
	p := m.prefetcher
	for _, offset := range p.seatEvents.takeAll() {
		event := viewEventPrefix(p.commands[offset:])
		showIndex := *m.getLastShow(event.show)
		m.prefetchShow(showIndex)
		p.shows.add(showHint{
			seatHint{showIndex, event.seat, min(uint32(event.quantity), maxPrefetchedSeatCount), offset},
			event.section, seatUses[event.operation],
		})
	}
	if !p.hasManyShows {
		m.prefetchSectionIndexes()
	}
}

// prefetchShow loads what the checks of a hold read of a show.
func (m *Machine) prefetchShow(showIndex uint32) {
	if p := m.prefetcher; p.hasManyShows {
		p.queue.Add(m.shows.entries.getAddress(showIndex))
		p.queue.Add(m.saleSettings.getAddress(showIndex))
		p.queue.Add(m.tombstoneCounts.getAddress(showIndex))
	}
}

func (m *Machine) prefetchSectionIndexes() {
	p := m.prefetcher
	for _, hint := range p.shows.takeAll() {
		show := m.shows.entries.get(hint.index)
		hint.index = show.FirstSectionIndex + hint.section
		p.queue.Add(m.sectionIndexes.getAddress(hint.index))
		p.sectionIndexes[hint.use%seatUseCount].addIf(hint.section < show.SectionIndexCount, hint.seatHint)
	}
}

func (m *Machine) advanceSeatSteps() {
	p := m.prefetcher
	var previous uint32
	for _, index := range p.lookedUpTickets.takeAll() {
		reservationIndex := m.tickets.get(index).Reservation
		address, isNew := m.reservations.entries.getAddress(reservationIndex), reservationIndex != previous
		p.queue.AddIf(isNew, address)
		p.queue.AddIf(isNew, address+unsafe.Sizeof(reservation.ID{})-1)
		previous = reservationIndex
	}
	m.prefetchSeatTickets(&p.slots[seatsLookedUp], &p.lookedUpTickets)
	firstHint := p.endingTickets.count
	m.prefetchSeatTickets(&p.slots[seatsUpdated], &p.endingTickets)
	for hint := firstHint; hint < p.endingTickets.count && m.customers.getEntryCount() != 0; hint++ {
		p.queue.Add(m.customerLinks.getAddress(p.endingTickets.hints[hint]))
	}
	m.prefetchFreeSeats()
	for use := range seatsCounted {
		m.prefetchSlots(use)
	}
	for _, seats := range p.sections[seatsCounted].takeAll() {
		if indexed := getOptional(m.seatIndex.sections, seats.index); indexed != nil {
			indexed.queueCounters(&p.queue)
		}
	}
	for _, seats := range p.sections[seatsSearched].takeAll() {
		if indexed := getOptional(m.seatIndex.sections, seats.index); indexed != nil {
			indexed.queueCounters(&p.queue)
			p.searchedSections.add(seats)
		}
	}
	for use := range seatUseCount {
		for _, seats := range p.sectionIndexes[use].takeAll() {
			seats.index = *m.sectionIndexes.get(seats.index)
			m.prefetchSection(seats.index)
			// A free range of sectionIndexes has the values of its allocator.
			p.sections[use].addIf(int(seats.index) < len(m.sections.elements), seats)
		}
	}
	m.prefetchSectionIndexes()
}

func (m *Machine) prefetchSection(sectionIndex uint32) {
	m.prefetcher.queue.Add(m.sections.getAddress(sectionIndex))
	m.prefetcher.queue.AddIf(int(sectionIndex) < len(m.seatIndex.sections),
		prefetch.GetElementAddress(m.seatIndex.sections, sectionIndex))
}

// prefetchSlots leaves the index of the section in each hint.
func (m *Machine) prefetchSlots(use seatUse) {
	p := m.prefetcher
	for _, seats := range p.sections[use].takeAll() {
		s := m.sections.get(seats.index)
		if uint64(seats.firstSeat)+uint64(seats.seatCount) > uint64(s.SlotCount) {
			continue
		}
		seats.firstSeat += s.FirstSlot
		p.queue.Add(m.slots.getAddress(seats.firstSeat))
		p.queue.Add(m.slots.getAddress(seats.firstSeat + seats.seatCount - 1))
		if use != seatsLookedUp && s.HasTakenBits {
			p.queue.Add(m.slotGroups.getAddress(seats.firstSeat / groupSize))
		}
		if use == seatsHeld && s.HasClasses {
			m.classGroups.queueElement(&p.queue, seats.firstSeat/groupSize)
			p.queue.Add(m.classGroups.getAddress(seats.firstSeat/groupSize) + prefetch.LineSize/2)
		}
		if use != seatsHeld || len(m.seatIndex.sections) != 0 || m.customers.getEntryCount() != 0 {
			p.slots[use].add(seats)
		}
	}
}

func (m *Machine) prefetchSeatTickets(slots *hintList[seatHint], tickets *hintList[uint32]) {
	queue := &m.prefetcher.queue
	for _, seats := range slots.takeAll() {
		for _, seatSlot := range m.slots.getRange(seats.firstSeat, seats.seatCount) {
			queue.AddIf(seatSlot.Ticket != 0, m.tickets.getAddress(seatSlot.Ticket))
			tickets.addIf(seatSlot.Ticket != 0, seatSlot.Ticket)
		}
	}
}

// prefetchFreeSeats continues with the holds that name a free seat.
func (m *Machine) prefetchFreeSeats() {
	for _, seats := range m.prefetcher.slots[seatsHeld].takeAll() {
		if m.hasFreeSlot(m.slots.getRange(seats.firstSeat, seats.seatCount)) {
			s := m.sections.get(seats.index)
			m.prefetchCustomer(s.Show, seats.eventOffset)
			m.prefetchIndexedGroup(sectionGroup{seats.index, (seats.firstSeat - s.FirstSlot) / groupSize})
		}
	}
}
