package archive

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// newFixtureWithCorruptBase prunes the store to the latest checkpoint, and corrupts the archived copy of that.
func newFixtureWithCorruptBase(t *testing.T) (f *catalogFixture, base *storage.Manifest) {
	f = newCatalogFixture(t)
	f.CommitPrepares(1)
	f.FlushChanges()
	store := f.Source.Storage
	base = f.WriteCheckpoint()
	require.NoError(t, store.ArchiveCheckpoint(t.Context(), base, f.GetStore(), 0))
	f.CommitPrepares(2)
	store.Log.FlushArchive()
	f.commitEdit(catalog.Edit{PruneLog: &catalog.PruneLog{FirstOp: base.Head.Op + 1}})
	listing, err := f.manager.list()
	require.NoError(t, err)
	marker := storage.StartMarker{HistoryID: store.GetHistoryID(), Op: base.Head.Op}
	require.NoError(t, marker.CreateFile(f.GetStore()))
	require.NoError(t, DeleteObjects(listing.objects.GetHistory(marker.HistoryID).FindObjectsBefore(marker.Op)))
	f.truncateObjects("*.checkpoint")
	_, err = f.manager.list()
	require.NoError(t, err)
	return f, base
}

// findOpsLostByRecycling lets the replica find and repair the damage, and then recycles the log up to its head.
func (f *catalogFixture) findOpsLostByRecycling() error {
	f.scrubStore()
	f.Feed.MaintainArchive()
	f.Source.Storage.Log.FlushArchive()
	if status := f.refillFromPeers(); len(status.MissingRanges) > 0 {
		f.t.Fatalf("the status is %+v, expected that the data directory can replay every op", status)
	}
	f.RecycleOp(f.State.Head.Op, true)
	if status := f.refillFromPeers(); len(status.MissingRanges) > 0 || status.DamagedObjectName != "" {
		return fmt.Errorf("the status is %+v, expected a whole store", status)
	}
	return nil
}

func TestCorruptBaseIsReplacedFromTheDataDirectory(t *testing.T) {
	f, base := newFixtureWithCorruptBase(t)
	require.NoError(t, f.findOpsLostByRecycling())
	f.restartReplica()
	f.requireWholeLog(base.Head.Op + 1)
}

// confirmAndRelease logs stateHash as that of base, and leaves the data directory only the states before and after it.
func (f *catalogFixture) confirmAndRelease(base *storage.Manifest, stateHash wire.Checksum) {
	confirmed := &system.Checkpoint{Op: base.Head.Op, StateHash: stateHash}
	f.CommitPrepare(f.LogSystemOp(system.Op{ConfirmCheckpoint: confirmed}))
	f.WriteCheckpoint()
	require.NoError(f.t, f.Source.Storage.Checkpoints.Release(base))
}

func TestLostBaseIsRebuiltFromTheLog(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		f, base := newFixtureWithCorruptBase(t)
		f.confirmAndRelease(base, base.StateHash)
		if isDeleted {
			require.NoError(t, f.GetStore().DeleteObject(f.Source.Storage.NameCheckpoint(base).GetName()))
		}
		require.NoError(t, f.findOpsLostByRecycling())
		f.restartReplica()
		f.requireWholeLog(base.Head.Op + 1)
	}
}

func TestRebuiltBaseNeedsTheConfirmedHash(t *testing.T) {
	f, base := newFixtureWithCorruptBase(t)
	f.confirmAndRelease(base, wire.Checksum{1})
	f.scrubStore()
	if err := f.manager.refiller.rebuildBase(0); err == nil || !strings.Contains(err.Error(), "state hash") {
		t.Fatalf("the error is %v, expected one about the state hash", err)
	}
	checkpoints, err := storage.ListArchivedCheckpoints(f.GetStore())
	if require.NoError(t, err); len(checkpoints) != 1 {
		t.Fatalf("the store has the checkpoints %v, expected only the corrupt one", checkpoints)
	}
}

// A log before wire.RulesVersion4 confirms no checkpoint.
func TestKnownBugUnconfirmedBaseIsNotRebuiltFromTheLog(t *testing.T) {
	f, base := newFixtureWithCorruptBase(t)
	f.WriteCheckpoint()
	require.NoError(t, f.Source.Storage.Checkpoints.Release(base))
	knownbug.ExpectFailure(t, f.findOpsLostByRecycling())
}
