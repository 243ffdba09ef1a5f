package inventory

import (
	"testing"

	"github.com/palomar-seats/packlog/reservation"
)

// expectAnonymousHolds sends each kind of hold without a customer ID to show 0, and releases it if it succeeds.
func (h *harness) expectAnonymousHolds(expected reservation.Status, firstID byte) {
	h.Helper()
	var anonymous reservation.ID
	for index, hold := range []reservation.Event{
		reservation.NewHold(selectSeats(seatedSection, 0, 1), anonymous, anonymous, 0),
		reservation.NewHold(selectSeats(poolSection, 0, 2), anonymous, anonymous, 0),
		reservation.NewHoldBestAvailable(0, seatedSection, 2, anonymous, anonymous, 0),
		reservation.NewHoldInShow(0, 2, anonymous, anonymous, 0),
	} {
		hold.ReservationID = reservation.ID{firstID, byte(index)}
		if h.expectStatus(expected, hold); expected == reservation.StatusOK {
			h.expectOK(reservation.NewReleaseReservation(hold.ReservationID))
		}
	}
	settings := h.expectStatus(reservation.StatusOK, reservation.NewLookupSaleSettings(0))
	if isRequired := settings.GetSaleSettings().RequiresCustomerID; isRequired == (expected == reservation.StatusOK) {
		h.Fatalf("RequiresCustomerID is %t in a show whose anonymous holds get %v", isRequired, expected)
	}
}

func TestNewShowWithACustomerLimitRefusesAnonymousHolds(t *testing.T) {
	h, setLimit := newVenue(t, 4), reservation.NewSetCustomerLimit(0, 2)
	h.expectAnonymousHolds(reservation.StatusOK, 1)
	h.expectOK(setLimit)
	h.expectAnonymousHolds(reservation.StatusCustomerIDRequired, 2)
	h.expectStatus(reservation.StatusShowConflict, reservation.NewCreateShow(0, 2).WithAnonymousHolds(true))
	h.expectOK(setLimit.WithAnonymousHolds(true), reservation.NewSetCustomerLimit(0, 3))
	h.expectAnonymousHolds(reservation.StatusOK, 3)

	hold := reservation.NewHold(selectSeats(poolSection, 0, 1), alice, reservation.ID{}, 0)
	h.expectOK(hold, setLimit.WithAnonymousHolds(false))
	h.expectAnonymousHolds(reservation.StatusCustomerIDRequired, 4)
	h.expectStatus(reservation.StatusRepeated, hold)
	h.expectOK(reservation.NewConfirmReservation(alice))
}

func TestShowOfRulesVersion5KeepsAcceptingAnonymousHolds(t *testing.T) {
	h := newVenueOfRulesVersion5(t, 2)
	requirement := reservation.NewSetCustomerLimit(0, 3).WithAnonymousHolds(false)
	h.expectStatus(reservation.StatusInvalidFlags, requirement)
	h.upgradeToLatestRules()
	h.expectStatus(reservation.StatusRepeated, reservation.NewCreateShow(0, 2))
	h.expectOK(reservation.NewSetCustomerLimit(0, 3))
	h.expectAnonymousHolds(reservation.StatusOK, 1)
	h.expectOK(requirement)
	h.expectAnonymousHolds(reservation.StatusCustomerIDRequired, 2)
}
