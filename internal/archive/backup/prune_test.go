package backup

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestPruneOfAFullVolumeWithoutABaseFreesSpace(t *testing.T) {
	options := createRestoreOptions(t)
	plan, err := PlanPrune(options.BackupPath, options.ArchiveDirectories[0])
	require.NoError(t, err)
	for index, store := range plan.history.Stores {
		plan.history.Stores[index] = fullStore{store}
	}
	require.ErrorIs(t, plan.DeleteFiles(), vfs.ErrNoSpace, "repeat")
	if listFiles(t, options)[0].FirstOp == 1 {
		t.Fatal("the prune has deleted no file")
	}
	pruneArchive(t, options)
	requireFirstChangedOp(t, options, 0, 21)
}

func TestPruneChangesOnlyTheDirectoriesOfReplicas(t *testing.T) {
	for _, subdirectory := range []string{".snapshots/1", "copy", "replica-0.old", "replica-0/.snapshot"} {
		options := createPrunableArchive(t)
		root, temporary, fileCount := options.ArchiveDirectories[0], t.TempDir(), len(listFiles(t, options))
		snapshot := filepath.Join(root, subdirectory)
		require.NoError(t, errors.Join(os.CopyFS(temporary, os.DirFS(root)), os.CopyFS(snapshot, os.DirFS(temporary))))
		expectedPaths := findPaths(t, snapshot, "*")
		pruneArchive(t, options)
		if paths := findPaths(t, snapshot, "*"); !slices.Equal(paths, expectedPaths) {
			t.Errorf("%s has the files %v, expected %v", subdirectory, paths, expectedPaths)
		}
		if len(findPaths(t, root, "*.archive")) == fileCount {
			t.Errorf("the prune beside %s has deleted no file", subdirectory)
		}
	}
}

func TestListingSkipsAHiddenSubdirectory(t *testing.T) {
	options := createRestoreOptions(t)
	root := options.ArchiveDirectories[0]
	snapshot := filepath.Join(root, ".snapshot")
	require.NoError(t, os.Rename(filepath.Join(root, "replica-0"), snapshot))
	_, err := restoreNewCluster(t, options)
	require.ErrorText(t, err, "has no archive file")
	options.ArchiveDirectories = []string{snapshot}
	_, err = restoreNewCluster(t, options)
	require.NoError(t, err)
}

func TestPruneDeletesNothingBeforeItsCommit(t *testing.T) {
	for _, isVolumeFull := range []bool{false, true} {
		options := createRestoreOptions(t)
		root := options.ArchiveDirectories[0]
		expectedPaths := findPaths(t, root, "*.archive")
		plan, err := PlanPrune(options.BackupPath, root)
		require.NoError(t, err)
		for index, store := range plan.history.Stores {
			if isVolumeFull {
				plan.history.Stores[index] = fullStore{store}
			}
		}
		plan.commitStart = func(uint64) error { return os.ErrDeadlineExceeded }
		require.ErrorIs(t, plan.DeleteFiles(), os.ErrDeadlineExceeded, "")
		if paths := findPaths(t, root, "*.archive"); !slices.Equal(paths, expectedPaths) {
			t.Errorf("the archive has the files %v, expected %v", paths, expectedPaths)
		}
		requireFirstChangedOp(t, options, 0, 1)
	}
}

func TestPruneRefusesTheBackupOfAnAbandonedBranch(t *testing.T) {
	options := createRestoreOptions(t) // The checkpoint is at op 20.
	plan, err := PlanPrune(options.BackupPath, options.ArchiveDirectories[0])
	require.NoError(t, err)
	store := catalog.Store{Location: catalog.Location{URL: plan.history.Stores[0].String()}}
	recorded, presentID := &catalog.Catalog{Stores: []catalog.Store{store}}, wire.HistoryID{2}
	require.ErrorText(t, plan.checkCatalog(presentID, recorded), "does not record")
	recorded.Histories = []catalog.History{{ID: plan.history.ID, LastOp: 20}}
	require.ErrorText(t, plan.checkCatalog(presentID, recorded), "--earlier-history")
	plan.AllowsEarlierHistory = true
	require.NoError(t, plan.checkCatalog(presentID, recorded))
	recorded.Stores[0].ID = catalog.StoreID{1}
	require.ErrorText(t, plan.checkCatalog(presentID, recorded), "the identity of no archive")
	recorded.Histories[0].LastOp = 19
	require.ErrorText(t, plan.checkCatalog(presentID, recorded), "has abandoned")
	recorded.FirstOp = 21
	require.ErrorText(t, plan.checkCatalog(presentID, recorded), "the identity of no archive")
	recorded.Stores[0].ID = catalog.StoreID{}
	require.NoError(t, plan.checkCatalog(presentID, recorded))
}

// deletionRecorder collects the deleted names, so that a test can repeat the deletions as a delayed request does.
type deletionRecorder struct {
	objectstore.Store
	deleted *[]archive.Object
}

func (s deletionRecorder) DeleteObject(name string) error {
	*s.deleted = append(*s.deleted, archive.Object{Store: s.Store, Name: name})
	return s.Store.DeleteObject(name)
}

func TestDelayedDeletionsOfAPruneKeepItsBase(t *testing.T) {
	options := createPrunableArchive(t)
	root := options.ArchiveDirectories[0]
	for range 2 { // The second prune replaces a corrupt base.
		plan, err := PlanPrune(options.BackupPath, root)
		require.NoError(t, err)
		var deleted []archive.Object
		plan.history.Stores[0] = deletionRecorder{plan.history.Stores[0], &deleted}
		require.NoError(t, plan.archiveCheckpoint())
		require.NoError(t, archive.DeleteObjects(deleted))
		paths := findPaths(t, root, "*-00000000000000000060-*.checkpoint")
		if report, err := VerifyPath(root); err != nil || len(report.Problems) > 0 || len(paths) != 1 {
			t.Fatalf("verification returned %+v and error %v, with the bases %q", report, err, paths)
		}
		require.NoError(t, os.Truncate(paths[0], 100))
	}
}

func TestPruneOfAnAbandonedBranchCommitsNoLaterFirstOp(t *testing.T) {
	options := createRestoreOptions(t) // The checkpoint is at op 20.
	plan, err := PlanPrune(options.BackupPath, options.ArchiveDirectories[0])
	require.NoError(t, err)
	recorded := &catalog.Catalog{FirstOp: 7, Histories: []catalog.History{{ID: plan.history.ID, LastOp: 5}}}
	if firstOp := plan.limitFirstOp(21, recorded); firstOp > recorded.FirstOp {
		t.Errorf("the prune commits the first op %d, expected at most %d", firstOp, recorded.FirstOp)
	}
}
