package operations_test

import (
	"fmt"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

// The writes wait in sockets: as packs of gateway 0 at the primary, and as HTTP requests there and at gateway 1.
func TestWritesThatWaitedForPausedNodesDoNotApply(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 2)
	session := d.connectClient("admin")
	_, err := session.ApplyAll(t.Context(), reservation.NewCreateShow(1, 0), reservation.NewCreateSection(1, 0, 10),
		reservation.NewCreateSection(1, 1, 10))
	require.NoError(t, err)
	addresses := []string{
		d.cluster.Gateways[0].HTTPAddress, d.cluster.Gateways[1].HTTPAddress,
		d.cluster.Replicas[d.waitForPrimary()[0].Index].HTTPAddress,
	}

	var delayedWrites []func() error
	var sentCount atomic.Int64
	tracedContext := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{
		WroteRequest: func(httptrace.WroteRequestInfo) { sentCount.Add(1) },
	})
	for _, address := range addresses {
		for _, key := range []string{"", address} {
			caller, seats := d.newHTTPCaller(), reservation.Seats{Show: 1, Seat: uint32(len(delayedWrites))}
			// This write opens the connection and the gateway's session.
			_, body, err := caller.postOperation(t.Context(), address, "hold", "", formatSeatBody(seats))
			require.NoError(t, err)
			requireText(t, body, `"status":"ok"`)
			seats.Section = 1
			delayedWrites = append(delayedWrites, func() error {
				code, body, err := caller.postOperation(tracedContext, address, "hold", key, formatSeatBody(seats))
				if err == nil && code != http.StatusGatewayTimeout {
					return fmt.Errorf("the write with key %q to %s got %d %s, expected 504", key, address, code, body)
				}
				return err
			})
		}
	}
	pausedIDs := append([]config.NodeID{config.NewGatewayID(1)}, d.waitForPrimary()...)
	for _, id := range pausedIDs {
		process := d.machines[id].process.Process
		require.NoError(t, process.Signal(syscall.SIGSTOP))
		_, err := syscall.Wait4(process.Pid, nil, syscall.WUNTRACED, nil)
		require.NoError(t, err)
		if id.Kind == config.KindGateway {
			time.Sleep(200 * time.Millisecond) // The gateway resumes with heartbeats of the primary in its socket.
		}
	}
	var group errgroup.Group
	for _, write := range delayedWrites {
		group.Go(write)
	}
	waitUntil(t, func() error {
		if count := int(sentCount.Load()); count < len(delayedWrites) {
			return fmt.Errorf("%d writes are sent, expected %d", count, len(delayedWrites))
		}
		return nil
	})
	time.Sleep(multibatch.MaxWriteAge + time.Second)
	for _, id := range pausedIDs {
		require.NoError(t, d.machines[id].process.Process.Signal(syscall.SIGCONT))
	}
	if err := group.Wait(); err != nil {
		t.Error(err)
	}

	d.waitUntilHealthy()
	availability, err := session.GetAvailability(t.Context(), 1, 1)
	require.NoError(t, err)
	if availability.Held != 0 {
		t.Fatalf("%d of %d delayed writes were applied, expected none", availability.Held, len(delayedWrites))
	}
}
