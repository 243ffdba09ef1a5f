package storage

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// reopenWithCorruptRecords returns a log of 40 ops whose records at checkpointOp and the next op are corrupt.
func reopenWithCorruptRecords(t *testing.T, checkpointOp uint64) (*Storage, []*wire.Prepare) {
	fileSystem, storage, prepares := createLog(t, 1, 40)
	_, err := writeCheckpoint(storage, prepares[checkpointOp-1].PrepareHeader, nil)
	require.NoError(t, err)
	clear(getRecordBytes(fileSystem, storage.Log, checkpointOp))
	clear(getRecordBytes(fileSystem, storage.Log, checkpointOp+1))
	return reopenAfterPowerLoss(t, fileSystem), prepares
}

func TestCorruptRecordsAtTheCheckpointKeepTheEarlierLog(t *testing.T) {
	for checkpointOp := uint64(1); checkpointOp < 40; checkpointOp++ {
		storage, prepares := reopenWithCorruptRecords(t, checkpointOp)
		requireRepairableLog(t, storage, prepares, checkpointOp)
	}
}

func TestLaterCommitConnectsACheckpointOfAnEarlierRelease(t *testing.T) {
	const checkpointOp = 30
	fileSystem, storage, prepares := createLog(t, 1, 40)
	manifest, err := writeCheckpoint(storage, prepares[checkpointOp-1].PrepareHeader, nil)
	require.NoError(t, err)
	require.NoError(t, storage.Checkpoints.manifestFile.write(manifest.Encode()))
	clear(getRecordBytes(fileSystem, storage.Log, checkpointOp))
	clear(getRecordBytes(fileSystem, storage.Log, checkpointOp+1))
	requireRepairableLog(t, reopenAfterPowerLoss(t, fileSystem), prepares, checkpointOp)
}

// requireRepairableLog requires that the log starts at op 1, and that a peer can supply its record at checkpointOp.
func requireRepairableLog(t *testing.T, storage *Storage, prepares []*wire.Prepare, checkpointOp uint64) {
	t.Helper()
	if oldestOp := storage.Log.GetOldestOp(); oldestOp != 1 {
		t.Fatalf("checkpointOp %d: the oldest op is %d, expected 1", checkpointOp, oldestOp)
	}
	if ops := storage.Log.GetCorruptOps(); !slices.Equal(ops, []uint64{checkpointOp}) {
		t.Fatalf("the corrupt ops are %v, expected %d", ops, checkpointOp)
	}
	require.NoError(t, storage.Log.Append(prepares[checkpointOp:]))
	require.NoError(t, storage.Log.RepairRecords(prepares[checkpointOp-1:]))
	requireReadable(t, storage.Log, prepares)
}
