package inventory

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/reservation"
)

func TestRenewedLineKeepsTheExpiredHoldOfAnotherSection(t *testing.T) {
	for section := range uint32(3) {
		h := newHarness(t, Limits{MaxSeatCount: 1024})
		h.expectOK(reservation.NewCreateShow(0, 0), reservation.NewCreateSection(0, 0, 8),
			reservation.NewCreateSection(0, 1, 8), reservation.NewCreateSection(0, 2, 8),
			newLineOfAlice(0, 0), newLineOfAlice(0, 1))
		h.advanceTime(time.Minute)
		h.expectOK(newShowHold(2, alice).WithSectionRange(section, section).WithAttempt(1))
		h.expectStatus(reservation.StatusHoldExpired, reservation.NewConfirmReservation(alice))
		h.expectSeatCount(uint16(4+section/2*2), reservation.NewLookupReservation(alice, 0))
	}
}

func TestSetOfPriceLevelsPrefersTheFirstSeatsOfASection(t *testing.T) {
	h := newVenue(t, 8)
	for _, seat := range []uint32{2, 6, 0, 4} { // The show creates silver first.
		class := reservation.Class{PriceLevel: []reservation.ClassName{goldLevel, silverLevel}[seat/2%2]}
		h.expectOK(reservation.NewSetSeatClass(selectSeats(seatedSection, seat, 2), class, false))
	}
	for index := range uint32(4) {
		h.expectSectionSeat(reservation.StatusOK, seatedSection, 2*index,
			newShowHold(2, makeID(index)).WithPriceLevels(silverLevel, goldLevel))
	}
}

func TestHoldInAnotherGroupOfSectionsIsNoRepetition(t *testing.T) {
	h, hold := newPricedShow(t, 0, 2, 4), newShowHold(2, alice)
	upper, lower, side := reservation.ClassName{'u'}, reservation.ClassName{'l'}, reservation.ClassName{'s'}
	h.expectOK(reservation.NewSetSectionRanking(0, 0, reservation.SectionRanking{Group: upper}),
		reservation.NewSetSectionRanking(0, 1, reservation.SectionRanking{Group: lower}), hold.WithSectionGroup(upper))
	for _, group := range []reservation.ClassName{side, {}} {
		h.expectStatus(reservation.StatusRepeated, hold.WithSectionGroup(upper))
		h.expectStatus(reservation.StatusReservationConflict, hold.WithSectionGroup(lower))
		h.expectOK(reservation.NewSetSectionRanking(0, 0, reservation.SectionRanking{Group: group}))
	}
	h.expectStatus(reservation.StatusRepeated, hold.WithSectionGroup(upper))
}

func TestSectionThatHasLeftManyGroupsRepeatsNoHoldInAnotherGroup(t *testing.T) {
	h, hold := newPricedShow(t, 0, 1, 4), newShowHold(2, alice)
	enterGroups := func(names string) {
		for _, name := range []byte(names) {
			h.expectOK(reservation.NewSetSectionRanking(0, 0, reservation.SectionRanking{Group: [16]byte{name}}))
		}
	}
	expectStatusInGroups := func(expected reservation.Status, names string) {
		t.Helper()
		for _, name := range []byte(names) {
			h.expectStatus(expected, hold.WithSectionGroup(reservation.ClassName{name}))
		}
	}
	enterGroups("a")
	h.expectOK(hold.WithSectionGroup(reservation.ClassName{'a'}))
	enterGroups("bcbcbd")
	expectStatusInGroups(reservation.StatusRepeated, "abcd")
	expectStatusInGroups(reservation.StatusReservationConflict, "XYZ")
	enterGroups("efghijklmnopqrstuvwxyz")
	h.restartMachine()
	expectStatusInGroups(reservation.StatusRepeated, "wxyz")
	expectStatusInGroups(reservation.StatusOperationIDRequired, "ABCDEFGHIJKLMNOPQRSTUVWXYZav")
	h.expectStatus(reservation.StatusReservationConflict,
		newShowHold(3, alice).WithSectionGroup(reservation.ClassName{'a'}))
}

func TestRetryIsNoConflictIfItsSectionLeftItsGroupBeforeTheUpgrade(t *testing.T) {
	h, upper := newPricedShow(t, wire.RulesVersion4, 1, 8), reservation.ClassName{'u'}
	held, sold := newShowHold(2, alice).WithSectionGroup(upper), newShowHold(2, bob).WithSectionGroup(upper)
	h.expectOK(reservation.NewSetSectionRanking(0, 0, reservation.SectionRanking{Group: upper}), held, sold,
		reservation.NewConfirmReservation(bob), reservation.NewSetSectionRanking(0, 0, reservation.SectionRanking{}))
	h.rulesVersion = wire.RulesVersion5
	h.restartMachine()
	h.advanceTime(time.Second)
	h.expectStatus(reservation.StatusOperationIDRequired, held)
	h.expectStatus(reservation.StatusOperationIDRequired, sold)
	h.expectOK(newShowHold(2, carol))
	h.expectStatus(reservation.StatusReservationConflict, newShowHold(2, carol).WithSectionGroup(upper))
}

func TestNoSectionHasBeenInTheEmptyGroup(t *testing.T) {
	h := newVenue(t, 8)
	h.expectOK(reservation.NewSetSectionRanking(0, 0, reservation.SectionRanking{Rank: 1}), newShowHold(2, alice))
	h.expectStatus(reservation.StatusReservationConflict,
		newShowHold(2, alice).WithSectionGroup(reservation.ClassName{}))
}

func TestSetOfPriceLevelsIsComparedAgainWithoutAvoidedSeats(t *testing.T) {
	for quantity, expectedSeat := range map[uint16]uint32{4: 4, 1: 1} {
		h := newVenue(t, 12)
		for row, level := range []reservation.ClassName{goldLevel, silverLevel, goldLevel} {
			seats := selectSeats(seatedSection, 4*uint32(row), 4)
			h.expectOK(reservation.NewSetSeatClass(seats, reservation.Class{PriceLevel: level}, false))
		}
		h.expectOK(newHold(selectSeats(seatedSection, 0, 1), alice))
		h.advanceTime(time.Minute)
		h.expectSectionSeat(reservation.StatusOK, seatedSection, expectedSeat,
			newShowHold(quantity, alice).WithPriceLevels(silverLevel, goldLevel))
	}
}

func TestKnownBugRetryIsRefusedOnceItsSectionHasLeftFourGroups(t *testing.T) {
	h, hold := newPricedShow(t, 0, 1, 4), newShowHold(2, alice).WithSectionGroup(reservation.ClassName{'a'})
	enterGroup := func(name byte) {
		h.expectOK(reservation.NewSetSectionRanking(0, 0, reservation.SectionRanking{Group: [16]byte{name}}))
	}
	enterGroup('a')
	h.expectOK(hold)
	for _, name := range []byte("bcde") {
		h.expectStatus(reservation.StatusRepeated, hold)
		enterGroup(name)
	}
	var violation error
	if status := h.executeRequest([]reservation.Event{hold}, true)[0].Status; status != reservation.StatusRepeated {
		h.expectStatus(reservation.StatusOperationIDRequired, hold)
		violation = fmt.Errorf("the retry has status %s, expected %s", status, reservation.StatusRepeated)
	}
	knownbug.ExpectFailure(t, violation)
}
