package generator

import (
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/reservation"
)

const holdResponse = `{"operation":"hold_in_show","status":"ok","message":"a \"}\"","sequence":7,"show":1,` +
	`"section_id":1,"section":"S2","seat_index":12,"quantity":2,` +
	`"seats":[{"row":"2","seat":"3"},{"row":"2","seat":"4"}],"state":"held","expires_at":"2027-01-15T08:00:00Z"}`

var holdEvent = reservation.NewHoldInShow(1, 2, reservation.ID{1}, reservation.ID{2}, 20)

func TestHTTPCallAllocatesNothing(t *testing.T) {
	codec, events := httpCodec{layout: &tourLayout}, []reservation.Event{holdEvent, holdEvent}
	body := []byte(`{"results": [` + holdResponse + ", " + holdResponse + "]}\n")
	expected := reservation.Result{Status: reservation.StatusOK, State: reservation.SeatHeld, Quantity: 2, Seat: 12,
		Sequence: 7, ExpiresAt: 1_800_000_000, ReservationID: reservation.ID{1}}
	allocationCount := testing.AllocsPerRun(10, func() {
		codec.encodeRequest(events, "token", reservation.ID{3}, time.Second)
		results := codec.decodeResults(body, events)
		if len(results) != 2 || results[1] != expected || results[0].GetSection() != 1 {
			t.Fatalf("the results are %+v, expected two of %+v", results, expected)
		}
	})
	if allocationCount != 0 {
		t.Errorf("a call makes %v allocations", allocationCount)
	}
}

func TestWrongHTTPResultsAreInvalid(t *testing.T) {
	codec := httpCodec{layout: &tourLayout}
	for original, replacement := range map[string]string{
		`"S2"`: `"S1"`, `"seat":"4"`: `"seat":"5"`, `"seat_index":12`: `"seat_index":22`, `"show":1`: `"show":2`,
		`"quantity":2`: `"quantity":3`, `"sequence":7,`: "", `"ok"`: `"fine"`, `Z"}`: `Z"`,
	} {
		body := strings.Replace(holdResponse, original, replacement, 1)
		if codec.decodeResults([]byte(body), []reservation.Event{holdEvent}) != nil {
			t.Errorf("a result with %s in place of %s is accepted", replacement, original)
		}
	}
	for _, resultCount := range []int{1, 3} {
		body := `{"results":[` + strings.Repeat(holdResponse+",", resultCount-1) + holdResponse + "]}"
		if codec.decodeResults([]byte(body), []reservation.Event{holdEvent, holdEvent}) != nil {
			t.Errorf("%d results for 2 events are accepted", resultCount)
		}
	}
}
