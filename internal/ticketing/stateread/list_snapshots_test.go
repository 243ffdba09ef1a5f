package stateread

import (
	"context"
	"encoding/json"
	"errors"
	"reflect"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/reservation"
)

// newListedState has reservationCount reservations of 60 seats in show 2.
func newListedState(t *testing.T, reservationCount uint32) replicaState {
	cluster := fakecluster.New(t)
	events := []reservation.Event{reservation.NewCreateShow(2, 0), reservation.NewCreateSection(2, 0, 40_000)}
	for index := range reservationCount {
		id := reservation.ID{1, byte(index), byte(index >> 8)}
		seats := reservation.Seats{Show: 2, Seat: 60 * index, Quantity: 60}
		events = append(events, reservation.NewHold(seats, id, id, 0))
	}
	for index := range events {
		batch := multibatch.NewKeyedBatch("test", strconv.Itoa(index), eventview.ViewEventBytes(events[index:][:1]))
		batch.Privileged = true
		cluster.Execute(batch)
	}
	return replicaState{cluster}
}

func newShowQuery(limit int) Query {
	return Query{Scan: inventory.ReservationScan{Show: new(uint32(2)), Limit: limit}}
}

func TestSnapshotHasTheReservationsOfOrdinaryPages(t *testing.T) {
	const reservationCount = 150
	state := newListedState(t, reservationCount)
	var expected []reservation.ListedReservation
	for index := range uint32(reservationCount) {
		query, answer := newShowQuery(1), &Answer{}
		query.Scan.Cursor = index
		require.NoError(t, readPage(t.Context(), state, query, answer))
		expected = append(expected, answer.Page.Reservations...)
	}
	for limit, expectedPageCount := range map[int]int{1: 150, 7: 22, 75: 2, 1000: 2} {
		table, query := newSnapshotTable(1), newShowQuery(limit)
		page, err := table.readFirstPage(t.Context(), state, query)
		require.NoError(t, err)
		listed, pageCount := page.Reservations, 1
		for ; page.NextCursor != ""; pageCount++ {
			query.Cursor = page.NextCursor
			page, err = table.readLaterPage(query)
			require.NoError(t, err)
			listed = append(listed, page.Reservations...)
		}
		if !reflect.DeepEqual(listed, expected) || pageCount != expectedPageCount || table.ticketCount != 0 {
			t.Errorf("limit %d: %d reservations in %d pages and %d kept tickets, expected the same %d in %d and 0",
				limit, len(listed), pageCount, table.ticketCount, len(expected), expectedPageCount)
		}
	}
}

func TestSnapshotCursorNeedsTheSameSelection(t *testing.T) {
	table := newSnapshotTable(1)
	page, err := table.readFirstPage(t.Context(), newListedState(t, 2), newShowQuery(1))
	require.NoError(t, err)
	for _, scan := range []inventory.ReservationScan{
		{Show: new(uint32(1))}, {CustomerID: reservation.ID{1}}, {Show: new(uint32(2)), Channel: new(uint8(0))},
	} {
		_, err := table.readLaterPage(Query{Scan: scan, Cursor: page.NextCursor})
		if !errors.Is(err, errUnknownSnapshot) {
			t.Errorf("scan %+v: error = %v, expected errUnknownSnapshot", scan, err)
		}
	}
}

func TestAbandonedSnapshotLimitsOnlyLongListsUntilItsTimeout(t *testing.T) {
	state := newListedState(t, 3)
	synctest.Test(t, func(t *testing.T) {
		table, query := newSnapshotTable(1), newShowQuery(1)
		page, err := table.readFirstPage(t.Context(), state, query)
		require.NoError(t, err)
		for range 2 { // Each page restarts the timeout.
			time.Sleep(snapshotIdleTimeout - time.Second)
			_, err = table.readLaterPage(Query{Scan: query.Scan, Cursor: page.NextCursor})
			require.NoError(t, err)
		}
		if _, err = table.readFirstPage(t.Context(), state, query); !errors.Is(err, errSnapshotLimit) {
			t.Errorf("error = %v, expected errSnapshotLimit", err)
		}
		_, err = table.readFirstPage(t.Context(), state, newShowQuery(3))
		require.NoError(t, err)
		time.Sleep(snapshotIdleTimeout + time.Second)
		_, err = table.readFirstPage(t.Context(), state, query)
		require.NoError(t, err)
	})
}

func TestUnreadSnapshotIsEvictedFromAFullTable(t *testing.T) {
	state := newListedState(t, 3)
	synctest.Test(t, func(t *testing.T) {
		table := newSnapshotTable(1)
		for range 2 {
			_, err := table.readFirstPage(t.Context(), state, newShowQuery(1))
			require.NoError(t, err)
			time.Sleep(unreadSnapshotTimeout + time.Second)
		}
	})
}

type countingReader struct {
	packlog.StateReader
	readCount int
}

func (r *countingReader) ReadState(ctx context.Context, read func(packlog.StateMachine, packlog.PrepareInfo)) error {
	r.readCount++
	return r.StateReader.ReadState(ctx, read)
}

func TestPrimaryCopiesALongListInSteps(t *testing.T) {
	const reservationCount, maxStepTicketCount = 600, 12_000
	state, query := &countingReader{StateReader: newListedState(t, reservationCount)}, newShowQuery(100)
	query.Kind, query.Cursor = KindSnapshotPage, reservation.SnapshotCursor
	source := NewRemoteSource(func(ctx context.Context, stateQuery packlog.StateQuery, _ any) error {
		if stateQuery.IsStateless != (query.Cursor != reservation.SnapshotCursor) {
			t.Errorf("IsStateless = %t for cursor %q", stateQuery.IsStateless, query.Cursor)
		}
		primaryText, err := json.Marshal(stateQuery.PrimaryBody)
		require.NoError(t, err)
		_, err = AnswerQuery(ctx, state, primaryText)
		return err
	})
	_, err := source(t.Context(), query)
	require.NoError(t, err)
	if minCount := 60 * reservationCount / maxStepTicketCount; state.readCount < minCount {
		t.Errorf("the copy took %d steps, expected at least %d", state.readCount, minCount)
	}
	query.Cursor += ".unknown.1"
	if _, err := source(t.Context(), query); !errors.Is(err, errUnknownSnapshot) {
		t.Errorf("error = %v, expected errUnknownSnapshot", err)
	}
}
