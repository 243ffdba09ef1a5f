package changefeed

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestDiscardedChangesAreNotServedAfterTheLimitRises(t *testing.T) {
	const agreedOp, lastOp = 10, 30
	for _, pageSize := range []int{1, 512, defaultPageSize} {
		for _, isRollback := range []bool{false, true} {
			t.Run(fmt.Sprintf("pageSize=%d,isRollback=%t", pageSize, isRollback), func(t *testing.T) {
				f := newFixture(t, 1, 1<<30)
				f.CommitPrepares(lastOp)
				f.Restart()
				f.OpenFeed()
				f.feed.pages.pageSize = pageSize
				f.feed.ProlongRecording()
				for _, prepare := range f.Prepares[:agreedOp] {
					f.ApplyPrepare(prepare)
				}
				f.feed.LimitChanges(&f.Prepares[agreedOp-1].PrepareHeader, 0)
				if pageSize == 1 { // This cache evicts the agreed ops, and some of the withheld ones.
					f.FlushChanges()
				}
				for _, prepare := range f.Prepares[agreedOp:] { // The diverged execution has no changes.
					f.feed.PublishChanges(&prepare.PrepareHeader, &recordedPrepare{header: prepare.PrepareHeader})
				}

				f.feed.DiscardWithheldChanges()
				if endOp := f.feed.emptyRanges.findEndOp(agreedOp+1, 0); endOp != agreedOp+1 {
					t.Errorf("the empty range ends at op %d, expected %d", endOp, agreedOp+1)
				}
				expectedOp := uint64(agreedOp + 1)
				for ; isRollback && expectedOp <= lastOp; expectedOp++ {
					f.ApplyPrepare(f.Prepares[expectedOp-1])
				}
				f.feed.LimitChanges(&f.Prepares[lastOp-1].PrepareHeader, 0)
				f.FlushChanges()
				if nextOp := f.feed.files.getNextOp(); nextOp != expectedOp {
					t.Errorf("the files end before op %d, expected %d", nextOp, expectedOp)
				}
				f.RequireStream(1)
			})
		}
	}
}

func TestCheckpointIsArchivedOnlyAfterAMajorityAgrees(t *testing.T) {
	f, oldestOp := newFixtureWithLateArchive(t)
	checkpointOp := oldestOp - 1
	for expectedCount, agreedOp := range []uint64{checkpointOp - 1, checkpointOp} {
		f.feed.LimitChanges(&f.Prepares[agreedOp-1].PrepareHeader, 0)
		f.feed.MaintainArchive()
		checkpoints, err := storage.ListArchivedCheckpoints(f.GetStore())
		require.NoError(t, err)
		if len(checkpoints) != expectedCount {
			t.Fatalf("agreedOp %d: the archive has %d checkpoints, expected %d", agreedOp, len(checkpoints),
				expectedCount)
		}
	}
}

func TestEmptyRangesOfADivergedExecutionSkipNoChange(t *testing.T) {
	const agreedOp, lastOp = 10, 30
	for _, isWithheld := range []bool{true, false} {
		f := newFixture(t, 1, 1<<30)
		requireNoSkip := func() {
			t.Helper()
			if endOp := f.feed.SkipEmptyOps(agreedOp+1, 0); endOp != agreedOp+1 {
				t.Errorf("isWithheld %t: a consumer skips to op %d, expected %d", isWithheld, endOp, agreedOp+1)
			}
		}
		f.CommitPrepares(lastOp)
		f.Restart()
		f.OpenFeed()
		f.feed.ProlongRecording()
		for _, prepare := range f.Prepares[:agreedOp] {
			f.ApplyPrepare(prepare)
		}
		for _, prepare := range f.Prepares[agreedOp:] { // The diverged execution has no changes.
			f.feed.PublishChanges(&prepare.PrepareHeader, &recordedPrepare{header: prepare.PrepareHeader})
		}
		if isWithheld {
			f.feed.LimitChanges(&f.Prepares[agreedOp-1].PrepareHeader, 0)
			requireNoSkip()
		} else {
			f.FlushChanges()
			f.feed.InvalidateChanges()
		}
		f.feed.Close()
		f.Restart()
		f.OpenFeed()
		requireNoSkip()
	}
}
