package archive

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

// catalogFixture stands in for the log of the catalog's edits.
type catalogFixture struct {
	*fixture
	catalog catalog.Catalog
	// currentArchive is fixture.archive.
	currentArchive *struct{ vfs.FileSystem }
}

// newCatalogFixture returns a replica whose first ops are only in its archive.
func newCatalogFixture(t *testing.T) *catalogFixture {
	archive := &struct{ vfs.FileSystem }{vfs.NewArchiveFileSystem(t.TempDir())}
	f := &catalogFixture{fixture: newArchivingFixture(t, 1, 64<<10, archive), currentArchive: archive}
	f.commitDueEdits()
	f.RecycleOp(1, true)
	return f
}

func (f *catalogFixture) commitEdit(edit catalog.Edit) {
	require.NoError(f.t, f.catalog.Apply(edit, f.State.Head.Op+1))
	f.commitDueEdits()
}

func (f *catalogFixture) commitDueEdits() {
	f.Source.Storage.Log.SetCatalog(new(f.catalog), true)
	f.Source.Storage.Log.FlushArchive()
	f.Now = f.Now.Add(idleListingInterval)
	f.Feed.MaintainArchive()
	edit, err := f.manager.FindDueEdit()
	if require.NoError(f.t, err); edit != nil {
		f.commitEdit(*edit)
	}
}

func (f *catalogFixture) restartReplica() {
	f.RestartAfterPowerLoss()
	f.commitDueEdits()
}

// moveArchive continues until the log has no op of the directory at earlierPath.
func (f *catalogFixture) moveArchive(path string) (earlierPath string) {
	earlierPath = f.Archive.String()
	f.currentArchive.FileSystem = vfs.NewArchiveFileSystem(path)
	f.restartReplica()
	f.RecycleOp(f.State.Head.Op+20, true)
	return earlierPath
}

func (f *catalogFixture) requireWholeLog(firstOp uint64) {
	f.t.Helper()
	actual, err := f.ReadToEnd(changestream.FromOldest)
	require.NoError(f.t, err)
	status, oldest := f.Feed.GetStatus(), f.DescribeOldest()
	if !bytes.Equal(actual, bytes.Join(f.Expected[firstOp-1:], nil)) || oldest.OldestOp != firstOp ||
		len(oldest.EarlierRanges)+len(status.MissingRanges) > 0 || status.Error+status.CatalogError != "" {
		f.t.Fatalf("the statuses are %+v and %+v, expected all changes from op %d", oldest, status, firstOp)
	}
}

// requireFirstOpsAreMissing returns the range that the status reports.
func (f *catalogFixture) requireFirstOpsAreMissing() catalog.OpRange {
	f.t.Helper()
	_, err := f.ReadToEnd(changestream.FromOldest)
	require.ErrorIs(f.t, err, storage.ErrNotRetained, "op 1 ")
	missing, earlier := f.Feed.GetStatus().MissingRanges, f.DescribeOldest().EarlierRanges
	if len(missing) != 1 || missing[0].FirstOp != 1 || !slices.Equal(earlier, [][2]uint64{{1, missing[0].LastOp}}) {
		f.t.Fatalf("the missing ranges are %v and the earlier ones %v, expected one from op 1", missing, earlier)
	}
	return missing[0]
}

func (f *catalogFixture) acceptLossOfFirstOps() {
	f.t.Helper()
	missing := f.requireFirstOpsAreMissing()
	f.commitEdit(catalog.Edit{RecordGap: &catalog.RecordGap{OpRange: missing}})
	f.requireWholeLog(missing.LastOp + 1)
}

func TestFeedReadsEachArchiveOfTheCatalog(t *testing.T) {
	f := newCatalogFixture(t)
	firstPath := f.moveArchive(t.TempDir())
	f.restartReplica()
	f.requireWholeLog(1)
	f.moveArchive(firstPath)
	f.restartReplica()
	f.requireWholeLog(1)
}

