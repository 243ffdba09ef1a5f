package storage

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/require"
	"github.com/palomar-seats/packlog/internal/wire"
)

// smallDisk is a SpaceReporter on which other files may take any part of capacity.
type smallDisk struct {
	*MemoryFileSystem
	capacity int
}

func (d *smallDisk) GetAvailableBytes() (int64, error) {
	d.SetCapacity(d.capacity)
	return int64(d.capacity - d.GetUsedBytes()), nil
}

func TestRetentionFitsTheDisk(t *testing.T) {
	disk := &smallDisk{NewMemoryFileSystem(testBlockSize, 1), 200 << 10}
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
	fileSystem := NewMemoryFileSystem(4096, 1)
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
