package inventory

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

func TestRejectedConfirmationSellsNoLaterHold(t *testing.T) {
	seats := selectSeats(seatedSection, 0, 2)
	for _, confirmation := range []reservation.Event{
		reservation.NewConfirm(seats, alice).WithOperationID(carol),
		reservation.NewConfirmReservation(alice).WithOperationID(carol),
	} {
		for version, expected := range map[wire.RulesVersion]reservation.Status{
			wire.RulesVersion4: reservation.StatusOK, wire.RulesVersion5: reservation.StatusReservationEnded,
		} {
			h := newVenueWithRules(t, version)
			h.expectOK(newHold(seats, alice))
			h.advanceTime(time.Minute)
			h.expectStatus(reservation.StatusHoldExpired, confirmation)
			h.expectOK(newHold(seats, alice).WithAttempt(1))
			h.restartMachine()
			h.expectStatus(expected, confirmation)
		}
	}
}

func TestConfirmationThatOvertakesTheFirstHoldNeedsANewIdentity(t *testing.T) {
	h, seat := newVenue(t, 10), selectSeats(seatedSection, 0, 1)
	confirmation := reservation.NewConfirm(seat, alice).WithOperationID(carol)
	h.expectStatus(reservation.StatusReservationNotFound, confirmation)
	h.expectOK(newHold(seat, alice))
	h.expectStatus(reservation.StatusReservationEnded, confirmation)
	h.expectOK(confirmation.WithOperationID(bob))
	h.expectStatus(reservation.StatusAlreadyConfirmed, confirmation)
}

func TestRejectedConfirmationSucceedsInAChainWithItsHold(t *testing.T) {
	h, seat := newVenue(t, 10), selectSeats(seatedSection, 0, 1)
	confirmation := reservation.NewConfirm(seat, alice).WithOperationID(carol)
	h.expectOK(newHold(seat, alice))
	h.advanceTime(time.Minute)
	h.expectStatus(reservation.StatusHoldExpired, confirmation)
	h.expectChain(reservation.StatusOK, newHold(seat, alice).WithAttempt(1), confirmation)
}

func TestRestOfAnOrderNeedsANewOperationIDAfterARejection(t *testing.T) {
	h, confirmation := newVenue(t, 10), reservation.NewConfirmReservation(alice).WithOperationID(carol)
	longHold, release := newHold(selectSeats(seatedSection, 1, 1), alice), reservation.NewReleaseReservation(alice)
	longHold.TimeoutSeconds, release.Flags = 600, reservation.FlagExpiredOnly
	h.expectOK(newHold(selectSeats(seatedSection, 0, 1), alice), longHold)
	h.advanceTime(time.Minute)
	h.expectStatus(reservation.StatusHoldExpired, confirmation)
	h.expectOK(release)
	h.expectStatus(reservation.StatusReservationEnded, confirmation)
	confirmation = confirmation.WithOperationID(bob)
	h.expectOK(confirmation, newHold(selectSeats(seatedSection, 2, 1), alice))
	// StatusReservationEnded would make the caller void the payment of the sold seat.
	h.expectStatus(reservation.StatusAlreadyApplied, confirmation)
}

func TestConfirmationWhoseRejectionCannotBeRecordedGetsStateFull(t *testing.T) {
	h := newVenueWithLimits(t, Limits{MaxEndedHoldCount: 100, SeatCountCeiling: 1024})
	confirmation := reservation.NewConfirmReservation(alice).WithOperationID(carol)
	h.expectStatus(reservation.StatusReservationNotFound, confirmation)
	for number := range uint32(100) {
		h.executeRequest([]reservation.Event{confirmation.WithOperationID(makeID(number + 100))}, false)
		h.holdAndRelease(makeID(number + 100))
	}
	h.expectFull(reservation.TableEndedHolds, confirmation.WithOperationID(bob))
	h.expectStatus(reservation.StatusReservationNotFound, confirmation)
}

