package storage

import (
	"errors"
	"slices"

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
	for _, missing := range l.findArchiveGaps() {
		for _, segment := range l.segments {
			firstOp, lastOp := max(missing.FirstOp, segment.firstOp), min(missing.LastOp, segment.lastOp)
			if firstOp <= lastOp {
				gaps = append(gaps, catalog.OpRange{FirstOp: firstOp, LastOp: lastOp})
			}
		}
	}
	return gaps
}

// findArchiveGaps returns the required ops before archivedOp that the archive lacks. The caller holds mutex.
func (l *Log) findArchiveGaps() []catalog.OpRange {
	return l.view.catalog.FindMissingRanges(l.archiver.ranges, min(l.archiver.archivedOp, l.committedOp))
}

// awaitsGapFill reports whether fillArchiveGaps has yet to write ops of s. A corrupt record may never be repaired, so
// repairEndPassCount bounds the wait of its segment instead. The caller holds mutex.
func (l *Log) awaitsGapFill(s *segment) bool {
	return s.repairEndPassCount == 0 && slices.ContainsFunc(l.findArchiveGaps(), func(gap catalog.OpRange) bool {
		return max(gap.FirstOp, s.firstOp) <= min(gap.LastOp, s.lastOp)
	})
}
