package operations_test

import (
	"fmt"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

func TestWriteDoesNotApplyAfterItsTimeoutResponse(t *testing.T) {
	t.Parallel()
	requireNoWriteAfterItsResponse(t, false)
}

func TestWriteDoesNotApplyAfterTheResponseOfAStoppingNode(t *testing.T) {
	t.Parallel()
	requireNoWriteAfterItsResponse(t, true)
}

// The packs wait in the socket of a paused replica, which resumes as soon as their callers have a response.
func requireNoWriteAfterItsResponse(t *testing.T, stopsGateway bool) {
	d := deployCluster(t, 3, 1)
	session, address := d.connectClient("admin"), d.cluster.Gateways[0].HTTPAddress
	_, err := session.ApplyAll(t.Context(), reservation.NewCreateShow(1, 0), reservation.NewCreateSection(1, 0, 10),
		reservation.NewCreateSection(1, 1, 10))
	require.NoError(t, err)
	ctx := t.Context()
	postHold := func(key string, seats reservation.Seats, isExpected func(code int) bool) error {
		code, body, err := d.newHTTPCaller().postOperation(ctx, address, "hold", key, formatSeatBody(seats))
		if err == nil && !isExpected(code) {
			return fmt.Errorf("the hold with key %q got the unexpected response %d %s", key, code, body)
		}
		return err
	}
	postOtherHold := func() error {
		return postHold("", reservation.Seats{Show: 1}, func(code int) bool { return code == http.StatusOK })
	}
	waitUntil(t, postOtherHold) // It opens the gateway's session.

	replicaIDs := d.waitForPrimary()
	for _, id := range replicaIDs {
		process := d.machines[id].process.Process
		require.NoError(t, process.Signal(syscall.SIGSTOP))
		_, err := syscall.Wait4(process.Pid, nil, syscall.WUNTRACED, nil)
		require.NoError(t, err)
	}
	var group errgroup.Group
	gatewayID, writtenCount := config.NewGatewayID(0), atomic.Int32{}
	gatewayProcess := d.machines[gatewayID].process
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) {
		if writtenCount.Add(1) == 2 && stopsGateway {
			_ = gatewayProcess.Process.Signal(syscall.SIGTERM) // Wait reports the exit status.
		}
	}})
	for seat, key := range []string{"", "key"} {
		group.Go(func() error { // A slow test gets 503, because the gateway has noticed the outage.
			return postHold(key, reservation.Seats{Show: 1, Section: 1, Seat: uint32(seat)},
				func(code int) bool { return code >= http.StatusServiceUnavailable })
		})
	}
	err = group.Wait()
	for _, id := range replicaIDs {
		require.NoError(t, d.machines[id].process.Process.Signal(syscall.SIGCONT))
	}
	require.NoError(t, err)

	if stopsGateway {
		d.machines[gatewayID].process = nil
		require.NoError(t, gatewayProcess.Wait())
		d.startNode(gatewayID)
	}
	waitUntil(t, postOtherHold) // It follows the earlier packs of the gateway.
	availability, err := session.GetAvailability(t.Context(), 1, 1)
	require.NoError(t, err)
	if availability.Held != 0 {
		t.Fatalf("%d holds were applied after their response, expected none", availability.Held)
	}
}
