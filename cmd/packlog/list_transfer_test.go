package main

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/internal/ticketing/stateread"
	"github.com/palomar-seats/packlog/reservation"
)

// listDuringTransfers moves seat 0 after each of the first transferCount pages.
func listDuringTransfers(t *testing.T, scan inventory.ReservationScan, transferCount byte) (*reservation.Page, error) {
	source, target := reservation.ID{1}, reservation.ID{2}
	return listDuringEvents(t, scan, func() (events []reservation.Event) {
		if transferCount > 0 {
			seat := reservation.Seats{Show: 2, Quantity: 1}
			transfer := reservation.NewTransfer(seat, source, target, reservation.ID{9})
			events = append(events, transfer.WithOperationID(reservation.ID{transferCount}))
			source, target, transferCount = target, source, transferCount-1
		}
		return events
	})
}

// listDuringEvents reads pages of one reservation, and applies the result of buildEvents after each.
func listDuringEvents(
	t *testing.T, scan inventory.ReservationScan, buildEvents func() []reservation.Event,
) (*reservation.Page, error) {
	cluster := fakecluster.New(t)
	applyEvents := func(events ...reservation.Event) {
		replies := make(chan multibatch.Reply, 1)
		cluster.Submit(
			multibatch.Batch{Kind: multibatch.KindRequest, Privileged: true, Events: eventview.ViewEventBytes(events)},
			func(reply multibatch.Reply, _ error) { replies <- reply })
		for index, result := range eventview.ViewResults((<-replies).Results) {
			if result.Status != reservation.StatusOK {
				t.Fatalf("%v has status %v, expected ok", events[index].Operation, result.Status)
			}
		}
	}
	source, target, customerID := reservation.ID{1}, reservation.ID{2}, reservation.ID{9}
	pair, single := reservation.Seats{Show: 2, Quantity: 2}, reservation.Seats{Show: 2, Seat: 2, Quantity: 1}
	applyEvents(reservation.NewCreateShow(2, 0), reservation.NewCreateSection(2, 0, 3),
		reservation.NewHold(pair, source, customerID, 0), reservation.NewConfirm(pair, source),
		reservation.NewHold(single, target, customerID, 0), reservation.NewConfirm(single, target))
	return joinPages(func(cursor string) (*reservation.Page, error) {
		scan.Cursor, scan.Limit = 0, 1
		_, _ = fmt.Sscan(cursor, &scan.Cursor) // The first cursor is empty.
		query, err := json.Marshal(stateread.Query{Kind: stateread.KindReservations, Scan: scan})
		require.NoError(t, err)
		answer, err := stateread.AnswerQuery(t.Context(), cluster, query)
		require.NoError(t, err)
		if events := buildEvents(); len(events) > 0 {
			applyEvents(events...)
		}
		return answer.(*stateread.Answer).Page, nil
	})
}

func checkListedSeats(list *reservation.Page) error {
	var seatIndexes []uint32
	for _, listed := range list.Reservations {
		for _, ticket := range listed.Tickets {
			seatIndexes = append(seatIndexes, ticket.SeatIndex)
		}
	}
	if slices.Sort(seatIndexes); !slices.Equal(seatIndexes, []uint32{0, 1, 2}) {
		return fmt.Errorf("seat indexes = %v, expected 0, 1 and 2", seatIndexes)
	}
	return nil
}

func TestListRepeatsAfterATransferBetweenTwoPages(t *testing.T) {
	for _, scan := range []inventory.ReservationScan{{Show: new(uint32(2))}, {CustomerID: reservation.ID{9}}} {
		for transferCount := range byte(4) {
			list, err := listDuringTransfers(t, scan, transferCount)
			require.NoError(t, err)
			if err := checkListedSeats(list); err != nil {
				t.Errorf("%d transfers: %v", transferCount, err)
			}
		}
		_, err := listDuringTransfers(t, scan, 2*maxListAttemptCount)
		require.ErrorText(t, err, "seats were transferred")
	}
}

func TestKnownBugListFailsDuringSteadyTransfers(t *testing.T) {
	_, err := listDuringTransfers(t, inventory.ReservationScan{Show: new(uint32(2))}, 255)
	if err != nil {
		require.ErrorText(t, err, "seats were transferred")
	}
	knownbug.ExpectFailure(t, err)
}

func TestKnownBugListRepeatsASeatThatIsHeldAgainBetweenTwoPages(t *testing.T) {
	seat := reservation.Seats{Show: 2, Quantity: 1}
	pendingEvents := []reservation.Event{
		reservation.NewRefund(seat, reservation.ID{1}),
		reservation.NewHold(seat, reservation.ID{3}, reservation.ID{8}, 0),
	}
	list, err := listDuringEvents(t, inventory.ReservationScan{Show: &seat.Show}, func() (events []reservation.Event) {
		events, pendingEvents = pendingEvents, nil
		return events
	})
	require.NoError(t, err)
	knownbug.ExpectFailure(t, checkListedSeats(list))
}
