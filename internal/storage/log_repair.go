package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strings"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// repairFileName is the temporary name of a repaired segment.
const repairFileName = "repaired-segment.partial"

// partialCopySuffix follows the name of a deleted segment file until its repair is complete. A start would take a
// partial copy under the final name for a whole file, whereas it refills a missing one.
const partialCopySuffix = ".incomplete"

func getPartialCopyName(fileNumber uint32) string {
	return getSegmentName(fileNumber) + partialCopySuffix
}

// recordDeletion notes that the file is missing, and keeps the progress of its repair. The caller holds Log.mutex.
func (s *segment) recordDeletion() {
	s.deletedRepairOp = max(min(s.deletedRepairOp, s.lastOp), s.firstOp)
	s.corruptOp = s.deletedRepairOp
}

// recordCorruption notes that a read of op has failed. The caller holds Log.mutex.
func (s *segment) recordCorruption(op uint64) {
	// The offset of a record without a header is known only once the one before it is repaired.
	for s.corruptOp = min(op, s.firstOp+uint64(len(s.index))); s.corruptOp > s.firstOp; s.corruptOp-- {
		if s.index[s.corruptOp-1-s.firstOp].size > 0 {
			return
		}
	}
}

// GetCorruptOps returns one op of each segment in which a read has met a corrupt record. It does not block.
func (l *Log) GetCorruptOps() (ops []uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, segment := range l.segments {
		if segment.corruptOp != 0 && segment.corruptOp <= segment.lastOp {
			ops = append(ops, segment.corruptOp)
		}
	}
	return ops
}

// GetUnreadableRanges returns GetCorruptOps, and all ops of the deleted files. It does not block.
func (l *Log) GetUnreadableRanges() (ranges []catalog.OpRange) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, segment := range l.segments {
		if segment.deletedRepairOp != 0 && segment.firstOp <= segment.lastOp {
			lastOp := min(segment.lastOp, catalog.MaxOp)
			ranges = append(ranges, catalog.OpRange{FirstOp: segment.firstOp, LastOp: lastOp})
		} else if segment.corruptOp != 0 && segment.corruptOp <= segment.lastOp {
			ranges = append(ranges, catalog.OpRange{FirstOp: segment.corruptOp, LastOp: segment.corruptOp})
		}
	}
	return ranges
}

// RepairRecords makes the maintenance replace the corrupt or lost records among prepares, which are committed and
// consecutive, in the segment of the first. The appending goroutine calls it. An error is final.
func (l *Log) RepairRecords(prepares []*wire.Prepare) error {
	if l.failure == nil && prepares[0].Op >= l.getNewestDescriptor().firstOp {
		// The file that is being appended to cannot be replaced. After ErrNoSpace the record stays in GetCorruptOps.
		if l.writeMarkerSegment(l.head, l.head.Op) != nil {
			return l.failure
		}
	}
	l.mutex.Lock()
	l.maintenance.repairPrepares = prepares
	l.mutex.Unlock()
	l.requestMaintenance()
	return l.failure
}

func (l *Log) applyRepairs() error {
	l.mutex.Lock()
	prepares := l.maintenance.repairPrepares
	l.maintenance.repairPrepares = nil
	l.mutex.Unlock()
	return errors.Join(l.repairSegment(prepares), l.refillLostSegment(prepares))
}

// repairSegment replaces a whole file, because a write in place could tear the neighbors of a record. It belongs to
// the maintenance, which alone recycles and truncates files. The intact records keep their offsets for concurrent
// reads.
func (l *Log) repairSegment(prepares []*wire.Prepare) error {
	l.mutex.Lock()
	var target *segment
	if len(prepares) > 0 {
		target = l.findSegment(prepares[0].Op)
	}
	if target == nil || target.corruptOp == 0 || target == l.segments[len(l.segments)-1] {
		l.mutex.Unlock()
		return nil
	}
	lastOp := target.lastOp
	l.mutex.Unlock()

	name := getSegmentName(target.fileNumber)
	data, err := readSegmentFile(l.fileSystem, target.fileNumber, nil)
	isDeleted := errors.Is(err, fs.ErrNotExist)
	if isDeleted {
		name = getPartialCopyName(target.fileNumber)
		data, _ = vfs.ReadFile(l.fileSystem, name, nil) // The repair of an unreadable copy starts again.
	} else if err != nil {
		return err
	}
	data, isChanged := patchRecords(data, target.segmentDescriptor,
		prepares[:min(uint64(len(prepares)), lastOp+1-prepares[0].Op)])
	if isChanged {
		if err := writeFileAtomically(l.fileSystem, repairFileName, name, data); err != nil {
			return fmt.Errorf("repair op %d in %s: %w", prepares[0].Op, name, err)
		}
	}
	content := parseSegment(data, target.segmentDescriptor)
	if isDeleted {
		if isComplete, err := l.publishPartialCopy(target, content.findMissingOp(target.firstOp)); !isComplete {
			return err
		}
	}
	missingOp := content.findMissingOp(prepares[0].Op)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	target.index, target.isIndexed, target.corruptOp, target.deletedRepairOp = content.index, true, 0, 0
	if missingOp <= target.lastOp {
		target.recordCorruption(missingOp)
	}
	return nil
}

