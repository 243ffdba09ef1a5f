package storage

import (
	"errors"
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// checkDamagedBase applies damageFile to the only checkpoint before the unarchived ops 61 to 90. It returns an error if
// the replica then offers the checkpoint at op 90 to a peer that needs those ops.
func checkDamagedBase(t *testing.T, damageFile func(fileSystem vfs.FileSystem, name string) error) error {
	fileSystem, workingArchive := vfs.NewMemoryFileSystem(testBlockSize, 1), vfs.NewMemoryFileSystem(testBlockSize, 2)
	archive := &struct{ vfs.FileSystem }{workingArchive}
	options := Options{SegmentSize: 4096, Archive: archive, KeepsUnarchivedOps: true}
	storage := openStorage(t, fileSystem, options)
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 90)
	commitAndArchive(t, storage, prepares[:60])
	base, err := writeCheckpoint(storage, prepares[29].PrepareHeader, nil)
	require.NoError(t, errors.Join(err, storage.Checkpoints.RetainLatest()))
	archive.FileSystem = uncreatableDisk{workingArchive}
	commitAndArchive(t, storage, prepares[60:])
	_, err = writeCheckpoint(storage, prepares[89].PrepareHeader, nil)
	storage.Log.SetReclaimableOp(90)
	storage.Log.runMaintenance()
	require.NoError(t, errors.Join(err, storage.Close(), damageFile(fileSystem, getRetainedFileName(base.Head.Op))))

	problems := getProblems(t, fileSystem)
	require.NoError(t, openStorage(t, fileSystem, options).Close()) // The evidence survives a start.
	storage = openStorage(t, fileSystem, options)
	offered := storage.Checkpoints.FindOldest(base.Head.Op)
	if storage.Checkpoints.CheckReplacesNoLostBase(offered, base.Head.Op) == nil {
		return fmt.Errorf("a peer gets the checkpoint at op %d, although the archive ends at op 60", offered.Head.Op)
	}
	if hasLostBase := storage.Checkpoints.HasLostBase(); !hasLostBase || len(problems) == 0 {
		return fmt.Errorf("HasLostBase is %t and the problems are %q, expected a lost base", hasLostBase, problems)
	}
	return nil
}

func TestDeletedBaseLetsNoPeerSkipUnarchivedOps(t *testing.T) {
	require.NoError(t, checkDamagedBase(t, func(fileSystem vfs.FileSystem, name string) error {
		return ReplaceFile(fileSystem, name, []byte{0})
	}))
	require.NoError(t, checkDamagedBase(t, vfs.FileSystem.Remove))
}

func TestKnownBugBaseDeletedUnderAnEarlierReleaseIsNotDetected(t *testing.T) {
	knownbug.ExpectFailure(t, checkDamagedBase(t, func(fileSystem vfs.FileSystem, name string) error {
		op, _ := parseRetainedFileName(name)
		require.NoError(t, fileSystem.Remove(getBaseMarkerName(op))) // Release 2c04144 creates no marker.
		return fileSystem.Remove(name)
	}))
}

func TestInterruptedRetentionOrReleaseLosesNoBase(t *testing.T) {
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 10)
	for index, hasCrashed := 0, true; hasCrashed; index++ {
		fileSystem := vfs.NewMemoryFileSystem(testBlockSize, uint64(index))
		options := Options{
			SegmentSize: 4096, Archive: vfs.NewMemoryFileSystem(testBlockSize, 2), KeepsUnarchivedOps: true,
		}
		storage := openStorage(t, fileSystem, options)
		appendEach(t, storage, prepares)
		base, err := writeCheckpoint(storage, prepares[9].PrepareHeader, nil)
		require.NoError(t, err)
		fileSystem.CrashAtCall(1 + index/16)
		if storage.Checkpoints.RetainLatest() == nil {
			_ = storage.Checkpoints.Release(base) // The crash may fail it.
		}
		hasCrashed = fileSystem.HasCrashed()
		if index%16 == 0 {
			fileSystem.RestartProcess()
		} else {
			fileSystem.LosePower()
		}
		problems := getProblems(t, fileSystem)
		if lostOps := openStorage(t, fileSystem, options).Checkpoints.getLostBaseOps(); len(lostOps)+len(problems) > 0 {
			t.Fatalf("case %d: the lost bases are %v and the problems %q, expected none", index, lostOps, problems)
		}
	}
}

// checkLostFirstLogFile deletes the first log file and calls changeDirectory. It returns an error if the log then
// counts as recycled.
func checkLostFirstLogFile(t *testing.T, changeDirectory func(*testing.T, vfs.FileSystem)) error {
	fileSystem := vfs.NewMemoryFileSystem(testBlockSize, 1)
	options := Options{SegmentSize: 4096, RetentionBytes: 1 << 30}
	storage := openStorage(t, fileSystem, options)
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 80)
	appendEach(t, storage, prepares)
	_, err := writeCheckpoint(storage, prepares[79].PrepareHeader, nil)
	require.NoError(t, errors.Join(err, storage.Close()))
	require.NoError(t, fileSystem.Remove(getSegmentName(storage.Log.segments[0].fileNumber)))
	changeDirectory(t, fileSystem)
	for range 2 {
		storage = openStorage(t, fileSystem, options)
		if log := storage.Log; log.GetSpace().HasRecycled {
			return fmt.Errorf("the lost ops before op %d count as recycled", log.GetOldestOp())
		}
		require.NoError(t, storage.Close())
	}
	return nil
}

func removeExtent(t *testing.T, fileSystem vfs.FileSystem) {
	require.NoError(t, errors.Join(fileSystem.Remove(extentFileName+"-0"), fileSystem.Remove(extentFileName+"-1")))
}

func TestLogFileLostWithoutASegmentRangeDoesNotCountAsRecycled(t *testing.T) {
	require.NoError(t, checkLostFirstLogFile(t, func(*testing.T, vfs.FileSystem) {}))
	require.NoError(t, checkLostFirstLogFile(t, removeExtent))
}

func TestRecycledLogOfTheFirstReleaseNeedsNoSegmentRange(t *testing.T) {
	err := checkLostFirstLogFile(t, func(t *testing.T, fileSystem vfs.FileSystem) {
		removeExtent(t, fileSystem)
		state, err := readDirectory(fileSystem, nil, Options{}, false)
		require.NoError(t, err)
		number := state.log.segments[0].fileNumber
		content := fileSystem.(*vfs.MemoryFileSystem).GetContent(getSegmentName(number))
		header, _ := parseRecordHeader(content, number, 0)
		header.version = minFormatVersion
		header.encode(content)
	})
	if err == nil {
		t.Fatal("the log does not count as recycled")
	}
}

func TestKnownBugLogFileLostUnderAnEarlierReleaseCountsAsRecycled(t *testing.T) {
	knownbug.ExpectFailure(t, checkLostFirstLogFile(t, rewriteExtentAs2c04144))
}
