package inventory

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/reservation"
)

// Only the gateway's weights bound this work, so a gateway without a current hint admits all of it.
func TestKnownBugWindowOfOneSessionExceedsTheScanBound(t *testing.T) {
	var violation error
	for seed, steps := range buildCostCorpus() {
		if work := verifyRequestCost(t, wire.LatestRulesVersion, uint64(seed), steps); work > maxBurstScanWork {
			violation = fmt.Errorf("seed %d: scan work = %d, expected at most %d", seed, work, maxBurstScanWork)
			break
		}
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugPoolsOfSeveralShowsUseUpTheTickets(t *testing.T) {
	const seatCount, floodedShowCount = 1024, 10
	h := newLargeHarness(t, Limits{MaxSeatCount: seatCount})
	h.expectOK(reservation.NewCreateShow(0, 0), reservation.NewCreateSection(0, seatedSection, 10))
	for show := uint32(1); show <= floodedShowCount; show++ {
		h.expectOK(reservation.NewCreateShow(show, 0), reservation.NewCreatePool(show, 0, seatCount))
		for number := range uint32(seatCount) {
			hold := newHold(reservation.Seats{Show: show, Quantity: 1}, makeID(seatCount+number))
			h.executeRequest([]reservation.Event{hold}, false)
		}
	}
	var violation error
	hold := newHold(selectSeats(seatedSection, 0, 2), alice)
	if h.executeRequest([]reservation.Event{hold}, false)[0].Status == reservation.StatusStateFull {
		violation = fmt.Errorf("the pools of %d shows leave no ticket for the first hold of another", floodedShowCount)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugOneChannelFillsTheEndedHolds(t *testing.T) {
	const orderCount = 500
	h := newVenueWithLimits(t, Limits{MaxEndedHoldCount: 2 * orderCount, SeatCountCeiling: 1024})
	for number := range uint32(orderCount) {
		h.holdAndRelease(makeID(number))
	}
	h.machine.channel = 1
	var violation error
	if result := h.holdAndRelease(h.makeDatedID(0, 0)); result.GetFullTable() == reservation.TableEndedHolds {
		violation = fmt.Errorf("status of a hold in another channel = %v, expected ok", result.Status)
	}
	knownbug.ExpectFailure(t, violation)
}
