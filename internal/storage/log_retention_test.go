package storage

import (
	"io/fs"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

// smallDisk is a SpaceReporter on which other files may take any part of capacity.
type smallDisk struct {
	*vfs.MemoryFileSystem
	capacity int
}

func (d *smallDisk) GetAvailableBytes() (int64, error) {
	d.SetCapacity(d.capacity)
	return int64(d.capacity - d.GetUsedBytes()), nil
}

func TestRetentionFitsTheDisk(t *testing.T) {
	disk := &smallDisk{vfs.NewMemoryFileSystem(testBlockSize, 1), 200 << 10}
	storage := openStorage(t, disk, Options{SegmentSize: 4096, RetentionBytes: 1 << 30})
	var checkpointOp uint64
	for _, prepare := range buildChain(newRandom(1), wire.PrepareHeader{}, 1, 3000) {
		require.NoError(t, storage.Log.Append([]*wire.Prepare{prepare}))
		if storage.Log.NeedsCheckpoint(checkpointOp, prepare.Op) {
			checkpointOp = prepare.Op
			storage.Log.SetReclaimableOp(checkpointOp)
		}
		if prepare.Op > 1500 {
			disk.capacity -= 32
		}
	}
	if status := storage.Log.GetStatus(); status.Bytes < int64(disk.capacity)/2 || status.Bytes > int64(disk.capacity) {
		t.Fatalf("status is %+v, expected a log of more than half of the %d bytes of the disk", status, disk.capacity)
	}
}

func TestLowerRetentionDeletesLargeFiles(t *testing.T) {
	fileSystem := vfs.NewMemoryFileSystem(4096, 1)
	storage := openStorage(t, fileSystem, Options{SegmentSize: 16 << 20, RetentionBytes: 1 << 30})
	var head wire.PrepareHeader
	for range 40 {
		header := wire.PrepareHeader{Parent: head.Checksum, Op: head.Op + 1, Commit: head.Op}
		prepare := wire.NewPrepare(header, [][]byte{make([]byte, 800<<10)})
		require.NoError(t, storage.Log.Append([]*wire.Prepare{prepare}))
		head = prepare.PrepareHeader
	}
	require.NoError(t, storage.Close())

	storage = openStorage(t, fileSystem, Options{RetentionBytes: 8 << 20})
	if !storage.Log.NeedsCheckpoint(0, head.Op) {
		t.Fatal("NeedsCheckpoint is false for a log of four times the retention")
	}
	storage.Log.SetReclaimableOp(head.Op)
	storage.Log.runMaintenance()
	if usedBytes := fileSystem.GetUsedBytes(); usedBytes > 8<<20 || storage.Log.NeedsCheckpoint(head.Op, head.Op) {
		t.Fatalf("the directory has %d bytes, expected at most the retention and no further checkpoint", usedBytes)
	}
}

type unreadableArchive struct{ vfs.FileSystem }

func (unreadableArchive) List() ([]string, error) { return nil, fs.ErrPermission }

func TestFailingArchiveLeavesAReportedGapInsteadOfAFullDisk(t *testing.T) {
	disk := &smallDisk{vfs.NewMemoryFileSystem(testBlockSize, 1), 200 << 10}
	archive := unreadableArchive{vfs.NewMemoryFileSystem(testBlockSize, 2)}
	log := openStorage(t, disk, Options{
		SegmentSize: 4096, RetentionBytes: 16 << 10, Archives: storetest.NewStores(archive),
		RecyclesUnarchivedOps: true,
	}).Log
	for _, prepare := range buildChain(newRandom(1), wire.PrepareHeader{}, 1, 3000) {
		require.NoError(t, log.Append([]*wire.Prepare{prepare}))
		log.SetReclaimableOp(prepare.Op)
		if status := log.GetStatus(); status.OldestOp > 1 && status.Bytes < int64(disk.capacity)/2 {
			t.Fatalf("status is %+v, expected every unarchived op while the disk has space", status)
		}
	}
	if status := log.GetStatus(); status.OldestOp == 1 || status.ArchiveError == "" {
		t.Fatalf("status is %+v, expected recycled ops and an error", status)
	}
}

// fullCopyOnWriteDisk cannot even overwrite a block until a file has been removed.
type fullCopyOnWriteDisk struct {
	vfs.FileSystem
	hasSpace bool
}

type copyOnWriteFile struct {
	vfs.File
	disk *fullCopyOnWriteDisk
}

func (d *fullCopyOnWriteDisk) Open(name string, create bool) (vfs.File, error) {
	file, err := d.FileSystem.Open(name, create)
	if err != nil {
		return nil, err
	}
	return copyOnWriteFile{file, d}, nil
}

func (d *fullCopyOnWriteDisk) Remove(name string) error {
	size, _ := vfs.GetFileSize(d, name)
	d.hasSpace = d.hasSpace || size > 0
	return d.FileSystem.Remove(name)
}

func (f copyOnWriteFile) WriteDurably(data []byte, offset int64) error {
	if !f.disk.hasSpace {
		return vfs.ErrNoSpace
	}
	return f.File.WriteDurably(data, offset)
}

func TestStartOnAFullCopyOnWriteDiskAppliesALowerRetention(t *testing.T) {
	disk := vfs.NewMemoryFileSystem(testBlockSize, 1)
	storage := openStorage(t, disk, Options{SegmentSize: 4096, RetentionBytes: 1 << 30})
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 200)
	require.NoError(t, storage.Log.Append(prepares))
	writer, err := storage.Checkpoints.Begin(prepares[149].PrepareHeader)
	require.NoError(t, err)
	_, err = writer.Commit()
	require.NoError(t, err)
	require.NoError(t, storage.Close())
	fullBytes := disk.GetUsedBytes()

	storage = openStorage(t, &fullCopyOnWriteDisk{FileSystem: disk}, Options{SegmentSize: 4096, RetentionBytes: 4096})
	if recovered := storage.Recovered; recovered.Damage != nil || len(recovered.Headers) != 50 {
		t.Errorf("found damage %v and %d ops after the checkpoint, expected 50",
			recovered.Damage, len(recovered.Headers))
	}
	if usedBytes := disk.GetUsedBytes(); usedBytes > fullBytes/2 {
		t.Errorf("the directory has %d of its %d bytes, expected at most half", usedBytes, fullBytes)
	}
}
