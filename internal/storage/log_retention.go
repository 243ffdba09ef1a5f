package storage

import (
	"cmp"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// diskReserveDivisor leaves a fifth of the space that the log could use to checkpoints, to the
// change feed and to the log's growth while a checkpoint is written.
const diskReserveDivisor = 5

// updateDiskLimit derives diskLimitBytes from the free space. Replicas share one cluster file but
// not one disk size, and other files may grow on the disk.
func (l *Log) updateDiskLimit() {
	reporter, canReport := l.fileSystem.(vfs.SpaceReporter)
	if !canReport {
		return
	}
	availableBytes, err := reporter.GetAvailableBytes()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil {
		l.diskLimitBytes = 0
		return
	}
	usableBytes := availableBytes + l.sumSegmentSizes() + l.getReserveBytes()
	for _, spare := range l.maintenance.spareFiles {
		usableBytes += spare.size
	}
	l.diskLimitBytes = max(usableBytes-usableBytes/diskReserveDivisor, 1)
}

// getRetentionBytes returns the size above which segments are recycled. The caller holds mutex.
func (l *Log) getRetentionBytes() int64 {
	if l.diskLimitBytes == 0 {
		return l.retentionBytes
	}
	return min(l.retentionBytes, l.diskLimitBytes)
}

// NeedsCheckpoint reports whether a checkpoint at appliedOp, instead of the one at checkpointOp,
// would make more than three quarters of the retention reclaimable. The regular interval is at most
// half of the configured retention, so this happens after that was lowered, or on a small disk.
func (l *Log) NeedsCheckpoint(checkpointOp, appliedOp uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var reclaimableBytes int64
	for index := len(l.segments) - 1; index >= 0 && l.segments[index].lastOp > checkpointOp; index-- {
		if l.segments[index].lastOp <= appliedOp {
			reclaimableBytes += l.segments[index].size
		}
	}
	return reclaimableBytes > max(l.getRetentionBytes()/4*3, 0)
}

// retireSegments removes the oldest segments from the log while it exceeds the retention.
func (l *Log) retireSegments() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	m := &l.maintenance
	total := l.sumSegmentSizes()
	if l.options.UseGoroutines {
		total += maxSpareCount * int64(l.options.SegmentSize)
	}
	for total > l.getRetentionBytes() && len(l.segments) > 1 {
		oldest := l.segments[0]
		needsArchiving := l.options.Archive != nil && oldest.lastOp >= max(oldest.firstOp, l.archiver.archivedOp+1)
		if oldest.lastOp > l.reclaimableOp || needsArchiving && !l.mustSkipArchiving(total) {
			break
		}
		if needsArchiving {
			l.archiver.recordGap(oldest)
		}
		total -= oldest.size
		l.segments[0] = nil
		l.segments = l.segments[1:]
		m.retiredFileNumbers = append(m.retiredFileNumbers, oldest.fileNumber)
	}
	for _, segment := range l.segments[:max(0, len(l.segments)-maxIndexedSegmentCount)] {
		if segment.lastOp <= l.reclaimableOp {
			segment.index, segment.isIndexed = nil, false
		}
	}
}

// mustSkipArchiving reports whether a log of totalBytes that waits for its archive would soon fill the disk.
// All replicas may share that archive, so this would stop the cluster. The caller holds mutex.
func (l *Log) mustSkipArchiving(totalBytes int64) bool {
	isArchiveFailing := l.archiver.lastError != nil || l.getArchiveLag() > maxArchiveLag
	return isArchiveFailing && l.diskLimitBytes != 0 && totalBytes > l.diskLimitBytes
}

// deleteExcessSegments applies the retention before the log is open. It writes nothing, because a full
// copy-on-write file system cannot even overwrite a block.
func (s *Storage) deleteExcessSegments() error {
	state, err := readDirectory(s.fileSystem, &s.identity, s.options.UseGoroutines, false)
	if err != nil {
		return err
	}
	l := s.newLog(state.log)
	l.maintenance.retiredFileNumbers = state.log.unusedFileNumbers
	if state.Damage != nil {
		return nil // Keep the unused files, so that the next start detects state.Damage too.
	}
	if state.Checkpoint != nil {
		l.reclaimableOp = state.Checkpoint.Head.Op
	}
	if s.options.Archive != nil {
		l.archiver.historyID = state.Metadata.HistoryID
		_ = l.findArchivedOp() // After an error, no segment counts as archived.
	}
	l.retireSegments()
	for _, number := range l.maintenance.retiredFileNumbers {
		if err := cmp.Or(s.fileSystem.Remove(getSegmentName(number)), s.fileSystem.SyncDirectory()); err != nil {
			return err
		}
	}
	return nil
}
