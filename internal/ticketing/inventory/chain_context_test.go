package inventory

import (
	"testing"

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

func TestOperationIDCoversRecipientsHoldLimitsAndFlags(t *testing.T) {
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
		if status := h.executeRequest(chain, true)[0].Status; status != reservation.StatusOperationIDConflict {
			t.Errorf("a chain with another %s has status %v, expected a conflict", name, status)
		}
	}
}
