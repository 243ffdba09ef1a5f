package seatimport

import (
	"context"
	"fmt"

	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// A spreadsheet that saves a manifest again turns seat 07 into 7. Importing that file would add every such
// seat a second time, so one physical seat could be sold twice. This file finds these cases before any write.

// readLabels returns the labels that lookups name, without the absent ones.
func (im *importer) readLabels(ctx context.Context, lookups []reservation.Event) ([]reservation.Label, error) {
	results, err := im.operations.Read(ctx, lookups)
	var labels []reservation.Label
	for ; len(results) > 0; results = results[reservation.LabelPartCount:] {
		if label, status := eventview.DecodeLabel(results); status.IsSuccess() {
			labels = append(labels, label)
		}
	}
	return labels, err
}

func (im *importer) readSeatLabels(
	ctx context.Context, plan *sectionPlan, seatIndexes []uint32,
) ([]reservation.Label, error) {
	var lookups []reservation.Event
	for _, index := range seatIndexes {
		parts := reservation.NewLookupSeatLabel(im.Show, plan.id, index)
		lookups = append(lookups, parts[:]...)
	}
	return im.readLabels(ctx, lookups)
}

func newSpellingError(line int, newName, existingName string) error {
	return &LineError{line, fmt.Errorf("%s is new, but the show has %s, which the file omits: "+
		"restore that spelling, or pass --literal-labels to add it anyway", newName, existingName)}
}

// checkSectionSpellings rejects a new section whose name is another spelling of an omitted one.
func (im *importer) checkSectionSpellings(ctx context.Context) error {
	if im.hasLiteralLabels {
		return nil
	}
	isListed := map[uint32]bool{}
	newPlans := spellingIndex[sectionPlan]{}
	for _, plan := range im.plans {
		isListed[plan.id] = true
		if !plan.exists {
			newPlans.addName(plan, plan.Label.String())
		}
	}
	var lookups []reservation.Event
	for id := range im.sectionIDEnd {
		if !isListed[id] && len(newPlans) > 0 {
			parts := reservation.NewLookupSectionLabel(im.Show, id)
			lookups = append(lookups, parts[:]...)
		}
	}
	labels, err := im.readLabels(ctx, lookups)
	for _, label := range labels {
		if plan := newPlans.findName(label.String()); plan != nil {
			return newSpellingError(plan.Line, fmt.Sprintf("section %q", plan.Label), fmt.Sprintf("%q", label))
		}
	}
	return err
}

// checkSeatSpellings rejects a new seat whose name is another spelling of an omitted one.
func (im *importer) checkSeatSpellings(ctx context.Context) error {
	for _, plan := range im.plans {
		if im.hasLiteralLabels || len(plan.unlistedIndexes) == 0 {
			continue
		}
		newSeats := spellingIndex[Seat]{}
		for index := range plan.Seats {
			if plan.seatIndexes[index] == unassigned {
				row, name := plan.Seats[index].Label.SplitRowAndSeat()
				newSeats.addName(&plan.Seats[index], row, name)
			}
		}
		if len(newSeats) == 0 {
			continue
		}
		labels, err := im.readSeatLabels(ctx, plan, plan.unlistedIndexes)
		if err != nil {
			return err
		}
		for _, label := range labels {
			if seat := newSeats.findName(label.SplitRowAndSeat()); seat != nil {
				newName := fmt.Sprintf("section %q %s", plan.Label, seat.formatName())
				return newSpellingError(int(seat.Line), newName, (&Seat{Label: label}).formatName())
			}
		}
	}
	return nil
}
