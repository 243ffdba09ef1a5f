package historyheader

import (
	"net/http"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestTrackerNeverReturnsToAReplacedHistory(t *testing.T) {
	firstID, restoredID := wire.NewBootstrapHistoryID(1<<20, 4), wire.NewBootstrapHistoryID(2<<20, 4)
	forkID := wire.NewForkHistoryID(3<<20, firstID, 0)
	tracker := Tracker{OnChange: func(_, _ [16]byte) {}}
	for index, step := range []struct {
		id, expectedID wire.HistoryID
		isAccepted     bool
	}{
		{wire.HistoryID{}, wire.HistoryID{}, true},
		{firstID, firstID, true},
		{wire.HistoryID{}, firstID, true},
		{forkID, forkID, true},
		{firstID, forkID, false},
		{wire.HistoryID{}, forkID, false},
		{restoredID, restoredID, false},
		{firstID, restoredID, false},
		{forkID, forkID, false}, // It has not replaced restoredID.
		{restoredID, restoredID, false},
	} {
		response := &http.Response{StatusCode: http.StatusOK, Header: http.Header{}}
		if !step.id.IsZero() {
			response.Header.Set(Name, FormatValue(step.id))
		}
		err := tracker.CheckResponse(response)
		tracker.AdoptHistory(err)
		if (err == nil) != step.isAccepted || IsRefusal(err) || tracker.current != step.expectedID {
			t.Fatalf("step %d has error %v and history %s, expected %+v", index, err, tracker.current, step)
		}
	}
}
