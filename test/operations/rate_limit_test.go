package operations_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/reservation"
)

func TestThrottledClientBacksOffAndKeepsItsOrder(t *testing.T) {
	t.Parallel()
	const rate, callCount = 50, 80
	d := deployCluster(t, 3, 0)
	d.runCommand(0, "credentials", "set", "sales", "--max-rate", "50")
	config := d.getClientConfig("sales")
	config.Addresses, config.DisableStandby = []string{d.cluster.Replicas[0].ClientAddress}, true
	sales, err := client.Connect(t.Context(), config)
	require.NoError(t, err)
	defer sales.Close()

	lookup, startTime := reservation.NewLookupShow(1), time.Now()
	var calls []*client.Call
	for range callCount {
		calls = append(calls, sales.SubmitAsync(t.Context(), lookup))
	}
	var firstSequence uint32
	for index, call := range calls {
		results, err := call.Wait()
		if require.NoError(t, err); index == 0 {
			firstSequence = results[0].Sequence
		}
		if position := int(results[0].Sequence - firstSequence); position != index {
			t.Fatalf("call %d was executed at position %d", index, position)
		}
	}
	if duration, minDuration := time.Since(startTime), (callCount-rate-1)*time.Second/rate; duration < minDuration {
		t.Errorf("%d calls took %s, expected at least %s", callCount, duration, minDuration)
	}

	d.runCommand(0, "credentials", "set", "sales", "--max-rate", "1")
	_, err = sales.Submit(t.Context(), slices.Repeat([]reservation.Event{lookup}, client.MaxEventCount)...)
	require.NoError(t, err)
	waitUntil(t, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		defer cancel()
		if _, err = sales.Submit(ctx, lookup); errors.Is(err, client.ErrLimitExceeded) {
			return nil
		}
		return fmt.Errorf("the error is not ErrLimitExceeded: %w", err)
	})
	require.ErrorIs(t, err, client.ErrNotApplied, `"sales" exceeds its max-rate of 1 `)
	requireText(t, d.scrapeMetrics(), `packlog_gateway_credential_refusals_total{credential="sales"}`)

	d.runCommand(0, "credentials", "set", "sales", "--max-rate", "any")
	_, err = sales.Submit(t.Context(), lookup)
	require.NoError(t, err)
}
