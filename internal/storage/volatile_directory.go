package storage

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// evictionAttemptCount allows for a page that the kernel cannot evict while something else refers to it.
const evictionAttemptCount = 20

// IsVolatile reports whether a reboot erases what is synced to directory: it is on tmpfs or ramfs, or on an overlay
// whose upper layer is. A container cannot see that layer, so the overlay is probed with a file.
func IsVolatile(directory string) (bool, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil || uint32(status.Type) != unix.OVERLAYFS_SUPER_MAGIC {
		return IsMemoryBacked(directory)
	}
	isEvicted, err := tryEvictSyncedPage(directory)
	if errors.Is(vfs.ConvertError(err), vfs.ErrNoSpace) {
		return false, nil // A replica must be able to start on a full disk, in order to free space.
	} else if err != nil {
		return false, fmt.Errorf("probe the overlay at %s: %w", directory, err)
	}
	return !isEvicted, nil
}

// tryEvictSyncedPage reports whether the kernel can drop a synced page of a file in directory from memory, which it
// cannot if memory holds the only copy.
func tryEvictSyncedPage(directory string) (isEvicted bool, err error) {
	file, err := os.CreateTemp(directory, ".probe-")
	if err != nil {
		return false, err
	}
	defer vfs.CloseFile(file)
	_, writeErr := file.Write(make([]byte, os.Getpagesize()))
	if err := errors.Join(writeErr, os.Remove(file.Name()), file.Sync()); err != nil {
		return false, err
	}
	page, err := unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, unix.Munmap(page)) }()
	for range evictionAttemptCount {
		if err := unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED); err != nil {
			return false, err
		}
		var residency byte
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&page[0])), uintptr(len(page)),
			uintptr(unsafe.Pointer(&residency)))
		if errno != 0 {
			return false, errno
		}
		if residency&1 == 0 {
			return true, nil
		}
	}
	return false, nil
}
