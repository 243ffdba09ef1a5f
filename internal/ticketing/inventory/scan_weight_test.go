package inventory

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/admission"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

func TestScanWeightCoversFilteredSearchesOfEverySectionSize(t *testing.T) {
	// A repeated search of the largest section has this ratio, and no smaller section may have a higher one.
	const maxWorkPerWeight = 771
	for _, capacity := range []uint32{groupSize, 1000, admission.LargeClassifiedSectionSeatCount,
		admission.LargeClassifiedSectionSeatCount + 1, reservation.MaxClassifiedCapacity} {
		h, requests := newFilteredSearches(t, capacity)
		h.rulesVersion = wire.RulesVersion3 // Later rules do not scan.
		h.advanceTime(0)
		rules, events := admission.New(), eventview.ViewEventBytes(requests[0])
		weighWithHint := rules.NewHintWeigher()
		for range 3 {
			_, work := h.executeMetered(requests[0], false)
			weight := max(rules.ComputeScanWeight(events), weighWithHint(h.now, h.machine.GetWeightHint(), events))
			if work == 0 || work > int64(weight)*maxWorkPerWeight {
				t.Errorf("capacity %d: scan work is %d at scan weight %d, expected 1 to %d per unit of weight",
					capacity, work, weight, maxWorkPerWeight)
			}
		}
	}
}
