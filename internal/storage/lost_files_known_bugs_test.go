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

	storage = openStorage(t, fileSystem, options)
	offered := storage.Checkpoints.FindOldest(base.Head.Op)
	if storage.Checkpoints.CheckReplacesNoLostBase(offered, base.Head.Op) == nil {
		return fmt.Errorf("a peer gets the checkpoint at op %d, although the archive ends at op 60", offered.Head.Op)
	}
	return nil
}

func TestKnownBugDeletedBaseLetsAPeerSkipUnarchivedOps(t *testing.T) {
	require.NoError(t, checkDamagedBase(t, func(fileSystem vfs.FileSystem, name string) error {
		return ReplaceFile(fileSystem, name, []byte{0})
	}))
	knownbug.ExpectFailure(t, checkDamagedBase(t, vfs.FileSystem.Remove))
}

// checkLostFirstLogFile deletes the first log file and otherNames. It returns an error if the log then counts as
// recycled.
func checkLostFirstLogFile(t *testing.T, otherNames ...string) error {
	fileSystem := vfs.NewMemoryFileSystem(testBlockSize, 1)
	options := Options{SegmentSize: 4096, RetentionBytes: 1 << 30}
	storage := openStorage(t, fileSystem, options)
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 80)
	appendEach(t, storage, prepares)
	_, err := writeCheckpoint(storage, prepares[79].PrepareHeader, nil)
	require.NoError(t, errors.Join(err, storage.Close()))
	for _, name := range append(otherNames, getSegmentName(storage.Log.segments[0].fileNumber)) {
		require.NoError(t, fileSystem.Remove(name))
	}
	if log := openStorage(t, fileSystem, options).Log; log.GetSpace().HasRecycled {
		return fmt.Errorf("the lost ops before op %d count as recycled", log.GetOldestOp())
	}
	return nil
}

func TestKnownBugLogFileLostWithoutASegmentRangeCountsAsRecycled(t *testing.T) {
	require.NoError(t, checkLostFirstLogFile(t))
	knownbug.ExpectFailure(t, checkLostFirstLogFile(t, extentFileName+"-0", extentFileName+"-1"))
}
