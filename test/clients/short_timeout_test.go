package clients

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

const (
	shortTimeout = time.Second
	lineageDelay = shortTimeout + 200*time.Millisecond
)

func buildShortHold() object {
	return object{"event": newHold(), "timeout_ms": shortTimeout.Milliseconds()}
}

// restoreAfterFirstCall returns a driver that has pinned the original cluster of g, and switches g to the restored one.
func restoreAfterFirstCall(t *testing.T, current implementation, g *restoredGateway, address string) *driver {
	d := startDriver(t, current, endpoints{httpAddresses: []string{address}, silenceTimeout: maxSilenceTimeout})
	d.expectAnswer(t, "apply", object{"event": newHold()}, object{})
	g.current.Store(g.restored)
	return d
}

// startLineageFilter returns the address of another node of g, which lists learnedAddresses. It passes requests for
// the lineage through filter, and serves them if that returns true.
func startLineageFilter(t *testing.T, g *restoredGateway, learnedAddresses []string, filter func() bool) string {
	return startNodes(t, 1, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/lineage" && !filter() {
			closeConnection(writer, request)
		}
		g.current.Load().serveRequest(writer, request, append([]string{request.Host}, learnedAddresses...))
	})[0]
}

func TestShortTimeoutKeepsAClientAtItsSlowCluster(t *testing.T) {
	t.Parallel()
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		t.Parallel()
		var probeCount atomic.Int32
		g := startRestoredGateway(t, startNodes(t, 1, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != "/v1/lineage" {
				respondWithError(503, "unavailable", "not_applied")(writer, request)
				return
			}
			time.Sleep(lineageDelay)
			probeCount.Add(1)
			newOriginalCluster().serveRequest(writer, request, nil)
		}))
		d := restoreAfterFirstCall(t, current, g, g.address)
		waitUntil(t, func() error {
			require.NoError(t, d.getAnswer(t.Context(), "apply", buildShortHold(), new(object)))
			if count := g.restored.writeCount.Load(); count > 0 {
				t.Fatalf("the successor has served %d calls beside a gateway of the original, expected 0", count)
			}
			if count := probeCount.Load(); count < 2 {
				return fmt.Errorf("the original has answered %d probes, expected 2", count)
			}
			return nil
		})
	})
}

func TestShortTimeoutFollowsASlowRestoredCluster(t *testing.T) {
	t.Parallel()
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		t.Parallel()
		g := startRestoredGateway(t, nil)
		learnedAddresses := startNodes(t, 2, closeConnection)
		d := restoreAfterFirstCall(t, current, g, startLineageFilter(t, g, learnedAddresses, func() bool {
			time.Sleep(lineageDelay)
			return true
		}))
		waitUntil(t, func() error {
			_, err := d.checkAnswer(t.Context(), "apply", buildShortHold(), object{})
			return err
		})
	})
}

func TestCallDiscardsItsRefusalAfterAnotherHasFollowedARestore(t *testing.T) {
	t.Parallel()
	checkOutdatedRefusal(t, "apply", func(request *http.Request) bool { return request.Method == http.MethodPost })
}

func TestSubscriptionDiscardsItsRefusalAfterACallHasFollowedARestore(t *testing.T) {
	t.Parallel()
	isFeedRequest := func(request *http.Request) bool { return request.URL.Path == "/v1/changes" }
	checkOutdatedRefusal(t, "read_changes", isFeedRequest)
}

// checkOutdatedRefusal blocks call after its wrong_cluster, until a second call has followed the restore.
func checkOutdatedRefusal(t *testing.T, call string, isRequestOfCall func(*http.Request) bool) {
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		t.Parallel()
		var hasBlockedCall atomic.Bool
		followed := make(chan struct{})
		learnedAddresses := startNodes(t, 1, func(writer http.ResponseWriter, request *http.Request) {
			if isRequestOfCall(request) && !hasBlockedCall.Swap(true) {
				select {
				case <-followed:
				case <-t.Context().Done():
				}
			}
			closeConnection(writer, request)
		})
		g := startRestoredGateway(t, nil)
		d := restoreAfterFirstCall(t, current, g, startLineageFilter(t, g, learnedAddresses, hasBlockedCall.Load))
		var firstCall errgroup.Group
		firstCall.Go(func() error {
			_, err := d.checkAnswer(t.Context(), call, writeAndFeedCalls[call], object{})
			return err
		})
		waitUntil(t, func() error {
			if !hasBlockedCall.Load() {
				return fmt.Errorf("no call has reached %v", learnedAddresses)
			}
			return nil
		})
		d.expectAnswer(t, "apply", object{"event": newHold()}, object{})
		close(followed)
		require.NoError(t, firstCall.Wait())
	})
}
