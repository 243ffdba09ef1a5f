package seatimport

import (
	"context"

	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// classUpdate is a write to the class of existing seats.
type classUpdate struct {
	seatRun
	change ClassChange
}

// planExistingClasses sets classUpdates, and poolClassChange of each plan.
func (im *importer) planExistingClasses(ctx context.Context) error {
	var scans []seatRun
	for _, run := range groupIntoRuns(im.filterSeats(func(r seatReference) bool {
		return r.getSeat().Class != nil && !r.isNew()
	})) {
		for offset := 0; offset < run.seatCount; offset += reservation.MaxClassScanQuantity {
			first := seatReference{run.plan, run.index + offset}
			scans = append(scans, seatRun{first, min(reservation.MaxClassScanQuantity, run.seatCount-offset)})
		}
	}
	err := submitAll(ctx, im, "reading classes", scans,
		func(run seatRun) reservation.Event { return reservation.NewScanClasses(im.locateRun(run)) },
		func(run seatRun, result *reservation.Result) error {
			if result.Status.IsSuccess() {
				im.planScannedSeats(run, result)
			}
			return run.checkStatus(reservation.OperationScanClasses, result)
		})
	if err != nil {
		return err
	}
	pools := im.filterPlans(func(plan *sectionPlan) bool { return plan.exists && plan.PoolClass != ClassChange{} })
	return submitAll(ctx, im, "reading classes", pools,
		func(plan *sectionPlan) reservation.Event { return reservation.NewScanClasses(im.locatePool(plan)) },
		func(plan *sectionPlan, result *reservation.Result) error {
			if result.Status.IsSuccess() {
				code := result.GetScannedClass(0)
				plan.poolClassChange = im.selectClassParts(plan.locateConflict(), code, plan.PoolClass)
			}
			return plan.checkStatus(reservation.OperationScanClasses, result)
		})
}

func (im *importer) planScannedSeats(run seatRun, result *reservation.Result) {
	var previousChange ClassChange
	for offset := range run.seatCount {
		r := seatReference{run.plan, run.index + offset}
		location := Conflict{Line: int(r.getSeat().Line), Section: r.plan.Label.String(), SeatCount: 1}
		change := im.selectClassParts(location, result.GetScannedClass(offset), *r.getSeat().Class)
		switch change {
		case ClassChange{}:
		case previousChange:
			im.classUpdates[len(im.classUpdates)-1].seatCount++
		default:
			im.classUpdates = append(im.classUpdates, classUpdate{seatRun{r, 1}, change})
		}
		previousChange = change
	}
}

// selectClassParts returns the parts of cells that the import writes to a seat or a pool with the class code.
// No operation removes a price level, so giving a seat its first one undoes nothing.
func (im *importer) selectClassParts(
	location Conflict, code reservation.ClassCode, cells ClassChange,
) (change ClassChange) {
	allocation := reservation.PublicAllocation
	if number := code.GetAllocationNumber(); number > 0 {
		allocation = im.getComposedClassName(columnAllocation, number)
	}
	if !cells.Allocation.IsZero() && shouldReplaceValue(im, location, columnAllocation, allocation, cells.Allocation) {
		change.Allocation = cells.Allocation
	}
	if number := code.GetPriceLevelNumber(); !cells.PriceLevel.IsZero() && (number == 0 || shouldReplaceValue(
		im, location, columnPriceLevel, im.getComposedClassName(columnPriceLevel, number), cells.PriceLevel)) {
		change.PriceLevel = cells.PriceLevel
	}
	isAccessible := code&reservation.ClassAccessible != 0
	if cells.SetsAccessible && shouldReplaceValue(im, location, columnAccessible, isAccessible, cells.IsAccessible) {
		change.SetsAccessible, change.IsAccessible = true, cells.IsAccessible
	}
	return change
}

// getComposedClassName returns the zero name for a number that an operator has created during the import.
func (im *importer) getComposedClassName(c column, number uint32) (name reservation.ClassName) {
	if names := im.classNames[c]; int(number) <= len(names) {
		name = names[number-1]
		eventview.ComposeName(name[:])
	}
	return name
}

func (im *importer) classifyExistingSeats(ctx context.Context) error {
	return submitAll(ctx, im, "writing classes", im.classUpdates,
		func(update classUpdate) reservation.Event {
			return update.change.buildEvent(im.locateRun(update.seatRun))
		},
		func(update classUpdate, result *reservation.Result) error {
			return update.checkStatus(reservation.OperationSetSeatClass, result)
		})
}

func (change *ClassChange) buildEvent(seats reservation.Seats) reservation.Event {
	return reservation.NewSetSeatClass(seats, change.Class, change.SetsAccessible)
}
