package storage

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

func TestAppendTakesOneWriteAndOneSync(t *testing.T) {
	fileSystem, storage, prepares := createLog(t, 1, 1)
	callCount := fileSystem.GetCallCount()
	require.NoError(t, storage.Log.Append(buildChain(newRandom(1), prepares[0].PrepareHeader, 1, 3)))
	if actual := fileSystem.GetCallCount() - callCount; actual != 2 {
		t.Fatalf("Append made %d calls, expected 2", actual)
	}
}

func TestAppendRejectsABrokenChain(t *testing.T) {
	_, storage, prepares := createLog(t, 1, 3)
	next := buildChain(newRandom(2), prepares[2].PrepareHeader, 1, 3)
	foreign := buildChain(newRandom(3), wire.PrepareHeader{Op: 3}, 1, 1)
	for _, invalid := range [][]*wire.Prepare{next[1:], {next[0], next[2]}, foreign} {
		require.ErrorText(t, storage.Log.Append(invalid), "does not follow")
	}
	require.NoError(t, storage.Log.Append(next))
}

func TestReadLimits(t *testing.T) {
	_, storage, prepares := createLog(t, 1, 5)
	for _, test := range []struct{ lastOp, maxBytes, expectedCount int }{
		{5, 0, 1}, {2, 1 << 20, 2}, {99, 1 << 20, 5}, {5, int(prepares[0].Size + prepares[1].Size), 2},
	} {
		actual, err := storage.Log.Read(1, uint64(test.lastOp), test.maxBytes)
		if err != nil || len(actual) != test.expectedCount {
			t.Errorf("%+v: read %d prepares with error %v", test, len(actual), err)
		}
	}
	for _, op := range []uint64{0, 6} {
		_, err := storage.Log.Read(op, 9, 0)
		require.ErrorIs(t, err, ErrNotRetained, "holds ops 1 to 5")
	}
}

func TestPrepareLargerThanASegment(t *testing.T) {
	fileSystem, storage, prepares := createLog(t, 1, 1)
	header := wire.PrepareHeader{Op: 2, View: 1, Parent: prepares[0].Checksum}
	prepares = append(prepares, wire.NewPrepare(header, [][]byte{drawBytes(newRandom(1), wire.MaxPackSize)}))
	prepares = append(prepares, buildChain(newRandom(1), prepares[1].PrepareHeader, 1, 2)...)
	require.NoError(t, storage.Log.Append(prepares[1:]))
	requireRecovered(t, reopenAfterPowerLoss(t, fileSystem), prepares, false)
}

func TestRetentionBoundsTheDiskAndKeepsUnreclaimableOps(t *testing.T) {
	fileSystem := vfs.NewMemoryFileSystem(testBlockSize, 1)
	options := Options{SegmentSize: 4096, RetentionBytes: 8 * 4096}
	storage := openStorage(t, fileSystem, options)
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 2000)
	appendEach(t, storage, prepares[:500])
	requireReadable(t, storage.Log, prepares[:500])
	for index := 500; index < len(prepares); index++ {
		storage.Log.SetReclaimableOp(uint64(index))
		appendEach(t, storage, prepares[index:index+1])
	}
	if limit := int(options.RetentionBytes) + (maxSpareCount+1)*options.SegmentSize; fileSystem.GetUsedBytes() > limit {
		t.Fatalf("the directory has %d bytes, expected at most %d", fileSystem.GetUsedBytes(), limit)
	}
	oldestOp := storage.Log.GetOldestOp()
	if retainedCount := 2001 - oldestOp; retainedCount < 40 {
		t.Fatalf("only %d ops are retained", retainedCount)
	}
	requireReadable(t, storage.Log, prepares[oldestOp-1:])
	_, err := storage.Log.Read(oldestOp-1, oldestOp, 0)
	require.ErrorIs(t, err, ErrNotRetained, "")
}

func TestFailingArchivePreventsRecyclingUntilItWorks(t *testing.T) {
	archive := vfs.NewMemoryFileSystem(testBlockSize, 1)
	archive.SetCapacity(1)
	storage := openStorage(t, vfs.NewMemoryFileSystem(testBlockSize, 1), Options{
		SegmentSize: 4096, Archives: storetest.NewStores(archive),
	})
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 200)
	storage.Log.SetReclaimableOp(100)
	appendEach(t, storage, prepares[:100])
	if status := storage.Log.GetStatus(); status.OldestOp != 1 || status.ArchiveError == "" {
		t.Fatalf("status is %+v, expected oldest op 1 and an error", status)
	}
	archive.SetCapacity(0)
	getRecordBytes(storage.fileSystem.(*vfs.MemoryFileSystem), storage.Log, 3)[200] ^= 1
	appendEach(t, storage, prepares[100:])
	if status := storage.Log.GetStatus(); status.OldestOp < 80 || status.ArchivedOp < 180 || status.ArchiveError != "" {
		t.Fatalf("status is %+v, expected recycling to have resumed", status)
	}
	files, err := ListArchive(objectstore.NewDirectory(archive))
	if err != nil || files[0].LastOp != 2 || files[1].FirstOp != 4 {
		t.Fatalf("archive is %+v with error %v, expected only corrupt op 3 to be missing", files, err)
	}
}

