package storage

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// segmentRefill rebuilds the ops before successor as one segment, from committed prepares. It takes the sequence of the
// last lost file, or in the gap of a Reset that of successor, and joins the log only once it is complete. A gap that
// exceeds one segment is filled in parts with that sequence, from its end. It belongs to the maintenance.
// See journal/3101-lost-log-files.md and journal/bugs/7309-refill-of-any-gap.md.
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
	// limit outlasts each refill.
	limit refillLimit
}

// refillLimit bounds one refilled segment. The zero value means maxSegmentSize, and any number of ops.
type refillLimit struct {
	byteCount int
	// opCount is derived from the last refill that has exceeded byteCount.
	opCount uint64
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
			*r = segmentRefill{limit: r.limit}
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.maintenance.refillOp = 0; err == nil && r.successor != nil {
		l.maintenance.refillOp = r.head.Op + 1
	}
	return err
}

// isResetGapRefillable reports whether the last gap is that of a Reset in a log that is the only copy of its ops. The
// catalog must require all of them, and an earlier segment or op 0 must supply the state before them. The caller holds
// mutex.
func (l *Log) isResetGapRefillable() bool {
	successor := l.oldestReadable
	if !successor.followsReset() || !l.options.KeepsUnarchivedOps || l.HasArchive() {
		return false
	}
	gap := []catalog.OpRange{{FirstOp: 1, LastOp: successor.firstOp - 1}}
	if index := slices.Index(l.segments, successor); index > 0 {
		gap[0].FirstOp = l.segments[index-1].lastOp + 1
	}
	return len(catalog.SubtractOpRanges(gap, l.view.catalog.GetRequiredRanges())) == 0
}

// isLastGapALoss reports whether oldestReadable follows a lost segment, or the recycled marker of a Reset. In a log
// that is the only copy of the required ops, no other segment is recycled. The caller holds mutex.
func (l *Log) isLastGapALoss() bool {
	successor := l.oldestReadable
	if successor.followsLostSegment {
		return true
	} else if successor != l.segments[0] || successor.previousSequence == 0 || successor.truncateOp == 0 ||
		successor.followsReset() || !l.options.KeepsUnarchivedOps || l.HasArchive() {
		return false
	}
	gap := []catalog.OpRange{{FirstOp: 1, LastOp: successor.truncateOp}}
	return len(catalog.SubtractOpRanges(gap, l.view.catalog.GetRequiredRanges())) == 0
}

// planRefill leaves r without a successor unless the last gap of the log is a loss with ops that the catalog
// requires, or isResetGapRefillable.
func (l *Log) planRefill(r *segmentRefill) error {
	l.mutex.Lock()
	successor, committedOp, view := l.oldestReadable, l.committedOp, l.view
	isLoss := l.isLastGapALoss() && !successor.followsReset()
	isResetGap := l.isResetGapRefillable()
	var previous segment
	if index := slices.Index(l.segments, successor); index > 0 {
		previous = *l.segments[index-1]
	}
	l.mutex.Unlock()
	if r.successor == successor && (isResetGap || isLoss && (previous.sequence > 0 || len(r.data) > 0)) {
		return nil
	}
	*r = segmentRefill{limit: r.limit}
	truncateOp, lastOp := min(successor.previousTruncateOp, view.coveredOp), successor.firstOp-1
	sequence := successor.previousSequence
	if isResetGap {
		truncateOp, sequence = 0, successor.sequence
	}
	isRequired := len(view.catalog.FindMissingRanges([]catalog.OpRange{{FirstOp: 1, LastOp: truncateOp}}, lastOp)) > 0
	if !isLoss && !isResetGap || !isRequired || successor.firstOp > committedOp {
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
	descriptor := l.describeRefilledSegment(successor, truncateOp)
	descriptor.sequence, descriptor.fileNumber, truncateOp = sequence, l.allocateFileNumber(), descriptor.truncateOp
	*r = segmentRefill{
		successor: successor, end: wire.Position{Op: lastOp, Checksum: next[0].Parent},
		head: wire.Position{Op: truncateOp}, limit: r.limit,
		descriptor: descriptor,
	}
	if r.limit.opCount > 0 && lastOp-truncateOp > r.limit.opCount {
		return r.restartAsPart(r.limit.opCount)
	}
	// A peer that has lost the previous file serves only the ops after it.
	r.hasUnprovenOps = len(unproven) > 0
	return r.addPrepares(unproven)
}

// describeRefilledSegment returns the position in the log of a segment that ends before successor. It starts after
// truncateOp, or earlier if that op is in the gap of another Reset.
func (l *Log) describeRefilledSegment(successor *segment, truncateOp uint64) segmentDescriptor {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	earlier := l.segments[:slices.Index(l.segments, successor)]
	count := countSurvivors(earlier, truncateOp)
	for count > 0 && truncateOp+1 < earlier[count-1].firstOp {
		truncateOp = earlier[count-1].truncateOp
		count = countSurvivors(earlier[:count], truncateOp)
	}
	d := segmentDescriptor{
		clusterID: l.identity.ClusterID, secret: l.secret, firstOp: truncateOp + 1, truncateOp: truncateOp,
	}
	if count < len(earlier) { // The new segment makes that one redundant.
		d.previousSequence, d.previousTruncateOp = earlier[count].previousSequence, earlier[count].previousTruncateOp
	} else if count > 0 {
		d.previousSequence, d.previousTruncateOp = earlier[count-1].sequence, earlier[count-1].truncateOp
	}
	return d
}

// restartAsPart limits r to its last opCount ops. Its segment then follows a lost one with its own sequence.
func (r *segmentRefill) restartAsPart(opCount uint64) error {
	d, keptOp := &r.descriptor, r.successor.previousTruncateOp
	if r.successor.followsReset() {
		keptOp = r.successor.truncateOp
	}
	d.truncateOp = r.end.Op - opCount
	// Without a gap before it, the segments before the lost ones would seem to reach it.
	d.firstOp, d.previousSequence, d.previousTruncateOp = d.truncateOp+1, d.sequence, min(keptOp, d.truncateOp-1)
	r.data, r.head, r.hasUnprovenOps = nil, wire.Position{Op: d.truncateOp}, false
	return nil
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
			*r = segmentRefill{limit: r.limit}
			return fmt.Errorf("the copy of lost op %d does not belong to this log", prepare.Op)
		}
		if len(r.data) > 0 && len(r.data)+len(prepare.Bytes) > cmp.Or(r.limit.byteCount, maxSegmentSize) {
			r.limit.opCount = max((r.head.Op-r.descriptor.truncateOp)/4*3, 1)
			return r.restartAsPart(r.limit.opCount)
		}
		record := newRecordHeader(r.descriptor, len(r.data), r.head)
		record.version = refillFormatVersion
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
	refilled.followsLostSegment = refilled.isLaterPart() || len(redundant) > 0 && redundant[0].followsLostSegment
	if !refilled.isLaterPart() {
		r.limit.opCount = 0
	}
	l.maintenance.retiredFileNumbers = appendFileNumbers(l.maintenance.retiredFileNumbers, redundant)
	l.segments, r.successor.followsLostSegment = append(earlier, l.segments[index:]...), false
	l.updateOldestReadable()
	return nil
}
