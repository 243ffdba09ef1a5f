package changefeed

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestLogThatKeepsUnarchivedOpsKeepsItsOldestBase(t *testing.T) {
	f := newFixture(t, 1, 2<<20)
	for f.Source.Storage.Log.GetOldestOp() == 1 {
		f.CommitCheckpoints(1)
	}
	oldestOp := f.feed.GetOldestOp()
	f.RetentionBytes = 4 << 10
	f.ReopenKeepingUnarchivedOps()
	f.CommitCheckpoints(5)
	f.RequireStream(oldestOp)
}

func TestLostLogFileReleasesNoBaseBeforeItsRefill(t *testing.T) {
	for lostIndex := range 3 {
		f := newFixture(t, 1, 2<<20)
		f.CommitCheckpoints(1)
		require.NoError(t, f.Source.Storage.Log.Reset(f.State.Head))
		f.ReopenKeepingUnarchivedOps()
		firstOp := f.State.Head.Op + 1
		f.CommitCheckpoints(20)
		lostName := f.findLogFileName(f.Prepares[firstOp+uint64(50*lostIndex)])
		require.NoError(t, errors.Join(f.Source.Storage.Close(), f.FileSystem.Remove(lostName)))
		f.ReopenKeepingUnarchivedOps()
		f.feed.Maintain()
		f.CommitCheckpoints(2)
		log := f.Source.Storage.Log
		for require.NoError(t, log.RepairRecords(f.Prepares)); log.GetRefillOp() > 0; {
			require.NoError(t, log.RepairRecords(f.Prepares[log.GetRefillOp()-1:]))
		}
		f.RequireStream(firstOp)
	}
}

func (f *fixture) findLogFileName(prepare *wire.Prepare) string {
	names, err := f.FileSystem.List()
	require.NoError(f.t, err)
	return names[slices.IndexFunc(names, func(name string) bool {
		return strings.HasPrefix(name, "log-") && bytes.Contains(f.FileSystem.GetContent(name), prepare.Bytes)
	})]
}

func TestLogBeyondItsRetentionGetsRecentBases(t *testing.T) {
	f := newFixture(t, 1, 1<<30)
	for range 2*maxBaseCount + 1 {
		f.CommitCheckpoints(1)
		require.NoError(t, f.Source.Storage.Checkpoints.RetainLatest())
	}
	f.CommitCheckpoints(1)
	f.feed.budget.totalBytes.Store(1) // Makes the next base due.
	require.NoError(t, f.feed.bases.retainLatestIfDue())
	checkpoints := f.Source.Storage.Checkpoints
	if retained := checkpoints.GetRetained(); len(retained) != 2*maxBaseCount+1 ||
		retained[len(retained)-1] != checkpoints.GetLatest() {
		t.Errorf("%d checkpoints are retained, expected that the latest has replaced another", len(retained))
	}
}

func TestCheckpointIsRefusedIfTheOnlyBaseCannotBeRetained(t *testing.T) {
	f := newFixture(t, 1, 2<<20)
	f.CommitCheckpoints(1)
	require.NoError(t, f.Source.Storage.Log.Reset(f.State.Head)) // As after a restore.
	f.ReopenKeepingUnarchivedOps()
	f.CommitPrepares(10)
	f.FileSystem.SetCapacity(1)
	if err := f.feed.FlushChanges(); !errors.Is(err, vfs.ErrNoSpace) {
		t.Fatalf("the error is %v, expected %v", err, vfs.ErrNoSpace)
	}
	f.FileSystem.SetCapacity(0)
	f.CommitCheckpoints(2)
	f.RequireStream(11)
}

func TestConsumerUsesNoRetentionOfALogThatKeepsEveryOp(t *testing.T) {
	f := newFixture(t, 1, 4<<10)
	f.ReopenKeepingUnarchivedOps()
	f.CommitCheckpoints(1)
	require.NoError(t, f.feed.ReportConsumer("", "billing", 1))
	f.CommitCheckpoints(5)
	f.ReopenKeepingUnarchivedOps()
	if consumer := f.feed.GetStatus().Consumers[0]; consumer.RetentionUsedPercent != 0 || consumer.LagOpCount == 0 {
		t.Errorf("the status is %+v, expected a lag and RetentionUsedPercent 0", consumer)
	}
	f.RequireStream(1)
}
