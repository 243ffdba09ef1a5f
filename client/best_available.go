package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/reservation"
)

// HoldBestAvailableInSections holds quantity adjacent seats in the first of 1 to 64 sections that has
// them, and returns that section. A retry returns the same seats. If every section is rejected, the error
// describes all of them: it is StatusSoldOut only if each is sold out.
func (o Operations) HoldBestAvailableInSections(
	ctx context.Context, show uint32, sections []uint32, quantity uint16,
	reservationID, customerID reservation.ID, timeoutSeconds uint32,
) (section uint32, result reservation.Result, err error) {
	index, result, err := o.ApplyFirst(ctx, reservation.NewHoldBestAvailableInSections(
		show, sections, quantity, reservationID, customerID, timeoutSeconds)...)
	if result.Status != 0 {
		section = sections[index]
	}
	return section, result, err
}

// ApplyFirst submits the events of reservation.NewHoldBestAvailableInSections, which the caller may have
// modified. It returns the index and the result of the one that succeeded, or of the decisive rejection.
// It submits none of them if [Operations.CheckSearchClasses] fails. That check is a request of its own, which it
// omits if earlier searches have found the same sections and classes.
func (o Operations) ApplyFirst(ctx context.Context, events ...reservation.Event) (int, reservation.Result, error) {
	isChecked := o.checked.containsAll(events)
	if !isChecked {
		if err := o.CheckSearchClasses(ctx, events); err != nil {
			return 0, reservation.Result{}, err
		}
	}
	results, err := o.submitter.Submit(ctx, events...)
	if !isChecked || slices.ContainsFunc(results, lacksTarget) {
		o.checked.recordResults(events, results)
	}
	// Further requests search the sections that the work budget of one request did not reach.
	for searchedCount := 0; err == nil; {
		index := SelectDecisiveResult(results)
		if results[index].Status != reservation.StatusWorkLimitExceeded || index == searchedCount {
			return index, results[index], checkResult(&events[index], &results[index])
		}
		searchedCount = index
		var remaining []reservation.Result
		remaining, err = o.submitter.Submit(ctx, events[index:]...)
		copy(results[index:], remaining)
	}
	return 0, reservation.Result{}, err
}

// checkSearchSections reads seat 0 of each section, which is the cheapest lookup that needs a seated section.
func (o Operations) checkSearchSections(ctx context.Context, events []reservation.Event) error {
	var lookups []reservation.Event
	for index := range events {
		lookups = append(lookups, reservation.NewLookup(events[index].Show, events[index].Section, 0))
	}
	if lookups = slices.Compact(lookups); len(lookups) < 2 || len(lookups) > MaxEventCount {
		return nil
	}
	results, err := o.Read(ctx, lookups)
	for index := range results {
		if status := results[index].Status; status == reservation.StatusSectionNotFound ||
			status == reservation.StatusWrongSectionKind {
			return fmt.Errorf("section %d: %w", lookups[index].Section,
				NewRejectionError(reservation.OperationHoldBestAvailable, &results[index]))
		}
	}
	return err
}

// sectionRejections are the rejections that say nothing about the other sections, the most useful first. Each
// other section reports StatusReservationConflict if one has the order line.
var sectionRejections = []reservation.Status{
	reservation.StatusReservationConflict, reservation.StatusTemporarilyHeld, reservation.StatusNoAdjacentSeats,
	reservation.StatusSoldOut,
}

// SelectDecisiveResult returns the index of the result that [Operations.ApplyFirst] reports.
func SelectDecisiveResult(results []reservation.Result) (selectedIndex int) {
	for index := range results {
		if rankStatus(results[index].Status) < rankStatus(results[selectedIndex].Status) {
			selectedIndex = index
		}
	}
	return selectedIndex
}

func rankStatus(status reservation.Status) int {
	switch {
	case status.IsSuccess():
		return 0
	case status == reservation.StatusWorkLimitExceeded:
		return 1
	case !slices.Contains(sectionRejections, status):
		return 2
	default:
		return 3 + slices.Index(sectionRejections, status)
	}
}
