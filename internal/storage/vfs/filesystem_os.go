package vfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// osBlockSize satisfies the direct I/O alignment of 512-byte and 4 KiB sectors.
const osBlockSize = 4096

// OSFileSystem is a directory of the operating system. It uses direct I/O
// where the file system supports it, and the page cache elsewhere.
type OSFileSystem struct {
	directory string
	// lockedDirectory identifies directory at the last Lock, if any.
	lockedDirectory atomic.Pointer[fs.FileInfo]
	// activeFile is the last argument of SetActiveFile, if any.
	activeFile atomic.Pointer[OSFile]
	isBuffered atomic.Bool
	// readerCount counts the calls of File.Read in progress.
	readerCount atomic.Int32
}

// NewOSFileSystem returns the file system rooted at directory, which it
// creates durably, with its parents, if it is missing.
func NewOSFileSystem(directory string) (*OSFileSystem, error) {
	if directory == "" {
		return nil, errors.New("the directory path is empty")
	}
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	if err := createDirectory(directory); err != nil {
		return nil, err
	}
	return &OSFileSystem{directory: directory}, nil
}

// NewArchiveFileSystem returns the file system rooted at directory without any I/O, so that an
// unavailable archive cannot prevent a start. SyncDirectory creates directory if it is missing.
func NewArchiveFileSystem(directory string) FileSystem {
	return archiveFileSystem{&OSFileSystem{directory: directory}}
}

type archiveFileSystem struct{ *OSFileSystem }

func (f archiveFileSystem) SyncDirectory() error {
	err := f.OSFileSystem.SyncDirectory()
	if errors.Is(err, fs.ErrNotExist) {
		return createDirectory(f.directory)
	}
	return err
}

func createDirectory(directory string) error {
	info, err := os.Stat(directory)
	switch {
	case err == nil && !info.IsDir():
		return fmt.Errorf("%s is not a directory", directory)
	case err == nil:
		// Whoever created directory may not have synced its entry. The parent may be unreadable.
		_ = SyncDirectory(filepath.Dir(directory))
		return nil
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	parent := filepath.Dir(directory)
	if err := createDirectory(parent); err != nil {
		return err
	}
	if err := os.Mkdir(directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return ConvertError(err)
	}
	return SyncDirectory(parent)
}

// SyncDirectory makes the entries of a directory of the operating system durable.
func SyncDirectory(path string) error {
	directory, err := openOSFile(path, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer CloseFile(directory)
	return ConvertError(directory.Sync())
}

// Lock implements FileSystem with flock on the directory itself.
func (f *OSFileSystem) Lock() (io.Closer, error) {
	directory, err := os.Open(f.directory)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		CloseFile(directory)
		if errors.Is(err, unix.EWOULDBLOCK) {
			return nil, fmt.Errorf("%w: %s", ErrLocked, f.directory)
		}
		return nil, fmt.Errorf("lock %s: %w", f.directory, err)
	}
	info, err := directory.Stat()
	if err != nil {
		CloseFile(directory)
		return nil, err
	}
	f.lockedDirectory.Store(&info)
	return directory, nil
}

// checkDirectory fails if the path no longer names the locked directory. Another one's files must stay untouched.
func (f *OSFileSystem) checkDirectory() error {
	if locked := f.lockedDirectory.Load(); locked != nil {
		return checkPath(f.directory, *locked)
	}
	return nil
}

// checkPath fails if path no longer names the file or directory that expected describes.
func checkPath(path string, expected fs.FileInfo) error {
	switch current, err := os.Stat(path); {
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR):
		return fmt.Errorf("%s was deleted, moved or unmounted while it was in use: %w", path, fs.ErrNotExist)
	case err == nil && !os.SameFile(expected, current):
		return fmt.Errorf("%s was replaced or mounted over while it was in use", path)
	}
	return nil // The next access reports any other error of Stat.
}

// SetActiveFile makes OSFileSystem.CheckPaths check file, instead of the previous one, until it is closed.
// It does nothing on another FileSystem.
func SetActiveFile(file File) {
	if file, isOSFile := file.(*OSFile); isOSFile {
		file.fileSystem.activeFile.Store(file)
	}
}

