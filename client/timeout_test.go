package client_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// newUnreachableConfig describes a gateway whose connection attempts never complete.
func newUnreachableConfig(requestTimeout time.Duration, maxPendingCount int) client.Config {
	return client.Config{
		Addresses: []string{"127.0.0.1:1"}, RequestTimeout: requestTimeout, MaxPendingCount: maxPendingCount,
		Dial: func(ctx context.Context, _ string) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		},
	}
}

// expectDuration runs in the simulated time of synctest, in which durations are exact.
func expectDuration(t *testing.T, expected time.Duration, call func() error) {
	t.Helper()
	startTime := time.Now()
	err := call()
	if actual := time.Since(startTime); actual != expected || err == nil {
		t.Errorf("the call returned %v after %v, expected an error after %v", err, actual, expected)
	}
}

func TestRequestTimeoutIncludesTheWaitForASlot(t *testing.T) {
	for _, maxPendingCount := range []int{1, 100} {
		synctest.Test(t, func(t *testing.T) {
			unreachable, err := client.New(newUnreachableConfig(time.Second, maxPendingCount))
			require.NoError(t, err)
			defer abort(unreachable)
			var calls sync.WaitGroup
			for index := range 400 {
				calls.Go(func() {
					time.Sleep(time.Duration(index/100*100+index%3) * time.Millisecond)
					expectDuration(t, time.Second, func() error {
						_, err := unreachable.Submit(t.Context(), lookupEvent)
						expectError(t, err, context.DeadlineExceeded, client.ErrNotApplied)
						return err
					})
				})
			}
			calls.Wait()
		})
	}
}

func TestConnectAndCloseKeepTheirTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expectDuration(t, time.Second, func() error {
			_, err := client.Connect(t.Context(), newUnreachableConfig(time.Second, 0))
			return err
		})
		unreachable, err := client.New(newUnreachableConfig(0, 0))
		require.NoError(t, err)
		expectDuration(t, client.DefaultRequestTimeout, func() error {
			_, err := unreachable.Submit(t.Context(), lookupEvent)
			return err
		})
		unreachable.SubmitAsync(t.Context(), lookupEvent)
		expectDuration(t, 2*time.Second, unreachable.Close)
	})
}
