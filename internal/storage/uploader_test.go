package storage

import (
	"bytes"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

// sharedStoreFixture is three replicas with one store. The primary is replica 1, so replica 2 uploads first.
type sharedStoreFixture struct {
	t      *testing.T
	volume *vfs.MemoryFileSystem
	// mounts has the view of each replica, which is initially of volume.
	mounts   []*renameHookFileSystem
	disks    []*vfs.MemoryFileSystem
	replicas []*Storage
	catalog  catalog.Catalog
	head     wire.PrepareHeader
	// createdCounts has the number of archive files that each replica has created.
	createdCounts [3]int
}

func newSharedStoreFixture(t *testing.T) *sharedStoreFixture {
	f := &sharedStoreFixture{t: t, volume: vfs.NewMemoryFileSystem(testBlockSize, 1)}
	for index := range f.createdCounts {
		identity, disk := testIdentity, vfs.NewMemoryFileSystem(testBlockSize, 1)
		identity.ReplicaIndex = index
		volume := &renameHookFileSystem{f.volume, func() error {
			f.createdCounts[index]++
			return nil
		}}
		options := Options{SegmentSize: 1 << 20, RetentionBytes: 1 << 30, Archives: storetest.NewStores(volume)}
		replica, err := Open(disk, identity, options)
		require.NoError(t, err)
		require.NoError(t, replica.WriteMetadata(Metadata{WasVerified: true, HistoryID: testHistoryID}))
		replica.Log.FlushArchive()
		store := replica.Log.GetArchiveStores()[0]
		f.catalog.Stores = append(f.catalog.Stores, catalog.Store{Location: store.Location, ID: store.ID})
		f.replicas, f.disks = append(f.replicas, replica), append(f.disks, disk)
		f.mounts = append(f.mounts, volume)
	}
	f.publishCatalog()
	f.runPasses(2, true, 0, 1, 2)
	f.createdCounts = [3]int{}
	return f
}

func (f *sharedStoreFixture) commitOp(flags wire.PrepareFlags) {
	header := wire.PrepareHeader{Parent: f.head.Checksum, View: max(f.head.View, 1), Op: f.head.Op + 1, Flags: flags}
	prepare := wire.NewPrepare(header, [][]byte{make([]byte, 1000)})
	f.head = prepare.PrepareHeader
	for _, replica := range f.replicas {
		require.NoError(f.t, replica.Log.Append([]*wire.Prepare{prepare}))
		replica.Log.MarkCommitted(prepare.GetPosition())
	}
}

func (f *sharedStoreFixture) publishCatalog() {
	f.commitOp(wire.PrepareSystemOp)
	for _, replica := range f.replicas {
		replica.Log.SetCatalog(new(f.catalog.Clone()), true)
	}
}

// runPasses commits a request before each pass of the replicas with runningIndexes.
func (f *sharedStoreFixture) runPasses(count int, logsUploads bool, runningIndexes ...int) {
	for range count {
		f.commitOp(0)
		f.runPass(logsUploads, runningIndexes...)
	}
}

func (f *sharedStoreFixture) runPass(logsUploads bool, runningIndexes ...int) {
	var uploads []catalog.Upload
	for _, index := range runningIndexes {
		f.replicas[index].Log.FlushArchive()
		uploads = append(uploads, f.replicas[index].Log.FindUnloggedUploads()...)
	}
	if logsUploads && len(uploads) > 0 {
		edit := catalog.Edit{RecordUploads: &catalog.RecordUploads{Uploads: uploads}}
		require.NoError(f.t, f.catalog.Apply(edit, f.head.Op+1))
		f.publishCatalog()
	}
}

// requireOnlyUploader runs all replicas for less than a listing interval.
func (f *sharedStoreFixture) requireOnlyUploader(index int) {
	f.t.Helper()
	f.runPasses(2, true, 0, 1, 2)
	var expected [3]int
	f.createdCounts, expected[index] = [3]int{}, 20
	if f.runPasses(20, true, 0, 1, 2); f.createdCounts != expected {
		f.t.Fatalf("the replicas have created %v files, expected %v", f.createdCounts, expected)
	}
}

func (f *sharedStoreFixture) requireArchivedThrough(op uint64) {
	f.t.Helper()
	if ranges := listArchivedRanges(f.t, f.volume); len(ranges) != 1 || ranges[0].FirstOp != 1 ||
		ranges[0].LastOp < op {
		f.t.Fatalf("the store has %v, expected ops 1 to %d", ranges, op)
	}
}

func TestOneBackupUploadsAndAnIdleLogEnds(t *testing.T) {
	f := newSharedStoreFixture(t)
	f.requireOnlyUploader(2)
	lastOp := f.head.Op
	for range 10 {
		f.runPass(true, 0, 1, 2)
	}
	f.requireArchivedThrough(lastOp)
	for index, replica := range f.replicas {
		if op := replica.Log.GetStatus().ArchivedOp; op != lastOp || f.head.Op != lastOp {
			t.Errorf("replica %d has archived op %d of %d, expected %d of as many", index, op, f.head.Op, lastOp)
		}
	}
}

func TestStandbyTakesOverAndRemainsTheUploader(t *testing.T) {
	f := newSharedStoreFixture(t)
	firstOp := f.head.Op + 1
	f.runPasses(takeoverPassCount+3, true, 0, 1)
	f.requireArchivedThrough(firstOp)
	f.requireOnlyUploader(0)
}

// copyVolume includes the ID of the store.
func (f *sharedStoreFixture) copyVolume() *vfs.MemoryFileSystem {
	source, copied := objectstore.NewDirectory(f.volume), vfs.NewMemoryFileSystem(testBlockSize, 1)
	names, err := source.ListObjects()
	require.NoError(f.t, err)
	for _, name := range names {
		require.NoError(f.t, objectstore.CopyObject(source, name, objectstore.NewDirectory(copied), name))
	}
	return copied
}

func TestCopyOfAStoreOnOneMachineGetsEveryOp(t *testing.T) {
	for copyIndex := range 3 {
		f := newSharedStoreFixture(t)
		f.mounts[copyIndex].FileSystem = f.copyVolume()
		for range 20 {
			lastOp := f.head.Op
			f.runPasses(2, true, 0, 1, 2)
			for index, replica := range f.replicas {
				ranges, op := listArchivedRanges(t, f.mounts[index]), replica.Log.GetStatus().ArchivedOp
				if len(ranges) != 1 || ranges[0].LastOp < op || op < lastOp {
					t.Fatalf("replica %d has %v and reports op %d, expected at least %d", index, ranges, op, lastOp)
				}
			}
		}
	}
}

func TestOlderCopyOfAStoreIsCompletedAtOnce(t *testing.T) {
	f := newSharedStoreFixture(t)
	snapshot := f.copyVolume()
	f.runPasses(5, true, 0, 1, 2)
	lastOp := f.head.Op
	f.volume = snapshot
	for _, mount := range f.mounts {
		mount.FileSystem = snapshot
	}
	f.runPasses(1, true, 0, 1, 2)
	f.requireArchivedThrough(lastOp)
}

func TestNewPrimaryStopsUploading(t *testing.T) {
	f := newSharedStoreFixture(t)
	f.head.View = 2
	f.requireOnlyUploader(0)
}

func TestCommittedOpsAreUploadedWithoutAMajorityAndLoggedLater(t *testing.T) {
	f := newSharedStoreFixture(t)
	f.commitOp(0)
	lastOp := f.head.Op
	for range 10 {
		f.runPass(false, 1)
	}
	f.requireArchivedThrough(lastOp)
	if f.runPass(true, 1); f.catalog.Uploads[0].LastOp != lastOp {
		t.Fatalf("the catalog has %+v, expected op %d", f.catalog.Uploads, lastOp)
	}
}

func TestSeveralUploadersLeaveOneCompressedFile(t *testing.T) {
	f, random := newSharedStoreFixture(t), newRandom(1)
	for range 60 {
		f.runPasses(1, false, random.IntN(3))
	}
	for range 4 * defaultListingPassCount {
		f.runPass(true, 0, 1, 2)
		f.requireArchivedThrough(60)
	}
	files := listArchive(t, f.volume)
	if len(files) != 1 || len(f.catalog.Uploads) != 1 || f.volume.GetUsedBytes() > files[0].RawSize/4 {
		t.Fatalf("the store has %d bytes in %v, and the catalog %v", f.volume.GetUsedBytes(), files, f.catalog.Uploads)
	}
}

func TestActiveUploaderReadsNoDisk(t *testing.T) {
	f := newSharedStoreFixture(t)
	f.commitOp(0)
	callCount := f.disks[2].GetCallCount()
	f.runPass(false, 2)
	f.requireArchivedThrough(f.head.Op)
	if count := f.disks[2].GetCallCount() - callCount; count > 0 {
		t.Fatalf("the upload has made %d calls of the data directory, expected 0", count)
	}
}

func TestRecentPreparesReturnsOnlyIntactPreparesOfTheView(t *testing.T) {
	recent, prepares := &recentPrepares{}, buildChain(newRandom(1), wire.PrepareHeader{}, 1, 200)
	recent.isEnabled.Store(true)
	for index, added := range prepares {
		recent.addPrepares(prepares[index:index+1], 128)
		for _, expected := range prepares {
			actual := recent.copyPrepare(1, expected.Op, new([]byte))
			if actual == nil && expected == added || actual != nil && !bytes.Equal(actual.Bytes, expected.Bytes) ||
				recent.copyPrepare(2, expected.Op, new([]byte)) != nil {
				t.Fatalf("after op %d, the copy of op %d is %v", added.Op, expected.Op, actual)
			}
		}
	}
}

func TestFailingStoreDelaysNoOtherStoreAndCatchesUp(t *testing.T) {
	full, working := vfs.NewMemoryFileSystem(testBlockSize, 1), vfs.NewArchiveFileSystem(t.TempDir())
	full.SetCapacity(1)
	options := Options{SegmentSize: 4096, Archives: storetest.NewStores(full, working)}
	storage := openStorage(t, vfs.NewMemoryFileSystem(testBlockSize, 1), options)
	commitAndArchive(t, storage, buildChain(newRandom(1), wire.PrepareHeader{}, 1, 30))
	storage.Log.SetReclaimableOp(30)
	for _, volume := range []vfs.FileSystem{working, full} {
		storage.Log.FlushArchive()
		storage.Log.runMaintenance()
		ranges, status, isFailing := listArchivedRanges(t, volume), storage.Log.GetStatus(), volume == working
		if !slices.Equal(ranges, []catalog.OpRange{{FirstOp: 1, LastOp: 30}}) || status.OldestOp == 1 != isFailing ||
			status.ArchiveError != "" != isFailing {
			t.Fatalf("%s has %v, and the status is %+v", volume, ranges, status)
		}
		full.SetCapacity(0)
	}
}

func TestUploadReplacesOnlyACorruptObject(t *testing.T) {
	volume, prepares := vfs.NewMemoryFileSystem(testBlockSize, 1), buildChain(newRandom(1), wire.PrepareHeader{}, 1, 3)
	file, store := NewArchiveFile(testHistoryID, prepares), objectstore.NewDirectory(volume)
	require.NoError(t, objectstore.CreateIfMissing(store, file.GetName(), []byte("corrupt")))
	require.NoError(t, file.Upload(store, ArchiveOrigin{ReplicaCount: 1}, prepares, nil))
	require.NoError(t, file.Upload(store, ArchiveOrigin{ReplicaCount: 2}, prepares, nil))
	if origin, err := file.ReadOrigin(store); err != nil || origin.ReplicaCount != 1 {
		t.Fatalf("the origin is %+v with error %v, expected that of the first upload", origin, err)
	}
}

func TestUploadToAVolumeThatHasJustChangedDoesNotCount(t *testing.T) {
	volume := vfs.NewMemoryFileSystem(testBlockSize, 1)
	changing := renameHookFileSystem{volume, func() error { return volume.Remove(StoreIDFileName) }}
	storage := openArchivedStorage(t, changing, false)
	commitAndArchive(t, storage, buildChain(newRandom(1), wire.PrepareHeader{}, 1, 1))
	if status := storage.Log.GetStatus(); status.ArchivedOp != 0 || status.ArchiveError == "" {
		t.Fatalf("status is %+v, expected an error and no archived op", status)
	}
}

func TestOnlyCanonicalArchiveNamesAreParsed(t *testing.T) {
	expected := NewArchiveFile(testHistoryID, buildChain(newRandom(1), wire.PrepareHeader{}, 1, 3))
	name := expected.GetName()
	if actual, isValid := ParseArchiveName(name); !isValid || actual != expected {
		t.Fatalf("%s is parsed as %+v, expected %+v", name, actual, expected)
	}
	for index := range name {
		for _, text := range []string{"", "0", "00", "A", "+", "-"} {
			changed := name[:index] + text + name[index+1:]
			if file, isValid := ParseArchiveName(changed); isValid && file.GetName() != changed {
				t.Errorf("%s is parsed as %s", changed, file.GetName())
			}
		}
	}
}

func BenchmarkParseArchiveName(b *testing.B) {
	name := NewArchiveFile(testHistoryID, buildChain(newRandom(1), wire.PrepareHeader{}, 1, 3)).GetName()
	for b.Loop() {
		ParseArchiveName(name)
	}
}

// A peer that has installed a checkpoint uploads the ops after it, and the store then fails.
func TestLogKeepsTheOpsOfAGapInAFailingStore(t *testing.T) {
	volume, prepares := vfs.NewMemoryFileSystem(testBlockSize, 1), buildChain(newRandom(1), wire.PrepareHeader{}, 1, 40)
	options := Options{SegmentSize: 4096, Archives: storetest.NewStores(volume)}
	peer := openStorage(t, vfs.NewMemoryFileSystem(testBlockSize, 1), options)
	require.NoError(t, peer.Log.Reset(prepares[29].PrepareHeader))
	commitAndArchive(t, peer, prepares[30:])
	volume.SetCapacity(volume.GetUsedBytes() + 1)
	storage := openStorage(t, vfs.NewMemoryFileSystem(testBlockSize, 1), options)
	commitAndArchive(t, storage, prepares)
	storage.Log.SetReclaimableOp(40)
	storage.Log.runMaintenance()

	volume.SetCapacity(0)
	storage.Log.FlushArchive()
	storage.Log.runMaintenance()
	ranges, oldestOp := listArchivedRanges(t, volume), storage.Log.GetOldestOp()
	if !slices.Equal(ranges, []catalog.OpRange{{FirstOp: 1, LastOp: 40}}) || oldestOp == 1 {
		t.Fatalf("the store has %v and the log starts at op %d, expected all ops and a recycled log", ranges, oldestOp)
	}
}

func TestPassUploadsNoOpOfALaterHistory(t *testing.T) {
	f := newSharedStoreFixture(t)
	f.requireOnlyUploader(2)
	uploader, forkID := f.replicas[2], wire.NewForkHistoryID(1, testHistoryID, 0)
	const opCount = 5 << 10 // They fill more objects than one step of a pass uploads.
	for _, mount := range f.mounts {
		mount.beforeRename = func() error { return vfs.ErrNoSpace }
	}
	for range opCount {
		f.commitOp(0)
	}
	forkOp := f.head.Op
	f.mounts[2].beforeRename = func() error {
		if uploader.GetHistoryID() != forkID {
			require.NoError(t, uploader.WriteMetadata(Metadata{WasVerified: true, HistoryID: forkID}))
			f.commitOp(0)
		}
		return nil
	}
	f.runPass(false, 2)
	f.runPasses(takeoverPassCount+3, false, 2)
	files, err := ListArchive(objectstore.NewDirectory(f.volume))
	require.NoError(t, err)
	for _, file := range files {
		if file.HistoryID != forkID && file.LastOp > forkOp {
			t.Errorf("%s has an op of the history that began after op %d", file.GetName(), forkOp)
		}
	}
	if !slices.ContainsFunc(files, func(file ArchiveFile) bool { return file.LastOp > forkOp }) {
		t.Errorf("the store has %v, expected op %d", files, forkOp+1)
	}
}
