package storage

import (
	"fmt"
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
