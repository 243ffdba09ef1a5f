package storage

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestStartWithoutTheArchiveVolumeIsAnError(t *testing.T) {
	mountPoint, fileSystem := t.TempDir(), vfs.NewMemoryFileSystem(testBlockSize, 1)
	directory := filepath.Join(mountPoint, "replica-1")
	options := Options{SegmentSize: 4096, Archive: vfs.NewArchiveFileSystem(directory)}
	storage := openStorage(t, fileSystem, options)
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 2)
	commitAndArchive(t, storage, prepares[:1])
	storage.Log.archiver.mountPoint = mountPoint // A real mount would need privileges.
	require.NoError(t, errors.Join(storage.Close(), os.RemoveAll(directory)))

	storage = openStorage(t, fileSystem, options)
	commitAndArchive(t, storage, prepares[1:])
	require.NoError(t, storage.Close())
	require.ErrorIs(t, storage.Log.CheckArchiveIsComplete(), ErrUnarchived, "no longer available at "+mountPoint)

	options.Archive = vfs.NewArchiveFileSystem(t.TempDir())
	storage = openStorage(t, fileSystem, options)
	require.NoError(t, errors.Join(storage.Close(), storage.Log.CheckArchiveIsComplete()))
}

// uncreatableDisk has no space for a new file.
type uncreatableDisk struct{ vfs.FileSystem }

func (d uncreatableDisk) Open(name string, create bool) (vfs.File, error) {
	if create {
		return nil, vfs.ErrNoSpace
	}
	return d.FileSystem.Open(name, false)
}

func TestEmptyEventLogReportsAFullDisk(t *testing.T) {
	disk := uncreatableDisk{vfs.NewMemoryFileSystem(testBlockSize, 1)}
	_, err := Open(disk, testIdentity, Options{KeepsUnarchivedOps: true})
	require.ErrorIs(t, err, vfs.ErrNoSpace, "open data directory")
}
