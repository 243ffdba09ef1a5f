package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/internal/ticketing/httpapi"
	"github.com/palomar-seats/packlog/internal/ticketing/stateread"
	"github.com/palomar-seats/packlog/reservation"
)

// listFixture is a node whose show 2 has seats 0 and 1 sold to reservation 1, and seat 2 to reservation 2.
type listFixture struct {
	t       *testing.T
	cluster *fakecluster.Cluster
	reader  *client.HTTPClient
	// failQuery, if set, returns the error of all replicas.
	failQuery func(stateread.Query) error
}

var listedCustomerID = reservation.ID{9}

func newListFixture(t *testing.T) *listFixture {
	f := &listFixture{t: t, cluster: fakecluster.New(t)}
	source, target := reservation.ID{1}, reservation.ID{2}
	pair, single := reservation.Seats{Show: 2, Quantity: 2}, reservation.Seats{Show: 2, Seat: 2, Quantity: 1}
	f.applyEvents(reservation.NewCreateShow(2, 0), reservation.NewCreateSection(2, 0, 3),
		reservation.NewHold(pair, source, listedCustomerID, 0), reservation.NewConfirm(pair, source),
		reservation.NewHold(single, target, listedCustomerID, 0), reservation.NewConfirm(single, target))
	handler := httpapi.NewHandler(httpapi.Options{
		Backend: f.cluster, ReadState: stateread.NewRemoteSource(f.queryState),
	})
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	var err error
	f.reader, err = client.NewHTTPClient(client.Config{Addresses: []string{server.Listener.Addr().String()}})
	require.NoError(t, err)
	t.Cleanup(f.reader.Close)
	return f
}

func (f *listFixture) queryState(ctx context.Context, query packlog.StateQuery, answer any) error {
	if f.failQuery != nil {
		if err := f.failQuery(query.Body.(stateread.Query)); err != nil {
			return err
		}
	}
	queryText, queryError := json.Marshal(query.Body)
	value, err := stateread.AnswerQuery(ctx, f.cluster, queryText)
	answerText, answerError := json.Marshal(value)
	return errors.Join(queryError, err, answerError, json.Unmarshal(answerText, answer))
}

func (f *listFixture) applyEvents(events ...reservation.Event) {
	replies := make(chan multibatch.Reply, 1)
	f.cluster.Submit(gateway.Sender{},
		multibatch.Batch{Kind: multibatch.KindRequest, Privileged: true, Events: eventview.ViewEventBytes(events)},
		func(reply multibatch.Reply, _ error) { replies <- reply })
	for index, result := range eventview.ViewResults((<-replies).Results) {
		if result.Status != reservation.StatusOK {
			f.t.Fatalf("%v has status %v, expected ok", events[index].Operation, result.Status)
		}
	}
}

// checkList reads pages of one reservation, calls onPage after each, and expects each seat once.
func (f *listFixture) checkList(isByCustomer bool, onPage func()) error {
	list, err := joinPages(func(cursor string) (*reservation.Page, error) {
		defer onPage()
		if isByCustomer {
			return f.reader.ListTickets(f.t.Context(), listedCustomerID, cursor, 1)
		}
		return f.reader.ListReservations(f.t.Context(), 2, cursor, 1)
	})
	if err != nil {
		return err
	}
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

// newSeatMover returns a function that transfers seat 0 to the other reservation.
func (f *listFixture) newSeatMover() func() {
	source, target, transferCount := reservation.ID{1}, reservation.ID{2}, byte(0)
	return func() {
		transferCount++
		transfer := reservation.NewTransfer(reservation.Seats{Show: 2, Quantity: 1}, source, target, listedCustomerID)
		f.applyEvents(transfer.WithOperationID(reservation.ID{transferCount}))
		source, target = target, source
	}
}

func TestListEndsDuringSteadyTransfers(t *testing.T) {
	for _, isByCustomer := range []bool{false, true} {
		f := newListFixture(t)
		moveSeat := f.newSeatMover()
		for range 2 { // Each direction follows a first page once.
			require.NoError(t, f.checkList(isByCustomer, moveSeat))
			moveSeat()
		}
	}
}

func TestListHasASeatOnceThatIsHeldAgainBetweenTwoPages(t *testing.T) {
	f, seat := newListFixture(t), reservation.Seats{Show: 2, Quantity: 1}
	require.NoError(t, f.checkList(false, sync.OnceFunc(func() {
		f.applyEvents(reservation.NewRefund(seat, reservation.ID{1}),
			reservation.NewHold(seat, reservation.ID{3}, reservation.ID{8}, 0))
	})))
}

func TestListStartsAgainAfterTheLossOfItsSnapshot(t *testing.T) {
	for failureCount := range maxListAttemptCount + 1 {
		f, remainingCount := newListFixture(t), failureCount
		f.failQuery = func(query stateread.Query) error {
			if query.Cursor == reservation.SnapshotCursor || remainingCount == 0 {
				return nil
			}
			remainingCount--
			return errors.New("this replica has no list snapshot for the cursor")
		}
		if err := f.checkList(false, f.newSeatMover()); failureCount < maxListAttemptCount {
			require.NoError(t, err)
		} else {
			require.ErrorText(t, err, "status 410")
		}
	}
}
