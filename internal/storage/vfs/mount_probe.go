package vfs

import (
	"path/filepath"

	"golang.org/x/sys/unix"
)

// waitForMounts blocks while a mount on path is stalled. A lookup there would hold a lock of the kernel, for which the
// other processes of the machine would wait even after SIGKILL. statfs of the mount's root takes no such lock.
func waitForMounts(path string) {
	if parent := filepath.Dir(path); parent != path {
		waitForMounts(parent)
		_ = unix.Statfs(path, &unix.Statfs_t{}) // The caller's access reports any error.
	}
}

func (f archiveFileSystem) List() ([]string, error) {
	waitForMounts(f.directory)
	return f.OSFileSystem.List()
}

func (f archiveFileSystem) Open(name string, create bool) (File, error) {
	waitForMounts(f.directory)
	return f.OSFileSystem.Open(name, create)
}
