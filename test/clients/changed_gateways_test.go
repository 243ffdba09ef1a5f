package clients

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// replacedGateway is the only node that a client knows. It lists either itself or its successor.
type replacedGateway struct {
	*httptest.Server
	successorAddress                               string
	hasStream, listsSuccessor, hasSentItsSuccessor atomic.Bool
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

func (g *replacedGateway) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	listed := request.Host
	if g.listsSuccessor.Load() {
		listed = g.successorAddress
	}
	writer.Header().Set("Packlog-Gateways", listed)
	switch request.URL.Path {
	case "/v1/gateways":
		body, _ := json.Marshal(object{
			"cluster_id": "1", "own_address": request.Host, "gateways": []object{{"address": listed}},
		})
		respondWithText(200, string(body))(writer, request)
		_ = http.NewResponseController(writer).Flush()
		g.hasSentItsSuccessor.Store(listed == g.successorAddress)
	case "/v1/changes":
		g.hasStream.Store(true)
		for ticks := time.Tick(100 * time.Millisecond); request.Context().Err() == nil; <-ticks {
			_, _ = io.WriteString(writer, `{"progress":true,"next_offset":"a-1-0"}`+"\n")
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
		waitUntil(t, func() error { return requireFlag(&g.hasStream, "hasStream") })
		g.listsSuccessor.Store(true)
		waitUntil(t, func() error { return requireFlag(&g.hasSentItsSuccessor, "hasSentItsSuccessor") })
		g.hasSentItsSuccessor.Store(false) // The next read proves that the client has received this one.
		waitUntil(t, func() error { return requireFlag(&g.hasSentItsSuccessor, "hasSentItsSuccessor") })
		g.stopServer()
		require.NoError(t, reader.Wait())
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
