package storage

import (
	"cmp"
	"errors"
	"slices"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// diskReserveDivisor leaves a fifth of the space that the log could use to checkpoints, to the
// change feed and to the log's growth while a checkpoint is written.
const diskReserveDivisor = 5

// archiveOutageDivisor leaves a quarter of the disk limit to the ops that arrive while no store can be listed.
const archiveOutageDivisor = 4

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
	usableBytes = l.subtractCheckpointSpace(usableBytes)
	l.retentionLimitBytes = max(usableBytes-usableBytes/diskReserveDivisor, 1)
}

// getRetentionBytes returns the size above which segments are recycled. The caller holds mutex.
func (l *Log) getRetentionBytes() int64 {
	if l.isRetentionSuspended {
		return 0
	}
	if l.diskLimitBytes == 0 {
		return l.retentionBytes
	}
	if l.HasArchive() {
		return min(l.retentionBytes, l.retentionLimitBytes, l.diskLimitBytes-l.diskLimitBytes/archiveOutageDivisor)
	}
	return min(l.retentionBytes, l.retentionLimitBytes)
}

// SuspendRetention makes the log free all reclaimable segments and its reserve while isSuspended. It blocks only
// without Options.UseGoroutines.
func (l *Log) SuspendRetention(isSuspended bool) {
	l.mutex.Lock()
	l.isRetentionSuspended = isSuspended
	l.mutex.Unlock()
	if isSuspended {
		l.requestMaintenance()
	}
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

// LogSpace describes the log in relation to its retention and its disk.
type LogSpace struct {
	// HasRecycled reports that the retention has determined the oldest op, and not Reset or the start of the history.
	// It is derived from the files, so it is false with Options.KeepsUnarchivedOps, where only the catalog decides.
	HasRecycled bool
	// IsOverDiskLimit reports that the log has taken part of the space that diskReserveDivisor leaves free.
	IsOverDiskLimit bool
	// IsNearDiskLimit reports that the log has three quarters of that limit without the space of the next checkpoint,
	// and that a checkpoint may shrink it.
	IsNearDiskLimit bool
	// IsFull reports that ops which no store is known to have keep the log over that limit.
	IsFull bool
}

// GetSpace returns the result of the last maintenance. It does not block.
func (l *Log) GetSpace() LogSpace {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.space
}

// KeepsUnarchivedOps returns Options.KeepsUnarchivedOps.
func (l *Log) KeepsUnarchivedOps() bool { return l.options.KeepsUnarchivedOps }

// CanCheckpointFreeSpace reports whether the oldest segment would be recycled after a checkpoint at op, and is not
// after the one at checkpointOp. It does not block.
func (l *Log) CanCheckpointFreeSpace(checkpointOp, op uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	lastOp := l.segments[0].lastOp
	totalBytes := l.sumSegmentSizes()
	return checkpointOp < lastOp && lastOp <= op && l.shouldRetireOldest(totalBytes) &&
		(l.options.KeepsUnarchivedOps || !l.isAwaitingAnyStore(totalBytes))
}

// hasUnarchivedOps requires mutex.
func (l *Log) hasUnarchivedOps(s *segment) bool {
	return s.lastOp >= max(s.firstOp, l.archiver.archivedOp+1)
}

// isAwaitingArchive reports whether Options.KeepsUnarchivedOps keeps the oldest segment. A replaced replica and a
// replay reach the unarchived ops only from a checkpoint before them, so the ops after that one stay too. The caller
// holds mutex.
func (l *Log) isAwaitingArchive() bool {
	oldest, archivedOp := l.segments[0], l.archiver.archivedOp
	if !l.options.KeepsUnarchivedOps || l.hasUnarchivedOps(oldest) {
		return l.options.KeepsUnarchivedOps
	}
	if l.awaitsGapFill(oldest) {
		return true
	}
	if archivedOp >= l.committedOp || l.checkpoints.FindOldest(archivedOp+1) == nil {
		return false
	}
	base := l.checkpoints.FindOldest(oldest.lastOp)
	return oldest.firstOp <= oldest.lastOp && (base == nil || base.Head.Op > archivedOp)
}

// shouldRetireOldest reports whether a log of segmentBytes exceeds its retention, and may lose its oldest segment
// once a checkpoint covers that and needsListing is satisfied. The caller holds mutex.
func (l *Log) shouldRetireOldest(segmentBytes int64) bool {
	totalBytes := l.addSpareBytes(segmentBytes)
	awaitsRepair := l.archiver.passCount < l.segments[0].repairEndPassCount &&
		(l.diskLimitBytes == 0 || totalBytes <= l.diskLimitBytes || l.options.KeepsUnarchivedOps)
	if totalBytes <= l.getRetentionBytes() || awaitsRepair {
		return false
	}
	if l.options.KeepsUnarchivedOps {
		return !l.isAwaitingArchive()
	}
	if l.awaitsGapFill(l.segments[0]) && l.segments[0].lastOp >= l.findOldestOp() {
		return l.diskLimitBytes != 0 && totalBytes > l.diskLimitBytes
	}
	return !l.hasUnarchivedOps(l.segments[0]) || !l.HasArchive() || l.mustSkipArchiving(totalBytes)
}

func (l *Log) addSpareBytes(segmentBytes int64) int64 {
	if l.options.UseGoroutines {
		return segmentBytes + maxSpareCount*int64(l.options.SegmentSize)
	}
	return segmentBytes
}

// needsListing reports whether a store must show the ops of the oldest segment before that is recycled. A state
// transfer replaces only ops that the peers keep by the same rule. The caller holds mutex.
func (l *Log) needsListing(segmentBytes int64) bool {
	isReplaced := l.isRetentionSuspended ||
		l.segments[0].lastOp < l.findOldestOp() && !l.oldestReadable.followsLostSegment
	maySkip := !l.options.KeepsUnarchivedOps && (l.options.RecyclesUnarchivedOps || isReplaced)
	return l.HasArchive() && (!maySkip || !l.mustSkipArchiving(l.addSpareBytes(segmentBytes)))
}

// isAwaitingAnyStore reports whether the oldest segment stays until one of the stores is repaired. The caller holds
// mutex.
func (l *Log) isAwaitingAnyStore(segmentBytes int64) bool {
	return l.needsListing(segmentBytes) && l.countFailingStores() == len(l.archiver.uploaders)
}

// isAwaitingUpload reports whether no store has the oldest segment. A stalled store counts as failing only after
// maxArchiveLag, which may be too late for the disk. The caller holds mutex.
func (l *Log) isAwaitingUpload(segmentBytes int64) bool {
	hasOldest := func(u *uploader) bool { return u.archivedOp >= l.segments[0].lastOp }
	return len(l.segments) > 1 && !l.options.RecyclesUnarchivedOps && l.needsListing(segmentBytes) &&
		!slices.ContainsFunc(l.archiver.uploaders, hasOldest)
}

// retireSegments removes the oldest segments from the log while it exceeds the retention.
func (l *Log) retireSegments() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	m := &l.maintenance
	total := l.sumSegmentSizes()
	segmentCount, isListingDue := len(l.segments), false
	for len(l.segments) > 1 && l.segments[0].lastOp <= l.reclaimableOp && l.shouldRetireOldest(total) {
		oldest := l.segments[0]
		if isListingDue = l.needsListing(total) && !l.isListedInStore(oldest); isListingDue {
			break
		}
		total -= oldest.size
		l.segments[0] = nil
		l.segments = l.segments[1:]
		m.retiredFileNumbers = append(m.retiredFileNumbers, oldest.fileNumber)
	}
	l.setIsListingDue(isListingDue, len(l.segments) < segmentCount)
	if len(l.segments) < segmentCount {
		l.recycledArchivedOp = max(l.recycledArchivedOp, l.archiver.archivedOp)
		l.updateOldestReadable()
	}
	l.space.IsOverDiskLimit = l.diskLimitBytes != 0 && total > l.diskLimitBytes
	awaitsArchive := l.isAwaitingArchive()
	l.space.IsNearDiskLimit = l.diskLimitBytes != 0 && total > l.retentionLimitBytes/4*3 && !awaitsArchive
	l.space.IsFull = l.space.IsOverDiskLimit &&
		(awaitsArchive || l.isAwaitingAnyStore(total) || l.isListingOverdue() || l.isAwaitingUpload(total))
	for _, segment := range l.segments[:max(0, len(l.segments)-maxIndexedSegmentCount)] {
		if segment.lastOp <= l.reclaimableOp && segment.indexExpiry <= l.indexLoadCount {
			segment.index, segment.isIndexed = nil, false
		}
	}
}

