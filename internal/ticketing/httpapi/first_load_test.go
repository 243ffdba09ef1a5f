package httpapi

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-seats/packlog/internal/node/credentials"
	"github.com/palomar-seats/packlog/internal/ticketing/stateread"
)

func TestCredentialStartsFewFirstLoadsAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var loadCount atomic.Int64
		released := make(chan struct{})
		cache := &showCache[int]{
			entries: map[uint32]*showEntry[int]{},
			load: func(context.Context, uint32, *int) (*int, int, error) {
				loadCount.Add(1)
				<-released
				return new(int), 0, nil
			},
		}
		var requests sync.WaitGroup
		for show := range uint32(101) { // The last one is that of another credential.
			requests.Go(func() { _, _ = cache.getValueFor(t.Context(), credentials.Principal{ID: 1 + show/100}, show) })
		}
		if synctest.Wait(); loadCount.Load() != firstLoadTurnCount+1 {
			t.Errorf("%d loads are running, expected %d", loadCount.Load(), firstLoadTurnCount+1)
		}
		close(released)
		requests.Wait()
	})
}

func TestWaitForALabelIndexIncludesTheTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &handler{}
		h.options.ReadState = func(ctx context.Context, _ stateread.Query) (stateread.Answer, error) {
			<-ctx.Done()
			return stateread.Answer{}, ctx.Err()
		}
		h.createLabelCache()
		var requests sync.WaitGroup
		startTime := time.Now()
		for show := range uint32(100) {
			requests.Go(func() { _, _ = h.labels.getValueFor(t.Context(), credentials.Principal{ID: 1}, show) })
		}
		if requests.Wait(); time.Since(startTime) > firstLabelLoadTimeout {
			t.Errorf("a request has waited %v of simulated time, expected %v", time.Since(startTime),
				firstLabelLoadTimeout)
		}
		time.Sleep(2 * firstLabelLoadTimeout) // The last loads end.
	})
}
