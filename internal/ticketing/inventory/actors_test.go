package inventory

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/internal/ticketing/referencemodel"
	"github.com/palomar-seats/packlog/reservation"
)

type testActor struct {
	id           uint32
	limits       multibatch.ActorLimits
	isPrivileged bool
}

func (h *harness) executeAs(sender testActor, events ...reservation.Event) []reservation.Result {
	results, commands := make([]reservation.Result, len(events)), h.machine.CompileBatch(nil, viewBytes(events))
	h.machine.SetActor(sender.id, &sender.limits)
	h.machine.ApplyBatch(packlog.Batch{Events: commands, IsPrivileged: sender.isPrivileged}, viewBytes(results))
	h.machine.SetActor(0, &multibatch.ActorLimits{})
	return results
}

func (h *harness) expectStatusAs(sender testActor, expected reservation.Status, events ...reservation.Event) {
	h.Helper()
	for index, result := range h.executeAs(sender, events...) {
		if result.Status != expected {
			h.Fatalf("event %d of %+v has status %v, expected %v", index, sender, result.Status, expected)
		}
	}
}

func TestHeldSeatLimitEndsWithEachHold(t *testing.T) {
	h := newVenueWithLimits(t, Limits{})
	partner := testActor{id: 1, limits: multibatch.ActorLimits{MaxHeldSeatCount: 4}}
	for number, endHold := range []func(id reservation.ID){
		func(id reservation.ID) { h.expectOK(reservation.NewConfirmReservation(id)) },
		func(id reservation.ID) { h.expectOK(reservation.NewReleaseReservation(id)) },
		func(reservation.ID) { h.advanceIdleTime(time.Hour) },
		func(reservation.ID) {},
	} {
		hold := newOrderLine(0, 4, makeID(uint32(1000+number)))
		h.expectStatusAs(partner, reservation.StatusOK, hold)
		h.restartMachine()
		h.expectStatusAs(partner, reservation.StatusRepeated, hold)
		h.expectStatusAs(partner, reservation.StatusHeldSeatLimitExceeded, newOrderLine(0, 1, bob),
			newHold(selectSeats(seatedSection, 900, 1), bob), newHold(selectSeats(poolSection, 0, 1), bob))
		h.expectStatusAs(testActor{id: 2}, reservation.StatusOK, newOrderLine(0, 8, makeID(uint32(2000+number))))
		endHold(hold.ReservationID)
	}
}

func TestHeldSeatCountsEqualTheHeldTickets(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 5))
		generator := referencemodel.NewGenerator(random, referencemodel.NewRandomGeneratorOptions(random))
		h := newHarnessWithRules(t, Limits{MaxSeatCount: 8192, SweepBudget: 1}, wire.LatestRulesVersion)
		events := generator.GenerateSetup()
		for round := range 400 {
			h.advanceTime(time.Duration(random.IntN(4)/3) * time.Second)
			sender := testActor{1 + random.Uint32N(3), multibatch.ActorLimits{MaxHeldSeatCount: 50}, true}
			generator.ObserveResults(events, h.executeAs(sender, events...))
			events = generator.GenerateRequest()
			var heldCount, chargedCount uint32
			for _, ticket := range h.machine.tickets.getRange(1, h.machine.header.get(0).TicketEnd) {
				heldCount += toBit(ticket.State == reservation.SeatHeld)
			}
			for _, actor := range h.machine.actors.entries.getRange(1, 3) {
				chargedCount += min(actor.HeldSeatCount, sender.limits.MaxHeldSeatCount)
			}
			if heldCount != chargedCount {
				t.Fatalf("seed %d, round %d: actors have %d seats, expected %d", seed, round, chargedCount, heldCount)
			}
		}
	}
}

func TestOwnerOnlyActorReachesOnlyItsOwnReservations(t *testing.T) {
	h, limits := newVenueWithLimits(t, Limits{MaxExpiredTicketCount: 1}), multibatch.ActorLimits{IsOwnerOnly: true}
	owner, other := testActor{id: 1, limits: limits}, testActor{id: 2, limits: limits}
	seat := selectSeats(seatedSection, 0, 1)
	h.expectStatusAs(owner, reservation.StatusOK, newHold(seat, alice), newOrderLine(0, 4, bob))
	h.expectStatusAs(other, reservation.StatusChannelMismatch, reservation.NewRelease(seat, alice),
		reservation.NewConfirmReservation(alice), newOrderLine(0, 1, alice))
	h.expectStatusAs(testActor{id: 3}, reservation.StatusOK, reservation.NewConfirm(seat, alice))
	h.expectStatusAs(other, reservation.StatusChannelMismatch, reservation.NewRefund(seat, alice))
	lookup := reservation.Event{Operation: reservation.OperationLookup, Section: seatedSection, Quantity: 1}
	for sender, expected := range map[testActor]reservation.ID{owner: alice, other: {}} {
		if id := h.executeAs(sender, lookup)[0].ReservationID; id != expected {
			t.Errorf("the lookup of %+v has reservation %v, expected %v", sender, id, expected)
		}
	}
	if h.advanceIdleTime(2 * time.Minute); h.machine.findReservation(&bob) != 0 {
		t.Fatal("the expired reservation is not compacted")
	}
	h.expectStatusAs(other, reservation.StatusChannelMismatch, reservation.NewConfirmReservation(bob))
	h.expectStatusAs(owner, reservation.StatusHoldExpired, reservation.NewConfirmReservation(bob))
}

