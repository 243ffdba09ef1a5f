package changefeed

import "testing"

func TestCloseRemovesInvalidatedChanges(t *testing.T) {
	f := newFixture(t, 1, 1<<30)
	f.feed.ProlongRecording()
	f.CommitPrepares(10)
	f.FlushChanges()
	expectedOp := f.State.Head.Op + 1
	f.CommitPrepares(10)
	f.RestartAfterPowerLoss()
	f.FlushChanges() // The writer stores a part of a long replay before its comparison.
	f.CommitPrepares(10)
	f.feed.InvalidateChanges()
	f.feed.Close()

	f.RestartAfterPowerLoss()
	if nextOp := f.feed.files.getNextOp(); nextOp != expectedOp {
		t.Fatalf("the files end before op %d, expected %d", nextOp, expectedOp)
	}
	f.RequireStream(1)
}
