package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	retainedFilePrefix = "checkpoint-retained-"
	kindRetained       = envelopeKind("PLOGRETN")
)

// retainedCheckpoints are earlier checkpoints that stay pinned across restarts, so that the log after them can
// be replayed. Each has a file with its manifest. No replica needs them to run, so a damaged one is dropped.
type retainedCheckpoints struct {
	// fileMutex serializes Retain and Release.
	fileMutex sync.Mutex
	// manifests is ordered by op. Checkpoints.mutex guards it.
	manifests []*Manifest
	// spaceFailureCount counts the consecutive checkpoints that failed with ErrNoSpace.
	spaceFailureCount atomic.Int64
}

func getRetainedFileName(op uint64) string { return fmt.Sprintf("%s%020d", retainedFilePrefix, op) }

func parseRetainedFileName(name string) (op uint64, isRetained bool) {
	op, err := strconv.ParseUint(strings.TrimPrefix(name, retainedFilePrefix), 10, 64)
	return op, err == nil && name == getRetainedFileName(op)
}

// loadRetained pins the retained checkpoints of an earlier process. It precedes every write of a chunk.
func (c *Checkpoints) loadRetained() error {
	names, err := c.fileSystem.List()
	if err != nil {
		return err
	}
	for _, name := range names {
		if !strings.HasPrefix(name, retainedFilePrefix) {
			continue
		}
		manifest, err := c.readRetainedFile(name)
		if errors.Is(err, ErrCorrupt) || err != nil && !c.options.KeepsUnarchivedOps {
			_ = c.fileSystem.Remove(name) // The next Open tries again.
		}
		if err != nil {
			continue
		}
		c.retained.manifests, c.pinned = append(c.retained.manifests, manifest), append(c.pinned, manifest)
	}
	return nil
}

func (c *Checkpoints) readRetainedFile(name string) (*Manifest, error) {
	data, err := vfs.ReadFile(c.fileSystem, name, nil)
	if err != nil {
		return nil, err
	}
	parsed, err := parseEnvelope(kindRetained, data)
	if err != nil {
		return nil, err
	}
	manifest, err := parseStoredManifest(parsed.payload)
	if err != nil || manifest == nil || getRetainedFileName(manifest.Head.Op) != name {
		return nil, cmp.Or(err, ErrCorrupt)
	}
	return manifest, checkClusterID(manifest.ClusterID, c.clusterID)
}

// GetRetained returns the retained checkpoints, ordered by op. It does not block.
func (c *Checkpoints) GetRetained() []*Manifest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.retained.manifests)
}

// RetainLatest keeps the latest checkpoint readable until Release, also after a restart. It copies no chunk.
// See releaseRetainedOnFullDisk for the exception.
func (c *Checkpoints) RetainLatest() error {
	c.retained.fileMutex.Lock()
	defer c.retained.fileMutex.Unlock()
	manifest := c.PinLatest()
	if manifest == nil {
		return nil
	}
	index, exists := slices.BinarySearchFunc(c.GetRetained(), manifest.Head.Op, func(other *Manifest, op uint64) int {
		return cmp.Compare(other.Head.Op, op)
	})
	if exists {
		c.Unpin(manifest)
		return nil
	}
	content := encodeEnvelope(kindRetained, c.clusterID, encodeStoredManifest(manifest))
	if err := ReplaceFile(c.fileSystem, getRetainedFileName(manifest.Head.Op), content); err != nil {
		c.Unpin(manifest)
		return fmt.Errorf("retain the checkpoint at op %d: %w", manifest.Head.Op, err)
	}
	c.mutex.Lock()
	c.retained.manifests = slices.Insert(c.retained.manifests, index, manifest)
	c.mutex.Unlock()
	return nil
}

// Release ends the retention of a checkpoint, even if it returns an error. A file that it fails to remove
// may then describe overwritten chunks, for which Load returns ErrCorrupt.
func (c *Checkpoints) Release(manifest *Manifest) error {
	c.retained.fileMutex.Lock()
	defer c.retained.fileMutex.Unlock()
	index := slices.Index(c.GetRetained(), manifest)
	if index < 0 {
		return nil
	}
	name := getRetainedFileName(manifest.Head.Op)
	c.mutex.Lock()
	c.retained.manifests = slices.Delete(c.retained.manifests, index, index+1)
	c.mutex.Unlock()
	defer c.Unpin(manifest)
	if err := c.fileSystem.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return c.fileSystem.SyncDirectory()
}

// releaseRetainedOnFullDisk gives the next checkpoint the blocks of every second retained one, once a retry has
// failed too. Without a checkpoint the log could never be recycled. The log is unreadable before the oldest one,
// so that is the last, and stays with Options.KeepsUnarchivedOps.
func (c *Checkpoints) releaseRetainedOnFullDisk() {
	if c.retained.spaceFailureCount.Load() < 2 {
		return
	}
	retained := c.GetRetained()
	for index, manifest := range retained {
		if index%2 == 1 || len(retained) == 1 && !c.options.KeepsUnarchivedOps {
			_ = c.Release(manifest) // The blocks are free in any case.
		}
	}
}

// FindOldest returns the oldest checkpoint, retained or latest, that is not before minOp, or nil. It does not block.
func (c *Checkpoints) FindOldest(minOp uint64) *Manifest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, manifest := range c.retained.manifests {
		if manifest.Head.Op >= minOp {
			return manifest
		}
	}
	if c.latest != nil && c.latest.Head.Op >= minOp {
		return c.latest
	}
	return nil
}

// MeasureRetainedBytes returns the space of the chunks that only retained checkpoints use.
func (c *Checkpoints) MeasureRetainedBytes() int64 {
	retained, latest := c.GetRetained(), c.GetLatest()
	if len(retained) == 0 || latest == nil {
		return 0
	}
	return c.measureUsedBytes(append(retained, latest)...) - c.measureUsedBytes(latest)
}

// MeasureExcessBytes returns by how much the file of the chunks exceeds two copies of the latest checkpoint.
// The file keeps the size that retained checkpoints have once given it.
func (c *Checkpoints) MeasureExcessBytes() (int64, error) {
	fileSize, err := c.file.GetSize()
	if latest := c.GetLatest(); latest != nil && err == nil {
		return max(fileSize-2*c.measureUsedBytes(latest), 0), nil
	}
	return 0, err
}

func (c *Checkpoints) measureUsedBytes(manifests ...*Manifest) int64 {
	free := newExtentAllocator(manifests, c.fileSystem.GetBlockSize()).free
	usedBytes := free[len(free)-1].start
	for _, gap := range free[:len(free)-1] {
		usedBytes -= gap.end - gap.start
	}
	return usedBytes
}

// SumChunkSizes returns the size of the state's chunks, and their size without zero runs.
func (m *Manifest) SumChunkSizes() (size, storedSize int64) {
	for _, chunk := range m.Chunks {
		size, storedSize = size+int64(chunk.Size), storedSize+int64(chunk.StoredSize)
	}
	return size, storedSize
}

// GetBytesFrom returns the size of the segments that hold op and the later ops. It does not block.
func (l *Log) GetBytesFrom(op uint64) (byteCount int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, segment := range l.segments {
		if segment.lastOp >= op {
			byteCount += segment.size
		}
	}
	return byteCount
}

// GetSpareBytes returns the part of the retention that spare and partly recycled segments may take.
func (l *Log) GetSpareBytes() int64 { return (maxSpareCount + 1) * int64(l.options.SegmentSize) }
