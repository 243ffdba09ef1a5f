package changefeed

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

// copyCheckLagTimeout bounds the wait of CheckCopies for changestream.CopyQuery.LastOp.
const copyCheckLagTimeout = 2 * time.Second

// CheckCopies lists the stores of query again, and reports the required ops that this replica lacks with only those.
func (f *Feed) CheckCopies(
	ctx context.Context, query changestream.CopyQuery,
) (report changestream.CopyReport, _ error) {
	store := f.options.Source.Storage
	if historyID := store.GetHistoryID(); historyID != query.HistoryID {
		return report, fmt.Errorf("it has history %s, expected %s", historyID, query.HistoryID)
	}
	if err := f.waitUntilCompleted(ctx, query.LastOp); err != nil {
		return report, err
	}
	committed, _ := store.Log.GetCatalog()
	remaining := committed.Clone()
	remaining.Stores = slices.DeleteFunc(remaining.Stores, func(recorded catalog.Store) bool {
		return !slices.ContainsFunc(query.Stores, func(other catalog.Store) bool {
			return other.Location == recorded.Location && other.ID == recorded.ID
		})
	})
	extent, isBinding := f.getExtent()
	if !isBinding {
		return report, nil
	} else if len(query.RangesToRead) > 0 {
		return f.verifyCopies(ctx, query, &remaining)
	}
	replayable := f.getIntactLogCoverage()
	kept := replayable
	if f.options.hasArchive() {
		listing, err := f.archive.listWithCatalog(&remaining)
		if report.IsArchiveUnlisted = err != nil; err == nil {
			kept, err = f.getIntactArchiveCoverage(listing), listing.readErr
			// Only the removed store may have an intact copy of a damaged object.
			undamaged := f.archive.damaged.omitObjects(&listing.log)
			report.HasDamagedObjects = len(undamaged.Files) < len(listing.log.Files) ||
				len(undamaged.Checkpoints) < len(listing.log.Checkpoints)
			intact := newCoverage(undamaged)
			intact.ranges = append(intact.ranges, newOpenRange(listing.logFirstOp))
			intact = intact.join(coverage{ranges: listing.getRestoreRanges()})
			intact.ranges = catalog.IntersectOpRanges(intact.ranges, kept.ranges)
			replayable = replayable.join(intact)
		}
		if err != nil {
			report.Error = err.Error()
		}
	}
	// The log keeps the ops that a store has lost until the uploader has written them again.
	report.MissingRanges = extent.FindMissingRanges(
		append(kept.findReplayableRanges(), replayable.findReplayableRanges()...), query.LastOp)
	report.UnreplayableRanges = extent.OmitRestoredGaps().FindMissingRanges(replayable.findReplayableRanges(),
		query.LastOp)
	for _, own := range f.options.Archives {
		recorded, _ := committed.FindStore(store.Log.GetLocation(own.String()))
		if !recorded.ID.IsZero() && recorded.IsCurrent() && storage.CheckStore(own, recorded) == nil {
			report.UsedStores = append(report.UsedStores, recorded)
		}
	}
	return report, nil
}

func (f *Feed) waitUntilCompleted(ctx context.Context, op uint64) error {
	ctx, cancel := context.WithTimeout(ctx, copyCheckLagTimeout)
	defer cancel()
	for progress := f.getProgressChannel(op); progress != nil; progress = f.getProgressChannel(op) {
		select {
		case <-progress:
		case <-ctx.Done():
			return fmt.Errorf("it has executed op %d, expected op %d", f.getCompletedOp(), op)
		}
	}
	return nil
}

// listWithCatalog returns the listing of the own stores and those of committed, and keeps the present one.
func (a *feedArchive) listWithCatalog(committed *catalog.Catalog) (*archiveListing, error) {
	a.listSlot <- struct{}{}
	defer func() { <-a.listSlot }()
	// Options.PeerArchives also has the directories of removed members, which committed may have dropped.
	peerArchives := slices.DeleteFunc(slices.Clone(a.options.PeerArchives), func(peer objectstore.Store) bool {
		return !slices.ContainsFunc(committed.Stores, func(store catalog.Store) bool {
			return store.URL == peer.String()
		})
	})
	return a.buildListing(committed, peerArchives)
}
