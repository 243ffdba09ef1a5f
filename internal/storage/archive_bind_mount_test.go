package storage

import (
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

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
	} {
		t.Run(test.name, func(t *testing.T) {
			mountPoint, fileSystem, root := t.TempDir(), vfs.NewMemoryFileSystem(testBlockSize, 1), test.firstRoot
			options := Options{
				SegmentSize: 4096, Archive: vfs.NewArchiveFileSystem(filepath.Join(mountPoint, "replica-1")),
				findMountRoot: func(string) string { return root }, // A real mount would need privileges.
			}
			storage := openStorage(t, fileSystem, options)
			prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 2)
			commitAndArchive(t, storage, prepares[:1])
			storage.Log.archiver.mountPoint = mountPoint
			require.NoError(t, storage.Close())

			root = test.secondRoot
			storage = openStorage(t, fileSystem, options)
			commitAndArchive(t, storage, prepares[1:])
			require.NoError(t, storage.Close())
			if err := storage.Log.CheckArchiveIsComplete(); test.isMissing {
				require.ErrorIs(t, err, ErrUnarchived, "no longer available at "+mountPoint)
			} else {
				require.NoError(t, err)
			}
		})
	}
}
