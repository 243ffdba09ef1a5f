package inventory

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

// findEqualHashes returns two IDs for which hashID gives one value.
func findEqualHashes(t *testing.T, hashID func(reservation.ID) uint32) (first, second reservation.ID) {
	idsByHash := map[uint32]reservation.ID{}
	for number := uint32(1); first.IsZero() && number < 1<<20; number++ {
		second = makeID(number)
		hash := hashID(second)
		first, idsByHash[hash] = idsByHash[hash], second
	}
	if first.IsZero() {
		t.Fatal("2^20 IDs have no collision")
	}
	return first, second
}

func TestCustomerWithAnEqualShortHashCannotRenewACompactedReservation(t *testing.T) {
	h := newCompactingVenue(t, 1)
	owner := h.machine.findRecordOwner(&alice)
	first, second := findEqualHashes(t, func(id reservation.ID) uint32 { return uint32(owner.hashCustomer(&id)) })
	hold := reservation.NewHold(selectSeats(seatedSection, 0, 1), alice, first, 60)
	h.abandonHolds(hold)
	otherHold := hold.WithAttempt(1)
	otherHold.CustomerID = second
	h.expectStatus(reservation.StatusCustomerMismatch, otherHold)
	h.expectOK(hold.WithAttempt(1))
}

func TestCustomerRenewsAReservationThatRulesVersion4HasCompacted(t *testing.T) {
	h := newCompactingVenue(t, 1)
	h.rulesVersion, h.reference = wire.RulesVersion4, nil
	hold := reservation.NewHold(selectSeats(seatedSection, 0, 1), alice, bob, 60)
	h.abandonHolds(hold)
	h.startRulesVersion5()
	h.expectStatus(reservation.StatusCustomerMismatch, newHold(selectSeats(seatedSection, 1, 1), alice))
	h.expectOK(hold.WithAttempt(1))
}

func TestReusedOperationIDWithAnEqualShortHashIsAConflict(t *testing.T) {
	h, seats := newVenue(t, 10), selectSeats(seatedSection, 0, 1)
	seed := h.machine.findRecordOwner(&alice).keySeed ^ new(chainContext).getStoredHash(true)
	buildRelease := func(customerID reservation.ID) reservation.Event {
		release := reservation.NewRelease(seats, alice).WithOperationID(carol)
		release.CustomerID = customerID
		return release
	}
	first, second := findEqualHashes(t, func(id reservation.ID) uint32 {
		return uint32(hashEvent(seed, clearIgnoredFields(new(buildRelease(id)))))
	})
	h.expectOK(reservation.NewHold(seats, alice, first, 60), buildRelease(first))
	h.expectStatus(reservation.StatusOperationIDConflict, buildRelease(bob))
	h.expectStatus(reservation.StatusOperationIDConflict, buildRelease(second))
	h.expectStatus(reservation.StatusAlreadyApplied, buildRelease(first))
}

func TestReleaseOfRulesVersion4IsRecognizedAfterTheUpgrade(t *testing.T) {
	h, seats := newVenueWithRules(t, wire.RulesVersion4), selectSeats(seatedSection, 0, 2)
	release := reservation.NewRelease(seats, alice).WithOperationID(carol)
	h.expectOK(newHold(seats, alice), release)
	h.startRulesVersion5()
	h.expectStatus(reservation.StatusAlreadyApplied, release)
	release.Quantity = 1
	h.expectStatus(reservation.StatusOperationIDConflict, release)
}

func TestRulesVersion5EnlargesTheDefaultTableOfEndedHolds(t *testing.T) {
	h := newVenueWithLimits(t, Limits{SeatCountCeiling: 1024})
	for version, expected := range map[wire.RulesVersion]uint64{
		wire.RulesVersion4: 2 << 25, wire.RulesVersion5: 3 << 25,
	} {
		h.machine.AdvanceTime(int64(h.now), version)
		if limit := h.machine.tableLimits[reservation.TableEndedHolds]; limit != expected {
			t.Errorf("the limit is %d under rules version %d, expected %d", limit, version, expected)
		}
	}
}
