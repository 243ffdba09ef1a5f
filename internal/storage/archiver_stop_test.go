package storage

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestCloseArchivesEveryCommittedOp(t *testing.T) {
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 6)
	for _, writtenCount := range []uint64{0, 3, 5, 6} {
		archive := vfs.NewMemoryFileSystem(testBlockSize, 1)
		storage := openArchivedStorage(t, archive, true)
		appendEach(t, storage, prepares[:writtenCount])
		storage.Log.MarkFinalCommit(prepares[4].GetPosition(), func(op uint64) *wire.Prepare {
			if op <= writtenCount {
				return nil
			}
			return prepares[op-1]
		})
		require.NoError(t, errors.Join(storage.Close(), storage.Log.CheckArchiveIsComplete()))
		var actual []*wire.Prepare
		for _, file := range listArchive(t, archive) {
			content, err := file.Read(objectstore.NewDirectory(archive))
			require.NoError(t, err)
			actual = append(actual, content...)
		}
		if !slices.Equal(getHeaders(actual), getHeaders(prepares[:5])) {
			t.Errorf("the archive has %d ops after %d were written, expected 5", len(actual), writtenCount)
		}
	}
}

func TestCloseReportsUnarchivedOps(t *testing.T) {
	archive := vfs.NewMemoryFileSystem(testBlockSize, 1)
	storage := openArchivedStorage(t, archive, false)
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 5)
	commitAndArchive(t, storage, prepares[:2])
	archive.SetCapacity(1)
	commitAndArchive(t, storage, prepares[2:])
	require.NoError(t, storage.Close())
	require.ErrorIs(t, storage.Log.CheckArchiveIsComplete(), ErrUnarchived, "ops 3 to 5")
}

func TestCloseReplacesOrReportsADeletedObject(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		archive := vfs.NewMemoryFileSystem(testBlockSize, 1)
		storage := openArchivedStorage(t, archive, false)
		prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 5)
		commitAndArchive(t, storage, prepares[:2])
		commitAndArchive(t, storage, prepares[2:])
		require.NoError(t, archive.Remove(listArchive(t, archive)[0].GetName()))
		if isFull {
			archive.SetCapacity(1)
		}
		require.NoError(t, storage.Close())
		if err := storage.Log.CheckArchiveIsComplete(); isFull {
			require.ErrorIs(t, err, ErrUnarchived, "ops 1 to 5")
		} else if firstOp := listArchive(t, archive)[0].FirstOp; err != nil || firstOp != 1 {
			t.Fatalf("the error is %v and the archive starts at op %d, expected none and op 1", err, firstOp)
		}
	}
}

// renameHookFileSystem calls beforeRename before it gives an archive file its name.
type renameHookFileSystem struct {
	vfs.FileSystem
	beforeRename func() error
}

func (f renameHookFileSystem) Rename(oldName, newName string) error {
	if strings.HasSuffix(newName, ".archive") {
		if err := f.beforeRename(); err != nil {
			return err
		}
	}
	return f.FileSystem.Rename(oldName, newName)
}

func TestOldProcessDoesNotRenameTheFileOfItsReplacement(t *testing.T) {
	archive, prepares := vfs.NewMemoryFileSystem(testBlockSize, 1), buildChain(newRandom(1), wire.PrepareHeader{}, 1, 5)
	replacement := openArchivedStorage(t, renameHookFileSystem{archive, func() error { return os.ErrClosed }}, false)
	old := openArchivedStorage(t, renameHookFileSystem{archive, func() error {
		commitAndArchive(t, replacement, prepares[:1]) // It gets no further than its own rename.
		return nil
	}}, false)
	appendEach(t, old, prepares)
	old.Log.FlushArchive()
	for _, file := range listArchive(t, archive) {
		_, err := file.Read(objectstore.NewDirectory(archive))
		require.NoError(t, err)
	}
}

