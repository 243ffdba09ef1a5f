package inventory

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/reservation"
)

// checkNotApplied executes an event and returns an error if it has StatusOK.
func (h *harness) checkNotApplied(event reservation.Event) error {
	if h.executeRequest([]reservation.Event{event}, true)[0].Status == reservation.StatusOK {
		return fmt.Errorf("the redelivered %v has applied again", event.Operation)
	}
	return nil
}

func TestKnownBugHoldUpdatesWithoutAnIDApplyAgain(t *testing.T) {
	h, seats := newVenue(t, 10), selectSeats(seatedSection, 0, 1)
	events := []reservation.Event{
		newHold(seats, alice), reservation.NewExtend(seats, alice, 120), reservation.NewRelease(seats, alice),
	}
	h.expectOK(events...)
	for _, event := range events {
		knownbug.ExpectFailure(t, h.checkNotApplied(event))
	}
}

func TestKnownBugSaleThatEndedUnderRulesVersion0AppliesAgain(t *testing.T) {
	h, seats := newVenueWithRules(t, wire.RulesVersion1), selectSeats(seatedSection, 0, 1)
	h.beginVersion0Prepare(0)
	h.sellSeats(seats, alice)
	h.expectOK(reservation.NewRefund(seats, alice))
	h.upgradeRules()
	knownbug.ExpectFailure(t, h.checkNotApplied(newHold(seats, alice)))
}

func TestKnownBugShowDeletedUnderRulesVersion1IsCreatedAgain(t *testing.T) {
	h := newVenueWithRules(t, wire.RulesVersion1)
	h.closeAndDeleteShow(0)
	h.finishReclamation()
	h.upgradeRules()
	knownbug.ExpectFailure(t, h.checkNotApplied(reservation.NewCreateShow(0, 0)))
}
