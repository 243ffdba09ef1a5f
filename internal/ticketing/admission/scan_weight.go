package admission

import (
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

const (
	// maxRecentScanCount bounds scanWeigher.recentScans.
	maxRecentScanCount = 4096
	// repeatedScanWeight allows a connection 36 scans in flight. A filtered scan takes up to 0.12 ms.
	repeatedScanWeight = packlog.MaxInFlightWeight / 36
	// unhintedScanWeight covers a filtered scan of the largest section that is not in the weight hint.
	unhintedScanWeight = 32
)

func isScan(event *reservation.Event) bool {
	return event.Operation == reservation.OperationHoldBestAvailable ||
		event.Operation == reservation.OperationLookupAvailability
}

func computeScanWeight(eventBytes []byte) (weight int32) {
	events := eventview.ViewEvents(eventBytes)
	for index := range events {
		if isScan(&events[index]) {
			weight += unhintedScanWeight
		}
	}
	return weight
}

// predictHint returns the bits of the large sections that events create.
func predictHint(eventBytes []byte) (mask uint64) {
	events := eventview.ViewEvents(eventBytes)
	for index := range events {
		event := &events[index]
		if event.Operation == reservation.OperationCreateSection && event.Value > LargeSectionSeatCount {
			mask |= 1 << GetSectionBitIndex(event.Show, event.Section)
		}
	}
	return mask
}

// sectionScan identifies work that the state machine does at most once per second: a count of a section,
// or a search of it for quantity seats.
type sectionScan struct {
	show, section uint32
	quantity      uint16
}

// scanWeigher weighs the scans of large sections. The first one in a second takes milliseconds, so a connection
// has one such request in flight. See journal/231-request-work-budget.md
// and journal/bugs/452-filtered-search-weight.md.
type scanWeigher struct {
	recentScans map[sectionScan]bool // Those of the current second.
	second      time.Duration
}

// weighScans returns the weight of the scans of large sections in events. It records only the first new scan,
// because the later ones may exceed the request's work budget.
func (w *scanWeigher) weighScans(now time.Duration, largeSectionMask uint64, eventBytes []byte) (weight int32) {
	events := eventview.ViewEvents(eventBytes)
	if w.recentScans == nil || now/time.Second != w.second || len(w.recentScans) == maxRecentScanCount {
		w.recentScans, w.second = map[sectionScan]bool{}, now/time.Second
	}
	for index := range events {
		event := &events[index]
		scan := sectionScan{show: event.Show, section: event.Section}
		if event.Operation == reservation.OperationHoldBestAvailable {
			scan.quantity = event.Quantity
		}
		if !isScan(event) || largeSectionMask>>GetSectionBitIndex(event.Show, event.Section)&1 == 0 {
			continue
		}
		if !w.recentScans[scan] {
			w.recentScans[scan] = true
			return packlog.MaxInFlightWeight
		}
		weight += repeatedScanWeight
	}
	return weight
}
