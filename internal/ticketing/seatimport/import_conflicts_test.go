package seatimport

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/reservation"
)

const classifiedManifest = "section,row,first_seat,last_seat,capacity,allocation,price_level,accessible," +
	"section_rank,section_group,blocked\n" +
	"Floor,A,1,20,,presale,gold,no,1,lower,no\nLawn,,,,100,,lawn,no,,,\nPit,,,,70,public,,,,,\nPit,,,,30,presale,,,,,\n"

func formatConflicts(conflicts []Conflict) string {
	var text strings.Builder
	for _, c := range conflicts {
		fmt.Fprintf(&text, "%d %s %s%s %s>%s %d;", c.Line, c.Section, c.Column, c.Allocation, c.ShowValue,
			c.ManifestValue, c.SeatCount)
	}
	return text.String()
}

func TestRepeatedImportKeepsTheChangesOfAnOperator(t *testing.T) {
	toName := func(text string) reservation.ClassName { return requireValue(reservation.NewClassName(text)) }
	seats := reservation.Seats{Show: testShow, Seat: 3, Quantity: 12}
	lawn := reservation.Seats{Show: testShow, Section: 1, Quantity: 1}
	changedClass := reservation.Class{PriceLevel: toName("silver"), IsAccessible: true}
	for expected, change := range map[string]reservation.Event{
		"2 Floor allocation public>presale 20;": reservation.NewMoveAllocation(
			testShow, 0, toName("presale"), reservation.PublicAllocation),
		"2 Floor accessible yes>no 12;2 Floor price_level silver>gold 12;": reservation.NewSetSeatClass(
			seats, changedClass, true),
		"2 Floor section_group >lower 0;2 Floor section_rank 0>1 0;": reservation.NewSetSectionRanking(
			testShow, 0, reservation.SectionRanking{}),
		"3 Lawn capacity 60>100 0;":  reservation.NewSetCapacity(testShow, 1, 60),
		"3 Lawn capacity 160>100 0;": reservation.NewSetCapacity(testShow, 1, 160),
		"3 Lawn accessible yes>no 0;3 Lawn price_level silver>lawn 0;": reservation.NewSetSeatClass(
			lawn, changedClass, true),
		"4 Pit capacitypresale 0>30 0;4 Pit capacitypublic 100>70 0;": reservation.NewSetAllocationCapacity(
			testShow, 2, toName("presale"), 0),
	} {
		local, options := newLocalInventory(t), ImportOptions{Show: testShow}
		requireValue(local.importText(classifiedManifest))
		requireValue(local.Apply(t.Context(), change))
		manifest := mustParse(t, classifiedManifest+"Floor,B,1,10,,,,,,,\n", ParseOptions{})
		expectConflicts := func(step, expected string, conflicts []Conflict) {
			if actual := formatConflicts(conflicts); actual != expected {
				t.Errorf("%s: conflicts = %s, expected %s", step, actual, expected)
			}
		}
		expectConflicts("dry run", expected, requireValue(FindConflicts(t.Context(), local, manifest, options)))
		report := requireValue(Import(t.Context(), local, manifest, options))
		expectConflicts("import", expected, report.Conflicts)
		if report.CreatedSeatCount != 10 || report.ValueConflictCount != len(report.Conflicts) {
			t.Errorf("%s: report = %+v, expected 10 new seats and the count of the conflicts", expected, report)
		}
		expectConflicts("afterwards", expected, requireValue(FindConflicts(t.Context(), local, manifest, options)))
		requireValue(local.overwriteWithText(classifiedManifest))
		expectConflicts("after overwrite", "", requireValue(FindConflicts(t.Context(), local, manifest, options)))
	}
}

func TestDryRunNamesBlockedSeatsAndWritesNothing(t *testing.T) {
	local, options := newLocalInventory(t), ImportOptions{Show: testShow}
	manifest := mustParse(t, classifiedManifest, ParseOptions{})
	if conflicts := requireValue(FindConflicts(t.Context(), local, manifest, options)); conflicts != nil {
		t.Errorf("conflicts with a missing show = %v, expected none", conflicts)
	}
	if report := requireValue(local.importText(classifiedManifest)); !report.IsShowCreated {
		t.Error("the dry run has created the show")
	}
	requireValue(local.Apply(t.Context(), reservation.NewBlock(reservation.Seats{Show: testShow, Quantity: 2})))
	manifest = mustParse(t, classifiedManifest+"Box,A,1,2,,,,,,,\n", ParseOptions{})
	actual := formatConflicts(requireValue(FindConflicts(t.Context(), local, manifest, options)))
	if expected := "2 Floor blocked yes>no 2;"; actual != expected {
		t.Errorf("conflicts = %s, expected %s", actual, expected)
	}
	if report := requireValue(Import(t.Context(), local, manifest, options)); report.CreatedSectionCount != 1 {
		t.Errorf("report = %+v, expected that the import creates the section", report)
	}
}

func TestFirstPriceLevelOfExistingSeatsIsNoConflict(t *testing.T) {
	local := newLocalInventory(t)
	requireValue(local.importText("section,first_seat,last_seat,capacity\nS,1,20,\nLawn,,,5\n"))
	const format = "section,first_seat,last_seat,capacity,price_level\nS,1,20,,%[1]s\nLawn,,,5,%[1]s\n"
	for _, step := range []struct{ priceLevel, expected string }{
		{"gold", ""}, {"silver", "2 S price_level gold>silver 20;3 Lawn price_level gold>silver 0;"},
	} {
		manifest := mustParse(t, fmt.Sprintf(format, step.priceLevel), ParseOptions{})
		report := requireValue(Import(t.Context(), local, manifest, ImportOptions{Show: testShow}))
		if actual := formatConflicts(report.Conflicts); actual != step.expected {
			t.Errorf("%s: conflicts = %s, expected %s", step.priceLevel, actual, step.expected)
		}
	}
}
