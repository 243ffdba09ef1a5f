package seatimport

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// poolPartPlan is an allocation of a pool other than the public one, which has the rest.
type poolPartPlan struct {
	PoolPart
	oldCapacity int
}

// readPoolParts sets the poolParts of each plan, and the new capacity of each existing pool.
func (im *importer) readPoolParts(ctx context.Context) error {
	for _, plan := range im.plans {
		for _, part := range plan.PoolParts {
			if part.Allocation != reservation.PublicAllocation {
				plan.poolParts = append(plan.poolParts, &poolPartPlan{PoolPart: part})
			}
		}
	}
	pools := im.filterPlans(func(plan *sectionPlan) bool { return plan.exists && plan.IsPool })
	return submitChains(ctx, im, "reading allocations", pools,
		func(plan *sectionPlan) []reservation.Event {
			lookups := []reservation.Event{reservation.NewLookupAvailability(im.Show, plan.id)}
			for _, name := range im.classNames[columnAllocation] {
				lookups = append(lookups, lookups[0].WithClass(reservation.Class{Allocation: name}))
			}
			return lookups
		},
		im.planExistingPool)
}

// planExistingPool takes the availability of a whole pool, then that of each allocation but the public one.
func (im *importer) planExistingPool(
	plan *sectionPlan, lookups []reservation.Event, results []reservation.Result,
) error {
	for index := range results {
		if err := plan.checkStatus(reservation.OperationLookupAvailability, &results[index]); err != nil {
			return err
		}
	}
	plan.oldCapacity = results[0].GetAvailability().Capacity
	if im.Overwrites {
		return plan.planPoolCapacity(lookups, results)
	}
	plan.newCapacity, plan.poolParts = plan.oldCapacity, nil
	location := plan.locateConflict()
	if len(plan.PoolParts) == 0 {
		shouldReplaceValue(im, location, columnCapacity, int(plan.oldCapacity), plan.Capacity)
		return nil
	}
	showCapacities := map[reservation.ClassName]int{reservation.PublicAllocation: int(plan.oldCapacity)}
	for index := 1; index < len(results); index++ {
		capacity := int(results[index].GetAvailability().Capacity)
		showCapacities[im.getComposedClassName(columnAllocation, uint32(index))] = capacity
		showCapacities[reservation.PublicAllocation] -= capacity
	}
	manifestCapacities := map[reservation.ClassName]int{reservation.PublicAllocation: 0}
	for _, part := range plan.PoolParts {
		manifestCapacities[part.Allocation] = part.Capacity
	}
	for allocation, capacity := range manifestCapacities {
		location.Allocation = allocation.String()
		shouldReplaceValue(im, location, columnCapacity, showCapacities[allocation], capacity)
	}
	return nil
}

// planPoolCapacity has the arguments of planExistingPool. Each allocation that the manifest omits keeps its tickets,
// except the public one. A line without an allocation states the pool's total.
func (plan *sectionPlan) planPoolCapacity(lookups []reservation.Event, results []reservation.Result) error {
	public := results[0].GetAvailability()
	for index := 1; index < len(results); index++ {
		part := results[index].GetAvailability()
		public.Capacity -= part.Capacity
		public.Free -= part.Free
		if err := plan.planPoolPart(lookups[index].GetClass().Allocation, part); err != nil {
			return err
		}
	}
	if usedCount := plan.oldCapacity - public.Free; len(plan.PoolParts) == 0 && plan.newCapacity < usedCount {
		return &LineError{plan.Line, fmt.Errorf("pool %q has capacity %d, but %d tickets are held, sold or allocated",
			plan.Label, plan.Capacity, usedCount)}
	}
	// The lines may already count the omitted tickets, which an operator has moved or the file has renamed.
	if len(plan.omittedAllocations) > 0 && plan.newCapacity > plan.oldCapacity {
		return &LineError{plan.Line, fmt.Errorf("pool %q would grow from %d to %d with the tickets of the omitted "+
			"allocations %q: add a line for each, with capacity 0 to empty it",
			plan.Label, plan.oldCapacity, plan.newCapacity, plan.omittedAllocations)}
	}
	return plan.planPoolPart(reservation.PublicAllocation, public)
}

func (plan *sectionPlan) planPoolPart(allocation reservation.ClassName, current reservation.Availability) error {
	index := slices.IndexFunc(plan.PoolParts, func(part PoolPart) bool { return part.Allocation == allocation })
	capacity := 0
	if index >= 0 {
		capacity = plan.PoolParts[index].Capacity
	}
	switch takenCount := int(current.Capacity - current.Free); {
	case len(plan.PoolParts) == 0:
	case index < 0 && allocation != reservation.PublicAllocation && current.Capacity > 0:
		plan.newCapacity += current.Capacity
		plan.omittedAllocations = append(plan.omittedAllocations, allocation)
	case capacity < takenCount:
		return &LineError{plan.Line, fmt.Errorf("pool %q has capacity %d for %q, but %d tickets are held or sold",
			plan.Label, capacity, allocation, takenCount)}
	}
	for _, part := range plan.poolParts {
		if part.Allocation == allocation {
			part.oldCapacity = int(current.Capacity)
		}
	}
	return nil
}

// buildPoolChain returns the events that give a pool its capacity and its classes. The steps that return tickets
// to the public allocation precede those that take some.
func (im *importer) buildPoolChain(plan *sectionPlan) (events []reservation.Event) {
	slices.SortStableFunc(plan.poolParts, func(first, second *poolPartPlan) int {
		return cmp.Compare(first.Capacity-first.oldCapacity, second.Capacity-second.oldCapacity)
	})
	for _, part := range plan.poolParts {
		events = append(events, reservation.NewSetAllocationCapacity(im.Show, plan.id, part.Allocation,
			uint32(part.Capacity)))
	}
	if plan.poolClassChange != (ClassChange{}) {
		events = append(events, plan.poolClassChange.buildEvent(im.locatePool(plan)))
	}
	resize := []reservation.Event{reservation.NewSetCapacity(im.Show, plan.id, plan.newCapacity)}
	if !plan.exists {
		resize = []reservation.Event{
			reservation.NewCreatePool(im.Show, plan.id, plan.newCapacity),
			reservation.NewSetSectionLabel(im.Show, plan.id, plan.Label),
		}
	}
	if !plan.exists || plan.newCapacity > plan.oldCapacity {
		events = slices.Concat(resize, events)
	} else if plan.newCapacity < plan.oldCapacity {
		events = slices.Concat(events, resize)
	}
	return reservation.LinkEvents(events)
}

func (im *importer) locatePool(plan *sectionPlan) reservation.Seats {
	return reservation.Seats{Show: im.Show, Section: plan.id, Quantity: 1}
}
