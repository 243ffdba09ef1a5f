package storage

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestManifestDependsOnlyOnContent(t *testing.T) {
	_, incremental, prepares := createLog(t, 1, 20)
	random, chunks := newRandom(1), map[uint64][]byte{}
	for _, prepare := range prepares {
		changes := drawChunks(random, 4)
		maps.Copy(chunks, changes)
		manifest, err := writeCheckpoint(incremental, prepare.PrepareHeader, changes)
		require.NoError(t, err)
		_, fresh, _ := createLog(t, 2, 0)
		expected, err := writeCheckpoint(fresh, prepare.PrepareHeader, chunks)
		require.NoError(t, err)
		if !bytes.Equal(manifest.Encode(), expected.Encode()) || manifest.StateHash != expected.StateHash {
			t.Fatalf("op %d: the incremental manifest differs from the full one", prepare.Op)
		}
	}
}

func TestPinnedCheckpointSurvivesAndSpaceIsReused(t *testing.T) {
	fileSystem, storage, prepares := createLog(t, 1, 300)
	random := newRandom(1)
	pinnedChunks := drawChunks(random, 30)
	_, err := writeCheckpoint(storage, prepares[0].PrepareHeader, pinnedChunks)
	require.NoError(t, err)
	pinned := storage.Checkpoints.PinLatest()
	for _, prepare := range prepares[1:] {
		_, err := writeCheckpoint(storage, prepare.PrepareHeader, drawChunks(random, random.IntN(30)))
		require.NoError(t, err)
	}
	requireChunks(t, storage, pinned, pinnedChunks)
	if size, limit := len(fileSystem.GetContent(chunkFileName)), 3*12*512; size > limit {
		t.Fatalf("the chunk file has %d bytes, expected at most %d", size, limit)
	}
	storage.Checkpoints.Unpin(pinned)
	_, err = storage.Checkpoints.ReadStoredChunk(pinned, 0)
	require.ErrorIs(t, err, ErrNotRetained, "")
}

func TestOnlyOneWriterAtATime(t *testing.T) {
	_, storage, prepares := createLog(t, 1, 1)
	writer, err := storage.Checkpoints.Begin(prepares[0].PrepareHeader)
	require.NoError(t, err)
	require.ErrorText(t, writer.WriteChunk(1, make([]byte, MaxChunkSize+1)), "limit")
	_, err = storage.Checkpoints.Begin(prepares[0].PrepareHeader)
	require.ErrorIs(t, err, ErrBusy, "")
	writer.Abort()
	_, err = writer.Commit()
	require.ErrorText(t, err, "aborted")
	_, err = writeCheckpoint(storage, prepares[0].PrepareHeader, nil)
	require.NoError(t, err)
}

func TestInstallFetchesOnlyChangedAndCorruptChunks(t *testing.T) {
	random := newRandom(1)
	chunks := map[uint64][]byte{1: drawBytes(random, 512), 2: drawBytes(random, 512), 3: drawBytes(random, 512)}
	fileSystem, receiver, prepares := createLog(t, 1, 2)
	old, err := writeCheckpoint(receiver, prepares[0].PrepareHeader, chunks)
	require.NoError(t, err)
	fileSystem.GetContent(chunkFileName)[old.offsets[0]] ^= 1
	_, err = loadCheckpoint(receiver, old)
	require.ErrorIs(t, err, ErrCorrupt, "chunk 0x1")

	_, donor, donorPrepares := createLog(t, 2, 9)
	chunks[3] = drawBytes(random, 512)
	manifest, err := writeCheckpoint(donor, donorPrepares[8].PrepareHeader, chunks)
	require.NoError(t, err)
	installer, err := receiver.Checkpoints.BeginInstall(manifest.Encode())
	require.NoError(t, err)
	if missing := installer.GetMissing(); !slices.Equal(missing, []int{0, 2}) {
		t.Fatalf("missing chunks are %v, expected [0 2]", missing)
	}
	_, err = installer.Commit()
	require.ErrorText(t, err, "lacks 2 chunks")
	for _, index := range []int{2, 0, 2} {
		stored, err := donor.Checkpoints.ReadStoredChunk(manifest, index)
		require.NoError(t, err)
		require.ErrorIs(t, installer.WriteStoredChunk(index, stored[1:]), ErrCorrupt, "")
		require.ErrorIs(t, installer.WriteStoredChunk(3, stored), ErrCorrupt, "index 3")
		require.NoError(t, installer.WriteStoredChunk(index, stored))
	}
	_, err = installer.Commit()
	require.NoError(t, err)

	// Open completes the Log.Reset that the crash prevented.
	receiver = reopenAfterPowerLoss(t, fileSystem)
	requireRecovered(t, receiver, nil, false)
	requireChunks(t, receiver, receiver.Recovered.Checkpoint, chunks)
	if oldestOp := receiver.Log.GetOldestOp(); oldestOp != 10 {
		t.Fatalf("the oldest op is %d, expected 10", oldestOp)
	}
}

func TestInstallRefusesABadManifest(t *testing.T) {
	_, storage, _ := createLog(t, 1, 0)
	_, err := storage.Checkpoints.BeginInstall([]byte("short"))
	require.ErrorIs(t, err, ErrCorrupt, "")
	_, err = storage.Checkpoints.BeginInstall(newManifest(wire.ClusterID{9}, wire.PrepareHeader{}, nil, nil).Encode())
	require.ErrorIs(t, err, ErrIncompatible, "cluster 09")
}

func TestZeroRunsRoundTrip(t *testing.T) {
	random := newRandom(1)
	for size := range 2200 {
		data := make([]byte, size)
		for range random.IntN(5) {
			copy(data[random.IntN(size+1):], drawBytes(random, random.IntN(1+size/3)))
		}
		checkZeroRunsRoundTrip(t, data)
	}
}

func checkZeroRunsRoundTrip(t *testing.T, data []byte) {
	stored := removeZeroRuns(data, make([]byte, getEncodingBound(len(data))))
	if (len(stored) == 0) != isAllZero(data) || len(stored) > len(data) {
		t.Fatalf("%d bytes are stored in %d", len(data), len(stored))
	}
	if len(stored) > 0 {
		restored, err := restoreZeroRuns(stored, bytes.Repeat([]byte{1}, len(data)))
		if err != nil || !bytes.Equal(restored, data) {
			t.Fatalf("%d bytes were restored wrongly or with error %v", len(data), err)
		}
	}
}

func TestCheckpointWritesAreAtMostChunkWriteSize(t *testing.T) {
	const chunkSize, writeCount = 64 << 10, 16
	fileSystem, random := vfs.NewMemoryFileSystem(4096, 1), newRandom(1)
	writer, err := openStorage(t, fileSystem, testOptions).Checkpoints.Begin(wire.PrepareHeader{Op: 1})
	require.NoError(t, err)
	defer writer.Abort()
	callCount := fileSystem.GetCallCount()
	for id := range uint64(writeCount*chunkWriteSize/chunkSize + 1) {
		require.NoError(t, writer.WriteChunk(id, drawBytes(random, chunkSize)))
	}
	if count := fileSystem.GetCallCount() - callCount; count < writeCount {
		t.Fatalf("%d bytes took %d writes, expected at least %d", writeCount*chunkWriteSize, count, writeCount)
	}
}
