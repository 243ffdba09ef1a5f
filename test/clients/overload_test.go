package clients

import (
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

const timeoutHeader = "Packlog-Timeout-Ms"

func TestAttemptAnnouncesItsTimeoutAndKeepsItsConnectionAfterARefusal(t *testing.T) {
	t.Parallel()
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		node, d := startScriptedNode(t, current, maxSilenceTimeout)
		requests := make(chan *http.Request, 2)
		var refusalTime atomic.Pointer[time.Time]
		node.replaceScript(func(writer http.ResponseWriter, request *http.Request) {
			requests <- request
			refusalTime.Store(new(time.Now()))
			respondWithError(503, "deadline_exceeded", "unknown")(writer, request)
		}, func(writer http.ResponseWriter, request *http.Request) {
			requests <- request
			if delay := time.Since(*refusalTime.Load()); delay < time.Second {
				t.Errorf("the attempt was repeated after %v, expected at least the 1 s of Retry-After", delay)
			}
			respondWithResult(409, "sold_out")(writer, request)
		})
		d.expectAnswer(t, "apply", object{"event": newHold(), "timeout_ms": 10_000},
			object{"error": "unknown", "code": "sold_out"})
		first, second := <-requests, <-requests
		for maxMilliseconds, request := range map[int]*http.Request{9950: first, 8950: second} {
			if value, _ := strconv.Atoi(request.Header.Get(timeoutHeader)); value < 1 || value > maxMilliseconds {
				t.Errorf("%s is %d, expected 1 to %d", timeoutHeader, value, maxMilliseconds)
			}
		}
		if first.RemoteAddr != second.RemoteAddr {
			t.Errorf("the attempts came from %s and %s, expected one connection", first.RemoteAddr, second.RemoteAddr)
		}
		node.refusesFences.Store(true) // The refused attempt may still apply.
		d.expectAnswer(t, "apply", object{"event": newHold()}, object{"error": "not_applied", "code": "forbidden"})
	})
}

func TestCallBeyondTheWindowIsNotSent(t *testing.T) {
	t.Parallel()
	const maxCallCount = 128
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		node, d := startScriptedNode(t, current, maxSilenceTimeout)
		var requestCount atomic.Int32
		var blockedResponses sync.WaitGroup
		blockedResponses.Add(1)
		unblockResponses := sync.OnceFunc(blockedResponses.Done)
		defer unblockResponses()
		node.replaceScript(func(writer http.ResponseWriter, request *http.Request) {
			requestCount.Add(1)
			blockedResponses.Wait()
			respondWithResult(200, "ok")(writer, request)
		})
		var calls errgroup.Group
		for range maxCallCount {
			calls.Go(func() error {
				_, err := d.checkAnswer(t.Context(), "apply", object{"event": newHold()}, object{})
				return err
			})
		}
		waitUntil(t, func() error {
			if count := requestCount.Load(); count < maxCallCount {
				return fmt.Errorf("the node has %d requests, expected %d", count, maxCallCount)
			}
			return nil
		})
		d.expectAnswer(t, "apply", object{"event": newHold(), "timeout_ms": 200},
			object{"error": "not_applied", "code": "timeout"})
		unblockResponses()
		require.NoError(t, calls.Wait())
		if count := requestCount.Load(); count != maxCallCount {
			t.Errorf("the node has got %d requests, expected %d", count, maxCallCount)
		}
	})
}
