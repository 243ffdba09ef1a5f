package credentials

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func requireExcludedCommands(t *testing.T, lockPath string) {
	t.Helper()
	if _, err := acquireLockFile(lockPath); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("acquireLockFile returned %v, expected fs.ErrExist", err)
	}
	if _, err := os.OpenFile(lockPath, os.O_CREATE|os.O_EXCL, secretFileMode); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("the exclusive creation of version 0.5 returned %v, expected fs.ErrExist", err)
	}
}

func TestLockOfAKilledCommandIsTakenOver(t *testing.T) {
	directory := t.TempDir()
	killed, repeated := &Editor{directory: directory}, &Editor{directory: directory}
	require.NoError(t, killed.lockDirectory())
	requireExcludedCommands(t, killed.getLockPath())
	require.NoError(t, killed.lock.Close()) // The kernel does that at the end of a process.

	require.NoError(t, repeated.lockDirectory())
	requireExcludedCommands(t, repeated.getLockPath())
	require.NoError(t, repeated.unlockDirectory())
	if _, err := os.Stat(repeated.getLockPath()); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("os.Stat of the lock file returned %v after unlockDirectory, expected fs.ErrNotExist", err)
	}
}

func TestLockOfAnEarlierVersionOrAnotherHostIsNotTakenOver(t *testing.T) {
	for _, content := range []string{"", "flock on other.invalid\n"} {
		lockPath := (&Editor{directory: t.TempDir()}).getLockPath()
		require.NoError(t, os.WriteFile(lockPath, []byte(content), secretFileMode))
		requireExcludedCommands(t, lockPath)
	}
}

func TestRemovedLockFileIsNotStale(t *testing.T) {
	editor := &Editor{directory: t.TempDir()}
	require.NoError(t, editor.lockDirectory())
	content, err := os.ReadFile(editor.getLockPath())
	require.NoError(t, err)
	removed, err := os.Open(editor.getLockPath())
	require.NoError(t, err)
	require.NoError(t, editor.unlockDirectory())
	require.NoError(t, editor.lockDirectory())
	if isStaleLockFile(removed, string(content)) {
		t.Fatal("isStaleLockFile is true for a file that another one has replaced")
	}
	require.NoError(t, errors.Join(removed.Close(), editor.unlockDirectory()))
}