func TestPrunedOpsAreNotArchivedAgain(t *testing.T) {
	archive := vfs.NewMemoryFileSystem(testBlockSize, 1)
	require.NoError(t, StartMarker{testHistoryID, 3}.CreateFile(objectstore.NewDirectory(archive)))
	commitAndArchive(t, openArchivedStorage(t, archive, false), buildChain(newRandom(1), wire.PrepareHeader{}, 1, 5))
	if ranges := listArchivedRanges(t, archive); !slices.Equal(ranges, []catalog.OpRange{{FirstOp: 4, LastOp: 5}}) {
		t.Fatalf("the archive has %v, expected ops 4 to 5", ranges)
	}
}

// The marker has come with a pruned copy of the store.
func TestOpsBeforeAMarkerThatTheCurrentCatalogLacksAreArchived(t *testing.T) {
	for firstOp := uint64(1); firstOp <= 4; firstOp++ {
		archive := vfs.NewMemoryFileSystem(testBlockSize, 1)
		require.NoError(t, StartMarker{testHistoryID, 3}.CreateFile(objectstore.NewDirectory(archive)))
		storage := openArchivedStorage(t, archive, false)
		commitAndArchive(t, storage, buildChain(newRandom(1), wire.PrepareHeader{}, 1, 5))
		storage.Log.SetCatalog(&catalog.Catalog{FirstOp: firstOp}, true)
		storage.Log.FlushArchive()
		expected := []catalog.OpRange{{FirstOp: firstOp, LastOp: 5}}
		if ranges := listArchivedRanges(t, archive); !slices.Equal(ranges, expected) {
			t.Errorf("the archive has %v, expected %v", ranges, expected)
		}
	}
}

// A replica with a short log has begun the store after the first op, whose checkpoint no replica has retained.
func TestStoreWithoutTheCheckpointOfAPruneGetsTheOpsSinceALocalState(t *testing.T) {
	archive, prepares := vfs.NewMemoryFileSystem(testBlockSize, 1), buildChain(newRandom(1), wire.PrepareHeader{}, 1, 6)
	later := prepares[4:]
	require.NoError(t, NewArchiveFile(testHistoryID, later).Upload(objectstore.NewDirectory(archive), ArchiveOrigin{},
		later, nil))
	storage := openArchivedStorage(t, archive, false)
	require.NoError(t, storage.Log.Append(prepares))
	storage.Log.MarkCommitted(prepares[5].GetPosition())
	storage.Log.SetCatalog(&catalog.Catalog{FirstOp: 3}, true)
	storage.Log.FlushArchive()
	if ranges := listArchivedRanges(t, archive); !slices.Equal(ranges, []catalog.OpRange{{FirstOp: 1, LastOp: 6}}) {
		t.Fatalf("the archive has %v, expected ops 1 to 6", ranges)
	}
}

// The log begins after a checkpoint, so only that state precedes the first op.
func TestStoreWithoutTheCheckpointOfAPruneGetsTheOpsSinceALocalCheckpoint(t *testing.T) {
	archive, prepares := vfs.NewMemoryFileSystem(testBlockSize, 1), buildChain(newRandom(1), wire.PrepareHeader{}, 1, 8)
	later := prepares[6:]
	require.NoError(t, NewArchiveFile(testHistoryID, later).Upload(objectstore.NewDirectory(archive), ArchiveOrigin{},
		later, nil))
	storage := openArchivedStorage(t, archive, false)
	_, err := writeCheckpoint(storage, prepares[1].PrepareHeader, map[uint64][]byte{1: {1}})
	require.NoError(t, errors.Join(err, storage.Log.Reset(prepares[1].PrepareHeader), storage.Log.Append(prepares[2:])))
	storage.Log.MarkCommitted(prepares[7].GetPosition())
	storage.Log.SetCatalog(&catalog.Catalog{FirstOp: 5}, true)
	storage.Log.FlushArchive()
	if ranges := listArchivedRanges(t, archive); !slices.Equal(ranges, []catalog.OpRange{{FirstOp: 3, LastOp: 8}}) {
		t.Fatalf("the archive has %v, expected ops 3 to 8", ranges)
	}
}