func TestFailedSyncIsNeverRetried(t *testing.T) {
	fileSystem, storage, prepares := createLog(t, 1, 3)
	next := buildChain(newRandom(2), prepares[2].PrepareHeader, 1, 1)
	fileSystem.FailNextSync()
	require.ErrorIs(t, storage.Log.Append(next), vfs.ErrSyncFailed, "append ops 4 to 4")
	require.ErrorIs(t, storage.Log.Append(next), vfs.ErrSyncFailed, "unusable")
	require.ErrorIs(t, storage.Log.Reset(next[0].PrepareHeader), vfs.ErrSyncFailed, "unusable")

	fileSystem.FailNextSync()
	require.ErrorIs(t, storage.WriteMetadata(Metadata{View: 1}), vfs.ErrSyncFailed, "write metadata")
	require.ErrorIs(t, storage.WriteMetadata(Metadata{View: 1}), vfs.ErrSyncFailed, "write metadata")

	fileSystem.FailNextSync()
	for range 2 {
		_, err := writeCheckpoint(storage, prepares[0].PrepareHeader, drawChunks(newRandom(1), 4))
		require.ErrorIs(t, err, vfs.ErrSyncFailed, "checkpoint")
	}
}

func TestFullDiskResumesWithoutRestart(t *testing.T) {
	for freeBytes := 1; freeBytes < 10000; freeBytes += testBlockSize {
		fileSystem, storage, prepares := createLog(t, uint64(freeBytes), 3)
		next := buildChain(newRandom(2), prepares[2].PrepareHeader, 1, 40)
		chunks := drawChunks(newRandom(1), 20)
		fileSystem.SetCapacity(fileSystem.GetUsedBytes() + freeBytes)
		for range 3 {
			require.ErrorIs(t, storage.Log.Append(next), vfs.ErrNoSpace, "")
			_, err := writeCheckpoint(storage, prepares[0].PrepareHeader, chunks)
			require.ErrorIs(t, err, vfs.ErrNoSpace, "")
		}
		require.NoError(t, storage.WriteMetadata(Metadata{View: 2}))
		fileSystem.SetCapacity(0)
		require.NoError(t, storage.Log.Append(next))
		_, err := writeCheckpoint(storage, prepares[2].PrepareHeader, chunks)
		require.NoError(t, err)
		storage = reopenAfterPowerLoss(t, fileSystem)
		requireRecovered(t, storage, next, false)
		requireChunks(t, storage, storage.Recovered.Checkpoint, chunks)
	}
}

// TestConcurrentUseOnDisk runs every lane of a server at once on real files.
func TestConcurrentUseOnDisk(t *testing.T) {
	fileSystem, err := vfs.NewOSFileSystem(t.TempDir() + "/nested/data")
	require.NoError(t, err)
	archive, err := vfs.NewOSFileSystem(t.TempDir())
	require.NoError(t, err)
	options := Options{SegmentSize: 64 << 10, RetentionBytes: 256 << 10,
		Archives: storetest.NewStores(archive), UseGoroutines: true,
		CheckpointBytesPerSecond: 256 << 20}
	storage := openStorage(t, fileSystem, options)
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 3000)
	chunks := map[uint64][]byte{}

	var group sync.WaitGroup
	appended := make(chan wire.PrepareHeader, 1)
	group.Go(func() {
		random := newRandom(2)
		for head := range appended {
			changes := drawChunks(random, 4)
			maps.Copy(chunks, changes)
			if _, err := writeCheckpoint(storage, head, changes); err != nil {
				t.Error(err)
			}
			storage.Log.SetReclaimableOp(head.Op)
			op := storage.Log.GetOldestOp()
			read, err := storage.Log.Read(op, op, 0)
			if !errors.Is(err, ErrNotRetained) && (err != nil || read[0].Checksum != prepares[op-1].Checksum) {
				t.Errorf("reading op %d returned the wrong prepare or error %v", op, err)
			}
		}
	})
	for batch := range slices.Chunk(prepares, 10) {
		require.NoError(t, storage.Log.Append(batch))
		if batch[0].Op%100 == 1 {
			appended <- batch[0].PrepareHeader
		}
	}
	close(appended)
	group.Wait()
	waitUntil(t, "old segments are recycled", func() bool {
		return storage.Log.GetStatus().Bytes <= options.RetentionBytes
	})
	require.NoError(t, storage.Close())

	verification, err := Verify(fileSystem)
	if err != nil || len(verification.Problems) > 0 || verification.Head.Op != 3000 {
		t.Fatalf("Verify returned %+v and error %v", verification, err)
	}
	storage = openStorage(t, fileSystem, options)
	defer vfs.CloseFile(storage)
	requireRecovered(t, storage, prepares[2901:], false)
	requireChunks(t, storage, storage.Recovered.Checkpoint, chunks)
	requireReadable(t, storage.Log, prepares[storage.Log.GetOldestOp()-1:])
}

func TestLogMovesToAPrefilledFile(t *testing.T) {
	fileSystem := vfs.NewMemoryFileSystem(testBlockSize, 1)
	storage := openStorage(t, fileSystem, Options{SegmentSize: 64 << 10, RetentionBytes: 1 << 20, UseGoroutines: true})
	waitUntil(t, "a spare file is prefilled", storage.Log.shouldSwitchToPrefilledFile)
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 3)
	appendEach(t, storage, prepares)
	if storage.Log.writtenSize != 64<<10 {
		t.Fatalf("the log writes to a file of %d bytes, expected a whole segment", storage.Log.writtenSize)
	}
	require.NoError(t, storage.Close())
	requireRecovered(t, reopenAfterPowerLoss(t, fileSystem), prepares, false)
}
