package referencemodel

import (
	"cmp"
	"maps"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

type allocationKey struct {
	sectionKey // The section is 0 in allocationStates.
	name       reservation.ClassName
}

// classState keeps the entries of deleted shows, whose IDs are never used again.
type classState struct {
	allocations      map[uint32][]reservation.ClassName // By show, without the public one.
	priceLevels      map[uint32][]reservation.ClassName
	allocationStates map[allocationKey]reservation.SaleState
	poolCapacities   map[allocationKey]uint32
	seatClasses      map[seatKey]reservation.Class // That of a pool has seat 0.
	isClassified     map[sectionKey]bool
	limitScopes      map[uint32]reservation.LimitScope
	rankings         map[sectionKey]reservation.SectionRanking
	formerGroups     map[sectionKey][]uint64 // The hashes of the distinct groups that it has left, the latest first.
	countedTransfers []countedTransfer
	// refusesAnonymous lacks a show from before wire.RulesVersion6 until it refuses holds without a customer ID.
	refusesAnonymous map[uint32]bool
}

func newClassState() classState {
	return classState{
		map[uint32][]reservation.ClassName{}, map[uint32][]reservation.ClassName{},
		map[allocationKey]reservation.SaleState{}, map[allocationKey]uint32{}, map[seatKey]reservation.Class{},
		map[sectionKey]bool{}, map[uint32]reservation.LimitScope{}, map[sectionKey]reservation.SectionRanking{},
		map[sectionKey][]uint64{}, nil, map[uint32]bool{},
	}
}

func (s classState) cloneClasses() classState {
	return classState{
		maps.Clone(s.allocations), maps.Clone(s.priceLevels), maps.Clone(s.allocationStates),
		maps.Clone(s.poolCapacities), maps.Clone(s.seatClasses), maps.Clone(s.isClassified),
		maps.Clone(s.limitScopes), maps.Clone(s.rankings), maps.Clone(s.formerGroups),
		slices.Clone(s.countedTransfers), maps.Clone(s.refusesAnonymous),
	}
}

// listAllocations and listPriceLevels are indexed by the number of a name.
func (m *Model) listAllocations(show uint32) []reservation.ClassName {
	return append([]reservation.ClassName{reservation.PublicAllocation}, m.allocations[show]...)
}

func (m *Model) listPriceLevels(show uint32) []reservation.ClassName {
	return append([]reservation.ClassName{{}}, m.priceLevels[show]...)
}

func (m *Model) hasClass(show uint32, class reservation.Class) bool {
	return slices.Contains(m.listAllocations(show), class.Allocation) &&
		slices.Contains(m.listPriceLevels(show), class.PriceLevel)
}

func (m *Model) getAllocationState(show uint32, name reservation.ClassName) reservation.SaleState {
	initialState := reservation.SalePaused
	if name == reservation.PublicAllocation {
		initialState = reservation.SaleOpen
	}
	return cmp.Or(m.allocationStates[allocationKey{sectionKey{show: show}, name}], initialState)
}

func applyDefaultAllocation(class reservation.Class) reservation.Class {
	class.Allocation = cmp.Or(class.Allocation, reservation.PublicAllocation)
	return class
}

func getSelection(event reservation.Event) reservation.Class {
	return applyDefaultAllocation(event.GetClass())
}

func isSelected(event reservation.Event, class reservation.Class) bool {
	selection := getSelection(event)
	checksAccessible := selection.IsAccessible || event.Operation == reservation.OperationHoldBestAvailable
	return class.Allocation == selection.Allocation &&
		(selection.PriceLevel.IsZero() || class.PriceLevel == selection.PriceLevel) &&
		(!checksAccessible || class.IsAccessible == selection.IsAccessible)
}

func (m *Model) getSeatClass(seat seatKey) reservation.Class {
	if m.sections[seat.sectionKey].isPool {
		seat.seat = 0
	}
	return applyDefaultAllocation(m.seatClasses[seat])
}

// getTicketClass returns the class that a hold of seat would get.
func (m *Model) getTicketClass(event reservation.Event, seat seatKey) reservation.Class {
	class := m.getSeatClass(seat)
	if m.sections[seat.sectionKey].isPool {
		class.Allocation = getSelection(event).Allocation
	}
	return class
}

func (m *Model) isSeatSelected(event reservation.Event, seat seatKey) bool {
	return isSelected(event, m.getTicketClass(event, seat))
}

// countAllocation returns the availability of an allocation in a pool.
func (m *Model) countAllocation(key sectionKey, name reservation.ClassName) reservation.Availability {
	counts := reservation.Availability{Capacity: m.poolCapacities[allocationKey{key, name}], IsPool: true}
	if name == reservation.PublicAllocation {
		counts.Capacity = m.sections[key].capacity
		for _, other := range m.allocations[key.show] {
			counts.Capacity -= m.poolCapacities[allocationKey{key, other}]
		}
	}
	var stateCounts [reservation.SeatExpired + 1]uint32
	for _, t := range m.findTickets(func(t *ticket) bool { return t.sectionKey == key && t.class.Allocation == name }) {
		stateCounts[t.state]++
	}
	counts.Held, counts.Sold = stateCounts[reservation.SeatHeld], stateCounts[reservation.SeatSold]
	counts.Free = counts.Capacity - counts.Held - counts.Sold
	return counts
}

func (m *Model) countSelectedSeats(event reservation.Event) reservation.Availability {
	key := getSectionKey(event)
	if m.sections[key].isPool {
		if !m.isSeatSelected(event, seatKey{key, 0}) {
			return reservation.Availability{IsPool: true}
		}
		return m.countAllocation(key, getSelection(event).Allocation)
	}
	var counts [reservation.SeatBlocked + 1]uint32
	var capacity uint32
	for seat := range m.sections[key].capacity {
		if m.isSeatSelected(event, seatKey{key, seat}) {
			counts[m.getSeatState(seatKey{key, seat})]++
			capacity++
		}
	}
	return reservation.Availability{
		Capacity: capacity, Free: counts[reservation.SeatFree], Held: counts[reservation.SeatHeld],
		Sold: counts[reservation.SeatSold], Blocked: counts[reservation.SeatBlocked],
	}
}

func (m *Model) lookUpAvailability(event reservation.Event) reservation.Result {
	switch status := m.checkSection(event); {
	case status != reservation.StatusOK:
		return newResult(status)
	case event.Flags&(reservation.FlagClass|reservation.FlagAccessible) == 0:
		return m.getAvailability(getSectionKey(event)).EncodeResult()
	case !m.hasClass(event.Show, getSelection(event)):
		return newResult(reservation.StatusClassNotFound)
	}
	return m.countSelectedSeats(event).EncodeResult()
}

func (m *Model) lookUpSaleSettings(event reservation.Event) reservation.Result {
	allocations, priceLevels, number := m.listAllocations(event.Show), m.listPriceLevels(event.Show), int(event.Value)
	result := newResult(reservation.StatusOK)
	switch _, exists := m.shows[event.Show]; {
	case !exists:
		return newResult(reservation.StatusShowNotFound)
	case event.Operation == reservation.OperationLookupSaleSettings:
		settings := reservation.SaleSettings{
			AllocationCount: uint32(len(allocations)), PriceLevelCount: uint32(len(priceLevels) - 1),
			LimitScope: m.limitScopes[event.Show], RequiresCustomerID: m.requiresCustomerID(event.Show),
		}
		for key := range m.isClassified {
			if key.show == event.Show {
				settings.ClassifiedSectionCount++
			}
		}
		return settings.EncodeResult()
	case event.Operation == reservation.OperationLookupAllocation && number < len(allocations):
		*result.GetPayload() = allocations[number]
		result.Quantity = uint16(m.getAllocationState(event.Show, allocations[number]))
	case event.Operation == reservation.OperationLookupPriceLevel && number > 0 && number < len(priceLevels):
		*result.GetPayload() = priceLevels[number]
	default:
		return newResult(reservation.StatusClassNotFound)
	}
	return result
}

func (m *Model) scanClasses(event reservation.Event) reservation.Result {
	switch status := m.checkSeats(event, event.Quantity); {
	case int(event.Quantity) > reservation.MaxClassScanQuantity:
		return newResult(reservation.StatusInvalidQuantity)
	case status != reservation.StatusOK && status != reservation.StatusWrongSectionKind:
		return newResult(status)
	}
	result := reservation.Result{Status: reservation.StatusOK, Quantity: event.Quantity, Seat: event.Seat}
	for offset, seat := range listSeats(event) {
		class := m.getSeatClass(seat)
		code := reservation.ClassCode(slices.Index(m.listAllocations(event.Show), class.Allocation) +
			slices.Index(m.listPriceLevels(event.Show), class.PriceLevel)<<reservation.ClassPriceLevelShift)
		if class.IsAccessible {
			code += reservation.ClassAccessible
		}
		result.SetScannedClass(offset, code)
	}
	return result
}
