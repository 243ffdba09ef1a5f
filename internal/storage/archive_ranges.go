package storage

import "github.com/palomar-seats/packlog/internal/storage/catalog"

const (
	// rangeRefreshPassCount is the number of passes after which the archiver notices that a gap was pruned or filled.
	rangeRefreshPassCount = 10
	// gapDetectionPassCount is the number of passes after which it notices deleted files.
	gapDetectionPassCount = 6 * rangeRefreshPassCount
)

// listArchivedRanges sets archiver.ranges, and returns the last op of this replica's files and the highest StartMarker.
func (l *Log) listArchivedRanges() (archivedOp, startOp uint64, err error) {
	names, err := l.options.Archive.List()
	if err != nil {
		return 0, 0, err
	}
	a := &l.archiver
	var ranges []catalog.OpRange
	for _, name := range names {
		if file, isValid := ParseArchiveName(name); isValid {
			if file.HistoryID == a.historyID && file.ReplicaIndex == l.identity.ReplicaIndex {
				ranges, archivedOp = append(ranges, file.GetOps()), max(archivedOp, file.LastOp)
			}
		} else if marker, isValid := ParseStartMarkerName(name); isValid && marker.HistoryID == a.historyID {
			ranges, startOp = append(ranges, catalog.OpRange{FirstOp: 1, LastOp: marker.Op}), max(startOp, marker.Op)
		}
	}
	ranges = catalog.MergeOpRanges(ranges)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	a.ranges = ranges
	l.updateCoveredOp()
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
	l.archiver.ranges = catalog.MergeOpRanges(append(l.archiver.ranges, file.GetOps()))
	l.updateCoveredOp()
	l.mutex.Unlock()
	l.setArchivedOp(max(l.archiver.archivedOp, file.LastOp))
}
