package inventory

import (
	"fmt"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

var sampleAllocation = reservation.ClassName{'a'}

// newVenueForEveryWrite returns a state in which each event of listEveryWrite succeeds.
func newVenueForEveryWrite(t *testing.T) *harness {
	h := newVenue(t, 20)
	h.sellSeats(selectSeats(seatedSection, 0, 2), alice)
	h.expectOK(newHold(selectSeats(seatedSection, 2, 2), alice), newHold(selectSeats(seatedSection, 4, 1), carol),
		reservation.NewSetAllocationCapacity(0, poolSection, sampleAllocation, 1),
		reservation.NewCreateShow(2, 0), reservation.NewSetSaleState(2, reservation.SaleClosed),
		reservation.NewCreateSection(0, 6, 10), reservation.NewHoldBestAvailable(0, 6, 1, bob, bob, 60))
	h.applyChanges()
	return h
}

func listEveryWrite() []reservation.Event {
	sold, held, free := selectSeats(seatedSection, 0, 2), selectSeats(seatedSection, 2, 2),
		selectSeats(seatedSection, 6, 2)
	return []reservation.Event{
		newHold(free, bob), newOrderLine(0, 2, bob), reservation.NewConfirm(held, alice),
		newHold(free, bob).WithClass(reservation.Class{Allocation: reservation.PublicAllocation}),
		reservation.NewRelease(held, alice), reservation.NewExtend(held, alice, 120),
		reservation.NewRefund(sold, alice), reservation.NewTransfer(sold, alice, makeID(70), makeID(70)),
		reservation.NewConfirmReservation(alice), reservation.NewReleaseReservation(bob),
		reservation.NewExtendReservation(alice, 120), reservation.NewRefundReservation(alice).WithShow(0),
		reservation.NewTransferReservation(alice, makeID(70), makeID(70)),
		reservation.NewCreateShow(8, 0), reservation.NewCreateSection(0, 8, 10), reservation.NewCreatePool(0, 8, 10),
		reservation.NewSetCapacity(0, poolSection, 30), reservation.NewSetSaleState(0, reservation.SalePaused),
		reservation.NewSetCustomerLimit(2, 4), reservation.NewSetHoldLimit(0, 600), reservation.NewBlock(free),
		reservation.NewUnblock(free), reservation.NewSetSectionLabel(0, seatedSection, reservation.Label{'s'}),
		reservation.NewSetSeatLabel(0, seatedSection, 6, reservation.Label{'s'}, false),
		reservation.NewDeleteShow(2, false), reservation.NewRaiseLimit(reservation.TableSeats, 1024),
		reservation.NewSetSeatClass(free, reservation.Class{Allocation: sampleAllocation}, true),
		reservation.NewSetAllocationState(0, sampleAllocation, reservation.SaleOpen),
		reservation.NewSetAllocationCapacity(0, poolSection, sampleAllocation, 2),
		reservation.NewMoveAllocation(0, poolSection, sampleAllocation, reservation.PublicAllocation),
		reservation.NewSetLimitScope(2, reservation.LimitScope{Group: 2}),
		reservation.NewHoldInShow(0, 2, makeID(70), bob, 60),
		reservation.NewHoldInShow(0, 2, makeID(70), bob, 60).WithSectionRange(6, 6),
		reservation.NewSetSectionRanking(0, seatedSection, reservation.SectionRanking{Rank: 1}),
	}
}

// describeFirstExecution returns the results and the changes of a request in newVenueForEveryWrite.
func describeFirstExecution(t *testing.T, events []reservation.Event) (description string) {
	t.Run("first execution", func(t *testing.T) {
		h := newVenueForEveryWrite(t)
		h.reference = nil // The model has no table limits.
		description = fmt.Sprint(h.executeRequest(events, true), h.machine.GetChanges())
	})
	return description
}

// verifyMutations applies a request, and repeats it with each mutation of a field of its last event. The repetition
// may get StatusAlreadyApplied only if it would have had the same results and changes.
func verifyMutations(t *testing.T, events ...reservation.Event) {
	h, expected := newVenueForEveryWrite(t), describeFirstExecution(t, reservation.LinkEvents(events))
	if events[len(events)-1].Operation == reservation.OperationRaiseLimit {
		h.reference = nil
	}
	h.expectChainStatus(reservation.StatusOK, events...)
	const flagsEndBit = 16 // Each bit of Operation and Flags is inverted, and one bit of each other byte.
	for bit := range 8 * reservation.EventSize {
		if bit >= flagsEndBit && bit%8 != 0 {
			continue
		}
		mutated := slices.Clone(events)
		eventview.ViewEventBytes(mutated[len(mutated)-1:])[bit/8] ^= 1 << (bit % 8)
		if mutated[len(mutated)-1].Operation.IsReadOnly() {
			continue // Every remaining write has applied.
		}
		if h.executeRequest(mutated, true)[0].Status == reservation.StatusAlreadyApplied &&
			describeFirstExecution(t, mutated) != expected {
			t.Errorf("bit %d of byte %d changes the outcome, but the status is already_applied", bit%8, bit/8)
		}
	}
	h.expectChainStatus(reservation.StatusAlreadyApplied, events...)
}

func TestOperationIDCoversEveryFieldThatAffectsTheOutcome(t *testing.T) {
	writes := listEveryWrite()
	for number := range 256 {
		operation := reservation.Operation(number)
		if operation.IsValid() && !operation.IsReadOnly() &&
			!slices.ContainsFunc(writes, func(event reservation.Event) bool { return event.Operation == operation }) {
			t.Errorf("listEveryWrite lacks the operation %v", operation)
		}
	}
	for _, event := range writes {
		t.Run(event.Operation.String(), func(t *testing.T) {
			verifyMutations(t, reservation.NewConfirmReservation(carol).WithOperationID(carol), event)
			if event.Operation.TakesOperationID() {
				verifyMutations(t, event.WithOperationID(carol))
			}
		})
	}
}

func TestRedeliveryMayDifferInFieldsThatItsOperationIgnores(t *testing.T) {
	h, refund := newVenueForEveryWrite(t), newSeatRefunds(0)[0]
	h.expectOK(refund)
	refund.Flags, refund.TimeoutSeconds, refund.Value = reservation.KnownFlags&^reservation.FlagLinked, 1, 1
	refund.UserData[0], refund.TargetReservationID = 1, bob
	h.expectStatus(reservation.StatusAlreadyApplied, refund)
}

func TestTimeoutOfAHoldIsComparedUnlessTheFirstChainConfirmedIt(t *testing.T) {
	for eventCount, expected := range map[int]reservation.Status{
		2: reservation.StatusOperationIDConflict, 3: reservation.StatusAlreadyApplied,
	} {
		h := newVenueForEveryWrite(t)
		exchange := newExchange(selectSeats(seatedSection, 0, 1), selectSeats(seatedSection, 6, 1), alice)
		exchange[2].OperationID = carol
		h.expectChain(reservation.StatusOK, identifyExchange(exchange, 1)[:eventCount]...)
		h.expectChain(reservation.StatusAlreadyApplied, exchange[:2]...)
		exchange[1].TimeoutSeconds++
		h.expectChain(expected, exchange[:2]...)
	}
}

func TestOperationIDCoversTheOrderOfTheOtherWrites(t *testing.T) {
	h, refund := newVenueForEveryWrite(t), newSeatRefunds(0)[0]
	first, second := reservation.NewSetHoldLimit(0, 300), reservation.NewSetHoldLimit(0, 600)
	h.expectChainStatus(reservation.StatusOK, refund, first, second)
	h.expectChainStatus(reservation.StatusOperationIDConflict, refund, second, first)
	h.expectChainStatus(reservation.StatusAlreadyApplied, refund, reservation.NewLookupShow(0), first, second)
}

func TestRedeliveryMayReorderTheWritesOfDifferentSeats(t *testing.T) {
	buildExchange := func(newSeats ...uint32) []reservation.Event {
		events := newSeatRefunds(0)
		for _, seat := range newSeats {
			seats := selectSeats(seatedSection, seat, 1)
			events = append(events, newHold(seats, alice), reservation.NewConfirm(seats, alice))
		}
		return events
	}
	h := newVenueForEveryWrite(t)
	h.expectChain(reservation.StatusOK, buildExchange(6, 7)...)
	h.expectChain(reservation.StatusAlreadyApplied, buildExchange(7, 6)...)
	reordered := buildExchange(6, 7)
	slices.Reverse(reordered[1:])
	h.expectChain(reservation.StatusOperationIDConflict, reordered...)
}
