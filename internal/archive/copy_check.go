package archive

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
func (m *Manager) CheckCopies(
	ctx context.Context, query changestream.CopyQuery,
) (report changestream.CopyReport, _ error) {
	store := m.options.Source.Storage
	if historyID := store.GetHistoryID(); historyID != query.HistoryID {
		return report, fmt.Errorf("it has history %s, expected %s", historyID, query.HistoryID)
	}
	if err := m.waitUntilCompleted(ctx, query.LastOp); err != nil {
		return report, err
	}
	committed, _ := store.Log.GetCatalog()
	remaining := committed.Clone()
	remaining.Stores = slices.DeleteFunc(remaining.Stores, func(recorded catalog.Store) bool {
		return !slices.ContainsFunc(query.Stores, func(other catalog.Store) bool {
			return other.Location == recorded.Location && other.ID == recorded.ID
		})
	})
	extent, isBinding := m.GetExtent()
	if !isBinding {
		return report, nil
	} else if len(query.RangesToRead) > 0 {
		return m.verifyCopies(ctx, query, &remaining)
	}
	replayable := m.getIntactLogCoverage()
	kept := replayable
	if m.options.HasArchive() {
		listing, err := m.listWithCatalog(&remaining)
		if report.IsArchiveUnlisted = err != nil; err == nil {
			kept, err = m.getIntactArchiveCoverage(listing), listing.readErr
			// Only the removed store may have an intact copy of a damaged object.
			undamaged := m.damaged.omitObjects(&listing.log)
			report.HasDamagedObjects = len(undamaged.Files) < len(listing.log.Files) ||
				len(undamaged.Checkpoints) < len(listing.log.Checkpoints)
			intact := newCoverage(undamaged)
			intact.Ranges = append(intact.Ranges, newOpenRange(listing.logFirstOp))
			intact = intact.Join(Coverage{Ranges: listing.getRestoreRanges()})
			intact.Ranges = catalog.IntersectOpRanges(intact.Ranges, kept.Ranges)
			replayable = replayable.Join(intact)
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
	for _, own := range m.options.Archives {
		recorded, _ := committed.FindStore(store.Log.GetLocation(own.String()))
		if !recorded.ID.IsZero() && recorded.IsCurrent() && storage.CheckStore(own, recorded) == nil {
			report.UsedStores = append(report.UsedStores, recorded)
		}
	}
	return report, nil
}

func (m *Manager) waitUntilCompleted(ctx context.Context, op uint64) error {
	ctx, cancel := context.WithTimeout(ctx, copyCheckLagTimeout)
	defer cancel()
	for progress := m.execution.GetProgressChannel(op); progress != nil; progress = m.execution.GetProgressChannel(op) {
		select {
		case <-progress:
		case <-ctx.Done():
			return fmt.Errorf("it has executed op %d, expected op %d", m.getCompletedOp(), op)
		}
	}
	return nil
}

// listWithCatalog returns the listing of the own stores and those of committed, and keeps the present one.
func (m *Manager) listWithCatalog(committed *catalog.Catalog) (*replicaListing, error) {
	m.listSlot <- struct{}{}
	defer func() { <-m.listSlot }()
	// Options.PeerArchives also has the directories of removed members, which committed may have dropped.
	peerArchives := slices.DeleteFunc(slices.Clone(m.options.PeerArchives), func(peer objectstore.Store) bool {
		return !slices.ContainsFunc(committed.Stores, func(store catalog.Store) bool {
			return store.URL == peer.String()
		})
	})
	return m.buildListing(committed, peerArchives)
}
