package vfs

import (
	"errors"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// maxReadSize bounds what the readers of a file system together put into the disk's queue ahead of a log
// write, also that of another replica on the same disk (journal/209-slow-backups.md).
const maxReadSize = 1 << 20

// getReadSize returns one reader's share of maxReadSize.
func (f *OSFile) getReadSize() int {
	return AlignUp(maxReadSize/int(f.fileSystem.readerCount.Load()), osBlockSize)
}

// OSFile is a File of an OSFileSystem.
type OSFile struct {
	file       *os.File
	fileSystem *OSFileSystem
	// isBuffered is set if the descriptor lacks O_DIRECT.
	isBuffered atomic.Bool

	syncFlagProbe sync.Once
	hasSyncFlag   bool
	// checkedID is the fileID at the path after the last successful CheckFilePath, or nil.
	checkedID atomic.Pointer[fileID]
}

type fileID struct {
	deviceMajor, deviceMinor uint32
	inode                    uint64
}

// CheckFilePath fails if the path of file no longer names it, so that the next process would not find its data. A write
// succeeds even then. It does nothing on another FileSystem than OSFileSystem.
func CheckFilePath(file File) error {
	f, isOSFile := file.(*OSFile)
	if !isOSFile {
		return nil
	}
	// This asks for no time, since the next write would then have to update the inode.
	var status unix.Statx_t
	statxErr := unix.Statx(unix.AT_FDCWD, f.file.Name(), 0, unix.STATX_INO, &status)
	id := fileID{status.Dev_major, status.Dev_minor, status.Ino}
	if checked := f.checkedID.Load(); statxErr == nil && checked != nil && *checked == id {
		return nil
	}
	info, err := f.file.Stat()
	if err == nil {
		err = checkPath(f.file.Name(), info)
	}
	if err == nil && statxErr == nil {
		f.checkedID.Store(new(id))
	}
	return err
}

// GetDescriptor returns the file descriptor.
func (f *OSFile) GetDescriptor() int { return int(f.file.Fd()) }

// supportsSyncFlag reports whether a write with RWF_DSYNC is known to be durable when it completes.
// Other file systems may accept the flag and skip the sync, as FUSE does for direct writes.
func (f *OSFile) supportsSyncFlag() bool {
	f.syncFlagProbe.Do(func() {
		var status unix.Statfs_t
		err := unix.Fstatfs(f.GetDescriptor(), &status)
		if magic := uint32(status.Type); err != nil || magic != unix.EXT4_SUPER_MAGIC && magic != unix.XFS_SUPER_MAGIC {
			return
		}
		// This writes nothing. It fails if the kernel or a seccomp filter refuses pwritev2.
		_, err = unix.Pwritev2(f.GetDescriptor(), nil, 0, unix.RWF_DSYNC)
		f.hasSyncFlag = err == nil
	})
	return f.hasSyncFlag
}

// SupportsConcurrentWrites reports whether durable writes may overlap: they are direct and use RWF_DSYNC.
func (f *OSFile) SupportsConcurrentWrites() bool { return !f.isBuffered.Load() && f.supportsSyncFlag() }

// transferBytes runs one read or write. It repeats the call after a signal, and through the page
// cache if the file system accepted O_DIRECT at open but refuses the direct transfer with EINVAL.
func (f *OSFile) transferBytes(call func() (int, error)) (int, error) {
	for {
		wasBuffered := f.isBuffered.Load()
		byteCount, err := call()
		if errors.Is(err, unix.EINVAL) && !wasBuffered {
			if disableErr := f.disableDirectIO(); disableErr != nil {
				return 0, errors.Join(err, disableErr)
			}
		} else if !errors.Is(err, unix.EINTR) {
			return byteCount, err
		}
	}
}

func (f *OSFile) disableDirectIO() error {
	// O_DIRECT is the only flag of the descriptor that F_SETFL can change.
	if _, err := unix.FcntlInt(f.file.Fd(), unix.F_SETFL, 0); err != nil {
		return err
	}
	f.isBuffered.Store(true)
	f.fileSystem.isBuffered.Store(true)
	return nil
}

// Read implements File.
func (f *OSFile) Read(buffer []byte, offset int64) (int, error) {
	f.fileSystem.readerCount.Add(1)
	defer f.fileSystem.readerCount.Add(-1)
	total := 0
	// A direct read ends at an unaligned count only at the end of the file,
	// where reading on would be refused as misaligned.
	for total < len(buffer) && (total%osBlockSize == 0 || f.isBuffered.Load()) {
		byteCount, err := f.transferBytes(func() (int, error) {
			read := readStaged
			if f.isBuffered.Load() {
				read = unix.Pread
			}
			return read(f.GetDescriptor(), buffer[total:min(total+f.getReadSize(), len(buffer))], offset+int64(total))
		})
		if err != nil || byteCount == 0 {
			return total, f.WrapError("read", err)
		}
		total += byteCount
	}
	return total, nil
}

// Write implements File.
func (f *OSFile) Write(data []byte, offset int64) error {
	return f.writeAll(data, offset, unix.Pwrite)
}

// WriteDurably implements File.
func (f *OSFile) WriteDurably(data []byte, offset int64) error {
	if f.supportsSyncFlag() {
		return f.writeAll(data, offset, writeWithSyncFlag)
	}
	if err := f.Write(data, offset); err != nil {
		return err
	}
	return f.syncData()
}

func writeWithSyncFlag(descriptor int, data []byte, offset int64) (int, error) {
	return unix.Pwritev2(descriptor, [][]byte{data}, offset, unix.RWF_DSYNC)
}

func (f *OSFile) writeAll(data []byte, offset int64, write func(int, []byte, int64) (int, error)) error {
	for len(data) > 0 {
		byteCount, err := f.transferBytes(func() (int, error) { return write(f.GetDescriptor(), data, offset) })
		if err != nil {
			return f.WrapError("write", err)
		}
		data, offset = data[byteCount:], offset+int64(byteCount)
	}
	return nil
}

func (f *OSFile) syncData() error {
	err := unix.Fdatasync(f.GetDescriptor())
	// A signal of the Go runtime interrupts the call on FUSE and SMB. That is no failed sync.
	for errors.Is(err, unix.EINTR) {
		err = unix.Fdatasync(f.GetDescriptor())
	}
	return f.WrapError("sync", err)
}

// Sync implements File.
func (f *OSFile) Sync() error {
	if err := f.syncData(); err != nil || !f.isBuffered.Load() {
		return err
	}
	// After a failed sync in an earlier process, the page cache holds clean
	// pages that never reached the disk. Later reads must see the disk.
	return f.WrapError("drop cached pages of", unix.Fadvise(f.GetDescriptor(), 0, 0, unix.FADV_DONTNEED))
}

// GetSize implements File.
func (f *OSFile) GetSize() (int64, error) {
	info, err := f.file.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f *OSFile) findFirstHole() (int64, error) {
	return unix.Seek(f.GetDescriptor(), 0, unix.SEEK_HOLE)
}

// Truncate implements File.
func (f *OSFile) Truncate(size int64) error { return ConvertError(f.file.Truncate(size)) }

// Close implements File.
func (f *OSFile) Close() error { return f.file.Close() }

// WrapError adds operation and the path to err, which may be nil.
func (f *OSFile) WrapError(operation string, err error) error {
	if err == nil {
		return nil
	}
	return ConvertError(&fs.PathError{Op: operation, Path: f.file.Name(), Err: err})
}