func TestUnavailableEarlierArchiveFailsTheStreamUntilItReturnsOrIsGivenUp(t *testing.T) {
	for name, replaceDirectory := range map[string]func(path string) error{
		"missing":     func(string) error { return nil },
		"mount point": func(path string) error { return os.Mkdir(path, 0o700) },
		"unreadable":  func(path string) error { return os.Symlink(path, path) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newCatalogFixture(t)
			earlierPath, unmountedPath := f.moveArchive(t.TempDir()), t.TempDir()+"/unmounted"
			unmountEarlier := func() {
				require.NoError(t, errors.Join(os.Rename(earlierPath, unmountedPath), replaceDirectory(earlierPath)))
				f.restartReplica()
				_, err := f.ReadToEnd(changestream.FromOldest)
				if require.ErrorText(t, err, earlierPath); errors.Is(err, storage.ErrNotRetained) {
					t.Fatalf("error %v makes a consumer discard its offset", err)
				}
			}
			unmountEarlier()
			require.NoError(t, errors.Join(os.RemoveAll(earlierPath), os.Rename(unmountedPath, earlierPath)))
			f.commitDueEdits()
			f.requireWholeLog(1)
			unmountEarlier()
			f.commitEdit(catalog.Edit{RemoveStores: &catalog.RemoveStores{Stores: f.catalog.Stores[:1]}})
			f.acceptLossOfFirstOps()
		})
	}
}

func TestEarlierArchiveMayBeDeletedAfterItsFilesAreMoved(t *testing.T) {
	f := newCatalogFixture(t)
	earlierPath := f.moveArchive(t.TempDir())
	files, err := storage.ListArchive(objectstore.NewDirectory(vfs.NewArchiveFileSystem(earlierPath)))
	require.NoError(t, err)
	for _, file := range files {
		require.NoError(t, os.Rename(filepath.Join(earlierPath, file.GetName()),
			filepath.Join(f.Archive.String(), file.GetName())))
	}
	require.NoError(t, os.RemoveAll(earlierPath))
	f.restartReplica()
	f.requireWholeLog(1)
}

func TestDeletedArchiveFileIsAnErrorUntilItsLossIsAccepted(t *testing.T) {
	f := newCatalogFixture(t)
	f.RecycleOp(f.State.Head.Op, true)
	files, err := storage.ListArchive(f.GetStore())
	require.NoError(t, errors.Join(err, f.Archive.Remove(files[0].GetName())))
	f.commitDueEdits()
	f.acceptLossOfFirstOps()
}

func TestCorruptArchiveFileIsMissingUntilItIsReplaced(t *testing.T) {
	f := newCatalogFixture(t)
	f.RecycleOp(f.State.Head.Op, true)
	files, err := storage.ListArchive(f.GetStore())
	require.NoError(t, err)
	path := filepath.Join(f.Archive.String(), files[0].GetName())
	content, err := os.ReadFile(path)
	require.NoError(t, errors.Join(err, os.Truncate(path, 0)))
	_, err = f.ReadToEnd(changestream.FromOldest)
	require.ErrorIs(t, err, storage.ErrNotRetained, "op 1 ")
	f.commitDueEdits()
	if missing := f.Feed.GetStatus().MissingRanges; len(missing) != 1 || missing[0].FirstOp != 1 ||
		missing[0].LastOp < files[0].LastOp {
		t.Fatalf("the missing ranges are %v, expected at least %s", missing, files[0].GetOps())
	}
	require.NoError(t, os.WriteFile(path, content, 0o600))
	if f.commitDueEdits(); len(f.Feed.GetStatus().MissingRanges) > 0 {
		t.Fatalf("the status is %+v after the file was replaced", f.Feed.GetStatus())
	}
	f.requireWholeLog(1)
}

func TestRemovedStoreIsNotAddedAgainBeforeTheNextArchivePass(t *testing.T) {
	f := newCatalogFixture(t)
	require.NoError(t, os.RemoveAll(f.Archive.String()))
	require.NoError(t, os.Mkdir(f.Archive.String(), 0o700))
	f.Source.Storage.Log.SetCatalog(&catalog.Catalog{}, true)
	edit, err := f.manager.FindDueEdit()
	if require.NoError(t, err); edit != nil {
		t.Fatalf("the replica proposes %+v, although its directory has no ID", edit.AddStore)
	}
}

// pruneFiles deletes the files before a new checkpoint, whose op it returns, and logs nothing.
func (f *catalogFixture) pruneFiles() uint64 {
	f.CommitPrepares(1)
	f.FlushChanges()
	store, op := f.Source.Storage, f.State.Head.Op
	require.NoError(f.t, store.ArchiveCheckpoint(f.t.Context(), f.WriteCheckpoint(), f.GetStore(), 0))
	f.RecycleOp(op+20, true)
	require.NoError(f.t, storage.StartMarker{HistoryID: store.GetHistoryID(), Op: op}.CreateFile(f.GetStore()))
	names, err := f.Archive.List()
	require.NoError(f.t, err)
	for _, name := range names {
		file, isLog := storage.ParseArchiveName(name)
		base, isBase := storage.ParseArchivedCheckpointName(name)
		if isLog && file.LastOp < op || isBase && base.Op < op {
			require.NoError(f.t, f.Archive.Remove(name))
		}
	}
	return op
}

