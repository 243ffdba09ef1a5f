package storage

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// maxWriteSize bounds the staging buffer. A larger Append takes several writes.
const maxWriteSize = 8 << 20

// Log is the write-ahead log. One goroutine at a time calls Append, BeginWrite and Reset;
// the other methods are safe to call concurrently with them and each other.
//
// The log only ever appends, and each write starts at a block boundary, so a
// torn write cannot harm a synced record. Replacing a suffix starts a new
// segment that voids the suffix in the earlier ones.
type Log struct {
	fileSystem vfs.FileSystem
	identity   Identity
	secret     uint64
	options    Options
	// getHistoryID is Storage.GetHistoryID.
	getHistoryID func() wire.HistoryID
	// checkpoints is nil in a log that is not opened.
	checkpoints *Checkpoints

	// uncomparedOp is the highest result of the last findUncomparedLogs, or 0.
	uncomparedOp atomic.Uint64

	buffers writeBufferPool
	// syncs is nil without Options.UseGoroutines.
	syncs *syncMeter

	// The appending goroutine owns these fields. While a LogWrite is unfinished, mutex guards them.
	file        vfs.File
	writeOffset int
	// writtenSize is the size of file, without a trailing hole, before the segment started.
	writtenSize  int64
	lastSequence uint64
	// needsNewSegment is set while the end of the newest segment holds a failed write.
	needsNewSegment bool
	// startFile is a spare file whose first write failed with ErrNoSpace.
	startFile *spareFile
	// failure is final: the state of the disk is unknown after a failed sync.
	failure error

	// mutex guards the fields below and those of the segments. It is never held during I/O.
	mutex    sync.Mutex
	segments []*segment
	head     wire.Position
	// pendingWrites follow head, in order. A failed one stays until the next segment starts.
	pendingWrites []*LogWrite
	// committedOp is the highest op that MarkCommitted or the Commit fields in the log prove committed.
	committedOp    uint64
	reclaimableOp  uint64
	retentionBytes int64
	// isRetentionSuspended is the last argument of SuspendRetention.
	isRetentionSuspended bool
	// diskLimitBytes is the log size that the disk allows, or 0 if it is unknown.
	diskLimitBytes int64
	// retentionLimitBytes is the same without the space of the next checkpoint.
	retentionLimitBytes int64
	// oldestReadable is the first segment after the last gap.
	oldestReadable *segment
	space          LogSpace
	// recycledArchivedOp is archiver.archivedOp when the last segment was recycled. It is known without the archive.
	recycledArchivedOp uint64
	// indexLoadCount counts the indexes that reads have built.
	indexLoadCount uint64
	maintenance    logMaintenance
	archiver       archiver
	view           catalogView
}

// LogStatus describes the log for monitoring.
type LogStatus struct {
	OldestOp uint64 `json:"oldest_op"`
	HeadOp   uint64 `json:"head_op"`
	// Bytes is the size of the segments that hold the log.
	Bytes int64 `json:"bytes"`
	// ArchivedOp is the last op in every store, or 0.
	ArchivedOp uint64 `json:"archived_op"`
	// HasArchive reports that Options.Archives is set.
	HasArchive bool `json:"has_archive"`
	// ArchiveError is the current failure to archive, or "".
	ArchiveError string `json:"archive_error,omitempty"`
	// ArchiveLag bounds the time for which a committed op has been missing from the archive.
	// It is 0 without Options.UseGoroutines.
	ArchiveLag time.Duration `json:"archive_lag"`
	// DiskLimitBytes is the log size that the disk allows, or 0 if it is unknown.
	DiskLimitBytes int64 `json:"disk_limit_bytes"`
	// RetentionBytes is the configured retention, or less if DiskLimitBytes requires that.
	RetentionBytes int64 `json:"retention_bytes"`
	// IsReserveIncomplete reports that the log lacks part of the space for SetExpectedBytes.
	IsReserveIncomplete bool `json:"is_reserve_incomplete"`
	// MaintenanceError is the current failure to recycle or prepare a segment, or "".
	MaintenanceError string `json:"maintenance_error,omitempty"`
}

