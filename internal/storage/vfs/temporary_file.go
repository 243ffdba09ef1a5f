package vfs

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// temporaryFileMarginBytes is the free space that a TemporaryFile leaves to the log and the checkpoints.
const temporaryFileMarginBytes = 1 << 30

// TemporaryFile is an unlinked file that is created at the first write. It uses the page cache and is never synced,
// so its data reaches the disk only if it lives long or memory is short. One goroutine at a time uses it.
type TemporaryFile struct {
	path string
	file *os.File
}

// NewTemporaryFile returns an empty file on the file system of directory, which the caller has locked.
func NewTemporaryFile(directory string) *TemporaryFile {
	return &TemporaryFile{path: filepath.Join(directory, "spool")}
}

func (f *TemporaryFile) create() error {
	file, err := os.OpenFile(f.path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	f.file = file
	return os.Remove(f.path)
}

// WriteAt implements io.WriterAt. It returns ErrNoSpace before the disk is full.
func (f *TemporaryFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.file == nil {
		if err := f.create(); err != nil {
			return 0, err
		}
	}
	var status unix.Statfs_t
	if err := unix.Fstatfs(int(f.file.Fd()), &status); err != nil {
		return 0, fmt.Errorf("measure the free space for %s: %w", f.path, err)
	}
	if status.Bavail*uint64(status.Bsize) < temporaryFileMarginBytes {
		return 0, fmt.Errorf("%w beyond the %d MiB that %s leaves free",
			ErrNoSpace, temporaryFileMarginBytes>>20, f.path)
	}
	return f.file.WriteAt(data, offset)
}

// ReadAt implements io.ReaderAt.
func (f *TemporaryFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.file.ReadAt(buffer, offset)
}

// Clear discards the content and frees its space.
func (f *TemporaryFile) Clear() {
	if f.file != nil {
		CloseFile(f.file)
		f.file = nil
	}
}
