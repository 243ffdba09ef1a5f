package httpapi

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/palomar-seats/packlog/internal/node/credentials"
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
