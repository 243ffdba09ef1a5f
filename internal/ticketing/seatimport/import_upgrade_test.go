package seatimport

import (
	"errors"
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

// checkOverlappingImports begins an import under rules version 2. Before each of its requests in turn, a second import
// runs under secondVersion. If the first had begun by then, the second's price level must stay.
func checkOverlappingImports(t *testing.T, secondVersion wire.RulesVersion) (violation error) {
	const firstRequestAfterBegin = 3
	for _, showExists := range []bool{false, true} {
		for number, isIntercepted := firstRequestAfterBegin, true; isIntercepted; number++ {
			local := newLocalInventoryWithRules(t, wire.RulesVersion2)
			if showExists {
				requireValue(local.importText(classHeader + "S,A,1,5\n"))
			}
			var report reservation.ImportReport
			isIntercepted, _ = local.importIntercepted(classHeader+"S,A,1,5,,Gold\n", false, number,
				func([]reservation.Event) error {
					local.machine.AdvanceTime(2, secondVersion)
					report = requireValue(local.importText(classHeader + "S,A,1,5,,Bronze\n"))
					return nil
				})
			bronze := local.countClass("", "Bronze")
			if isIntercepted && int(bronze.Free)+report.KeptBlockedSeatCount != 5 {
				violation = errors.Join(violation, fmt.Errorf("request %d: Bronze = %+v, expected 5", number, bronze))
			}
		}
	}
	return violation
}

func TestImportSupersedesOneThatBeganBeforeTheUpgrade(t *testing.T) {
	require.NoError(t, checkOverlappingImports(t, wire.RulesVersion3))
}

func TestKnownBugImportUnderRulesVersion2SupersedesNoOther(t *testing.T) {
	knownbug.ExpectFailure(t, checkOverlappingImports(t, wire.RulesVersion2))
}

func TestSingleImportContinuesAcrossTheUpgrade(t *testing.T) {
	for number, isIntercepted := 1, true; isIntercepted; number++ {
		local := newLocalInventoryWithRules(t, wire.RulesVersion2)
		requireValue(local.importText(classHeader + "S,A,1,2\n"))
		var err error
		isIntercepted, err = local.importIntercepted(classHeader+"S,A,1,5,,Gold\n", false, number,
			func([]reservation.Event) error {
				local.machine.AdvanceTime(2, wire.RulesVersion3)
				return nil
			})
		if gold := local.countClass("", "Gold"); err != nil || gold.Free != 5 {
			t.Errorf("upgrade before request %d: error = %v, Gold = %+v, expected 5 free seats", number, err, gold)
		}
	}
}
