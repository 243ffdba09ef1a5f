package inventory

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

var upperGroup, lowerGroup = reservation.ClassName{'u'}, reservation.ClassName{'l'}

// newGroupedShow has one section in each group, under rules version 4.
func newGroupedShow(t *testing.T) *harness {
	h := newPricedShow(t, wire.RulesVersion4, 2, 4)
	h.expectOK(reservation.NewSetSectionRanking(0, 0, reservation.SectionRanking{Group: upperGroup}),
		reservation.NewSetSectionRanking(0, 1, reservation.SectionRanking{Group: lowerGroup}))
	return h
}

func (h *harness) startRulesVersion5() {
	h.rulesVersion = wire.RulesVersion5
	h.restartMachine()
	h.advanceTime(time.Second)
}

func TestGroupOfASaleIsComparedIfItsHoldFollowsTheUpgrade(t *testing.T) {
	h := newGroupedShow(t)
	earlierHold, laterHold := newShowHold(2, alice).WithSectionGroup(upperGroup), newShowHold(2, bob)
	h.expectOK(earlierHold, reservation.NewSetSectionRanking(0, 0, reservation.SectionRanking{}))
	h.startRulesVersion5()
	h.expectOK(laterHold.WithSectionGroup(lowerGroup), reservation.NewConfirmReservation(bob),
		reservation.NewConfirmReservation(alice))
	h.restartMachine()
	h.expectStatus(reservation.StatusReservationConflict, laterHold.WithSectionGroup(upperGroup))
	h.expectStatus(reservation.StatusRepeated, laterHold.WithSectionGroup(lowerGroup))
	h.expectStatus(reservation.StatusOperationIDRequired, earlierHold)
}

func TestSearchInAnotherGroupDoesNotRepeatAHoldOfRulesVersion4(t *testing.T) {
	h, hold := newGroupedShow(t), newShowHold(2, alice)
	h.expectOK(hold.WithSectionGroup(upperGroup), reservation.NewConfirmReservation(alice))
	h.startRulesVersion5()
	h.expectStatus(reservation.StatusOperationIDRequired, hold.WithSectionGroup(lowerGroup))
	h.expectStatus(reservation.StatusReservationConflict, newShowHold(1, alice).WithSectionGroup(lowerGroup))
	h.expectStatus(reservation.StatusRepeated, hold.WithSectionGroup(upperGroup))
}
