package archive

import (
	"context"
	"errors"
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
)

// directoryPeer offers each object of a store, whichever branch it belongs to.
type directoryPeer struct {
	objectstore.Store
	historyID wire.HistoryID
}

func (p directoryPeer) ListArchivedLog(context.Context) (changestream.ArchiveIndex, error) {
	names, err := p.ListObjects()
	var objects []changestream.IndexedObject
	for _, name := range names {
		file, _ := storage.ParseArchiveName(name)
		objects = append(objects, changestream.IndexedObject{Name: name, LastKeptOp: file.LastOp})
	}
	stores := map[string][]changestream.IndexedObject{p.String(): objects}
	return changestream.ArchiveIndex{HistoryID: p.historyID, Stores: stores}, err
}

func (p directoryPeer) ReadArchivedObject(_ context.Context, _, name string, offset int64, size int) ([]byte, error) {
	return p.ReadObject(name, offset, size)
}

// refillFromPeers returns the status of the store afterwards.
func (f *catalogFixture) refillFromPeers(paths ...string) changestream.StoreStatus {
	var peers []Peer
	for _, path := range paths {
		peers = append(peers, directoryPeer{objectstore.Open(path), f.Source.Storage.GetHistoryID()})
	}
	f.manager.RefillStores(func() ([]Peer, func()) { return peers, func() {} })
	return f.Feed.GetStatus().Stores[0]
}

func (f *catalogFixture) requireRefill(firstOp uint64, peerPaths ...string) {
	f.t.Helper()
	if status := f.Feed.GetStatus().Stores[0]; len(status.MissingRanges) == 0 {
		f.t.Fatalf("the status is %+v before the refill, expected missing ops", status)
	}
	if status := f.refillFromPeers(peerPaths...); len(status.MissingRanges) > 0 || status.IsUnlisted {
		f.t.Fatalf("the status is %+v after the refill, expected no missing op", status)
	}
	f.restartReplica()
	f.requireWholeLog(firstOp)
}

func (f *catalogFixture) copyStore() (path string) {
	path = f.t.TempDir()
	require.NoError(f.t, os.CopyFS(path, os.DirFS(f.Archive.String())))
	return path
}

// replaceStore returns a copy of the store, which it empties.
func (f *catalogFixture) replaceStore() (copyPath string) {
	copyPath = f.copyStore()
	f.currentArchive.FileSystem = vfs.NewArchiveFileSystem(f.t.TempDir())
	f.catalog.Stores[0].LastOp = f.State.Head.Op
	require.NoError(f.t, os.RemoveAll(f.catalog.Stores[0].URL))
	f.restartReplica()
	f.commitEdit(catalog.Edit{RemoveStores: &catalog.RemoveStores{Stores: f.catalog.Stores[:1]}})
	return copyPath
}

func TestNewStoreIsRefilledFromAnEarlierOne(t *testing.T) {
	f := newCatalogFixture(t)
	earlierPath := f.moveArchive(t.TempDir())
	f.requireRefill(1)
	require.NoError(t, os.RemoveAll(earlierPath))
	f.restartReplica()
	f.requireWholeLog(1)
}

func TestRefillJoinsTheIntactObjectsOfSeveralPeers(t *testing.T) {
	f := newCatalogFixture(t)
	f.RecycleOp(f.State.Head.Op, true)
	files, err := storage.ListArchive(f.GetStore())
	require.NoError(t, err)
	peerPaths := []string{f.copyStore(), f.replaceStore()}
	for index, file := range files {
		require.NoError(t, os.Truncate(filepath.Join(peerPaths[index%2], file.GetName()), 100))
	}
	f.requireRefill(1, peerPaths...)
}

func TestRefillCopiesTheCheckpointOfAPruneAndNoPrunedOp(t *testing.T) {
	f := newCatalogFixture(t)
	unprunedPath := f.copyStore()
	op := f.pruneFiles()
	f.commitEdit(catalog.Edit{PruneLog: &catalog.PruneLog{FirstOp: op + 1}})
	f.requireRefill(op+1, unprunedPath, f.replaceStore())
	names, err := f.GetStore().ListObjects()
	require.NoError(t, err)
	isPruned := func(name string) bool {
		file, isFile := storage.ParseArchiveName(name)
		return isFile && file.LastOp < op
	}
	marker := storage.StartMarker{HistoryID: f.Source.Storage.GetHistoryID(), Op: op}
	if slices.ContainsFunc(names, isPruned) || !slices.Contains(names, marker.GetName()) {
		t.Fatalf("the store has %q, expected %s and no earlier file", names, marker.GetName())
	}
}

