package vfs

import (
	"path/filepath"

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
		if IsMountPoint(path) {
			return path
		}
	}
	return ""
}

// IsMountPoint reports whether a volume is mounted at path. It is always false before Linux 5.8.
func IsMountPoint(path string) bool {
	var status unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, path, 0, 0, &status) == nil && status.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}
