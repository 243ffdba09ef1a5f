package inventory

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

func TestOrderTransferMovesAllSoldSeatsOrNone(t *testing.T) {
	h := newOrderOfTwoShows(t)
	transfer := reservation.NewTransferReservation(alice, bob, bob)
	h.expectStatus(reservation.StatusNotConfirmed, transfer)
	h.sellSeats(otherShowSeats, bob) // The pool must renumber the transferred tickets.
	h.expectOK(reservation.NewConfirmReservation(alice), reservation.NewSetSaleState(1, reservation.SaleCancelled))
	h.expectStatus(reservation.StatusShowCancelled, transfer)
	h.verifyChanges()
	h.expectOK(reservation.NewSetSaleState(1, reservation.SaleOpen))
	h.expectSeatCount(5, transfer)
	h.verifyChanges()
	h.expectSeatCount(8, reservation.NewRefundReservation(bob))
}

func TestRedeliveredOrderTransferLeavesLaterSeats(t *testing.T) {
	for id, expected := range map[reservation.ID]reservation.Status{
		{}: reservation.StatusOperationIDRequired, carol: reservation.StatusAlreadyApplied,
	} {
		h := newOrderOfTwoShows(t)
		transfer := reservation.NewTransferReservation(alice, bob, bob).WithOperationID(id)
		h.expectOK(reservation.NewConfirmReservation(alice).WithShow(0), transfer,
			reservation.NewConfirmReservation(alice).WithShow(1))
		h.expectStatus(expected, transfer)
		h.expectSeatCount(3, transfer.WithOperationID(bob))
		h.expectStatus(expected, transfer)
	}
}

func TestOrderTransferRecognizesTheCommandOfRulesVersion3(t *testing.T) {
	h := newOrderOfTwoShows(t)
	h.expectOK(reservation.NewConfirmReservation(alice),
		reservation.NewTransfer(otherShowSeats, alice, bob, bob).WithOperationID(eventview.DeriveTransferID(&bob, nil)))
	h.expectStatus(reservation.StatusOperationIDRequired, reservation.NewTransferReservation(alice, bob, bob))
}

func TestOrderTransferIsUndefinedUnderRulesVersion3(t *testing.T) {
	h := newHarnessBeforeUpgrade(t, Limits{MaxSeatCount: 512}, wire.RulesVersion3)
	h.reference = nil
	confirmation := reservation.NewConfirmReservation(alice).WithOperationID(carol)
	h.expectOK(reservation.NewCreateShow(1, 0), reservation.NewCreatePool(1, 0, 3), newHold(otherShowSeats, alice),
		confirmation)
	chain := reservation.LinkEvents([]reservation.Event{
		reservation.NewTransferReservation(alice, bob, bob).WithOperationID(carol), confirmation,
	})
	results := h.executeRequest(chain, false)
	chain[0].Operation = undefinedSalesOperation
	if expected := h.executeRequest(chain, false); results[0].Status != expected[0].Status ||
		results[1].Status != expected[1].Status {
		t.Errorf("results = %+v, expected %+v", results, expected)
	}
}

func TestOrderTransfersUseTheWorkBudget(t *testing.T) {
	h := newHarness(t, Limits{MaxSeatCount: 1 << 16})
	h.reference = nil
	h.expectOK(reservation.NewCreateShow(0, 0),
		reservation.NewCreateSection(0, seatedSection, reservation.MaxReservationSeatCount))
	for seat := uint32(0); seat < reservation.MaxReservationSeatCount; seat += reservation.MaxQuantity {
		h.sellSeats(selectSeats(seatedSection, seat, reservation.MaxQuantity), reservation.ID{9, 0})
	}
	var transfers []reservation.Event
	for index := range byte(10) {
		transfers = append(transfers,
			reservation.NewTransferReservation(reservation.ID{9, index}, reservation.ID{9, index + 1}, bob))
	}
	results := h.executeRequest(transfers, false)
	index := slices.IndexFunc(results, func(result reservation.Result) bool { return !result.Status.IsSuccess() })
	if index < 1 || results[index].Status != reservation.StatusWorkLimitExceeded {
		t.Fatalf("results = %+v, expected ok and then work_limit_exceeded", results)
	}
	h.expectSeatCount(reservation.MaxReservationSeatCount, transfers[index])
}