func TestStartMarkerThatTheCatalogLacksHidesNoGap(t *testing.T) {
	f := newCatalogFixture(t)
	op, peerPath := f.pruneFiles(), t.TempDir()
	lacking := f.Prepares[:op]
	require.NoError(t, storage.NewArchiveFile(f.Source.Storage.GetHistoryID(), lacking).Upload(
		objectstore.Open(peerPath), storage.ArchiveOrigin{}, lacking, nil))
	f.commitDueEdits()
	if missing := f.Feed.GetStatus().Stores[0].MissingRanges; len(missing) != 1 || missing[0].LastOp != op {
		t.Fatalf("the store lacks %v, expected the ops up to %d", missing, op)
	}
	f.requireRefill(1, peerPath)
}

func TestRefillCopiesNoOpOfAnotherBranch(t *testing.T) {
	f := newCatalogFixture(t)
	otherPath := t.TempDir()
	other := newArchivingFixture(t, 1, 64<<10, vfs.NewArchiveFileSystem(otherPath))
	other.HasOnlyLookups = true
	other.CommitPrepares(int(f.State.Head.Op))
	other.Source.Storage.Log.FlushArchive()
	copyPath := f.replaceStore()
	status := f.refillFromPeers(otherPath)
	require.ErrorText(t, errors.New(status.RefillError), "has checksum")
	files, err := storage.ListArchive(f.GetStore())
	if err != nil || files[0].FirstOp <= status.MissingRanges[0].FirstOp {
		t.Fatalf("the store has %v (error %v), expected none of %v", files, err, status.MissingRanges)
	}
	f.requireRefill(1, otherPath, copyPath)
}

func TestRefillKeepsTheHistoryOfInheritedOps(t *testing.T) {
	f := newCatalogFixture(t)
	store, head := f.Source.Storage, f.State.Head.GetPosition()
	parentID := store.GetHistoryID()
	metadata := storage.Metadata{WasVerified: true, HistoryID: wire.NewForkHistoryID(1, parentID, 0)}
	metadata.ForkRecord.AddFork(wire.Fork{ParentID: parentID, Head: head, Common: head})
	require.NoError(t, store.WriteMetadata(metadata))
	f.RecycleOp(head.Op+20, true)
	f.requireRefill(1, f.replaceStore())
	if files, err := storage.ListArchive(f.GetStore()); err != nil || files[0].HistoryID != parentID {
		t.Fatalf("the store has %v (error %v), expected op 1 in history %s", files, err, parentID)
	}
	pin := Pin{HistoryID: parentID, ClusterID: f.Source.ClusterID}
	require.NoError(t, objectstore.SyncObject(f.GetStore(), pin.GetName()))
}

func (f *catalogFixture) truncateObjects(pattern string) {
	paths, err := filepath.Glob(filepath.Join(f.Archive.String(), pattern))
	require.NoError(f.t, err)
	for _, path := range paths {
		require.NoError(f.t, os.Truncate(path, 100))
	}
}

func (f *catalogFixture) scrubStore() { f.manager.scrubStores(func(int64) bool { return true }) }

func TestScrubRepairsCorruptObjectsFromTheLogAndFromAPeer(t *testing.T) {
	f := newCatalogFixture(t)
	op := f.pruneFiles()
	f.commitEdit(catalog.Edit{PruneLog: &catalog.PruneLog{FirstOp: op + 1}})
	peerPath := f.copyStore()
	for _, pattern := range []string{"*.archive", "*.checkpoint"} {
		f.truncateObjects(pattern)
		f.scrubStore()
		if missing := f.Feed.GetStatus().MissingRanges; len(missing) == 0 {
			t.Fatalf("no op is missing after the corruption of %s", pattern)
		}
		f.requireRefill(op+1, peerPath)
		files, err := storage.ListArchive(f.GetStore())
		require.NoError(t, err)
		_, err = files[len(files)-1].Read(f.GetStore())
		require.NoError(t, err)
	}
}

