package archive

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// remoteFileSystem has the URL of an S3 store.
type remoteFileSystem struct{ vfs.FileSystem }

func (remoteFileSystem) String() string { return "s3://bucket/archive" }

func TestCorruptObjectOfARemoteStoreIsNoticed(t *testing.T) {
	findUnnoticedCorruption := func(wrapStore func(vfs.FileSystem) vfs.FileSystem) error {
		directory := t.TempDir()
		archive := &struct{ vfs.FileSystem }{wrapStore(vfs.NewArchiveFileSystem(directory))}
		f := &catalogFixture{fixture: newArchivingFixture(t, 1, 64<<10, archive), currentArchive: archive}
		f.commitDueEdits()
		f.RecycleOp(1, true)
		f.commitDueEdits()
		paths, err := filepath.Glob(filepath.Join(directory, "*.archive"))
		require.NoError(t, err)
		require.NoError(t, os.Truncate(paths[0], 100))
		if f.scrubStore(); len(f.Feed.GetStatus().MissingRanges) == 0 {
			return errors.New("no op is reported as missing")
		}
		return nil
	}
	require.NoError(t, findUnnoticedCorruption(func(store vfs.FileSystem) vfs.FileSystem { return store }))
	require.NoError(t, findUnnoticedCorruption(func(store vfs.FileSystem) vfs.FileSystem {
		return remoteFileSystem{store}
	}))
}
