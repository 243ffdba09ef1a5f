package inventory

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

var firstPayment, secondPayment, thirdPayment = reservation.ID{11}, reservation.ID{12}, reservation.ID{13}

// expectPaymentStatus links the events, and compares the status of the one that is rejected, or else of the last.
func (h *harness) expectPaymentStatus(expected reservation.Status, events ...reservation.Event) {
	h.Helper()
	var actual reservation.Status
	for _, result := range h.executeRequest(reservation.LinkEvents(events), true) {
		if result.Status != reservation.StatusLinkedEventFailed {
			actual = result.Status
		}
	}
	if actual != expected {
		h.Fatalf("the chain has status %v, expected %v", actual, expected)
	}
}

// listPaymentForms returns each way to pay for two held seats of alice.
func listPaymentForms(section uint32) map[string]func(id reservation.ID) []reservation.Event {
	seats := selectSeats(section, 0, 2)
	named, whole := reservation.NewConfirm(seats, alice), reservation.NewConfirmReservation(alice)
	forms := map[string]func(id reservation.ID) []reservation.Event{}
	for name, events := range map[string][]reservation.Event{
		"named": {named}, "whole": {whole}, "one_show": {whole.WithShow(0)}, "purchase": {newHold(seats, alice), named},
		"overlapping": {named, whole, named},
		"seat_by_seat": {
			reservation.NewConfirm(selectSeats(section, 1, 1), alice),
			reservation.NewConfirm(selectSeats(section, 0, 1), alice),
		},
	} {
		forms[name] = func(id reservation.ID) (chain []reservation.Event) {
			for _, event := range events {
				if !event.Operation.IsHold() {
					event.OperationID = id
				}
				chain = append(chain, event)
			}
			return chain
		}
	}
	return forms
}

func TestSecondPaymentOfAnOrderIsRejected(t *testing.T) {
	for _, section := range []uint32{seatedSection, poolSection} {
		for firstName, payFirst := range listPaymentForms(section) {
			for secondName, paySecond := range listPaymentForms(section) {
				t.Run(fmt.Sprint(section, ",", firstName, ",", secondName), func(t *testing.T) {
					h := newVenue(t, 4)
					h.expectOK(newHold(selectSeats(section, 0, 2), alice))
					results := h.executeRequest(reservation.LinkEvents(payFirst(firstPayment)), true)
					if !results[0].Status.IsSuccess() {
						t.Fatalf("the first payment has the results %+v, expected a success", results)
					}
					for range 2 {
						h.expectPaymentStatus(reservation.StatusAlreadyConfirmed, paySecond(secondPayment)...)
						h.expectPaymentStatus(reservation.StatusAlreadyApplied, payFirst(firstPayment)...)
						h.restartMachine()
					}
					h.expectPaymentStatus(reservation.StatusRepeated, paySecond(reservation.ID{})...)
				})
			}
		}
	}
}

func TestSaleWithoutAnOperationIDBelongsToTheFirstIDThatRepeatsIt(t *testing.T) {
	for name, pay := range listPaymentForms(seatedSection) {
		t.Run(name, func(t *testing.T) {
			h, seats := newVenue(t, 4), selectSeats(seatedSection, 0, 2)
			h.expectOK(newHold(seats, alice), reservation.NewConfirm(seats, alice))
			h.expectPaymentStatus(reservation.StatusRepeated, pay(firstPayment)...)
			h.expectPaymentStatus(reservation.StatusAlreadyConfirmed, pay(secondPayment)...)
			h.expectPaymentStatus(reservation.StatusAlreadyApplied, pay(firstPayment)...)
		})
	}
}

func TestSecondPaymentBuysOnlyAddedSeats(t *testing.T) {
	h, whole := newVenue(t, 4), reservation.NewConfirmReservation(alice)
	h.expectOK(newHold(selectSeats(seatedSection, 0, 1), alice), whole.WithOperationID(firstPayment),
		newHold(selectSeats(seatedSection, 1, 1), alice))
	both := reservation.NewConfirm(selectSeats(seatedSection, 0, 2), alice)
	h.expectStatus(reservation.StatusAlreadyConfirmed, both.WithOperationID(secondPayment))
	h.expectOK(whole.WithOperationID(thirdPayment))
	h.expectCounts(seatedSection, 2, 0, 2)
}

func TestSecondPaymentIsRejectedAfterARefundOrATransfer(t *testing.T) {
	h, whole := newVenue(t, 4), reservation.NewConfirmReservation(alice)
	h.expectOK(newHold(selectSeats(seatedSection, 0, 3), alice), whole.WithOperationID(firstPayment),
		reservation.NewRefund(selectSeats(seatedSection, 0, 1), alice),
		reservation.NewTransfer(selectSeats(seatedSection, 1, 1), alice, bob, bob))
	h.expectStatus(reservation.StatusAlreadyConfirmed, whole.WithOperationID(secondPayment))
	h.expectStatus(reservation.StatusAlreadyConfirmed,
		reservation.NewConfirmReservation(bob).WithOperationID(secondPayment))
	h.expectOK(newHold(selectSeats(seatedSection, 3, 1), alice))
	h.expectStatus(reservation.StatusReservationEnded, whole.WithOperationID(secondPayment))
}

func TestSecondTransferUnderAnotherOperationIDIsRejected(t *testing.T) {
	seats := selectSeats(poolSection, 0, 2)
	named := reservation.NewTransfer(seats, alice, bob, bob)
	for _, first := range []reservation.Event{named, reservation.NewTransferReservation(alice, bob, bob)} {
		for _, hasID := range []bool{false, true} {
			h := newVenue(t, 4)
			h.expectOK(newHold(seats, alice), reservation.NewConfirm(seats, alice).WithOperationID(thirdPayment))
			if hasID {
				h.expectOK(first.WithOperationID(firstPayment))
			} else {
				h.expectOK(first)
				h.expectStatus(reservation.StatusRepeated, named.WithOperationID(firstPayment))
			}
			h.expectStatus(reservation.StatusReservationConflict, named.WithOperationID(secondPayment))
			h.expectStatus(reservation.StatusRepeated, named)
		}
	}
}

