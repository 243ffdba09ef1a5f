package changefeed

import (
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// Each store that a replica writes must replay every required op by itself. Its uploader supplies the ops of the log,
// and RefillStores the earlier ones.

// storeGaps describes one of Options.Archives.
type storeGaps struct {
	// present is what the store has, or will receive from the data directory.
	present coverage
	// missing are the required ops, and those of findExistingGapOps, that present cannot replay.
	missing []catalog.OpRange
}

// describeOwnStores sets ownStore.stored. It follows selectLog.
func (l *archiveListing) describeOwnStores(urls []string, damaged *damagedObjectSet) {
	for index, url := range urls {
		intact := damaged.omitObjects(l.log.SelectStore(url))
		// A reader of only this store would not find the checkpoints of a history without a file there.
		intact.Checkpoints = slices.DeleteFunc(intact.Checkpoints, func(base archive.Base) bool {
			return base.HistoryID != l.historyID && !slices.ContainsFunc(l.objects.GetHistory(base.HistoryID).Files,
				func(file archive.File) bool { return file.Store.String() == url })
		})
		l.own[index].stored = newCoverage(intact).join(coverage{ranges: l.getRestoreRanges()})
	}
}

// getRestoreRanges returns the ops that restores have added, which no file holds.
func (l *archiveListing) getRestoreRanges() (ranges []catalog.OpRange) {
	for _, earlier := range l.lineage {
		ranges = append(ranges, catalog.OpRange{FirstOp: earlier.GetRestoreOp(), LastOp: earlier.GetRestoreOp()})
	}
	return ranges
}

// findStoreGaps returns isKnown if the last listing describes the store that the uploader writes. It does not block.
func (f *Feed) findStoreGaps(storeIndex int) (gaps storeGaps, isKnown bool) {
	store := f.options.Source.Storage
	// An op or a checkpoint moves from the data directory to the store, so the reads have that order.
	local, archived := f.getLocalCoverage(), store.Log.GetArchivedRanges(storeIndex)
	listing := f.archive.getListing()
	committed, isCurrent := store.Log.GetCatalog()
	if !isCurrent || listing.own == nil || listing.own[storeIndex].ranges == nil ||
		store.Log.GetArchiveStores()[storeIndex].ID.IsZero() || listing.historyID != store.GetHistoryID() ||
		listing.openCount != store.Log.GetArchiveOpenCount() || !f.archive.isLineageListed() {
		return gaps, false
	}
	own := listing.own[storeIndex]
	sinceListing := catalog.IntersectOpRanges(archived, []catalog.OpRange{newOpenRange(listing.logFirstOp)})
	gaps.present = own.stored.join(local).join(coverage{ranges: sinceListing})
	if extent, _ := f.getExtent(); committed.HasStarted() {
		replayable := gaps.present.findReplayableRanges()
		gaps.missing = catalog.MergeOpRanges(append(extent.FindMissingRanges(replayable, f.getCompletedOp()),
			catalog.SubtractOpRanges(f.findExistingGapOps(&extent, listing), replayable)...))
	}
	return gaps, true
}

// getStoreStatuses returns changestream.FeedStatus.Stores. It does not block.
func (f *Feed) getStoreStatuses() (statuses []changestream.StoreStatus) {
	for index, url := range f.options.getArchiveURLs() {
		gaps, isKnown := f.findStoreGaps(index)
		status := changestream.StoreStatus{URL: url, MissingRanges: gaps.missing, IsUnlisted: !isKnown}
		if isKnown && len(gaps.missing) == 0 {
			status.IsUnlisted = f.needsPeerSurvey(gaps)
		}
		if err, _ := f.archive.refillErrors.Load(index); err != nil && len(gaps.missing) > 0 {
			status.RefillError = fmt.Sprint(err)
		}
		for _, key := range f.archive.damaged.listKeys() {
			if key.URL == url {
				status.DamagedObjectName = max(status.DamagedObjectName, key.Name)
			}
		}
		statuses = append(statuses, status)
	}
	return statuses
}

// hasRemovedStore reports whether l may count the objects of a store that committed lacks.
func (l *archiveListing) hasRemovedStore(committed *catalog.Catalog) bool {
	return l.committed != nil && slices.ContainsFunc(l.committed.Stores, func(store catalog.Store) bool {
		_, exists := committed.FindStore(store.Location)
		return !exists
	})
}
