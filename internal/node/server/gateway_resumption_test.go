package server

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/gateway"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

func TestClientReconnectsWithoutAHandshake(t *testing.T) {
	f := startGatewayFixture(t, true, keepGatewayDefaults)
	var tcpCount atomic.Int64
	f.clientConfig.Transport = client.TransportUDP
	f.clientConfig.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		tcpCount.Add(1)
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	connected := f.connectClient()
	initialCount := tcpCount.Load()
	for range 3 {
		_, err := connected.Submit(t.Context(), reservation.NewLookup(1, 1, 1))
		require.NoError(t, err)
		acceptedCount := f.node.GetStatistics().AcceptedConnectionCount
		for _, l := range f.node.loops {
			completed := make(chan struct{})
			l.loop.Post(func() { l.continueShedding(l.core.BeginShedding(l.loop.GetTime()), completed) })
			<-completed
		}
		f.waitUntil("the reconnection", func(s gateway.Statistics) bool {
			return s.AcceptedConnectionCount > acceptedCount
		})
	}
	if count := tcpCount.Load() - initialCount; count != 0 {
		t.Fatalf("the reconnections have opened %d TCP connections, expected 0", count)
	}
}
