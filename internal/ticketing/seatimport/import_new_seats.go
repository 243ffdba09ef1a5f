package seatimport

import (
	"context"
	"slices"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// maxRunLength leaves room in a request for the class and the unblocking of a run of new seats.
const maxRunLength = client.MaxEventCount - 2

// seatRun is seats with consecutive positions and indexes, and the same class cells.
type seatRun struct {
	seatReference // The first seat.
	seatCount     int
}

// isNew reports whether the seat had no label before the import.
func (r seatReference) isNew() bool {
	index := r.plan.seatIndexes[r.index]
	return index >= uint32(len(r.plan.isLabeled)) || !r.plan.isLabeled[index]
}

// needsUnblocking reports whether a seat is staged and for sale.
func (r seatReference) needsUnblocking() bool {
	return !r.getSeat().IsBlocked && r.plan.isStaged[r.plan.seatIndexes[r.index]]
}

func groupIntoRuns(seats []seatReference) (runs []seatRun) {
	for index, r := range seats {
		if index > 0 && runs[len(runs)-1].canAppend(r) {
			runs[len(runs)-1].seatCount++
		} else {
			runs = append(runs, seatRun{r, 1})
		}
	}
	return runs
}

func (run seatRun) canAppend(r seatReference) bool {
	return run.seatCount < maxRunLength && r.plan == run.plan && r.index == run.index+run.seatCount &&
		r.plan.seatIndexes[r.index] == r.plan.seatIndexes[r.index-1]+1 &&
		r.getSeat().Class == run.getSeat().Class && r.needsUnblocking() == run.needsUnblocking()
}

func (im *importer) locateRun(run seatRun) reservation.Seats {
	seats := im.locateSeat(run.seatReference)
	seats.Quantity = uint16(run.seatCount)
	return seats
}

// buildRunChain links the labels of new seats to their class and their unblocking. So a seat without a label has no
// class that another seat could inherit, and a seat with a label is never left staged.
func (im *importer) buildRunChain(run seatRun) (events []reservation.Event) {
	for offset := range run.seatCount {
		r := seatReference{run.plan, run.index + offset}
		events = append(events, im.buildLabelEvent(r, r.getSeat().HasGapBefore || !r.followsPreviousIndex()))
	}
	if run.getSeat().Class != nil {
		events = append(events, run.getSeat().Class.buildEvent(im.locateRun(run)))
	}
	if run.needsUnblocking() {
		events = append(events, reservation.NewUnblock(im.locateRun(run)))
	}
	return reservation.LinkEvents(events)
}

func (im *importer) buildLabelEvent(r seatReference, hasGapBefore bool) reservation.Event {
	return reservation.NewSetSeatLabel(im.Show, r.plan.id, r.plan.seatIndexes[r.index], r.getSeat().Label, hasGapBefore)
}

// writeNewSeats repeats a run without the unblocking of each seat that an operator has blocked since it was staged.
func (im *importer) writeNewSeats(ctx context.Context) error {
	for _, plan := range im.filterPlans(func(plan *sectionPlan) bool { return !plan.exists && !plan.IsPool }) {
		plan.isStaged = slices.Repeat([]bool{true}, int(plan.newCapacity))
		plan.wasBlocked = make([]bool, plan.newCapacity)
	}
	for seats := im.filterSeats(seatReference.isNew); len(seats) > 0; {
		runs := groupIntoRuns(seats)
		seats = nil
		err := submitChains(ctx, im, "writing seats", runs, im.buildRunChain,
			func(run seatRun, events []reservation.Event, results []reservation.Result) error {
				index := slices.IndexFunc(results, func(result reservation.Result) bool {
					return result.Status != reservation.StatusLinkedEventFailed
				})
				r := seatReference{run.plan, run.index + min(index, run.seatCount-1)}
				if results[index].Status != reservation.StatusSeatBlocked || !r.needsUnblocking() {
					return r.checkStatus(events[index].Operation, &results[index])
				}
				seatIndex := r.plan.seatIndexes[r.index]
				r.plan.isStaged[seatIndex], r.plan.wasBlocked[seatIndex] = false, true
				for offset := range run.seatCount {
					seats = append(seats, seatReference{run.plan, run.index + offset})
				}
				return nil
			})
		if err != nil {
			return err
		}
	}
	return nil
}