// newVenueOfRulesVersion5 is newVenue before the upgrade to wire.RulesVersion6.
func newVenueOfRulesVersion5(t *testing.T, customerLimit uint32) *harness {
	h := newHarnessBeforeUpgrade(t, Limits{MaxSeatCount: 1024}, wire.RulesVersion5)
	h.reference.SetRulesVersion(wire.RulesVersion5)
	h.expectOK(reservation.NewCreateShow(0, customerLimit), reservation.NewCreateSection(0, seatedSection, 4),
		reservation.NewCreatePool(0, poolSection, 4))
	return h
}

func (h *harness) upgradeToLatestRules() {
	h.rulesVersion = wire.LatestRulesVersion
	h.reference.SetRulesVersion(wire.LatestRulesVersion)
	h.restartMachine()
}

func TestPaymentsOfRulesVersion5KeepTheirResults(t *testing.T) {
	h, whole := newVenueOfRulesVersion5(t, 0), reservation.NewConfirmReservation(alice)
	h.expectOK(newHold(selectSeats(seatedSection, 0, 2), alice), whole.WithOperationID(firstPayment))
	h.expectStatus(reservation.StatusRepeated, whole.WithOperationID(secondPayment))
	h.upgradeToLatestRules()
	h.expectStatus(reservation.StatusAlreadyApplied, whole.WithOperationID(firstPayment))
	h.expectStatus(reservation.StatusAlreadyApplied, whole.WithOperationID(secondPayment))
}

func TestOperationIDOfAChainCoversItsOtherConfirmations(t *testing.T) {
	for _, section := range []uint32{seatedSection, poolSection} {
		first, second := selectSeats(section, 0, 1), selectSeats(section, 1, 1)
		hold, confirmation := newHold(second, alice), reservation.NewConfirm(second, alice)
		whole := reservation.NewConfirmReservation(alice)
		identifiedConfirmation := reservation.NewConfirm(first, alice).WithOperationID(firstPayment)
		sale := reservation.NewConfirm(first, alice).WithOperationID(thirdPayment)
		refund := reservation.NewRefund(first, alice).WithOperationID(firstPayment)
		release := reservation.NewRelease(first, alice).WithOperationID(firstPayment)
		for name, chains := range map[string][][]reservation.Event{
			"exchange":       {{sale}, {refund, hold, confirmation}},
			"whole_exchange": {{sale}, {refund, hold, whole}},
			"release":        {{release, hold, confirmation}},
			"id_first":       {{hold, identifiedConfirmation, confirmation}},
			"id_last":        {{hold, confirmation, identifiedConfirmation}},
			"id_on_whole":    {{hold, confirmation, whole.WithOperationID(firstPayment)}},
		} {
			t.Run(fmt.Sprint(section, ",", name), func(t *testing.T) {
				h := newVenue(t, 4)
				h.expectOK(newHold(first, alice))
				for _, chain := range chains {
					h.expectPaymentStatus(reservation.StatusOK, chain...)
				}
				h.expectPaymentStatus(reservation.StatusAlreadyConfirmed, whole.WithOperationID(secondPayment))
				added := selectSeats(section, 2, 1)
				h.expectPaymentStatus(reservation.StatusAlreadyConfirmed, newHold(added, alice),
					reservation.NewConfirm(added, alice).WithOperationID(secondPayment), confirmation)
			})
		}
	}
}

func TestOperationIDOfAChainCoversItsOtherTransfers(t *testing.T) {
	h, seats := newVenue(t, 4), selectSeats(seatedSection, 0, 3)
	buildTransfer := func(seat uint32) reservation.Event {
		return reservation.NewTransfer(selectSeats(seatedSection, seat, 1), alice, bob, bob)
	}
	h.expectOK(newHold(seats, alice), reservation.NewConfirm(seats, alice))
	h.expectPaymentStatus(reservation.StatusOK, buildTransfer(0).WithOperationID(firstPayment), buildTransfer(1))
	h.expectPaymentStatus(reservation.StatusReservationConflict, buildTransfer(1).WithOperationID(secondPayment))
	h.expectPaymentStatus(reservation.StatusReservationConflict,
		buildTransfer(2).WithOperationID(secondPayment), buildTransfer(1))
}

func TestPurchaseIsRejectedIfOneOfItsHoldsNamesAPaidSeat(t *testing.T) {
	whole := reservation.NewConfirmReservation(alice)
	for name, hold := range map[string]reservation.Event{
		"seat": newHold(selectSeats(seatedSection, 0, 2), alice),
		"pool": newHold(selectSeats(poolSection, 0, 2), alice),
		"line": reservation.NewHoldBestAvailable(0, seatedSection, 2, alice, alice, 60),
		"show": reservation.NewHoldInShow(0, 2, alice, alice, 60),
	} {
		t.Run(name, func(t *testing.T) {
			h, added := newVenue(t, 4), newHold(selectSeats(seatedSection, 3, 1), alice)
			h.expectPaymentStatus(reservation.StatusOK, hold, whole.WithOperationID(firstPayment))
			h.expectPaymentStatus(reservation.StatusAlreadyConfirmed, hold, added, whole.WithOperationID(secondPayment))
			h.expectPaymentStatus(reservation.StatusOK, added, whole.WithOperationID(thirdPayment))
		})
	}
}
