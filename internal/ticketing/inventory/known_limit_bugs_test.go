package inventory

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/platform/sliceview"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

// findAppliedEvent returns an error with description if event applies.
func (h *harness) findAppliedEvent(event reservation.Event, description string) error {
	if h.executeRequest([]reservation.Event{event}, true)[0].Status == reservation.StatusOK {
		return errors.New(description)
	}
	return nil
}

func TestKnownBugHoldAppliesAgainAnHourAfterItsRelease(t *testing.T) {
	h, hold := newVenue(t, 10), newHold(selectSeats(seatedSection, 0, 2), alice)
	h.expectOK(hold, reservation.NewReleaseReservation(alice))
	h.advanceIdleTime(2 * time.Hour)
	knownbug.ExpectFailure(t, h.findAppliedEvent(hold, "the redelivered hold takes its seats again"))
}

func TestKnownBugRedeliveryOfARejectedConfirmationSellsALaterHold(t *testing.T) {
	h, seats := newVenue(t, 10), selectSeats(seatedSection, 0, 2)
	confirmation := reservation.NewConfirm(seats, alice).WithOperationID(carol)
	h.expectOK(newHold(seats, alice))
	h.advanceTime(time.Minute)
	h.expectStatus(reservation.StatusHoldExpired, confirmation)
	h.expectOK(newHold(seats, alice).WithAttempt(1))
	knownbug.ExpectFailure(t, h.findAppliedEvent(confirmation, "the confirmation of a voided payment sells the seats"))
}

func TestKnownBugCustomerWithAnEqualHashRenewsACompactedReservation(t *testing.T) {
	h := newCompactingVenue(t, 1)
	h.reference = nil // The model compares whole IDs.
	owner, customersByHash := h.machine.findRecordOwner(&alice), map[uint32]reservation.ID{}
	var first, second reservation.ID
	for number := uint32(1); first == (reservation.ID{}) && number < 1<<20; number++ {
		second = makeID(number)
		hash := owner.hashCustomer(&second)
		first, customersByHash[hash] = customersByHash[hash], second
	}
	hold := reservation.NewHold(selectSeats(seatedSection, 0, 1), alice, first, 60)
	h.abandonHolds(hold)
	hold.CustomerID = bob
	h.expectStatus(reservation.StatusCustomerMismatch, hold.WithAttempt(1))
	hold.CustomerID = second
	knownbug.ExpectFailure(t, h.findAppliedEvent(hold.WithAttempt(1), "another customer takes over the reservation"))
}

func TestKnownBugChangeOfRulesVersion3LacksItsOperationID(t *testing.T) {
	findMissingID := func(version wire.RulesVersion) error {
		h, seats := newVenueWithRules(t, version), selectSeats(seatedSection, 0, 1)
		operationID := reservation.ID([]byte("the operation ID"))
		h.expectOK(newHold(seats, alice), reservation.NewConfirm(seats, alice).WithOperationID(operationID))
		if !bytes.Contains(sliceview.Convert[byte](h.machine.changes), operationID[:]) {
			return errors.New("no change has the operation ID of the confirmation")
		}
		return nil
	}
	require.NoError(t, findMissingID(wire.LatestRulesVersion))
	knownbug.ExpectFailure(t, findMissingID(wire.RulesVersion3))
}

func TestKnownBugSearchInAnotherGroupRepeatsASaleAfterAnUpgrade(t *testing.T) {
	h := newPricedShow(t, wire.RulesVersion4, 2, 4)
	upper, lower := reservation.ClassName{'u'}, reservation.ClassName{'l'}
	h.expectOK(reservation.NewSetSectionRanking(0, 0, reservation.SectionRanking{Group: upper}),
		reservation.NewSetSectionRanking(0, 1, reservation.SectionRanking{Group: lower}))
	h.rulesVersion = wire.RulesVersion5
	h.restartMachine()
	h.advanceTime(time.Second)
	hold := newShowHold(2, alice)
	h.expectOK(hold.WithSectionGroup(upper), reservation.NewConfirmReservation(alice))
	results := h.executeRequest([]reservation.Event{hold.WithSectionGroup(lower)}, true)
	var violation error
	if results[0].Status == reservation.StatusRepeated {
		violation = errors.New("a search in the lower group returns the seats of the upper group")
	}
	knownbug.ExpectFailure(t, violation)
}
