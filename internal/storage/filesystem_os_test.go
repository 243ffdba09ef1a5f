package storage

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestFileWithoutWritePermissionIsReadable(t *testing.T) {
	const unprivilegedUserID = 65534
	directory, expected := t.TempDir(), []byte("archived")
	requireSuccess(t, os.Chmod(filepath.Dir(directory), 0o755))
	requireSuccess(t, os.Chmod(directory, 0o755))
	requireSuccess(t, os.WriteFile(filepath.Join(directory, "file"), expected, 0o444))
	fileSystem, err := NewOSFileSystem(directory)
	requireSuccess(t, err)
	if os.Geteuid() == 0 {
		// Permission bits do not apply to root. The file system user ID belongs to one thread.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		requireSuccess(t, unix.Setfsuid(unprivilegedUserID))
		defer func() { requireSuccess(t, unix.Setfsuid(0)) }()
	}
	if _, err := os.ReadDir(directory); err != nil {
		t.Skipf("the temporary directory is private to root: %v", err)
	}
	if actual, err := ReadSyncedFile(fileSystem, "file", nil); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("content %q and error %v, expected %q", actual, err, expected)
	}
}
