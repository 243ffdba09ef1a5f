package archive

import (
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// Each store that a replica writes must replay every required op by itself. Its uploader supplies the ops of the log,
// and RefillStores the earlier ones.

// storeGaps describes one of Options.Archives.
type storeGaps struct {
	// present is what the store has, or will receive from the data directory.
	present Coverage
	// missing are the required ops, and those of findExistingGapOps, that present cannot replay.
	missing []catalog.OpRange
}

// describeOwnStores sets ownStore.stored. It follows selectLog.
func (l *replicaListing) describeOwnStores(urls []string, damaged *damagedObjectSet) {
	for index, url := range urls {
		intact := damaged.omitObjects(l.log.SelectStore(url))
		// A reader of only this store would not find the checkpoints of a history without a file there.
		intact.Checkpoints = slices.DeleteFunc(intact.Checkpoints, func(base Base) bool {
			return base.HistoryID != l.historyID && !slices.ContainsFunc(l.objects.GetHistory(base.HistoryID).Files,
				func(file File) bool { return file.Store.String() == url })
		})
		l.own[index].stored = newCoverage(intact).Join(Coverage{Ranges: l.getRestoreRanges()})
	}
}

// getRestoreRanges returns the ops that restores have added, which no file holds.
func (l *replicaListing) getRestoreRanges() (ranges []catalog.OpRange) {
	for _, earlier := range l.lineage {
		ranges = append(ranges, catalog.OpRange{FirstOp: earlier.GetRestoreOp(), LastOp: earlier.GetRestoreOp()})
	}
	return ranges
}

// findStoreGaps returns isKnown if the last listing describes the store that the uploader writes. It does not block.
func (m *Manager) findStoreGaps(storeIndex int) (gaps storeGaps, isKnown bool) {
	store := m.options.Source.Storage
	// An op or a checkpoint moves from the data directory to the store, so the reads have that order.
	local, archived := m.GetLocalCoverage(), store.Log.GetArchivedRanges(storeIndex)
	listing := m.getListing()
	committed, isCurrent := store.Log.GetCatalog()
	if !isCurrent || listing.own == nil || listing.own[storeIndex].Ranges == nil ||
		store.Log.GetArchiveStores()[storeIndex].ID.IsZero() || listing.historyID != store.GetHistoryID() ||
		listing.openCount != store.Log.GetArchiveOpenCount() || !m.isLineageListed() {
		return gaps, false
	}
	own := listing.own[storeIndex]
	sinceListing := catalog.IntersectOpRanges(archived, []catalog.OpRange{newOpenRange(listing.logFirstOp)})
	gaps.present = own.stored.Join(local).Join(Coverage{Ranges: sinceListing})
	if extent, _ := m.GetExtent(); committed.HasStarted() {
		replayable := gaps.present.findReplayableRanges()
		gaps.missing = catalog.MergeOpRanges(append(extent.FindMissingRanges(replayable, m.getCompletedOp()),
			catalog.SubtractOpRanges(m.findExistingGapOps(&extent, listing), replayable)...))
	}
	return gaps, true
}

// getStoreStatuses returns changestream.FeedStatus.Stores. It does not block.
func (m *Manager) getStoreStatuses() (statuses []changestream.StoreStatus) {
	for index, url := range m.options.getArchiveURLs() {
		gaps, isKnown := m.findStoreGaps(index)
		status := changestream.StoreStatus{URL: url, MissingRanges: gaps.missing, IsUnlisted: !isKnown}
		if isKnown && len(gaps.missing) == 0 {
			status.IsUnlisted = m.needsPeerSurvey(gaps)
		}
		if err, _ := m.refiller.errors.Load(index); err != nil && len(gaps.missing) > 0 {
			status.RefillError = fmt.Sprint(err)
		}
		for _, key := range m.damaged.listKeys() {
			if key.URL == url {
				status.DamagedObjectName = max(status.DamagedObjectName, key.Name)
			}
		}
		statuses = append(statuses, status)
	}
	return statuses
}

// hasRemovedStore reports whether l may count the objects of a store that committed lacks.
func (l *replicaListing) hasRemovedStore(committed *catalog.Catalog) bool {
	return l.committed != nil && slices.ContainsFunc(l.committed.Stores, func(store catalog.Store) bool {
		_, exists := committed.FindStore(store.Location)
		return !exists
	})
}
