package changefeed

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// A packlog.ChangeRecorder may return scratch memory of its store, which the end of a replay unmaps.
func TestCursorKeepsNoRecordsOfAClosedReplay(t *testing.T) {
	f := newFixture(t, 1, 1<<30)
	f.CommitPrepares(20)
	cursor, err := f.feed.OpenCursor("1", "")
	require.NoError(t, err)
	defer cursor.Close()
	_, _, err = cursor.Read()
	require.NoError(t, err)
	if cursor.replayer == nil || cap(cursor.changes.Records) == 0 {
		t.Fatal("the cursor has no replayed records, expected a replay")
	}
	cursor.stopReplay()
	if capacity := cap(cursor.changes.Records); capacity != 0 {
		t.Fatalf("the cursor keeps %d bytes of the closed state machine, expected 0", capacity)
	}
}
