package client_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/reservation"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func connect(t testing.TB, config client.Config, gateways ...*fakecluster.Gateway) *client.Client {
	t.Helper()
	for _, gateway := range gateways {
		config.Addresses = append(config.Addresses, gateway.Address)
	}
	connected, err := client.Connect(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { abort(connected) })
	return connected
}

func abort(connected *client.Client) {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	_ = connected.Shutdown(ctx)
}

func connectWithFaults(
	t *testing.T, config client.Config, chooseFault func(wire.ClientRequest) fakecluster.Fault,
) *client.Client {
	t.Helper()
	return connect(t, config, fakecluster.New(t).StartGateway(t, fakecluster.GatewayOptions{ChooseFault: chooseFault}))
}

func getSeats(first uint32, quantity uint16) reservation.Seats {
	return reservation.Seats{Show: fakecluster.Show, Section: fakecluster.Stalls, Seat: first, Quantity: quantity}
}

var lookupEvent = reservation.NewLookup(fakecluster.Show, fakecluster.Stalls, 0)

// expectError checks that err matches every target and exactly one outcome.
func expectError(t *testing.T, err error, targets ...error) {
	t.Helper()
	for _, target := range targets {
		if !errors.Is(err, target) {
			t.Errorf("error is %v, expected it to match %v", err, target)
		}
	}
	if errors.Is(err, client.ErrNotApplied) == errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("error %v does not match exactly one outcome", err)
	}
}

// A hold that is applied twice has StatusRepeated, and a hold or a release that is applied out of
// order is rejected, so StatusOK everywhere shows that each request is applied once and in order.
func TestRequestsApplyOnceInOrderDespiteFaults(t *testing.T) {
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(1, 2))
	options := fakecluster.GatewayOptions{ChooseFault: func(wire.ClientRequest) fakecluster.Fault {
		mutex.Lock()
		defer mutex.Unlock()
		return map[int]fakecluster.Fault{0: fakecluster.FaultDisconnect, 1: fakecluster.FaultDamage}[random.IntN(400)]
	}}
	cluster := fakecluster.New(t)
	shared := connect(t, client.Config{MaxPendingCount: 100}, cluster.StartGateway(t, options),
		cluster.StartGateway(t, options))
	var group sync.WaitGroup
	for seat := range uint32(8) {
		group.Go(func() {
			var calls []*client.Call
			for range 100 {
				id := reservation.NewID()
				calls = append(calls,
					shared.SubmitAsync(t.Context(), reservation.NewHold(getSeats(seat, 1), id, id, 0)),
					shared.SubmitAsync(t.Context(), reservation.NewRelease(getSeats(seat, 1), id)))
			}
			for index, call := range calls {
				results, err := call.Wait()
				if err != nil || results[0].Status != reservation.StatusOK || results[0].Seat != seat {
					t.Errorf("request %d of seat %d has results %v and error %v", index, seat, results, err)
					return
				}
			}
		})
	}
	group.Wait()
}

func TestClientMovesToAnotherGateway(t *testing.T) {
	cluster := fakecluster.New(t)
	var usedIndex atomic.Int32
	var gateways []*fakecluster.Gateway
	for index := range int32(2) {
		gateways = append(gateways, cluster.StartGateway(t, fakecluster.GatewayOptions{
			ChooseFault: func(wire.ClientRequest) fakecluster.Fault {
				usedIndex.Store(index)
				return fakecluster.FaultNone
			},
		}))
	}
	connected := connect(t, client.Config{}, gateways...)
	for range 2 {
		if _, err := connected.Submit(t.Context(), lookupEvent); err != nil {
			t.Fatal(err)
		}
		gateways[usedIndex.Load()].Stop()
	}
	if count := cluster.GetStatistics().SessionCount; count != 1 {
		t.Errorf("session count is %d, expected the one session to be resumed", count)
	}
}

func TestCancellationReportsWhatIsKnown(t *testing.T) {
	received := make(chan struct{}, 1000)
	connected := connectWithFaults(t, client.Config{}, func(request wire.ClientRequest) fakecluster.Fault {
		received <- struct{}{}
		if request.LowestUnanswered <= wire.ClientMaxInFlight {
			return fakecluster.FaultDropRequest
		}
		return fakecluster.FaultNone
	})
	inFlightContext, cancelInFlight := context.WithCancel(t.Context())
	var inFlightCalls []*client.Call
	for range wire.ClientMaxInFlight {
		inFlightCalls = append(inFlightCalls, connected.SubmitAsync(inFlightContext, lookupEvent))
		<-received
	}
	queuedContext, cancelQueued := context.WithCancel(t.Context())
	queuedCall := connected.SubmitAsync(queuedContext, lookupEvent)
	cancelQueued()
	_, err := queuedCall.Wait()
	expectError(t, err, context.Canceled, client.ErrNotApplied)

	cancelInFlight()
	for _, call := range inFlightCalls {
		_, err := call.Wait()
		expectError(t, err, context.Canceled, client.ErrOutcomeUnknown)
	}
	if _, err := connected.Submit(t.Context(), lookupEvent); err != nil {
		t.Errorf("request after the abandoned ones: %v", err)
	}
}

