package checker

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

// The only seat is held at 10 s, for 5 s.
func TestSeatMapsMayLackOnlyRecentChanges(t *testing.T) {
	const free, held, sold = 0, 1, 2
	type counts = reservation.Availability
	for name, test := range map[string]struct {
		sent           time.Duration
		state          byte
		counts         counts
		violationCount int
	}{
		"is current":            {13 * time.Second, held, counts{Capacity: 1, Held: 1}, 0},
		"lacks a recent hold":   {11 * time.Second, free, counts{Capacity: 1, Free: 1}, 0},
		"follows the expiry":    {17 * time.Second, free, counts{Capacity: 1, Free: 1}, 0},
		"is 1.1 s old":          {11100 * time.Millisecond, free, counts{Capacity: 1, Free: 1}, 1},
		"lacks an old hold":     {13 * time.Second, free, counts{Capacity: 1, Free: 1}, 1},
		"has an unknown sale":   {11 * time.Second, sold, counts{Capacity: 1, Sold: 1}, 1},
		"has wrong counts":      {13 * time.Second, held, counts{Capacity: 1, Free: 1}, 1},
		"lacks the seat":        {13 * time.Second, held, counts{}, 1},
		"has an additional one": {13 * time.Second, held, counts{Capacity: 2, Held: 1, Free: 1}, 1},
	} {
		checker := New(history.Shape{SeatCount: 1, SeatsPerShow: 1, ClientCount: 1, StreamCount: 1, HasExpiry: true})
		checker.ExpectCachedReads()
		checker.AddSeatMap(SeatMapRead{Sent: test.sent, Completed: test.sent, SeatMap: &reservation.SeatMap{
			Sections: []reservation.SectionMap{{Availability: test.counts, States: []byte{test.state}}},
		}})
		checker.AddChunk(&history.Chunk{
			Watermark: history.EndOfStream, Events: []history.Event{{Owner: 7, Status: reservation.StatusOK}},
			Requests: []history.Request{{
				Operation: reservation.OperationHold, Ordinal: 1, Outcome: history.OutcomeAcknowledged, EventCount: 1,
				TimeoutSeconds: 5, Sent: 10 * time.Second, Completed: 10 * time.Second,
			}},
		})
		result := checker.GetResult()
		if result.SeatMapCount != 1 || result.GetViolationCount() != test.violationCount {
			t.Errorf("a map that %s gives %+v, expected %d violations", name, result, test.violationCount)
		}
	}
}