func TestFailedReadStartsARefill(t *testing.T) {
	f := newCatalogFixture(t)
	f.RecycleOp(f.State.Head.Op, true)
	peerPath := f.copyStore()
	f.truncateObjects("*-00000000000000000001-*.archive")
	_, err := f.ReadToEnd(changestream.FromOldest)
	require.ErrorIs(t, err, storage.ErrNotRetained, "op 1 ")
	f.refillFromPeers(peerPath)
	f.requireWholeLog(1)
}

func TestCopyCheckCountsNeitherARemovedStoreNorADamagedObject(t *testing.T) {
	f := newCatalogFixture(t)
	f.moveArchive(t.TempDir())
	requireLackingOps := func(stores []catalog.Store, isExpected bool) {
		t.Helper()
		report, err := f.manager.CheckCopies(t.Context(), changestream.CopyQuery{
			HistoryID: f.Source.Storage.GetHistoryID(), LastOp: f.State.Head.Op, Stores: stores,
		})
		if require.NoError(t, err); len(report.UnreplayableRanges) > 0 != isExpected {
			t.Fatalf("the report is %+v for %v, expected lacking ops: %t", report, stores, isExpected)
		}
	}
	requireLackingOps(f.catalog.Stores, false)
	requireLackingOps(f.catalog.Stores[1:], true)
	f.requireRefill(1)
	requireLackingOps(f.catalog.Stores[1:], false)
	f.truncateObjects("*-00000000000000000001-*.archive")
	f.scrubStore()
	requireLackingOps(f.catalog.Stores[1:], true)
}

// pausedPeer lists its objects, and then times out.
type pausedPeer struct {
	directoryPeer
	readCount *int
}

func (p pausedPeer) ReadArchivedObject(context.Context, string, string, int64, int) ([]byte, error) {
	*p.readCount++
	return nil, context.DeadlineExceeded
}

func TestRefillWaitsOnceForAPausedPeer(t *testing.T) {
	f := newCatalogFixture(t)
	f.RecycleOp(f.State.Head.Op, true)
	peer, readCount := directoryPeer{objectstore.Open(f.replaceStore()), f.Source.Storage.GetHistoryID()}, 0
	f.manager.RefillStores(func() ([]Peer, func()) {
		return []Peer{pausedPeer{peer, &readCount}, peer}, func() {}
	})
	if f.requireWholeLog(1); readCount != 1 {
		t.Fatalf("the paused peer got %d reads, expected 1", readCount)
	}
}

// findUnreplayableRanges returns the result of CheckCopies if only stores remain.
func (f *catalogFixture) findUnreplayableRanges(stores []catalog.Store) []catalog.OpRange {
	report, err := f.manager.CheckCopies(f.t.Context(), changestream.CopyQuery{
		HistoryID: f.Source.Storage.GetHistoryID(), LastOp: f.State.Head.Op, Stores: stores,
	})
	require.NoError(f.t, err)
	return report.UnreplayableRanges
}

func TestCopyCheckCountsTheDirectoryOfAPeerOnlyIfItRemains(t *testing.T) {
	f := newCatalogFixture(t)
	location := catalog.Location{ReplicaIndex: 1, URL: f.replaceStore()}
	f.commitEdit(catalog.Edit{AddStore: &catalog.AddStore{Location: location, ID: catalog.StoreID{1}}})
	f.manager.options.PeerArchives = []objectstore.Store{objectstore.Open(location.URL)}
	if lacking := f.findUnreplayableRanges(f.catalog.Stores); len(lacking) > 0 {
		t.Fatalf("%v are unreplayable with the directory of the peer, expected none", lacking)
	}
	if len(f.findUnreplayableRanges(f.catalog.Stores[:1])) == 0 {
		t.Fatal("every op is replayable without the directory of the peer, which has the only copy of op 1")
	}
}

func TestNoOpOfADeletedLogFileCountsAsACopy(t *testing.T) {
	f := newCatalogFixture(t)
	log := f.Source.Storage.Log
	names, err := f.FileSystem.List()
	require.NoError(t, err)
	for _, name := range names {
		if isSegment, _ := filepath.Match("log-[0-9]*", name); isSegment {
			require.NoError(t, f.FileSystem.Remove(name))
		}
	}
	var unreadableOps []uint64
	for op := log.GetOldestOp(); op <= f.State.Head.Op; op++ {
		if _, err := log.Read(op, op, 0); err != nil {
			unreadableOps = append(unreadableOps, op)
		}
	}
	if len(unreadableOps) <= len(log.GetCorruptOps()) {
		t.Fatalf("ops %v are unreadable, expected several of one file", unreadableOps)
	}
	for _, intact := range f.manager.getIntactLogCoverage().Ranges {
		if slices.ContainsFunc(unreadableOps, intact.Contains) {
			t.Fatalf("%s count as intact, expected none of ops %v", intact, unreadableOps)
		}
	}
}

