package vfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// sequentialIOSize bounds the time for which one background write can delay a write of the log.
const sequentialIOSize = 256 << 10

// ErrReadBackMismatch is the error of WriteVerified for a lost or corrupt write.
var ErrReadBackMismatch = errors.New("that were read back differ from those that were written")

var sequentialWriters = sync.Pool{New: func() any { return &sequentialWriter{hasher: xxh3.New()} }}

// WriteVerified fills an empty file with the bytes of write, pads them to a block boundary, syncs them and reads them
// back. Nothing else may read such a file before its source is deleted.
func WriteVerified(file File, blockSize int, write func(io.Writer) error) error {
	w, _ := sequentialWriters.Get().(*sequentialWriter)
	defer func() {
		w.file = nil
		sequentialWriters.Put(w)
	}()
	if w.blockSize != blockSize {
		w.buffer = AllocateBuffer(min(sequentialIOSize, 256*blockSize), blockSize)
	}
	w.hasher.Reset()
	*w = sequentialWriter{file: file, blockSize: blockSize, buffer: w.buffer[:0], hasher: w.hasher}
	if err := write(w); err != nil {
		return err
	}
	return w.finish()
}

// sequentialWriter writes a byte stream in aligned pieces. Its first error is final.
type sequentialWriter struct {
	file      File
	blockSize int
	buffer    []byte
	offset    int64
	// hasher covers the bytes up to offset.
	hasher *xxh3.Hasher
	err    error
}

func (w *sequentialWriter) Write(data []byte) (byteCount int, _ error) {
	for byteCount < len(data) && w.err == nil {
		size := min(len(data)-byteCount, cap(w.buffer)-len(w.buffer))
		w.buffer, byteCount = append(w.buffer, data[byteCount:byteCount+size]...), byteCount+size
		if len(w.buffer) == cap(w.buffer) {
			w.flush()
		}
	}
	return byteCount, w.err
}

func (w *sequentialWriter) flush() {
	blocks := w.buffer[:AlignUp(len(w.buffer), w.blockSize)]
	clear(blocks[len(w.buffer):])
	_, _ = w.hasher.Write(blocks) // It never fails.
	w.err = w.file.Write(blocks, w.offset)
	w.offset += int64(len(blocks))
	w.buffer = w.buffer[:0]
}

func (w *sequentialWriter) finish() error {
	if w.err == nil {
		w.flush()
	}
	if w.err != nil {
		return w.err
	}
	if err := w.file.Sync(); err != nil {
		return err
	}
	expectedHash := w.hasher.Sum64()
	w.hasher.Reset()
	for offset := int64(0); offset < w.offset; offset += int64(cap(w.buffer)) {
		buffer := w.buffer[:min(int64(cap(w.buffer)), w.offset-offset)]
		byteCount, err := w.file.Read(buffer, offset)
		if err != nil {
			return err
		}
		_, _ = w.hasher.Write(buffer[:byteCount])
	}
	if w.hasher.Sum64() != expectedHash {
		return fmt.Errorf("the %d bytes %w", w.offset, ErrReadBackMismatch)
	}
	return nil
}

// PublishFile is Rename. In a directory of the operating system it returns fs.ErrExist instead of replacing a file, if
// the file system can guarantee that, and it gives a file that root has written to the owner of the directory.
func PublishFile(fileSystem FileSystem, oldName, newName string) error {
	archive, isOSDirectory := fileSystem.(archiveFileSystem)
	if !isOSDirectory {
		return fileSystem.Rename(oldName, newName)
	}
	oldPath, newPath := filepath.Join(archive.directory, oldName), filepath.Join(archive.directory, newName)
	var status unix.Stat_t
	if os.Geteuid() == 0 && unix.Stat(archive.directory, &status) == nil && status.Uid != 0 {
		_ = os.Lchown(oldPath, int(status.Uid), int(status.Gid)) // A file system that refuses it sets the owner itself.
	}
	err := unix.Renameat2(unix.AT_FDCWD, oldPath, unix.AT_FDCWD, newPath, unix.RENAME_NOREPLACE)
	if err != nil && !errors.Is(err, fs.ErrExist) { // NFS has links, but not that flag.
		if err = os.Link(oldPath, newPath); err == nil {
			_ = os.Remove(oldPath) // The second name is harmless.
		}
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return fileSystem.Rename(oldName, newName)
	}
	return err
}
