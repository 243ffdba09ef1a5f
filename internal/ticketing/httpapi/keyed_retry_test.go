package httpapi

import (
	"context"
	"encoding/json"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/node/httpserver"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/stateread"
	"github.com/palomar-seats/packlog/reservation"
)

// newNodeCaller returns the caller of a new node, which also reads the state of cluster.
func newNodeCaller(t *testing.T, cluster *fakecluster.Cluster, backend httpserver.Backend) caller {
	return caller{t: t, handler: NewHandler(newNodeOptions(t, cluster, backend))}
}

func newNodeOptions(t *testing.T, cluster *fakecluster.Cluster, backend httpserver.Backend) Options {
	source := stateread.NewRemoteSource(func(ctx context.Context, query packlog.StateQuery, answer any) error {
		queryText, err := json.Marshal(query.Body)
		require.NoError(t, err)
		value, err := stateread.AnswerQuery(ctx, cluster, queryText)
		require.NoError(t, err)
		answerText, err := json.Marshal(value)
		require.NoError(t, err)
		return json.Unmarshal(answerText, answer)
	})
	return Options{Backend: backend, ReadState: source, GetHistoryID: cluster.GetHistoryID}
}

func applyAsAdmin(t *testing.T, cluster *fakecluster.Cluster, events ...reservation.Event) {
	t.Helper()
	results, err := adminSubmitter{cluster}.Submit(t.Context(), events...)
	require.NoError(t, err)
	for index, result := range results {
		if !result.Status.IsSuccess() {
			t.Errorf("%v has status %v, expected a success", events[index].Operation, result.Status)
		}
	}
}

func deleteSampleShow(t *testing.T, cluster *fakecluster.Cluster) {
	applyAsAdmin(t, cluster, reservation.NewSetSaleState(1, reservation.SaleClosed), reservation.NewDeleteShow(1, true))
}

func TestKeyedRetryReturnsItsFirstResultAfterItsSeatsHaveChanged(t *testing.T) {
	setLabel := func(index uint32, seat string, hasGap bool) reservation.Event {
		label, err := reservation.NewSeatLabel("Z", seat)
		require.NoError(t, err)
		return reservation.NewSetSeatLabel(1, 0, index, label, hasGap)
	}
	body := strings.Replace(seatsBody, `"B"`, `"Z"`, 1)
	for _, change := range []reservation.Event{
		setLabel(201, "5", true), reservation.NewSetCapacity(1, 0, 201), reservation.NewSetCapacity(1, 0, 200),
	} {
		cluster := fakecluster.New(t)
		applyAsAdmin(t, cluster, reservation.NewSetCapacity(1, 0, 202), setLabel(200, "3", true),
			setLabel(201, "5", false))
		c := newNodeCaller(t, cluster, cluster)
		c.expect(200, holdPath, "key", body)
		c.expect(200, "POST /v1/operations/release", "", body)
		applyAsAdmin(t, cluster, change)

		other := newNodeCaller(t, cluster, cluster)
		other.expect(404, holdPath, "new key", body, "seat_not_found", "not_applied")
		other.expect(200, holdPath, "key", body, `"status":"ok"`, `"seat_index":200,"quantity":2`)
		other.expect(422, holdPath, "key", strings.Replace(body, orderID, nextOrderID, 1))
		other.expect(422, holdPath, "key", strings.Replace(body, `"Z"`, `"Y"`, 1))
		other.expect(200, "GET /v1/shows/1/sections/Stalls", "", "", `"held":0`)
		other.expect(422, holdPath, "new key", seatsBody)
		other.expect(200, holdPath, "third key", seatsBody, `"status":"ok"`)
	}
}

func TestKeyedRetryInADeletedShowIsNeverReportedAsNotApplied(t *testing.T) {
	cluster := fakecluster.New(t)
	c, other := newNodeCaller(t, cluster, cluster), newNodeCaller(t, cluster, cluster)
	first := c.expect(200, holdPath, "key", seatsBody)
	event := strings.Replace(seatsBody, "{", `{"operation":"confirm",`, 1)
	request := `{"events":[` + event + "," + event + "]}"
	firstResults := c.expect(200, "POST /v1/requests", "second key", request)
	deleteSampleShow(t, cluster)
	c.expect(200, "POST /v1/requests", "second key", request, firstResults)
	c.expect(200, holdPath, "key", seatsBody, first)
	c.expect(404, holdPath, "new key", seatsBody, "show_not_found", "not_applied")
	if response := other.send(holdPath, "key", seatsBody); response.Code != 200 {
		other.expect(410, holdPath, "key", seatsBody, "first_result_unavailable", `"outcome":"unknown"`)
	}
}

func TestKeyedRetryInADeletedShowReturnsItsFirstResultOnAnotherNode(t *testing.T) {
	const searchBody = `{"show":1,"section":"Stalls","quantity":2,"reservation_id":"` + orderID + `"}`
	for path, body := range map[string]string{
		holdPath: seatsBody, "POST /v1/operations/hold_best_available": searchBody,
	} {
		cluster := fakecluster.New(t)
		first := newNodeCaller(t, cluster, cluster).expect(200, path, "key", body)
		deleteSampleShow(t, cluster)
		other := newNodeCaller(t, cluster, cluster)
		other.expect(200, path, "key", body, first)
		other.expect(422, holdPath, "key", strings.Replace(seatsBody, `"B"`, `"A"`, 1))
		other.expect(404, path, "new key", body, "show_not_found", "not_applied")
		// This node cannot read a replica's state, so it finds no label.
		newCaller(t, cluster).expect(410, path, "key", body, "first_result_unavailable", `"outcome":"unknown"`)
	}
}
