package changefeed

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// loseOpsAfter restarts the replica with a log that ends at commonOp. Later prepares differ from the lost ones.
func (f *fixture) loseOpsAfter(commonOp uint64) {
	require.NoError(f.t, f.Source.Storage.Log.Append(f.Prepares[commonOp-1:commonOp]))
	f.Prepares, f.Expected = f.Prepares[:commonOp], f.Expected[:commonOp]
	f.CompleteHeader = func(header *wire.PrepareHeader) { header.Timestamp += int64(time.Millisecond) }
	var err error
	f.Reference, err = replay.NewState(f.Source.Application, f.Cluster.Limits)
	require.NoError(f.t, err)
	f.t.Cleanup(f.Reference.Close)
	for _, prepare := range f.Prepares {
		require.NoError(f.t, f.Reference.Apply(prepare))
	}
	f.Reference.Executor.SetChangeRecording(true)
	f.RestartAfterPowerLoss()
}

// enterFork writes the metadata of a fork after commonOp. Version 0.5 does that without callsFeed.
func (f *fixture) enterFork(commonOp uint64, callsFeed bool) {
	parentID := f.Source.Storage.GetHistoryID()
	metadata := storage.Metadata{WasVerified: true, HistoryID: wire.NewForkHistoryID(commonOp<<20, parentID, 0)}
	common := f.Prepares[commonOp-1].GetPosition()
	metadata.ForkRecord.AddFork(wire.Fork{ParentID: parentID, Head: common, Common: common})
	if callsFeed {
		require.NoError(f.t, f.feed.BeginHistory(metadata.HistoryID, commonOp))
	}
	require.NoError(f.t, f.Source.Storage.WriteMetadata(metadata))
}

// recordPrepares ends with ops without a change, and stores everything.
func (f *fixture) recordPrepares(count int) {
	for index := range count {
		f.HasOnlyLookups = index >= count-3
		if f.CommitPrepares(1); index%5 == 0 || index == count-1 {
			f.FlushChanges()
		}
	}
	f.HasOnlyLookups = false
}

func (f *fixture) requireWholeFeed() {
	f.t.Helper()
	for op := uint64(1); op <= uint64(len(f.Expected)); op++ {
		f.RequireStream(op)
		for skipped := op; skipped < f.feed.SkipEmptyOps(op, 0); skipped++ {
			if skipped > uint64(len(f.Expected)) || countChanges(f.Expected[skipped-1]) > 0 {
				f.t.Fatalf("a consumer at op %d skips op %d, which is not known to be empty", op, skipped)
			}
		}
	}
}

func TestForkRemovesOnlyTheRecordingOfLostOps(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			f, random := newFixture(t, seed, 4<<20), rand.New(rand.NewPCG(seed, 0))
			f.feed.RegisterConsumer()
			f.recordPrepares(40)
			commonOp := 1 + random.Uint64N(39)
			f.loseOpsAfter(commonOp)
			f.enterFork(commonOp, true)
			if seed%3 == 1 {
				f.RestartAfterPowerLoss()
			}
			if firstOp, nextOp := f.feed.files.getLastRun(); firstOp != 1 || nextOp != commonOp+1 {
				t.Fatalf("the files have ops %d to %d, expected 1 to %d", firstOp, nextOp-1, commonOp)
			}
			f.requireWholeFeed()
			f.CommitPrepares(45)
			if seed%3 == 2 {
				f.RestartAfterPowerLoss()
			}
			f.requireWholeFeed()
		})
	}
}

func TestUpgradeRemovesTheRecordingOfAReplacedHistory(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			f, random := newFixture(t, seed, 4<<20), rand.New(rand.NewPCG(seed, 0))
			f.feed.RegisterConsumer()
			f.recordPrepares(40)
			commonOp := 1 + random.Uint64N(39)
			f.loseOpsAfter(commonOp)
			f.enterFork(commonOp, false)
			f.recordPrepares(1 + random.IntN(60))
			f.RestartAfterPowerLoss()
			f.requireWholeFeed()
			for _, op := range []uint64{commonOp, uint64(len(f.Expected))} {
				if found, _ := f.feed.readRecorded(op, new([]byte)); len(found.data) == 0 {
					t.Errorf("op %d is not recorded any more", op)
				}
			}
			f.CommitPrepares(45)
			f.requireWholeFeed()
		})
	}
}

// The log no longer has the ops that follow the fork, so only the first start cannot check their recording.
func TestRecordingOfAForkIsCheckedOnce(t *testing.T) {
	for _, callsFeed := range []bool{false, true} {
		f := newFixture(t, 1, 1<<20)
		f.feed.RegisterConsumer()
		f.recordPrepares(5)
		f.enterFork(5, callsFeed)
		f.recordPrepares(5)
		f.FlushAndCheckpoint()
		require.NoError(t, f.Source.Storage.Log.Reset(f.State.Head))
		names := f.listChangeFiles()
		f.RestartAfterPowerLoss()
		found, _ := f.feed.readRecorded(8, new([]byte))
		if isKept := len(found.data) > 0 && slices.Equal(names, f.listChangeFiles()); isKept != callsFeed {
			t.Errorf("callsFeed %t: isKept is %t", callsFeed, isKept)
		}
	}
}

func countChanges(blocks []byte) (changeCount int) {
	for len(blocks) > 0 {
		header, _ := changestream.ParseHeader(blocks)
		changeCount, blocks = changeCount+header.ChangeCount, blocks[header.Size:]
	}
	return changeCount
}