func TestHoldLimitOfAnActorBoundsDefaultsAndExtensions(t *testing.T) {
	h, seat := newVenueWithLimits(t, Limits{}), selectSeats(seatedSection, 0, 1)
	partner := testActor{id: 1, limits: multibatch.ActorLimits{MaxHoldSeconds: 30}}
	h.expectStatusAs(partner, reservation.StatusInvalidTimeout, reservation.NewHold(seat, alice, alice, 31),
		reservation.NewHoldBestAvailable(0, seatedSection, 1, alice, alice, 31))
	hold := reservation.NewHold(seat, alice, alice, 0)
	if seconds := h.executeAs(partner, hold)[0].ExpiresAt - h.machine.nowCeiling; seconds != 30 {
		t.Errorf("the default timeout is %d s, expected 30", seconds)
	}
	h.advanceTime(10 * time.Second)
	h.expectStatusAs(partner, reservation.StatusRepeated, hold)
	h.expectStatusAs(partner, reservation.StatusExtensionLimitExceeded, reservation.NewExtend(seat, alice, 30))
}

func TestFeedNamesOutlastTheirShowAndARestart(t *testing.T) {
	const show = 9
	h, seats := newLargeHarness(t, Limits{MaxSeatCount: 1024}), reservation.Seats{Show: show, Quantity: 1}
	class := reservation.Class{Allocation: reservation.ClassName{'a'}, PriceLevel: reservation.ClassName{'p'}}
	h.expectOK(reservation.NewCreateShow(show, 0), reservation.NewCreateSection(show, 0, 1),
		reservation.NewSetSeatClass(seats, class, false),
		reservation.NewSetAllocationState(show, class.Allocation, reservation.SaleOpen))
	h.machine.SetActor(77, &multibatch.ActorLimits{})
	h.machine.SetActorName(&[multibatch.MaxActorNameSize]byte{'c'})
	h.expectStatusAs(testActor{id: 77}, reservation.StatusOK, newHold(seats, alice).WithClass(class))
	record := viewBytes(h.machine.changes[len(h.machine.changes)-1:])
	keys := eventview.GetChangeNames((*[packlog.EventSize]byte)(record)).ListKeys(show)
	h.expectOK(reservation.NewSetSaleState(show, reservation.SaleClosed), reservation.NewDeleteShow(show, true))
	if h.advanceIdleTime(3 * time.Hour); h.machine.classNames.getEntryCount() != 0 {
		t.Fatal("the deleted show is not reclaimed")
	}
	for range 2 {
		if names := h.machine.FindNames(0, keys[:]); !slices.Equal(names, []string{"a", "p", "c"}) {
			t.Errorf("names = %q, expected a, p and c", names)
		}
		h.restartMachine()
	}
	if names := h.machine.FindNames(1, []uint64{1}); names != nil {
		t.Errorf("names = %q for an op that has not executed, expected nil", names)
	}
}

// The registry of a restored cluster can give the ID of an earlier credential to another one.
func TestReusedActorIDInheritsNoChangeAndNoReservation(t *testing.T) {
	h, seat := newVenueWithLimits(t, Limits{}), selectSeats(seatedSection, 0, 1)
	kiosk := testActor{id: 77, limits: multibatch.ActorLimits{IsOwnerOnly: true, MaxHeldSeatCount: 1}}
	var keys []uint64
	for index, hold := range []reservation.Event{newHold(seat, alice), newOrderLine(0, 1, bob)} {
		h.machine.SetActor(kiosk.id, &multibatch.ActorLimits{})
		h.machine.SetActorName(&[multibatch.MaxActorNameSize]byte{'a' + byte(index)})
		h.expectStatusAs(kiosk, reservation.StatusOK, hold)
		record := (*[packlog.EventSize]byte)(viewBytes(h.machine.changes[len(h.machine.changes)-1:]))
		keys = append(keys, eventview.GetChangeNames(record).ListKeys(0)[eventview.NameCredential])
	}
	h.restartMachine()
	if names := h.machine.FindNames(0, keys); !slices.Equal(names, []string{"a", "b"}) {
		t.Errorf("names = %q, expected a and b", names)
	}
	h.expectStatusAs(kiosk, reservation.StatusChannelMismatch, reservation.NewRelease(seat, alice))
}