// mustSkipArchiving reports whether a log of totalBytes that waits for its archive would soon fill the disk.
// The other stores then suffice. The caller holds mutex.
func (l *Log) mustSkipArchiving(totalBytes int64) bool {
	return l.countFailingStores() > 0 && l.diskLimitBytes != 0 && totalBytes > l.diskLimitBytes
}

// deleteExcessSegments applies the retention before the log is open. It writes only to the archive, because a full
// copy-on-write file system cannot even overwrite a block.
func (s *Storage) deleteExcessSegments() error {
	state, err := readDirectory(s.fileSystem, &s.identity, s.options, false)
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
	s.metadata.Store(new(state.Metadata))
	l.checkpoints = &Checkpoints{
		fileSystem: s.fileSystem, clusterID: s.identity.ClusterID, options: s.options, latest: state.Checkpoint,
	}
	if err := errors.Join(l.checkpoints.loadRetained(), l.loadExtent()); err != nil {
		return err
	}
	if len(l.segments) > 0 {
		l.updateOldestReadable()
		l.archiveOldestSegments()
		l.listAndRetireSegments()
	}
	for _, number := range l.maintenance.retiredFileNumbers {
		if err := cmp.Or(s.fileSystem.Remove(getSegmentName(number)), s.fileSystem.SyncDirectory()); err != nil {
			return err
		}
	}
	if len(l.segments) > 0 {
		_ = l.recordExtent(false) // After an error, the deleted segments count as lost until the next one is recycled.
	}
	return nil
}

// archiveOldestSegments replaces the archiver of a log that lacks the space to open. It leaves the rest of the backlog
// to that archiver, so that Open does not wait for it. After an error, the segments stay.
func (l *Log) archiveOldestSegments() {
	l.loadCheckpointCatalog()
	committedOp := l.committedOp
	if len(l.segments) > maxSpareCount {
		lastOp := l.segments[maxSpareCount].lastOp
		if base := l.checkpoints.FindOldest(min(lastOp, l.reclaimableOp)); base != nil && l.options.KeepsUnarchivedOps {
			lastOp = max(lastOp, base.Head.Op) // See isAwaitingArchive.
		}
		l.committedOp = min(committedOp, lastOp)
	}
	l.runUploaders(passFinal)
	l.committedOp = committedOp
}