func TestPruneThatTheLogLacksIsAnErrorUntilTheFirstOpIsSet(t *testing.T) {
	f := newCatalogFixture(t)
	op, stores := f.pruneFiles(), f.catalog.Stores
	for _, f.catalog = range []catalog.Catalog{
		{Stores: stores},
		{Stores: stores, UncataloguedOp: op},
		{UncataloguedOp: op, Histories: []catalog.History{{ID: wire.HistoryID{2}, LastOp: op + 1, IsRestored: true}}},
	} {
		f.restartReplica()
		if missing := f.requireFirstOpsAreMissing(); missing.LastOp != op || f.catalog.FirstOp != 0 {
			t.Fatalf("%s are missing and FirstOp is %d, expected ops 1 to %d and 0", missing, f.catalog.FirstOp, op)
		}
	}
	f.commitEdit(catalog.Edit{PruneLog: &catalog.PruneLog{FirstOp: op + 1}})
	f.requireWholeLog(op + 1)
}

func TestOpsAfterACorruptArchivedCheckpointAreMissingUntilItIsReplaced(t *testing.T) {
	f := newCatalogFixture(t)
	op := f.pruneFiles()
	f.commitEdit(catalog.Edit{PruneLog: &catalog.PruneLog{FirstOp: op + 1}})
	f.RecycleOp(f.State.Head.Op, true)
	f.restartReplica()
	path := filepath.Join(f.Archive.String(), f.manager.getListing().FindBases(op + 1)[0].Archived.GetName())
	content, err := os.ReadFile(path)
	require.NoError(t, errors.Join(err, os.Truncate(path, int64(len(content)/2))))
	_, err = f.ReadToEnd(changestream.FromOldest)
	require.ErrorIs(t, err, storage.ErrNotRetained, "load the state")
	f.commitDueEdits()
	if missing := f.Feed.GetStatus().MissingRanges; len(missing) != 1 || missing[0].FirstOp != op+1 {
		t.Fatalf("the missing ranges are %v, expected one from op %d", missing, op+1)
	}
	require.NoError(t, os.WriteFile(path, content, 0o600))
	f.commitDueEdits()
	f.requireWholeLog(op + 1)
}

func TestUpgradeImportsTheMarkerOfAPruneOnlyWithItsCheckpoint(t *testing.T) {
	f := newCatalogFixture(t)
	require.NoError(t, os.RemoveAll(f.moveArchive(t.TempDir())))
	store, peerArchive := f.Source.Storage, vfs.NewArchiveFileSystem(t.TempDir())
	f.manager.options.PeerArchives = storetest.NewStores(peerArchive)
	f.CommitPrepares(1)
	f.FlushChanges()
	marker := storage.StartMarker{HistoryID: store.GetHistoryID(), Op: f.State.Head.Op}
	require.NoError(t, marker.CreateFile(objectstore.NewDirectory(peerArchive)))
	f.catalog = catalog.Catalog{UncataloguedOp: f.State.Head.Op}
	if f.commitDueEdits(); f.catalog.FirstOp != 0 {
		t.Fatalf("the first op is %d after a marker without a checkpoint", f.catalog.FirstOp)
	}
	require.NoError(t, store.ArchiveCheckpoint(t.Context(), f.WriteCheckpoint(), f.GetStore(), 0))
	f.CommitPrepares(3)
	f.catalog = catalog.Catalog{UncataloguedOp: f.State.Head.Op}
	if f.commitDueEdits(); f.catalog.FirstOp != marker.Op+1 || len(f.catalog.Stores) != 1 {
		t.Fatalf("the catalog is %+v, expected first op %d and one store", f.catalog, marker.Op+1)
	}
	f.restartReplica() // It no longer reads peerArchive.
	f.requireWholeLog(marker.Op + 1)
}

func TestUpgradeImportsTheEarlierArchivesAndDeletesTheMarkers(t *testing.T) {
	for _, isDiskReplaced := range []bool{false, true} {
		f := newCatalogFixture(t)
		paths := []string{f.moveArchive(t.TempDir())}
		fileSystem, name := vfs.FileSystem(f.FileSystem), storage.LegacyArchivePathsFileName
		if isDiskReplaced {
			fileSystem, name = f.Archive, storage.EarlierPathsFileName
		}
		require.NoError(t, storage.WritePathsFile(fileSystem, name, paths))
		for _, f.catalog = range []catalog.Catalog{*catalog.GetUnstarted(), {UncataloguedOp: f.State.Head.Op}} {
			for range 2 {
				f.restartReplica()
				f.requireWholeLog(1)
			}
		}
		require.ErrorIs(t, f.FileSystem.Remove(storage.LegacyArchivePathsFileName), fs.ErrNotExist, "")
	}
}

