package server

import (
	"io"
	"net"
	"testing"

	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

// requireConnectionHistory waits until the gateway serves openCount of acceptedCount connections.
func (f *gatewayFixture) requireConnectionHistory(acceptedCount uint64, openCount int) {
	f.t.Helper()
	f.waitUntil("the connection counts", func(statistics gateway.Statistics) bool {
		return statistics.AcceptedConnectionCount == acceptedCount && statistics.ConnectionCount == openCount
	})
}

// startTCPForwarder returns an address that passes only TCP to the gateway, like many load balancers.
func (f *gatewayFixture) startTCPForwarder() string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = listener.Close() })
	forward := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	go func() {
		for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
			if outbound, err := net.Dial("tcp", f.node.GetAddress()); err == nil {
				go forward(inbound, outbound)
				go forward(outbound, inbound)
			}
		}
	}()
	return listener.Addr().String()
}

func TestDefaultClientNeedsNoDescriptorUntilItSendsInBulk(t *testing.T) {
	f := startGatewayFixture(t, true, keepGatewayDefaults)
	connected := f.connectClient()
	_, err := connected.Submit(t.Context(), reservation.NewLookup(1, 1, 1))
	require.NoError(t, err)
	f.requireConnectionHistory(1, 1)
	for f.node.GetStatistics().AcceptedConnectionCount == 1 {
		f.submitLargestBursts(connected)
	}
	f.submitLargestBursts(connected)
	f.requireConnectionHistory(2, 1)
}

func TestDefaultClientFallsBackToTCP(t *testing.T) {
	for name, prepareObstacle := range map[string]func(*testing.T) *gatewayFixture{
		"gateway without datagrams": func(t *testing.T) *gatewayFixture {
			return startGatewayFixture(t, true, func(tuning *config.GatewayTuning) { tuning.AcceptDatagrams = false })
		},
		"closed port": func(t *testing.T) *gatewayFixture {
			f := startGatewayFixture(t, true, keepGatewayDefaults)
			f.clientConfig.Addresses = []string{f.startTCPForwarder()}
			return f
		},
		"dropped packets": func(t *testing.T) *gatewayFixture {
			f := startGatewayFixture(t, true, keepGatewayDefaults)
			var silentSocket net.PacketConn
			for silentSocket == nil { // The forwarder's port number may be in use for UDP.
				f.clientConfig.Addresses = []string{f.startTCPForwarder()}
				silentSocket, _ = net.ListenPacket("udp", f.clientConfig.Addresses[0])
			}
			t.Cleanup(func() { _ = silentSocket.Close() })
			return f
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := prepareObstacle(t)
			f.submitLargestBursts(f.connectClient())
			// The process remembers the failure, so the second client needs only one connection.
			f.connectClient()
			f.requireConnectionHistory(3, 2)
		})
	}
}

func TestDefaultClientUsesTCPBeyondTheDatagramLimit(t *testing.T) {
	f := startGatewayFixture(t, true, func(tuning *config.GatewayTuning) { tuning.MaxConnectionCount = 1 })
	f.connectClient()
	f.connectClient()
	f.requireConnectionHistory(3, 2)
}
