package httpserver

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/node/httpjson"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// manualBackend passes each submission to the test.
type manualBackend chan pendingSubmission

func (b manualBackend) Submit(sender gateway.Sender, batch multibatch.Batch, complete func(multibatch.Reply, error)) {
	b <- pendingSubmission{sender: sender, batch: batch, complete: complete}
}

func (s pendingSubmission) applyBatch() {
	s.complete(multibatch.Reply{Status: multibatch.StatusApplied}, nil)
}

type idleObserver struct{ hasHandshakeOverload atomic.Bool }

func (*idleObserver) TakeClientDelaySignal() bool                { return false }
func (*idleObserver) AddHandlerUsage(string, int, time.Duration) {}
func (o *idleObserver) ReportHandshakeOverload()                 { o.hasHandshakeOverload.Store(true) }

// addWriteRoutes returns the backend of POST /N, which submits N writes.
func addWriteRoutes(options *Options) manualBackend {
	backend := make(manualBackend, 4*minAbandonedCount)
	router := &httpjson.Router[bool]{Authenticate: func(*http.Request) (bool, error) { return true, nil }}
	for count := range 3 {
		router.AddRoute(http.MethodPost, fmt.Sprint("/", count), func(
			ctx context.Context, _ *http.Request, _ bool,
		) (_ any, err error) {
			for index := 0; index < count && err == nil; index++ {
				_, err = SubmitBatch(ctx, backend, multibatch.Batch{Kind: multibatch.KindRequest})
			}
			return "applied", err
		})
	}
	options.Handler, options.LoadObserver, options.CoreCount = router, &idleObserver{}, 1
	return backend
}

func formatWrite(count int, headers string) string {
	return fmt.Sprintf("POST /%d HTTP/1.1\r\nHost: a\r\n%s\r\n", count, headers)
}

func TestCallerTimeoutEndsTheWaitAndKeepsTheConnection(t *testing.T) {
	runOnGoroutinesAndOnLoops(t, func(t *testing.T, options Options) {
		backend := addWriteRoutes(&options)
		_, dial := startTestServer(t, options)
		connection := dial()
		for _, value := range []string{"0", "-1", "1.5", "", "99999999999999999999x", "1\r\npacklog-timeout-ms: 1"} {
			sendText(t, connection, formatWrite(1, "Packlog-Timeout-Ms: "+value+"\r\n"))
			expectResponse(t, connection, http.StatusBadRequest, "expected one positive integer")
		}
		sendText(t, connection, formatWrite(1, "Packlog-Timeout-Ms: 2000\r\n"))
		late := <-backend
		if sender := late.sender; sender.Timeout <= 0 || sender.Timeout >= 2*time.Second-maxTimeoutMargin ||
			sender.Priority != wire.PriorityNormal {
			t.Errorf("the sender is %+v, expected PriorityNormal and less than the caller's timeout", sender)
		}
		header := expectResponse(t, connection, http.StatusServiceUnavailable, `"deadline_exceeded"`)
		if header.Get("Retry-After") == "" {
			t.Error("the refusal lacks Retry-After")
		}
		// The reply to the earlier request must not answer this one.
		sendText(t, connection, formatWrite(1, "Packlog-Timeout-Ms: 99999999999999999999\r\n"))
		next := <-backend
		late.applyBatch()
		next.complete(multibatch.Reply{}, gateway.ErrOverloaded)
		expectResponse(t, connection, http.StatusServiceUnavailable, `"not_applied"`)
	})
}

func TestOnlyTheFirstWriteOfAClosedConnectionIsWithdrawn(t *testing.T) {
	runOnGoroutinesAndOnLoops(t, func(t *testing.T, options Options) {
		backend := addWriteRoutes(&options)
		_, dial := startTestServer(t, options)
		connection := dial()
		sendText(t, connection, formatWrite(2, ""))
		first := <-backend
		if first.sender.IsWithdrawn() {
			t.Fatal("the write of a connected caller is withdrawn")
		}
		require.NoError(t, connection.(*net.TCPConn).CloseWrite())
		for !first.sender.IsWithdrawn() {
			time.Sleep(time.Millisecond)
		}
		first.applyBatch() // It was packed already.
		second := <-backend
		if second.sender.IsWithdrawn != nil && second.sender.IsWithdrawn() {
			t.Error("the write after an applied one is withdrawn")
		}
		second.applyBatch()
		expectResponse(t, connection, http.StatusOK, "applied")
	})
}

