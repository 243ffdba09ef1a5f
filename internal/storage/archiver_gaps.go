package storage

import "errors"

// repairWaitPassCount is the number of archive passes for which a corrupt, unarchived record keeps its segment from
// being recycled.
const repairWaitPassCount = 10

// skipCorruptRecord continues the archive after op, and leaves op to fillArchiveGaps.
func (l *Log) skipCorruptRecord(op uint64) {
	a := &l.archiver
	l.mutex.Lock()
	if len(a.ranges) == 0 {
		a.expectedFirstOp, a.ranges = op, []OpRange{{op, op - 1}}
	}
	if segment := l.findSegment(op); segment != nil && segment.repairEndPassCount == 0 {
		segment.repairEndPassCount = a.passCount + repairWaitPassCount
	}
	l.mutex.Unlock()
	l.setArchivedOp(max(a.archivedOp, op))
}

// fillArchiveGaps archives the skipped ops once the log has them intact. Its failed reads request their repair, also
// after a restart.
func (l *Log) fillArchiveGaps() error {
	for _, gap := range l.findFillableGaps() {
		switch file, _, err := l.writeArchiveFile(gap.FirstOp, gap.FirstOp, gap.LastOp); {
		case err == nil:
			l.recordArchivedFile(file)
		case errors.Is(err, ErrCorrupt):
			l.skipCorruptRecord(gap.FirstOp)
		case !errors.Is(err, ErrNotRetained):
			return err
		}
	}
	return nil
}

// findFillableGaps returns the gaps of the archive that lie within two adjacent segments. A longer one results from
// files that the operator has deleted.
func (l *Log) findFillableGaps() (gaps []OpRange) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	a, firstOp := &l.archiver, uint64(1)
	addGap := func(lastOp uint64) {
		if lastOp = min(lastOp, l.committedOp); lastOp < firstOp {
			return
		}
		first, last := l.findSegment(firstOp), l.findSegment(lastOp)
		if first != nil && last != nil && last.firstOp-1 <= first.lastOp {
			gaps = append(gaps, OpRange{firstOp, lastOp})
		}
	}
	for _, archived := range a.ranges {
		addGap(archived.FirstOp - 1)
		firstOp = archived.LastOp + 1
	}
	addGap(a.archivedOp)
	return gaps
}
