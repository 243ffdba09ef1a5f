package storage

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// restartWithMountRoots archives an op with each root, and returns the result of CheckArchiveIsComplete.
// replaceFiles, if not nil, runs between the two.
func restartWithMountRoots(
	t *testing.T, firstRoot, secondRoot string, replaceFiles func(*Log),
) (mountPoint string, err error) {
	mountPoint, fileSystem, root := t.TempDir(), vfs.NewMemoryFileSystem(testBlockSize, 1), firstRoot
	options := Options{
		SegmentSize: 4096, Archive: vfs.NewArchiveFileSystem(filepath.Join(mountPoint, "replica-1")),
		findMountRoot: func(string) string { return root }, // A real mount would need privileges.
	}
	storage := openStorage(t, fileSystem, options)
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 2)
	commitAndArchive(t, storage, prepares[:1])
	storage.Log.archiver.mountPoint = mountPoint
	storage.Log.FlushArchive()
	require.NoError(t, storage.Close())

	if root = secondRoot; replaceFiles != nil {
		replaceFiles(storage.Log)
	}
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
			if mountPoint, err := restartWithMountRoots(t, test.firstRoot, test.secondRoot, nil); test.isMissing {
				require.ErrorIs(t, err, ErrUnarchived, "no longer available at "+mountPoint)
			} else {
				require.NoError(t, err)
			}
		})
	}
}

func TestMissingVolumeIsDetectedIfItsBoundDirectoryEndsWithTheMountPoint(t *testing.T) {
	for _, firstRoot := range []string{"/packlog/archive", "/archive", vfs.UnknownMountRoot} {
		for _, hasOldCopy := range []bool{false, true} {
			mountPoint, err := restartWithMountRoots(t, firstRoot, "/archive", func(log *Log) {
				require.NoError(t, os.RemoveAll(log.options.Archive.String())) // The volume has held these files.
				if hasOldCopy {
					require.NoError(t, log.options.Archive.SyncDirectory())
					require.NoError(t, log.writeEndMarker(ArchiveEnd{}))
				}
			})
			require.ErrorIs(t, err, ErrUnarchived, "no longer available at "+mountPoint)
		}
	}
}

func TestKnownBugReplacedDiskAcceptsAMissingArchiveVolume(t *testing.T) {
	_, err := restartWithMountRoots(t, "/", "", func(log *Log) {
		require.NoError(t, os.RemoveAll(log.options.Archive.String()))
		require.NoError(t, log.fileSystem.Remove(archiveVolumeFileName)) // A new disk lacks this file.
	})
	var violation error
	if err == nil {
		violation = errors.New("the archive counts as complete on the parent file system")
	}
	knownbug.ExpectFailure(t, violation)
}
