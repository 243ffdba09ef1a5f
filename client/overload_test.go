package client_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/fakecluster"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
	"github.com/palomar-seats/packlog/reservation"
)

func waitForPendingCount(t *testing.T, connected *client.Client, expectedCount int) {
	t.Helper()
	for start := time.Now(); connected.GetStatistics().PendingCount != expectedCount; time.Sleep(time.Millisecond) {
		if time.Since(start) > 10*time.Second {
			t.Fatalf("%d calls are pending, expected %d", connected.GetStatistics().PendingCount, expectedCount)
		}
	}
}

func TestConfirmOvertakesOnlyConcurrentCalls(t *testing.T) {
	const asyncCount, maxPendingCount, blockingCount = wire.ClientMaxInFlight + 10, 200, 1000
	resumed, confirmSequences := make(chan struct{}), make(chan uint64, 100)
	config := client.Config{MaxPendingCount: maxPendingCount}
	connected := connectWithFaults(t, config, func(request wire.ClientRequest) fakecluster.Fault {
		<-resumed
		if eventview.ViewEvents(request.Events)[0].Operation == reservation.OperationConfirm {
			confirmSequences <- request.Sequence
		}
		return fakecluster.FaultNone
	})
	resumeGateway := sync.OnceFunc(func() { close(resumed) })
	defer resumeGateway()
	seats, id := reservation.Seats{Show: 1, Quantity: 1}, reservation.NewID()
	hold := reservation.NewHold(seats, id, id, 0)
	var group errgroup.Group
	submitConcurrently := func(events ...reservation.Event) {
		for _, event := range events {
			group.Go(func() error {
				_, err := connected.Submit(t.Context(), event)
				return err
			})
		}
	}

	for range asyncCount {
		connected.SubmitAsync(t.Context(), hold)
	}
	submitConcurrently(slices.Repeat([]reservation.Event{hold}, blockingCount)...)
	waitForPendingCount(t, connected, maxPendingCount)
	submitConcurrently(reservation.NewConfirm(seats, reservation.NewID()))
	waitForPendingCount(t, connected, maxPendingCount+1)
	resumeGateway()
	require.NoError(t, group.Wait())
	if sequence := <-confirmSequences; sequence != asyncCount+1 {
		t.Fatalf("the confirm has sequence %d, expected it directly after the %d asynchronous calls", sequence,
			asyncCount)
	}
}
