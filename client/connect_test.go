package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestConnectRetriesWhileTheGatewayIsOverloaded(t *testing.T) {
	const resetCount = 5
	directory, node := fakecluster.NewCredentials(t)
	var dialCount atomic.Int32
	connected := connect(t, client.Config{
		CredentialFile: credentials.GetClientPath(directory, "sales"),
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			if dialCount.Add(1) <= resetCount {
				return nil, syscall.ECONNRESET
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	}, fakecluster.New(t).StartGateway(t, fakecluster.GatewayOptions{Credentials: node}))
	if count := connected.GetStatistics().DialCount; count != resetCount+1 {
		t.Errorf("DialCount is %d, expected %d", count, resetCount+1)
	}
}

func TestStatisticsCountLatenciesFailuresAndResends(t *testing.T) {
	var copyCount atomic.Int32
	connected := connectWithFaults(t, client.Config{}, func(wire.ClientRequest) fakecluster.Fault {
		faults := map[int32]fakecluster.Fault{1: fakecluster.FaultDisconnect, 4: fakecluster.FaultCorruptReply}
		return faults[copyCount.Add(1)]
	})
	for range 2 {
		_, err := connected.Submit(t.Context(), lookupEvent)
		require.NoError(t, err)
	}
	_, err := connected.Submit(t.Context(), lookupEvent)
	expectError(t, err, client.ErrInvalidReply)

	statistics := connected.GetStatistics()
	if statistics.Latency.GetCount() != 2 || statistics.FailedCount != 1 || statistics.ResendCount != 1 ||
		statistics.DialCount != 2 || statistics.Transport != client.TransportTCP || statistics.Gateway == "" {
		t.Errorf("the statistics are %+v, expected 2 latencies, 1 failure, 1 resend and 2 dials over TCP", statistics)
	}
	latency := statistics.Latency
	if median := latency.GetQuantile(0.5); median < latency.Sum-latency.Max || latency.GetQuantile(1) != latency.Max {
		t.Errorf("%+v has the median %v and the maximum %v", latency, median, latency.GetQuantile(1))
	}
}
