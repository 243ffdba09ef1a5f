package inventory

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/admission"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

func TestScanWeightCoversFilteredSearchesOfEverySectionSize(t *testing.T) {
	checkFilteredSearchWeights(t, wire.RulesVersion3, 1)
	checkFilteredSearchWeights(t, wire.LatestRulesVersion, 0) // A rejection in the seatIndex does not scan.
}

func checkFilteredSearchWeights(t *testing.T, rulesVersion wire.RulesVersion, minWork int64) {
	// A repeated search of the largest section has this ratio, and no smaller section may have a higher one.
	const maxWorkPerWeight = 771
	for _, capacity := range []uint32{groupSize, 1000, admission.LargeClassifiedSectionSeatCount,
		admission.LargeClassifiedSectionSeatCount + 1, reservation.MaxClassifiedCapacity} {
		h, requests := newFilteredSearches(t, capacity)
		h.rulesVersion = rulesVersion
		h.advanceTime(0)
		rules, events := admission.New(), eventview.ViewEventBytes(requests[0])
		weighWithHint := rules.NewHintWeigher()
		for range 3 {
			_, work := h.executeMetered(requests[0], false)
			weight := max(rules.ComputeScanWeight(events), weighWithHint(h.now, h.machine.GetWeightHint(), events))
			if work < minWork || work > int64(weight)*maxWorkPerWeight {
				t.Errorf("capacity %d: scan work is %d at scan weight %d, expected %d to %d per unit of weight",
					capacity, work, weight, minWork, maxWorkPerWeight)
			}
		}
	}
}
