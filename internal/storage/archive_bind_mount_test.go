package storage

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// restartWithMountRoots archives an op with each root, and returns the result of CheckArchiveIsComplete.
func restartWithMountRoots(t *testing.T, firstRoot, secondRoot string) (mountPoint string, err error) {
	mountPoint, fileSystem, root := t.TempDir(), vfs.NewMemoryFileSystem(testBlockSize, 1), firstRoot
	options := Options{
		SegmentSize: 4096, Archive: vfs.NewArchiveFileSystem(filepath.Join(mountPoint, "replica-1")),
		findMountRoot: func(string) string { return root }, // A real mount would need privileges.
	}
	storage := openStorage(t, fileSystem, options)
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 2)
	commitAndArchive(t, storage, prepares[:1])
	storage.Log.archiver.mountPoint = mountPoint
	require.NoError(t, storage.Close())

	root = secondRoot
	storage = openStorage(t, fileSystem, options)
	commitAndArchive(t, storage, prepares[1:])
	require.NoError(t, storage.Close())
	return mountPoint, storage.Log.CheckArchiveIsComplete()
}

func TestBindMountOfAnEmptyMountPointIsNotTheArchiveVolume(t *testing.T) {
	for _, test := range []struct {
		name, firstRoot, secondRoot string
		isMissing                   bool
	}{
		{"unchanged", "/srv/archive", "/srv/archive", false},
		{"unmounted", "/", "/mnt/archive", true},
		{"unmounted above the archive", "/archive", "/mnt/volume/archive", true},
		{"unmounted subvolume", "/@archive", "/@/mnt/archive", true},
		{"mounted late", "/mnt/archive", "/", false},
		{"mounted late above the archive", "/mnt/volume/archive", "/archive", false},
		{"unknown before the restart", vfs.UnknownMountRoot, "/srv/archive", false},
		{"unknown after the restart", "/srv/archive", vfs.UnknownMountRoot, false},
		{"unknown and then no mount point", vfs.UnknownMountRoot, "", true},
	} {
		t.Run(test.name, func(t *testing.T) {
			if mountPoint, err := restartWithMountRoots(t, test.firstRoot, test.secondRoot); test.isMissing {
				require.ErrorIs(t, err, ErrUnarchived, "no longer available at "+mountPoint)
			} else {
				require.NoError(t, err)
			}
		})
	}
}

func TestKnownBugMissingVolumeIsUndetectedIfItsBoundDirectoryEndsWithTheMountPoint(t *testing.T) {
	var violation error
	if _, err := restartWithMountRoots(t, "/packlog/archive", "/archive"); err == nil {
		violation = errors.New("the archive counts as complete on the parent file system")
	}
	knownbug.ExpectFailure(t, violation)
}