func TestRequestTimeoutEndsEveryCall(t *testing.T) {
	offline, err := client.New(client.Config{
		Addresses: []string{"127.0.0.1:0"}, RequestTimeout: 20 * time.Millisecond, MaxPendingCount: 100,
		Dial: func(context.Context, string) (net.Conn, error) { return nil, errors.New("no route") },
	})
	if err != nil {
		t.Fatal(err)
	}
	defer offline.Close()
	var calls []*client.Call
	for range 150 {
		calls = append(calls, offline.SubmitAsync(t.Context(), lookupEvent))
	}
	for _, call := range calls {
		_, err := call.Wait()
		expectError(t, err, context.DeadlineExceeded, client.ErrNotApplied)
	}
}

func TestCorruptReplyIsAnError(t *testing.T) {
	connected := connectWithFaults(t, client.Config{}, func(wire.ClientRequest) fakecluster.Fault {
		return fakecluster.FaultCorruptReply
	})
	_, err := connected.Submit(t.Context(), lookupEvent)
	expectError(t, err, client.ErrInvalidReply, client.ErrOutcomeUnknown)
}

func TestExpiredSessionIsReplaced(t *testing.T) {
	cluster := fakecluster.New(t)
	connected := connect(t, client.Config{}, cluster.StartGateway(t, fakecluster.GatewayOptions{}))
	cluster.AdvanceTime(48 * time.Hour)
	_, err := connected.Submit(t.Context(), lookupEvent)
	expectError(t, err, client.ErrSessionExpired, client.ErrOutcomeUnknown)
	if _, err := connected.Submit(t.Context(), lookupEvent); err != nil {
		t.Errorf("request in the new session: %v", err)
	}
}

func TestShutdownCompletesRequestsAndDeletesSession(t *testing.T) {
	cluster := fakecluster.New(t)
	connected := connect(t, client.Config{}, cluster.StartGateway(t, fakecluster.GatewayOptions{}))
	var calls []*client.Call
	for range 500 {
		calls = append(calls, connected.SubmitAsync(t.Context(), lookupEvent))
	}
	if err := connected.Shutdown(t.Context()); err != nil {
		t.Fatal(err)
	}
	for _, call := range calls {
		if _, err := call.Wait(); err != nil {
			t.Fatal(err)
		}
	}
	if count := cluster.GetStatistics().SessionCount; count != 0 {
		t.Errorf("session count is %d after Shutdown, expected 0", count)
	}
	_, err := connected.Submit(t.Context(), lookupEvent)
	expectError(t, err, client.ErrClosed, client.ErrNotApplied)
	if err := connected.Close(); err != nil {
		t.Errorf("second close: %v", err)
	}
}

func TestInterruptedShutdownFailsPendingRequests(t *testing.T) {
	connected := connectWithFaults(t, client.Config{}, func(wire.ClientRequest) fakecluster.Fault {
		return fakecluster.FaultDropReply
	})
	var calls []*client.Call
	for range wire.ClientMaxInFlight + 1 {
		calls = append(calls, connected.SubmitAsync(t.Context(), lookupEvent))
	}
	abort(connected)
	_, err := calls[0].Wait()
	expectError(t, err, client.ErrClosed, client.ErrOutcomeUnknown)
	_, err = calls[wire.ClientMaxInFlight].Wait()
	expectError(t, err, client.ErrClosed, client.ErrNotApplied)
}

func TestInvalidEventCountIsRefused(t *testing.T) {
	connected := connectWithFaults(t, client.Config{}, nil)
	for _, count := range []int{0, client.MaxEventCount + 1} {
		_, err := connected.Submit(t.Context(), make([]reservation.Event, count)...)
		expectError(t, err, client.ErrInvalidRequest, client.ErrNotApplied)
	}
}

func TestCredentials(t *testing.T) {
	directory, node := fakecluster.NewCredentials(t)
	gateway := fakecluster.New(t).StartGateway(t, fakecluster.GatewayOptions{Credentials: node})
	salesPath := credentials.GetClientPath(directory, "sales")
	err := connect(t, client.Config{CredentialFile: salesPath}, gateway).SetSaleState(t.Context(), fakecluster.Show,
		reservation.SalePaused)
	if client.GetRejectionStatus(err) != reservation.StatusPermissionDenied {
		t.Errorf("privileged event of the sales role has error %v", err)
	}

	credential, err := credentials.LoadClient(salesPath)
	if err != nil {
		t.Fatal(err)
	}
	addresses := []string{gateway.Address}
	_, err = client.Connect(t.Context(),
		client.Config{Addresses: addresses, TLSConfig: credential.NewTLSConfig(), Token: "unknown"})
	expectError(t, err, client.ErrAccessDenied, client.ErrNotApplied)

	otherDirectory, _ := fakecluster.NewCredentials(t)
	for expected, config := range map[string]client.Config{
		"expects TLS":   {Addresses: addresses},
		"TLS handshake": {Addresses: addresses, CredentialFile: credentials.GetClientPath(otherDirectory, "sales")},
	} {
		if _, err := client.Connect(t.Context(), config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestInvalidConfigNamesTheValue(t *testing.T) {
	addresses := []string{"127.0.0.1:0"}
	for expected, config := range map[string]client.Config{
		"no gateway address":    {},
		`"localhost"`:           {Addresses: []string{"localhost"}},
		"RequestTimeout is -1":  {Addresses: addresses, RequestTimeout: -1},
		"MaxPendingCount is -1": {Addresses: addresses, MaxPendingCount: -1},
		"unencrypted":           {Addresses: addresses, Token: "secret"},
		"absent.credential":     {Addresses: addresses, CredentialFile: "absent.credential"},
	} {
		if _, err := client.New(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}
