package storage

import (
	"bytes"
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

// appendUntilFull makes each op reclaimable at once, and returns the appended prepares.
func appendUntilFull(t *testing.T, log *Log) []*wire.Prepare {
	t.Helper()
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 3000)
	for index, prepare := range prepares {
		require.NoError(t, log.Append([]*wire.Prepare{prepare}))
		log.SetReclaimableOp(prepare.Op)
		if log.GetSpace().IsFull {
			return prepares[:index+1]
		}
	}
	t.Fatalf("status is %+v, expected a full log", log.GetStatus())
	return nil
}

func TestLogWithoutAnArchiveKeepsEveryOpUpToTheDiskLimit(t *testing.T) {
	disk := &smallDisk{vfs.NewMemoryFileSystem(testBlockSize, 1), 200 << 10}
	log := openStorage(t, disk, Options{SegmentSize: 4096, RetentionBytes: 16 << 10, KeepsUnarchivedOps: true}).Log
	requireReadable(t, log, appendUntilFull(t, log))
	if usedBytes := disk.GetUsedBytes(); usedBytes < disk.capacity*2/3 {
		t.Errorf("the log is full at %d of %d bytes, expected more than two thirds", usedBytes, disk.capacity)
	}
	disk.capacity *= 2
	log.runMaintenance()
	if log.GetSpace().IsFull {
		t.Error("the log is still full on a disk of twice the size")
	}
}

func TestFailingArchiveFillsALogThatKeepsUnarchivedOps(t *testing.T) {
	disk := &smallDisk{vfs.NewMemoryFileSystem(testBlockSize, 1), 200 << 10}
	archive := vfs.NewMemoryFileSystem(testBlockSize, 2)
	archive.SetCapacity(1)
	options := Options{
		SegmentSize: 4096, RetentionBytes: 16 << 10, Archives: storetest.NewStores(archive), KeepsUnarchivedOps: true,
	}
	log := openStorage(t, disk, options).Log
	requireReadable(t, log, appendUntilFull(t, log))
	archive.SetCapacity(0)
	log.requestMaintenance()
	ranges := listArchivedRanges(t, archive)
	hasGap := len(ranges) != 1 || ranges[0].FirstOp != 1
	if status := log.GetStatus(); log.GetSpace().IsFull || hasGap || status.Bytes > 16<<10 {
		t.Errorf("status is %+v, expected a log within its retention and an archive without a gap", status)
	}
}

func TestDropOfFreeSpaceRecyclesOnlyTheExcess(t *testing.T) {
	disk := &smallDisk{vfs.NewMemoryFileSystem(testBlockSize, 1), 4 << 20}
	storage := openStorage(t, disk, testOptions)
	appendEach(t, storage, buildChain(newRandom(1), wire.PrepareHeader{}, 1, 1000))
	initialBytes := storage.Log.GetStatus().Bytes
	disk.capacity = disk.GetUsedBytes() + 4096
	storage.Log.SetReclaimableOp(1000)
	storage.Log.runMaintenance()
	if actual := storage.Log.GetStatus().Bytes; actual < initialBytes*3/4 || actual > initialBytes*5/6 {
		t.Errorf("the log has %d of its %d bytes, expected about four fifths", actual, initialBytes)
	}
}

func TestRestartsDoNotConsumeTheRetention(t *testing.T) {
	fileSystem := vfs.NewMemoryFileSystem(testBlockSize, 1)
	options := Options{SegmentSize: 16 << 10, RetentionBytes: 128 << 10}
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 60)
	for _, prepare := range prepares {
		log := openStorage(t, fileSystem, options).Log
		// A server preallocates its segments.
		require.NoError(t, log.file.WriteDurably(make([]byte, testBlockSize), int64(options.SegmentSize-testBlockSize)))
		require.NoError(t, log.Append([]*wire.Prepare{prepare}))
		log.SetReclaimableOp(prepare.Op)
		log.runMaintenance()
		requireReadable(t, log, prepares[:prepare.Op])
		fileSystem.LosePower()
	}
	if usedBytes := int64(fileSystem.GetUsedBytes()); usedBytes > options.RetentionBytes {
		t.Errorf("the directory has %d bytes, expected at most %d", usedBytes, options.RetentionBytes)
	}
}

