package seatimport

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

// checkUnmarkedBlocks labels two seats that an operator has added, of which the last blockedCount are blocked.
func checkUnmarkedBlocks(t *testing.T, blockedCount uint32) error {
	local := newLocalInventoryWithRules(t, wire.RulesVersion2)
	requireValue(local.importText(header + "S,A,1,2\n"))
	local.execute(reservation.NewSetCapacity(testShow, 0, 4),
		reservation.NewBlock(reservation.Seats{Show: testShow, Seat: 4 - blockedCount, Quantity: uint16(blockedCount)}))
	requireValue(local.importText(header + "S,A,1,6\n"))
	if section := requireValue(local.GetAvailability(t.Context(), testShow, 0)); section.Blocked != blockedCount {
		return fmt.Errorf("section = %+v, expected %d blocked seats", section, blockedCount)
	}
	return nil
}

func TestImportUnderRulesVersion2KeepsAnOperatorBlock(t *testing.T) {
	require.NoError(t, checkUnmarkedBlocks(t, 1))
}

func TestKnownBugImportUnderRulesVersion2UnblocksWhollyBlockedSeats(t *testing.T) {
	knownbug.ExpectFailure(t, checkUnmarkedBlocks(t, 2))
}

func TestInterruptedImportUnderRulesVersion2IsCompleted(t *testing.T) {
	const text = header + "S,A,1,4\n"
	for number, isIntercepted := 1, true; isIntercepted; number++ {
		local := newLocalInventoryWithRules(t, wire.RulesVersion2)
		requireValue(local.importText(header + "S,A,1,2\n"))
		isIntercepted, _ = local.importIntercepted(text, false, number,
			func([]reservation.Event) error { return errInjected })
		requireValue(local.importText(text))
		local.expectSeats("[S 4] A1:free A2:free A3:free A4:free")
	}
}

func TestKnownBugImportRepeatedAfterTheUpgradeLeavesSeatsBlocked(t *testing.T) {
	const text = header + "S,A,1,4\n"
	var violation error
	for number, isIntercepted := 1, true; isIntercepted; number++ {
		local := newLocalInventoryWithRules(t, wire.RulesVersion2)
		isIntercepted, _ = local.importIntercepted(text, false, number,
			func([]reservation.Event) error { return errInjected })
		local.machine.AdvanceTime(2, wire.RulesVersion3)
		if report := requireValue(local.importText(text)); report.KeptBlockedSeatCount != 0 {
			violation = fmt.Errorf("request %d: report = %+v, expected no blocked seat", number, report)
		}
	}
	knownbug.ExpectFailure(t, violation)
}
