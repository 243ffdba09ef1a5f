package storage

import (
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// segmentRefill rebuilds the lost files before successor as one segment, from committed prepares. It takes the sequence
// of the last lost one, and joins the log only once it is complete. It belongs to the maintenance.
// See journal/3101-lost-log-files.md.
type segmentRefill struct {
	successor *segment
	// end is the parent of the first op of successor.
	end        wire.Position
	descriptor segmentDescriptor
	// data holds the records up to head.
	data []byte
	head wire.Position
	// hasUnprovenOps says that data starts with ops of the previous file, which a lost one may have replaced.
	hasUnprovenOps bool
	// failure ends the refill of a range that is too large.
	failure error
}

// GetRefillOp returns the next op that the copy of a lost file needs, or 0. It does not block.
func (l *Log) GetRefillOp() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.maintenance.refillOp
}

// GetRepairableOps returns GetCorruptOps and GetRefillOp. It does not block.
func (l *Log) GetRepairableOps() []uint64 {
	return slices.DeleteFunc(append(l.GetCorruptOps(), l.GetRefillOp()), func(op uint64) bool { return op == 0 })
}

// refillLostSegment takes the last argument of RepairRecords, or nil.
func (l *Log) refillLostSegment(prepares []*wire.Prepare) error {
	r := &l.maintenance.refill
	err := l.planRefill(r)
	if err == nil && r.successor != nil {
		if err = r.addPrepares(prepares); err == nil && r.head.Op == r.end.Op {
			err = l.insertRefilledSegment(r)
			*r = segmentRefill{}
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.maintenance.refillOp = 0; err == nil && r.successor != nil {
		l.maintenance.refillOp = r.head.Op + 1
	}
	return err
}

// planRefill leaves r zero unless the last gap of the log is a loss, and has ops that the catalog requires.
func (l *Log) planRefill(r *segmentRefill) error {
	l.mutex.Lock()
	successor, committedOp, view := l.oldestReadable, l.committedOp, l.view
	isLoss := successor.followsLostSegment && successor.truncateOp+1 == successor.firstOp
	var previous segment
	if index := slices.Index(l.segments, successor); index > 0 {
		previous = *l.segments[index-1]
	}
	l.mutex.Unlock()
	if r.successor == successor && isLoss && (previous.sequence > 0 || len(r.data) > 0 || r.failure != nil) {
		return r.failure
	}
	*r = segmentRefill{}
	truncateOp, lastOp := min(successor.previousTruncateOp, view.coveredOp), successor.truncateOp
	isRequired := len(view.catalog.FindMissingRanges([]catalog.OpRange{{FirstOp: 1, LastOp: truncateOp}}, lastOp)) > 0
	if !isLoss || !isRequired || successor.firstOp > committedOp {
		return nil
	}
	next, readErr := l.readRecords(successor.firstOp, successor.firstOp, 0)
	if len(next) == 0 { // The failed read has requested the repair of that record.
		return readErr
	}
	var unproven []*wire.Prepare
	if previous.sequence > 0 {
		if truncateOp, unproven, readErr = l.readUnprovenPrepares(&previous); readErr != nil {
			return readErr
		}
	}
	*r = segmentRefill{
		successor: successor, end: wire.Position{Op: lastOp, Checksum: next[0].Parent},
		head: wire.Position{Op: truncateOp},
		descriptor: segmentDescriptor{
			clusterID: l.identity.ClusterID, secret: l.secret, fileNumber: l.allocateFileNumber(),
			sequence: successor.previousSequence, firstOp: truncateOp + 1, truncateOp: truncateOp,
			previousSequence: previous.sequence, previousTruncateOp: previous.truncateOp,
		},
	}
	if truncateOp <= previous.truncateOp { // The new segment makes previous redundant.
		r.descriptor.previousSequence = previous.previousSequence
		r.descriptor.previousTruncateOp = previous.previousTruncateOp
	}
	// A peer that has lost the previous file serves only the ops after it.
	r.hasUnprovenOps = len(unproven) > 0
	return r.addPrepares(unproven)
}

// readUnprovenPrepares returns the last op that source proves committed, and its intact prepares after that op.
func (l *Log) readUnprovenPrepares(source *segment) (provenOp uint64, unproven []*wire.Prepare, _ error) {
	data, err := readSegmentFile(l.fileSystem, source.fileNumber, nil)
	if err != nil {
		return 0, nil, err
	}
	content := parseSegment(data, source.segmentDescriptor)
	provenOp = source.firstOp - 1
	for _, header := range content.headers {
		provenOp = max(provenOp, min(header.Commit, header.Op))
	}
	provenOp = min(provenOp, source.lastOp)
	for index, record := range content.records {
		if op := content.headers[index].Op; provenOp < op && op <= source.lastOp {
			prepare, _ := record.parsePrepare(data[record.offset:]) // parseSegment has verified it.
			unproven = append(unproven, prepare)
		}
	}
	return provenOp, unproven, nil
}

// addPrepares ignores those that do not follow head. A contradiction restarts the refill.
func (r *segmentRefill) addPrepares(prepares []*wire.Prepare) error {
	for _, prepare := range prepares {
		if prepare.Op != r.head.Op+1 || prepare.Op > r.end.Op {
			continue
		}
		if len(r.data) > 0 && prepare.Parent != r.head.Checksum ||
			prepare.Op == r.end.Op && prepare.Checksum != r.end.Checksum {
			if r.hasUnprovenOps {
				r.data, r.head, r.hasUnprovenOps = nil, wire.Position{Op: r.descriptor.truncateOp}, false
				return nil
			}
			*r = segmentRefill{}
			return fmt.Errorf("the copy of lost op %d does not belong to this log", prepare.Op)
		}
		if len(r.data)+len(prepare.Bytes) > maxSegmentSize {
			r.data, r.failure = nil, fmt.Errorf("the lost log files with ops %d to %d exceed %d bytes; replace the "+
				"disk of this replica", r.descriptor.firstOp, r.end.Op, maxSegmentSize)
			return r.failure
		}
		record := newRecordHeader(r.descriptor, len(r.data), r.head)
		record.prepareSize, record.position, r.head = prepare.Size, prepare.GetPosition(), prepare.GetPosition()
		r.data = append(append(r.data, make([]byte, recordHeaderSize)...), prepare.Bytes...)
		record.encode(r.data[record.offset:])
	}
	return nil
}

func (l *Log) insertRefilledSegment(r *segmentRefill) error {
	name := getSegmentName(r.descriptor.fileNumber)
	if err := writeFileAtomically(l.fileSystem, repairFileName, name, r.data); err != nil {
		return fmt.Errorf("write the lost ops %d to %d to %s: %w", r.descriptor.firstOp, r.end.Op, name, err)
	}
	refilled := newSegment(r.descriptor, int64(vfs.AlignUp(len(r.data), l.fileSystem.GetBlockSize())))
	refilled.lastOp = r.end.Op
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// A committed op keeps successor in segments, and only the maintenance retires it.
	index := slices.Index(l.segments, r.successor)
	earlier, redundant := addSegment(slices.Clone(l.segments[:index]), refilled)
	refilled.followsLostSegment = len(redundant) > 0 && redundant[0].followsLostSegment
	l.maintenance.retiredFileNumbers = appendFileNumbers(l.maintenance.retiredFileNumbers, redundant)
	l.segments, r.successor.followsLostSegment = append(earlier, l.segments[index:]...), false
	l.updateOldestReadable()
	return nil
}