func TestRejectedChainWithAnOperationIDSellsNoLaterHold(t *testing.T) {
	sold, held := selectSeats(seatedSection, 0, 1), selectSeats(seatedSection, 1, 1)
	other := selectSeats(seatedSection, 2, 1)
	for name, chain := range map[string][]reservation.Event{
		"an extension fails": {
			reservation.NewExtend(held, alice, 300), reservation.NewConfirm(held, alice).WithOperationID(carol),
		},
		"an exchange": {reservation.NewRefund(sold, alice).WithOperationID(carol), reservation.NewConfirm(held, alice)},
		"another reservation": {
			reservation.NewConfirm(other, bob).WithOperationID(carol), reservation.NewConfirm(held, alice),
		},
	} {
		h, chain := newVenue(t, 10), reservation.LinkEvents(chain)
		h.sellSeats(sold, alice)
		otherHold := newHold(other, bob)
		otherHold.TimeoutSeconds = 600
		h.expectOK(newHold(held, alice), otherHold)
		h.advanceTime(time.Minute)
		for _, expected := range []reservation.Status{
			reservation.StatusHoldExpired, reservation.StatusReservationEnded,
		} {
			results := h.executeRequest(chain, true)
			if results[0].Status != expected && results[1].Status != expected {
				t.Errorf("%s: the results are %+v, expected %v", name, results, expected)
			}
			h.executeRequest([]reservation.Event{newHold(held, alice).WithAttempt(1)}, true)
		}
	}
}

func TestRejectedConfirmationSellsNothingInAReopenedShow(t *testing.T) {
	h, seats := newVenue(t, 10), selectSeats(seatedSection, 0, 2)
	confirmation := reservation.NewConfirm(seats, alice).WithOperationID(carol)
	h.expectOK(newHold(seats, alice), reservation.NewSetSaleState(seats.Show, reservation.SaleCancelled))
	h.expectStatus(reservation.StatusShowCancelled, confirmation)
	h.expectStatus(reservation.StatusShowCancelled, confirmation)
	h.expectOK(reservation.NewSetSaleState(seats.Show, reservation.SaleOpen))
	h.expectStatus(reservation.StatusReservationEnded, confirmation)
	h.expectOK(confirmation.WithOperationID(bob))
}

func TestPurchaseWhoseHoldWasRejectedNeedsANewAttemptOrOtherSeats(t *testing.T) {
	seats, otherSeats := selectSeats(seatedSection, 0, 2), selectSeats(seatedSection, 4, 2)
	hold, confirmation := newHold(seats, alice), reservation.NewConfirmReservation(alice).WithOperationID(carol)
	for _, nextHold := range []reservation.Event{hold.WithAttempt(1), newHold(otherSeats, alice)} {
		h, purchase := newVenue(t, 10), reservation.LinkEvents([]reservation.Event{hold, confirmation})
		expectRejection := func(expected reservation.Status) {
			if status := h.executeRequest(purchase, true)[0].Status; status != expected {
				t.Fatalf("the purchase has status %v, expected %v", status, expected)
			}
		}
		h.expectOK(newHold(seats, bob))
		expectRejection(reservation.StatusSeatHeld)
		h.expectOK(reservation.NewRelease(seats, bob))
		h.restartMachine()
		expectRejection(reservation.StatusReservationEnded)
		h.expectChain(reservation.StatusOK, nextHold, confirmation)
	}
}

func TestConfirmationWhoseLinkedLookupFailedStaysRejected(t *testing.T) {
	h, seat := newVenue(t, 10), selectSeats(seatedSection, 0, 1)
	confirmation, lookup := reservation.NewConfirm(seat, alice).WithOperationID(carol), reservation.NewLookupShow(7)
	h.expectOK(newHold(seat, alice))
	h.expectChain(reservation.StatusShowNotFound, confirmation, lookup)
	h.expectOK(reservation.NewCreateShow(7, 0))
	h.expectChain(reservation.StatusReservationEnded, confirmation, lookup)
}