func (s *Storage) newLog(scan *logScan) *Log {
	l := &Log{
		fileSystem:     s.fileSystem,
		identity:       s.identity,
		getHistoryID:   s.GetHistoryID,
		secret:         s.secret,
		options:        s.options,
		retentionBytes: s.options.RetentionBytes,
		lastSequence:   scan.lastSequence,
		segments:       scan.segments,
		head:           scan.head,
		committedOp:    min(scan.committedOp, scan.head.Op),
		view:           catalogView{catalog: catalog.GetUnstarted(), isCurrent: s.options.DecodeCatalog == nil},
	}
	l.createUploaders()
	l.updateDiskLimit()
	return l
}

// openLog continues a scanned log in a new segment, which voids everything
// after the recovered head for good.
func (s *Storage) openLog(scan *logScan, checkpoints *Checkpoints) (*Log, error) {
	fileSystem, options := s.fileSystem, s.options
	l := s.newLog(scan)
	l.checkpoints, checkpoints.log = checkpoints, l
	l.options.selectSegmentSize(l.getRetentionBytes(), fileSystem.GetBlockSize())
	if options.UseGoroutines {
		l.syncs = &syncMeter{}
		l.buffers.prefault(fileSystem.GetBlockSize())
	}
	if err := l.initializeMaintenance(scan); err != nil {
		return nil, err
	}
	_, err := l.findUncomparedLogs()
	if err != nil {
		return nil, err
	}
	if scan.isConnected {
		err = l.writeMarkerSegment(scan.head, scan.head.Op)
	} else {
		err = l.restartAtCheckpoint(scan.head)
	}
	if err != nil {
		l.close()
		return nil, err
	}
	l.startMaintenance()
	l.startArchiver()
	return l, nil
}

// Append writes prepares with consecutive ops and returns once they are
// durable. If the first op is not above the head, they replace that suffix:
// after a crash the log is the old log, or the kept prefix plus a prefix of
// prepares. After ErrNoSpace the same holds, and the call may be repeated.
// Any other I/O error is final.
func (l *Log) Append(prepares []*wire.Prepare) error {
	if l.failure != nil || len(prepares) == 0 {
		return l.failure
	}
	parent, err := l.findParent(prepares)
	if err != nil {
		return err
	}
	if err := l.appendAfter(parent, prepares); err != nil {
		return wrapAppendError(prepares, err)
	}
	return nil
}

// findParent validates the chain of prepares and returns the position that they follow.
func (l *Log) findParent(prepares []*wire.Prepare) (wire.Position, error) {
	first, parent := prepares[0], l.head
	if first.Op <= l.head.Op {
		if oldestOp := l.GetOldestOp(); first.Op < oldestOp {
			return parent, fmt.Errorf("cannot replace op %d: the oldest op is %d", first.Op, oldestOp)
		}
		parent = wire.Position{View: l.getView(first.Op - 1), Op: first.Op - 1, Checksum: first.Parent}
	}
	return parent, checkChain(parent, prepares)
}

func checkChain(parent wire.Position, prepares []*wire.Prepare) error {
	previous := parent
	for _, prepare := range prepares {
		if prepare.Op != previous.Op+1 || prepare.Parent != previous.Checksum {
			return fmt.Errorf("prepare %d with parent %s does not follow op %d with checksum %s",
				prepare.Op, prepare.Parent, previous.Op, previous.Checksum)
		}
		previous = prepare.GetPosition()
	}
	return nil
}

