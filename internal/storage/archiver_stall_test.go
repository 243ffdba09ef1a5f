package storage

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// The kernel keeps a process while one of its threads is in an uninterruptible system call, as on a stalled mount.
// Here a file lease blocks the call, because a mount needs privileges.
func TestKnownBugArchiveSystemCallOutlivesClose(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	marker, err := os.Create(filepath.Join(directory, StoreIDFileName))
	require.NoError(t, err)
	defer marker.Close()
	_, err = unix.FcntlInt(marker.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	require.NoError(t, err)
	storage := openArchivedStorage(t, vfs.NewArchiveFileSystem(directory), true)
	waitUntil(t, "the archiver opens the ID of its store", func() bool {
		leaseType, err := unix.FcntlInt(marker.Fd(), unix.F_GETLEASE, 0)
		require.NoError(t, err)
		return leaseType != unix.F_WRLCK
	})
	require.NoError(t, storage.Close())
	var violation error
	select {
	case <-storage.Log.archiver.done:
	default:
		violation = errors.New("a thread of the process is in a system call on the archive after Close")
	}
	require.NoError(t, marker.Close())
	<-storage.Log.archiver.done
	knownbug.ExpectFailure(t, violation)
}
