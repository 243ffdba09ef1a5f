package storage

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
func (f *osFile) getReadSize() int {
	return alignUp(maxReadSize/int(f.fileSystem.readerCount.Load()), osBlockSize)
}

// osFile is a File of an OSFileSystem.
type osFile struct {
	file       *os.File
	fileSystem *OSFileSystem
	// isBuffered is set if the descriptor lacks O_DIRECT.
	isBuffered atomic.Bool

	syncFlagProbe sync.Once
	hasSyncFlag   bool
}

func (f *osFile) getDescriptor() int { return int(f.file.Fd()) }

// supportsSyncFlag reports whether a write with RWF_DSYNC is known to be durable when it completes.
// Other file systems may accept the flag and skip the sync, as FUSE does for direct writes.
func (f *osFile) supportsSyncFlag() bool {
	f.syncFlagProbe.Do(func() {
		var status unix.Statfs_t
		err := unix.Fstatfs(f.getDescriptor(), &status)
		if magic := uint32(status.Type); err != nil || magic != unix.EXT4_SUPER_MAGIC && magic != unix.XFS_SUPER_MAGIC {
			return
		}
		// This writes nothing. It fails if the kernel or a seccomp filter refuses pwritev2.
		_, err = unix.Pwritev2(f.getDescriptor(), nil, 0, unix.RWF_DSYNC)
		f.hasSyncFlag = err == nil
	})
	return f.hasSyncFlag
}

func (f *osFile) supportsConcurrentWrites() bool { return !f.isBuffered.Load() && f.supportsSyncFlag() }

// transferBytes runs one read or write. It repeats the call after a signal, and through the page
// cache if the file system accepted O_DIRECT at open but refuses the direct transfer with EINVAL.
func (f *osFile) transferBytes(call func() (int, error)) (int, error) {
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

func (f *osFile) disableDirectIO() error {
	// O_DIRECT is the only flag of the descriptor that F_SETFL can change.
	if _, err := unix.FcntlInt(f.file.Fd(), unix.F_SETFL, 0); err != nil {
		return err
	}
	f.isBuffered.Store(true)
	f.fileSystem.isBuffered.Store(true)
	return nil
}

func (f *osFile) Read(buffer []byte, offset int64) (int, error) {
	f.fileSystem.readerCount.Add(1)
	defer f.fileSystem.readerCount.Add(-1)
	total := 0
	// A direct read ends at an unaligned count only at the end of the file,
	// where reading on would be refused as misaligned.
	for total < len(buffer) && (total%osBlockSize == 0 || f.isBuffered.Load()) {
		byteCount, err := f.transferBytes(func() (int, error) {
			return unix.Pread(f.getDescriptor(), buffer[total:min(total+f.getReadSize(), len(buffer))],
				offset+int64(total))
		})
		if err != nil || byteCount == 0 {
			return total, f.wrapError("read", err)
		}
		total += byteCount
	}
	return total, nil
}

func (f *osFile) Write(data []byte, offset int64) error {
	return f.writeAll(data, offset, unix.Pwrite)
}

func (f *osFile) WriteDurably(data []byte, offset int64) error {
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

func (f *osFile) writeAll(data []byte, offset int64, write func(int, []byte, int64) (int, error)) error {
	for len(data) > 0 {
		byteCount, err := f.transferBytes(func() (int, error) { return write(f.getDescriptor(), data, offset) })
		if err != nil {
			return f.wrapError("write", err)
		}
		data, offset = data[byteCount:], offset+int64(byteCount)
	}
	return nil
}

func (f *osFile) syncData() error {
	err := unix.Fdatasync(f.getDescriptor())
	// A signal of the Go runtime interrupts the call on FUSE and SMB. That is no failed sync.
	for errors.Is(err, unix.EINTR) {
		err = unix.Fdatasync(f.getDescriptor())
	}
	return f.wrapError("sync", err)
}

func (f *osFile) Sync() error {
	if err := f.syncData(); err != nil || !f.isBuffered.Load() {
		return err
	}
	// After a failed sync in an earlier process, the page cache holds clean
	// pages that never reached the disk. Later reads must see the disk.
	return f.wrapError("drop cached pages of", unix.Fadvise(f.getDescriptor(), 0, 0, unix.FADV_DONTNEED))
}

func (f *osFile) GetSize() (int64, error) {
	info, err := f.file.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f *osFile) Close() error { return f.file.Close() }

func (f *osFile) wrapError(operation string, err error) error {
	if err == nil {
		return nil
	}
	return convertError(&fs.PathError{Op: operation, Path: f.file.Name(), Err: err})
}
