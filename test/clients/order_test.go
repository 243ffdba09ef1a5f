package clients

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/localcluster"
)

// The proxy keeps the first attempt of a hold, as a frozen gateway does, until the client's next call has returned.
func TestAbandonedAttemptNeverAppliesAfterTheNextCall(t *testing.T) {
	t.Parallel()
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		cluster, err := localcluster.Start(t.Context(),
			localcluster.Options{Overrides: []string{"retention_bytes=256MiB"}})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, cluster.Close()) })
		address := cluster.Config.Replicas[0].HTTPAddress
		importer, err := client.NewHTTPClient(client.Config{Addresses: []string{address}})
		require.NoError(t, err)
		defer importer.Close()
		_, err = importer.ImportManifest(t.Context(), 1, strings.NewReader(buildManifest(rowLength)), nil)
		require.NoError(t, err)
		forwarder := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(&url.URL{Scheme: "http", Host: address})
		}}
		var hasDelayed atomic.Bool
		delayedRequests := make(chan *http.Request, 1)
		proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != "/v1/operations/hold" || hasDelayed.Swap(true) {
				forwarder.ServeHTTP(writer, request)
				return
			}
			body, _ := io.ReadAll(request.Body)
			delayed := request.Clone(context.Background())
			delayed.Body = io.NopCloser(bytes.NewReader(body))
			delayedRequests <- delayed
			withholdResponse(writer, request)
		}))
		t.Cleanup(proxy.Close)
		d := startDriver(t, current, endpoints{httpAddresses: []string{proxy.Listener.Addr().String()}})
		rival := startDriver(t, current, endpoints{httpAddresses: []string{address}, silenceTimeout: maxSilenceTimeout})
		buildArguments := func(operation string, id reservation.ID) object {
			return object{"event": object{
				"operation": operation, "show": 1, "section_id": 0, "seat_index": 0, "reservation_id": id,
			}}
		}
		orderID, rivalID := reservation.NewID(), reservation.NewID()
		rival.expectAnswer(t, "apply", buildArguments("hold", rivalID), object{})
		d.expectAnswer(t, "apply", buildArguments("hold", orderID), object{"error": "unknown", "code": "seat_held"})
		d.expectAnswer(t, "apply", object{"event": newHold()}, object{})
		rival.expectAnswer(t, "apply", buildArguments("release", rivalID), object{})

		response := httptest.NewRecorder()
		forwarder.ServeHTTP(response, <-delayedRequests)
		if !strings.Contains(response.Body.String(), `"error":"fenced"`) {
			t.Errorf("the abandoned attempt got %d %s, expected fenced", response.Code, response.Body)
		}
		rival.expectAnswer(t, "apply", buildArguments("hold", reservation.NewID()), object{})
	})
}

func TestCallIsNotSentUntilTheFenceIsLogged(t *testing.T) {
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		node, d := startScriptedNode(t, current, maxSilenceTimeout)
		arguments, success := object{"event": newHold()}, respondWithResult(200, "ok")
		node.replaceScript(closeConnection, success)
		d.expectAnswer(t, "apply", arguments, object{})
		node.replaceScript(success)
		node.refusesFences.Store(true)
		d.expectAnswer(t, "apply", arguments, object{"error": "not_applied", "code": "forbidden"})
		if requests := node.replaceScript(success); len(requests) > 0 {
			t.Errorf("the requests are %q, expected none", requests)
		}
		node.refusesFences.Store(false)
		d.expectAnswer(t, "apply", arguments, object{})
		node.refusesFences.Store(true) // The next call needs none.
		d.expectAnswer(t, "apply", arguments, object{})
	})
}

func TestFencedAttemptIsRepeatedWithANewToken(t *testing.T) {
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		node, d := startScriptedNode(t, current, maxSilenceTimeout)
		var fencedToken atomic.Value
		node.replaceScript(func(writer http.ResponseWriter, request *http.Request) {
			token := request.Header.Get("Packlog-Fencing-Token")
			if fencedToken.CompareAndSwap(nil, token); fencedToken.Load() == token {
				respondWithError(409, "fenced", "not_applied")(writer, request)
			} else {
				respondWithResult(409, "sold_out")(writer, request)
			}
		})
		d.expectAnswer(t, "apply", object{"event": newHold()}, object{"error": "rejected", "status": "sold_out"})
	})
}

func TestClientThatIsPausedInItsBackoffSendsNothingAfterItsTimeout(t *testing.T) {
	t.Parallel()
	const timeout = 3 * time.Second
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		node, d := startScriptedNode(t, current, 0)
		limit := respondWithError(429, "limit_exceeded", "not_applied")
		var isResumed atomic.Bool
		node.replaceScript(func(writer http.ResponseWriter, request *http.Request) {
			limit(writer, request)
			time.AfterFunc(300*time.Millisecond, func() {
				_ = d.process.Signal(syscall.SIGSTOP)
				time.Sleep(timeout)
				isResumed.Store(true)
				_ = d.process.Signal(syscall.SIGCONT)
			})
		}, func(writer http.ResponseWriter, request *http.Request) {
			if isResumed.Load() {
				t.Error("an attempt has followed the timeout")
			}
			limit(writer, request)
		})
		var answer writeAnswer
		arguments := object{"event": newHold(), "timeout_ms": timeout.Milliseconds()}
		require.NoError(t, d.getAnswer(t.Context(), "apply", arguments, &answer))
		if answer.Error == "" {
			t.Errorf("the call returned %+v, expected a failure", answer)
		}
	})
}
