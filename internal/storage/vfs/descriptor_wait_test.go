package vfs

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// It lowers the limit of the process, so it is not parallel.
func TestCallsWaitForADescriptor(t *testing.T) {
	fileSystem, err := NewOSFileSystem(t.TempDir())
	require.NoError(t, err)
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	for name, call := range map[string]func() error{
		"SyncDirectory": fileSystem.SyncDirectory,
		"List": func() error {
			_, err := fileSystem.List()
			return err
		},
		"Open": func() error {
			file, err := fileSystem.Open("file", true)
			if err == nil {
				CloseFile(file)
			}
			return err
		},
	} {
		require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}))
		restoreErrors := make(chan error)
		time.AfterFunc(50*time.Millisecond, func() { restoreErrors <- unix.Setrlimit(unix.RLIMIT_NOFILE, &limit) })
		if err := call(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		require.NoError(t, <-restoreErrors)
	}
}
