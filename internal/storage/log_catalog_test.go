package storage

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func requirePrefixRecyclable(t *testing.T, log *Log, firstOp uint64, expected bool) {
	t.Helper()
	if actual := log.IsPrefixRecyclable(firstOp); actual != expected {
		t.Fatalf("IsPrefixRecyclable(%d) is %t, expected %t", firstOp, actual, expected)
	}
}

func TestResetLogIsRecyclableOnlyAtTheRecordedOp(t *testing.T) {
	fileSystem := vfs.NewMemoryFileSystem(testBlockSize, 1)
	storage := openStorage(t, fileSystem, testOptions)
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 30)
	accepted := &catalog.Catalog{Gaps: []catalog.OpRange{{FirstOp: 1, LastOp: 10}}}
	for _, op := range []uint64{10, 20} {
		_, err := writeCheckpoint(storage, prepares[op-1].PrepareHeader, nil)
		require.NoError(t, err)
		require.NoError(t, storage.Log.Reset(prepares[op-1].PrepareHeader))
		appendEach(t, storage, prepares[op:op+5])
		storage = reopenAfterPowerLoss(t, fileSystem)
		requirePrefixRecyclable(t, storage.Log, op+1, false)
		storage.Log.SetCatalog(accepted, true)
		requirePrefixRecyclable(t, storage.Log, op+1, op == 10)
		requirePrefixRecyclable(t, storage.Log, op+2, false)
	}
}

func TestPrefixIsRecyclableOnceTheArchiveReachesTheNextCheckpoint(t *testing.T) {
	storage := openArchivedStorage(t, vfs.NewMemoryFileSystem(testBlockSize, 1), false)
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 20)
	commitAndArchive(t, storage, prepares[:10])
	requirePrefixRecyclable(t, storage.Log, 5, false)
	appendEach(t, storage, prepares[10:15])
	_, err := writeCheckpoint(storage, prepares[14].PrepareHeader, nil)
	require.NoError(t, err)
	requirePrefixRecyclable(t, storage.Log, 5, false)
	commitAndArchive(t, storage, prepares[15:])
	requirePrefixRecyclable(t, storage.Log, 5, true)
}
