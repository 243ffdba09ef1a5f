package storage

import (
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/storetest"
)

func TestReleasedBaseIsLostUntilTheArchiveReachesTheNextOne(t *testing.T) {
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
	require.NoError(t, errors.Join(err, storage.Checkpoints.Release(base), storage.Close()))

	storage = openStorage(t, fileSystem, options)
	checkpoints := storage.Checkpoints
	require.NoError(t, checkpoints.RetainLatest())
	if checkpoints.CheckReplacesNoLostBase(checkpoints.GetLatest()) == nil {
		t.Fatal("the checkpoint at op 90 replaces that at op 30, although the archive ends at op 60")
	}
	archive.FileSystem = workingArchive
	storage.Log.MarkCommitted(prepares[89].GetPosition())
	storage.Log.FlushArchive()
	require.NoError(t, checkpoints.CheckReplacesNoLostBase(checkpoints.GetLatest()))
	require.NoError(t, errors.Join(checkpoints.RetainLatest(), storage.Close()))
	if problems := getProblems(t, fileSystem); len(problems) != 0 {
		t.Fatalf("the directory has the problems %q after the repair of the archive", problems)
	}
}
