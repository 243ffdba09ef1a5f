package storage

import (
	"fmt"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// The last write holds ops 4 to 7. Each of them is torn in turn, with a checkpoint at or after it.
func TestTornWriteBelowTheCheckpointLeavesNoUnreadableOp(t *testing.T) {
	for tornOp := uint64(4); tornOp <= 7; tornOp++ {
		for checkpointOp := tornOp; checkpointOp <= 8; checkpointOp++ {
			t.Run(fmt.Sprintf("torn op %d, checkpoint %d", tornOp, checkpointOp), func(t *testing.T) {
				checkTornWriteBelowCheckpoint(t, tornOp, checkpointOp)
			})
		}
	}
}

func checkTornWriteBelowCheckpoint(t *testing.T, tornOp, checkpointOp uint64) {
	fileSystem := vfs.NewMemoryFileSystem(testBlockSize, 1)
	storage := openStorage(t, fileSystem, Options{RetentionBytes: 1 << 30})
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 10)
	appendEach(t, storage, prepares[:3])
	_, err := writeCheckpoint(storage, prepares[checkpointOp-1].PrepareHeader, nil)
	require.NoError(t, err)
	require.NoError(t, storage.Log.Append(prepares[3:7])) // A write that is complete before the checkpoint cannot tear.
	clear(getRecordBytes(fileSystem, storage.Log, tornOp)[recordHeaderSize:])

	storage = reopenAfterPowerLoss(t, fileSystem)
	requireRecovered(t, storage, nil, false)
	require.NoError(t, storage.Log.Append(prepares[checkpointOp:]))
	requireReadable(t, storage.Log, prepares[storage.Log.GetOldestOp()-1:])
	// The archiver also reads the committed ops before the gap.
	for op := uint64(1); op <= checkpointOp; op++ {
		if storage.Log.findSegment(op) != nil {
			_, err := storage.Log.readRecords(op, op, 0)
			require.NoError(t, err)
		}
	}
	requireRecovered(t, reopenAfterPowerLoss(t, fileSystem), prepares[checkpointOp:], false)
}

// The write of ops 4 to 7 is complete before the checkpoint, so the log keeps it and a peer supplies corruptOp.
func TestCorruptLastWriteBelowTheCheckpointIsRepairable(t *testing.T) {
	for corruptOp := uint64(4); corruptOp <= 7; corruptOp++ {
		for checkpointOp := corruptOp; checkpointOp <= 7; checkpointOp++ {
			fileSystem := vfs.NewMemoryFileSystem(testBlockSize, 1)
			storage := openStorage(t, fileSystem, Options{RetentionBytes: 1 << 30})
			prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 10)
			appendEach(t, storage, prepares[:3])
			require.NoError(t, storage.Log.Append(prepares[3:7]))
			_, err := writeCheckpoint(storage, prepares[checkpointOp-1].PrepareHeader, nil)
			require.NoError(t, err)
			clear(getRecordBytes(fileSystem, storage.Log, corruptOp)[recordHeaderSize:])

			storage = reopenAfterPowerLoss(t, fileSystem)
			requireRecovered(t, storage, prepares[checkpointOp:7], false)
			if ops := storage.Log.GetCorruptOps(); !slices.Equal(ops, []uint64{corruptOp}) {
				t.Fatalf("checkpointOp %d: the corrupt ops are %v, expected %d", checkpointOp, ops, corruptOp)
			}
			require.NoError(t, storage.Log.Append(prepares[7:]))
			require.NoError(t, storage.Log.RepairRecords(prepares[corruptOp-1:]))
			requireReadable(t, storage.Log, prepares)
			requireRecovered(t, reopenAfterPowerLoss(t, fileSystem), prepares[checkpointOp:], false)
		}
	}
}
