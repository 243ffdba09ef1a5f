package inventory

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/reservation"
)

func (h *harness) closeAndDeleteShow(show uint32) {
	h.Helper()
	h.executeRequest([]reservation.Event{reservation.NewSetSaleState(show, reservation.SaleClosed)}, true)
	h.expectOK(reservation.NewDeleteShow(show, true))
}

func TestDeletionNeedsAClosedSale(t *testing.T) {
	h, seats := newVenue(t, 10), selectSeats(seatedSection, 0, 2)
	h.expectStatus(reservation.StatusSaleNotClosed, reservation.NewDeleteShow(0, false))
	h.expectOK(newHold(seats, alice))
	h.expectStatus(reservation.StatusSaleNotClosed, reservation.NewDeleteShow(0, true))
	h.expectOK(reservation.NewSetSaleState(0, reservation.SalePaused))
	h.expectStatus(reservation.StatusSaleNotClosed, reservation.NewDeleteShow(0, true))
	h.expectOK(reservation.NewConfirm(seats, alice))
	h.closeAndDeleteShow(0)
}

func TestIDOfADeletedShowIsNeverReused(t *testing.T) {
	h := newVenue(t, 10)
	h.closeAndDeleteShow(0)
	h.expectStatus(reservation.StatusShowDeleted, reservation.NewCreateShow(0, 0))
	// The table has 64 entries, and consecutive IDs share one.
	for show := uint32(1); show < 1000; show++ {
		h.expectOK(reservation.NewCreateShow(show, 0))
		h.closeAndDeleteShow(show)
		h.finishReclamation()
	}
	h.restartMachine()
	for show := range uint32(1000) {
		h.expectStatus(reservation.StatusShowDeleted, reservation.NewCreateShow(show, 0))
	}
	if usage := h.getUsage(reservation.TableShows); usage.Used != 16 {
		t.Fatalf("usage = %+v, expected 16 entries for 1000 IDs", usage)
	}
}

func TestOrderKeepsItsHoldsOfADeletedShowAsExpired(t *testing.T) {
	for _, isReclaimed := range []bool{false, true} {
		forEachKind(t, func(t *testing.T, section uint32) {
			h, seats, otherSeats := newVenue(t, 10), selectSeats(section, 0, 2), reservation.Seats{Show: 1, Quantity: 2}
			h.expectOK(reservation.NewCreateShow(1, 0), reservation.NewCreateSection(1, 0, 10))
			h.expectOK(newHold(seats, alice), reservation.NewHold(otherSeats, alice, alice, 24*3600))
			h.closeAndDeleteShow(0)
			if isReclaimed {
				h.finishReclamation()
				h.advanceTime(2 * time.Hour)
			}
			result := h.expectStatus(reservation.StatusOK, reservation.NewLookupReservation(alice, 0))
			expected := reservation.ReservedSeat{Section: section, State: reservation.SeatExpired}
			if result.Quantity != 4 || result.GetReservedSeat() != expected {
				t.Fatalf("result = %+v, expected %+v of 4 seats", result, expected)
			}
			h.expectStatus(reservation.StatusShowNotFound, reservation.NewConfirm(seats, alice))
			h.expectStatus(reservation.StatusShowNotFound, reservation.NewRelease(selectSeats(section, 0, 3), alice))
			h.expectOK(reservation.NewRelease(seats, alice), reservation.NewConfirm(otherSeats, alice))
			h.expectStatus(reservation.StatusReservationNotFound, reservation.NewLookupReservation(alice, 2))
			h.verifyDeletionFreesEverything()
		})
	}
}

