package storage

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// findUndetectedLoss opens fileSystem, and returns an error if it lacks some of syncedCount ops without damage.
func findUndetectedLoss(t *testing.T, fileSystem vfs.FileSystem, syncedCount int) error {
	t.Helper()
	recovered := openStorage(t, fileSystem, testOptions).Recovered
	if recovered.Damage == nil && len(recovered.Headers) < syncedCount {
		return fmt.Errorf("the log has %d of %d synced ops, and reports no damage", len(recovered.Headers), syncedCount)
	}
	return nil
}

// crashLog returns a verified directory with 100 ops after a power loss, and the name of its newest segment.
func crashLog(t *testing.T) (fileSystem *vfs.MemoryFileSystem, newestName string, opCount int) {
	fileSystem, storage, prepares := createLog(t, 1, 100)
	require.NoError(t, storage.WriteMetadata(Metadata{View: 1, WasVerified: true}))
	newestName = getSegmentName(storage.Log.getNewestDescriptor().fileNumber)
	fileSystem.LosePower()
	return fileSystem, newestName, len(prepares)
}

func TestLogEndThatIsRemovedAfterACrashIsDetected(t *testing.T) {
	t.Run("segment that has just begun", func(t *testing.T) {
		fileSystem, options := vfs.NewMemoryFileSystem(testBlockSize, 1), testOptions
		options.UseGoroutines = true
		storage := openStorage(t, fileSystem, options)
		storage.Log.stopMaintenance() // The crash precedes all background work.
		require.NoError(t, storage.WriteMetadata(Metadata{View: 1, WasVerified: true}))
		random := newRandom(2)
		prepares := buildChain(random, wire.PrepareHeader{}, 1, 100)
		appendEach(t, storage, prepares)
		number := storage.Log.getNewestDescriptor().fileNumber
		for storage.Log.getNewestDescriptor().fileNumber == number {
			prepares = append(prepares, buildChain(random, prepares[len(prepares)-1].PrepareHeader, 1, 1)...)
			appendEach(t, storage, prepares[len(prepares)-1:])
		}
		newestName, crashed := getSegmentName(storage.Log.getNewestDescriptor().fileNumber), fileSystem.Clone()
		require.NoError(t, storage.Close())
		requireRecovered(t, openStorage(t, crashed.Clone(), testOptions), prepares, false)
		require.NoError(t, crashed.Remove(newestName))
		require.NoError(t, findUndetectedLoss(t, crashed, len(prepares)))
	})
	t.Run("shortened segment", func(t *testing.T) {
		fileSystem, newestName, opCount := crashLog(t)
		for size := 0; size < len(fileSystem.GetContent(newestName)); size += testBlockSize {
			clone := fileSystem.Clone()
			require.NoError(t, vfs.TruncateFile(clone, newestName, int64(size)))
			if len(getProblems(t, clone)) == 0 {
				t.Errorf("Verify finds no problem at size %d", size)
			}
			require.NoError(t, findUndetectedLoss(t, clone, opCount))
		}
	})
}

// rewriteExtentAsThirdRelease stores what that release records for the log in fileSystem.
func rewriteExtentAsThirdRelease(t *testing.T, fileSystem vfs.FileSystem) {
	t.Helper()
	state, err := readDirectory(fileSystem, nil, Options{}, false)
	require.NoError(t, err)
	file, err := readMirroredFile(fileSystem, extentFileName, kindExtent)
	require.NoError(t, err)
	require.NoError(t, file.write(appendStruct(nil, [3]uint64{state.log.segments[0].sequence, state.log.lastSequence})))
}

func TestLogEndThatIsRemovedAfterACrashOfAnEarlierReleaseIsDetected(t *testing.T) {
	fileSystem, newestName, opCount := crashLog(t)
	rewriteExtentAsThirdRelease(t, fileSystem)
	require.NoError(t, vfs.TruncateFile(fileSystem, newestName, 3*testBlockSize))
	require.NoError(t, findUndetectedLoss(t, fileSystem, opCount))
}

func createWatermarkOptions(watermark Watermark) Options {
	options := testOptions
	options.Watermark = &MemoryWatermarkStore{}
	options.Watermark.Store(watermark)
	return options
}

