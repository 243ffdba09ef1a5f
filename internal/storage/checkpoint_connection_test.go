package storage

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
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

func TestKnownBugCorruptRecordsAtTheCheckpointDropTheEarlierLog(t *testing.T) {
	storage, _ := reopenWithCorruptRecords(t, 39)
	var violation error
	if oldestOp := storage.Log.GetOldestOp(); oldestOp != 1 {
		violation = fmt.Errorf("the oldest op is %d, expected 1", oldestOp)
	}
	knownbug.ExpectFailure(t, violation)
}