func TestRequestWithoutATurnIsRefusedWhenItsCallerWaitsNoLonger(t *testing.T) {
	options := Options{IsNonBlocking: isEveryRequest}
	backend := addWriteRoutes(&options)
	server, dial := startTestServer(t, options)
	server.pacer.mutex.Lock()
	server.pacer.isGranting = true // No goroutine grants turns.
	server.pacer.mutex.Unlock()
	timed, closed := dial(), dial()
	sendText(t, timed, formatWrite(1, "packlog-timeout-ms: 50\r\n"))
	sendText(t, closed, formatWrite(1, ""))
	require.NoError(t, closed.(*net.TCPConn).CloseWrite())
	expectResponse(t, timed, http.StatusServiceUnavailable, `timeout","outcome":"not_applied"`)
	expectResponse(t, closed, http.StatusServiceUnavailable, `waiting","outcome":"not_applied"`)
	sendText(t, timed, formatWrite(0, ""))
	go server.pacer.grantTurnsUntilIdle()
	expectResponse(t, timed, http.StatusOK, "applied")
	if len(backend) > 0 {
		t.Errorf("the refused requests have submitted %d batches, expected 0", len(backend))
	}
}

func TestCollapseRefusesOnlyNewConnectionsOfItsCredential(t *testing.T) {
	directory, node := fakecluster.NewCredentials(t)
	options := Options{
		IsNonBlocking: isEveryRequest, Credentials: node,
		IsUrgent: func(start []byte) bool { return bytes.Contains(start, []byte("confirm")) },
	}
	backend := addWriteRoutes(&options)
	server, dial := startTestServer(t, options)
	sendWrite := func(credentialName string, count int, headers string) net.Conn {
		credential, err := credentials.LoadClient(credentials.GetClientPath(directory, credentialName))
		require.NoError(t, err)
		connection := tls.Client(dial(), credential.NewTLSConfig())
		sendText(t, connection, formatWrite(count, "Authorization: Bearer "+credential.Token+"\r\n"+headers))
		return connection
	}
	for server.collapse.getEndTime() == 0 {
		var connections []net.Conn
		for range minAbandonedCount {
			connections = append(connections, sendWrite("sales", 1, ""))
			defer (<-backend).applyBatch()
		}
		for _, connection := range connections {
			require.NoError(t, connection.Close())
		}
		time.Sleep(collapseWindow / 4)
	}
	server.collapse.mutex.Lock() // The collapse continues.
	for id := range server.collapse.abandonTimes {
		server.collapse.abandonTimes[id] = eventloop.ReadClock() + time.Hour
	}
	server.collapse.endTime.Store(int64(eventloop.ReadClock() + time.Hour))
	server.collapse.mutex.Unlock()

	expectResponse(t, sendWrite("admin", 0, ""), http.StatusOK, "applied")
	expectResponse(t, sendWrite("sales", 0, "A: confirm\r\n"), http.StatusOK, "applied")
	expectResponse(t, sendWrite("sales", 0, "Packlog-Timeout-Ms: 60000\r\n"), http.StatusOK, "applied")
	connection := sendWrite("sales", 0, "")
	for isRefused := false; !isRefused; { // A slow test misses staleRequestDuration.
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		if isRefused = response.StatusCode == http.StatusServiceUnavailable && !response.Close; !isRefused {
			connection = sendWrite("sales", 0, "")
		}
	}
	if statistics := server.GetStatistics(); !options.LoadObserver.(*idleObserver).hasHandshakeOverload.Load() ||
		statistics.AbandonedCount < minAbandonedCount || statistics.HandshakeCount <= statistics.AbandonedCount {
		t.Errorf("the statistics are %+v, expected a reported overload and its connections", statistics)
	}
}

func TestFewAbandonedConnectionsAreNoCollapse(t *testing.T) {
	for openedCount, expected := range map[int]bool{2 * minAbandonedCount: true, 3 * minAbandonedCount: false} {
		var detector collapseDetector
		for range openedCount {
			detector.countOpenedConnection(time.Second)
		}
		for range minAbandonedCount {
			detector.countAbandonedConnection(time.Second, 1)
		}
		if hasCollapsed := detector.getEndTime() > time.Second; hasCollapsed != expected {
			t.Errorf("with openedCount %d the collapse is %t, expected %t", openedCount, hasCollapsed, expected)
		}
	}
}
