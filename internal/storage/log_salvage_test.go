package storage

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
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

func TestSalvageKeepsTheEndOfALongLog(t *testing.T) {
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
	storage = openStorage(t, badSectorDisk{fileSystem, name, bodySize / 2}, testOptions)
	if lastOp := findLastSalvagedOp(t, storage); lastOp != head.Op {
		t.Fatalf("the salvaged prepares end at op %d of %d", lastOp, head.Op)
	}
}

// findLastSalvagedOp follows the salvaged prepares from the op after the first unreadable one, and skips skippedOps.
func findLastSalvagedOp(t *testing.T, storage *Storage, skippedOps ...uint64) uint64 {
	t.Helper()
	lastOp := storage.Log.GetHead().Op + 1
	for prepares, previousOp := storage.Recovered.Salvaged, uint64(0); lastOp != previousOp; {
		previousOp = lastOp
		overflow, err := storage.ReadSalvageOverflow(lastOp)
		require.NoError(t, err)
		for _, prepare := range slices.Concat(prepares, overflow) {
			if prepare.Op == lastOp+1 {
				lastOp++
			}
		}
		if slices.Contains(skippedOps, lastOp+1) {
			lastOp++
		}
	}
	return lastOp
}

func TestSalvageOverflowSurvivesASecondDamageUntilTheLostPositionIsCleared(t *testing.T) {
	fileSystem, storage, _ := createLog(t, 1, 100)
	options := testOptions
	options.MaxSalvagedBytes = 4 << 10
	for _, op := range []uint64{60, 30} {
		disk := badSectorDisk{
			fileSystem, getSegmentName(storage.Log.findSegment(op).fileNumber), int64(storage.Log.findEntry(op).offset),
		}
		require.NoError(t, storage.Close())
		openStorage(t, disk, options)
		fileSystem.LosePower()
		storage = openStorage(t, fileSystem, options)
	}
	if lastOp := findLastSalvagedOp(t, storage, 60); lastOp != 100 {
		t.Fatalf("the salvaged prepares end at op %d, expected 100", lastOp)
	}
	require.NoError(t, storage.WriteMetadata(Metadata{WasVerified: true}))
	names, err := fileSystem.List()
	require.NoError(t, err)
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, salvageFileName) }) {
		t.Errorf("the files are %v without a LostOp, expected no salvage", names)
	}
}

// closeWithCorruptOp closes storage, inverts a bit in the record of op, and leaves space for two segments.
func closeWithCorruptOp(t *testing.T, storage *Storage, fileSystem *vfs.MemoryFileSystem, op uint64) {
	t.Helper()
	name, offset := getSegmentName(storage.Log.findSegment(op).fileNumber), storage.Log.findEntry(op).offset
	require.NoError(t, storage.Close())
	fileSystem.GetContent(name)[offset+recordHeaderSize] ^= 1
	fileSystem.SetCapacity(fileSystem.GetUsedBytes() + 2*testOptions.SegmentSize)
}

func TestSalvageOfAFullDiskSurvivesACrashAtEachCall(t *testing.T) {
	for callCount, hasCrashed := 1, true; hasCrashed; callCount++ {
		fileSystem, storage, _ := createLog(t, uint64(callCount), 100)
		closeWithCorruptOp(t, storage, fileSystem, 10)
		fileSystem.CrashAtCall(fileSystem.GetCallCount() + callCount)
		_, _ = Open(fileSystem, testIdentity, testOptions) // It fails at the crash.
		hasCrashed = fileSystem.HasCrashed()
		if lastOp := findLastSalvagedOp(t, reopenAfterPowerLoss(t, fileSystem)); lastOp != 100 {
			t.Fatalf("after a crash at call %d the salvaged prepares end at op %d, expected 100", callCount, lastOp)
		}
	}
}

func TestFullDiskKeepsTheSalvageOfAnEarlierDamage(t *testing.T) {
	fileSystem, storage, _ := createLog(t, 1, 100)
	closeWithCorruptOp(t, reopenWithUnreadableOp(t, storage, fileSystem, 60), fileSystem, 10)
	openStorage(t, fileSystem, testOptions)
	if lastOp := findLastSalvagedOp(t, reopenAfterPowerLoss(t, fileSystem), 60); lastOp != 100 {
		t.Fatalf("the salvaged prepares end at op %d, expected 100", lastOp)
	}
}

func TestFullDiskWithoutHardLinksVoidsNoRecord(t *testing.T) {
	fileSystem, storage, prepares := createLog(t, 1, 100)
	closeWithCorruptOp(t, storage, fileSystem, 10)
	_, err := Open(struct{ vfs.FileSystem }{fileSystem}, testIdentity, testOptions)
	if !errors.Is(err, vfs.ErrNoSpace) {
		t.Fatalf("Open returns %v, expected ErrNoSpace", err)
	}
	requireSalvaged(t, reopenAfterPowerLoss(t, fileSystem), prepares[10:])
}

func TestFullDiskTakesTheOpsThatReplaceItsSalvageLinks(t *testing.T) {
	for _, peerCommitOp := range []uint64{0, 100} {
		fileSystem, storage, prepares := createLog(t, 1, 100)
		closeWithCorruptOp(t, storage, fileSystem, 10)
		fileSystem.SetCapacity(fileSystem.GetUsedBytes() + 4*testOptions.SegmentSize)
		storage = openStorage(t, fileSystem, testOptions)
		for index := 9; index < len(prepares); index++ {
			remainingCount, err := storage.ReleaseSalvageLinks(peerCommitOp)
			require.NoError(t, err)
			if (remainingCount == 0) != (peerCommitOp == 100) {
				t.Fatalf("%d links remain at op %d with peerCommitOp %d", remainingCount, index, peerCommitOp)
			}
			require.NoError(t, storage.Log.Append(prepares[index:index+1]))
		}
		requireReadable(t, storage.Log, prepares)
	}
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
