package clients

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// The clients of this file have their default settings.

const feedEnd = `{"progress":true,"end":true,"next_offset":"a-1-0"}` + "\n"

// serveCall answers a write or a feed successfully.
func serveCall(writer http.ResponseWriter, request *http.Request) {
	switch request.URL.Path {
	case "/v1/changes":
		respondWithText(200, feedEnd)(writer, request)
	case "/v1/fences":
		respondWithText(200, `{"fenced":true}`)(writer, request)
	case "/v1/gateways":
		respondWithError(404, "unknown_path", "not_applied")(writer, request)
	default:
		respondWithResult(200, "ok")(writer, request)
	}
}

func startNodes(t *testing.T, count int, handler http.HandlerFunc) (addresses []string) {
	for range count {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		addresses = append(addresses, server.Listener.Addr().String())
	}
	return addresses
}

var writeAndFeedCalls = map[string]object{
	"apply": {"event": newHold()}, "read_changes": {"show": 1, "start": "oldest"},
}

func TestClientLeavesTheGatewaysThatLackItsCredential(t *testing.T) {
	const nodeCount = 5
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		for call, arguments := range writeAndFeedCalls {
			var mutex sync.Mutex
			var hosts []string // In the order of their first request. Only the last accepts the credential.
			addresses := startNodes(t, nodeCount, func(writer http.ResponseWriter, request *http.Request) {
				mutex.Lock()
				defer mutex.Unlock()
				if !slices.Contains(hosts, request.Host) {
					hosts = append(hosts, request.Host)
				}
				if slices.Index(hosts, request.Host) == nodeCount-1 {
					serveCall(writer, request)
				} else {
					respondWithError(401, "unauthenticated", "not_applied")(writer, request)
				}
			})
			startDriver(t, current, endpoints{httpAddresses: addresses}).expectAnswer(t, call, arguments, object{})
		}
	})
}

func TestRefusalOfEveryReachableGatewayEndsTheCall(t *testing.T) {
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		for code, statusCode := range map[string]int{"unauthenticated": 401, "wrong_cluster": 421} {
			addresses := startNodes(t, 2, respondWithError(statusCode, code, "not_applied"))
			d := startDriver(t, current, endpoints{httpAddresses: append(addresses, reserveClosedPort(t))})
			for call, arguments := range writeAndFeedCalls {
				var answer writeAnswer
				require.NoError(t, d.getAnswer(t.Context(), call, arguments, &answer))
				if answer.Code != code {
					t.Errorf("%s returned %+v, expected the code %s", call, answer, code)
				}
			}
		}
	})
}

// Behind a load balancer, the connections to a frozen gateway and to a healthy one have the same address.
func TestSilentConnectionDiscardsTheOthersOfItsAddress(t *testing.T) {
	const connectionCount = 4
	type stateKey struct{}
	runForEachClient(t, true, func(t *testing.T, current implementation) {
		var isFrozen atomic.Bool
		var arrivalCount, withheldCount atomic.Int32
		allArrived := make(chan struct{})
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasPrefix(request.URL.Path, "/v1/operations/") && !isFrozen.Load() {
				if arrivalCount.Add(1) == connectionCount {
					close(allArrived)
				}
				<-allArrived
			} else if isFrozen.Load() && request.Context().Value(stateKey{}) == false {
				withheldCount.Add(1)
				<-t.Context().Done()
			}
			serveCall(writer, request)
		}))
		server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
			return context.WithValue(ctx, stateKey{}, isFrozen.Load())
		}
		server.Start()
		t.Cleanup(server.Close)
		d := startDriver(t, current, endpoints{httpAddresses: []string{server.Listener.Addr().String()}})
		var callers errgroup.Group
		for range connectionCount {
			callers.Go(func() error {
				_, err := d.checkAnswer(t.Context(), "apply", object{"event": newHold()}, object{})
				return err
			})
		}
		require.NoError(t, callers.Wait())
		isFrozen.Store(true)
		d.expectAnswer(t, "apply", object{"event": newHold()}, object{})
		if count := withheldCount.Load(); count >= connectionCount-1 {
			t.Errorf("%d attempts used a connection to the frozen gateway, expected one", count)
		}
	})
}

// The other languages leave this to their standard libraries.
func TestJavaClientTriesEachAddressOfAHost(t *testing.T) {
	requireLanguage(t, "java")
	_, port, err := net.SplitHostPort(startNodes(t, 1, serveCall)[0])
	require.NoError(t, err)
	hostsPath := filepath.Join(t.TempDir(), "hosts")
	require.NoError(t, os.WriteFile(hostsPath, []byte("127.0.0.2 gateways.test\n127.0.0.1 gateways.test\n"), 0o600))
	java := implementations[slices.IndexFunc(implementations, func(i implementation) bool { return i.name == "java" })]
	java.command = slices.Insert(slices.Clone(java.command), 1, "-Djdk.net.hosts.file="+hostsPath)
	d := startDriver(t, java, endpoints{httpAddresses: []string{"gateways.test:" + port}})
	d.expectAnswer(t, "apply", object{"event": newHold()}, object{})
}
