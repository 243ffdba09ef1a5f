package saleaudit

import (
	"fmt"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/reservation"
)

// paymentLedger is the caller of docs/guide/retries.md. It captures the payment of a confirmation's operation ID after
// a success, and voids it after a rejection. Its properties read only the results and the recorded changes:
//
//  1. No delivery contradicts the first outcome of its payment.
//  2. A captured payment names no seat of another payment, and has a seat that no other payment has.
//  3. StatusAlreadyConfirmed voids a payment only if another payment has one of its seats.
type paymentLedger struct {
	isCaptured map[reservation.ID]bool // False for a voided payment.
	// payers has the buyer's sold seats. A sale without an operation ID, or before the upgrade, has the zero ID.
	payers map[uint32]reservation.ID
}

// otherOrderPayment is the payer of a seat that a transfer has brought.
var otherOrderPayment = reservation.ID{255}

func isVoid(s *step) bool { return len(s.events) == 1 && s.events[0].IsVoid() }

// recordStep reports whether the step has decided a payment, and whether it violates a property.
func (l *paymentLedger) recordStep(
	current *step, results []reservation.Result, changes []inventory.Change, hasCheckedRules bool,
) (isNew, isViolation bool) {
	if l.payers == nil {
		l.isCaptured, l.payers = map[reservation.ID]bool{}, map[uint32]reservation.ID{}
	}
	for _, change := range changes {
		switch event := change.Event; {
		case event.Operation == reservation.OperationTransfer && event.TargetReservationID == buyer:
			seat := event.Seat
			if event.Value != 0 {
				seat = event.Value - 1
			}
			l.payers[seat] = otherOrderPayment
		case event.ReservationID != buyer:
		case event.Operation == reservation.OperationConfirm:
			l.payers[event.Seat] = reservation.ID{}
		default:
			delete(l.payers, event.Seat)
		}
	}
	if len(results) == 0 {
		return false, false
	}
	confirmation := current.events[len(results)-1]
	if confirmation.OperationID.IsZero() {
		return false, false
	}
	status := results[max(0, slices.IndexFunc(results, func(result reservation.Result) bool {
		return result.Status != reservation.StatusLinkedEventFailed
	}))].Status
	isCaptured, isDecided := l.isCaptured[confirmation.OperationID]
	switch {
	case status == reservation.StatusInvalidFlags: // The earlier rules have no voids, so the caller repeats it.
		return false, false
	case isDecided && isCaptured && confirmation.IsVoid():
		return false, status != reservation.StatusOperationIDConflict
	case isDecided:
		return false, status.IsSuccess() || isCaptured != (status == reservation.StatusAlreadyApplied)
	}
	l.isCaptured[confirmation.OperationID] = status.IsSuccess()
	return true, hasCheckedRules && !l.recordOutcome(confirmation, status)
}

// recordOutcome takes the first status of a payment, and reports whether the payers of its seats permit it.
func (l *paymentLedger) recordOutcome(confirmation reservation.Event, status reservation.Status) bool {
	var hasOwnSeat, hasOtherPayer bool
	isWhole := confirmation.Operation.IsWholeReservation()
	for seat, payer := range l.payers {
		switch {
		case !isWhole && seat-confirmation.Seat >= uint32(confirmation.Quantity):
		case !payer.IsZero():
			hasOtherPayer = true
		case status.IsSuccess():
			l.payers[seat], hasOwnSeat = confirmation.OperationID, true
		}
	}
	if !status.IsSuccess() {
		return status != reservation.StatusAlreadyConfirmed || hasOtherPayer
	}
	// A repeated confirmation may name another payment's seat, as the sale without an ID that it repeats has done.
	return hasOwnSeat && (isWhole || !hasOtherPayer || status == reservation.StatusRepeated)
}

// buildPaymentAlphabet has several payments for one order, and the voids of two.
func buildPaymentAlphabet(section uint32) []*step {
	first := reservation.Seats{Section: section, Quantity: 1}
	second, both := first, first
	second.Seat, both.Quantity = 1, 2
	holdFirst, confirmFirst := reservation.NewHold(first, buyer, buyer, 0), reservation.NewConfirm(first, buyer)
	confirmAll := newStep("confirm all", reservation.NewConfirmReservation(buyer))
	purchase := newStep("buy 0", holdFirst, confirmFirst)
	steps := []*step{
		purchase, confirmAll, confirmAll, newStep("confirm 0", confirmFirst),
		newStep("confirm 0-1", reservation.NewConfirm(both, buyer)),
	}
	for index := range steps {
		steps[index] = steps[index].withOperationID(byte(index + 1))
	}
	for _, voided := range steps[:2] {
		steps = append(steps, newStep("void "+voided.name, reservation.NewVoid(voided.events[len(voided.events)-1])))
	}
	return append(steps, confirmAll, expiryStep, upgradeStep, newStep("hold 0", holdFirst),
		newStep("hold 1", reservation.NewHold(second, buyer, buyer, 0)),
		newStep("refund 0", reservation.NewRefund(first, buyer)),
		newStep("transfer 0", reservation.NewTransfer(first, buyer, friend, friend)),
		newStep("receive 0", reservation.NewTransfer(first, friend, buyer, buyer)))
}

func TestNoOrderIsPaidTwiceAndNoVoidedPaymentBuysASeat(t *testing.T) {
	depth := 2 + *searchDepth/2 // A rejection is an effect here, so each level has more histories.
	for _, section := range []uint32{seatedSection, poolSection} {
		for _, initialRules := range []wire.RulesVersion{wire.RulesVersion5, wire.LatestRulesVersion} {
			t.Run(fmt.Sprintf("section=%d,initial_rules=%d", section, initialRules), func(t *testing.T) {
				t.Parallel()
				violations := runSearch(t, buildPaymentAlphabet(section), initialRules, wire.LatestRulesVersion, depth)
				for _, history := range violations[:min(len(violations), 10)] {
					t.Errorf("the last step of %q has a wrong outcome", history)
				}
			})
		}
	}
}

// The rules of release 0.6 show that the search can fail.
func TestSearchFindsTheSecondPaymentOfRulesVersion5(t *testing.T) {
	t.Parallel()
	violations := runSearch(t, buildPaymentAlphabet(seatedSection), wire.RulesVersion5, wire.RulesVersion5, 2)
	expected := []string{"hold 0", "confirm all with ID 2", "confirm all with ID 3"}
	if !slices.ContainsFunc(violations, func(history []string) bool { return slices.Equal(history, expected) }) {
		t.Errorf("the search has not found the violation %q", expected)
	}
}