// publishPartialCopy gives the copy of a deleted file its final name, unless target has missingOp.
func (l *Log) publishPartialCopy(target *segment, missingOp uint64) (isComplete bool, err error) {
	l.mutex.Lock()
	isComplete, target.deletedRepairOp = missingOp > target.lastOp, missingOp
	target.recordDeletion()
	l.mutex.Unlock()
	if isComplete {
		err = l.fileSystem.Rename(getPartialCopyName(target.fileNumber), getSegmentName(target.fileNumber))
		if err == nil {
			err = l.fileSystem.SyncDirectory()
		}
	}
	return isComplete && err == nil, err
}

// removePartialCopies deletes the partial copies among names, except keptNames.
func (l *Log) removePartialCopies(names, keptNames []string) (err error) {
	for _, name := range names {
		segmentName, isPartial := strings.CutSuffix(name, partialCopySuffix)
		if _, isSegment := parseSegmentName(segmentName); isPartial && isSegment && !slices.Contains(keptNames, name) {
			err = errors.Join(err, l.fileSystem.Remove(name))
		}
	}
	return err
}

// findMissingOp returns the first op from firstOp on that has no intact record.
func (c segmentContent) findMissingOp(firstOp uint64) uint64 {
	for _, header := range c.headers {
		if header.Op == firstOp {
			firstOp++
		}
	}
	return firstOp
}

// patchRecords adds the prepares that the content of a segment lacks. It stops at one that does not fit between its
// neighbors, or contradicts a checksum that they or its own record header hold.
func patchRecords(data []byte, descriptor segmentDescriptor, prepares []*wire.Prepare) (_ []byte, isChanged bool) {
	content := parseSegment(data, descriptor)
	// previous is the last record before the one at index, or a marker of size 0.
	previous, previousEnd, index := wire.Position{Op: descriptor.firstOp - 1}, uint32(0), 0
	for _, prepare := range prepares {
		for ; index < len(content.records) && content.records[index].position.Op < prepare.Op; index++ {
			previous, previousEnd = content.records[index].position, content.records[index].getEndOffset()
		}
		record := newRecordHeader(descriptor, int(previousEnd), previous)
		record.prepareSize, record.position = prepare.Size, prepare.GetPosition()
		isValid := previous.Op+1 == prepare.Op && (previousEnd == 0 || previous.Checksum == prepare.Parent)
		if index < len(content.records) {
			switch next := content.records[index]; {
			case content.headers[index].Op == prepare.Op:
				continue
			case next.position.Op == prepare.Op && !next.isMarker():
				record, isValid = next, next.position == prepare.GetPosition()
			default:
				isValid = isValid && record.getEndOffset() <= next.offset
			}
		}
		// The file of a refilled part takes the ops of the lost parts after it, as far as its offsets allow.
		if !isValid || record.offset > math.MaxInt32 {
			break
		}
		previous, previousEnd, isChanged = record.position, record.getEndOffset(), true
		if missingSize := int(previousEnd) - len(data); missingSize > 0 {
			data = append(data, make([]byte, missingSize)...)
		}
		record.encode(data[record.offset:])
		copy(data[record.offset+recordHeaderSize:], prepare.Bytes)
	}
	return data, isChanged
}

func (h *recordHeader) getEndOffset() uint32 { return h.offset + recordHeaderSize + h.prepareSize }

// removeRepairFile frees the space of a repair that a crash has interrupted.
func (l *Log) removeRepairFile() error {
	names, err := l.fileSystem.List()
	if slices.Contains(names, repairFileName) {
		err = l.fileSystem.Remove(repairFileName)
	}
	return errors.Join(err, l.removePartialCopies(names, nil))
}
