package seatimport

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// maxStagedSeatCount is the number of seats that one chain can block besides creating, ranking and resizing a
// section.
const maxStagedSeatCount = (client.MaxEventCount - 5) * reservation.MaxQuantity

// maxBatchedCapacity is the capacity up to which a full request of resizes fits the cluster's work
// budget. A larger section is resized in a request of its own.
const maxBatchedCapacity = 1 << 14

// sectionRequest is whole chains of events, and the section of each event.
type sectionRequest struct {
	events []reservation.Event
	plans  []*sectionPlan
}

func (plan *sectionPlan) needsOwnRequest() bool {
	return plan.exists && !plan.IsPool && plan.newCapacity > maxBatchedCapacity
}

func (r *sectionRequest) hasRoomFor(plan *sectionPlan, chain []reservation.Event) bool {
	return len(r.events) == 0 ||
		len(r.events)+len(chain) <= client.MaxEventCount && !plan.needsOwnRequest() && !r.plans[0].needsOwnRequest()
}

// writeSections creates and resizes the sections. It sends one request at a time, so that after an
// interruption the next import assigns the same section IDs.
func (im *importer) writeSections(ctx context.Context) error {
	for _, plan := range im.plans {
		if !plan.exists {
			im.report.CreatedSectionCount++
		} else if plan.IsPool && plan.newCapacity != plan.oldCapacity {
			im.report.ResizedPoolCount++
		}
	}
	return im.submitSectionChains(ctx, im.plans)
}

func (im *importer) submitSectionChains(ctx context.Context, plans []*sectionPlan) error {
	var request sectionRequest
	for _, plan := range plans {
		for _, chain := range im.buildSectionChains(plan) {
			if !request.hasRoomFor(plan, chain) {
				if err := im.submitSectionRequest(ctx, request); err != nil {
					return err
				}
				request = sectionRequest{}
			}
			request.events = append(request.events, chain...)
			request.plans = append(request.plans, slices.Repeat([]*sectionPlan{plan}, len(chain))...)
		}
	}
	return im.submitSectionRequest(ctx, request)
}

func (im *importer) submitSectionRequest(ctx context.Context, request sectionRequest) error {
	if len(request.events) == 0 {
		return nil
	}
	results, err := im.submitter.Submit(ctx, request.events...)
	if err != nil {
		return fmt.Errorf("writing sections: %w", err)
	}
	for index, result := range results {
		if !result.Status.IsSuccess() && result.Status != reservation.StatusLinkedEventFailed {
			return request.plans[index].checkStatus(request.events[index].Operation, &result)
		}
	}
	return nil
}

func (plan *sectionPlan) isGrowing() bool {
	return plan.exists && !plan.IsPool && plan.newCapacity > plan.oldCapacity
}

// buildSectionGuard returns a create_section, which an existing section accepts only with this capacity and row length.
func (im *importer) buildSectionGuard(plan *sectionPlan, capacity uint32) reservation.Event {
	guard := reservation.NewCreateSection(im.Show, plan.id, capacity)
	guard.Quantity = plan.rowLength
	return guard
}

// findRowLengths sets the rowLength of each growing section. It is 0 unless an operator has created the section, and
// no lookup returns it.
func (im *importer) findRowLengths(ctx context.Context) error {
	var plansWithRows []*sectionPlan
	err := submitAll(ctx, im, "reading sections", im.filterPlans((*sectionPlan).isGrowing),
		func(plan *sectionPlan) reservation.Event { return im.buildSectionGuard(plan, plan.oldCapacity) },
		func(plan *sectionPlan, result *reservation.Result) error {
			if result.Status == reservation.StatusSectionConflict {
				plansWithRows = append(plansWithRows, plan)
				return nil
			}
			return plan.checkStatus(reservation.OperationCreateSection, result)
		})
	for ; err == nil && len(plansWithRows) > 0; plansWithRows = plansWithRows[1:] {
		err = im.probeRowLength(ctx, plansWithRows[0])
	}
	return err
}

