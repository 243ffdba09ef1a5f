package clients

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/internal/protocol/gatewaylist"
	"github.com/palomar-seats/packlog/internal/protocol/historyheader"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/logclient"
)

func serveNothing(_ http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body) // The server then notices a closed connection.
	<-request.Context().Done()
}

// restoredGateway is the only configured node. Its cluster is first original, and lists further gateways.
type restoredGateway struct {
	address            string
	original, restored *mockCluster
	current            atomic.Pointer[mockCluster]
}

func newOriginalCluster() *mockCluster {
	return &mockCluster{id: "first", history: wire.HistoryID{1}}
}

func startRestoredGateway(t *testing.T, learnedAddresses []string) *restoredGateway {
	g := &restoredGateway{original: newOriginalCluster()}
	g.restored = &mockCluster{
		id: "restored", history: wire.HistoryID{3}, source: g.original.history, replacedID: g.original.id,
	}
	g.current.Store(g.original)
	g.address = startNodes(t, 1, func(writer http.ResponseWriter, request *http.Request) {
		cluster := g.current.Load()
		writer.Header().Set(gatewaylist.DigestHeader, "digest")
		if expectedID := request.Header.Get(wire.ClusterHeader); expectedID == "" {
			writer.Header().Set(wire.ClusterHeader, cluster.id)
		} else if expectedID == cluster.replacedID {
			writer.Header().Set(wire.SuccessorHeader, cluster.id+" "+historyheader.FormatValue(cluster.history))
		}
		cluster.serveRequest(writer, request, append([]string{request.Host}, learnedAddresses...))
	})[0]
	return g
}

func TestOneCallFollowsARestoreBesideSilentGateways(t *testing.T) {
	t.Parallel()
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		t.Parallel()
		g := startRestoredGateway(t, startNodes(t, 2, serveNothing))
		d := startDriver(t, current, endpoints{httpAddresses: []string{g.address}, silenceTimeout: maxSilenceTimeout})
		d.expectAnswer(t, "apply", object{"event": newHold()}, object{})
		g.current.Store(g.restored)
		d.expectAnswer(t, "apply", object{"event": newHold()}, object{})
	})
}

// newGoCaller returns a function that makes one call of a client.HTTPClient, or of eventlog.AppendWithKey.
func newGoCaller(t *testing.T, isKeyedAppend bool, address string) func() error {
	if isKeyedAppend {
		return func() error {
			config := logclient.Config{Addresses: []string{address}}
			_, err := eventlog.AppendWithKey(t.Context(), config, "key", eventlog.Event{})
			return err
		}
	}
	reader, err := client.NewHTTPClient(client.Config{Addresses: []string{address}})
	require.NoError(t, err)
	t.Cleanup(reader.Close)
	return func() error {
		_, err := reader.GetShowJSON(t.Context(), 1)
		return err
	}
}

func TestGoCallFollowsARestoreOnlyIfAllOtherGatewaysAreSilent(t *testing.T) {
	t.Parallel()
	for name, isKeyedAppend := range map[string]bool{"HTTPClient": false, "AppendWithKey": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startRestoredGateway(t, startNodes(t, 5, serveNothing))
			runCall := newGoCaller(t, isKeyedAppend, g.address)
			require.NoError(t, runCall())
			g.current.Store(g.restored)
			require.NoError(t, runCall())

			original := newOriginalCluster()
			servingAddresses := startNodes(t, 1, func(writer http.ResponseWriter, request *http.Request) {
				original.serveRequest(writer, request, nil)
			})
			g = startRestoredGateway(t, append(servingAddresses, startNodes(t, 4, serveNothing)...))
			runCall = newGoCaller(t, isKeyedAppend, g.address)
			require.NoError(t, runCall())
			g.current.Store(g.restored)
			require.NoError(t, runCall())
			if count := g.restored.writeCount.Load(); count > 0 {
				t.Errorf("the successor has served %d calls beside a gateway of the original, expected 0", count)
			}
		})
	}
}

func TestSubscriptionAbandonsTheIdleConnectionsOfAFailedGateway(t *testing.T) {
	const connectionCount = 8
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		var earlierConnections sync.Map
		var arrivalCount, streamCount atomic.Int32
		allArrived := make(chan struct{})
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch request.URL.Path {
			case "/v1/changes":
				if _, isEarlier := earlierConnections.Load(request.RemoteAddr); isEarlier {
					streamCount.Add(1)
					respondWithError(503, "unavailable", "not_applied")(writer, request)
					return
				}
			case "/v1/gateways":
			default:
				earlierConnections.Store(request.RemoteAddr, true)
				if arrivalCount.Add(1) == connectionCount {
					close(allArrived)
				}
				select {
				case <-allArrived:
				case <-t.Context().Done():
				}
			}
			serveCall(writer, request)
		}))
		t.Cleanup(server.Close)
		d := startDriver(t, current, endpoints{
			httpAddresses: []string{server.Listener.Addr().String()}, silenceTimeout: maxSilenceTimeout,
		})
		var callers errgroup.Group
		for range connectionCount {
			callers.Go(func() error {
				_, err := d.checkAnswer(t.Context(), "apply", object{"event": newHold()}, object{})
				return err
			})
		}
		require.NoError(t, callers.Wait())
		d.expectAnswer(t, "read_changes", writeAndFeedCalls["read_changes"], object{})
		if count := streamCount.Load(); count > 1 {
			t.Errorf("the subscription has tried %d earlier connections, expected at most 1", count)
		}
	})
}

// The answer ends the round of probes, and a call has no time to fail at every address.
func TestKnownBugGatewayWithoutReplicasBesideSilentOnesHidesARestore(t *testing.T) {
	t.Parallel()
	answeringAddresses := startNodes(t, 1, respondWithError(503, "unavailable", "not_applied"))
	g := startRestoredGateway(t, append(answeringAddresses, startNodes(t, 3, serveNothing)...))
	runCall := newGoCaller(t, false, g.address)
	require.NoError(t, runCall())
	g.current.Store(g.restored)
	violation := runCall()
	if violation != nil {
		require.ErrorIs(t, violation, context.DeadlineExceeded, "")
	}
	knownbug.ExpectFailure(t, violation)
}
