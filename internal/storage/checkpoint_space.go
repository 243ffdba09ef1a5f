package storage

import (
	"sync/atomic"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// Only a checkpoint frees the log, so the log must leave it its space.

// maxCheckpointShareDivisor leaves the log a quarter of the usable space, whatever the checkpoints need.
const maxCheckpointShareDivisor = 4

// checkpointSpace is the reported free space that the log leaves to the checkpoints.
type checkpointSpace struct {
	// growthBytes is what the chunk file lacks for a second copy of the latest checkpoint.
	growthBytes atomic.Int64
	// unusableBytes follows the space that was reported as free when a write of chunks found none, as under a quota.
	// That is only a lower bound, so it is one half more.
	unusableBytes atomic.Int64
}

// updateGrowthBytes follows each change of the latest checkpoint, which may be nil.
func (c *Checkpoints) updateGrowthBytes(latest *Manifest) {
	fileSize, err := c.file.GetSize()
	if latest == nil || err != nil {
		return
	}
	var storedBytes int64
	for _, chunk := range latest.Chunks {
		storedBytes += vfs.AlignUp(int64(chunk.StoredSize), c.fileSystem.GetBlockSize())
	}
	c.space.growthBytes.Store(max(2*storedBytes-fileSize, 0))
}

// recordUnusableBytes follows a write of chunks that has failed with vfs.ErrNoSpace.
func (c *Checkpoints) recordUnusableBytes() {
	if reporter, canReport := c.fileSystem.(vfs.SpaceReporter); canReport {
		if availableBytes, err := reporter.GetAvailableBytes(); err == nil {
			c.space.unusableBytes.Store(max(c.space.unusableBytes.Load(), availableBytes+availableBytes/2))
		}
	}
}

// subtractCheckpointSpace returns the part of usableBytes that the next checkpoint does not need.
func (l *Log) subtractCheckpointSpace(usableBytes int64) int64 {
	if l.checkpoints == nil {
		return usableBytes
	}
	space := &l.checkpoints.space
	return max(usableBytes-space.growthBytes.Load()-space.unusableBytes.Load(), usableBytes/maxCheckpointShareDivisor)
}