func (l *Log) appendAfter(parent wire.Position, prepares []*wire.Prepare) error {
	if parent.Op < l.head.Op || l.needsNewSegment {
		if err := l.writeMarkerSegment(parent, parent.Op); err != nil {
			return err
		}
	}
	for len(prepares) > 0 {
		count, size := countFittingPrepares(prepares, min(l.options.SegmentSize, maxWriteSize))
		var err error
		if l.writeOffset+size > l.options.SegmentSize || l.shouldSwitchToPrefilledFile() {
			err = l.startSegment(l.head, l.head.Op, prepares[:count])
		} else {
			err = l.extendSegment(prepares[:count])
		}
		if err != nil {
			return err
		}
		prepares = prepares[count:]
	}
	return nil
}

// countFittingPrepares returns the length, at least 1, and the record size of
// the longest prefix of prepares that fits sizeLimit.
func countFittingPrepares(prepares []*wire.Prepare, sizeLimit int) (count, size int) {
	for _, prepare := range prepares {
		recordSize := recordHeaderSize + len(prepare.Bytes)
		if count > 0 && size+recordSize > sizeLimit {
			break
		}
		count, size = count+1, size+recordSize
	}
	return count, size
}

// Reset empties the log durably, so that the next op follows head. Committed
// ops before it stay on disk until they are archived, but are not readable.
func (l *Log) Reset(head wire.PrepareHeader) error {
	if l.failure != nil {
		return l.failure
	}
	if err := l.writeMarkerSegment(head.GetPosition(), l.getResetTruncateOp(head.Op)); err != nil {
		return fmt.Errorf("reset the log to op %d: %w", head.Op, err)
	}
	return nil
}

// getResetTruncateOp leaves a gap before headOp+1, since the old ops are not
// known to be its ancestors. Those of an uncompared log must neither enter an archive nor confirm its files.
func (l *Log) getResetTruncateOp(headOp uint64) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.HasArchive() && l.committedOp <= l.GetUncomparedOp() {
		return 0
	}
	return min(l.committedOp, max(headOp, 1)-1)
}

// writeMarkerSegment starts a segment with a write of its own, so that one
// corrupt block cannot undo a truncation once a prepare follows it.
func (l *Log) writeMarkerSegment(head wire.Position, truncateOp uint64) error {
	return l.startSegment(head, truncateOp, nil)
}

// startSegment writes prepares, or a marker if there are none, to a spare file.
func (l *Log) startSegment(parent wire.Position, truncateOp uint64, prepares []*wire.Prepare) error {
	return l.startSegmentAfterLoss(parent, truncateOp, l.findInheritedLoss(truncateOp), prepares)
}

// startSegmentAfterLoss is startSegment for a segment that follows lost, unless that is zero.
func (l *Log) startSegmentAfterLoss(
	parent wire.Position, truncateOp uint64, lost lostSegment, prepares []*wire.Prepare,
) error {
	if l.startFile == nil {
		spare, err := l.takeSpareFile()
		if err != nil {
			return l.recordFailure(err)
		}
		l.startFile = &spare
	}
	// A shortened file is detectable only if its size does not depend on its records.
	if err := vfs.ExtendFile(l.startFile.file, int64(l.options.SegmentSize)); err != nil {
		return l.recordFailure(err)
	}
	next := newSegment(l.buildDescriptor(parent.Op+1, truncateOp, lost), int64(l.options.SegmentSize))
	next.isIndexed, next.followsLostSegment = true, lost.sequence > 0
	data := l.encodeRecords(newRecordHeader(next.segmentDescriptor, 0, parent), prepares)
	defer l.buffers.release(data)
	if err := l.writeDurably(l.startFile.file, data, 0); err != nil {
		return l.recordFailure(err)
	}
	vfs.CloseFile(l.file)
	previousEnd := int64(l.writeOffset)
	l.file, l.writtenSize, l.writeOffset = l.startFile.file, l.startFile.size, 0
	l.startFile, l.needsNewSegment = nil, false
	vfs.SetActiveFile(l.file)

	l.mutex.Lock()
	l.pendingWrites = nil
	if previousEnd > 0 && (len(prepares) == 0 || previousEnd <= int64(l.options.SegmentSize/8)) {
		// The previous segment ends early. One that is full keeps its size, for its reuse.
		l.segments[len(l.segments)-1].usedSize = previousEnd
	}
	var redundant []*segment
	l.segments, redundant = addSegment(l.segments, next)
	l.updateOldestReadable()
	l.maintenance.retiredFileNumbers = appendFileNumbers(l.maintenance.retiredFileNumbers, redundant)
	l.head, l.committedOp = parent, min(l.committedOp, truncateOp)
	l.publishRecords(prepares, len(data))
	l.mutex.Unlock()
	l.requestMaintenance()
	// No op of the segment is acknowledged before its loss is detectable.
	if err := l.recordExtentWithRetry(); err != nil {
		return l.recordFailure(err)
	}
	return nil
}