func TestOnlyItsWatermarkProvesTheEndOfAnUnclosedLogOfAnEarlierRelease(t *testing.T) {
	fileSystem, _, opCount := crashLog(t)
	rewriteExtentAsThirdRelease(t, fileSystem)
	headOp := uint64(opCount)
	for watermark, expectedLostOp := range map[Watermark]uint64{
		{LogView: 1, Op: headOp}:     0,
		{LogView: 1, Op: headOp + 1}: headOp + unknownLostOpCount,
		{LogView: 1, Op: headOp, Generations: wire.RecoveryGenerations{1, 1, 1}}: wire.UnprovenLogEndOp,
	} {
		recovered := openStorage(t, fileSystem.Clone(), createWatermarkOptions(watermark)).Recovered
		if len(recovered.Headers) != opCount || recovered.Metadata.LostOp != expectedLostOp {
			t.Errorf("watermark %+v: the log has %d of %d ops and LostOp %d, expected %d",
				watermark, len(recovered.Headers), opCount, recovered.Metadata.LostOp, expectedLostOp)
		}
	}
}

func TestDamageAfterAnUnprovenLogEndIsALossOfUnknownOps(t *testing.T) {
	fileSystem, _, _ := crashLog(t)
	rewriteExtentAsThirdRelease(t, fileSystem)
	storage := openStorage(t, fileSystem, testOptions)
	firstLostOp := storage.Recovered.Metadata.LostOp
	require.NoError(t, storage.DiscardCheckpoint())
	if op := storage.Recovered.Metadata.LostOp; firstLostOp != wire.UnprovenLogEndOp || op < unknownLostOpCount {
		t.Fatalf("LostOp is %d and then %d, expected UnprovenLogEndOp and then unknownLostOpCount", firstLostOp, op)
	}
}

func TestVerifyNamesNoOpAfterALossOfUnknownOps(t *testing.T) {
	fileSystem, newestName, _ := crashLog(t)
	require.NoError(t, fileSystem.Remove(newestName))
	require.NoError(t, openStorage(t, fileSystem, testOptions).Close())
	if problems := getProblems(t, fileSystem); len(problems) != 1 || !strings.Contains(problems[0], "unknown number") {
		t.Fatalf("problems are %q, expected the loss of an unknown number of ops", problems)
	}
}

func TestInterruptedSegmentSwitchIsNoLoss(t *testing.T) {
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 40)
	for index := range 400 {
		fileSystem := vfs.NewMemoryFileSystem(testBlockSize, uint64(index))
		options := Options{SegmentSize: 4 * testBlockSize, RetentionBytes: 1 << 30}
		storage := openStorage(t, fileSystem, options)
		require.NoError(t, storage.WriteMetadata(Metadata{View: 1, WasVerified: true}))
		if index%4 == 0 {
			fileSystem.SetCapacity(fileSystem.GetUsedBytes() + index/4*testBlockSize/4)
		} else {
			fileSystem.CrashAtCall(1 + index/4)
		}
		syncedCount := 0
		for ; syncedCount < len(prepares); syncedCount++ {
			if err := storage.Log.Append(prepares[syncedCount : syncedCount+1]); err != nil {
				if !errors.Is(err, vfs.ErrCrashed) && !errors.Is(err, vfs.ErrNoSpace) {
					t.Fatalf("case %d: %v", index, err)
				}
				break
			}
		}
		if index%4 == 1 {
			fileSystem.RestartProcess()
		} else {
			fileSystem.LosePower()
		}
		fileSystem.CancelFaults()
		if recovered := openStorage(t, fileSystem, options).Recovered; recovered.Damage != nil ||
			len(recovered.Headers) < syncedCount {
			t.Fatalf("case %d: %d of %d ops with damage %v",
				index, len(recovered.Headers), syncedCount, recovered.Damage)
		}
	}
}

func TestHoleOfASegmentCountsAsUnwrittenAndEndsAtClose(t *testing.T) {
	fileSystem := vfs.NewMemoryFileSystem(testBlockSize, 1)
	storage := openStorage(t, fileSystem, Options{SegmentSize: 64 * testBlockSize})
	for range 2 { // The second marker segment makes the first redundant.
		require.NoError(t, storage.Log.writeMarkerSegment(wire.Position{}, 0))
	}
	if spares := storage.Log.maintenance.spareFiles; len(spares) == 0 || storage.Log.countPreallocatedSpares() != 0 {
		t.Fatalf("spare files are %+v, expected only such with one marker", spares)
	}
	name := getSegmentName(storage.Log.getNewestDescriptor().fileNumber)
	require.NoError(t, storage.Close())
	markerSize := vfs.AlignUp(int64(recordHeaderSize), testBlockSize)
	if size, err := vfs.GetFileSize(fileSystem, name); err != nil || size != 2*markerSize {
		t.Fatalf("size is %d with error %v, expected two markers", size, err)
	}
}
