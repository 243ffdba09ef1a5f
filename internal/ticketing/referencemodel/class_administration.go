package referencemodel

import (
	"cmp"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// addName returns the names from number 1, with name among them unless it has number 0.
func addName(names []reservation.ClassName, name reservation.ClassName) []reservation.ClassName {
	if !slices.Contains(names, name) {
		names = append(names, name)
	}
	return names[1:]
}

func (m *Model) setSeatClass(event reservation.Event) reservation.Status {
	key, class := getSectionKey(event), event.GetClass()
	s, seats := m.sections[key], listSeats(event)
	allocations := addName(m.listAllocations(event.Show), getSelection(event).Allocation)
	priceLevels := addName(m.listPriceLevels(event.Show), class.PriceLevel)
	switch status := m.checkSeats(event, event.Quantity); {
	case status != reservation.StatusOK && status != reservation.StatusWrongSectionKind:
		return status
	case event.Value > 1, event.Value == 0 && class.Allocation.IsZero() && class.PriceLevel.IsZero(),
		!s.isPool && s.capacity > reservation.MaxClassifiedCapacity:
		return reservation.StatusInvalidValue
	case s.isPool && !class.Allocation.IsZero():
		return reservation.StatusWrongSectionKind
	case len(allocations) >= reservation.MaxAllocationCount || len(priceLevels) > reservation.MaxPriceLevelCount:
		return reservation.StatusClassLimitExceeded
	case s.isPool:
		seats = []seatKey{{key, 0}}
	}
	m.allocations[event.Show], m.priceLevels[event.Show], m.isClassified[key] = allocations, priceLevels, true
	isChanged := false
	for _, seat := range seats {
		before := m.getSeatClass(seat)
		after := reservation.Class{
			Allocation:   cmp.Or(class.Allocation, before.Allocation),
			PriceLevel:   cmp.Or(class.PriceLevel, before.PriceLevel),
			IsAccessible: event.Value == 1 && class.IsAccessible || event.Value == 0 && before.IsAccessible,
		}
		m.seatClasses[seat], isChanged = after, isChanged || after != before
	}
	return getChangeStatus(isChanged)
}

func (m *Model) setAllocationState(event reservation.Event) reservation.Status {
	name, state := getSelection(event).Allocation, reservation.SaleState(event.Value)
	switch _, exists := m.shows[event.Show]; {
	case !exists:
		return reservation.StatusShowNotFound
	case event.Value < uint32(reservation.SaleOpen) || event.Value > uint32(reservation.SaleClosed):
		return reservation.StatusInvalidValue
	case !slices.Contains(m.listAllocations(event.Show), name):
		return reservation.StatusClassNotFound
	}
	before := m.getAllocationState(event.Show, name)
	m.allocationStates[allocationKey{sectionKey{show: event.Show}, name}] = state
	return getChangeStatus(state != before)
}

func (m *Model) setAllocationCapacity(event reservation.Event) reservation.Status {
	key, name := getSectionKey(event), getSelection(event).Allocation
	allocations := addName(m.listAllocations(event.Show), name)
	before, public := m.countAllocation(key, name), m.countAllocation(key, reservation.PublicAllocation)
	switch status := m.checkSection(event); {
	case status != reservation.StatusOK:
		return status
	case !m.sections[key].isPool:
		return reservation.StatusWrongSectionKind
	case name == reservation.PublicAllocation:
		return reservation.StatusInvalidValue
	case len(allocations) >= reservation.MaxAllocationCount:
		return reservation.StatusClassLimitExceeded
	case event.Value < before.Held+before.Sold || event.Value > before.Capacity+public.Free:
		return reservation.StatusCapacityInUse
	}
	isChanged := event.Value != before.Capacity || len(allocations) != len(m.allocations[event.Show])
	m.allocations[event.Show], m.isClassified[key] = allocations, true
	m.poolCapacities[allocationKey{key, name}] = event.Value
	return getChangeStatus(isChanged)
}

func (m *Model) moveAllocation(event reservation.Event) reservation.Status {
	key, names := getSectionKey(event), m.listAllocations(event.Show)
	source, target := getSelection(event).Allocation, cmp.Or(event.GetTargetAllocation(), reservation.PublicAllocation)
	s, isPublic := m.sections[key], source == reservation.PublicAllocation
	switch status := m.checkSection(event); {
	case status != reservation.StatusOK:
		return status
	case !slices.Contains(names, source) || !slices.Contains(names, target):
		return reservation.StatusClassNotFound
	case source == target || isPublic && !s.isPool && s.capacity > reservation.MaxClassifiedCapacity:
		return reservation.StatusInvalidValue
	case s.isPool && m.countAllocation(key, source).Free == 0, !isPublic && !m.isClassified[key]:
		return reservation.StatusRepeated
	}
	m.isClassified[key] = true
	if s.isPool { // The entry of the public allocation is never read.
		freeCount := m.countAllocation(key, source).Free
		m.poolCapacities[allocationKey{key, source}] -= freeCount
		m.poolCapacities[allocationKey{key, target}] += freeCount
		return reservation.StatusOK
	}
	isChanged := false
	for index := range s.capacity {
		seat := seatKey{key, index}
		if class := m.getSeatClass(seat); class.Allocation == source && m.findOccupant(seat) == nil {
			class.Allocation = target
			m.seatClasses[seat], isChanged = class, true
		}
	}
	return getChangeStatus(isChanged)
}
