package storage

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// boundedDisk reports the space that its capacity leaves.
type boundedDisk struct {
	*vfs.MemoryFileSystem
	capacityBytes int
}

func (d boundedDisk) GetAvailableBytes() (int64, error) {
	return int64(d.capacityBytes - d.GetUsedBytes()), nil
}

func drawDenseChunks(seed uint64, count int) map[uint64][]byte {
	random, chunks := newRandom(seed), map[uint64][]byte{}
	for id := range uint64(count) {
		chunks[id] = drawBytes(random, 1<<10)
	}
	return chunks
}

// The state takes a third of the disk, and changes completely between two checkpoints.
func TestLogLeavesTheSpaceOfTheNextCheckpoint(t *testing.T) {
	const chunkCount = 100
	disk := boundedDisk{vfs.NewMemoryFileSystem(testBlockSize, 1), 3 * chunkCount << 10}
	disk.SetCapacity(disk.capacityBytes)
	storage, random := openStorage(t, disk, testOptions), newRandom(1)
	var head wire.PrepareHeader
	for checkpointCount, checkpointOp := uint64(0), uint64(0); checkpointCount < 5; {
		prepares := buildChain(random, head, 1, 1)
		appendEach(t, storage, prepares)
		head = prepares[0].PrepareHeader
		if checkpointOp == 0 || storage.Log.NeedsCheckpoint(checkpointOp, head.Op) {
			_, err := writeCheckpoint(storage, head, drawDenseChunks(checkpointCount, chunkCount))
			require.NoError(t, err)
			checkpointOp, checkpointCount = head.Op, checkpointCount+1
			storage.Log.SetReclaimableOp(checkpointOp)
		}
	}
}

func TestInstallReusesTheIntactChunksOfAnAbortedOne(t *testing.T) {
	_, source, prepares := createLog(t, 1, 2)
	chunks := drawDenseChunks(1, 10)
	manifest, err := writeCheckpoint(source, prepares[1].PrepareHeader, chunks)
	require.NoError(t, err)
	for _, isOverwritten := range []bool{false, true} {
		fileSystem, target, _ := createLog(t, 1, 2)
		installChunks := func(expectedMissingCount, count int) *Installer {
			installer, err := target.Checkpoints.BeginInstall(manifest.Encode())
			require.NoError(t, err)
			missing := installer.GetMissing()
			if len(missing) != expectedMissingCount {
				t.Fatalf("%d chunks are missing, expected %d", len(missing), expectedMissingCount)
			}
			for _, index := range missing[:count] {
				stored, err := source.Checkpoints.ReadStoredChunk(manifest, index)
				require.NoError(t, err)
				require.NoError(t, installer.WriteStoredChunk(index, stored))
			}
			return installer
		}
		installChunks(10, 3).Abort()
		installChunks(7, 3).Abort()
		missingCount := 4
		if isOverwritten {
			_, err := writeCheckpoint(target, prepares[0].PrepareHeader, drawDenseChunks(2, 2))
			require.NoError(t, err)
			missingCount += 2
		}
		_, err := installChunks(missingCount, missingCount).Commit()
		require.NoError(t, err)
		target = reopenAfterPowerLoss(t, fileSystem)
		requireChunks(t, target, target.Recovered.Checkpoint, chunks)
	}
}
