package clients

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// replacedGateway is the only node that a client knows. It lists either itself or its successor.
type replacedGateway struct {
	*httptest.Server
	successorAddress                    string
	listsSuccessor, hasSentItsSuccessor atomic.Bool
	progressCount, listCount            atomic.Int32
}

func startReplacedGateway(t *testing.T, current implementation) (*replacedGateway, *driver) {
	g := &replacedGateway{successorAddress: startNodes(t, 1, serveCall)[0]}
	g.Server = httptest.NewServer(g)
	t.Cleanup(g.stopServer)
	return g, startDriver(t, current, endpoints{httpAddresses: []string{g.Listener.Addr().String()}})
}

func (g *replacedGateway) stopServer() {
	_ = g.Listener.Close() // It may be closed already.
	g.CloseClientConnections()
	g.Close()
}

// getListedAddress is also the digest of the list.
func (g *replacedGateway) getListedAddress() string {
	if g.listsSuccessor.Load() {
		return g.successorAddress
	}
	return g.Listener.Addr().String()
}

func (g *replacedGateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	listed := g.getListedAddress()
	writer.Header().Set("Packlog-Gateways", listed)
	switch request.URL.Path {
	case "/v1/gateways":
		body, _ := json.Marshal(object{
			"cluster_id": "1", "own_address": request.Host, "gateways": []object{{"address": listed}},
		})
		respondWithText(200, string(body))(writer, request)
		_ = http.NewResponseController(writer).Flush()
		g.listCount.Add(1)
		g.hasSentItsSuccessor.Store(listed == g.successorAddress)
	case "/v1/changes":
		for ticks := time.Tick(100 * time.Millisecond); request.Context().Err() == nil; <-ticks {
			_, _ = fmt.Fprintf(writer, `{"progress":true,"next_offset":"a-1-0","gateways":%q}`+"\n",
				g.getListedAddress())
			g.progressCount.Add(1)
			_ = http.NewResponseController(writer).Flush()
		}
	default:
		serveCall(writer, request)
	}
}

func requireFlag(flag *atomic.Bool, name string) error {
	if !flag.Load() {
		return fmt.Errorf("%s is false", name)
	}
	return nil
}

func TestCallingClientLearnsAChangedListOfGateways(t *testing.T) {
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		g, d := startReplacedGateway(t, current)
		d.expectAnswer(t, "apply", object{"event": newHold()}, object{})
		g.listsSuccessor.Store(true)
		startTime := time.Now()
		waitUntil(t, func() error {
			if time.Since(startTime) > 50*time.Second {
				t.Fatal("the client reads the list only at its interval of a minute")
			}
			d.expectAnswer(t, "apply", object{"event": newHold()}, object{})
			return requireFlag(&g.hasSentItsSuccessor, "hasSentItsSuccessor")
		})
		g.stopServer()
		d.expectAnswer(t, "apply", object{"event": newHold()}, object{})
	})
}

func TestSubscriptionLearnsAChangedListOfGateways(t *testing.T) {
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		g, d := startReplacedGateway(t, current)
		var reader errgroup.Group
		reader.Go(func() error {
			_, err := d.checkAnswer(t.Context(), "read_changes", writeAndFeedCalls["read_changes"], object{})
			return err
		})
		waitForProgress := func(count int32) {
			expected := g.progressCount.Load() + count
			waitUntil(t, func() error {
				if g.progressCount.Load() < expected {
					return fmt.Errorf("the stream has fewer than %d progress lines", expected)
				}
				return nil
			})
		}
		waitForProgress(30)
		listCount := g.listCount.Load()
		if waitForProgress(30); g.listCount.Load() != listCount {
			t.Error("the subscription takes a second connection to read an unchanged list")
		}
		g.listsSuccessor.Store(true)
		waitUntil(t, func() error { return requireFlag(&g.hasSentItsSuccessor, "hasSentItsSuccessor") })
		waitForProgress(30) // A read that has timed out is repeated meanwhile.
		g.stopServer()
		require.NoError(t, reader.Wait())
	})
}

func TestSubscriptionKeepsOneConnection(t *testing.T) {
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		g := &replacedGateway{successorAddress: startNodes(t, 1, serveCall)[0]}
		g.Server = httptest.NewUnstartedServer(g)
		var connectionCount atomic.Int32
		g.Config.ConnState = func(_ net.Conn, state http.ConnState) {
			connectionCount.Add(map[http.ConnState]int32{http.StateNew: 1, http.StateClosed: -1}[state])
		}
		g.Start()
		t.Cleanup(g.stopServer)
		d := startDriver(t, current, endpoints{httpAddresses: []string{g.Listener.Addr().String()}})
		var reader errgroup.Group
		reader.Go(func() error {
			_, err := d.checkAnswer(t.Context(), "read_changes", writeAndFeedCalls["read_changes"], object{})
			return err
		})
		checkConnectionCount := func() {
			expected := g.progressCount.Load() + 30
			waitUntil(t, func() error {
				if g.progressCount.Load() < expected {
					return fmt.Errorf("the stream has fewer than %d progress lines", expected)
				}
				return nil
			})
			if count := connectionCount.Load(); count != 1 {
				t.Errorf("the client has %d connections, expected 1", count)
			}
		}
		checkConnectionCount()
		g.listsSuccessor.Store(true)
		waitUntil(t, func() error { return requireFlag(&g.hasSentItsSuccessor, "hasSentItsSuccessor") })
		checkConnectionCount()
		g.stopServer()
		require.NoError(t, reader.Wait())
	})
}

