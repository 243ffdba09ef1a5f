package inventory

import (
	"math/bits"

	"github.com/palomar-seats/packlog/internal/platform/prefetch"
	"github.com/palomar-seats/packlog/reservation"
)

// This file has the prefetcher's passes for events that name no seats. It predicts the section of each hold in a show
// that may succeed, and follows a whole reservation to its newest ticket. See journal/2231-apply-on-the-tour.md.

// maxPrefetchedPartCount bounds the lines that one event prefetches in a large section.
const maxPrefetchedPartCount = 24

// splitCount is the number of buckets that hashIndex.prefetchSplits covers.
const splitCount = 32

// predictedSearch is a descent in a tree of orderingByRank.
type predictedSearch struct {
	tree     *counterTree
	counter  *classCounter
	node     int
	owner    uint32
	quantity uint8
}

// announceSearch follows addPrefetchRun for a hold in a show. It predicts no search of a range or a group.
func (m *Machine) announceSearch(event *reservation.Event, run *prefetchRun) {
	indexed := getOptional(m.seatIndex.shows, run.showIndex)
	if indexed == nil || event.Section&^reservation.SearchPriceLevels != 0 || !isValidQuantity(event.Quantity) {
		return
	}
	class, levels, exists := m.findSearchClasses(run.showIndex, event)
	for ; exists && levels != 0; levels &= levels - 1 {
		key := getClassKey(class) + bits.TrailingZeros64(levels)
		if key >= len(indexed.roots) || indexed.roots[key].freeCount == 0 ||
			indexed.roots[key].blockBound < uint8(event.Quantity) {
			continue
		}
		m.prefetcher.searches = append(m.prefetcher.searches, predictedSearch{
			tree: &indexed.classes[indexed.classNumbers[key]-1].trees[orderingByRank], node: 1, owner: run.owner,
			quantity: uint8(event.Quantity),
		})
		return
	}
}

// predictCounters descends all trees by one level at a time, so that their cache misses overlap.
func (p *prefetcher) predictCounters() {
	for isDescending := true; isDescending; {
		isDescending = false
		for index := range p.searches {
			if search := &p.searches[index]; 2*search.node < len(search.tree.nodes) {
				left := 2 * search.node
				search.node, isDescending = left+int(toBit(search.tree.nodes[left].blockBound < search.quantity)), true
			}
		}
	}
	for index := range p.searches {
		search := &p.searches[index]
		search.counter = search.tree.counters[search.node-len(search.tree.nodes)/2]
		prefetch.LoadValue(search.counter)
	}
}

// announceSectionWrite prefetches the first lines of the seatIndex for a section whose seats will change.
func (m *Machine) announceSectionWrite(sectionIndex uint32) {
	if indexed := getOptional(m.seatIndex.sections, sectionIndex); indexed != nil {
		prefetch.LoadValue(indexed)
		m.prefetcher.writtenSections = append(m.prefetcher.writtenSections, indexed)
	}
}

// prefetchHoldSections follows predictCounters and prefetchSlots.
func (m *Machine) prefetchHoldSections() {
	p := &m.prefetcher
	for index := range p.searches {
		m.sections.prefetch(p.searches[index].counter.sectionIndex)
		m.announceSectionWrite(p.searches[index].counter.sectionIndex)
	}
	if len(m.seatIndex.sections) == 0 {
		return
	}
	_, sections := p.getRuns(runOfHolds)
	for index, sectionIndex := range sections {
		if m.slots.get(p.slots[runOfHolds][2*index]).Expiry <= m.now {
			m.announceSectionWrite(sectionIndex)
		}
	}
}

// prefetchWrittenSections follows announceSectionWrite.
func (p *prefetcher) prefetchWrittenSections() {
	for _, indexed := range p.writtenSections {
		if len(indexed.parts) <= maxPrefetchedPartCount {
			prefetch.LoadSlice(indexed.groups)
			prefetch.LoadSlice(indexed.parts)
			prefetch.LoadSlice(indexed.partIndexes)
		}
	}
}

// prefetchOrderReservations replaces the hashes of reservations by their indexes.
func (m *Machine) prefetchOrderReservations(orders []uint32) {
	for index, hash := range orders {
		orders[index] = m.reservations.findFirst(hash)
	}
	m.reservations.entries.prefetchAll(orders)
}

// prefetchOrderTickets replaces reservations by their newest tickets.
func (m *Machine) prefetchOrderTickets(orders []uint32) {
	for index, reservationIndex := range orders {
		orders[index] = m.reservations.entries.get(reservationIndex).FirstTicket
	}
	m.tickets.prefetchAll(orders)
	m.customerLinks.prefetchAll(orders)
	m.ticketClasses.prefetchAll(orders)
}

func (m *Machine) prefetchOrderSeats(tickets []uint32) {
	for _, index := range tickets {
		t := m.tickets.get(index)
		m.tickets.prefetch(t.Links.Next)
		m.sections.prefetch(t.Section)
		m.announceSectionWrite(t.Section)
		if t.IsCounted {
			m.customers.entries.prefetch(m.customerLinks.get(index).Customer)
			m.customers.nodes.prefetch(m.customerLinks.get(index).Customer)
		}
	}
}

// prefetchSplits returns the first nodes of the buckets that the next insertions split, if the table is growing.
func (h *hashIndex) prefetchSplits(buffer *[splitCount]uint32) (nodes []uint32) {
	header := h.header.get(0)
	if next := header.LastBucket + 1; next > 2*splitCount && next < header.EntryCount*bucketsPerEntry+splitCount {
		copy(buffer[:], h.buckets.getRange(next&^(1<<(bits.Len32(next)-1)), splitCount))
		nodes = removeZeros(buffer[:])
		h.nodes.prefetchAll(nodes)
	}
	return nodes
}

// prefetchFoundSeats overlaps the cache misses that remain after a successful search.
func (m *Machine) prefetchFoundSeats(search *showSearch) {
	firstSlot := m.sections.get(search.counter.sectionIndex).FirstSlot + search.firstSeat
	m.slots.prefetch(firstSlot)
	m.classGroups.prefetch(firstSlot / groupSize)
	prefetch.LoadSlice(m.changes[len(m.changes):min(cap(m.changes), len(m.changes)+maxSeatsPerRun)])
}
