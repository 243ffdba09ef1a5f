package gateway

import (
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

// maxRecentScanCount bounds Weigher.recentScans.
const maxRecentScanCount = 4096

// sectionScan identifies work that the state machine does at most once per second: a count of a section,
// or a search of it for quantity seats.
type sectionScan struct {
	show, section uint32
	quantity      uint16
}

// Weigher computes the weights of requests. The first scan of a large section takes milliseconds, so a
// connection has one such request in flight. See journal/231-request-work-budget.md.
type Weigher struct {
	// LargeSectionMask is that of the primary's latest wire.GatewayStatus.
	LargeSectionMask uint64

	recentScans map[sectionScan]bool // Those of the current second.
	second      time.Duration
}

// ComputeWeight returns the weight of a request that is admitted at now. Its events need not be valid.
func (w *Weigher) ComputeWeight(now time.Duration, eventBytes []byte) int32 {
	if w.LargeSectionMask == 0 {
		return computeWeight(eventBytes)
	}
	return max(computeWeight(eventBytes), w.recordFirstScan(now, eventview.ViewEvents(eventBytes)))
}

// recordFirstScan returns the weight of the first new scan of a large section in events, or 0. It does not
// record the later ones, which may exceed the request's work budget.
func (w *Weigher) recordFirstScan(now time.Duration, events []reservation.Event) int32 {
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
		isLarge := w.LargeSectionMask>>wire.GetSectionBitIndex(event.Show, event.Section)&1 != 0
		if isLarge && !w.recentScans[scan] {
			w.recentScans[scan] = true
			return DefaultMaxInFlightWeight
		}
	}
	return 0
}
