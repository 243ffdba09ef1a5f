package storage

import (
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// LogWrite is an append that has its range of the newest segment, and so may run concurrently with other
// LogWrites. Each record names the head that was durable at BeginWrite, so recovery treats all writes that were in
// flight like the parts of one torn write (journal/311-log-writes-in-flight.md).
type LogWrite struct {
	log      *Log
	file     vfs.File
	prepares []*wire.Prepare
	// header holds the descriptor, the offset and the syncedOp of the first record.
	header recordHeader
	// size includes the padding.
	size      int
	buffer    []byte
	isDurable bool
}

// concurrentWriter is a File that may support concurrent calls of WriteDurably.
type concurrentWriter interface {
	// SupportsConcurrentWrites reports whether each call returns the failures of its own data. A sync of the
	// page cache reports a failure to only one of its callers.
	SupportsConcurrentWrites() bool
}

// CanBeginWrite reports whether BeginWrite would accept a small prepare. It does not block.
func (l *Log) CanBeginWrite() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_, offset := l.getSubmittedEnd()
	return l.canOverwrite(offset + l.fileSystem.GetBlockSize())
}

// getSubmittedEnd returns the head and the write offset after pendingWrites. The caller holds mutex.
func (l *Log) getSubmittedEnd() (head wire.Position, offset int) {
	if len(l.pendingWrites) == 0 {
		return l.head, l.writeOffset
	}
	last := l.pendingWrites[len(l.pendingWrites)-1]
	return last.prepares[len(last.prepares)-1].GetPosition(), int(last.header.offset) + last.size
}

// canOverwrite reports whether a LogWrite may end at endOffset. A write that extends a file holds the file's lock
// in the kernel until it is synced, so it cannot overlap another. The caller holds mutex.
func (l *Log) canOverwrite(endOffset int) bool {
	file, isKnown := l.file.(concurrentWriter)
	return isKnown && l.failure == nil && !l.needsNewSegment &&
		int64(endOffset) <= min(l.writtenSize, int64(l.options.SegmentSize)) && file.SupportsConcurrentWrites()
}

// BeginWrite reserves space for prepares, which follow those of the previous LogWrite or else the head. It returns
// nil if they need Append. It does not block. The caller runs each LogWrite, and calls Append or Reset only when
// none is left to run. BeginWrite and CanBeginWrite count as calls of the appending goroutine.
func (l *Log) BeginWrite(prepares []*wire.Prepare) *LogWrite {
	count, size := countFittingPrepares(prepares, maxWriteSize)
	size = vfs.AlignUp(size, l.fileSystem.GetBlockSize())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	parent, offset := l.getSubmittedEnd()
	if count == 0 || count < len(prepares) || !l.canOverwrite(offset+size) || checkChain(parent, prepares) != nil {
		return nil
	}
	write := &LogWrite{log: l, file: l.file, prepares: prepares, size: size}
	write.header = newRecordHeader(l.segments[len(l.segments)-1].segmentDescriptor, offset, l.head)
	l.pendingWrites = append(l.pendingWrites, write)
	return write
}

// Run writes and syncs the prepares, on any goroutine. They are part of the log once this write and all earlier ones
// have succeeded. After a failure the rules of Append apply to this write and all later ones.
func (w *LogWrite) Run() error {
	return w.finish(w.log.writeDurably(w.file, w.encode(), int64(w.header.offset)))
}

func (w *LogWrite) encode() []byte {
	if w.buffer == nil {
		w.buffer = w.log.encodeRecords(w.header, w.prepares)
	}
	return w.buffer
}

// finish takes the result of the write, and publishes the durable writes that no unfinished one precedes.
func (w *LogWrite) finish(err error) error {
	l := w.log
	l.buffers.release(w.buffer)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil {
		return wrapAppendError(w.prepares, l.recordFailure(err))
	}
	w.isDurable = true
	for len(l.pendingWrites) > 0 && l.pendingWrites[0].isDurable {
		l.publishRecords(l.pendingWrites[0].prepares, l.pendingWrites[0].size)
		l.pendingWrites = slices.Delete(l.pendingWrites, 0, 1)
	}
	return nil
}

func wrapAppendError(prepares []*wire.Prepare, err error) error {
	return fmt.Errorf("append ops %d to %d: %w", prepares[0].Op, prepares[len(prepares)-1].Op, err)
}
