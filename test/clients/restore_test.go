package clients

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/historyheader"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// mockCluster refuses the callers that expect another cluster, as a node does.
type mockCluster struct {
	id              string
	history, source wire.HistoryID
	replacedID      string
	writeCount      atomic.Int32
}

func (c *mockCluster) serveRequest(writer http.ResponseWriter, request *http.Request, addresses []string) {
	if expected := request.Header.Get(wire.ClusterHeader); expected != "" && expected != c.id {
		respondWithError(421, "wrong_cluster", "not_applied")(writer, request)
		return
	}
	writer.Header().Set(historyheader.Name, historyheader.FormatValue(c.history))
	switch request.URL.Path {
	case "/v1/gateways":
		var gateways []object
		for _, address := range addresses {
			gateways = append(gateways, object{"address": address})
		}
		_ = json.NewEncoder(writer).Encode(object{
			"cluster_id": c.id, "own_address": request.Host, "gateways": gateways,
		})
	case "/v1/lineage":
		_ = json.NewEncoder(writer).Encode(object{
			"cluster_id": c.id, "history": historyheader.FormatValue(c.history),
			"earlier_histories":    []string{historyheader.FormatValue(c.source)},
			"replaced_cluster_ids": []string{c.replacedID},
		})
	case "/v1/events":
		c.writeCount.Add(1)
		respondWithText(200, `{"results":[{}]}`)(writer, request)
	default:
		c.writeCount.Add(1)
		serveCall(writer, request)
	}
}

func TestClientFollowsOnlyASuccessorOfItsCluster(t *testing.T) {
	t.Parallel()
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		first := &mockCluster{id: "first", history: wire.HistoryID{1}, replacedID: "restored again"}
		unrelated := &mockCluster{id: "unrelated", history: wire.HistoryID{2}, source: wire.HistoryID{9},
			replacedID: "first"}
		rehearsal := &mockCluster{id: "rehearsal", history: wire.HistoryID{5}, source: first.history}
		restored := &mockCluster{id: "restored", history: wire.HistoryID{3}, source: first.history, replacedID: "first"}
		var probeCount atomic.Int32
		var addresses atomic.Pointer[[]string]
		var clusters atomic.Pointer[[2]*mockCluster] // A nil element is down.
		clusters.Store(&[2]*mockCluster{first, first})
		addresses.Store(new(startNodes(t, 2, func(writer http.ResponseWriter, request *http.Request) {
			cluster := clusters.Load()[slices.Index(*addresses.Load(), request.Host)]
			if request.URL.Path == "/v1/lineage" {
				probeCount.Add(1)
			}
			if cluster == nil {
				closeConnection(writer, request)
			}
			cluster.serveRequest(writer, request, *addresses.Load())
		})))
		d := startDriver(t, current, endpoints{httpAddresses: *addresses.Load()})
		arguments := object{"event": newHold()}
		checkHold := func() error {
			_, err := d.checkAnswer(t.Context(), "apply", arguments, object{})
			return err
		}
		require.NoError(t, checkHold())
		for _, layout := range [][2]*mockCluster{
			{unrelated, unrelated}, {rehearsal, rehearsal}, {rehearsal, nil}, {restored, rehearsal},
		} {
			clusters.Store(&layout)
			probeCount.Store(0)
			waitUntil(t, func() error {
				var answer writeAnswer
				require.NoError(t, d.getAnswer(t.Context(), "apply", arguments, &answer))
				if answer.Code != "wrong_cluster" {
					t.Fatalf("a hold returned %+v, expected wrong_cluster", answer)
				}
				if probeCount.Load() < 2 {
					return errors.New("the client has not asked for the lineage")
				}
				return nil
			})
		}
		if unrelated.writeCount.Load()+rehearsal.writeCount.Load()+restored.writeCount.Load() > 0 {
			t.Error("another cluster has received a write")
		}
		clusters.Store(&[2]*mockCluster{restored, nil})
		waitUntil(t, checkHold)
		restoredAgain := &mockCluster{id: "restored again", history: wire.HistoryID{4}, source: first.history,
			replacedID: "restored"}
		for _, cluster := range []*mockCluster{restoredAgain, first} {
			clusters.Store(&[2]*mockCluster{cluster, cluster})
			waitUntil(t, checkHold)
		}
	})
}

func TestRehearsalAtTheOnlyGatewayCapturesNoClient(t *testing.T) {
	t.Parallel()
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		first := &mockCluster{id: "first", history: wire.HistoryID{1}}
		rehearsal := &mockCluster{id: "rehearsal", history: wire.HistoryID{2}, source: first.history}
		var cluster atomic.Pointer[mockCluster]
		var discoveryCount atomic.Int32
		cluster.Store(first)
		addresses := startNodes(t, 1, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/v1/gateways" {
				discoveryCount.Add(1)
			}
			cluster.Load().serveRequest(writer, request, []string{request.Host})
		})
		d := startDriver(t, current, endpoints{httpAddresses: addresses})
		arguments := object{"event": newHold()}
		checkHold := func() error {
			_, err := d.checkAnswer(t.Context(), "apply", arguments, object{})
			return err
		}
		require.NoError(t, checkHold())
		cluster.Store(rehearsal)
		discoveryCount.Store(0)
		waitUntil(t, func() error {
			var answer writeAnswer
			require.NoError(t, d.getAnswer(t.Context(), "apply", arguments, &answer))
			if answer.Code != "wrong_cluster" {
				t.Fatalf("a hold returned %+v, expected wrong_cluster", answer)
			}
			if discoveryCount.Load() < 2 {
				return errors.New("the client has not repeated its discovery")
			}
			return nil
		})
		cluster.Store(first)
		waitUntil(t, checkHold)
	})
}
