package inventory

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/reservation"
)

func TestRedeliveredPoolExchangeRefundsOnce(t *testing.T) {
	h, seats := newVenue(t, 10), selectSeats(poolSection, 0, 2)
	h.sellSeats(seats, alice)
	h.expectChain(reservation.StatusOK, newExchange(seats, seats, alice)...)
	h.expectChain(reservation.StatusOperationIDRequired, newExchange(seats, seats, alice)...)
	h.expectOK(reservation.NewRefund(seats, alice))
}

func TestRedeliveredRefundKeepsASeatThatHasReturned(t *testing.T) {
	seat, otherSeat := selectSeats(seatedSection, 0, 1), selectSeats(seatedSection, 1, 1)
	for name, returnSeat := range map[string]func(*harness){
		"exchange": func(h *harness) { h.expectChain(reservation.StatusOK, newExchange(otherSeat, seat, alice)...) },
		"transfer": func(h *harness) {
			h.sellSeats(seat, bob)
			h.expectOK(reservation.NewTransfer(seat, bob, alice, alice))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h, refund := newVenue(t, 10), reservation.NewRefund(seat, alice)
			h.sellSeats(selectSeats(seatedSection, 0, 2), alice)
			h.expectOK(refund)
			returnSeat(h)
			h.restartMachine()
			h.expectStatus(reservation.StatusOperationIDRequired, refund)
		})
	}
}

func TestBestAvailableAvoidsARefundedSeat(t *testing.T) {
	h, seat := newVenue(t, 3), selectSeats(seatedSection, 0, 1)
	h.sellSeats(selectSeats(seatedSection, 0, 2), alice)
	h.expectOK(reservation.NewRefund(seat, alice))
	hold := reservation.NewHoldBestAvailable(0, seatedSection, 1, alice, alice, 60)
	if actual := h.expectStatus(reservation.StatusOK, hold).Seat; actual != 2 {
		t.Fatalf("seat = %d, expected 2", actual)
	}
	h.expectStatus(reservation.StatusOperationIDRequired, reservation.NewConfirm(seat, alice))
	hold.Seat++
	h.expectStatus(reservation.StatusReservationEnded, hold)
	h.expectOK(reservation.NewHoldBestAvailable(0, seatedSection, 1, bob, bob, 60))
}

func TestRedeliveredConfirmationDoesNotSellARefundedSeat(t *testing.T) {
	forEachKind(t, func(t *testing.T, section uint32) {
		h, seat, both := newVenue(t, 10), selectSeats(section, 0, 1), selectSeats(section, 0, 2)
		h.sellSeats(seat, alice)
		h.expectChain(reservation.StatusOK, reservation.NewRefund(seat, alice), newHold(both, alice))
		h.expectStatus(reservation.StatusOperationIDRequired, reservation.NewConfirm(seat, alice))
		h.expectOK(reservation.NewConfirm(both, alice))
	})
}

func TestRedeliveredExchangeDoesNotUndoItsReversal(t *testing.T) {
	forEachKind(t, func(t *testing.T, section uint32) {
		h, first, second := newVenue(t, 200), selectSeats(section, 63, 64), selectSeats(section, 128, 64)
		h.sellSeats(first, alice)
		h.expectChain(reservation.StatusOK, newExchange(first, second, alice)...)
		h.expectChain(reservation.StatusOK, newExchange(second, first, alice)...)
		h.expectChain(reservation.StatusOperationIDRequired, newExchange(first, second, alice)...)
	})
}

func TestRedeliveredExchangeWithAnotherTimeoutIsRejected(t *testing.T) {
	h, seats := newVenue(t, 10), selectSeats(poolSection, 0, 2)
	exchange := newExchange(seats, selectSeats(poolSection, 0, 4), alice)
	h.sellSeats(seats, alice)
	h.expectChain(reservation.StatusOK, exchange...)
	h.expectOK(reservation.NewRefund(selectSeats(poolSection, 2, 2), alice))
	exchange[1].TimeoutSeconds--
	h.expectChain(reservation.StatusOperationIDRequired, exchange...)
	h.expectCounts(poolSection, 8, 0, 2)
}

