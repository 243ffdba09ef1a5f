package changefeed

import (
	"errors"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
)

// lostPercent is the RetentionUsedPercent of an offset that is lost.
const lostPercent = 100

// GetStatus describes the feed and its named consumers. It does no I/O.
func (f *Feed) GetStatus() changestream.FeedStatus {
	completed := f.getCompleted()
	f.encodePublished()
	oldestOp := f.findOldestOp()
	status, archiveErr := f.Archive.GetStatus()
	status.OldestOp = oldestOp
	if err := errors.Join(f.writer.lastError.Get(), archiveErr, f.consumers.lastError.Get()); err != nil {
		status.Error = err.Error()
	}
	for _, record := range f.consumers.list() {
		consumer := changestream.ConsumerStatus{Name: record.Name, NextOp: record.NextOp, ReportTime: record.ReportTime}
		neededOp := f.emptyRanges.findEndOp(record.NextOp, 0)
		if neededOp <= completed.Op {
			consumer.RetentionUsedPercent = f.computeRetentionUsedPercent(neededOp)
		}
		if record.NextOp <= completed.Op {
			consumer.LagOpCount = completed.Op + 1 - record.NextOp
			if record.Timestamp != 0 {
				consumer.LagSeconds = uint64(max(completed.GetCalendarTime()-record.Timestamp, 0) / int64(time.Second))
			}
		}
		if retention := uint64(f.options.ArchiveRetention / time.Second); retention > 0 && neededOp <= completed.Op {
			consumer.RetentionUsedPercent = max(consumer.RetentionUsedPercent,
				min(100*consumer.LagSeconds/retention, lostPercent-1))
		}
		// Until the archive is listed, an offset that only the archive has would look lost.
		if neededOp < status.OldestOp && f.Archive.IsListed() {
			consumer.RetentionUsedPercent, consumer.IsLost = lostPercent, true
		}
		status.Consumers = append(status.Consumers, consumer)
	}
	return status
}

// computeRetentionUsedPercent returns how full the source is that keeps op longest, at most lostPercent-1.
func (f *Feed) computeRetentionUsedPercent(op uint64) uint64 {
	if archived := f.Archive.GetListedCoverage(); len(archived.Ranges) > 0 && op >= archived.GetOldestOp() {
		return 0
	}
	percent := int64(lostPercent - 1)
	firstOp, nextOp := f.files.getLastRun()
	cachedFirstOp, _ := f.pages.getLastRun()
	switch {
	case op >= nextOp && f.pages.contains(op):
		return 0
	case firstOp <= op && op < nextOp && cachedFirstOp <= nextOp:
		percent = min(percent, 100*f.files.getBytesFrom(op)/max(f.files.getGuaranteedBytes(), 1))
	}
	// Only retained checkpoints count as replay bases: the next checkpoint deletes any other.
	store := f.options.Source.Storage
	retained := store.Checkpoints.GetRetained()
	for _, base := range f.Archive.GetLocalCoverage().FindBases(op) {
		if store.Log.KeepsUnarchivedOps() && !f.options.HasArchive() {
			return 0 // That log is never recycled, and keeps its oldest base.
		}
		if base.Manifest == nil || slices.Contains(retained, base.Manifest) {
			percent = min(percent, 100*store.Log.GetBytesFrom(base.Op+1)/f.bases.getMinLogBytes())
		}
	}
	return uint64(percent)
}

// findTimestamp returns the calendar time of op, if the recording or the log has it.
func (f *Feed) findTimestamp(op uint64) (timestamp int64, exists bool) {
	var buffer []byte
	recorded, _ := f.readRecorded(op, &buffer) // The log is the fallback.
	if header, err := changestream.ParseHeader(recorded.data); err == nil {
		return header.Timestamp, true
	}
	prepares, err := f.options.Source.Storage.Log.Read(op, op, 0)
	if err != nil {
		return 0, false
	}
	return prepares[0].GetCalendarTime(), true
}
