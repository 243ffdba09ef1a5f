package admission

import (
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// maxRecentScanCount bounds scanWeigher.recentScans.
const maxRecentScanCount = 4096

// sectionScan identifies work that the state machine does at most once per second: a count of a section,
// or a search of it for quantity seats.
type sectionScan struct {
	show, section uint32
	quantity      uint16
}

// scanWeigher finds the first scan of a large section. That takes milliseconds, so a
// connection has one such request in flight. See journal/231-request-work-budget.md.
type scanWeigher struct {
	recentScans map[sectionScan]bool // Those of the current second.
	second      time.Duration
}

// recordFirstScan returns the weight of the first new scan of a large section in events, or 0. It does not
// record the later ones, which may exceed the request's work budget.
func (w *scanWeigher) recordFirstScan(now time.Duration, largeSectionMask uint64, eventBytes []byte) int32 {
	events := eventview.ViewEvents(eventBytes)
	if w.recentScans == nil || now/time.Second != w.second || len(w.recentScans) == maxRecentScanCount {
		w.recentScans, w.second = map[sectionScan]bool{}, now/time.Second
	}
	for index := range events {
		event := &events[index]
		scan := sectionScan{show: event.Show, section: event.Section}
		if event.Operation == reservation.OperationHoldBestAvailable {
			scan.quantity = event.Quantity
		} else if event.Operation != reservation.OperationLookupAvailability {
			continue
		}
		isLarge := largeSectionMask>>GetSectionBitIndex(event.Show, event.Section)&1 != 0
		if isLarge && !w.recentScans[scan] {
			w.recentScans[scan] = true
			return packlog.MaxInFlightWeight
		}
	}
	return 0
}