func TestExpiredHoldDoesNotKeepAReservationOpen(t *testing.T) {
	forEachKind(t, func(t *testing.T, section uint32) {
		h, expired, refunded := newVenue(t, 10), selectSeats(section, 0, 1), selectSeats(section, 1, 1)
		h.expectOK(newHold(expired, alice))
		h.advanceTime(time.Minute)
		h.sellSeats(refunded, alice)
		h.expectOK(reservation.NewRefund(refunded, alice))
		h.expectChain(reservation.StatusReservationEnded, newHold(expired, alice),
			reservation.NewConfirm(expired, alice))
	})
}

func TestPartOfAHoldOfRulesVersion0IsNotARetry(t *testing.T) {
	forEachKind(t, func(t *testing.T, section uint32) {
		h, hold := newVenue(t, 10), newHold(selectSeats(section, 0, 5), alice)
		h.beginVersion0Prepare(0)
		h.expectOK(hold)
		h.advanceTime(0)
		h.expectStatus(reservation.StatusReservationConflict, newHold(selectSeats(section, 0, 3), alice))
		h.expectStatus(reservation.StatusReservationConflict, newHold(selectSeats(section, 4, 1), alice))
		h.expectStatus(reservation.StatusRepeated, hold)
	})
}

func TestLongerHoldIsNotARetry(t *testing.T) {
	h := newVenue(t, 10)
	for _, hold := range []reservation.Event{
		newHold(selectSeats(poolSection, 0, 2), alice), newHold(selectSeats(seatedSection, 0, 1), alice),
		reservation.NewHoldBestAvailable(0, seatedSection, 2, alice, alice, 60),
	} {
		h.expectOK(hold)
		h.advanceTime(10 * time.Second)
		h.expectStatus(reservation.StatusRepeated, hold)
		hold.TimeoutSeconds = 50
		h.expectStatus(reservation.StatusRepeated, hold)
		hold.TimeoutSeconds = 24 * 3600
		h.expectStatus(reservation.StatusReservationConflict, hold)
	}
}

const floodedShowCount = 40

// newTour returns floodedShowCount + 1 shows, each with a pool.
func newTour(t *testing.T) *harness {
	h := newHarness(t, Limits{MaxSeatCount: 4096})
	h.reference = nil
	for show := range uint32(floodedShowCount + 1) {
		h.expectOK(reservation.NewCreateShow(show, 0), reservation.NewCreatePool(show, 0, 10))
	}
	return h
}

// floodShow executes the chains of buildChain, each for a new reservation, until one gets StatusStateFull.
func (h *harness) floodShow(show uint32, buildChain func(number uint32) []reservation.Event) {
	h.Helper()
	for number := show << 16; ; number++ {
		result := h.executeRequest(reservation.LinkEvents(buildChain(number)), false)[0]
		if result.GetFullTable() == reservation.TableTombstones {
			return
		}
		if result.Status != reservation.StatusOK {
			h.Fatalf("status = %v, expected ok or state_full", result.Status)
		}
	}
}

func TestTransfersStopNoHold(t *testing.T) {
	h := newTour(t)
	for show := range uint32(floodedShowCount) {
		seats := reservation.Seats{Show: show, Quantity: 1}
		h.sellSeats(seats, makeID(show<<16))
		h.floodShow(show, func(number uint32) []reservation.Event {
			return []reservation.Event{reservation.NewTransfer(seats, makeID(number), makeID(number+1), bob)}
		})
		h.sellSeats(seats, reservation.ID{15: 1})
	}
}

func TestRefundsStopNoOtherShow(t *testing.T) {
	h := newTour(t)
	for show := range uint32(floodedShowCount) {
		seats := reservation.Seats{Show: show, Quantity: 1}
		h.floodShow(show, func(number uint32) []reservation.Event {
			id := makeID(number)
			return []reservation.Event{newHold(seats, id), reservation.NewConfirm(seats, id),
				reservation.NewRefund(seats, id)}
		})
	}
	seats := reservation.Seats{Show: floodedShowCount, Quantity: 4}
	h.sellSeats(seats, alice)
	h.expectOK(reservation.NewTransfer(seats, alice, bob, bob), reservation.NewTransfer(seats, bob, carol, carol))
}