func TestIdleClientLearnsAChangedListOfGateways(t *testing.T) {
	t.Parallel()
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		t.Parallel()
		g, d := startReplacedGateway(t, current)
		d.expectAnswer(t, "apply", object{"event": newHold()}, object{})
		g.listsSuccessor.Store(true)
		// The second read proves that the client has processed the first.
		expectedCount := g.listCount.Load() + 2
		waitUntil(t, func() error {
			if count := g.listCount.Load(); count < expectedCount {
				return fmt.Errorf("the client has read the list %d times, expected %d", count, expectedCount)
			}
			return nil
		})
		g.stopServer()
		d.expectAnswer(t, "apply", object{"event": newHold()}, object{})
	})
}

func TestKnownBugIdleHTTPClientMissesTheReplacementOfAllGateways(t *testing.T) {
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		g, d := startReplacedGateway(t, current)
		d.expectAnswer(t, "apply", object{"event": newHold()}, object{})
		g.listsSuccessor.Store(true)
		time.Sleep(3 * time.Second) // A client that calls learns the list within 2 s.
		var violation error
		if !g.hasSentItsSuccessor.Load() {
			violation = errors.New("the idle client has not read the changed list")
		}
		knownbug.ExpectFailure(t, violation)
	})
}

func TestKnownBugSubscriptionWithOneConnectionMissesAChangedList(t *testing.T) {
	t.Parallel()
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		t.Parallel()
		g := &replacedGateway{successorAddress: startNodes(t, 1, serveCall)[0]}
		var streamCount atomic.Int32
		g.Server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if streamCount.Load() > 0 {
				respondWithError(429, "limit_exceeded", "not_applied")(writer, request)
				return
			}
			if request.URL.Path == "/v1/changes" {
				streamCount.Add(1)
				defer streamCount.Add(-1)
			}
			g.ServeHTTP(writer, request)
		}))
		t.Cleanup(g.stopServer)
		d := startDriver(t, current, endpoints{httpAddresses: []string{g.Listener.Addr().String()}})
		ctx, cancel := context.WithCancel(t.Context())
		var reader sync.WaitGroup
		defer reader.Wait()
		defer cancel()
		reader.Go(func() { _, _ = d.runCommand(ctx, "read_changes", writeAndFeedCalls["read_changes"]) })
		for _, expectedCount := range []int32{1, 60} { // 60 lines take 6 s, and a read of the list is due every 2 s.
			waitUntil(t, func() error {
				if g.progressCount.Load() < expectedCount {
					return fmt.Errorf("the stream has fewer than %d progress lines", expectedCount)
				}
				return nil
			})
			g.listsSuccessor.Store(true)
		}
		knownbug.ExpectFailure(t, requireFlag(&g.hasSentItsSuccessor, "hasSentItsSuccessor"))
	})
}

func TestKnownBugPausedHTTPClientMissesTheReplacementOfAllGateways(t *testing.T) {
	t.Parallel()
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		t.Parallel()
		g, d := startReplacedGateway(t, current)
		d.expectAnswer(t, "apply", object{"event": newHold()}, object{})
		require.NoError(t, d.process.Signal(syscall.SIGSTOP))
		g.listsSuccessor.Store(true)
		time.Sleep(12 * time.Second) // A running client learns the list within 10 s.
		g.stopServer()
		require.NoError(t, d.process.Signal(syscall.SIGCONT))
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := d.checkAnswer(ctx, "apply", object{"event": newHold()}, object{})
		knownbug.ExpectFailure(t, err)
	})
}

func TestKnownBugIdleGoHTTPClientMissesTheReplacementOfAllGateways(t *testing.T) {
	t.Parallel()
	g := &replacedGateway{successorAddress: startNodes(t, 1, serveCall)[0]}
	g.Server = httptest.NewServer(g)
	t.Cleanup(g.stopServer)
	reader, err := client.NewHTTPClient(client.Config{Addresses: []string{g.Listener.Addr().String()}})
	require.NoError(t, err)
	defer reader.Close()
	_, err = reader.GetShowJSON(t.Context(), 1)
	require.NoError(t, err)
	g.listsSuccessor.Store(true)
	time.Sleep(12 * time.Second) // An idle Python or Java client learns the list within 10 s.
	g.stopServer()
	_, err = reader.GetShowJSON(t.Context(), 1)
	knownbug.ExpectFailure(t, err)
}
