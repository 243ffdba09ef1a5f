package vfs

import (
	"path/filepath"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// FindMountPoint returns the mount point of the volume that holds an archive directory, or "" if it is unknown.
func FindMountPoint(fileSystem FileSystem) string {
	archive, isOSDirectory := fileSystem.(archiveFileSystem)
	if !isOSDirectory {
		return ""
	}
	path, err := filepath.Abs(archive.directory)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	for ; err == nil && path != "/"; path = filepath.Dir(path) {
		if FindMountRoot(path) != "" {
			return path
		}
	}
	return ""
}

// UnknownMountRoot is the result of FindMountRoot for a mount point if /proc/self/mountinfo is unreadable or omits it.
const UnknownMountRoot = "?"

// FindMountRoot returns the directory that is mounted at path, as a path within its file system. That is "/" except
// for a bind mount or a subvolume. It is "" if path is no mount point, and before Linux 5.8.
func FindMountRoot(path string) string {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_MNT_ID, &status)
	if err != nil || status.Attributes&unix.STATX_ATTR_MOUNT_ROOT == 0 {
		return ""
	}
	mounts, _ := procfs.GetMounts()
	for _, mount := range mounts {
		if uint64(mount.MountID) == status.Mnt_id {
			return mount.Root
		}
	}
	return UnknownMountRoot
}
