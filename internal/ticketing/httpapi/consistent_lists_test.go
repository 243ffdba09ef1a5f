package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/node/httpserver"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/inventory"
	"github.com/palomar-seats/packlog/internal/ticketing/stateread"
	"github.com/palomar-seats/packlog/reservation"
)

// transferringState moves seat 0 of show 2 between the first and the last reservation of the table before each read.
type transferringState struct {
	*fakecluster.Cluster
	t             *testing.T
	transferCount int
}

func newTransferringState(t *testing.T, otherReservationCount int) *transferringState {
	cluster := fakecluster.New(t)
	applyAsAdmin(t, cluster, reservation.NewCreateShow(2, 0), reservation.NewCreateSection(2, 0, 3),
		reservation.NewCreateShow(3, 0), reservation.NewCreateSection(3, 0, 10_000))
	sellSeats := func(id reservation.ID, seat uint32, quantity uint16) {
		seats := reservation.Seats{Show: 2, Seat: seat, Quantity: quantity}
		applyAsAdmin(t, cluster, reservation.NewHold(seats, id, id, 0), reservation.NewConfirm(seats, id))
	}
	sellSeats(reservation.ID{1}, 0, 2)
	for index := range otherReservationCount {
		id, seats := reservation.ID{3, byte(index)}, reservation.Seats{Show: 3, Seat: uint32(50 * index), Quantity: 50}
		applyAsAdmin(t, cluster, reservation.NewHold(seats, id, id, 0))
	}
	sellSeats(reservation.ID{2}, 2, 1)
	return &transferringState{Cluster: cluster, t: t}
}

func (s *transferringState) ReadState(ctx context.Context, read func(packlog.StateMachine, packlog.PrepareInfo)) error {
	s.transferSeat()
	return s.Cluster.ReadState(ctx, read)
}

func (s *transferringState) transferSeat() {
	s.transferCount++
	source, target := reservation.ID{byte(2 - s.transferCount%2)}, reservation.ID{byte(1 + s.transferCount%2)}
	newCaller(s.t, s.Cluster).expect(200, "POST /v1/operations/transfer", "", fmt.Sprintf(
		`{"show":2,"section_id":0,"seat_index":0,"reservation_id":"%v","target_reservation_id":"%v",`+
			`"customer_id":"%[2]v","operation_id":"%032x"}`, source, target, s.transferCount))
}

// checkListedSeats reads all pages of show 2, and returns an error unless they have each of its seats once.
func (s *transferringState) checkListedSeats(pageSize int) error {
	var seatIndexes []uint32
	scan := inventory.ReservationScan{Show: new(uint32(2)), Limit: pageSize}
	for {
		query, err := json.Marshal(stateread.Query{Kind: stateread.KindReservations, Scan: scan})
		require.NoError(s.t, err)
		answer, err := stateread.AnswerQuery(s.t.Context(), s, query)
		require.NoError(s.t, err)
		page := answer.(*stateread.Answer).Page
		for _, listed := range page.Reservations {
			for _, ticket := range listed.Tickets {
				seatIndexes = append(seatIndexes, ticket.SeatIndex)
			}
		}
		if page.NextCursor == "" {
			break
		}
		_, err = fmt.Sscan(page.NextCursor, &scan.Cursor)
		require.NoError(s.t, err)
	}
	if slices.Sort(seatIndexes); !slices.Equal(seatIndexes, []uint32{0, 1, 2}) {
		return fmt.Errorf("listed seat indexes = %v, expected 0, 1 and 2", seatIndexes)
	}
	return nil
}

func TestReservationPageIsReadFromOneState(t *testing.T) {
	state := newTransferringState(t, 200)
	for range 2 {
		require.NoError(t, state.checkListedSeats(defaultListPageSize))
	}
}

func TestTransferBetweenTwoPagesAffectsOnlyALiveList(t *testing.T) {
	for firstCursor, expectedSeatCount := range map[string]int{"": 3, reservation.LiveCursor: 2} {
		state, seatCount := newTransferringState(t, 0), 0
		node := newNodeCaller(t, state.Cluster, state.Cluster)
		for cursor, hasNextPage := firstCursor, true; hasNextPage; {
			state.transferSeat()
			response := node.expect(200, "GET /v1/shows/2/reservations?limit=1&cursor="+cursor, "", "")
			var page reservation.Page
			require.NoError(t, json.Unmarshal([]byte(response), &page))
			seatCount += strings.Count(response, "seat_index")
			cursor, hasNextPage = page.NextCursor, page.NextCursor != ""
		}
		if seatCount != expectedSeatCount {
			t.Errorf("cursor %q: the list has %d seats, expected %d", firstCursor, seatCount, expectedSeatCount)
		}
	}
}

// newTogglingBackend applies the events of buildEvents before each batch, with an alternating sale state.
func newTogglingBackend(
	t *testing.T, cluster *fakecluster.Cluster, buildEvents func(reservation.SaleState) []reservation.Event,
) httpserver.Backend {
	state, nextState := reservation.SaleOpen, reservation.SalePaused
	return backendFunc(func(batch multibatch.Batch, complete func(multibatch.Reply, error)) {
		state, nextState = nextState, state
		applyAsAdmin(t, cluster, buildEvents(state)...)
		cluster.Submit(gateway.Sender{}, batch, complete)
	})
}

func TestShowPageIsReadFromOneState(t *testing.T) {
	const lastShow = 200
	cluster := fakecluster.New(t)
	for show := uint32(2); show <= lastShow; show++ {
		applyAsAdmin(t, cluster, reservation.NewCreateShow(show, 0))
	}
	backend := newTogglingBackend(t, cluster, func(state reservation.SaleState) []reservation.Event {
		return []reservation.Event{reservation.NewSetSaleState(1, state), reservation.NewSetSaleState(70, state)}
	})
	for query, expectedCount := range map[string]int{"": defaultListPageSize, "?limit=1000": lastShow} {
		page := newNodeCaller(t, cluster, backend).expect(200, "GET /v1/shows"+query, "", "")
		showCount, pausedCount := strings.Count(page, `"sale_state"`), strings.Count(page, `"paused"`)
		if showCount != expectedCount || pausedCount == 1 {
			t.Errorf("%d of %d shows are paused, expected 0 or 2 of %d", pausedCount, showCount, expectedCount)
		}
	}
}

func TestSaleSettingsAreReadFromOneState(t *testing.T) {
	cluster := fakecluster.New(t)
	newCaller(t, cluster).expect(200, "POST /v1/operations/set_seat_class", "",
		`{"show":1,"section_id":0,"seat_index":0,"allocation":"A","price_level":"Gold"}`)
	backend := newTogglingBackend(t, cluster, func(state reservation.SaleState) []reservation.Event {
		return []reservation.Event{
			reservation.NewSetAllocationState(1, reservation.PublicAllocation, state),
			reservation.NewSetAllocationState(1, reservation.ClassName{'A'}, state),
		}
	})
	settings, err := client.NewOperations(NewQuerySubmitter(backend)).GetSaleSettings(t.Context(), 1)
	require.NoError(t, err)
	if all := settings.Allocations; len(all) != 2 || all[0].SaleState != all[1].SaleState {
		t.Errorf("allocations = %v, expected two with the same sale state", all)
	}
}