func TestOwnerKeepsItsReservationsUnderAnotherActorID(t *testing.T) {
	h := newVenueWithLimits(t, Limits{MaxExpiredTicketCount: 1})
	nameKiosk := func(id uint32, name byte) testActor {
		h.machine.SetActor(id, &multibatch.ActorLimits{})
		h.machine.SetActorName(&[multibatch.MaxActorNameSize]byte{name})
		return testActor{id: id, limits: multibatch.ActorLimits{IsOwnerOnly: true}}
	}
	confirmSold, confirmExpired := reservation.NewConfirmReservation(alice), reservation.NewConfirmReservation(bob)
	h.expectStatusAs(nameKiosk(1, 'a'), reservation.StatusOK, newOrderLine(0, 1, alice), confirmSold)
	h.expectStatusAs(nameKiosk(2, 'b'), reservation.StatusOK, newOrderLine(0, 4, bob))
	h.advanceIdleTime(2 * time.Minute)
	for _, ids := range [][2]uint32{{2, 1}, {3, 4}, {1, 2}} {
		h.restartMachine()
		first, second := nameKiosk(ids[0], 'a'), nameKiosk(ids[1], 'b')
		h.expectStatusAs(first, reservation.StatusRepeated, confirmSold)
		h.expectStatusAs(first, reservation.StatusChannelMismatch, confirmExpired)
		h.expectStatusAs(second, reservation.StatusHoldExpired, confirmExpired)
		h.expectStatusAs(second, reservation.StatusChannelMismatch, confirmSold)
	}
}

func TestHeldSeatsCountUnderAnotherActorIDOfTheSameName(t *testing.T) {
	h := newVenueWithLimits(t, Limits{})
	nameKiosk := func(id uint32, name byte) testActor {
		h.machine.SetActor(id, &multibatch.ActorLimits{})
		h.machine.SetActorName(&[multibatch.MaxActorNameSize]byte{name})
		return testActor{id: id, limits: multibatch.ActorLimits{MaxHeldSeatCount: 3}}
	}
	h.expectStatusAs(nameKiosk(1, 'a'), reservation.StatusOK, newOrderLine(0, 2, alice))
	h.expectStatusAs(nameKiosk(2, 'a'), reservation.StatusOK, newOrderLine(1, 1, alice))
	h.expectStatusAs(nameKiosk(1, 'b'), reservation.StatusOK, newOrderLine(0, 3, bob))
	kiosk := nameKiosk(3, 'a')
	h.expectStatusAs(kiosk, reservation.StatusHeldSeatLimitExceeded, newOrderLine(0, 1, carol))
	h.expectStatusAs(kiosk, reservation.StatusOK, reservation.NewReleaseReservation(alice), newOrderLine(0, 3, carol))
}

func TestSeatsHeldBeforeALimitCountFromRulesVersion5(t *testing.T) {
	for rulesVersion, expected := range map[wire.RulesVersion]reservation.Status{
		wire.RulesVersion4: reservation.StatusOK, wire.RulesVersion5: reservation.StatusHeldSeatLimitExceeded,
	} {
		h := newHarnessWithRules(t, Limits{}, rulesVersion)
		h.expectOK(reservation.NewCreateShow(1, 0), reservation.NewCreateSection(1, 0, 10))
		holdSeat := func(seat uint32) reservation.Event {
			return newHold(reservation.Seats{Show: 1, Seat: seat, Quantity: 1}, makeID(1000+seat))
		}
		limited := testActor{id: 1, limits: multibatch.ActorLimits{MaxHeldSeatCount: 1}}
		h.expectStatusAs(testActor{id: 1}, reservation.StatusOK, holdSeat(0))
		h.expectStatusAs(limited, expected, holdSeat(1))
		h.expectOK(reservation.NewReleaseReservation(makeID(1000)))
		if rulesVersion == wire.RulesVersion5 {
			h.expectStatusAs(limited, reservation.StatusOK, holdSeat(2))
		}
	}
}

// A scan of the earlier actors would make the first requests of all credentials take quadratic time.
// The test overwrites a stored name, which only such a scan would read.
func TestNamingAnActorReadsNoOtherActorsName(t *testing.T) {
	h := newVenueWithLimits(t, Limits{})
	nameActor := func(id uint32, name byte) uint32 {
		h.machine.SetActor(id, &multibatch.ActorLimits{})
		h.machine.SetActorName(&[multibatch.MaxActorNameSize]byte{name})
		return h.machine.actorIndex
	}
	first, other := nameActor(1, 'a'), nameActor(2, 'b')
	h.restartMachine()
	h.machine.actors.entries.mutate(other).Name[0] = 'a'
	if counting := h.machine.getCountingActor(nameActor(3, 'a')); counting != first {
		t.Errorf("the counting actor has index %d, expected %d", counting, first)
	}
}

func TestActorThatIsNamedLateSharesTheCountOfALaterOne(t *testing.T) {
	h, name := newVenueWithLimits(t, Limits{}), &[multibatch.MaxActorNameSize]byte{'a'}
	limits := multibatch.ActorLimits{MaxHeldSeatCount: 2}
	h.machine.SetActor(1, &limits)
	h.machine.SetActor(2, &limits)
	h.machine.SetActorName(name)
	h.expectStatusAs(testActor{id: 2, limits: limits}, reservation.StatusOK, newOrderLine(0, 2, alice))
	h.machine.SetActor(1, &limits)
	h.machine.SetActorName(name)
	h.expectStatusAs(testActor{id: 1, limits: limits}, reservation.StatusHeldSeatLimitExceeded, newOrderLine(0, 1, bob))
}
