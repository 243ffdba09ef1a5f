package inventory

import (
	"iter"
	"math/bits"

	"github.com/palomar-seats/packlog/reservation"
)

// This file divides a pool among allocations. The public allocation has what the others leave of each counter.

// poolAllocationShift exceeds the bits of every section index.
const poolAllocationShift = 28

// makePoolKey is sectionIndex itself for the public allocation.
func makePoolKey(sectionIndex, allocation uint32) uint32 {
	return sectionIndex | allocation<<poolAllocationShift
}

// iterateAllocations yields the number of each bit of mask.
func iterateAllocations(mask uint16) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for remaining := mask; remaining != 0; remaining &= remaining - 1 {
			if !yield(uint32(bits.TrailingZeros16(remaining))) {
				return
			}
		}
	}
}

// findPoolAllocation returns an index into poolAllocations, or 0.
func (m *Machine) findPoolAllocation(sectionIndex, allocation uint32) uint32 {
	key := makePoolKey(sectionIndex, allocation)
	index := m.poolAllocations.findFirst(m.hashKey(uint64(key)))
	for index != 0 && m.poolAllocations.entries.get(index).Key != key {
		index = m.poolAllocations.findNext(index)
	}
	return index
}

// addPoolCounts follows a change of the same counters of the section. The differences may be negative.
func (m *Machine) addPoolCounts(sectionIndex, allocation uint32, heldDifference, soldDifference int) {
	m.addPoolTicketCount(m.sections.get(sectionIndex).Show, heldDifference+soldDifference)
	if allocation != 0 {
		entry := m.poolAllocations.entries.mutate(m.findPoolAllocation(sectionIndex, allocation))
		entry.HeldCount += uint32(heldDifference)
		entry.SoldCount += uint32(soldDifference)
	}
}

// countPoolAllocation requires that s is the refreshed pool m.lastSection.
func (m *Machine) countPoolAllocation(s *section, allocation uint32) reservation.Availability {
	counts := *m.poolAllocations.entries.get(m.findPoolAllocation(m.lastSection, allocation))
	if allocation == 0 {
		counts = poolAllocation{Capacity: s.Capacity, HeldCount: s.HeldCount, SoldCount: s.SoldCount}
		for other := range iterateAllocations(s.AllocationMask) {
			entry := m.poolAllocations.entries.get(m.findPoolAllocation(m.lastSection, other))
			counts.Capacity -= entry.Capacity
			counts.HeldCount -= entry.HeldCount
			counts.SoldCount -= entry.SoldCount
		}
	}
	return reservation.Availability{
		Capacity: counts.Capacity, Free: counts.Capacity - counts.HeldCount - counts.SoldCount,
		Held: counts.HeldCount, Sold: counts.SoldCount, IsPool: true,
	}
}

// addPoolCapacity moves difference tickets of pool m.lastSection from the public allocation to another one.
func (m *Machine) addPoolCapacity(allocation uint32, difference int) {
	if allocation == 0 {
		return
	}
	if m.sections.get(m.lastSection).AllocationMask>>allocation&1 == 0 {
		m.markClassified()
		m.sections.mutate(m.lastSection).AllocationMask |= 1 << allocation
		key := makePoolKey(m.lastSection, allocation)
		_, entry := m.poolAllocations.insert(m.hashKey(uint64(key)))
		entry.Key = key
		m.addReclamationShare(stepsPerNewLabel)
	}
	m.poolAllocations.entries.mutate(m.findPoolAllocation(m.lastSection, allocation)).Capacity += uint32(difference)
}

// preparePoolChange refreshes the pool s, which is m.lastSection, if the cluster has room for allocation in it.
func (m *Machine) preparePoolChange(s *section, allocation uint32) reservation.Status {
	const entryCount = 2 // That of the pool, and possibly a name.
	if (s.AllocationMask|1)>>allocation&1 == 0 && !m.hasRoom(reservation.TableSections, entryCount) {
		return m.rejectAsFull(reservation.TableSections)
	}
	isReserved := m.reserveAdministrationWork(m.estimateRefreshWork(s))
	if !isReserved {
		return reservation.StatusWorkLimitExceeded
	}
	m.refreshSection(m.lastSection)
	return reservation.StatusOK
}

func (m *Machine) setAllocationCapacity(event *reservation.Event) reservation.Status {
	s, status := m.findSection(event)
	if s == nil {
		return status
	}
	name := event.GetClass().Allocation
	allocation, exists := m.findNameNumber(s.Show, nameKindAllocation, name)
	if !exists {
		allocation = uint32(m.saleSettings.get(s.Show).NameCounts[nameKindAllocation]) + 1
	}
	switch {
	case !s.IsPool:
		return reservation.StatusWrongSectionKind
	case allocation == 0:
		return reservation.StatusInvalidValue
	case allocation == reservation.MaxAllocationCount:
		return reservation.StatusClassLimitExceeded
	}
	status = m.preparePoolChange(s, allocation)
	if status != reservation.StatusOK {
		return status
	}
	current, public := m.countPoolAllocation(s, allocation), m.countPoolAllocation(s, 0)
	if event.Value < current.Held+current.Sold || event.Value > current.Capacity+public.Free {
		return reservation.StatusCapacityInUse
	}
	m.createClassNames(s.Show, reservation.Class{Allocation: name}) // The checks above include its own.
	m.addPoolCapacity(allocation, int(event.Value)-int(current.Capacity))
	return getChangeStatus(!exists || event.Value != current.Capacity)
}

func (m *Machine) movePoolTickets(s *section, source, target uint32) reservation.Status {
	status := m.preparePoolChange(s, target)
	if status != reservation.StatusOK {
		return status
	}
	freeCount := int(m.countPoolAllocation(s, source).Free)
	if freeCount == 0 {
		return reservation.StatusRepeated
	}
	m.addPoolCapacity(source, -freeCount)
	m.addPoolCapacity(target, freeCount)
	return reservation.StatusOK
}
