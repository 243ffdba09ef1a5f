package changefeed

import "testing"

func TestCloseRemovesInvalidatedChanges(t *testing.T) {
	f := newFixture(t, 1, 1<<30)
	f.feed.ProlongRecording()
	f.commitPrepares(10)
	f.flushChanges()
	expectedOp := f.State.Head.Op + 1
	f.commitPrepares(10)
	f.restartAfterPowerLoss()
	f.flushChanges() // The writer stores a part of a long replay before its comparison.
	f.commitPrepares(10)
	f.feed.InvalidateChanges()
	f.feed.Close()

	f.restartAfterPowerLoss()
	if nextOp := f.feed.files.getNextOp(); nextOp != expectedOp {
		t.Fatalf("the files end before op %d, expected %d", nextOp, expectedOp)
	}
	f.requireStream(1)
}
