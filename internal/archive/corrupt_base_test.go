package archive

import (
	"fmt"
	"testing"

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

// The data directory could compute that state from an earlier checkpoint and the pruned ops of its log.
func TestKnownBugCorruptBaseIsNotRebuiltFromTheLog(t *testing.T) {
	f, base := newFixtureWithCorruptBase(t)
	f.WriteCheckpoint()
	require.NoError(t, f.Source.Storage.Checkpoints.Release(base))
	knownbug.ExpectFailure(t, f.findOpsLostByRecycling())
}
