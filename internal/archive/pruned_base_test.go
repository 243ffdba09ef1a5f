package archive

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestPrunedBaseIsNotArchivedAgain(t *testing.T) {
	f, _ := newFixtureWithLateArchive(t)
	store := f.Source.Storage
	store.Log.FlushArchive()
	startOp := store.Checkpoints.GetLatest().Head.Op
	require.NoError(t, storage.StartMarker{HistoryID: store.GetHistoryID(), Op: startOp}.CreateFile(f.GetStore()))
	f.CommitCheckpoints(1)
	f.Feed.MaintainArchive()
	checkpoints, err := storage.ListArchivedCheckpoints(f.GetStore())
	if err != nil || len(checkpoints) == 0 || checkpoints[0].Op < startOp {
		t.Fatalf("the archive has checkpoints %v and error %v, expected some from op %d on", checkpoints, err, startOp)
	}
}

func TestStoreWithoutTheMarkerOfALoggedPruneGetsIt(t *testing.T) {
	for _, keepsFirstOp := range []bool{false, true} { // A store that has missed the prune keeps its first files.
		f := newCatalogFixture(t)
		op, historyID := f.pruneFiles(), f.Source.Storage.GetHistoryID()
		marker := storage.StartMarker{HistoryID: historyID, Op: op}
		require.NoError(t, f.Archive.Remove(marker.GetName()))
		if first := f.Prepares[:1]; keepsFirstOp {
			file := storage.NewArchiveFile(historyID, first)
			require.NoError(t, file.Upload(f.GetStore(), storage.ArchiveOrigin{}, first, nil))
		}
		hasMarker := func() bool {
			names, err := f.Archive.List()
			require.NoError(t, err)
			return slices.Contains(names, marker.GetName())
		}
		if f.commitDueEdits(); hasMarker() {
			t.Fatal("the store has a marker, although the catalog has no prune")
		}
		if f.commitEdit(catalog.Edit{PruneLog: &catalog.PruneLog{FirstOp: op + 1}}); !hasMarker() {
			t.Fatalf("with keepsFirstOp=%t the store lacks %s", keepsFirstOp, marker.GetName())
		}
	}
}
