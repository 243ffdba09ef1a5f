package seatimport

import (
	"context"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// separateReplacedNeighbors counts the neighbors of the manifest whose indexes are not consecutive. If the index
// after such a seat belongs to an omitted seat, it sets a gap there, because that seat is no longer its neighbor.
// It does the same after each new seat, which may fill an index that an interrupted import has left.
func (im *importer) separateReplacedNeighbors(ctx context.Context) error {
	for _, plan := range im.plans {
		slices.Sort(plan.unlistedIndexes)
		var replacedIndexes []uint32
		for position, index := range plan.seatIndexes {
			next := seatReference{plan, position + 1}
			if next.index < len(plan.Seats) && next.isSeparatedFromPrevious() {
				im.report.SeparatedNeighborCount++
			}
			_, isUnlisted := slices.BinarySearch(plan.unlistedIndexes, index+1)
			if isUnlisted && (next.getPrevious().isNew() || next.replacesNeighbor()) {
				replacedIndexes = append(replacedIndexes, index+1)
			}
		}
		if err := im.setGapsBefore(ctx, plan, replacedIndexes); err != nil {
			return err
		}
	}
	return nil
}

// followsPreviousIndex reports whether the seat's index is the next after that of the manifest's previous seat.
func (r seatReference) followsPreviousIndex() bool {
	return r.index > 0 && r.plan.seatIndexes[r.index-1]+1 == r.plan.seatIndexes[r.index]
}

func (r seatReference) getPrevious() seatReference { return seatReference{r.plan, r.index - 1} }

// isSeparatedFromPrevious reports whether the seat is adjacent to the previous one in the manifest, but not by index.
func (r seatReference) isSeparatedFromPrevious() bool {
	if r.getSeat().HasGapBefore || r.followsPreviousIndex() {
		return false
	}
	isReversed := r.plan.seatIndexes[r.index-1] == r.plan.seatIndexes[r.index]+1
	return !isReversed || r.isNew() || r.getPrevious().isNew()
}

// replacesNeighbor is isSeparatedFromPrevious without the pairs of existing seats that only their names make
// adjacent: a file that updates seats 1, 3 and 5 says nothing about seat 2.
func (r seatReference) replacesNeighbor() bool {
	return r.index < len(r.plan.Seats) && r.isSeparatedFromPrevious() &&
		(r.getSeat().statement == statementAdjacent || r.isNew() || r.getPrevious().isNew())
}

// updateExistingGaps writes the gaps that the manifest decides. Every other existing seat keeps its gap.
func (im *importer) updateExistingGaps(ctx context.Context) error {
	type gapUpdate struct {
		seatReference
		hasGap bool
	}
	var updates []gapUpdate
	for _, plan := range im.filterPlans(func(plan *sectionPlan) bool { return plan.exists && !plan.IsPool }) {
		lowerPositions := slices.Repeat([]int{unlistedPosition}, int(plan.newCapacity)+1) // By seat index.
		for position, index := range plan.seatIndexes {
			lowerPositions[index+1] = position
		}
		for position, index := range plan.seatIndexes {
			r := seatReference{plan, position}
			if hasGap, isDecided := r.decideGap(seatReference{plan, lowerPositions[index]}); isDecided && !r.isNew() {
				updates = append(updates, gapUpdate{r, hasGap})
			}
		}
	}
	return submitAll(ctx, im, "writing aisles", updates,
		func(update gapUpdate) reservation.Event {
			return im.buildLabelEvent(update.seatReference, update.hasGap)
		},
		func(update gapUpdate, result *reservation.Result) error {
			return update.checkStatus(reservation.OperationSetSeatLabel, result)
		})
}

// unlistedPosition is the position of a seat that the manifest omits. It is consecutive with no valid position.
const unlistedPosition = -2

// decideGap returns what the manifest says about the gap between an existing seat and lower, the seat with the
// preceding index.
func (r seatReference) decideGap(lower seatReference) (hasGap, isDecided bool) {
	isListed := lower.index != unlistedPosition
	later := seatReference{r.plan, max(r.index, lower.index)}
	switch {
	case isListed && lower.isNew():
		return r.getSeat().HasGapBefore || !r.followsPreviousIndex(), true
	case lower.index == r.index-1 || lower.index == r.index+1:
		return later.getSeat().HasGapBefore, later.getSeat().statement != statementNone
	case isListed: // The manifest has other seats between the two.
		firstBetween := seatReference{r.plan, min(r.index, lower.index) + 1}
		if firstBetween.isNew() || firstBetween.replacesNeighbor() {
			return true, true
		}
	}
	return true, r.getSeat().statement == statementAisle || later.replacesNeighbor()
}

func (im *importer) setGapsBefore(ctx context.Context, plan *sectionPlan, seatIndexes []uint32) error {
	labels, err := im.readSeatLabels(ctx, plan, seatIndexes)
	if err != nil {
		return err
	}
	var events []reservation.Event
	for position, label := range labels {
		events = append(events, reservation.NewSetSeatLabel(im.Show, plan.id, seatIndexes[position], label, true))
	}
	return submitAll(ctx, im, "separating omitted seats", events,
		func(event reservation.Event) reservation.Event { return event },
		func(event reservation.Event, result *reservation.Result) error {
			return plan.checkStatus(event.Operation, result)
		})
}
