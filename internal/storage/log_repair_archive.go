package storage

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// TakeArchivedRecords returns committed prepares from one of GetRepairableOps on, for RepairRecords, or nil if the
// archive has supplied none. With Options.UseGoroutines it does not block.
func (l *Log) TakeArchivedRecords() (prepares []*wire.Prepare) {
	if !l.options.UseGoroutines {
		for _, u := range l.archiver.uploaders {
			u.readArchivedRecords()
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	prepares, l.maintenance.archivedPrepares = l.maintenance.archivedPrepares, nil
	return prepares
}

// readArchivedRecords belongs to a pass. After an error the record stays corrupt, and the next pass tries again.
func (u *uploader) readArchivedRecords() {
	l := u.log
	corruptOps := slices.DeleteFunc(l.GetRepairableOps(), func(op uint64) bool {
		// Each attempt lists the store, and a lost file may stay in no store.
		isStored := func(ops catalog.OpRange) bool { return ops.Contains(op) }
		return op < l.GetOldestOp() && !slices.ContainsFunc(u.listedRanges, isStored)
	})
	if len(corruptOps) == 0 || !u.isListed {
		return
	}
	if u.listFiles() != nil {
		return
	}
	branch := l.GetCommittedBranch()
	selection := u.selector.StartListing().SelectFiles(branch, u.files, branch.committedOp)
	for _, file := range TruncateFiles(selection.Files, branch.committedOp) {
		for _, op := range corruptOps {
			if !file.GetOps().Contains(op) {
				continue
			}
			if prepares, _ := file.ReadPrepares(); uint64(len(prepares)) > op-file.FirstOp {
				l.mutex.Lock()
				l.maintenance.archivedPrepares = prepares[op-file.FirstOp:]
				l.mutex.Unlock()
				return
			}
		}
	}
}
