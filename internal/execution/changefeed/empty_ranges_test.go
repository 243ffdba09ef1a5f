package changefeed

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// checkSkips compares SkipEmptyOps with changeCounts, which is indexed by op. It returns the number of
// recycled ops after whose changes a consumer can resume.
func (f *fixture) checkSkips(changeCounts []uint64) (resumableCount int) {
	oldestOp, nextChangeOp := f.feed.GetOldestOp(), uint64(len(changeCounts))
	for op := nextChangeOp - 1; op > 0; op-- {
		count := changeCounts[op]
		isResumable := op < oldestOp && nextChangeOp >= oldestOp
		if endOp := f.feed.SkipEmptyOps(op, count); endOp > nextChangeOp || isResumable && endOp < oldestOp {
			f.t.Fatalf("op %d skips to %d; the oldest op is %d, the next change in %d", op, endOp, oldestOp,
				nextChangeOp)
		}
		if isResumable {
			resumableCount++
		}
		if count == 0 {
			continue
		}
		if endOp := f.feed.SkipEmptyOps(op, count-1); endOp != op {
			f.t.Fatalf("the last change of op %d is skipped, up to op %d", op, endOp)
		}
		nextChangeOp = op
	}
	return resumableCount
}

func TestRecycledOffsetIsLostOnlyIfALaterChangeIsRecycled(t *testing.T) {
	for seed := range uint64(4) {
		f, random := newFixture(t, seed, 256<<10), rand.New(rand.NewPCG(seed, 0))
		f.feed.RegisterConsumer()
		changeCounts, resumableCount := []uint64{0}, 0
		for range 60 {
			for phase, opCount := range []int{random.IntN(30), random.IntN(100)} {
				f.HasOnlyLookups = phase == 1
				for range opCount {
					f.CommitPrepares(1)
					changeCounts = append(changeCounts, uint64(f.LastChanges.GetCount()))
				}
			}
			f.FlushAndCheckpoint()
			f.Now = f.Now.Add(emptyRangeStoreInterval)
			f.feed.RegisterConsumer()
			f.feed.Maintain()
			if random.IntN(2) == 0 {
				f.RestartAfterPowerLoss()
			}
			resumableCount += f.checkSkips(changeCounts)
		}
		if rangeCount := len(f.feed.emptyRanges.ranges); resumableCount == 0 || rangeCount > 50 {
			t.Errorf("seed %d: %d resumable ops and %d ranges, expected some and at most 50", seed, resumableCount,
				rangeCount)
		}
	}
}

func TestOpsWithoutChangesDoNotStopTheRecording(t *testing.T) {
	f := newFixture(t, 1, 256<<10)
	f.HasOnlyLookups = true
	f.feed.RegisterConsumer()
	f.CommitPrepares(2000)
	f.Now = f.Now.Add(time.Hour)
	f.feed.Maintain()
	f.CommitPrepares(1)
	if endOp := f.feed.SkipEmptyOps(2, 0); endOp != 2002 {
		t.Errorf("op 2 skips to %d, expected 2002", endOp)
	}
}

func TestRangeStartsAtAChangeBeforeTheRecording(t *testing.T) {
	f := newFixture(t, 1, 256<<10)
	f.HasOnlyLookups = true
	f.CommitPrepares(1)
	changeCount := uint64(f.LastChanges.GetCount())
	f.CommitPrepares(4)
	f.feed.RegisterConsumer()
	f.CommitPrepares(5)
	f.RequireStream(1)
	f.CommitPrepares(5)
	after, before := f.feed.SkipEmptyOps(1, changeCount), f.feed.SkipEmptyOps(1, changeCount-1)
	if after != 16 || before != 1 {
		t.Errorf("op 1 skips to %d after its last change and to %d before, expected 16 and 1", after, before)
	}
}

func TestCorruptEmptyRangesAreIgnored(t *testing.T) {
	f := newFixture(t, 1, 256<<10)
	require.NoError(t, f.feed.emptyRangeFile.store([]emptyRange{{FirstOp: 1, EndOp: 5}}, 0))
	content, err := vfs.ReadFile(f.FileSystem, emptyRangeFileName, nil)
	require.NoError(t, err)
	for replacement, expectedOp := range map[string]uint64{":5}": 5, ":9}": 1} {
		changed := bytes.Replace(content, []byte(":5}"), []byte(replacement), 1)
		require.NoError(t, storage.ReplaceFile(f.FileSystem, emptyRangeFileName, changed))
		f.OpenFeed()
		if endOp := f.feed.SkipEmptyOps(1, 0); endOp != expectedOp {
			t.Errorf("with %s, op 1 skips to %d, expected %d", replacement, endOp, expectedOp)
		}
	}
}

// A checkpoint lets the log recycle the ops from which a replay has derived the range.
func TestRangeSurvivesAPowerLossJustAfterACheckpoint(t *testing.T) {
	f := newFixture(t, 1, 256<<10)
	f.HasOnlyLookups = true
	f.CommitPrepares(5)
	f.feed.RegisterConsumer()
	f.CommitPrepares(5)
	f.feed.Maintain()
	f.RequireStream(1)
	f.CommitPrepares(2000)
	f.FlushAndCheckpoint()
	f.feed.Maintain()
	f.RestartAfterPowerLoss()
	if endOp := f.feed.SkipEmptyOps(2, 0); endOp != 2011 {
		t.Errorf("op 2 skips to %d, expected 2011", endOp)
	}
}

// The log also recycles ops between two checkpoints.
func TestRangeSurvivesAPowerLossJustAfterAReplay(t *testing.T) {
	f := newFixture(t, 1, 256<<10)
	f.HasOnlyLookups = true
	f.CommitPrepares(5)
	f.feed.RegisterConsumer()
	f.CommitPrepares(5)
	f.FlushAndCheckpoint()
	f.RequireStream(1)
	f.RestartAfterPowerLoss()
	if endOp := f.feed.SkipEmptyOps(2, 0); endOp != 11 {
		t.Errorf("op 2 skips to %d, expected 11", endOp)
	}
}
