package storage

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestRangesShowAnArchiveFileThatIsDeletedWhileTheReplicaRuns(t *testing.T) {
	archive := vfs.NewMemoryFileSystem(testBlockSize, 1)
	storage := openStorage(t, vfs.NewMemoryFileSystem(testBlockSize, 1), Options{SegmentSize: 4096, Archive: archive})
	storage.Log.SetReclaimableOp(50)
	commitAndArchive(t, storage, buildChain(newRandom(1), wire.PrepareHeader{}, 1, 60))
	deleted := listArchive(t, archive)[1]
	require.NoError(t, archive.Remove(deleted.GetName()))
	for range 60 {
		storage.Log.FlushArchive()
	}
	if ranges := storage.Log.GetArchiveRanges(); len(ranges) != 2 || ranges[0].LastOp+1 != deleted.FirstOp {
		t.Fatalf("ranges are %v, expected a gap from op %d", ranges, deleted.FirstOp)
	}
}
