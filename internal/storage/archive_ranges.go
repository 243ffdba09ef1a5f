package storage

import (
	"cmp"
	"slices"
)

const (
	// rangeRefreshPassCount is the number of passes after which the status notices that a gap was pruned or filled.
	rangeRefreshPassCount = 10
	// gapDetectionPassCount is the number of passes after which it notices deleted files.
	gapDetectionPassCount = 6 * rangeRefreshPassCount
)

// OpRange holds the ops from FirstOp to LastOp.
type OpRange struct {
	FirstOp uint64 `json:"first_op"`
	LastOp  uint64 `json:"last_op"`
}

// MergeOpRanges sorts ranges, and returns a new slice that joins those that overlap or are adjacent.
func MergeOpRanges(ranges []OpRange) (merged []OpRange) {
	slices.SortFunc(ranges, func(a, b OpRange) int { return cmp.Compare(a.FirstOp, b.FirstOp) })
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && next.FirstOp <= merged[last].LastOp+1 {
			merged[last].LastOp = max(merged[last].LastOp, next.LastOp)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// GetArchiveRanges returns the ops that this replica's archive holds or will receive from the log. It returns nil
// until the archive has been listed. It does not block.
func (l *Log) GetArchiveRanges() []OpRange {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.archiver.hasRanges {
		return nil
	}
	ranges := slices.Clone(l.archiver.ranges)
	for _, segment := range l.segments {
		pending := OpRange{max(segment.firstOp, l.archiver.archivedOp+1), min(segment.lastOp, l.head.Op)}
		if pending.FirstOp <= pending.LastOp {
			ranges = append(ranges, pending)
		}
	}
	return MergeOpRanges(ranges)
}

// listArchivedRanges sets archiver.ranges, and returns the last op of this replica's files and the highest StartMarker.
func (l *Log) listArchivedRanges() (archivedOp, startOp uint64, err error) {
	names, err := l.options.Archive.List()
	if err != nil {
		return 0, 0, err
	}
	a := &l.archiver
	var ranges []OpRange
	if a.expectedFirstOp > 0 { // This empty range makes the ops of a vanished directory a gap.
		ranges = append(ranges, OpRange{a.expectedFirstOp, a.expectedFirstOp - 1})
	}
	for _, name := range names {
		if file, isValid := ParseArchiveName(name); isValid {
			if file.HistoryID == a.historyID && file.ReplicaIndex == l.identity.ReplicaIndex {
				ranges, archivedOp = append(ranges, OpRange{file.FirstOp, file.LastOp}), max(archivedOp, file.LastOp)
			}
		} else if marker, isValid := ParseStartMarkerName(name); isValid && marker.HistoryID == a.historyID {
			ranges, startOp = append(ranges, OpRange{1, marker.Op}), max(startOp, marker.Op)
		}
	}
	ranges = MergeOpRanges(ranges)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	a.ranges, a.hasRanges = ranges, true
	return archivedOp, startOp, nil
}

// refreshArchivedRanges lists the archive again, when that is due.
func (l *Log) refreshArchivedRanges() (err error) {
	a := &l.archiver
	l.mutex.Lock()
	a.passCount++
	l.mutex.Unlock()
	if len(a.ranges) > 1 && a.passCount%rangeRefreshPassCount == 0 || a.passCount%gapDetectionPassCount == 0 {
		_, _, err = l.listArchivedRanges()
	}
	return err
}

func (l *Log) recordArchivedFile(file ArchiveFile) {
	l.mutex.Lock()
	l.archiver.ranges = MergeOpRanges(append(l.archiver.ranges, OpRange{file.FirstOp, file.LastOp}))
	l.mutex.Unlock()
	l.setArchivedOp(max(l.archiver.archivedOp, file.LastOp))
}
