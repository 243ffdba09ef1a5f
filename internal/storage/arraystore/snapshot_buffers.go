package arraystore

import "sync/atomic"

const (
	// chunksPerPrefault is the number of new dirty chunks after which the snapshot buffers are extended.
	chunksPerPrefault = 64
	// dirtyBytesPerUndoByte estimates the undo log's size from the size of the dirty chunks.
	dirtyBytesPerUndoByte = 8
)

// snapshotBuffer is the memory of the undo log or the copy buffer. It is made resident
// in the background before a snapshot needs it, and stays resident: on a virtual machine
// the first write to a huge page can take milliseconds.
type snapshotBuffer struct {
	memory         []byte
	prefaultedSize atomic.Int64
}

// ringCursor divides a ring buffer into consecutive ranges. It skips the end of memory if a range does not fit there.
type ringCursor struct {
	memory []byte
	// offset counts the bytes of all taken ranges, and the skipped ones.
	offset int
}

// getRangeEnd returns the offset after takeRange(size).
func (c *ringCursor) getRangeEnd(size int) int {
	if c.offset%len(c.memory)+size > len(c.memory) {
		return roundUp(c.offset, len(c.memory)) + size
	}
	return c.offset + size
}

func (c *ringCursor) takeRange(size int) []byte {
	c.offset = c.getRangeEnd(size)
	return c.memory[(c.offset-size)%len(c.memory):][:size]
}

// reserveSnapshotBuffers gives both buffers the address space that the arrays can
// need. That changes only after NewArray, and so never during a snapshot.
func (s *Store) reserveSnapshotBuffers() {
	undoSize, totalSize, maxChunkSize := firstUndoOffset, 0, 1
	for _, region := range s.regions {
		undoSize += region.length * getUndoEntrySize(region.elementSize)
		totalSize, maxChunkSize = totalSize+len(region.memory), max(maxChunkSize, region.chunkSize)
	}
	if size := min(undoSize, 2*s.options.UndoLogLimit); size > len(s.undoLog.memory) {
		s.replaceBuffer(&s.undoLog.snapshotBuffer, size)
	}
	size := max(maxChunkSize, min(totalSize, s.options.CopyBufferLimit))
	if entrySize := getUndoEntrySize(maxChunkSize); size != s.copyBufferSize || entrySize != s.undoLog.maxEntrySize {
		s.copyBufferSize, s.undoLog.maxEntrySize = size, entrySize
		s.replaceBuffer(&s.copyBuffer, size)
	}
}

func (s *Store) replaceBuffer(buffer *snapshotBuffer, size int) {
	if buffer.prefaultedSize.Swap(0) > 0 {
		s.prefaulter.cancelAll()
	}
	s.options.release(buffer.memory)
	buffer.memory = s.options.allocate(size)
}

// ExpectSnapshots makes the memory that snapshots need resident in advance. Without it they take page
// faults, and a store that never takes one saves up to CopyBufferLimit bytes.
func (s *Store) ExpectSnapshots() {
	s.expectsSnapshots = true
	s.reserveSnapshotBuffers()
}

// prefaultSnapshotBuffers makes resident what a snapshot of the dirty and the announced chunks probably uses.
func (s *Store) prefaultSnapshotBuffers() {
	if !s.expectsSnapshots {
		return
	}
	s.reserveSnapshotBuffers()
	dirtySize := max(s.dirtySize, s.expectedDirtySize)
	s.prefaultBuffer(&s.copyBuffer, dirtySize)
	s.prefaultBuffer(&s.undoLog.snapshotBuffer, min(dirtySize/dirtyBytesPerUndoByte, s.options.UndoLogLimit/2))
}

// prefaultBuffer makes the first size bytes of a large buffer resident in the background.
// The writer and the snapshot reader may call it concurrently.
func (s *Store) prefaultBuffer(buffer *snapshotBuffer, size int) {
	if len(buffer.memory) < minLargeMappingSize || s.options.UseHeap {
		return
	}
	start, end := buffer.prefaultedSize.Load(), int64(min(len(buffer.memory), roundUp(size, hugePageSize)))
	if start < end && buffer.prefaultedSize.CompareAndSwap(start, end) {
		s.prefaulter.submit(buffer.memory[start:end], prioritySnapshot)
	}
}
