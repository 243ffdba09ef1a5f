package admin

import (
	"io/fs"
	"path/filepath"
	"syscall"
)

// MeasureDiskUsage returns the allocated size of the files under directory and
// the free space of its file system. It skips files that disappear meanwhile.
func MeasureDiskUsage(directory string) DiskUsage {
	const statBlockSize = 512
	var usage DiskUsage
	_ = filepath.WalkDir(directory+"/", func(_ string, entry fs.DirEntry, walkErr error) error {
		if walkErr == nil {
			if info, err := entry.Info(); err == nil {
				usage.UsedBytes += info.Sys().(*syscall.Stat_t).Blocks * statBlockSize
			}
		}
		return nil
	})
	var fileSystem syscall.Statfs_t
	if syscall.Statfs(directory, &fileSystem) == nil {
		usage.AvailableBytes = int64(fileSystem.Bavail) * fileSystem.Bsize
	}
	return usage
}
