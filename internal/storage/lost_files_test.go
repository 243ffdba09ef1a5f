package storage

import (
	"errors"
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

// checkDamagedBase applies damageFile to the only checkpoint before the unarchived ops 61 to 90. It returns an error if
// the replica then offers the checkpoint at op 90 to a peer that needs those ops.
func checkDamagedBase(
	t *testing.T, damageFile func(fileSystem vfs.FileSystem, name string) error,
) (problems []string, _ error) {
	fileSystem, workingArchive := vfs.NewMemoryFileSystem(testBlockSize, 1), vfs.NewMemoryFileSystem(testBlockSize, 2)
	archive := &struct{ vfs.FileSystem }{workingArchive}
	options := Options{SegmentSize: 4096, Archives: storetest.NewStores(archive), KeepsUnarchivedOps: true}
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

	problems = getProblems(t, fileSystem)
	require.NoError(t, openStorage(t, fileSystem, options).Close()) // The evidence survives a start.
	storage = openStorage(t, fileSystem, options)
	offered := storage.Checkpoints.FindOldest(base.Head.Op)
	if storage.Checkpoints.CheckReplacesNoLostBase(offered) == nil {
		return nil, fmt.Errorf("a peer gets the checkpoint at op %d, but the archive ends at op 60", offered.Head.Op)
	}
	if storage.Log.IsPrefixRecyclable(storage.Log.GetOldestOp()) || storage.Log.GetSpace().HasRecycled {
		return nil, errors.New("the log counts as complete")
	}
	return problems, nil
}

func TestDeletedBaseLetsNoPeerSkipUnarchivedOps(t *testing.T) {
	corruptFile := func(fileSystem vfs.FileSystem, name string) error {
		return ReplaceFile(fileSystem, name, []byte{0})
	}
	for _, damageFile := range []func(vfs.FileSystem, string) error{corruptFile, vfs.FileSystem.Remove} {
		if problems, err := checkDamagedBase(t, damageFile); err != nil || len(problems) == 0 {
			t.Fatalf("the error is %v and the problems are %q, expected only a problem", err, problems)
		}
	}
}

func TestIntactBaseIsOfferedAfterARestartWithoutTheArchive(t *testing.T) {
	fileSystem := vfs.NewMemoryFileSystem(testBlockSize, 1)
	archive := vfs.NewMemoryFileSystem(testBlockSize, 2)
	options := Options{SegmentSize: 4096, Archives: storetest.NewStores(archive), KeepsUnarchivedOps: true}
	storage := openStorage(t, fileSystem, options)
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 60)
	commitAndArchive(t, storage, prepares)
	_, err := writeCheckpoint(storage, prepares[59].PrepareHeader, nil)
	storage.Log.SetReclaimableOp(60)
	storage.Log.runMaintenance()
	require.NoError(t, errors.Join(err, storage.Close()))
	options.Archives = storetest.NewStores(unreadableArchive{archive})
	checkpoints := openStorage(t, fileSystem, options).Checkpoints
	require.NoError(t, checkpoints.CheckReplacesNoLostBase(checkpoints.GetLatest()))
}

func TestBaseDeletedUnderAnEarlierReleaseLetsNoPeerSkipUnarchivedOps(t *testing.T) {
	_, err := checkDamagedBase(t, func(fileSystem vfs.FileSystem, name string) error {
		rewriteExtentAsThirdRelease(t, fileSystem)
		return fileSystem.Remove(name)
	})
	require.NoError(t, err)
}

func TestInterruptedRetentionOrReleaseLosesNoBase(t *testing.T) {
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 10)
	for index, hasCrashed := 0, true; hasCrashed; index++ {
		fileSystem := vfs.NewMemoryFileSystem(testBlockSize, uint64(index))
		options := Options{
			SegmentSize: 4096,
			Archives:    storetest.NewStores(vfs.NewMemoryFileSystem(testBlockSize, 2)), KeepsUnarchivedOps: true,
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
		checkpoints := openStorage(t, fileSystem, options).Checkpoints
		if err := checkpoints.CheckReplacesNoLostBase(checkpoints.GetLatest()); err != nil || len(problems) > 0 {
			t.Fatalf("case %d: the error is %v and the problems %q, expected none", index, err, problems)
		}
	}
}

// checkLostFirstLogFile deletes the first log file and calls changeDirectory. It returns an error if the log then
// counts as recycled.
func checkLostFirstLogFile(t *testing.T, isEventLog bool, changeDirectory func(*testing.T, vfs.FileSystem)) error {
	fileSystem := vfs.NewMemoryFileSystem(testBlockSize, 1)
	options := Options{SegmentSize: 4096, RetentionBytes: 1 << 30, KeepsUnarchivedOps: isEventLog}
	storage := openStorage(t, fileSystem, options)
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 80)
	appendEach(t, storage, prepares)
	_, err := writeCheckpoint(storage, prepares[79].PrepareHeader, nil)
	require.NoError(t, errors.Join(err, storage.Close()))
	require.NoError(t, fileSystem.Remove(getSegmentName(storage.Log.segments[0].fileNumber)))
	changeDirectory(t, fileSystem)
	for range 2 {
		storage = openStorage(t, fileSystem, options)
		if log := storage.Log; log.GetSpace().HasRecycled || log.IsPrefixRecyclable(log.GetOldestOp()) {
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
	require.NoError(t, checkLostFirstLogFile(t, false, func(*testing.T, vfs.FileSystem) {}))
	require.NoError(t, checkLostFirstLogFile(t, false, removeExtent))
}

func TestRecycledLogOfTheFirstReleaseNeedsNoSegmentRange(t *testing.T) {
	err := checkLostFirstLogFile(t, false, func(t *testing.T, fileSystem vfs.FileSystem) {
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

func TestLogFileOfAnEventLogLostUnderAnEarlierReleaseDoesNotCountAsRecycled(t *testing.T) {
	require.NoError(t, checkLostFirstLogFile(t, true, rewriteExtentAsThirdRelease))
}

// The retention deletes the empty segment of a state transfer, which is the only trace of the skipped ops.
func TestResetLogDoesNotCountAsRecycled(t *testing.T) {
	options := Options{SegmentSize: 4096, KeepsUnarchivedOps: true}
	storage := openStorage(t, vfs.NewMemoryFileSystem(testBlockSize, 1), options)
	log, prepares := storage.Log, buildChain(newRandom(1), wire.PrepareHeader{}, 1, 60)
	_, err := writeCheckpoint(storage, prepares[9].PrepareHeader, nil)
	require.NoError(t, errors.Join(err, log.Reset(prepares[9].PrepareHeader)))
	require.NoError(t, errors.Join(log.startSegment(log.head, 10, prepares[10:11]), log.Append(prepares[11:])))
	log.SetReclaimableOp(10)
	log.runMaintenance()
	if log.segments[0].truncateOp != 10 {
		t.Fatal("the segment of the reset is not deleted")
	}
	if log.GetSpace().HasRecycled || log.IsPrefixRecyclable(11) {
		t.Fatal("the skipped ops 1 to 10 count as recycled")
	}
}
