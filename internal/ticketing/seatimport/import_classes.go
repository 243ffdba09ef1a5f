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
	plan        *sectionPlan
	oldCapacity int
}

// readPoolParts sets the poolParts of each plan.
func (im *importer) readPoolParts(ctx context.Context) error {
	var existingParts []*poolPartPlan
	for _, plan := range im.plans {
		for _, part := range plan.PoolParts {
			if part.Allocation != reservation.PublicAllocation {
				plan.poolParts = append(plan.poolParts, &poolPartPlan{PoolPart: part, plan: plan})
			}
		}
		if plan.exists {
			existingParts = append(existingParts, plan.poolParts...)
		}
	}
	return submitAll(ctx, im, "reading allocations", existingParts,
		func(part *poolPartPlan) reservation.Event {
			lookup := reservation.NewLookupAvailability(im.Show, part.plan.id)
			return lookup.WithClass(reservation.Class{Allocation: part.Allocation})
		},
		func(part *poolPartPlan, result *reservation.Result) error {
			availability := result.GetAvailability()
			part.oldCapacity = int(availability.Capacity)
			switch takenCount := int(availability.Held + availability.Sold); {
			case result.Status == reservation.StatusClassNotFound:
				return nil
			case part.Capacity < takenCount:
				return &LineError{part.plan.Line,
					fmt.Errorf("pool %q has capacity %d for %q, but %d tickets are held or sold",
						part.plan.Label, part.Capacity, part.Allocation, takenCount)}
			}
			return part.plan.checkStatus(reservation.OperationLookupAvailability, result)
		})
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
	if class := plan.PoolClass; class != (ClassChange{}) {
		seats := reservation.Seats{Show: im.Show, Section: plan.id, Quantity: 1}
		events = append(events, reservation.NewSetSeatClass(seats, class.Class, class.SetsAccessible))
	}
	resize := im.buildCapacityEvents(plan, plan.exists, plan.newCapacity)
	if !plan.exists || plan.newCapacity > plan.oldCapacity {
		events = slices.Concat(resize, events)
	} else if plan.newCapacity < plan.oldCapacity {
		events = slices.Concat(events, resize)
	}
	return reservation.LinkEvents(events)
}

// classifySeats sends one event per range of consecutive seats with the same class cells.
func (im *importer) classifySeats(ctx context.Context) error {
	type seatRange struct {
		seatReference
		seats reservation.Seats
	}
	var ranges []*seatRange
	var last *seatRange
	for _, r := range im.filterSeats(func(r seatReference) bool { return r.getSeat().Class != nil }) {
		seats := im.locateSeat(r)
		if last != nil && last.plan == r.plan && last.getSeat().Class == r.getSeat().Class &&
			last.seats.Seat+uint32(last.seats.Quantity) == seats.Seat && last.seats.Quantity < reservation.MaxQuantity {
			last.seats.Quantity++
			continue
		}
		last = &seatRange{r, seats}
		ranges = append(ranges, last)
	}
	return submitAll(ctx, im, "writing classes", ranges,
		func(r *seatRange) reservation.Event {
			return reservation.NewSetSeatClass(r.seats, r.getSeat().Class.Class, r.getSeat().Class.SetsAccessible)
		},
		func(r *seatRange, result *reservation.Result) error {
			return r.checkStatus(reservation.OperationSetSeatClass, result)
		})
}
