package client_test

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/reservation"
)

func TestOperationsFollowTheLifeOfASeat(t *testing.T) {
	cluster := fakecluster.New(t)
	c, ctx := connect(t, client.Config{}, cluster.StartGateway(t, fakecluster.GatewayOptions{})), t.Context()
	section, sectionError := c.ResolveSection(ctx, fakecluster.Show, "Stalls")
	seat, seatError := c.ResolveSeat(ctx, fakecluster.Show, section, "B", "3")
	if sectionError != nil || seatError != nil || seat != fakecluster.RowLength+2 {
		t.Fatalf("seat B-3 has index %d and errors %v, %v", seat, sectionError, seatError)
	}
	expectState := func(expected reservation.SeatState) func(reservation.Result, error) {
		return func(result reservation.Result, err error) {
			t.Helper()
			if err != nil || result.State != expected {
				t.Fatalf("state is %v with error %v, expected %v", result.State, err, expected)
			}
		}
	}
	seats, order, gift := getSeats(seat, 2), reservation.ID{1}, reservation.ID{2}
	expectState(reservation.SeatHeld)(c.Hold(ctx, seats, order, order, 60))
	expectState(reservation.SeatHeld)(c.Extend(ctx, seats, order, 120))
	expectState(reservation.SeatSold)(c.Confirm(ctx, seats, order))
	expectState(reservation.SeatSold)(c.Transfer(ctx, seats, order, gift, gift))
	expectState(reservation.SeatFree)(c.Refund(ctx, seats, gift))
	order = reservation.ID{3} // The transfer has ended the first order.
	expectState(reservation.SeatHeld)(c.HoldBestAvailable(ctx, fakecluster.Show, section, 2, order, order, 60))
	expectState(reservation.SeatFree)(c.Release(ctx, getSeats(0, 1), order))
	expectState(reservation.SeatHeld)(c.Lookup(ctx, fakecluster.Show, section, 1))

	cluster.AdvanceTime(2 * time.Minute)
	_, err := c.Confirm(ctx, getSeats(1, 1), order)
	expectError(t, err, client.ErrNotApplied)
	if status := client.GetRejectionStatus(err); status != reservation.StatusHoldExpired {
		t.Errorf("late confirmation has status %v", status)
	}
}

func TestApplyChainNamesTheFailedEvent(t *testing.T) {
	c, id := connectWithFaults(t, client.Config{}, nil), reservation.ID{1}
	_, err := c.ApplyChain(t.Context(), reservation.NewHold(getSeats(0, 1), id, id, 0),
		reservation.NewHold(getSeats(9999, 1), id, id, 0))
	if status := client.GetRejectionStatus(err); status != reservation.StatusSeatNotFound {
		t.Errorf("status is %v, expected that of the second event", status)
	}
	availability, err := c.GetAvailability(t.Context(), fakecluster.Show, fakecluster.Stalls)
	if err != nil || availability.Held != 0 {
		t.Errorf("availability after the failed chain is %+v with error %v", availability, err)
	}
}

func TestGetReservationReturnsEverySeat(t *testing.T) {
	c, id := connectWithFaults(t, client.Config{}, nil), reservation.ID{1}
	_, err := c.GetReservation(t.Context(), id)
	if client.GetRejectionStatus(err) != reservation.StatusReservationNotFound {
		t.Errorf("absent reservation has error %v", err)
	}
	heldCount := 0
	for _, quantity := range []uint16{1, 7, 1, 55, 1, 64, 64} {
		if _, err := c.Hold(t.Context(), getSeats(uint32(heldCount), quantity), id, id, 0); err != nil {
			t.Fatal(err)
		}
		heldCount += int(quantity)
		seats, err := c.GetReservation(t.Context(), id)
		if err != nil || len(seats) != heldCount || int(seats[heldCount-1].Seat) != heldCount-1 {
			t.Fatalf("reservation of %d seats is %v with error %v", heldCount, seats, err)
		}
	}
}

func TestReadKeepsOrderAndRefusesWrites(t *testing.T) {
	c := connectWithFaults(t, client.Config{}, nil)
	events := make([]reservation.Event, 5000)
	for index := range events {
		events[index] = reservation.NewLookup(fakecluster.Show, fakecluster.Stalls, uint32(index%199))
	}
	results, err := c.Read(t.Context(), events)
	if err != nil || len(results) != len(events) {
		t.Fatalf("Read returned %d results and error %v", len(results), err)
	}
	for index, result := range results {
		if result.Seat != events[index].Seat {
			t.Fatalf("result %d is for seat %d, expected %d", index, result.Seat, events[index].Seat)
		}
	}
	_, err = c.Read(t.Context(), []reservation.Event{reservation.NewBlock(getSeats(0, 1))})
	expectError(t, err, client.ErrNotApplied)
}
