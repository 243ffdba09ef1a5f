package seatimport

import (
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/reservation"
)

func (l *localInventory) expectSeats(expected string) {
	l.t.Helper()
	if actual := strings.Join(l.listSeats(), " "); actual != expected {
		l.t.Errorf("seats = %s, expected %s", actual, expected)
	}
}

// formatGaps returns the seat names of the first section in index order, with | for a gap.
func (l *localInventory) formatGaps() string {
	var text strings.Builder
	for index := range l.countClass("", "").Capacity {
		lookups := reservation.NewLookupSeatLabel(testShow, 0, index)
		results := l.execute(lookups[:]...)
		_, name := reservation.JoinLabel(results).SplitRowAndSeat()
		text.WriteString(map[bool]string{true: "|", false: " "}[results[0].HasGapBefore()] + name)
	}
	return text.String()
}

func TestRepeatedImportChangesOnlyStatedAisles(t *testing.T) {
	formatRow := func(lines string) string {
		return "section,row,seat,last_seat,aisle_before\nS,A," + strings.ReplaceAll(lines, " ", "\nS,A,")
	}
	for _, c := range [][3]string{
		{"1,6", "4,6,no", "|1 2 3 4 5 6"},
		{"1,6", "2,3 5,6", "|1 2 3 4 5 6"},
		{"1,6", "1 3 5", "|1 2 3 4 5 6"},
		{"1,6", "1 2 5 6 3 4", "|1 2 3 4 5 6"},
		{"1 2 3,,yes 4", "1 2 3 4", "|1 2|3 4"},
		{"1 2 3,,yes 4", "1,4", "|1 2|3 4"},
		{"1 2 3,,yes 4", "4 3 2 1", "|1 2|3 4"},
		{"1 2 3,,yes 4", "2 3,,no", "|1 2 3 4"},
		{"12 14,,no", "12 14", "|12 14"},
		{"1,4", "3,,yes", "|1 2|3 4"},
		{"1,4", "1,2 3,4", "|1 2|3 4"},
		{"1,4", "4,3 2,1", "|1 2|3 4"},
		{"1,4", "1 2 2A 3 4", "|1 2|3 4|2A"},
		{"1,4", "4 3 2A 2 1", "|1 2|3 4|2A"},
		{"1,4", "1,6", "|1 2 3 4 5 6"},
	} {
		local := newLocalInventory(t)
		requireValue(local.importText(formatRow(c[0])))
		requireValue(local.importText(formatRow(c[1])))
		if actual := local.formatGaps(); actual != c[2] {
			t.Errorf("%q, then %q: row = %s, expected %s", c[0], c[1], actual, c[2])
		}
	}
}

func TestRemovedSeatsStayWithdrawn(t *testing.T) {
	local := newLocalInventory(t)
	requireValue(local.importText(classHeader + "S,A,1,1\nS,Z,1,3\n"))
	local.execute(reservation.NewSetCapacity(testShow, 0, 1))
	for range 2 {
		if _, err := local.importText(classHeader + "S,A,1,1\nS,B,1,2,,Gold\n"); err != nil {
			t.Fatal(err)
		}
		local.expectSeats("[S 6] A1:free Z1:blocked Z2:blocked Z3:blocked B1:free B2:free")
	}
	if gold := local.countClass("", "Gold"); gold.Capacity != 2 {
		t.Errorf("Gold = %+v, expected 2 seats", gold)
	}
}

const poolHeader = "section,capacity,allocation\n"

func TestOmittedAllocationsKeepTheirTickets(t *testing.T) {
	for lines, expected := range map[string][2]uint32{
		"Pit,65,public": {65, 30}, "Pit,40,public\nPit,30,fans": {40, 30},
		"Pit,20,presale": {0, 20}, "Pit,90": {60, 30},
	} {
		local := newLocalInventory(t)
		requireValue(local.overwriteWithText(poolHeader + "Pit,70,public\nPit,30,presale\n"))
		_, err := local.overwriteWithText(poolHeader + lines)
		actual := [2]uint32{local.countClass("public", "").Capacity, local.countClass("presale", "").Capacity}
		if err != nil || actual != expected {
			t.Errorf("%q: error = %v, public and presale = %v, expected %v", lines, err, actual, expected)
		}
	}
}

func TestTooSmallAPoolFailsBeforeAnyChange(t *testing.T) {
	local, id := newLocalInventory(t), reservation.ID{1}
	requireValue(local.overwriteWithText(poolHeader + "Pit,70,public\nPit,30,presale\n"))
	requireValue(local.Hold(t.Context(), reservation.Seats{Show: testShow, Quantity: 10}, id, id, 0))
	for _, lines := range []string{"Pit,9,public\nPit,30,presale", "Pit,39", "Pit,100,presale"} {
		if _, err := local.overwriteWithText(poolHeader + "Lawn,5\n" + lines); err == nil {
			t.Errorf("%q: no error", lines)
		}
		local.expectSeats("[Pit 100]")
	}
}

func TestNumberFormatCreatesNoSecondName(t *testing.T) {
	local := newLocalInventory(t)
	requireValue(local.importText(classHeader + "101,1,1,2,,1\n"))
	for line, isAccepted := range map[string]bool{
		"101.0,1.0,1.0,2.0": true, "101.000,1,1,2": false, "101,1,1,2,,1.00": false,
	} {
		if _, err := local.importText(classHeader + line); (err == nil) != isAccepted {
			t.Errorf("%s: error = %v, expected acceptance = %v", line, err, isAccepted)
		}
		local.expectSeats("[101 2] 11:free 12:free")
	}
}

func TestImportFillsTheSeatLimit(t *testing.T) {
	local := newLocalInventory(t)
	report := requireValue(local.importText(header + "S,A,1,33000\nT,A,1,32536\n"))
	if report.CreatedSeatCount != 1<<16 {
		t.Errorf("report = %+v, expected 65536 new seats", report)
	}
}

// newOperatorSection returns a show whose section S has 2 seats without labels, the first blockedCount of them blocked.
func newOperatorSection(t *testing.T, blockedCount uint16) *localInventory {
	local, creation := newLocalInventory(t), reservation.NewCreateSection(testShow, 0, 2)
	creation.Quantity = 100
	local.execute(reservation.NewCreateShow(testShow, 0), creation,
		reservation.NewSetSectionLabel(testShow, 0, requireValue(reservation.NewSectionLabel("S"))),
		reservation.NewBlock(reservation.Seats{Show: testShow, Quantity: blockedCount}))
	return local
}

func TestImportKeepsOperatorBlocksOfUnlabeledSeats(t *testing.T) {
	local := newOperatorSection(t, 1)
	requireValue(local.importText(header + "S,A,1,3\n"))
	local.expectSeats("[S 3] A1:blocked A2:free A3:free")
}

func TestImportKeepsAWhollyBlockedOperatorSection(t *testing.T) {
	local := newOperatorSection(t, 2)
	requireValue(local.importText(header + "S,A,1,2\n"))
	local.expectSeats("[S 2] A1:blocked A2:blocked")
}
