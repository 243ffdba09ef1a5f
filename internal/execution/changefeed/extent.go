package changefeed

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// The catalog says which ops must exist. A read from the oldest op includes them all or fails, whatever files the
// replica finds.

// getExtent returns the catalog, with a prune of version 0.4 that it has yet to get. isBinding is false for a log
// that recycles its ops without an archive, and so promises no first op. It does not block.
func (f *Feed) getExtent() (extent catalog.Catalog, isBinding bool) {
	log := f.options.Source.Storage.Log
	committed, _ := log.GetCatalog()
	extent = *committed
	extent.FirstOp = max(extent.GetFirstOp(), f.findRestoreOp()+1)
	// A replica with an empty disk lists its archive before it has the catalog.
	if prunedOp := f.archive.getListing().prunedOp; prunedOp <= committed.UncataloguedOp {
		extent.FirstOp = max(extent.FirstOp, prunedOp+1)
	}
	mayHaveUnrecordedStore := f.options.hasArchive() && committed.UncataloguedOp >= extent.FirstOp
	return extent, log.KeepsUnarchivedOps() || len(committed.Stores) > 0 || mayHaveUnrecordedStore
}

// findRestoreOp returns the op of the restored checkpoint in the data directory, if the application's changes start
// after it, or 0. The restore of a state without a catalog cannot record that.
func (f *Feed) findRestoreOp() uint64 {
	oldest := f.options.Source.Storage.Checkpoints.FindOldest(0)
	if oldest == nil || !storage.IsRestoreHeader(&oldest.Head) || f.options.Executor.RecordsLineage() {
		return 0
	}
	return oldest.Head.Op
}

// findLegacyPrunedOp is findPrunedOp for the migration from version 0.4, which logged no prune. The migration ends with
// the replica's first store, or with a restore. Any later marker may be another cluster's, and changes no first op.
func (l *archiveListing) findLegacyPrunedOp(replicaIndex int, recordsLineage bool) uint64 {
	hasOwnStore := slices.ContainsFunc(l.committed.Stores, func(store catalog.Store) bool {
		return store.ReplicaIndex == replicaIndex && !store.ID.IsZero()
	})
	isRestored := slices.ContainsFunc(l.committed.Histories, func(history catalog.History) bool {
		return history.IsRestored && history.LastOp > l.committed.UncataloguedOp
	})
	if hasOwnStore || isRestored {
		return 0
	}
	if op := l.findPrunedOp(recordsLineage); op <= l.committed.UncataloguedOp {
		return op
	}
	return 0
}

// findPrunedOp returns the op up to which a storage.StartMarker has ended the changes, if that is beyond l.committed.
func (l *archiveListing) findPrunedOp(recordsLineage bool) uint64 {
	markedOp := l.objects.GetHistory(l.historyID).GetInheritedStartOp()
	for _, history := range l.lineage {
		if markedOp > history.GetRestoreOp() {
			break
		}
		if markedOp = l.objects.GetHistory(history.ID).GetInheritedStartOp(); markedOp > history.LastOp {
			return history.GetRestoreOp()
		}
	}
	if markedOp < l.committed.GetFirstOp() {
		return 0
	}
	// A restore has a marker too, as may an abandoned branch. Only the marker's checkpoint tells them apart.
	for _, base := range l.bases {
		if base.op == markedOp && base.archived != nil {
			manifest, err := base.archived.ReadManifest(base.archived.Store)
			if err == nil && (!recordsLineage || !storage.IsRestoreHeader(&manifest.Head)) {
				return markedOp
			}
		}
	}
	return 0
}

// findReplayableRanges returns the ops of c that follow a base.
func (c coverage) findReplayableRanges() (replayable []catalog.OpRange) {
	for _, stored := range c.ranges {
		if bases := c.findBases(stored.LastOp); len(bases) > 0 {
			replayable = append(replayable, catalog.OpRange{FirstOp: bases[0].op + 1, LastOp: stored.LastOp})
		}
	}
	return replayable
}

// findKeptRanges returns the replayable ops that the readable archives hold or will receive or, without an archive,
// those of the log. It returns nil while they are unknown. It does not block.
func (f *Feed) findKeptRanges() []catalog.OpRange {
	if !f.options.hasArchive() {
		return f.getIntactLogCoverage().findReplayableRanges()
	}
	listing := f.archive.getListing()
	if listing.historyID != f.options.Source.Storage.GetHistoryID() || !f.archive.isLineageListed() {
		return nil
	}
	return f.getIntactArchiveCoverage(listing).findReplayableRanges()
}

// getIntactLogCoverage is getLocalCoverage without the records that are known to be corrupt or deleted.
func (f *Feed) getIntactLogCoverage() coverage {
	local := f.getLocalCoverage()
	local.ranges = catalog.SubtractOpRanges(local.ranges, f.options.Source.Storage.Log.GetUnreadableRanges())
	return local
}

