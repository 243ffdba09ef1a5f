package storage

import (
	"cmp"
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// beginWrites returns a LogWrite for each prepare of the longest prefix that the log accepts.
func beginWrites(log *Log, prepares []*wire.Prepare) (writes []*LogWrite) {
	for index := range prepares {
		write := log.BeginWrite(prepares[index : index+1])
		if write == nil {
			break
		}
		writes = append(writes, write)
	}
	return writes
}

// beginThreeWrites returns a log with op 1, and unfinished writes of ops 2 to 4.
func beginThreeWrites(t *testing.T) (*vfs.MemoryFileSystem, *Storage, []*wire.Prepare, []*LogWrite) {
	t.Helper()
	fileSystem, storage, prepares := createLog(t, 1, 1)
	log := storage.Log
	zeros := vfs.AllocateBuffer(testOptions.SegmentSize-log.writeOffset, testBlockSize)
	require.NoError(t, log.file.WriteDurably(zeros, int64(log.writeOffset)))
	log.writtenSize = int64(testOptions.SegmentSize)
	prepares = append(prepares, buildChain(newRandom(2), prepares[0].PrepareHeader, 1, 3)...)
	writes := beginWrites(log, prepares[1:])
	if len(writes) != 3 {
		t.Fatalf("BeginWrite accepted %d writes, expected 3", len(writes))
	}
	return fileSystem, storage, prepares, writes
}

func requireHeadOp(t *testing.T, log *Log, expectedOp uint64) {
	t.Helper()
	if op := log.GetHead().Op; op != expectedOp {
		t.Fatalf("the head is op %d, expected %d", op, expectedOp)
	}
}

func TestWriteIsPublishedAfterAllEarlierOnes(t *testing.T) {
	fileSystem, storage, prepares, writes := beginThreeWrites(t)
	require.NoError(t, writes[2].Run())
	requireHeadOp(t, storage.Log, 1)
	require.NoError(t, writes[0].Run())
	requireHeadOp(t, storage.Log, 2)
	require.NoError(t, writes[1].Run())
	requireReadable(t, storage.Log, prepares)
	requireRecovered(t, reopenAfterPowerLoss(t, fileSystem), prepares, false)
}

func TestWritesRunOnSeveralGoroutines(t *testing.T) {
	fileSystem, storage, prepares, writes := beginThreeWrites(t)
	var group errgroup.Group
	for _, write := range writes {
		group.Go(write.Run)
	}
	require.NoError(t, group.Wait())
	requireReadable(t, storage.Log, prepares)
	requireRecovered(t, reopenAfterPowerLoss(t, fileSystem), prepares, false)
}

func TestDurableWriteAfterAMissingOneIsNoDamage(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		fileSystem, storage, prepares, writes := beginThreeWrites(t)
		require.NoError(t, writes[1].Run())
		if isClosed {
			require.NoError(t, storage.Close())
		}
		storage = reopenAfterPowerLoss(t, fileSystem)
		requireRecovered(t, storage, prepares[:1], false)

		// Op 3 stays void when its parent is written again.
		require.NoError(t, storage.Log.Append(prepares[1:2]))
		requireRecovered(t, reopenAfterPowerLoss(t, fileSystem), prepares[:2], false)
	}
}

func TestAppendRepeatsWritesAfterAFullDisk(t *testing.T) {
	fileSystem, storage, prepares, writes := beginThreeWrites(t)
	// As on a copy-on-write file system.
	require.ErrorIs(t, writes[1].finish(vfs.ErrNoSpace), vfs.ErrNoSpace, "ops 3 to 3")
	require.NoError(t, cmp.Or(writes[2].Run(), writes[0].Run()))
	requireHeadOp(t, storage.Log, 2)
	if storage.Log.CanBeginWrite() {
		t.Fatal("CanBeginWrite returned true in a segment with a failed write")
	}
	require.NoError(t, storage.Log.Append(prepares[2:3]))
	requireHeadOp(t, storage.Log, 3)
	requireRecovered(t, reopenAfterPowerLoss(t, fileSystem), prepares[:3], false)
}

func TestLaterWriteProvesCorruptionOfOverlappingWrites(t *testing.T) {
	fileSystem, storage, prepares, writes := beginThreeWrites(t)
	require.NoError(t, writes[0].Run())
	next := buildChain(newRandom(3), prepares[3].PrepareHeader, 1, 1)
	require.NoError(t, storage.Log.BeginWrite(next).Run())
	getRecordBytes(fileSystem, storage.Log, 2)[recordHeaderSize] ^= 1
	requireRecovered(t, reopenAfterPowerLoss(t, fileSystem), prepares[:1], true)
}

func TestCrashesWithWritesInRandomOrder(t *testing.T) {
	overlapCount := 0
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			d := newCrashDriver(t, seed, seed)
			d.appendToLog = func(log *Log, prepares []*wire.Prepare) (err error) {
				writes := beginWrites(log, prepares)
				overlapCount += max(len(writes)-1, 0)
				for _, index := range d.random.Perm(len(writes)) {
					err = cmp.Or(err, writes[index].Run())
				}
				if err != nil {
					return err
				}
				return log.Append(prepares[len(writes):])
			}
			for range 25 {
				d.fileSystem.CrashAtCall(1 + d.random.IntN(120))
				d.runOperations(30)
				d.crash(d.random.IntN(2) == 0)
			}
			require.NoError(t, d.openAndCheck())
		})
	}
	if overlapCount == 0 {
		t.Fatal("no write overlapped another")
	}
}
