package changefeed

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestRestartRecordsWithheldChangesAgain(t *testing.T) {
	const checkpointOp, agreedOp = 5, 10
	f := newFixture(t, 1, 1<<30)
	requireStoredUntil := func(lastOp uint64) {
		t.Helper()
		if nextOp := f.feed.files.getNextOp(); nextOp != lastOp+1 {
			t.Fatalf("the files end before op %d, expected %d", nextOp, lastOp+1)
		}
	}
	f.feed.ProlongRecording()
	f.CommitPrepares(20)
	f.feed.LimitChanges(&f.Prepares[0].PrepareHeader, 0)
	f.feed.Maintain()
	requireStoredUntil(1)
	f.feed.LimitChanges(&f.Prepares[checkpointOp-1].PrepareHeader, 0)
	require.NoError(t, f.feed.FlushChanges())
	requireStoredUntil(checkpointOp)
	f.feed.LimitChanges(&f.Prepares[agreedOp-1].PrepareHeader, 0)
	f.feed.Close()

	f.RestartAfterPowerLoss()
	requireStoredUntil(agreedOp)
	f.RequireStream(1)
}
