package seatimport

import (
	"context"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// maxStagedSeatCount is the number of seats that one chain can block besides creating and labeling a section.
const maxStagedSeatCount = (client.MaxEventCount - 2) * reservation.MaxQuantity

// maxBatchedCapacity is the capacity up to which a full request of resizes fits the cluster's work
// budget. A larger section is resized in a request of its own.
const maxBatchedCapacity = 1 << 14

// isStaging reports whether the new seats of plan are created blocked, because buyers could otherwise
// hold them before their aisles and blocks are set.
func (im *importer) isStaging(plan *sectionPlan) bool {
	return im.saleState == reservation.SaleOpen && !plan.IsPool
}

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
	var request sectionRequest
	for _, plan := range im.plans {
		if !plan.exists {
			im.report.CreatedSectionCount++
		} else if plan.IsPool && plan.newCapacity != plan.oldCapacity {
			im.report.ResizedPoolCount++
		}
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

// buildSectionChains returns the steps to plan's new capacity. Each is linked, so no section lacks its
// label and no staged seat is ever free. A step that is not the last leaves no room in its request.
func (im *importer) buildSectionChains(plan *sectionPlan) (chains [][]reservation.Event) {
	if plan.IsPool {
		return [][]reservation.Event{im.buildPoolChain(plan)}
	}
	for exists, capacity := plan.exists, plan.oldCapacity; !exists || capacity != plan.newCapacity; exists = true {
		nextCapacity := plan.newCapacity
		var blocks []reservation.Event
		if im.isStaging(plan) {
			nextCapacity = min(nextCapacity, capacity+maxStagedSeatCount)
			blocks = im.buildBlockEvents(plan, capacity, nextCapacity)
		}
		chain := append(im.buildCapacityEvents(plan, exists, nextCapacity), blocks...)
		chains, capacity = append(chains, reservation.LinkEvents(chain)), nextCapacity
	}
	return chains
}

func (im *importer) buildCapacityEvents(plan *sectionPlan, exists bool, capacity uint32) []reservation.Event {
	if exists {
		return []reservation.Event{reservation.NewSetCapacity(im.Show, plan.id, capacity)}
	}
	creation := reservation.NewCreateSection(im.Show, plan.id, capacity)
	if plan.IsPool {
		creation = reservation.NewCreatePool(im.Show, plan.id, capacity)
	}
	return []reservation.Event{creation, reservation.NewSetSectionLabel(im.Show, plan.id, plan.Label)}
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

// needsUnblocking reports whether a seat is new, for sale, and possibly staged: by this import, or by
// an interrupted one that left it without a label.
func (im *importer) needsUnblocking(r seatReference) bool {
	switch index := r.plan.seatIndexes[r.index]; {
	case r.getSeat().IsBlocked:
		return false
	case index < r.plan.oldCapacity:
		return !r.plan.isLabeled[index]
	default:
		return im.isStaging(r.plan)
	}
}

func (im *importer) buildLabelEvent(r seatReference) reservation.Event {
	seat, indexes := r.getSeat(), r.plan.seatIndexes
	hasGapBefore := seat.HasGapBefore || r.index == 0 || indexes[r.index-1]+1 != indexes[r.index]
	return reservation.NewSetSeatLabel(im.Show, r.plan.id, indexes[r.index], seat.Label, hasGapBefore)
}

// labelSeats writes existing labels too, because their aisles may have changed.
func (im *importer) labelSeats(ctx context.Context) error {
	seats := im.filterSeats(func(r seatReference) bool { return !im.needsUnblocking(r) })
	return submitAll(ctx, im, "writing seats", seats, im.buildLabelEvent,
		func(r seatReference, result *reservation.Result) error {
			return r.checkStatus(reservation.OperationSetSeatLabel, result)
		})
}

// labelStagedSeats links each label to its seat's unblocking, so a labeled seat is never left staged.
// A request has an even number of events, so it never splits a pair.
func (im *importer) labelStagedSeats(ctx context.Context) error {
	type seatEvent struct {
		seatReference
		event reservation.Event
	}
	var items []seatEvent
	for _, r := range im.filterSeats(im.needsUnblocking) {
		label := im.buildLabelEvent(r)
		label.Flags |= reservation.FlagLinked
		items = append(items, seatEvent{r, label}, seatEvent{r, reservation.NewUnblock(im.locateSeat(r))})
	}
	return submitAll(ctx, im, "putting new seats on sale", items,
		func(item seatEvent) reservation.Event { return item.event },
		func(item seatEvent, result *reservation.Result) error {
			if result.Status == reservation.StatusLinkedEventFailed {
				return nil // The other event of the pair has the reason.
			}
			return item.checkStatus(item.event.Operation, result)
		})
}
