package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palomar-seats/packlog/internal/ticketing/stateread"
	"github.com/palomar-seats/packlog/reservation"
)

// fakeReplica has a section of 4,000 seats in every show, of which the first heldCount are held.
type fakeReplica struct {
	readCount, heldCount atomic.Uint32
	isDown               atomic.Bool
}

func (r *fakeReplica) readState(_ context.Context, query stateread.Query) (stateread.Answer, error) {
	offset := fmt.Sprintf("00000000-%d-0", r.readCount.Add(1))
	if r.isDown.Load() {
		return stateread.Answer{}, errors.New("the replica is down")
	}
	section := reservation.SectionMap{States: make([]byte, 1000)}
	section.Capacity = 4000
	for seat := range r.heldCount.Load() {
		section.States[seat/4] |= 1 << (seat % 4 * 2)
	}
	seatMap := &reservation.SeatMap{Show: query.Show, Offset: offset, Sections: []reservation.SectionMap{section}}
	return stateread.Answer{Status: reservation.StatusOK, SeatMap: seatMap}, nil
}

func TestSeatMapIsCachedWithinItsStalenessBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const path = "GET /v1/shows/1/seat-map"
		var replica fakeReplica
		c := caller{t: t, handler: NewHandler(Options{ReadState: replica.readState})}
		entityTag := c.send(path, "", "").Header().Get("ETag")
		revalidate := func() int {
			request, response := httptest.NewRequest(http.MethodGet, path[4:], nil), httptest.NewRecorder()
			request.Header.Set("If-None-Match", entityTag)
			c.handler.ServeHTTP(response, request)
			return response.Code
		}
		for range 990 {
			time.Sleep(time.Millisecond)
			if code := revalidate(); code != http.StatusNotModified {
				t.Fatalf("status of an unchanged map = %d, expected 304", code)
			}
		}
		if count := replica.readCount.Load(); count != 4 {
			t.Errorf("%d reads of the replica in one second, expected 4", count)
		}

		replica.heldCount.Store(3)
		time.Sleep(maxSeatMapAge + 1)
		if code := revalidate(); code != http.StatusOK {
			t.Errorf("status of a changed map = %d, expected 200", code)
		}
		c.expect(200, path+"?since=00000000-1-0", "", "", `"since":"00000000-1-0"`,
			`"changes":[{"seat_index":0,"seat_count":3,"state":"held"}]`)
		c.expect(200, path+"?since=00000000-99-0", "", "", `"states":"FQAA`)
		c.expect(400, path+"?since=7", "", "", "since")

		time.Sleep(2 * activeShowTimeout)
		c.expect(200, path, "", "")
		replica.isDown.Store(true)
		time.Sleep(maxSeatMapAge)
		c.expect(200, path, "", "")
		time.Sleep(time.Millisecond)
		c.expect(503, path, "", "", "the replica is down")
		replica.isDown.Store(false)
		time.Sleep(failureLifetime)
		c.expect(200, path, "", "")
	})
}

func TestShowCacheIsBounded(t *testing.T) {
	cache := showCache[int]{maxAge: time.Hour, entries: map[uint32]*showEntry[int]{}}
	cache.load = func(context.Context, uint32, *int) (*int, int, error) { return new(0), 1 << 20, nil }
	for show := range uint32(1000) {
		if _, err := cache.getValue(t.Context(), show); err != nil {
			t.Fatal(err)
		}
	}
	if count := len(cache.entries); count > maxShowCacheSize>>20 {
		t.Errorf("the cache has %d values of 1 MiB, expected at most %d", count, maxShowCacheSize>>20)
	}
}
