package statestore

import (
	"encoding/binary"
	"sync/atomic"
)

const (
	// An entry is the offset of the chunk's previous entry in units of undoAlignment
	// (4 bytes), the element's offset in its chunk (4 bytes), and its old value.
	undoHeaderSize = 8
	undoAlignment  = 8
	// firstUndoOffset keeps entry offsets distinct from 0, which ends a list.
	firstUndoOffset = undoAlignment
	// maxUndoLogSize is the largest offset that an entry can refer to.
	maxUndoLogSize = undoAlignment << 32
	// undoPrefaultDistance is how far the reader keeps the log resident ahead of the writer.
	undoPrefaultDistance = 4 * hugePageSize
)

// undoLog holds the old values of the elements modified during the active snapshot,
// linked per chunk.
type undoLog struct {
	snapshotBuffer
	size atomic.Int64 // Only the writers access it.

	_ [64]byte // Keeps the reader's fields out of the writers' cache line.

	highestOffset uint64 // Of the entries that the reader has seen in this snapshot.
	peakSize      atomic.Uint64
}

func getUndoEntrySize(elementSize int) int {
	return undoHeaderSize + roundUp(elementSize, undoAlignment)
}

func (l *undoLog) reset() {
	l.size.Store(firstUndoOffset)
	l.highestOffset = 0
}

// appendEntry adds an entry that links to previous and returns its offset.
func (l *undoLog) appendEntry(previous uint64, offsetInChunk int, element []byte) uint64 {
	size := int64(getUndoEntrySize(len(element)))
	offset := l.size.Add(size) - size
	entry := l.memory[offset:][:size]
	binary.LittleEndian.PutUint64(entry, previous/undoAlignment|uint64(offsetInChunk)<<32)
	copy(entry[undoHeaderSize:], element)
	return uint64(offset)
}

// applyEntries writes the old values in the list that starts at head into chunk.
func (l *undoLog) applyEntries(head uint64, chunk []byte, elementSize int) {
	l.highestOffset = max(l.highestOffset, head)
	for head >= firstUndoOffset {
		entry := l.memory[head:]
		header := binary.LittleEndian.Uint64(entry)
		copy(chunk[header>>32:][:elementSize], entry[undoHeaderSize:])
		head = uint64(uint32(header)) * undoAlignment
	}
}
