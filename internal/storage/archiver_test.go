package storage

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

func openArchivedStorage(t *testing.T, archive vfs.FileSystem, useGoroutines bool) *Storage {
	options := Options{
		SegmentSize: 1 << 20, RetentionBytes: 1 << 30, Archives: storetest.NewStores(archive),
		UseGoroutines: useGoroutines,
	}
	storage := openStorage(t, vfs.NewMemoryFileSystem(testBlockSize, 1), options)
	t.Cleanup(func() { vfs.CloseFile(storage) })
	return storage
}

func commitAndArchive(t *testing.T, storage *Storage, prepares []*wire.Prepare) {
	for _, prepare := range prepares {
		require.NoError(t, storage.Log.Append([]*wire.Prepare{prepare}))
		storage.Log.MarkCommitted(prepare.GetPosition())
		storage.Log.ConfirmCommit()
		storage.Log.FlushArchive()
	}
}

func completeCompaction(storage *Storage) {
	for range 3 * defaultListingPassCount {
		storage.Log.FlushArchive()
	}
}

func listArchive(t *testing.T, archive vfs.FileSystem) []ArchiveFile {
	files, err := ListArchive(objectstore.NewDirectory(archive))
	require.NoError(t, err)
	return files
}

func TestLastOpIsArchivedOnlyOnceItIsCommitted(t *testing.T) {
	storage := openArchivedStorage(t, vfs.NewMemoryFileSystem(testBlockSize, 1), false)
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 3)
	appendEach(t, storage, prepares)
	for _, step := range []struct {
		committed  wire.Position
		expectedOp uint64
	}{
		// Another view's op 3, and an op that has not arrived, say nothing about this log's op 3.
		{wire.Position{View: 2, Op: 3}, 2}, {wire.Position{View: 1, Op: 4}, 2}, {prepares[2].GetPosition(), 3},
	} {
		storage.Log.MarkCommitted(step.committed)
		storage.Log.FlushArchive()
		if actual := storage.Log.GetStatus().ArchivedOp; actual != step.expectedOp {
			t.Fatalf("archived op is %d after the commit of %+v, expected %d", actual, step.committed, step.expectedOp)
		}
	}
}

func TestSmallArchiveFilesAreMerged(t *testing.T) {
	archive := vfs.NewMemoryFileSystem(testBlockSize, 1)
	storage := openArchivedStorage(t, archive, false)
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 50)
	commitAndArchive(t, storage, prepares[:10])
	completeCompaction(storage)
	replaced := listArchive(t, archive)[0]
	commitAndArchive(t, storage, prepares[10:])
	completeCompaction(storage)
	if files := listArchive(t, archive); len(files) != 1 || files[0].FirstOp != 1 || files[0].LastOp != 50 {
		t.Fatalf("archive is %+v, expected one file with ops 1 to 50", files)
	}
	actual, err := replaced.Read(objectstore.NewDirectory(archive))
	if err != nil || !slices.Equal(getHeaders(actual), getHeaders(prepares[:10])) {
		t.Fatalf("the replaced file has %d prepares and error %v, expected 10", len(actual), err)
	}
}

// A write-back mount uploads only the files that stay unchanged for some time.
func TestLightLoadLeavesAFileThatIsOldAndRecent(t *testing.T) {
	const uploadPassCount = 60
	archive := vfs.NewMemoryFileSystem(testBlockSize, 1)
	storage := openArchivedStorage(t, archive, false)
	var uploadedOp uint64
	for _, prepare := range buildChain(newRandom(1), wire.PrepareHeader{}, 1, 500) {
		commitAndArchive(t, storage, []*wire.Prepare{prepare})
		files := listArchive(t, archive)
		for _, file := range files {
			if file.LastOp+uploadPassCount <= prepare.Op {
				uploadedOp = max(uploadedOp, file.LastOp)
			}
		}
		if prepare.Op > uploadedOp+uploadPassCount || len(files) > 2*defaultListingPassCount+4 {
			t.Fatalf("at op %d, op %d is uploaded and the archive has %d files", prepare.Op, uploadedOp, len(files))
		}
	}
}

// appendOnlyFileSystem refuses to delete archive files.
type appendOnlyFileSystem struct{ vfs.FileSystem }

func (f appendOnlyFileSystem) Remove(name string) error {
	if _, isArchiveFile := ParseArchiveName(name); isArchiveFile {
		return fs.ErrPermission
	}
	return f.FileSystem.Remove(name)
}

