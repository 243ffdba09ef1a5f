package server

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

const gatewayTestTimeout = 30 * time.Second

// gatewayFixture is a gateway node in null-server mode on real sockets.
type gatewayFixture struct {
	t            *testing.T
	node         *GatewayNode
	clientConfig client.Config
}

func startGatewayFixture(t *testing.T, hasTLS bool, configure func(*config.GatewayTuning)) *gatewayFixture {
	f := &gatewayFixture{t: t}
	cluster := config.NewDefault()
	cluster.Gateways = []config.Node{{ClientAddress: "127.0.0.1:0", AdminAddress: "127.0.0.1:0"}}
	cluster.Gateway.LoopCount = 2
	configure(&cluster.Gateway)
	if hasTLS {
		cluster.CredentialsDirectory = t.TempDir()
		require.NoError(f.t, credentials.Initialize(cluster))
		f.clientConfig.CredentialFile = credentials.GetClientPath(cluster.CredentialsDirectory, "sales")
	}
	nodeCredentials, err := credentials.LoadNode(cluster.CredentialsDirectory, config.NewGatewayID(0))
	require.NoError(f.t, err)
	// The kernel selects a port that is free for TCP, which any UDP socket on the machine may have.
	const maxPortCount = 100
	for range maxPortCount {
		f.node, err = StartGatewayNode(GatewayNodeOptions{
			Cluster: cluster, ListenAddress: "127.0.0.1:0", Credentials: nodeCredentials, NullServer: true,
			ClientAddress: cluster.Gateways[0].ClientAddress, // The clients then ignore the list, with its port 0.
		})
		if !errors.Is(err, syscall.EADDRINUSE) {
			break
		}
	}
	require.NoError(f.t, err)
	t.Cleanup(func() { require.NoError(f.t, f.node.Close()) })
	f.clientConfig.Addresses = []string{f.node.GetAddress()}
	return f
}

func keepGatewayDefaults(*config.GatewayTuning) {}

func (f *gatewayFixture) connectClient() *client.Client {
	f.t.Helper()
	connected, err := client.Connect(f.t.Context(), f.clientConfig)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connected.Close() })
	return connected
}

func (f *gatewayFixture) waitUntil(description string, isReached func(gateway.Statistics) bool) {
	f.t.Helper()
	ticker := time.NewTicker(time.Millisecond)
	defer ticker.Stop()
	for deadline := time.Now().Add(gatewayTestTimeout); !isReached(f.node.GetStatistics()); <-ticker.C {
		if time.Now().After(deadline) {
			f.t.Fatalf("timeout while waiting for %s: %+v", description, f.node.GetStatistics())
		}
	}
}

// submitLargestBursts sends several full windows of the largest requests and waits for the replies.
func (f *gatewayFixture) submitLargestBursts(connected *client.Client) {
	f.t.Helper()
	events := make([]reservation.Event, multibatch.MaxEventCount)
	for index := range events {
		events[index] = reservation.NewLookup(1, 1, uint32(index))
	}
	calls := make([]*client.Call, 4*wire.ClientMaxInFlight)
	for index := range calls {
		calls[index] = connected.SubmitAsync(f.t.Context(), events...)
	}
	for _, call := range calls {
		_, err := call.Wait()
		require.NoError(f.t, err)
	}
}

func runOnEveryClientTransport(t *testing.T, test func(*gatewayFixture)) {
	for _, name := range []string{"tcp", "tcp_tls", "udp", "udp_tls"} {
		t.Run(name, func(t *testing.T) {
			f := startGatewayFixture(t, strings.HasSuffix(name, "tls"), func(tuning *config.GatewayTuning) {
				tuning.MaxPackBytes, tuning.MaxQueueBytes = 16<<10, 32<<10
			})
			f.clientConfig.Transport = client.Transport(strings.TrimSuffix(name, "_tls"))
			test(f)
		})
	}
}

func TestGatewayKeepsAClientThroughTheLargestBursts(t *testing.T) {
	runOnEveryClientTransport(t, func(f *gatewayFixture) {
		f.submitLargestBursts(f.connectClient())
		statistics := f.node.GetStatistics()
		if statistics.AcceptedConnectionCount != 1 || statistics.ForcedDisconnectCount != 0 {
			f.t.Fatalf("statistics are %+v, expected one connection and no disconnect", statistics)
		}
	})
}

