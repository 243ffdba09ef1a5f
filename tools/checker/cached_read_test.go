package checker

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

// A show has two sections of one seat. The first is held at 10 s, and the second at 10.5 s.
func TestCachedReadsEqualOneRecentState(t *testing.T) {
	for name, test := range map[string]struct {
		sentMs         int
		heldCounts     [2]uint32
		violationCount int
	}{
		"precede both holds":          {10_900, [2]uint32{0, 0}, 0},
		"are between the holds":       {11_400, [2]uint32{1, 0}, 0},
		"follow both holds":           {20_000, [2]uint32{1, 1}, 0},
		"lack the old first hold":     {11_100, [2]uint32{0, 0}, 2},
		"lack the old second hold":    {11_600, [2]uint32{1, 0}, 2},
		"combine parts of two states": {10_900, [2]uint32{0, 1}, 2},
	} {
		checker := New(history.Shape{SeatCount: 2, SeatsPerShow: 2, SeatsPerSection: 1, ClientCount: 1, StreamCount: 1})
		checker.ExpectCachedReads()
		sent, chunk := time.Duration(test.sentMs)*time.Millisecond, &history.Chunk{Watermark: history.EndOfStream}
		seatMap, countsRead := &reservation.SeatMap{}, ShowCountsRead{Sent: sent, Completed: sent}
		for seat := range uint32(2) {
			heldCount, holdTime := test.heldCounts[seat], 10*time.Second+time.Duration(seat)*time.Second/2
			counts := reservation.Availability{Capacity: 1, Free: 1 - heldCount, Held: heldCount}
			countsRead.Counts = append(countsRead.Counts, counts)
			seatMap.Sections = append(seatMap.Sections,
				reservation.SectionMap{Availability: counts, States: []byte{byte(heldCount)}})
			chunk.Events = append(chunk.Events, history.Event{Seat: seat, Owner: 7, Status: reservation.StatusOK})
			chunk.Requests = append(chunk.Requests, history.Request{
				Operation: reservation.OperationHold, Ordinal: 1 + seat, Position: seat, EventCount: 1,
				Outcome: history.OutcomeAcknowledged, Sent: holdTime, Completed: holdTime,
			})
		}
		checker.AddSeatMap(SeatMapRead{Sent: sent, Completed: sent, SeatMap: seatMap})
		checker.AddShowCounts(countsRead)
		checker.AddChunk(chunk)
		result := checker.GetResult()
		if result.SeatMapCount != 1 || result.ShowReadCount != 1 || result.GetViolationCount() != test.violationCount {
			t.Errorf("a map and counts that %s give %+v, expected %d violations", name, result, test.violationCount)
		}
	}
}

func TestShowCountsCoverEachSeatOnce(t *testing.T) {
	for _, counts := range [][]reservation.Availability{
		nil, {{Capacity: 2, Free: 1}}, {{Capacity: 3, Free: 3}}, {{Capacity: 2, Free: 2, Blocked: 1}},
	} {
		checker := New(history.Shape{SeatCount: 2, SeatsPerShow: 2, SeatsPerSection: 2, ClientCount: 1, StreamCount: 1})
		checker.ExpectCachedReads()
		if checker.AddShowCounts(ShowCountsRead{Counts: counts}); checker.GetResult().GetViolationCount() != 1 {
			t.Errorf("the counts %+v of two free seats give %+v", counts, checker.GetResult())
		}
	}
}
