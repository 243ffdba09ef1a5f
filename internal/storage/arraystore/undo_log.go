package arraystore

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
)

const (
	// An entry is the offset of the chunk's previous entry in units of undoAlignment
	// (4 bytes), the element's offset in its chunk (4 bytes), and its old value.
	undoHeaderSize = 8
	undoAlignment  = 8
	// firstUndoOffset keeps entry offsets distinct from 0, which ends a list.
	firstUndoOffset = undoAlignment
	// maxUndoLogLimit is half of the largest offset that an entry can refer to.
	maxUndoLogLimit = undoAlignment << 31
	// maxUndoLogGrowth bounds undoLog.limit, as a multiple of Options.UndoLogLimit.
	maxUndoLogGrowth = 8
	// undoSegmentSize is the range of entry offsets that one overflow segment holds.
	undoSegmentSize = 1 << 20
	// undoPrefaultDistance is how far the reader keeps the log resident ahead of the writer.
	undoPrefaultDistance = 4 * hugePageSize
)

// undoLog holds the old values of the elements modified during the active snapshot,
// linked per chunk.
type undoLog struct {
	snapshotBuffer
	size  atomic.Int64 // Only the writers access it.
	limit int64        // The size at which the active snapshot is abandoned.
	// isWaitingAllowed says that the previous snapshot has reached the highest limit, so that this one may complete
	// only if the writers wait.
	isWaitingAllowed bool

	_ [64]byte // Keeps the reader's fields out of the writers' cache line.

	highestOffset uint64 // Of the entries that the reader has seen in this snapshot.
	peakSize      atomic.Uint64

	// overflowSegments holds, by index, the heap memory of the entries that do not fit memory. There are such
	// entries only if limit has grown.
	overflowSegments sync.Map
	maxEntrySize     int
}

// getEntry returns the memory of the entry at offset.
func (l *undoLog) getEntry(offset uint64, elementSize int) []byte {
	if offset+uint64(getUndoEntrySize(elementSize)) <= uint64(len(l.memory)) {
		return l.memory[offset:]
	}
	return l.getOverflowEntry(offset)
}

func (l *undoLog) getOverflowEntry(offset uint64) []byte {
	index := offset / undoSegmentSize
	segment, exists := l.overflowSegments.Load(index)
	if !exists {
		segment, _ = l.overflowSegments.LoadOrStore(index, make([]byte, undoSegmentSize+l.maxEntrySize))
	}
	return segment.([]byte)[offset%undoSegmentSize:]
}

func getUndoEntrySize(elementSize int) int {
	return undoHeaderSize + roundUp(elementSize, undoAlignment)
}

// reset allows the next snapshot twice the size of the last, so that one completes on a slow disk too.
func (l *undoLog) reset(minLimit int) {
	maxLimit := min(maxUndoLogGrowth*int64(minLimit), maxUndoLogLimit)
	l.limit, l.isWaitingAllowed = min(max(2*l.size.Load(), int64(minLimit)), maxLimit), l.size.Load() >= maxLimit
	l.size.Store(firstUndoOffset)
	l.highestOffset = 0
}

// appendEntry adds an entry that links to previous and returns its offset.
func (l *undoLog) appendEntry(previous uint64, offsetInChunk int, element []byte) uint64 {
	size := int64(getUndoEntrySize(len(element)))
	offset := l.size.Add(size) - size
	entry := l.getEntry(uint64(offset), len(element))
	binary.LittleEndian.PutUint64(entry, previous/undoAlignment|uint64(offsetInChunk)<<32)
	copy(entry[undoHeaderSize:], element)
	return uint64(offset)
}

// applyEntries writes the old values in the list that starts at head into chunk.
func (l *undoLog) applyEntries(head uint64, chunk []byte, elementSize int) {
	l.highestOffset = max(l.highestOffset, head)
	for head >= firstUndoOffset {
		entry := l.getEntry(head, elementSize)
		header := binary.LittleEndian.Uint64(entry)
		copy(chunk[header>>32:][:elementSize], entry[undoHeaderSize:])
		head = uint64(uint32(header)) * undoAlignment
	}
}
