package inventory

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/referencemodel"
	"github.com/palomar-seats/packlog/reservation"
)

func TestRandomChainsOfRulesVersion2AreRecognizedAfterTheUpgrade(t *testing.T) {
	var linkedChainCount int
	for seed := range uint64(150) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			generator := referencemodel.NewGenerator(random, referencemodel.NewRandomGeneratorOptions(random))
			h := newHarnessBeforeUpgrade(t, Limits{MaxSeatCount: 8192}, wire.RulesVersion2)
			h.reference = nil
			for _, event := range generator.GenerateSetup() {
				h.executeRequest([]reservation.Event{event}, true)
			}
			var chains [][]reservation.Event
			for requestIndex := range 400 {
				if requestIndex == 300 {
					h.upgradeRules()
				}
				h.advanceRandomTime(random)
				events := generator.GenerateRequest()
				results := h.executeRequest(events, true)
				generator.ObserveResults(events, results)
				chains = append(chains, listAppliedChainsWithIDs(events, results)...)
			}
			for _, chain := range chains {
				linkedChainCount += min(len(chain)-1, 1)
				if results := h.executeRequest(chain, true); !slices.ContainsFunc(results,
					func(result reservation.Result) bool { return result.Status == reservation.StatusAlreadyApplied }) {
					t.Fatalf("the redelivery of %+v got %+v, expected already_applied", chain, results)
				}
			}
		})
	}
	if linkedChainCount == 0 {
		t.Error("no linked chain with an operation ID was applied")
	}
}

func listAppliedChainsWithIDs(events []reservation.Event, results []reservation.Result) (chains [][]reservation.Event) {
	firstIndex, hasID := 0, false
	for index, event := range events {
		hasID = hasID || hasOperationID(&event)
		if event.Flags&reservation.FlagLinked != 0 {
			continue
		}
		if hasID && results[index].Status.IsSuccess() {
			chains = append(chains, slices.Clone(events[firstIndex:index+1]))
		}
		firstIndex, hasID = index+1, false
	}
	return chains
}

func TestChainOfRulesVersion2ConflictsWithAnotherTargetOrKindOfLoss(t *testing.T) {
	seats := selectSeats(seatedSection, 1, 1)
	losses := []reservation.Event{
		reservation.NewRefund(seats, alice), reservation.NewTransfer(seats, alice, bob, bob),
		reservation.NewTransfer(seats, alice, carol, bob),
	}
	for _, applied := range losses {
		h := newVenueWithRules(t, wire.RulesVersion2)
		h.sellSeats(selectSeats(seatedSection, 0, 2), alice)
		h.expectChain(reservation.StatusOK, append(newSeatRefunds(0), applied)...)
		h.upgradeRules()
		for _, loss := range losses {
			expected := reservation.StatusOperationIDConflict
			if loss == applied {
				expected = reservation.StatusAlreadyApplied
			}
			h.expectChain(expected, append(newSeatRefunds(0), loss)...)
		}
	}
}

// exchangeWithoutConfirmation returns its chain, which refunds seat 0 with an operation ID and holds seat.
func (h *harness) exchangeWithoutConfirmation(seat uint32) []reservation.Event {
	chain := reservation.LinkEvents(append(newSeatRefunds(0), newHold(selectSeats(seatedSection, seat, 1), alice)))
	h.sellSeats(selectSeats(seatedSection, 0, 1), alice)
	h.expectChainStatus(reservation.StatusOK, chain...)
	return chain
}

func TestChainOfRulesVersion2MatchesOtherUnconfirmedHolds(t *testing.T) {
	h := newVenueWithRules(t, wire.RulesVersion2)
	chain := h.exchangeWithoutConfirmation(1)
	h.upgradeRules()
	chain[1].Seat = 2
	if status := h.executeRequest(chain, false)[0].Status; status != reservation.StatusAlreadyApplied {
		t.Fatalf("the chain has status %v, expected already_applied", status)
	}
}
