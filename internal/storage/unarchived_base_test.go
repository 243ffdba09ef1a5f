package storage

import (
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

func TestEventLogKeepsTheOpsFromTheBaseOfItsUnarchivedOnes(t *testing.T) {
	archive := &struct{ vfs.FileSystem }{vfs.NewMemoryFileSystem(testBlockSize, 2)}
	options := Options{SegmentSize: 4096, Archives: storetest.NewStores(archive), KeepsUnarchivedOps: true}
	storage := openStorage(t, vfs.NewMemoryFileSystem(testBlockSize, 1), options)
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 90)
	commitAndArchive(t, storage, prepares[:60])
	_, err := writeCheckpoint(storage, prepares[29].PrepareHeader, nil)
	require.NoError(t, errors.Join(err, storage.Checkpoints.RetainLatest()))
	workingArchive := archive.FileSystem
	archive.FileSystem = uncreatableDisk{workingArchive}
	commitAndArchive(t, storage, prepares[60:])
	_, err = writeCheckpoint(storage, prepares[89].PrepareHeader, nil)
	require.NoError(t, err)
	storage.Log.SetReclaimableOp(90)
	if storage.Log.runMaintenance(); storage.Log.GetOldestOp() == 1 || storage.Log.GetOldestOp() > 31 {
		t.Fatalf("the oldest op is %d, expected 2 to 31", storage.Log.GetOldestOp())
	}
	archive.FileSystem = workingArchive
	storage.Log.FlushArchive()
	if storage.Log.runMaintenance(); storage.Log.GetOldestOp() <= 61 {
		t.Fatalf("the oldest op is %d with a current archive, expected more than 61", storage.Log.GetOldestOp())
	}
}

func TestOpenOnAFullDiskKeepsTheBaseOfUnarchivedOps(t *testing.T) {
	disk := &smallDisk{vfs.NewMemoryFileSystem(testBlockSize, 1), 1 << 30}
	archive := &struct{ vfs.FileSystem }{vfs.NewMemoryFileSystem(testBlockSize, 2)}
	options := Options{
		SegmentSize: 4096, RetentionBytes: 1 << 30, Archives: storetest.NewStores(archive), KeepsUnarchivedOps: true,
	}
	storage := openStorage(t, disk, options)
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 90)
	commitAndArchive(t, storage, prepares[:60])
	_, err := writeCheckpoint(storage, prepares[29].PrepareHeader, nil)
	require.NoError(t, errors.Join(err, storage.Checkpoints.RetainLatest()))
	archive.FileSystem = uncreatableDisk{archive.FileSystem}
	commitAndArchive(t, storage, prepares[60:])
	_, err = writeCheckpoint(storage, prepares[89].PrepareHeader, nil)
	require.NoError(t, err)
	disk.RestartProcess()
	disk.capacity, options.RetentionBytes = disk.GetUsedBytes(), 0
	if oldestOp := openStorage(t, disk, options).Log.GetOldestOp(); oldestOp == 1 || oldestOp > 31 {
		t.Fatalf("the oldest op is %d, expected 2 to 31", oldestOp)
	}
}
