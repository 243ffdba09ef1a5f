package seatimport

import (
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

func TestSearchAcceptsADecomposedPriceLevelOnlyIfTheClusterFindsIt(t *testing.T) {
	const name = "Prive\u0301"
	for version, expected := range map[wire.RulesVersion]reservation.Status{
		wire.RulesVersion2: reservation.StatusClassNotFound, wire.RulesVersion3: 0,
	} {
		local := newLocalInventory(t)
		requireValue(local.importText(classHeader + "S,A,1,2,," + name + "\nS,B,1,2,,Gold\n"))
		local.machine.AdvanceTime(2, version)
		var searches []reservation.Event
		for _, priceLevel := range []string{name, "Gold"} {
			var class reservation.Class
			copy(class.PriceLevel[:], priceLevel)
			search := reservation.NewHoldBestAvailable(testShow, 0, 1, reservation.ID{1}, reservation.ID{1}, 0)
			searches = append(searches, search.WithClass(class))
		}
		if err := local.CheckSearchClasses(t.Context(), searches); client.GetRejectionStatus(err) != expected {
			t.Errorf("rules version %d: error = %v, expected status %v", version, err, expected)
		}
	}
}
