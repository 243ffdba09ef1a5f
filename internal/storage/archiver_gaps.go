package storage

import (
	"errors"

	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// repairWaitPassCount is the number of archive passes for which a corrupt, unarchived record keeps its segment from
// being recycled.
const repairWaitPassCount = 10

// skipCorruptRecord continues the archive after op, and leaves op to fillArchiveGaps.
func (l *Log) skipCorruptRecord(op uint64) {
	a := &l.archiver
	l.mutex.Lock()
	if segment := l.findSegment(op); segment != nil && segment.repairEndPassCount == 0 {
		segment.repairEndPassCount = a.passCount + repairWaitPassCount
	}
	l.mutex.Unlock()
	l.setArchivedOp(max(a.archivedOp, op))
}

// fillArchiveGaps archives the skipped or deleted ops that the log has intact. Its failed reads request their repair,
// also after a restart.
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

// findFillableGaps returns the required ops before archivedOp that the archive lacks and the log has, by segment.
func (l *Log) findFillableGaps() (gaps []catalog.OpRange) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	a := &l.archiver
	for _, missing := range l.view.catalog.FindMissingRanges(a.ranges, min(a.archivedOp, l.committedOp)) {
		for _, segment := range l.segments {
			firstOp, lastOp := max(missing.FirstOp, segment.firstOp), min(missing.LastOp, segment.lastOp)
			if firstOp <= lastOp {
				gaps = append(gaps, catalog.OpRange{FirstOp: firstOp, LastOp: lastOp})
			}
		}
	}
	return gaps
}
