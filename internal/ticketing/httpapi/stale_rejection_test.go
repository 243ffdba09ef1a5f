package httpapi

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-seats/packlog/internal/ticketing/stateread"
	"github.com/palomar-seats/packlog/reservation"
)

func TestRejectionFromBeforeAPauseAnswersNoLaterRequest(t *testing.T) {
	const path, pauseDuration = "GET /v1/shows/1/seat-map", 3 * time.Second
	synctest.Test(t, func(t *testing.T) {
		var replica fakeReplica
		var showExists atomic.Bool
		readState := func(ctx context.Context, query stateread.Query) (stateread.Answer, error) {
			if showExists.Load() {
				return replica.readState(ctx, query)
			}
			time.Sleep(pauseDuration)
			return stateread.Answer{Status: reservation.StatusShowNotFound}, nil
		}
		c := caller{t: t, handler: NewHandler(Options{ReadState: readState})}
		go c.send(path, "", "")
		time.Sleep(pauseDuration / 2) // The node has started as many loads as it may.
		showExists.Store(true)
		c.expect(200, path, "", "")
		time.Sleep(2 * activeShowTimeout)
	})
}
