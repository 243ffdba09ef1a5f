package changefeed

import (
	"cmp"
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
	status := changestream.FeedStatus{OldestOp: f.findOldestOp(), Stores: f.getStoreStatuses()}
	status.MissingRanges, status.IsArchiveUnlisted = f.findMissingRanges()
	if err := cmp.Or(f.checkArchiveIsSet(), f.catalogError.get(), f.checkArchiveIsRecorded()); err != nil {
		status.CatalogError = err.Error()
	}
	err := errors.Join(f.writer.lastError.get(), f.archive.lastError.get(), f.archive.retention.lastError.get(),
		f.consumers.lastError.get())
	if err != nil {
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
		listing := f.archive.getListing()
		isListed := !f.options.hasArchive() || !listing.time.IsZero() && listing.readErr == nil
		if neededOp < status.OldestOp && isListed {
			consumer.RetentionUsedPercent, consumer.IsLost = lostPercent, true
		}
		status.Consumers = append(status.Consumers, consumer)
	}
	return status
}

// computeRetentionUsedPercent returns how full the source is that keeps op longest, at most lostPercent-1.
func (f *Feed) computeRetentionUsedPercent(op uint64) uint64 {
	if archived := f.archive.getListing().coverage; len(archived.ranges) > 0 && op >= archived.getOldestOp() {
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
	for _, base := range f.getLocalCoverage().findBases(op) {
		if store.Log.KeepsUnarchivedOps() && !f.options.hasArchive() {
			return 0 // That log is never recycled, and keeps its oldest base.
		}
		if base.manifest == nil || slices.Contains(retained, base.manifest) {
			percent = min(percent, 100*store.Log.GetBytesFrom(base.op+1)/f.bases.getMinLogBytes())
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

// findArchivedTimestamp is findTimestamp for an op that the log has recycled. A stalled store blocks it.
func (f *Feed) findArchivedTimestamp(op uint64) (timestamp int64, exists bool) {
	if op >= f.options.Source.Storage.Log.GetOldestOp() {
		return 0, false
	}
	prepares, _ := f.archive.getListing().readPrepares(op) // The consumer's stream reports the error.
	if len(prepares) == 0 {
		return 0, false
	}
	return prepares[0].GetCalendarTime(), true
}