func (im *importer) probeRowLength(ctx context.Context, plan *sectionPlan) error {
	guards := slices.Repeat([]reservation.Event{im.buildSectionGuard(plan, plan.oldCapacity)}, client.MaxEventCount)
	for firstLength := 0; firstLength <= math.MaxUint16; firstLength += len(guards) {
		for offset := range guards {
			guards[offset].Quantity = uint16(firstLength + offset)
		}
		results, err := im.submitter.Submit(ctx, guards...)
		if err != nil {
			return fmt.Errorf("reading sections: %w", err)
		}
		for offset := range results {
			if results[offset].Status.IsSuccess() {
				plan.rowLength = guards[offset].Quantity
				return nil
			}
		}
	}
	return &LineError{plan.Line, fmt.Errorf("the capacity of section %q has changed: repeat the import", plan.Label)}
}

// buildSectionChains returns the steps to plan's new capacity. Each is linked, so no section lacks its label and no
// staged seat is ever free. Each starts with a guard of the capacity that it presumes, so a delayed step
// neither shrinks the section nor blocks seats that are on sale.
func (im *importer) buildSectionChains(plan *sectionPlan) (chains [][]reservation.Event) {
	if plan.IsPool {
		return [][]reservation.Event{im.buildPoolChain(plan)}
	}
	for capacity := plan.oldCapacity; capacity != plan.newCapacity; {
		nextCapacity := min(plan.newCapacity, capacity+maxStagedSeatCount)
		chain := []reservation.Event{im.buildSectionGuard(plan, capacity)}
		if capacity == 0 {
			chain = append(chain, reservation.NewSetSectionLabel(im.Show, plan.id, plan.Label))
			if !plan.exists && plan.hasRanking() {
				chain = append(chain, reservation.NewSetSectionRanking(im.Show, plan.id, plan.Ranking))
			}
			if nextCapacity != plan.newCapacity { // Allocates the slots once. Growth in steps would double them.
				chain = append(chain, reservation.NewSetCapacity(im.Show, plan.id, plan.newCapacity))
			}
		}
		chain = append(chain, reservation.NewSetCapacity(im.Show, plan.id, nextCapacity))
		chain = append(chain, im.buildBlockEvents(plan, capacity, nextCapacity)...)
		chains, capacity = append(chains, reservation.LinkEvents(chain)), nextCapacity
	}
	return chains
}

// skipRemovedSeats moves new seats past the seats that a capacity reduction had removed. Those keep their labels,
// which are readable only once the section has grown again. They stay blocked.
func (im *importer) skipRemovedSeats(ctx context.Context) error {
	for {
		grownPlans := im.filterPlans((*sectionPlan).isGrowing)
		if len(grownPlans) == 0 {
			return nil
		}
		var addedIndexes []seatReference
		for _, r := range im.filterSeats(seatReference.isNew) {
			r.plan.seatIndexes[r.index] = unassigned
		}
		for _, plan := range grownPlans {
			for ; plan.oldCapacity < plan.newCapacity; plan.oldCapacity++ {
				addedIndexes = append(addedIndexes, seatReference{plan, int(plan.oldCapacity)})
				plan.isLabeled, plan.wasBlocked = append(plan.isLabeled, false), append(plan.wasBlocked, false)
				plan.isStaged = append(plan.isStaged, false)
			}
		}
		if err := im.markLabeledIndexes(ctx, addedIndexes); err != nil {
			return err
		}
		for _, r := range addedIndexes {
			r.plan.wasBlocked[r.index] = !r.plan.isStaged[r.index]
		}
		if err := im.assignSeatIndexes(ctx); err != nil {
			return err
		}
		if err := im.submitSectionChains(ctx, grownPlans); err != nil {
			return err
		}
	}
}

func (im *importer) buildBlockEvents(plan *sectionPlan, firstIndex, endIndex uint32) (events []reservation.Event) {
	for index := firstIndex; index < endIndex; index += reservation.MaxQuantity {
		quantity := uint16(min(reservation.MaxQuantity, endIndex-index))
		seats := reservation.Seats{Show: im.Show, Section: plan.id, Seat: index, Quantity: quantity}
		events = append(events, reservation.NewBlock(seats))
	}
	return events
}

func (im *importer) locateSeat(r seatReference) reservation.Seats {
	return reservation.Seats{Show: im.Show, Section: r.plan.id, Seat: r.plan.seatIndexes[r.index], Quantity: 1}
}
