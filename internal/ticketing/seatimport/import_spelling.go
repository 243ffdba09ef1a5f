package seatimport

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"

	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// A spreadsheet that saves a manifest again turns seat 07 into 7. Importing that file would add every such
// seat a second time, so one physical seat could be sold twice. This file finds these cases before any write.

var (
	// amountPattern matches 49.50 and €49,50. Its third group omits the trailing zeros.
	amountPattern = regexp.MustCompile(`^(\p{Sc}?)\s*0*([0-9]*)[.,]([0-9]*?)0*\s*(\p{Sc}?)$`)
	timeLayouts   = []string{"15:04", "15:04:05", "3:04pm", "3:04:05pm"}
	// spreadsheetEncodings are those in which a spreadsheet opens a UTF-8 file without a byte order mark.
	spreadsheetEncodings = []*charmap.Charmap{
		charmap.Windows1252, charmap.Windows1250, charmap.Windows1251, charmap.Macintosh,
	}
)

// foldSavedName is foldName, but also ignores the format of a decimal or a time, and UTF-8 that was decoded as
// another encoding. It is only for names that the file omits: 2.1 and 2.10 may be two sections of one file.
func foldSavedName(name string) string {
	for _, encoding := range spreadsheetEncodings {
		if encoded, err := encoding.NewEncoder().String(name); err == nil && utf8.ValidString(encoded) {
			name = encoded
			break
		}
	}
	if groups := amountPattern.FindStringSubmatch(name); groups != nil {
		name = groups[1] + groups[4] + cmp.Or(groups[2], "0") + "." + groups[3]
	} else if strings.Contains(name, ":") {
		for _, layout := range timeLayouts {
			if parsed, err := time.Parse(layout, strings.ToLower(strings.ReplaceAll(name, " ", ""))); err == nil {
				return parsed.Format(time.TimeOnly)
			}
		}
	}
	return foldName(name)
}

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
	newPlans := map[string]*sectionPlan{}
	for _, plan := range im.plans {
		isListed[plan.id] = true
		if !plan.exists {
			newPlans[foldSavedName(plan.Label.String())] = plan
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
		if plan := newPlans[foldSavedName(label.String())]; plan != nil {
			return newSpellingError(plan.Line, fmt.Sprintf("section %q", plan.Label), fmt.Sprintf("%q", label))
		}
	}
	return err
}

func foldSeatLabel(label reservation.Label) [2]string {
	row, seat := label.SplitRowAndSeat()
	return [2]string{foldSavedName(row), foldSavedName(seat)}
}

// checkSeatSpellings rejects a new seat whose name is another spelling of an omitted one.
func (im *importer) checkSeatSpellings(ctx context.Context) error {
	for _, plan := range im.plans {
		if im.hasLiteralLabels || len(plan.unlistedIndexes) == 0 {
			continue
		}
		newSeats := map[[2]string]*Seat{}
		for index := range plan.Seats {
			if plan.seatIndexes[index] == unassigned {
				newSeats[foldSeatLabel(plan.Seats[index].Label)] = &plan.Seats[index]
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
			if seat := newSeats[foldSeatLabel(label)]; seat != nil {
				newName := fmt.Sprintf("section %q %s", plan.Label, seat.formatName())
				return newSpellingError(int(seat.Line), newName, (&Seat{Label: label}).formatName())
			}
		}
	}
	return nil
}
