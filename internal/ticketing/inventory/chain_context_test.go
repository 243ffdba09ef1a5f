package inventory

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/reservation"
)

func TestOperationIDCoversTheCustomersAndValuesOfItsChain(t *testing.T) {
	buildChain := func() []reservation.Event {
		seats := selectSeats(seatedSection, 0, 1)
		return []reservation.Event{
			newHold(seats, alice), reservation.NewConfirm(seats, alice).WithOperationID(carol),
			reservation.NewTransfer(seats, alice, bob, bob), reservation.NewCreateShow(9, 5),
		}
	}
	h := newVenue(t, 10)
	expectConfirmStatus := func(expected reservation.Status, chain []reservation.Event) {
		t.Helper()
		if results := h.executeRequest(reservation.LinkEvents(chain), true); results[1].Status != expected {
			t.Errorf("results = %v, expected status %v in the second", results, expected)
		}
	}
	expectConfirmStatus(reservation.StatusOK, buildChain())
	for _, changeChain := range []func([]reservation.Event){
		func(chain []reservation.Event) { chain[0].CustomerID = carol },
		func(chain []reservation.Event) { chain[0].UserData[0] = 1 },
		func(chain []reservation.Event) { chain[2].CustomerID = carol },
		func(chain []reservation.Event) { chain[2].UserData[0] = 1 },
		func(chain []reservation.Event) { chain[3].Value++ },
	} {
		chain := buildChain()
		changeChain(chain)
		expectConfirmStatus(reservation.StatusOperationIDConflict, chain)
	}
	expectConfirmStatus(reservation.StatusAlreadyApplied, buildChain())
}

func TestKnownBugRedeliveryIsDeniedAfterAnotherChannelReusesTheReservationID(t *testing.T) {
	h, refund := newVenue(t, 10), newSeatRefunds(0)[0]
	h.sellSeats(selectSeats(seatedSection, 0, 1), alice)
	h.expectOK(refund)
	h.expectOK(reservation.NewCreateShow(9, 0), reservation.NewCreateSection(9, 0, 1))
	h.executeInChannel(3, newHold(reservation.Seats{Show: 9, Quantity: 1}, alice))
	h.expectChannel(3, alice)
	var violation error
	status := h.executeInChannel(0, refund).Status
	if status != reservation.StatusAlreadyApplied {
		violation = fmt.Errorf("the redelivered refund has status %v, expected already_applied", status)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugOperationIDIgnoresSomeFields(t *testing.T) {
	seats := selectSeats(seatedSection, 0, 1)
	buildChain := func() []reservation.Event {
		return reservation.LinkEvents([]reservation.Event{
			reservation.NewTransfer(seats, alice, bob, bob).WithOperationID(carol), reservation.NewCreateShow(9, 0),
		})
	}
	for name, changeChain := range map[string]func([]reservation.Event){
		"recipient":  func(chain []reservation.Event) { chain[0].CustomerID = carol },
		"user data":  func(chain []reservation.Event) { chain[0].UserData[0] = 1 },
		"hold limit": func(chain []reservation.Event) { chain[1].TimeoutSeconds = 60 },
		"flag":       func(chain []reservation.Event) { chain[1].Flags |= reservation.FlagPaused },
	} {
		h, chain := newVenue(t, 10), buildChain()
		h.sellSeats(seats, alice)
		h.expectChainStatus(reservation.StatusOK, buildChain()...)
		changeChain(chain)
		var violation error
		if status := h.executeRequest(chain, true)[0].Status; status == reservation.StatusAlreadyApplied {
			violation = fmt.Errorf("a chain with another %s has status %v, expected a conflict", name, status)
		}
		knownbug.ExpectFailure(t, violation)
	}
}
