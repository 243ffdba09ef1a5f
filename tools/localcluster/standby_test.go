package localcluster

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// replaceClient replaces the fixture's client with one that has settings and the fixture's credential.
func (f *fixture) replaceClient(settings client.Config) {
	settings.TLSConfig, settings.Token = f.Credential.NewTLSConfig(), f.Credential.GetToken()
	session, err := client.Connect(f.ctx, settings)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = session.Shutdown(f.t.Context()) })
	f.session = session
}

func TestClientLeavesItsOnlyConfiguredGatewayWhenThatPauses(t *testing.T) {
	t.Parallel()
	for _, transport := range []client.Transport{client.TransportUDP, client.TransportTCP} {
		t.Run(string(transport), func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, Options{GatewayCount: 2, HasTLS: true})
			f.replaceClient(client.Config{Addresses: f.Config.GetClientAddresses()[:1], Transport: transport})
			for round := range 4 {
				gatewayID := config.NewGatewayID(round % 2)
				require.NoError(t, f.Pause(gatewayID))
				calls := []*client.Call{f.submitHold(), f.submitHold(), f.submitHold()}
				for _, call := range calls {
					_, err := call.Wait()
					require.NoError(t, err)
				}
				require.NoError(t, f.Resume(gatewayID))
			}
			f.verifyState()
		})
	}
}

func TestClientBehindALoadBalancerDialsNoListedAddress(t *testing.T) {
	t.Parallel()
	const balancerAddress = "balancer.invalid:7401"
	f := startFixture(t, Options{GatewayCount: 2, HasTLS: true})
	f.replaceClient(client.Config{
		Addresses: []string{balancerAddress}, RequestTimeout: 3 * time.Second,
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			if address != balancerAddress {
				t.Errorf("the client dials %s, expected only %s", address, balancerAddress)
			}
			return new(net.Dialer).DialContext(ctx, "tcp", f.Config.GetClientAddresses()[0])
		},
	})
	require.NoError(t, f.Pause(config.NewGatewayID(0)))
	if _, err := f.submitHold().Wait(); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the error of a request to a paused gateway is %v, expected a timeout", err)
	}
}
