package httpserver

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// startTestServer has one loop.
func startTestServer(t *testing.T, options Options) (*Server, func() net.Conn) {
	listener, dial := listenAndDial(t)
	server := StartServer(listener, options, unlimitedBudget{}, slog.New(slog.DiscardHandler))
	t.Cleanup(server.Close)
	return server, dial
}

func sendText(t *testing.T, connection net.Conn, text string) {
	t.Helper()
	_, err := io.WriteString(connection, text)
	require.NoError(t, err)
}

// expectResponse returns the header of the next response, which is the only one in transit.
func expectResponse(t *testing.T, connection net.Conn, statusCode int, text string) http.Header {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != statusCode || !strings.Contains(string(body), text) {
		t.Fatalf("the response is %s %.200s with error %v, expected %d %.200s", response.Status, body, err, statusCode,
			text)
	}
	return response.Header
}

func isEveryRequest(*http.Request) bool { return true }

func TestWaitingHandlerDelaysNoOtherConnection(t *testing.T) {
	largeBody := bytes.Repeat([]byte("abcdefg"), 4<<20)
	started, released := make(chan struct{}), make(chan struct{})
	_, dial := startTestServer(t, Options{
		IsNonBlocking: func(request *http.Request) bool { return request.URL.Path != "/unmarked" },
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/other" {
				return
			}
			started <- struct{}{}
			switch request.URL.Path {
			case "/unmarked":
				<-released
			case "/context":
				select {
				case <-request.Context().Done():
				case <-released:
				}
			case "/output":
				_, _ = writer.Write(largeBody)
			}
			_, _ = io.Copy(writer, request.Body)
		}),
	})
	expectedBodies := map[string]string{"/unmarked": "ab", "/context": "ab", "/input": "ab",
		"/output": string(largeBody) + "ab"}
	connections := map[string]net.Conn{}
	for path := range expectedBodies {
		connections[path] = dial()
		sendText(t, connections[path], "POST "+path+" HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\na")
		<-started
		other := dial()
		sendText(t, other, "GET /other HTTP/1.1\r\nHost: a\r\n\r\n")
		expectResponse(t, other, http.StatusOK, "")
	}
	close(released)
	for path, connection := range connections {
		sendText(t, connection, "b")
		expectResponse(t, connection, http.StatusOK, expectedBodies[path])
	}
}

func TestTransferEndsAtItsDeadline(t *testing.T) {
	runOnGoroutinesAndOnLoops(t, func(t *testing.T, options Options) {
		failures := make(chan error, 2)
		options.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			controller, deadline := http.NewResponseController(writer), time.Now().Add(20*time.Millisecond)
			_ = errors.Join(controller.SetReadDeadline(deadline), controller.SetWriteDeadline(deadline))
			_, err := io.ReadAll(request.Body)
			failures <- err
			for err = nil; err == nil; {
				_, err = writer.Write(make([]byte, maxStreamBufferSize))
			}
			failures <- err
		})
		server, dial := startTestServer(t, options)
		sendText(t, dial(), "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\na")
		for range cap(failures) {
			require.ErrorIs(t, <-failures, os.ErrDeadlineExceeded, "timeout")
		}
		for server.connectionCount.Load() > 0 { // The caller never reads.
			time.Sleep(time.Millisecond)
		}
	})
}

func TestPipelinedInputBeyondTheBufferIsAnsweredInOrder(t *testing.T) {
	runOnGoroutinesAndOnLoops(t, func(t *testing.T, options Options) {
		options.Handler = http.HandlerFunc(serveSampleRoute)
		_, dial := startTestServer(t, options)
		var requests, bodies []string
		for size := 1; size < 4*maxStreamBufferSize; size += size/2 + 1 {
			body := strings.Repeat(string(rune('a'+len(bodies)%26)), size)
			head := fmt.Sprintf("POST /echo HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n", size)
			requests, bodies = append(requests, head+body), append(bodies, body)
		}
		responses := exchangeText(dial(), strings.Join(requests, ""))
		for index, body := range bodies {
			if index >= len(responses) || !strings.Contains(responses[index], " "+body+"<nil>") {
				t.Fatalf("response %d of %d lacks the %d bytes of its request", index, len(responses), len(body))
			}
		}
	})
}

func TestLoopCountFollowsTheLoad(t *testing.T) {
	server, _ := startTestServer(t, Options{Handler: http.NotFoundHandler(), CoreCount: 6})
	group, now := &server.loops, time.Hour // The observations of the loops themselves are earlier, and change nothing.
	if len(group.loops) > 0 {
		t.Error("a server without connections has a loop")
	}
	group.changeTime = now
	_, err := group.selectLoop(1)
	require.NoError(t, err)
	for index, step := range []struct {
		elapsed, busyDuration time.Duration
		expected              int32
	}{
		{shrinkWindow, shrinkWindow * 8 / 10, 1}, {growthWindow, growthWindow, 2}, {growthWindow, growthWindow, 4},
		{growthWindow, growthWindow, 6}, {growthWindow, 0, 6}, {time.Hour, time.Hour * 8 / 10, 2}, {time.Hour, 0, 1},
	} {
		now += step.elapsed
		if group.observeLoad(now, step.elapsed, step.busyDuration); group.activeCount.Load() != step.expected {
			t.Fatalf("step %d leaves %d loops, expected %d", index, group.activeCount.Load(), step.expected)
		}
	}
}

func TestConnectionsMoveBetweenLoopsWithoutLosingInput(t *testing.T) {
	runOnGoroutinesAndOnLoops(t, func(t *testing.T, options Options) {
		directory, node := fakecluster.NewCredentials(t)
		sales, err := credentials.LoadClient(credentials.GetClientPath(directory, "sales"))
		require.NoError(t, err)
		var usedLoops sync.Map
		options.Credentials, options.CoreCount, options.LoadObserver = node, 4, &idleObserver{}
		options.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			usedLoops.Store(getRequestContext(request.Context()).connection.loop, nil)
			_, _ = io.Copy(writer, request.Body)
		})
		server, dial := startTestServer(t, options)
		var connections []net.Conn
		for range 24 {
			connections = append(connections, tls.Client(dial(), sales.NewTLSConfig()))
		}
		for round := range 40 {
			body := fmt.Sprintf("%04d", round)
			request := "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 4\r\n\r\n" + body
			for _, part := range []string{request[:round+1], request[round+1:]} {
				for _, connection := range connections {
					sendText(t, connection, part)
				}
			}
			server.loops.mutex.Lock()
			err := server.loops.setActiveCount(1 + round%4)
			server.loops.mutex.Unlock()
			require.NoError(t, err)
			for _, connection := range connections {
				expectResponse(t, connection, http.StatusOK, body)
			}
		}
		loopCount := 0
		for range usedLoops.Range {
			loopCount++
		}
		if loopCount != 4 {
			t.Errorf("%d loops have served requests, expected 4", loopCount)
		}
	})
}

func TestRequestWithoutTLSGetsAnExplanation(t *testing.T) {
	_, node := fakecluster.NewCredentials(t)
	_, dial := startTestServer(t, Options{Handler: http.NotFoundHandler(), Credentials: node})
	connection := dial()
	sendText(t, connection, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
	expectResponse(t, connection, http.StatusBadRequest, "HTTPS server")
}
