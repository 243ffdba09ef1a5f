package logclient

import (
	"context"
	"fmt"
	"net"
	"syscall"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/clientcore"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestConnectGivesUpOnlyAfterEveryAddressHasFailed(t *testing.T) {
	client := &Client{unreachable: make(chan struct{}), failedAddresses: map[string]bool{}}
	for port := range 16 {
		client.config.Addresses = append(client.config.Addresses, fmt.Sprint("127.0.0.1:", port+1))
	}
	var err error
	client.group, err = clientcore.NewGroup(clientcore.Config{Addresses: client.config.Addresses}, 1)
	require.NoError(t, err)
	for index := range client.config.Addresses {
		select {
		case <-client.unreachable:
			t.Fatalf("Connect gives up before it has tried address %d", index)
		default:
		}
		client.session = client.group.NewSession((*sessionDriver)(client), [16]byte{1}, index) // It never dials.
		for range 2 * connectRoundCount {
			(*sessionDriver)(client).recordFailure(syscall.ECONNREFUSED)
		}
	}
	<-client.unreachable
}

func TestPendingCountExcludesCancelledCalls(t *testing.T) {
	const callCount = 200
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := New(Config{Addresses: []string{listener.Addr().String()}})
	require.NoError(t, err)
	var calls [callCount]*Call
	for index := range calls {
		calls[index] = client.SubmitAsync(t.Context(), Event{})
	}
	for index := callCount - 1; index >= 0; index-- {
		calls[index].cancel(context.Canceled)
		calls[index].cancel(context.DeadlineExceeded)
		_, err := calls[index].Wait()
		require.ErrorIs(t, err, context.Canceled, "")
		if count := client.GetStatistics().PendingCount; count != index {
			t.Fatalf("PendingCount is %d, expected %d", count, index)
		}
	}
	require.NoError(t, client.Close())
}