func TestCorruptFirstRecordDoesNotDeleteTheOldestSegment(t *testing.T) {
	fileSystem, storage, prepares := createLog(t, 1, 100)
	_, err := writeCheckpoint(storage, prepares[90].PrepareHeader, nil)
	require.NoError(t, err)
	fileSystem.GetContent(getSegmentName(storage.Log.findSegment(1).fileNumber))[20] ^= 1 // The marker before op 1.
	requireReadable(t, reopenAfterPowerLoss(t, fileSystem).Log, prepares)
}

func TestFullDiskReleasesTheOldestRetainedCheckpointLast(t *testing.T) {
	for keepsUnarchivedOps, expectedCounts := range map[bool][]int{false: {4, 4, 2, 1, 0}, true: {4, 4, 2, 1, 1}} {
		fileSystem, options := vfs.NewMemoryFileSystem(testBlockSize, 1), testOptions
		options.KeepsUnarchivedOps = keepsUnarchivedOps
		storage := openStorage(t, fileSystem, options)
		for op := range uint64(4) {
			_, err := writeCheckpoint(storage, wire.PrepareHeader{Op: op + 1}, map[uint64][]byte{0: {byte(op + 1)}})
			require.NoError(t, errors.Join(err, storage.Checkpoints.RetainLatest()))
		}
		fileSystem.SetCapacity(1)
		for index, expectedCount := range expectedCounts {
			chunks := map[uint64][]byte{1: bytes.Repeat([]byte{1}, 4096)}
			if _, err := writeCheckpoint(storage, wire.PrepareHeader{Op: 5}, chunks); !errors.Is(err, vfs.ErrNoSpace) {
				t.Fatalf("the checkpoint's error is %v, expected %v", err, vfs.ErrNoSpace)
			}
			retained := storage.Checkpoints.GetRetained()
			if len(retained) != expectedCount || expectedCount > 0 && retained[0].Head.Op != 1 {
				t.Fatalf("%d checkpoints are retained after failure %d, expected %d including the oldest",
					len(retained), index+1, expectedCount)
			}
		}
	}
}

func TestMaintenanceKeepsTheIndexOfAnOldSegmentThatIsBeingRead(t *testing.T) {
	_, storage, prepares := createLog(t, 1, 3000)
	log := storage.Log
	log.SetReclaimableOp(3000)
	log.runMaintenance()
	requireReadable(t, log, prepares[:1])
	if log.runMaintenance(); !log.findSegment(1).isIndexed {
		t.Error("the index is dropped, so the next read would scan the whole file again")
	}
	requireReadable(t, log, prepares)
	if log.runMaintenance(); log.findSegment(1).isIndexed {
		t.Error("the index is kept after the reader has moved on")
	}
}

func TestOpenOnAFullDiskArchivesTheOldestSegments(t *testing.T) {
	disk := &smallDisk{vfs.NewMemoryFileSystem(testBlockSize, 1), 200 << 10}
	archive := vfs.NewMemoryFileSystem(testBlockSize, 2)
	archive.SetCapacity(1)
	options := Options{
		SegmentSize: 4096, RetentionBytes: 1 << 30, Archives: storetest.NewStores(archive), KeepsUnarchivedOps: true,
	}
	storage := openStorage(t, disk, options)
	prepares := appendUntilFull(t, storage.Log)
	_, err := writeCheckpoint(storage, prepares[len(prepares)/2].PrepareHeader, nil)
	require.NoError(t, err)
	disk.RestartProcess()
	disk.capacity = disk.GetUsedBytes()
	if _, err := Open(disk, testIdentity, options); !errors.Is(err, vfs.ErrNoSpace) {
		t.Fatalf("the error of Open beside a failing archive is %v, expected %v", err, vfs.ErrNoSpace)
	}
	archive.SetCapacity(0)
	log := openStorage(t, disk, options).Log
	log.FlushArchive()
	ranges, oldestOp := listArchivedRanges(t, archive), log.GetOldestOp()
	if len(ranges) != 1 || ranges[0].FirstOp != 1 || ranges[0].LastOp < oldestOp {
		t.Fatalf("the archive has the ops %v, expected at least 1 to %d", ranges, oldestOp)
	}
	requireReadable(t, log, prepares[oldestOp-1:])
}
