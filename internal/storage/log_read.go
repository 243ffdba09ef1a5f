package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"
	"syscall"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// GetOldestOp returns the first op that Read can return. It is the head's op
// plus 1 in an empty log. It does not block.
func (l *Log) GetOldestOp() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.findOldestOp()
}

// findOldestOp returns the first op after the last gap. The caller holds mutex.
func (l *Log) findOldestOp() uint64 { return l.oldestReadable.firstOp }

// updateOldestReadable follows each change of segments. The caller holds mutex.
func (l *Log) updateOldestReadable() {
	index := len(l.segments) - 1
	for index > 0 && l.segments[index-1].lastOp+1 == l.segments[index].firstOp {
		index--
	}
	l.oldestReadable = l.segments[index]
	// Reset leaves a gap between truncateOp and firstOp.
	oldest := l.oldestReadable
	l.space.HasRecycled = oldest.truncateOp > 0 && oldest.truncateOp+1 == oldest.firstOp &&
		!oldest.followsLostSegment && !l.options.KeepsUnarchivedOps
}

// findSegment returns the segment whose range holds op, or nil. The caller holds mutex.
func (l *Log) findSegment(op uint64) *segment {
	index := sort.Search(len(l.segments), func(index int) bool { return l.segments[index].lastOp >= op })
	if op > l.head.Op || index == len(l.segments) || op < l.segments[index].firstOp {
		return nil
	}
	return l.segments[index]
}

// getView returns the view of op, or 0 if op precedes the indexed segments.
func (l *Log) getView(op uint64) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.findEntry(op).view
}

// findSegmentSequence returns the sequence of the segment in which the prepare at position is durable, or 0.
func (l *Log) findSegmentSequence(position wire.Position) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if entry := l.findEntry(position.Op); entry.size == 0 || entry.view != position.View {
		return 0
	}
	return l.findSegment(position.Op).sequence
}

// findEntry returns the index entry of op, or the zero value. The caller holds mutex.
func (l *Log) findEntry(op uint64) indexEntry {
	if segment := l.findSegment(op); segment != nil && op-segment.firstOp < uint64(len(segment.index)) {
		return segment.index[op-segment.firstOp]
	}
	return indexEntry{}
}

// Read returns verified prepares from firstOp on: at least one, and more up to
// lastOp while they fit maxBytes and lie in one segment. It returns
// ErrNotRetained if firstOp is below the oldest op or above the head, and
// ErrCorrupt if its record is unreadable. A Read that overlaps the replacement
// of a suffix may return replaced prepares.
func (l *Log) Read(firstOp, lastOp uint64, maxBytes int) ([]*wire.Prepare, error) {
	if lastOp < firstOp {
		return nil, fmt.Errorf("lastOp %d is below firstOp %d", lastOp, firstOp)
	}
	if firstOp < l.GetOldestOp() {
		return nil, l.newNotRetainedError(firstOp)
	}
	return l.readRecords(firstOp, lastOp, maxBytes)
}

func (l *Log) newNotRetainedError(op uint64) error {
	status := l.GetStatus()
	return fmt.Errorf("op %d is %w: the log holds ops %d to %d", op, ErrNotRetained, status.OldestOp, status.HeadOp)
}

// readRecords is Read, but also reaches the segments before a gap.
func (l *Log) readRecords(firstOp, lastOp uint64, maxBytes int) ([]*wire.Prepare, error) {
	for {
		l.mutex.Lock()
		segment := l.findSegment(firstOp)
		l.mutex.Unlock()
		if segment == nil {
			return nil, l.newNotRetainedError(firstOp)
		}
		prepares, err := l.readFromSegment(segment, firstOp, lastOp, maxBytes)
		if err == nil {
			return prepares, nil
		}
		l.mutex.Lock()
		isCurrent := l.findSegment(firstOp) == segment
		if errors.Is(err, fs.ErrNotExist) {
			segment.recordDeletion()
			err = fmt.Errorf("%w: the file is deleted", ErrCorrupt)
		} else if errors.Is(err, ErrCorrupt) || errors.Is(err, syscall.EIO) {
			segment.recordCorruption(firstOp)
		}
		l.mutex.Unlock()
		if isCurrent {
			return nil, fmt.Errorf("read op %d from %s: %w", firstOp, getSegmentName(segment.fileNumber), err)
		}
		// The segment was recycled or replaced during the read.
	}
}

func (l *Log) readFromSegment(segment *segment, firstOp, lastOp uint64, maxBytes int) ([]*wire.Prepare, error) {
	entries, err := l.selectEntries(segment, firstOp, lastOp, maxBytes)
	if err != nil {
		return nil, err
	}
	if len(entries) == 0 {
		return nil, fmt.Errorf("%w: its record header is missing", ErrCorrupt)
	}
	start := entries[0].offset
	data, entries, err := readEntries(l.fileSystem, segment.fileNumber, entries)
	if err != nil {
		return nil, err
	}
	prepares := make([]*wire.Prepare, 0, len(entries))
	for _, entry := range entries {
		prepare, err := parseRecord(data[min(int(entry.offset-start), len(data)):], segment.segmentDescriptor,
			entry.offset)
		if err == nil && prepare.Op != firstOp+uint64(len(prepares)) { // The repair of a whole file moves its records.
			err = fmt.Errorf("its record holds op %d", prepare.Op)
		}
		if err != nil {
			if len(prepares) == 0 {
				return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
			}
			break
		}
		prepares = append(prepares, prepare)
	}
	return prepares, nil
}

func parseRecord(data []byte, descriptor segmentDescriptor, offset uint32) (*wire.Prepare, error) {
	record, ok := parseRecordHeader(data, descriptor.fileNumber, int(offset))
	if !ok || record.segmentDescriptor != descriptor {
		return nil, errors.New("its record header is invalid")
	}
	return record.parsePrepare(data)
}

// selectEntries returns the index entries of the records to read in one call.
func (l *Log) selectEntries(segment *segment, firstOp, lastOp uint64, maxBytes int) ([]indexEntry, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !segment.isIndexed {
		l.mutex.Unlock()
		data, err := readSegmentFile(l.fileSystem, segment.fileNumber, nil)
		content := parseSegment(data, segment.segmentDescriptor)
		l.mutex.Lock()
		if err != nil {
			return nil, err
		}
		l.indexLoadCount++
		if !segment.isIndexed { // A concurrent repair has a later index.
			segment.index, segment.isIndexed = content.index, true
		}
		segment.indexExpiry = l.indexLoadCount + maxLoadedIndexCount
	}
	entries := segment.index[min(firstOp-segment.firstOp, uint64(len(segment.index))):]
	count, byteCount := 0, 0
	for op := firstOp; op <= min(lastOp, segment.lastOp) && count < len(entries) && entries[count].size > 0; op++ {
		byteCount += int(entries[count].size) - recordHeaderSize
		if count > 0 && byteCount > maxBytes {
			break
		}
		count++
	}
	return slices.Clone(entries[:count]), nil
}
