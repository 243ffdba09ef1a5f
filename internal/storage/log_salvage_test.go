package storage

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// reopenWithUnreadableOp closes storage, and opens it with a bad sector in the record of op.
func reopenWithUnreadableOp(t *testing.T, storage *Storage, fileSystem vfs.FileSystem, op uint64) *Storage {
	t.Helper()
	name := getSegmentName(storage.Log.findSegment(op).fileNumber)
	disk := badSectorDisk{fileSystem, name, int64(storage.Log.findEntry(op).offset)}
	require.NoError(t, storage.Close())
	return openStorage(t, disk, testOptions)
}

func requireSalvaged(t *testing.T, storage *Storage, expected []*wire.Prepare) {
	t.Helper()
	if actual := storage.Recovered.Salvaged; !slices.Equal(getHeaders(actual), getHeaders(expected)) {
		t.Fatalf("salvaged %d prepares, expected %d", len(actual), len(expected))
	}
}

func TestSalvagedPreparesLastUntilTheLostPositionIsCleared(t *testing.T) {
	fileSystem, storage, prepares := createLog(t, 1, 100)
	reopenWithUnreadableOp(t, storage, fileSystem, 60)
	storage = reopenAfterPowerLoss(t, fileSystem)
	requireSalvaged(t, storage, prepares[60:])

	reopenWithUnreadableOp(t, storage, fileSystem, 30)
	storage = reopenAfterPowerLoss(t, fileSystem)
	requireSalvaged(t, storage, slices.Concat(prepares[30:59], prepares[60:]))

	require.NoError(t, storage.WriteMetadata(Metadata{WasVerified: true}))
	names, err := fileSystem.List()
	require.NoError(t, err)
	if slices.Contains(names, salvageFileName) {
		t.Errorf("%s exists without a LostOp", salvageFileName)
	}
	storage = reopenAfterPowerLoss(t, fileSystem)
	requireSalvaged(t, reopenWithUnreadableOp(t, storage, fileSystem, 20), prepares[20:29])
}

func TestKnownBugSalvageOmitsTheEndOfALongLog(t *testing.T) {
	const bodySize = 1<<20 - wire.PrepareHeaderSize
	fileSystem := vfs.NewMemoryFileSystem(testBlockSize, 1)
	storage, body := openStorage(t, fileSystem, testOptions), bytes.Repeat([]byte{1}, bodySize)
	var head wire.PrepareHeader
	for range 2 + maxSalvagedBytes/bodySize {
		prepare := wire.NewPrepare(wire.PrepareHeader{Parent: head.Checksum, View: 1, Op: head.Op + 1}, [][]byte{body})
		require.NoError(t, storage.Log.Append([]*wire.Prepare{prepare}))
		head = prepare.PrepareHeader
	}
	name := getSegmentName(storage.Log.findSegment(1).fileNumber)
	require.NoError(t, storage.Close())
	salvaged := openStorage(t, badSectorDisk{fileSystem, name, bodySize / 2}, testOptions).Recovered.Salvaged
	var violation error
	if lastOp := salvaged[len(salvaged)-1].Op; lastOp != head.Op {
		violation = fmt.Errorf("the salvaged prepares end at op %d of %d", lastOp, head.Op)
	}
	knownbug.ExpectFailure(t, violation)
}

func TestCorruptCheckpointIsDiscardedWithoutSpaceForTheSalvageFile(t *testing.T) {
	fileSystem, storage, prepares := createLog(t, 1, 100)
	name := getSegmentName(storage.Log.findSegment(1).fileNumber)
	_, err := writeCheckpoint(storage, prepares[89].PrepareHeader, nil)
	require.NoError(t, err)
	require.NoError(t, storage.Close())
	require.NoError(t, fileSystem.Remove(name))
	storage = openStorage(t, fileSystem, testOptions)
	fileSystem.SetCapacity(fileSystem.GetUsedBytes() + 32*testBlockSize)
	require.NoError(t, storage.DiscardCheckpoint())
	if recovered := storage.Recovered; recovered.Metadata.LostOp < 100 || len(recovered.Salvaged) == 0 {
		t.Fatalf("LostOp is %d with %d salvaged prepares, expected at least 100 and 1",
			recovered.Metadata.LostOp, len(recovered.Salvaged))
	}
}