func (l *Log) buildDescriptor(firstOp, truncateOp uint64, lost lostSegment) segmentDescriptor {
	l.lastSequence++
	descriptor := segmentDescriptor{
		clusterID:  l.identity.ClusterID,
		secret:     l.secret,
		fileNumber: l.startFile.number,
		sequence:   l.lastSequence,
		firstOp:    firstOp,
		truncateOp: truncateOp,
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if lost.sequence > 0 {
		descriptor.previousSequence, descriptor.previousTruncateOp = lost.sequence, lost.truncateOp
	} else if count := countSurvivors(l.segments, truncateOp); count > 0 {
		previous := l.segments[count-1]
		descriptor.previousSequence, descriptor.previousTruncateOp = previous.sequence, previous.truncateOp
		// lastOp is below truncateOp only if a lost segment truncated previous. The only record of
		// that truncation is in a segment that this one makes redundant.
		descriptor.truncateOp = min(truncateOp, previous.lastOp)
	}
	return descriptor
}

// extendSegment writes prepares, or a marker if there are none, to the newest segment.
func (l *Log) extendSegment(prepares []*wire.Prepare) error {
	data := l.encodeRecords(newRecordHeader(l.getNewestDescriptor(), l.writeOffset, l.head), prepares)
	defer l.buffers.release(data)
	if err := l.writeDurably(l.file, data, int64(l.writeOffset)); err != nil {
		return l.recordFailure(err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.publishRecords(prepares, len(data))
	return nil
}

func (l *Log) writeDurably(file vfs.File, data []byte, offset int64) error {
	defer l.syncs.finishWrite(l.syncs.startWrite())
	if err := file.WriteDurably(data, offset); err != nil {
		return err
	}
	return vfs.CheckFilePath(file)
}

func (l *Log) getNewestDescriptor() segmentDescriptor {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.segments[len(l.segments)-1].segmentDescriptor
}

// newRecordHeader returns the header of a marker at fileOffset in a log that is durable up to head.
func newRecordHeader(descriptor segmentDescriptor, fileOffset int, head wire.Position) recordHeader {
	return recordHeader{
		segmentDescriptor: descriptor,
		version:           formatVersion,
		offset:            uint32(fileOffset),
		syncedOp:          head.Op,
		position:          head,
	}
}

// encodeRecords returns whole blocks for one write at header.offset. The caller releases them to l.buffers.
func (l *Log) encodeRecords(header recordHeader, prepares []*wire.Prepare) []byte {
	_, size := countFittingPrepares(prepares, maxSegmentSize)
	size = max(size, recordHeaderSize)
	buffer := l.buffers.acquire(size, l.fileSystem.GetBlockSize())
	clear(buffer[size:])
	l.archiver.recent.addPrepares(prepares, l.getArchiveFileSize())
	if len(prepares) == 0 {
		header.encode(buffer)
	}
	remaining := buffer
	for _, prepare := range prepares {
		header.prepareSize, header.position = uint32(len(prepare.Bytes)), prepare.GetPosition()
		header.encode(remaining)
		recordSize := recordHeaderSize + copy(remaining[recordHeaderSize:], prepare.Bytes)
		header.offset, remaining = header.offset+uint32(recordSize), remaining[recordSize:]
	}
	return buffer
}

// publishRecords makes a completed write visible to readers. The caller holds mutex.
func (l *Log) publishRecords(prepares []*wire.Prepare, writeSize int) {
	newest := l.segments[len(l.segments)-1]
	offset := uint32(l.writeOffset)
	for _, prepare := range prepares {
		size := uint32(recordHeaderSize + len(prepare.Bytes))
		newest.index = append(newest.index, indexEntry{offset: offset, size: size, view: prepare.View})
		offset += size
		l.head, l.committedOp = prepare.GetPosition(), max(l.committedOp, min(prepare.Commit, prepare.Op))
	}
	l.writeOffset += writeSize
	l.countAppendedBytes(writeSize)
	newest.size = max(newest.size, int64(l.writeOffset))
}

func (l *Log) recordFailure(err error) error {
	l.needsNewSegment = true
	if !errors.Is(err, vfs.ErrNoSpace) {
		l.failure = fmt.Errorf("the log is unusable after a failed write: %w", err)
	}
	return err
}

// MarkCommitted records that the prepare at position is committed, which no later prepare proves
// on an idle cluster. It has no effect unless the log holds that prepare. It does not block.
func (l *Log) MarkCommitted(position wire.Position) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// A view has at most one prepare per op.
	if entry := l.findEntry(position.Op); entry.size > 0 && entry.view == position.View {
		l.committedOp = max(l.committedOp, position.Op)
	}
}

// SetReclaimableOp allows the ops up to op to be recycled when the retention
// needs it. Unless a durable checkpoint covers them, Open then reports Damage. It does not block.
func (l *Log) SetReclaimableOp(op uint64) {
	l.mutex.Lock()
	hasChanged := l.reclaimableOp != op
	l.reclaimableOp = op
	l.mutex.Unlock()
	if hasChanged {
		l.wakeMaintenance()
	}
}

// SetRetentionBytes replaces Options.RetentionBytes. It does not block.
func (l *Log) SetRetentionBytes(retentionBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.retentionBytes = retentionBytes
}

// GetHead returns the position of the last durable prepare.
func (l *Log) GetHead() wire.Position {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.head
}

// GetStatus returns the current figures. It does not block.
func (l *Log) GetStatus() LogStatus {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	status := LogStatus{
		OldestOp:       l.findOldestOp(),
		HeadOp:         l.head.Op,
		Bytes:          l.sumSegmentSizes(),
		ArchivedOp:     l.archiver.archivedOp,
		HasArchive:     l.HasArchive(),
		ArchiveLag:     l.getArchiveLag(),
		DiskLimitBytes: l.diskLimitBytes,
		RetentionBytes: l.getRetentionBytes(),

		IsReserveIncomplete: l.maintenance.reserve.isIncomplete,
	}
	if err := l.getArchiveError(); err != nil && !errors.Is(err, errAwaitingCatalog) {
		status.ArchiveError = err.Error()
	}
	if err := l.maintenance.lastError; err != nil {
		status.MaintenanceError = err.Error()
	}
	return status
}

func (l *Log) sumSegmentSizes() int64 {
	var total int64
	for _, segment := range l.segments {
		total += segment.size
	}
	return total
}

func (l *Log) close() {
	l.stopMaintenance()
	l.stopArchiver()
	if l.file != nil && l.failure == nil && !l.needsNewSegment && len(l.pendingWrites) == 0 {
		// The marker only proves that the last write was synced, so its failure loses nothing.
		_ = l.extendSegment(nil)
		if l.recordExtent(true) == nil { // After an error, the previously recorded extent stays valid.
			_ = l.file.Truncate(max(l.writtenSize, int64(l.writeOffset))) // This only removes the trailing hole.
		}
	}
	vfs.CloseFile(l.file)
	if l.startFile != nil {
		vfs.CloseFile(l.startFile.file)
	}
	l.file, l.startFile, l.failure = nil, nil, errClosed
}