func TestGatewayDrainClosesClients(t *testing.T) {
	runOnEveryClientTransport(t, func(f *gatewayFixture) {
		f.connectClient()
		ctx, cancel := context.WithTimeout(f.t.Context(), gatewayTestTimeout)
		defer cancel()
		require.NoError(f.t, f.node.Drain(ctx))
		if count := f.node.GetStatistics().ConnectionCount; count != 0 {
			f.t.Fatalf("%d connections remain after the drain", count)
		}
	})
}

func TestGatewayClosesARevokedClient(t *testing.T) {
	f := startGatewayFixture(t, true, keepGatewayDefaults)
	f.connectClient()
	require.NoError(f.t, credentials.RevokeClient(f.node.options.Cluster.CredentialsDirectory, "sales"))
	_, err := f.node.options.Credentials.Reload()
	require.NoError(f.t, err)
	f.waitUntil("the disconnect", func(s gateway.Statistics) bool {
		return s.AuthenticationFailureCount == 1 && s.ConnectionCount == 0
	})
}

func TestGatewayExplainsItsConnectionLimitAndKeepsServing(t *testing.T) {
	f := startGatewayFixture(t, true, func(tuning *config.GatewayTuning) { tuning.MaxConnectionCount = 1 })
	f.clientConfig.Transport = client.TransportTCP
	first := f.connectClient()
	_, err := client.Connect(t.Context(), f.clientConfig)
	if err == nil || !strings.Contains(err.Error(), "connection limit") {
		t.Fatalf("Connect beyond the limit returned %v, expected it to name the connection limit", err)
	}
	f.submitLargestBursts(first)
}

func TestGatewayWithoutDatagramsSaysSo(t *testing.T) {
	f := startGatewayFixture(t, false, func(tuning *config.GatewayTuning) { tuning.AcceptDatagrams = false })
	f.clientConfig.UseDatagrams = true
	_, err := client.Connect(t.Context(), f.clientConfig)
	if err == nil || !strings.Contains(err.Error(), "accept_datagrams") {
		t.Fatalf("Connect returned %v, expected it to name gateway.accept_datagrams", err)
	}
}

func TestGatewayDisconnectsOnlyTheNonReader(t *testing.T) {
	f := startGatewayFixture(t, false, func(tuning *config.GatewayTuning) {
		tuning.LoopCount, tuning.StallTimeout = 1, config.Duration(time.Second)
	})
	conn, err := net.Dial("tcp", f.node.GetAddress())
	require.NoError(f.t, err)
	defer conn.Close()
	require.NoError(f.t, conn.SetDeadline(time.Now().Add(gatewayTestTimeout)))
	_, err = conn.Write(wire.AppendClientHello(nil, wire.ClientHello{Secret: [16]byte{1}}))
	require.NoError(f.t, err)
	_, err = io.ReadFull(conn, make([]byte, wire.ClientHeaderSize))
	require.NoError(f.t, err)
	go func() {
		request := wire.AppendClientRequest(nil,
			wire.ClientRequest{Sequence: 1, LowestUnanswered: 1, Events: make([]byte, 64*multibatch.EventSize)})
		for err := error(nil); err == nil; {
			_, err = conn.Write(request)
		}
	}()
	normal := f.connectClient()
	f.submitLargestBursts(normal)
	f.waitUntil("the disconnect", func(s gateway.Statistics) bool {
		return s.ForcedDisconnectCount == 1 && s.ConnectionCount == 1
	})
	f.submitLargestBursts(normal)
}

func TestGatewaySubmitCompletesBeforeAndAfterClose(t *testing.T) {
	f := startGatewayFixture(t, false, keepGatewayDefaults)
	submitQuery := func() error {
		outcome := make(chan error, 1)
		f.node.Submit(gateway.Sender{},
			multibatch.Batch{Kind: multibatch.KindQuery, Events: make([]byte, multibatch.EventSize)},
			func(_ multibatch.Reply, err error) { outcome <- err })
		return <-outcome
	}
	require.NoError(f.t, submitQuery())
	require.NoError(f.t, f.node.Close())
	if err := submitQuery(); !errors.Is(err, gateway.ErrNotAccepted) {
		t.Fatalf("Submit after Close returned %v, expected ErrNotAccepted", err)
	}
}
