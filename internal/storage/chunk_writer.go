package storage

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// chunkWriteSize bounds one write of adjacent chunks, and so the time for which
// it can delay a log write in the disk's queue.
const chunkWriteSize = 256 << 10

// extent is a range of the chunk file.
type extent struct{ start, end int64 }

// extentAllocator hands out the first free range that fits.
type extentAllocator struct {
	// free is ordered by offset; its last element is unbounded.
	free []extent
	// firstCandidates maps a size to the first element of free that can hold it.
	firstCandidates map[int64]int
}

func newExtentAllocator(manifests []*Manifest, blockSize int) *extentAllocator {
	var used []extent
	for _, manifest := range manifests {
		for index, offset := range manifest.offsets {
			used = append(used, extent{offset,
				offset + vfs.AlignUp(int64(manifest.Chunks[index].StoredSize), blockSize)})
		}
	}
	slices.SortFunc(used, func(a, b extent) int { return cmp.Compare(a.start, b.start) })
	allocator := &extentAllocator{firstCandidates: map[int64]int{}}
	var end int64
	for _, next := range used {
		if next.start > end {
			allocator.free = append(allocator.free, extent{end, next.start})
		}
		end = max(end, next.end)
	}
	allocator.free = append(allocator.free, extent{end, math.MaxInt64})
	return allocator
}

func (a *extentAllocator) allocate(size int64) int64 {
	index := a.firstCandidates[size]
	for a.free[index].end-a.free[index].start < size {
		index++
	}
	a.firstCandidates[size] = index
	a.free[index].start += size
	return a.free[index].start - size
}

// chunkWriter writes the chunks and the manifest of one new checkpoint.
type chunkWriter struct {
	checkpoints *Checkpoints
	// base is the checkpoint that was the latest when the writer began, or nil.
	base *Manifest
	// retained has the checkpoints whose blocks the writer must not use.
	retained  []*Manifest
	allocator *extentAllocator
	pacer     Pacer

	// pending holds adjacent chunks that belong at pendingOffset.
	pending       []byte
	pendingOffset int64
	// storedBytes counts the arguments of writeStored, with their padding.
	storedBytes int64
	// err is the first failure, or errWriterFinished.
	err error
}

var errWriterFinished = errors.New("the checkpoint was already committed or aborted")

func (c *Checkpoints) beginWriting(bytesPerSecond int64) (*chunkWriter, error) {
	c.releaseRetainedOnFullDisk()
	c.mutex.Lock()
	if c.failure != nil || c.isWriting {
		defer c.mutex.Unlock()
		return nil, cmp.Or(c.failure, ErrBusy)
	}
	c.isWriting = true
	base, retained := c.latest, slices.Concat(c.pinned, c.unconfirmed)
	c.mutex.Unlock()
	if base != nil {
		retained = append(retained, base)
	}
	allocator := newExtentAllocator(retained, c.fileSystem.GetBlockSize())
	return &chunkWriter{
		checkpoints: c, base: base, retained: retained, allocator: allocator,
		pacer: Pacer{BytesPerSecond: bytesPerSecond},
	}, nil
}

// findInBase returns the index in base of the chunk with id.
func (w *chunkWriter) findInBase(id uint64) (int, bool) {
	if w.base == nil {
		return 0, false
	}
	return w.base.findChunk(id)
}

// findChunk returns the index of the chunk with id.
func (m *Manifest) findChunk(id uint64) (int, bool) {
	return slices.BinarySearchFunc(m.Chunks, id, func(chunk Chunk, id uint64) int {
		return cmp.Compare(chunk.ID, id)
	})
}

// writeStored queues a stored chunk and returns its offset. A failure is left in err.
func (w *chunkWriter) writeStored(stored []byte) int64 {
	blockSize := w.checkpoints.fileSystem.GetBlockSize()
	size := vfs.AlignUp(len(stored), blockSize)
	offset := w.allocator.allocate(int64(size))
	w.storedBytes += int64(size)
	writeSize := min(chunkWriteSize, 64*blockSize)
	if offset != w.pendingOffset+int64(len(w.pending)) || len(w.pending)+size > min(cap(w.pending), writeSize) {
		w.flush()
		w.pending = GrowWriteBuffer(w.pending, max(size, writeSize), blockSize)[:0]
		w.pendingOffset = offset
	}
	end := len(w.pending) + size
	w.pending = append(w.pending, stored...)
	clear(w.pending[len(w.pending):end])
	w.pending = w.pending[:end]
	return offset
}

func (w *chunkWriter) flush() {
	if len(w.pending) > 0 && w.err == nil {
		w.pacer.WaitForTurn(len(w.pending))
		w.err = w.checkpoints.file.Write(w.pending, w.pendingOffset)
		if errors.Is(w.err, vfs.ErrNoSpace) {
			w.checkpoints.recordUnusableBytes()
		}
	}
	w.pending = w.pending[:0]
}

// commit makes manifest the latest checkpoint and ends the writer.
func (w *chunkWriter) commit(manifest *Manifest) (*Manifest, error) {
	defer w.abort()
	c := w.checkpoints
	w.flush()
	if w.err == nil {
		w.err = c.file.Sync()
	}
	if w.err == nil {
		w.err = c.manifestFile.write(encodeStoredManifest(manifest))
		c.mutex.Lock()
		if w.err == nil {
			c.latest, c.unconfirmed = manifest, nil
		} else {
			c.unconfirmed = append(c.unconfirmed, manifest)
		}
		c.mutex.Unlock()
	}
	if w.err != nil {
		return nil, fmt.Errorf("commit the checkpoint at op %d: %w", manifest.Head.Op, w.err)
	}
	c.updateGrowthBytes(manifest)
	return manifest, nil
}

func (w *chunkWriter) abort() {
	if errors.Is(w.err, errWriterFinished) {
		return
	}
	c := w.checkpoints
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if w.err != nil && !errors.Is(w.err, vfs.ErrNoSpace) {
		c.failure = fmt.Errorf("checkpoints are unusable after a failed write: %w", w.err)
	}
	if errors.Is(w.err, vfs.ErrNoSpace) {
		c.retained.spaceFailureCount.Add(1)
	} else {
		c.retained.spaceFailureCount.Store(0)
	}
	c.isWriting, w.err = false, errWriterFinished
}