func TestRestartKeepsTheDamagedObjectsUntilTheirRepair(t *testing.T) {
	f := newCatalogFixture(t)
	f.RecycleOp(f.State.Head.Op, true)
	peerPath := f.copyStore()
	f.truncateObjects("*-00000000000000000001-*.archive")
	f.scrubStore()
	if f.restartReplica(); len(f.findUnreplayableRanges(f.catalog.Stores)) == 0 {
		t.Fatal("every op is replayable after the restart, although the only copy of op 1 is corrupt")
	}
	if f.requireRefill(1, peerPath); len(f.manager.damaged.listKeys()) > 0 {
		t.Fatalf("%v are damaged after the refill, expected none", f.manager.damaged.listKeys())
	}
}

func TestDamagedObjectIsDeletedOnlyOnceOthersReplaceIt(t *testing.T) {
	f := newCatalogFixture(t)
	f.RecycleOp(f.State.Head.Op, true)
	require.NoError(t, f.Source.Storage.ArchiveCheckpoint(t.Context(), f.Source.Storage.Checkpoints.GetLatest(),
		f.GetStore(), 0))
	f.RecycleOp(f.State.Head.Op, true)
	files, err := storage.ListArchive(f.GetStore())
	require.NoError(t, err)
	peerPath := t.TempDir()
	for op := range files[0].LastOp { // The peer's objects have other names.
		prepares := f.Prepares[op : op+1]
		require.NoError(t, storage.NewArchiveFile(files[0].HistoryID, prepares).Upload(objectstore.Open(peerPath),
			storage.ArchiveOrigin{}, prepares, nil))
	}
	f.truncateObjects(files[0].GetName())
	f.truncateObjects("*.checkpoint")
	f.scrubStore()
	damagedKeys := f.manager.damaged.listKeys()
	if len(damagedKeys) < 2 {
		t.Fatalf("%v are damaged, expected a file and a checkpoint", damagedKeys)
	}
	f.refillFromPeers()
	for _, key := range damagedKeys {
		require.NoError(t, objectstore.SyncObject(f.GetStore(), key.Name))
	}
	f.requireRefill(1, peerPath)
	for _, key := range damagedKeys {
		require.ErrorIs(t, objectstore.SyncObject(f.GetStore(), key.Name), os.ErrNotExist, "")
	}
	if keys := f.manager.damaged.listKeys(); len(keys) > 0 {
		t.Fatalf("%v are damaged after their deletion, expected none", keys)
	}
}

// sizedFileSystem reports volume.
type sizedFileSystem struct {
	vfs.FileSystem
	volume *vfs.Volume
}

func (s sizedFileSystem) MeasureVolume() (vfs.Volume, error) { return *s.volume, nil }

func TestRefillLeavesTheReservedSpaceToNewOps(t *testing.T) {
	f := newCatalogFixture(t)
	peerPath, volume := f.replaceStore(), &vfs.Volume{CapacityBytes: 32 << 20, AvailableBytes: 8 << 20}
	f.manager.options.Archives[0] = objectstore.WithTimeouts(t.Context(),
		objectstore.NewDirectory(sizedFileSystem{f.Archive, volume}))
	require.ErrorText(t, errors.New(f.refillFromPeers(peerPath).RefillError), "8 MiB are reserved for new ops")
	volume.AvailableBytes = 9 << 20
	f.requireRefill(1, peerPath)
}

// bucketFileSystem has the URL of an S3 store.
type bucketFileSystem struct{ vfs.FileSystem }

func (bucketFileSystem) String() string { return "s3://bucket/archive" }

func TestScrubReadsAnS3Store(t *testing.T) {
	path := t.TempDir()
	f := &catalogFixture{fixture: newArchivingFixture(t, 1, 64<<10, bucketFileSystem{vfs.NewArchiveFileSystem(path)})}
	f.commitDueEdits()
	f.RecycleOp(1, true)
	files, err := storage.ListArchive(f.GetStore())
	require.NoError(t, err)
	require.NoError(t, os.Truncate(filepath.Join(path, files[0].GetName()), 100))
	f.scrubStore()
	if len(f.Feed.GetStatus().Stores[0].MissingRanges) == 0 {
		t.Fatalf("the store lacks no op after a scrub, although %s is corrupt", files[0].GetName())
	}
}

