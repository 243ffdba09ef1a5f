// Package vfs is the file system interface of the storage layer. OSFileSystem implements it with direct I/O, and
// MemoryFileSystem in memory, with seeded crashes, power losses and write faults.
package vfs

import (
	"errors"
	"io"
	"unsafe"
)

// Errors that callers distinguish with errors.Is.
var (
	// ErrNoSpace means that the disk is full. The failed call may be repeated
	// once there is space. Any other write error is final for the Storage.
	ErrNoSpace = errors.New("no space left on the data disk")
	// ErrLocked means that another process uses the data directory.
	ErrLocked = errors.New("data directory is locked by another process")
)

// FileSystem is one flat directory. Its methods are safe for concurrent use.
// Creating, renaming and removing a file are durable only after SyncDirectory.
type FileSystem interface {
	// Lock excludes other users of the directory until the result is closed
	// or the process ends. It returns ErrLocked instead of waiting.
	Lock() (io.Closer, error)
	// List returns the file names in ascending order.
	List() ([]string, error)
	// Open opens a file for reading and writing. A missing file is created if
	// create is true, and is fs.ErrNotExist otherwise.
	Open(name string, create bool) (File, error)
	// Rename atomically renames a file and replaces any file named newName.
	Rename(oldName, newName string) error
	// Remove deletes a file.
	Remove(name string) error
	// SyncDirectory makes earlier directory operations durable.
	SyncDirectory() error
	// GetBlockSize returns the power of two to which file offsets, lengths and
	// buffer addresses must be aligned.
	GetBlockSize() int
	// String names the directory in error messages.
	String() string
}

// SpaceReporter is a FileSystem that knows its free space.
type SpaceReporter interface {
	// GetAvailableBytes returns the space that this process can still allocate.
	GetAvailableBytes() (int64, error)
}

// Volume is the size of a file system, and the part that this process can still allocate. It is zero if the file system
// reports no size.
type Volume struct{ CapacityBytes, AvailableBytes int64 }

// VolumeReporter is a FileSystem, or a store, that knows its Volume.
type VolumeReporter interface {
	MeasureVolume() (Volume, error)
}

// File is an open file. Offsets, lengths and buffers are block-aligned; see
// AllocateBuffer. Its methods are safe for concurrent use.
type File interface {
	// Read fills buffer from offset and returns the byte count, which is
	// smaller than len(buffer) only at the end of the file.
	Read(buffer []byte, offset int64) (int, error)
	// Write writes data, which is durable only after Sync.
	Write(data []byte, offset int64) error
	// WriteDurably writes data and returns once that data is durable.
	WriteDurably(data []byte, offset int64) error
	// Sync makes all earlier writes durable.
	Sync() error
	// GetSize returns the file size in bytes.
	GetSize() (int64, error)
	// Truncate shortens the file to size, or extends it by a hole. The size is durable only after Sync.
	Truncate(size int64) error
	io.Closer
}

// AllocateBuffer returns a zeroed buffer whose address is aligned to blockSize
// and whose length is size rounded up to a multiple of blockSize.
func AllocateBuffer(size, blockSize int) []byte {
	size = AlignUp(size, blockSize)
	memory := make([]byte, size+blockSize)
	start := int(-uintptr(unsafe.Pointer(unsafe.SliceData(memory))) & uintptr(blockSize-1))
	return memory[start : start+size : start+size]
}

// GrowBuffer returns an aligned buffer of at least size bytes, reusing buffer
// if it is large enough. The content is unspecified.
func GrowBuffer(buffer []byte, size, blockSize int) []byte {
	if size <= cap(buffer) {
		return buffer[:AlignUp(size, blockSize)]
	}
	return AllocateBuffer(max(size, 2*cap(buffer)), blockSize)[:AlignUp(size, blockSize)]
}

// AlignUp rounds value up to a multiple of blockSize, which is a power of two.
func AlignUp[T int | int64](value T, blockSize int) T {
	return (value + T(blockSize) - 1) &^ (T(blockSize) - 1)
}

// ReadSyncedFile is ReadFile for recovery. It syncs first, because a killed
// process may have left writes that are visible but not durable.
func ReadSyncedFile(fileSystem FileSystem, name string, buffer []byte) ([]byte, error) {
	if err := SyncFile(fileSystem, name); err != nil {
		return nil, err
	}
	return ReadFile(fileSystem, name, buffer)
}

// SyncFile makes all earlier writes to a file durable.
func SyncFile(fileSystem FileSystem, name string) error {
	file, err := fileSystem.Open(name, false)
	if err != nil {
		return err
	}
	defer CloseFile(file)
	return file.Sync()
}

// ReadFile returns the content of a file in buffer, or in a new buffer if
// buffer is too small.
func ReadFile(fileSystem FileSystem, name string, buffer []byte) ([]byte, error) {
	file, err := fileSystem.Open(name, false)
	if err != nil {
		return nil, err
	}
	defer CloseFile(file)
	size, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	buffer = GrowBuffer(buffer, int(size), fileSystem.GetBlockSize())
	byteCount, err := file.Read(buffer, 0)
	return buffer[:byteCount], err
}

// ReadRange returns up to size bytes from an unaligned offset of a file.
func ReadRange(fileSystem FileSystem, name string, offset int64, size int) ([]byte, error) {
	file, err := fileSystem.Open(name, false)
	if err != nil {
		return nil, err
	}
	defer CloseFile(file)
	blockSize := fileSystem.GetBlockSize()
	skipped := int(offset) & (blockSize - 1)
	buffer := AllocateBuffer(skipped+size, blockSize)
	byteCount, err := file.Read(buffer, offset-int64(skipped))
	return buffer[min(skipped, byteCount):min(skipped+size, byteCount)], err
}

// GetFileSize returns the size of a file in bytes.
func GetFileSize(fileSystem FileSystem, name string) (int64, error) {
	file, err := fileSystem.Open(name, false)
	if err != nil {
		return 0, err
	}
	defer CloseFile(file)
	return file.GetSize()
}

// TruncateFile shortens a file that is longer than size.
func TruncateFile(fileSystem FileSystem, name string, size int64) error {
	file, err := fileSystem.Open(name, false)
	if err != nil {
		return err
	}
	defer CloseFile(file)
	if currentSize, err := file.GetSize(); err != nil || currentSize <= size {
		return err
	}
	if err := file.Truncate(size); err != nil {
		return err
	}
	return file.Sync()
}

// ExtendFile durably gives file at least size bytes. It adds a hole, which takes no space.
func ExtendFile(file File, size int64) error {
	currentSize, err := file.GetSize()
	if err == nil && currentSize < size {
		err = file.Truncate(size)
	}
	if err != nil {
		return err
	}
	return file.Sync() // A killed process may have left currentSize unsynced.
}

// GetWrittenSize returns the offset of the first hole of file, or its size if it has none or cannot report it.
func GetWrittenSize(file File) (int64, error) {
	size, err := file.GetSize()
	if finder, canFind := file.(interface{ findFirstHole() (int64, error) }); canFind && err == nil {
		if offset, findErr := finder.findFirstHole(); findErr == nil {
			return offset, nil
		}
	}
	return size, err
}

// CloseFile closes a file whose writes were synced or abandoned, so that a
// close error carries no information.
func CloseFile(file io.Closer) {
	if file != nil {
		_ = file.Close()
	}
}