// CheckPaths fails if the next process would not find the locked directory, or the file of SetActiveFile.
// Writes to an open file succeed even then. Any goroutine may call it.
func (f *OSFileSystem) CheckPaths() error {
	active := f.activeFile.Load()
	if err := f.checkDirectory(); err != nil || active == nil {
		return err
	}
	var pathError error
	if info, err := active.file.Stat(); err == nil {
		pathError = checkPath(active.file.Name(), info)
	}
	if _, err := active.file.Stat(); errors.Is(err, fs.ErrClosed) {
		return nil // Its owner may have removed it meanwhile.
	}
	return pathError
}

// List implements FileSystem.
func (f *OSFileSystem) List() ([]string, error) {
	if err := f.checkDirectory(); err != nil {
		return nil, err
	}
	directory, err := openOSFile(f.directory, os.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	defer CloseFile(directory)
	entries, err := directory.ReadDir(-1) // os.ReadDir sorts the entries, which is slower than sorting their names.
	if err != nil {
		return nil, err
	}
	var names []string
	for _, entry := range entries {
		if !entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	slices.Sort(names)
	return names, nil
}

// Open implements FileSystem.
func (f *OSFileSystem) Open(name string, create bool) (File, error) {
	if err := f.checkDirectory(); err != nil {
		return nil, err
	}
	path := filepath.Join(f.directory, name)
	flags := os.O_RDWR
	if create {
		flags |= os.O_CREATE
	}
	file, err := f.openPath(path, flags)
	if !create && (errors.Is(err, unix.EROFS) || errors.Is(err, fs.ErrPermission)) {
		// A read-only mount or file can still be verified and restored from.
		return f.openPath(path, os.O_RDONLY)
	}
	return file, err
}

func (f *OSFileSystem) openPath(path string, flags int) (File, error) {
	if !f.isBuffered.Load() {
		file, err := openOSFile(path, flags|unix.O_DIRECT)
		if err == nil {
			return &OSFile{file: file, fileSystem: f}, nil
		}
		if !errors.Is(err, unix.EINVAL) {
			return nil, ConvertError(err)
		}
		f.isBuffered.Store(true)
	}
	file, err := openOSFile(path, flags)
	if err != nil {
		return nil, ConvertError(err)
	}
	opened := &OSFile{file: file, fileSystem: f}
	opened.isBuffered.Store(true)
	return opened, nil
}

// Rename implements FileSystem.
func (f *OSFileSystem) Rename(oldName, newName string) error {
	if err := f.checkDirectory(); err != nil {
		return err
	}
	return ConvertError(os.Rename(filepath.Join(f.directory, oldName), filepath.Join(f.directory, newName)))
}

// Remove implements FileSystem.
func (f *OSFileSystem) Remove(name string) error {
	if err := f.checkDirectory(); err != nil {
		return err
	}
	return ConvertError(os.Remove(filepath.Join(f.directory, name)))
}

// SyncDirectory implements FileSystem.
func (f *OSFileSystem) SyncDirectory() error { return SyncDirectory(f.directory) }

// GetAvailableBytes implements SpaceReporter.
func (f *OSFileSystem) GetAvailableBytes() (int64, error) {
	volume, err := f.MeasureVolume()
	if err == nil && volume.CapacityBytes == 0 {
		return 0, fmt.Errorf("the file system of %s reports no size", f.directory)
	}
	return volume.AvailableBytes, err
}

// MeasureVolume implements VolumeReporter.
func (f *OSFileSystem) MeasureVolume() (Volume, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(f.directory, &status); err != nil {
		return Volume{}, &fs.PathError{Op: "statfs", Path: f.directory, Err: err}
	}
	return Volume{int64(status.Blocks) * status.Frsize, int64(status.Bavail) * status.Frsize}, nil
}

// GetBlockSize implements FileSystem.
func (f *OSFileSystem) GetBlockSize() int { return osBlockSize }

// String implements FileSystem.
func (f *OSFileSystem) String() string { return f.directory }

// IsBuffered reports whether files are opened without direct I/O.
func (f *OSFileSystem) IsBuffered() bool { return f.isBuffered.Load() }

// DisableDirectIO makes the files that are opened later use the page cache.
func (f *OSFileSystem) DisableDirectIO() { f.isBuffered.Store(true) }

// ConvertError wraps ENOSPC and EDQUOT in ErrNoSpace.
func ConvertError(err error) error {
	if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrNoSpace, err)
	}
	return err
}
