package storage

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// TakeArchivedRecords returns committed prepares from one of GetCorruptOps on, for RepairRecords, or nil if the
// archive has supplied none. With Options.UseGoroutines it does not block.
func (l *Log) TakeArchivedRecords() (prepares []*wire.Prepare) {
	if !l.options.UseGoroutines {
		l.readArchivedRecords()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	prepares, l.maintenance.archivedPrepares = l.maintenance.archivedPrepares, nil
	return prepares
}

// readArchivedRecords belongs to the archiver. After an error the record stays corrupt, and the next pass tries again.
func (l *Log) readArchivedRecords() {
	corruptOps := l.GetCorruptOps()
	if len(corruptOps) == 0 || l.options.Archive == nil {
		return
	}
	// The archiver has compared this replica's files with the log up to archivedOp.
	historyID, archivedOp := l.getHistoryID(), l.GetStatus().ArchivedOp
	files, _ := ListArchive(l.options.Archive)
	for _, file := range files {
		for _, op := range corruptOps {
			if file.HistoryID != historyID || file.ReplicaIndex != l.identity.ReplicaIndex || op < file.FirstOp ||
				op > file.LastOp || file.LastOp > archivedOp {
				continue
			}
			if prepares, _ := file.Read(l.options.Archive); uint64(len(prepares)) > op-file.FirstOp {
				l.mutex.Lock()
				l.maintenance.archivedPrepares = prepares[op-file.FirstOp:]
				l.mutex.Unlock()
				return
			}
		}
	}
}