func TestUpgradedLogThatMayRecycleItsOpsOmitsNoUnknownArchive(t *testing.T) {
	f := newCatalogFixture(t)
	f.moveArchive(t.TempDir())
	for _, f.catalog = range []catalog.Catalog{*catalog.GetUnstarted(), {UncataloguedOp: f.State.Head.Op}} {
		f.restartReplica()
		f.requireFirstOpsAreMissing()
	}
	f.acceptLossOfFirstOps()
}

func TestFirstArchiveOfARecycledLogNeedsNoConfirmation(t *testing.T) {
	late, oldestOp := newFixtureWithLateArchive(t)
	f := &catalogFixture{fixture: late}
	f.commitDueEdits()
	f.requireWholeLog(oldestOp)
}

func TestFirstArchiveOfAnUpgradedRecycledLogNeedsNoConfirmation(t *testing.T) {
	for _, hasRecycledCataloguedOps := range []bool{false, true} {
		late, oldestOp := newFixtureWithLateArchive(t)
		f := &catalogFixture{fixture: late, catalog: catalog.Catalog{UncataloguedOp: 1}}
		if archive := f.Archive; !hasRecycledCataloguedOps {
			f.Archive, f.catalog.UncataloguedOp = nil, f.State.Head.Op
			f.OpenFeed()
			f.commitDueEdits()
			f.Archive = archive
			f.OpenFeed()
		}
		f.commitDueEdits()
		f.requireWholeLog(oldestOp)
	}
}

func TestRemovedArchiveSettingOmitsNoEvent(t *testing.T) {
	f := newCatalogFixture(t)
	f.Archive = nil
	f.ReopenKeepingUnarchivedOps()
	f.CommitPrepares(1)
	f.commitDueEdits()
	_, err := f.ReadToEnd(changestream.FromOldest)
	require.ErrorText(t, err, "archive_directory is not set")
	require.ErrorText(t, errors.New(f.Feed.GetStatus().CatalogError), "archive_directory is not set")
	f.catalog = catalog.Catalog{UncataloguedOp: f.State.Head.Op} // The setting was removed before the upgrade.
	f.commitDueEdits()
	f.acceptLossOfFirstOps()
}

func TestEventLogRecordsItsArchivedOpsOncePerCheckpoint(t *testing.T) {
	f := newCatalogFixture(t)
	f.manager.options.KeepsDataInLog = true
	checkpointOp := f.State.Head.Op
	for range 2 {
		f.CommitPrepares(2)
		if f.commitDueEdits(); f.catalog.ArchivedOp != checkpointOp+1 {
			t.Fatalf("the archived op is %d, expected %d", f.catalog.ArchivedOp, checkpointOp+1)
		}
	}
}

func TestStartMarkerOfARestoreIsNoPrune(t *testing.T) {
	f := newCatalogFixture(t)
	store, restoredID := f.Source.Storage, wire.HistoryID{2}
	pruned := store.Checkpoints.GetLatest()
	require.NoError(t, store.ArchiveCheckpoint(t.Context(), pruned, f.GetStore(), 0))
	f.State.Head = wire.NewPrepare(wire.PrepareHeader{Op: pruned.Head.Op + 10}, nil).PrepareHeader
	require.NoError(t, store.ArchiveCheckpoint(t.Context(), f.WriteCheckpoint(), f.GetStore(), 0))
	listing, err := f.manager.list()
	require.NoError(t, err)
	restoreOp := f.State.Head.Op
	if listing.findPrunedOp(true) != 0 || listing.findPrunedOp(false) != restoreOp {
		t.Error("the marker of a restore must end the changes only of an application without a lineage")
	}
	listing.lineage = changestream.Lineage{{ID: restoredID, LastOp: restoreOp - 1}}
	for markedOp, expectedOp := range map[uint64]uint64{
		0: 0, pruned.Head.Op: pruned.Head.Op, restoreOp + 9: restoreOp,
	} {
		markers := objectstore.NewDirectory(vfs.NewMemoryFileSystem(512, 1))
		require.NoError(t, storage.StartMarker{HistoryID: restoredID, Op: markedOp}.CreateFile(markers))
		listing.objects = NewListing(nil)
		for _, store := range []objectstore.Store{f.GetStore(), markers} {
			_, err := listing.objects.AddStore(store)
			require.NoError(t, err)
		}
		if op := listing.findPrunedOp(true); op != expectedOp {
			t.Errorf("the pruned op is %d for a marker at op %d, expected %d", op, markedOp, expectedOp)
		}
	}
}
