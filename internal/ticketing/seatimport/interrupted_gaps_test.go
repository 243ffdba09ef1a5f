package seatimport

import (
	"testing"

	"github.com/palomar-seats/packlog/reservation"
)

// Seat 2 gets the index that an operator has added, and replaces seat 3 as the neighbor of seat 1.
func TestInterruptedImportSeparatesTheNeighborsOfAnOperatorSeat(t *testing.T) {
	const firstLines = "section,row,seat\nS,A,1\n"
	for lines, expected := range map[string]string{"S,A,2\nS,A,3\nS,A,9": "|1|3 5|2|9", "S,A,2\nS,A,8": "|1|3 5|2|8"} {
		for number, isIntercepted := 1, true; isIntercepted; number++ {
			local := newLocalInventory(t)
			requireValue(local.importText(firstLines + "S,A,3\nS,A,5"))
			local.execute(reservation.NewSetCapacity(testShow, 0, 4))
			isIntercepted, _ = local.importIntercepted(firstLines+lines, false, number,
				func([]reservation.Event) error { return errInjected })
			requireValue(local.importText(firstLines + lines))
			if actual := local.formatGaps(); actual != expected {
				t.Errorf("%q, failure of request %d: gaps = %s, expected %s", lines, number, actual, expected)
			}
		}
	}
}

// The concurrent requests of an interrupted import can leave indexes without a label below labeled ones.
func TestNewSeatIsNotAdjacentToAnOmittedSeatAtTheNextIndex(t *testing.T) {
	local := newLocalInventory(t)
	requireValue(local.importText("section,row,seat\nS,A,1"))
	local.execute(reservation.NewSetCapacity(testShow, 0, 4),
		reservation.NewSetSeatLabel(testShow, 0, 3, requireValue(reservation.NewSeatLabel("A", "4")), false))
	requireValue(local.importText("section,row,seat\nS,Z,8\nS,Z,9"))
	if actual, expected := local.formatGaps(), "|1|8 9|4"; actual != expected {
		t.Errorf("gaps = %s, expected %s", actual, expected)
	}
}
