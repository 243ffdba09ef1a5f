package archive

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// The catalog says which ops must exist. A read from the oldest op includes them all or fails, whatever files the
// replica finds.

// GetExtent returns the catalog, with a prune of version 0.4 that it has yet to get. isBinding is false for a log
// that recycles its ops without an archive, and so promises no first op. It does not block.
func (m *Manager) GetExtent() (extent catalog.Catalog, isBinding bool) {
	log := m.options.Source.Storage.Log
	committed, _ := log.GetCatalog()
	extent = *committed
	extent.FirstOp = max(extent.GetFirstOp(), m.findRestoreOp()+1)
	// A replica with an empty disk lists its archive before it has the catalog.
	if prunedOp := m.getListing().prunedOp; prunedOp <= committed.UncataloguedOp {
		extent.FirstOp = max(extent.FirstOp, prunedOp+1)
	}
	mayHaveUnrecordedStore := m.options.HasArchive() && committed.UncataloguedOp >= extent.FirstOp
	return extent, log.KeepsUnarchivedOps() || len(committed.Stores) > 0 || mayHaveUnrecordedStore
}

// findRestoreOp returns the op of the restored checkpoint in the data directory, if the application's changes start
// after it, or 0. The restore of a state without a catalog cannot record that.
func (m *Manager) findRestoreOp() uint64 {
	oldest := m.options.Source.Storage.Checkpoints.FindOldest(0)
	if oldest == nil || !storage.IsRestoreHeader(&oldest.Head) || m.options.Executor.RecordsLineage() {
		return 0
	}
	return oldest.Head.Op
}

// findLegacyPrunedOp is findPrunedOp for the migration from version 0.4, which logged no prune. The migration ends with
// the replica's first store, or with a restore. Any later marker may be another cluster's, and changes no first op.
func (l *replicaListing) findLegacyPrunedOp(replicaIndex int, recordsLineage bool) uint64 {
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
func (l *replicaListing) findPrunedOp(recordsLineage bool) uint64 {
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
	for _, base := range l.Bases {
		if base.Op == markedOp && base.Archived != nil {
			manifest, err := base.Archived.ReadManifest(base.Archived.Store)
			if err == nil && (!recordsLineage || !storage.IsRestoreHeader(&manifest.Head)) {
				return markedOp
			}
		}
	}
	return 0
}

// findReplayableRanges returns the ops of c that follow a base.
func (c Coverage) findReplayableRanges() (replayable []catalog.OpRange) {
	for _, stored := range c.Ranges {
		if bases := c.FindBases(stored.LastOp); len(bases) > 0 {
			replayable = append(replayable, catalog.OpRange{FirstOp: bases[0].Op + 1, LastOp: stored.LastOp})
		}
	}
	return replayable
}

// findKeptRanges returns the replayable ops that the readable archives hold or will receive or, without an archive,
// those of the log. It returns nil while they are unknown. It does not block.
func (m *Manager) findKeptRanges() []catalog.OpRange {
	if !m.options.HasArchive() {
		return m.getIntactLogCoverage().findReplayableRanges()
	}
	listing := m.getListing()
	if listing.historyID != m.options.Source.Storage.GetHistoryID() || !m.isLineageListed() {
		return nil
	}
	return m.getIntactArchiveCoverage(listing).findReplayableRanges()
}

// getIntactLogCoverage is GetLocalCoverage without the records that are known to be corrupt or deleted.
func (m *Manager) getIntactLogCoverage() Coverage {
	local := m.GetLocalCoverage()
	local.Ranges = catalog.SubtractOpRanges(local.Ranges, m.options.Source.Storage.Log.GetUnreadableRanges())
	return local
}

// getIntactArchiveCoverage returns what the stores of listing hold or will receive, and is not known to be corrupt.
func (m *Manager) getIntactArchiveCoverage(listing *replicaListing) Coverage {
	kept := listing.archived.Join(Coverage{Bases: m.GetLocalCoverage().Bases})
	kept.Ranges = catalog.SubtractOpRanges(kept.Ranges, m.corruptOps.getRanges())
	for _, corrupt := range m.corruptBases.getRanges() {
		kept.Bases = slices.DeleteFunc(kept.Bases, func(base ReplayBase) bool {
			return base.Archived != nil && corrupt.Contains(base.Op)
		})
	}
	return kept
}

// findMissingRanges returns changestream.FeedStatus.MissingRanges and IsArchiveUnlisted. It does not block.
func (m *Manager) findMissingRanges() (_ []catalog.OpRange, isUnlisted bool) {
	extent, isBinding := m.GetExtent()
	kept := m.findKeptRanges()
	if !isBinding || kept == nil || m.hasListingFailed.Load() ||
		m.getListing().hasRemovedStore(&extent) {
		return nil, isBinding && m.options.HasArchive()
	}
	return extent.FindMissingRanges(kept, m.getCompletedOp()), false
}

// checkArchiveIsSet fails if the catalog has a store of this replica, but the configuration has none.
func (m *Manager) checkArchiveIsSet() error {
	log := m.options.Source.Storage.Log
	committed, _ := log.GetCatalog()
	for _, store := range slices.Backward(committed.Stores) {
		if !m.options.HasArchive() && store.ReplicaIndex == log.GetReplicaIndex() {
			return fmt.Errorf("archive_directory is not set, nor archive_stores, but the replica has archived to %s; "+
				"set it again or, to give that archive up, run 'packlog archive remove %[1]s'", store.URL)
		}
	}
	return nil
}

// checkArchiveIsRecorded fails while a catalog that has started lacks the working archive of this replica.
func (m *Manager) checkArchiveIsRecorded() error {
	log := m.options.Source.Storage.Log
	committed, _ := log.GetCatalog()
	unrecorded := m.findUnrecordedStores(committed)
	if len(unrecorded) == 0 || !committed.HasStarted() || log.GetStatus().ArchiveError != "" {
		return nil
	}
	return fmt.Errorf("the replica has yet to add %s", unrecorded[0].URL)
}

// ExplainAbsence takes the storage.ErrNotRetained of a read of op, and returns the error for its consumer.
func (m *Manager) ExplainAbsence(op uint64, err error) error {
	extent, _ := m.GetExtent()
	later := extent.FindMissingRanges([]catalog.OpRange{{FirstOp: 1, LastOp: op - 1}}, catalog.MaxOp)
	if len(later) > 0 && later[0].FirstOp > op { // No repair will follow.
		return fmt.Errorf("op %d is %w: it was pruned or given up, and the changes start at op %d", op,
			storage.ErrNotRetained, later[0].FirstOp)
	}
	return cmp.Or(m.checkArchiveIsSet(), err) // The consumer keeps an offset that the archive may have.
}

// findUnrecordedStores returns this replica's stores that are not current in committed. If committed has a current one
// that the replica has left, it returns all, since the addition of any records that.
func (m *Manager) findUnrecordedStores(committed *catalog.Catalog) []storage.ArchiveStore {
	log, urls := m.options.Source.Storage.Log, m.options.getArchiveURLs()
	hasLeftStore := slices.ContainsFunc(committed.Stores, func(store catalog.Store) bool {
		return store.IsCurrent() && store.Location == log.GetLocation(store.URL) && !slices.Contains(urls, store.URL)
	})
	return slices.DeleteFunc(log.GetArchiveStores(), func(store storage.ArchiveStore) bool {
		return !slices.Contains(urls, store.URL) || committed.HasCurrentStore(store.Location) && !hasLeftStore
	})
}
