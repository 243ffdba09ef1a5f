package vfs

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestFileWithoutWritePermissionIsReadable(t *testing.T) {
	const unprivilegedUserID = 65534
	directory, expected := t.TempDir(), []byte("archived")
	require.NoError(t, os.Chmod(filepath.Dir(directory), 0o755))
	require.NoError(t, os.Chmod(directory, 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "file"), expected, 0o444))
	fileSystem, err := NewOSFileSystem(directory)
	require.NoError(t, err)
	if os.Geteuid() == 0 {
		// Permission bits do not apply to root. The file system user ID belongs to one thread.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		require.NoError(t, unix.Setfsuid(unprivilegedUserID))
		defer func() { require.NoError(t, unix.Setfsuid(0)) }()
	}
	_, err = os.ReadDir(directory)
	require.Prerequisite(t, "a temporary directory that is not private to root", err)
	if actual, err := ReadSyncedFile(fileSystem, "file", nil); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("content %q and error %v, expected %q", actual, err, expected)
	}
}

func TestReplacedDirectoryStaysUntouched(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "data")
	fileSystem, err := NewOSFileSystem(directory)
	require.NoError(t, err)
	lock, err := fileSystem.Lock()
	require.NoError(t, err)
	defer lock.Close()
	require.NoError(t, fileSystem.CheckPaths())

	require.NoError(t, os.Rename(directory, directory+".hidden"))
	require.NoError(t, os.Mkdir(directory, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "metadata"), nil, 0o600))
	_, openError := fileSystem.Open("log", true)
	_, listError := fileSystem.List()
	for operation, err := range map[string]error{
		"Open": openError, "List": listError,
		"Rename": fileSystem.Rename("metadata", "metadata"), "Remove": fileSystem.Remove("metadata"),
	} {
		if err == nil {
			t.Errorf("%s succeeded in a directory that has replaced the locked one", operation)
		}
	}
}