func TestRulesVersion1ReusesAnIDAndItsShowsAreListedAfterTheUpgrade(t *testing.T) {
	h := newHarnessWithRules(t, Limits{MaxSeatCount: 1024}, wire.RulesVersion1)
	h.expectOK(reservation.NewCreateShow(7, 0), reservation.NewCreateSection(7, 3, 10))
	h.expectOK(reservation.NewDeleteShow(7, false), reservation.NewCreateShow(7, 0))
	if result := h.expectStatus(reservation.StatusOK, reservation.NewLookupShow(7)); result.GetShow().Incarnation == 0 {
		t.Fatal("the new show has the incarnation of the deleted one")
	}
	h.expectOK(reservation.NewCreateSection(7, reservation.MaxSectionID, 10))
	h.expectStatus(reservation.StatusInvalidOperation, reservation.NewListShows(0, 0))

	h.rulesVersion = wire.RulesVersion2
	h.advanceTime(0)
	show := h.expectStatus(reservation.StatusOK, reservation.NewListShows(0, 0))
	section := h.expectStatus(reservation.StatusOK, reservation.NewListSections(7, 0, 0))
	if show.Seat != 7 || section.Seat != reservation.MaxSectionID {
		t.Fatalf("listed show %d and section %d, expected 7 and 65535", show.Seat, section.Seat)
	}
	h.expectStatus(reservation.StatusShowNotFound, reservation.NewListShows(0, 1))
	h.verifyDeletionFreesEverything()
	h.expectStatus(reservation.StatusShowDeleted, reservation.NewCreateShow(7, 0))
}

// The harness compares each result with that of the model.
func TestListingOfScatteredIDsMatchesTheModel(t *testing.T) {
	h, random := newHarness(t, Limits{MaxSeatCount: 1 << 16}), rand.New(rand.NewPCG(1, 0))
	drawID := func() uint32 { return random.Uint32() >> random.IntN(32) }
	shows := []uint32{0, math.MaxUint32}
	for range 300 {
		shows = append(shows, drawID())
	}
	for index, show := range shows {
		h.executeRequest([]reservation.Event{
			reservation.NewCreateShow(show, 0), reservation.NewCreatePool(0, drawID()>>16, 1),
		}, true)
		if deleted := shows[2+random.IntN(max(index-1, 1))]; deleted != 0 && index%4 == 0 {
			h.executeRequest([]reservation.Event{
				reservation.NewSetSaleState(deleted, reservation.SaleClosed), reservation.NewDeleteShow(deleted, false),
			}, true)
		}
		for _, firstID := range []uint32{0, show, show + 1, drawID(), math.MaxUint32} {
			position := drawID() % (reservation.MaxListPosition + 2)
			h.executeRequest([]reservation.Event{
				reservation.NewListShows(firstID, position), reservation.NewListSections(0, firstID, position),
			}, false)
		}
	}
	h.verifyDeletionFreesEverything()
}

// The records of the deleted show are not yet freed when rules version 2 starts.
func TestShowThatReusesAnIDOfRulesVersion1InheritsNothing(t *testing.T) {
	forEachKind(t, func(t *testing.T, section uint32) {
		h, seats := newHarnessWithRules(t, Limits{MaxSeatCount: 1024}, wire.RulesVersion1), selectSeats(section, 0, 2)
		creation := []reservation.Event{
			reservation.NewCreateShow(0, 2), reservation.NewCreateSection(0, seatedSection, 10),
			reservation.NewCreatePool(0, poolSection, 10),
		}
		h.expectOK(creation...)
		h.expectOK(reservation.NewCreateShow(1, 0), reservation.NewCreatePool(1, 0, 10))
		h.sellSeats(seats, bob)
		h.expectOK(reservation.NewRefund(seats, bob), newHold(seats, alice), newHold(otherShowSeats, alice),
			reservation.NewDeleteShow(0, true))

		h.rulesVersion = wire.RulesVersion2
		h.advanceTime(0)
		h.expectOK(creation...)
		h.expectStatus(reservation.StatusSaleNotClosed, reservation.NewDeleteShow(0, true))
		h.expectSeatCount(otherShowSeats.Quantity, reservation.NewLookupReservation(alice, 0))
		h.expectSeatCount(otherShowSeats.Quantity, reservation.NewConfirmReservation(alice))
		h.expectCounts(section, 10, 0, 0)
		h.sellSeats(seats, bob)
		h.sellSeats(selectSeats(section, 2, 2), alice)
		h.verifyDeletionFreesEverything()
		h.expectStatus(reservation.StatusShowDeleted, creation[0])
	})
}
