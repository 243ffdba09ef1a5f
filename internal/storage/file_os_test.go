package storage

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
	"github.com/palomar-seats/packlog/internal/testsupport/seccomptest"
)

// newUnlistedFileSystem returns a directory on tmpfs, which like FUSE is neither ext4 nor XFS.
func newUnlistedFileSystem(t *testing.T) *vfs.OSFileSystem {
	directory, err := os.MkdirTemp(DefaultWatermarkDirectory, "packlog-test-")
	require.Prerequisite(t, "a writable tmpfs", err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	fileSystem, err := vfs.NewOSFileSystem(directory)
	require.NoError(t, err)
	return fileSystem
}

func TestAppendSyncsExplicitlyOnUnlistedFileSystem(t *testing.T) {
	storage := openStorage(t, newUnlistedFileSystem(t), Options{SegmentSize: 64 << 10, RetentionBytes: 1 << 30})
	defer vfs.CloseFile(storage)
	prepares := buildChain(newRandom(1), wire.PrepareHeader{}, 1, 1)
	storage.Log.writtenSize = 64 << 10 // As in a prefilled file.
	if storage.Log.BeginWrite(prepares) != nil {
		t.Fatal("BeginWrite has returned a write that relies on RWF_DSYNC")
	}
	seccomptest.RefuseSystemCalls(t, unix.EIO, unix.SYS_FDATASYNC)
	require.ErrorIs(t, storage.Log.Append(prepares), unix.EIO, "sync")
	require.ErrorIs(t, storage.WriteMetadata(Metadata{View: 1}), unix.EIO, "sync")
}

func TestAppendNeedsNoSecondCallOnExt4AndXFS(t *testing.T) {
	directory := t.TempDir()
	var status unix.Statfs_t
	require.NoError(t, unix.Statfs(directory, &status))
	if magic := uint32(status.Type); magic != unix.EXT4_SUPER_MAGIC && magic != unix.XFS_SUPER_MAGIC {
		require.Prerequisite(t, "a temporary directory on ext4 or XFS", fmt.Errorf("file system type %#x", magic))
	}
	fileSystem, err := vfs.NewOSFileSystem(directory)
	require.NoError(t, err)
	storage := openStorage(t, fileSystem, Options{SegmentSize: 64 << 10, RetentionBytes: 1 << 30})
	defer vfs.CloseFile(storage)
	seccomptest.RefuseSystemCalls(t, unix.EIO, unix.SYS_FDATASYNC)
	appendEach(t, storage, buildChain(newRandom(1), wire.PrepareHeader{}, 1, 3))
}

// An unaligned transfer stands in for a file system that refuses every direct one with EINVAL.
func TestRefusedDirectTransferUsesThePageCache(t *testing.T) {
	directory, expected := t.TempDir(), []byte("unaligned")
	openFile := func() vfs.File {
		fileSystem, err := vfs.NewOSFileSystem(directory)
		require.NoError(t, err)
		file, err := fileSystem.Open("file", true)
		require.NoError(t, err)
		t.Cleanup(func() { vfs.CloseFile(file) })
		return file
	}
	require.NoError(t, openFile().WriteDurably(expected, 1))
	actual := make([]byte, len(expected))
	if _, err := openFile().Read(actual, 1); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("content %q and error %v, expected %q", actual, err, expected)
	}
}

func TestAsyncAppenderIsRefusedWithoutCompletions(t *testing.T) {
	seccomptest.RefuseSystemCalls(t, unix.EPERM, unix.SYS_IO_GETEVENTS)
	if _, err := NewAsyncAppender(-1); err == nil {
		t.Fatal("NewAsyncAppender succeeds although io_getevents is refused")
	}
}

func TestUnwritableWatermarkDirectoryIsRefusedOnlyWithAWatermark(t *testing.T) {
	directory := newUnlistedFileSystem(t).String()
	store, err := OpenWatermarkStore(directory, testIdentity.ClusterID, 0)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	t.Run("read-only", func(t *testing.T) {
		seccomptest.RefuseSystemCalls(t, unix.EROFS, unix.SYS_OPENAT)
		for index, isSafeWithout := range []bool{false, true} {
			_, err := OpenWatermarkStore(directory, testIdentity.ClusterID, index)
			if !errors.Is(err, unix.EROFS) || errors.Is(err, ErrWatermarkUnavailable) != isSafeWithout {
				t.Errorf("replica %d has error %v, expected ErrWatermarkUnavailable to be %t", index, err,
					isSafeWithout)
			}
		}
	})
}
