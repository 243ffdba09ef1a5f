package inventory

import "github.com/palomar-seats/packlog/reservation"

// An event follows a chain of dependent loads: bucket, section, slot, ticket, reservation. The
// prefetcher is a software pipeline with one stage per load. Each new target advances the targets
// before it, so a stage reads only what an earlier stage prefetched stageDistance targets ago.
const (
	stageDistance      = 2
	prefetchRingLength = 16
	maxPrefetchedSeats = 16
)

// PrefetchDistance is the number of requests by which Prefetch should precede Execute.
const PrefetchDistance = 12

// prefetchTarget is a run of events with one section and consecutive seats. It is only a hint:
// its indexes may be stale, but they are always within their tables.
type prefetchTarget struct {
	sectionKey      uint64
	sectionHash     uint32
	reservationHash uint32
	firstSeat       uint32
	seatCount       uint32
	sectionIndex    uint32
	firstSlot       uint32
	operation       reservation.Operation
}

type prefetcher struct {
	targets [prefetchRingLength]prefetchTarget
	count   uint
}

func (p *prefetcher) getTarget(stage uint) *prefetchTarget {
	return &p.targets[(p.count-stage*stageDistance)%prefetchRingLength]
}

// Prefetch starts to load the state that one request needs. Call it for each request in order,
// about 12 requests before Execute. It changes no state and keeps no reference to eventBytes.
func (m *Machine) Prefetch(eventBytes []byte) {
	events := reservation.ViewEvents(eventBytes)
	for index := 0; index < len(events); {
		first := &events[index]
		seatCount := uint32(first.Quantity)
		for index++; index < len(events); index++ {
			next := &events[index]
			if next.Seat != first.Seat+seatCount || next.Section != first.Section || next.Show != first.Show {
				break
			}
			seatCount += uint32(next.Quantity)
		}
		m.prefetcher.count++
		m.prefetchBuckets(m.prefetcher.getTarget(0), first, seatCount)
		m.prefetchSection(m.prefetcher.getTarget(1))
		m.prefetchSlots(m.prefetcher.getTarget(2))
		m.prefetchTickets(m.prefetcher.getTarget(3))
		m.prefetchOwners(m.prefetcher.getTarget(4))
	}
}

func (m *Machine) prefetchBuckets(target *prefetchTarget, event *reservation.Event, seatCount uint32) {
	target.operation, target.firstSeat, target.seatCount = event.Operation, event.Seat, min(seatCount, maxPrefetchedSeats)
	target.sectionKey = makeKey(event.Show, event.Section)
	target.sectionHash = m.hashKey(target.sectionKey)
	target.reservationHash = hashID(m.hashSeed, &event.ReservationID)
	m.sections.buckets.prefetch(m.sections.getBucket(target.sectionHash))
	m.reservations.buckets.prefetch(m.reservations.getBucket(target.reservationHash))
}

func (m *Machine) prefetchSection(target *prefetchTarget) {
	target.sectionIndex = m.sections.findFirst(target.sectionHash)
	m.sections.entries.prefetch(target.sectionIndex)
	m.reservations.nodes.prefetch(m.reservations.getChain(target.reservationHash))
}

func (m *Machine) prefetchSlots(target *prefetchTarget) {
	s := m.sections.entries.get(target.sectionIndex)
	if s.IsPool || target.seatCount == 0 || uint64(target.firstSeat)+uint64(target.seatCount) > uint64(s.Capacity) {
		target.firstSlot, target.seatCount = 0, 0
		return
	}
	target.firstSlot = s.FirstSlot + target.firstSeat
	m.slots.prefetch(target.firstSlot)
	m.slots.prefetch(target.firstSlot + target.seatCount - 1)
	m.slotGroups.prefetch(target.firstSlot / groupSize)
}

func (m *Machine) prefetchTickets(target *prefetchTarget) {
	for _, seatSlot := range m.slots.getRange(target.firstSlot, target.seatCount) {
		if seatSlot.Ticket != 0 {
			m.tickets.prefetch(seatSlot.Ticket)
		}
	}
}

func (m *Machine) prefetchOwners(target *prefetchTarget) {
	var previous uint32
	for _, seatSlot := range m.slots.getRange(target.firstSlot, target.seatCount) {
		if index := m.tickets.get(seatSlot.Ticket).Reservation; index != previous {
			m.reservations.entries.prefetch(index)
			previous = index
		}
	}
}

// prefetchDueTickets overlaps the cache misses of the tickets of one leaf of the deadline tree.
func (m *Machine) prefetchDueTickets(firstIndex uint32) {
	tickets := m.tickets.getRange(firstIndex, deadlineFanOut)
	for offset := range tickets {
		if t := &tickets[offset]; isAtOrBefore(m.getDeadline(t), m.now) {
			slotIndex := m.sections.entries.get(t.Section).FirstSlot + t.Seat
			m.slots.prefetch(slotIndex)
			m.slotGroups.prefetch(slotIndex / groupSize)
			m.reservations.entries.prefetch(t.Reservation)
		}
	}
}