func TestMergesEndInAStoreThatRefusesDeletion(t *testing.T) {
	archive := appendOnlyFileSystem{vfs.NewMemoryFileSystem(testBlockSize, 1)}
	storage, prepares := openArchivedStorage(t, archive, false), buildChain(newRandom(1), wire.PrepareHeader{}, 1, 20)
	for part := range slices.Chunk(prepares, 2) {
		commitAndArchive(t, storage, part)
		completeCompaction(storage)
	}
	var storedCount uint64
	for _, file := range listArchive(t, archive) {
		storedCount += file.LastOp - file.FirstOp + 1
	}
	if storedCount != 22 {
		t.Fatalf("the archive stores %d prepares, expected 22", storedCount)
	}
}

func TestSecondHistoryIsArchivedSeparately(t *testing.T) {
	archive := vfs.NewMemoryFileSystem(testBlockSize, 1)
	var expected []ArchiveFile
	for index, opCount := range []int{9, 2} {
		storage, historyID := openArchivedStorage(t, archive, false), wire.HistoryID{byte(1 + index)}
		require.NoError(t, storage.WriteMetadata(Metadata{HistoryID: historyID}))
		prepares := buildChain(newRandom(uint64(1+index)), wire.PrepareHeader{}, 1, opCount)
		commitAndArchive(t, storage, prepares)
		completeCompaction(storage)
		expected = append(expected, NewArchiveFile(historyID, prepares))
	}
	if files := listArchive(t, archive); !slices.Equal(files, expected) {
		t.Fatalf("archive is %+v, expected %+v", files, expected)
	}
}

func TestArchiveDirectoryIsCreatedOncePossible(t *testing.T) {
	obstacle := filepath.Join(t.TempDir(), "volume")
	require.NoError(t, os.WriteFile(obstacle, nil, 0o600))
	archive := vfs.NewArchiveFileSystem(filepath.Join(obstacle, "replica-1"))
	storage := openArchivedStorage(t, archive, false)
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 9)
	commitAndArchive(t, storage, prepares[:3])
	require.ErrorText(t, errors.New(storage.Log.GetStatus().ArchiveError), "not a directory")

	// The second pass finds that the directory has vanished, and archives the retained log again.
	for _, next := range [][]*wire.Prepare{prepares[3:6], prepares[6:]} {
		require.NoError(t, os.RemoveAll(obstacle))
		commitAndArchive(t, storage, next)
		files := listArchive(t, archive)
		if files[0].FirstOp != 1 || files[len(files)-1].LastOp != next[2].Op {
			t.Fatalf("archive is %+v, expected ops 1 to %d", files, next[2].Op)
		}
	}
}

// stalledFileSystem blocks like an unreachable network file system until resume is closed.
type stalledFileSystem struct {
	vfs.FileSystem
	resume chan struct{}
}

func (f stalledFileSystem) SyncDirectory() error {
	<-f.resume
	return f.FileSystem.SyncDirectory()
}

func TestStalledArchiveDelaysNothingAndShowsAsLag(t *testing.T) {
	archive := stalledFileSystem{vfs.NewMemoryFileSystem(testBlockSize, 1), make(chan struct{})}
	storage := openArchivedStorage(t, archive, true)
	commitAndArchive(t, storage, buildChain(newRandom(1), wire.PrepareHeader{}, 1, 3))
	if status := storage.Log.GetStatus(); status.ArchiveLag == 0 || status.ArchivedOp != 0 {
		t.Errorf("status is %+v, expected a lag", status)
	}
	close(archive.resume)
	waitUntil(t, "op 3 is archived", func() bool {
		status := storage.Log.GetStatus()
		return status.ArchivedOp == 3 && status.ArchiveLag == 0
	})
}

func TestReplacedArchiveDirectoryGetsTheRetainedLog(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "replica-1")
	archive := vfs.NewArchiveFileSystem(directory)
	options := Options{SegmentSize: 4096, RetentionBytes: 1 << 30, Archives: storetest.NewStores(archive)}
	storage := openStorage(t, vfs.NewMemoryFileSystem(testBlockSize, 1), options)
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 30)
	commitAndArchive(t, storage, prepares[:29])
	// This is what the replica sees when a volume is mounted late.
	require.NoError(t, errors.Join(os.Rename(directory, directory+"-hidden"), os.Mkdir(directory, 0o700)))
	commitAndArchive(t, storage, prepares[29:])
	if files := listArchive(t, archive); files[0].FirstOp != 1 || files[len(files)-1].LastOp != 30 {
		t.Fatalf("archive is %+v, expected ops 1 to 30", files)
	}
}