// getIntactArchiveCoverage returns what the stores of listing hold or will receive, and is not known to be corrupt.
func (f *Feed) getIntactArchiveCoverage(listing *archiveListing) coverage {
	kept := listing.archived.join(coverage{bases: f.getLocalCoverage().bases})
	kept.ranges = catalog.SubtractOpRanges(kept.ranges, f.archive.corruptOps.getRanges())
	for _, corrupt := range f.archive.corruptBases.getRanges() {
		kept.bases = slices.DeleteFunc(kept.bases, func(base replayBase) bool {
			return base.archived != nil && corrupt.Contains(base.op)
		})
	}
	return kept
}

// findMissingRanges returns changestream.FeedStatus.MissingRanges and IsArchiveUnlisted. It does not block.
func (f *Feed) findMissingRanges() (_ []catalog.OpRange, isUnlisted bool) {
	extent, isBinding := f.getExtent()
	kept := f.findKeptRanges()
	if !isBinding || kept == nil || f.archive.hasListingFailed.Load() ||
		f.archive.getListing().hasRemovedStore(&extent) {
		return nil, isBinding && f.options.hasArchive()
	}
	return extent.FindMissingRanges(kept, f.getCompletedOp()), false
}

// checkArchiveIsSet fails if the catalog has a store of this replica, but the configuration has none.
func (f *Feed) checkArchiveIsSet() error {
	log := f.options.Source.Storage.Log
	committed, _ := log.GetCatalog()
	for _, store := range slices.Backward(committed.Stores) {
		if !f.options.hasArchive() && store.ReplicaIndex == log.GetReplicaIndex() {
			return fmt.Errorf("archive_directory is not set, nor archive_stores, but the replica has archived to %s; "+
				"set it again or, to give that archive up, run 'packlog archive remove %[1]s'", store.URL)
		}
	}
	return nil
}

// checkArchiveIsRecorded fails while a catalog that has started lacks the working archive of this replica.
func (f *Feed) checkArchiveIsRecorded() error {
	log := f.options.Source.Storage.Log
	committed, _ := log.GetCatalog()
	unrecorded := f.findUnrecordedStores(committed)
	if len(unrecorded) == 0 || !committed.HasStarted() || log.GetStatus().ArchiveError != "" {
		return nil
	}
	return fmt.Errorf("the replica has yet to add %s", unrecorded[0].URL)
}

// DescribeOldest sets OldestOp, EarlierRanges and MayLackOlderOps. The first call may list the archive.
func (f *Feed) DescribeOldest(status *changestream.Status) {
	oldestOp := f.GetOldestOp()
	extent, isBinding := f.getExtent()
	requiredOp := extent.GetRequiredRanges()[0].FirstOp
	status.OldestOp = max(oldestOp, extent.FirstOp)
	if isBinding && !f.archive.tryListOnce() { // oldestOp is then 1, which may be in a gap.
		status.OldestOp = requiredOp
	}
	earlier := f.findEarlierRanges(oldestOp)
	if isBinding && requiredOp < status.OldestOp {
		earlier = append(earlier, catalog.OpRange{FirstOp: requiredOp, LastOp: status.OldestOp - 1})
	}
	pruned := catalog.OpRange{FirstOp: 1, LastOp: extent.FirstOp - 1}
	status.EarlierRanges = nil
	for _, merged := range catalog.SubtractOpRanges(catalog.MergeOpRanges(earlier), []catalog.OpRange{pruned}) {
		switch count := len(status.EarlierRanges); {
		case merged.FirstOp >= status.OldestOp:
		case count == maxEarlierRangeCount:
			status.EarlierRanges[count-1][1] = merged.LastOp
		default:
			status.EarlierRanges = append(status.EarlierRanges, [2]uint64{merged.FirstOp, merged.LastOp})
		}
	}
	isStartFixed := isBinding && requiredOp == extent.FirstOp
	status.MayLackOlderOps = !isStartFixed && status.OldestOp > extent.FirstOp && !f.HasWholeRetention()
}

// findOldestStart returns the op at which changestream.FromOldest starts. It follows the last restore.
func (f *Feed) findOldestStart() uint64 {
	oldestOp := f.GetOldestOp()
	extent, isBinding := f.getExtent()
	if isBinding {
		oldestOp = min(oldestOp, extent.GetRequiredRanges()[0].FirstOp)
	}
	return max(oldestOp, extent.FirstOp, f.GetLineage().GetLastRestoreOp()+1)
}

// explainAbsence takes the storage.ErrNotRetained of a read of op, and returns the error for its consumer.
func (f *Feed) explainAbsence(op uint64, err error) error {
	extent, _ := f.getExtent()
	later := extent.FindMissingRanges([]catalog.OpRange{{FirstOp: 1, LastOp: op - 1}}, catalog.MaxOp)
	if len(later) > 0 && later[0].FirstOp > op { // No repair will follow.
		return fmt.Errorf("op %d is %w: it was pruned or given up, and the changes start at op %d", op,
			storage.ErrNotRetained, later[0].FirstOp)
	}
	return cmp.Or(f.checkArchiveIsSet(), err) // The consumer keeps an offset that the archive may have.
}