func TestPurchaseWithACorrectedTimeoutSucceeds(t *testing.T) {
	h, seat := newVenue(t, 10), selectSeats(seatedSection, 0, 1)
	hold, confirmation := newHold(seat, alice), reservation.NewConfirm(seat, alice).WithOperationID(carol)
	invalid := hold
	invalid.TimeoutSeconds = 1 << 30
	h.expectFirstStatus(reservation.StatusInvalidTimeout, invalid, confirmation)
	h.expectChain(reservation.StatusOK, hold, confirmation)
}

// expectFirstStatus sends events as a chain.
func (h *harness) expectFirstStatus(expected reservation.Status, events ...reservation.Event) {
	h.Helper()
	if status := h.executeRequest(reservation.LinkEvents(events), true)[0].Status; status != expected {
		h.Fatalf("the first event has status %v, expected %v", status, expected)
	}
}

func TestRejectedExchangeIsIdentifiedByItsConfirmationInAnyOrder(t *testing.T) {
	h, creditNote := newVenue(t, 10), makeID(100)
	first, second := selectSeats(seatedSection, 0, 1), selectSeats(seatedSection, 2, 1)
	target := selectSeats(seatedSection, 5, 1)
	h.sellSeats(first, alice)
	h.expectOK(newHold(second, alice), reservation.NewConfirm(second, alice).WithOperationID(makeID(101)))
	h.expectOK(newHold(target, bob))
	firstRefund := reservation.NewRefund(first, alice).WithOperationID(creditNote)
	secondRefund := reservation.NewRefund(second, alice).WithOperationID(creditNote)
	hold, confirmation := newHold(target, alice), reservation.NewConfirm(target, alice).WithOperationID(carol)
	h.expectFirstStatus(reservation.StatusLinkedEventFailed, firstRefund, secondRefund, hold, confirmation)
	h.expectOK(reservation.NewRelease(target, bob))
	h.expectFirstStatus(reservation.StatusReservationEnded, secondRefund, firstRefund, hold, confirmation)
	h.expectChain(reservation.StatusOK, firstRefund, secondRefund, hold, confirmation.WithOperationID(makeID(102)))
}

func TestRejectedConfirmationOfAnotherScopeBlocksNoSale(t *testing.T) {
	h, seat := newVenueWithLimits(t, Limits{}), selectSeats(seatedSection, 0, 1)
	confirmation := reservation.NewConfirmReservation(alice).WithOperationID(carol)
	kiosk := testActor{id: 1, limits: multibatch.ActorLimits{IsOwnerOnly: true}}
	h.expectStatusAs(kiosk, reservation.StatusReservationNotFound, confirmation)
	h.expectStatusAs(testActor{id: 2}, reservation.StatusOK, newHold(seat, alice), confirmation)

	h = newVenueWithLimits(t, Limits{})
	h.expectChainInChannel(3, reservation.StatusReservationNotFound, confirmation)
	h.expectOK(newHold(seat, alice), confirmation)
}

func TestRejectionOutlastsAChangeOfItsSendersScope(t *testing.T) {
	for _, isOwnerOnly := range []bool{false, true} {
		h, seat := newVenueWithLimits(t, Limits{}), selectSeats(seatedSection, 0, 1)
		confirmation := reservation.NewConfirmReservation(alice).WithOperationID(carol)
		sender := testActor{id: 1, limits: multibatch.ActorLimits{IsOwnerOnly: isOwnerOnly}}
		h.expectStatusAs(sender, reservation.StatusReservationNotFound, confirmation)
		sender.limits.IsOwnerOnly = !isOwnerOnly
		h.expectStatusAs(sender, reservation.StatusOK, newHold(seat, alice))
		h.expectStatusAs(sender, reservation.StatusReservationEnded, confirmation)
	}
}