func TestLogKeepsTheOpsOfAnObjectDeletedSinceTheLastListing(t *testing.T) {
	f := newCatalogFixture(t)
	op := f.Source.Storage.Log.GetOldestOp()
	files, err := storage.ListArchive(f.GetStore())
	require.NoError(t, err)
	index := slices.IndexFunc(files, func(file storage.ArchiveFile) bool { return file.LastOp >= op })
	require.NoError(t, f.Archive.Remove(files[index].GetName()))
	f.RecycleOp(op, false)
	f.commitDueEdits()
	if missing := f.Feed.GetStatus().MissingRanges; slices.ContainsFunc(missing, func(r catalog.OpRange) bool {
		return r.Contains(op)
	}) {
		t.Fatalf("%v are missing, although the log had op %d after the deletion", missing, op)
	}
}

func TestCopyCheckCallsNoOpOfTheLogMissing(t *testing.T) {
	f := newCatalogFixture(t)
	f.commitDueEdits()
	files, err := storage.ListArchive(f.GetStore())
	require.NoError(t, err)
	require.NoError(t, f.Archive.Remove(files[len(files)-1].GetName()))
	report, err := f.manager.CheckCopies(t.Context(), changestream.CopyQuery{
		HistoryID: f.Source.Storage.GetHistoryID(), LastOp: f.State.Head.Op, Stores: f.catalog.Stores,
	})
	if require.NoError(t, err); len(report.MissingRanges) > 0 {
		t.Fatalf("%v are missing, although the log has them", report.MissingRanges)
	}
}

func TestVerificationReadsTheObjectsWhoseOpsTheLogHas(t *testing.T) {
	f := newCatalogFixture(t)
	files, err := storage.ListArchive(f.GetStore())
	require.NoError(t, err)
	file := files[len(files)-1]
	if oldestOp := f.Source.Storage.Log.GetOldestOp(); oldestOp > file.FirstOp {
		t.Fatalf("the log starts at op %d, expected it to have the ops of %s", oldestOp, file.GetName())
	}
	require.NoError(t, os.Truncate(filepath.Join(f.Archive.String(), file.GetName()), 100))
	report, err := f.manager.CheckCopies(t.Context(), changestream.CopyQuery{
		HistoryID: f.Source.Storage.GetHistoryID(), LastOp: f.State.Head.Op, Stores: f.catalog.Stores,
		RangesToRead: []catalog.OpRange{{FirstOp: 1, LastOp: f.State.Head.Op}},
	})
	require.NoError(t, err)
	if _, err := file.Read(f.GetStore()); err != nil || len(report.UnreplayableRanges) > 0 {
		t.Fatalf("the report is %+v and the read fails with %v, expected a repaired object", report, err)
	}
}

func TestVerificationCountsNoLocalCopyInPlaceOfACorruptCheckpoint(t *testing.T) {
	f := newCatalogFixture(t)
	f.CommitPrepares(1)
	f.FlushChanges()
	f.WriteCheckpoint()
	base := storage.ArchivedCheckpoint{HistoryID: f.Source.Storage.GetHistoryID(), Op: f.State.Head.Op}
	f.CommitPrepares(3)
	f.FlushChanges()
	f.commitDueEdits()
	files, err := storage.ListArchive(f.GetStore())
	require.NoError(t, err)
	require.NoError(t, f.GetStore().DeleteObject(files[0].GetName()))
	require.NoError(t, os.WriteFile(filepath.Join(f.Archive.String(), base.GetName()), []byte("corrupt"), 0o600))
	report, err := f.manager.CheckCopies(t.Context(), changestream.CopyQuery{
		HistoryID: base.HistoryID, LastOp: f.State.Head.Op, Stores: f.catalog.Stores,
		RangesToRead: []catalog.OpRange{{FirstOp: base.Op + 1, LastOp: f.State.Head.Op}},
	})
	require.NoError(t, err)
	if missing := report.UnreplayableRanges; len(missing) != 1 || missing[0].FirstOp != base.Op+1 {
		t.Fatalf("the report is %+v, expected no copy of op %d", report, base.Op+1)
	}
}
