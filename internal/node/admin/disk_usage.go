package admin

import (
	"io/fs"
	"path/filepath"
	"sync"
	"syscall"
	"time"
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

// NewDiskMeter returns a MeasureDiskUsage that reuses its result for a second,
// because a large log has thousands of files and anyone may call /readyz.
func NewDiskMeter(directory string) func() DiskUsage {
	var mutex sync.Mutex
	var usage DiskUsage
	var measurementTime time.Time
	return func() DiskUsage {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Since(measurementTime) > time.Second {
			usage, measurementTime = MeasureDiskUsage(directory), time.Now()
		}
		return usage
	}
}
