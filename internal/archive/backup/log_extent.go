package backup

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

// logExtent says which ops an archive must have.
type logExtent struct {
	// lineage is as the state records it. Its first entry is the history that is read.
	lineage changestream.Lineage
	catalog *catalog.Catalog
}

// logPart is a history whose ops up to lastOp belong to a logExtent.
type logPart struct {
	history *archive.History
	lastOp  uint64
}

// findParts returns those among histories, the ops that restores have added, and the last pruned op.
func (e logExtent) findParts(
	histories []*archive.History,
) (parts []logPart, restoreOps []catalog.OpRange, prunedOp uint64) {
	lineage := extendLineage(e.lineage, histories)
	for index, earlier := range slices.Backward(lineage) {
		restoreOp := lineage[index+1:].GetLastRestoreOp()
		restoreOps = appendRange(restoreOps, max(restoreOp, 1), restoreOp)
		for _, history := range archive.FindHistoryWithPredecessors(histories, earlier.ID) {
			lastOp := earlier.LastOp
			if ended, exists := e.catalog.FindHistory(history.ID); exists {
				lastOp = min(lastOp, findLastKeptOp(history, ended, archive.FindHistory(histories, earlier.ID)))
			}
			parts = append(parts, logPart{history, lastOp})
			if op := history.FindPrunedOp(); op > restoreOp { // The prune may be later than the catalog.
				prunedOp = max(prunedOp, min(op, lastOp))
			}
		}
	}
	return parts, restoreOps, prunedOp
}

// findLastKeptOp returns the last op in the files of h that successor, which may be nil, has too. A fork inherits ops
// after the recorded end, and version 0.5 may have stored its first ops in a file of its parent.
func findLastKeptOp(h *archive.History, ended catalog.History, successor *archive.History) uint64 {
	lastOp := ended.LastOp
	if successor == nil || successor.ID == h.ID || h.GetLastOp() <= lastOp {
		return lastOp
	}
	for _, file := range successor.AddPredecessorFiles().Files {
		if file.HistoryID == h.ID {
			lastOp = max(lastOp, file.LastKeptOp)
		}
	}
	return lastOp
}

// findUnloggedPrune returns the last pruned op of histories if the catalog still requires an absent op up to it, or 0.
// A start marker alone proves no absence, since it may have come from a pruned copy.
func (e logExtent) findUnloggedPrune(histories []*archive.History) uint64 {
	parts, stored, prunedOp := e.findParts(histories)
	if e.catalog.HasStarted() && len(e.catalog.FindMissingRanges(appendStoredRanges(stored, parts), prunedOp)) > 0 {
		return prunedOp
	}
	return 0
}

func appendStoredRanges(ranges []catalog.OpRange, parts []logPart) []catalog.OpRange {
	for _, part := range parts {
		for _, file := range part.history.Files {
			ranges = appendRange(ranges, file.FirstOp, min(file.LastKeptOp, part.lastOp))
		}
	}
	return ranges
}

// appendRange omits an empty range.
func appendRange(ranges []catalog.OpRange, firstOp, lastOp uint64) []catalog.OpRange {
	if firstOp > lastOp {
		return ranges
	}
	return append(ranges, catalog.OpRange{FirstOp: firstOp, LastOp: lastOp})
}

// findMissingRanges returns the ops that histories lack, and that neither a prune nor an accepted gap explains.
func (e logExtent) findMissingRanges(histories []*archive.History) []catalog.OpRange {
	parts, explained, prunedOp := e.findParts(histories)
	explained = appendStoredRanges(explained, parts)
	return e.catalog.FindMissingRanges(appendRange(explained, 1, prunedOp), e.lineage[0].LastOp)
}

// findUnlistedPaths returns the stores that histories do not include. Version 0.4 names them in a file of the archive.
func (e logExtent) findUnlistedPaths(histories []*archive.History) (paths []string) {
	for _, store := range e.catalog.Stores {
		paths = append(paths, store.URL)
	}
	for _, history := range histories {
		for _, directory := range history.Stores {
			namedPaths, _, _ := storage.ReadPathsFile(directory, storage.EarlierPathsFileName) // They are only hints.
			paths = append(paths, namedPaths...)
		}
	}
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(paths))), func(path string) bool {
		resolvedPath, _ := archive.ResolvePath(path)
		return len(histories) > 0 && histories[0].Listing.HasFiles[resolvedPath]
	})
}

// checkHasEvents fails with storage.ErrNotRetained unless findMissingRanges is empty.
func (e logExtent) checkHasEvents(histories []*archive.History) error {
	missing := e.findMissingRanges(histories)
	if len(missing) == 0 {
		return nil
	}
	cause := "files are missing, or are in another replica's or an earlier archive"
	if paths := e.findUnlistedPaths(histories); len(paths) > 0 {
		cause = fmt.Sprintf("the archives %q are missing, empty or not given", paths)
	}
	return fmt.Errorf("the events of ops %d to %d are %w, and were not pruned: %s", missing[0].FirstOp,
		missing[0].LastOp, storage.ErrNotRetained, cause)
}

// addUnlistedPaths repeats the listing of histories with the available stores, as long as it lacks ops. If it
// still does, it fails for each unreadable store that is not among lostPaths.
func (e logExtent) addUnlistedPaths(
	histories []*archive.History, lostPaths []string,
) (_ []*archive.History, err error) {
	addedPaths := slices.Clone(lostPaths)
	for err == nil && len(histories) > 0 && len(e.findMissingRanges(histories)) > 0 {
		var listErr error
		paths := slices.DeleteFunc(e.findUnlistedPaths(histories), func(path string) bool {
			if slices.Contains(addedPaths, path) {
				return true
			}
			names, err := objectstore.Open(path).ListObjects()
			if archive.IsReadFailure(err) {
				listErr = errors.Join(listErr, fmt.Errorf("the archive %q may have missing events: %w; repair it or, "+
					"if it is gone for good, pass --lost-archive %[1]q", path, err))
			}
			return err != nil || len(names) == 0
		})
		if len(paths) == 0 {
			return histories, listErr
		}
		addedPaths = append(addedPaths, paths...)
		histories, err = archive.ListHistories(append(slices.Sorted(maps.Keys(histories[0].Listing.HasFiles)),
			paths...))
	}
	return histories, err
}

// findEventHistories is addUnlistedPaths, but fails if an op of lineage is missing, unless the operator has given those
// events up.
func (o *RestoreOptions) findEventHistories(
	lineage changestream.Lineage, histories []*archive.History,
) ([]*archive.History, error) {
	extent := logExtent{lineage, &o.earlierCatalog}
	histories, err := extent.addUnlistedPaths(histories, o.LostArchives)
	if err != nil || o.AllowsMissingEvents || o.SkipsArchive {
		return histories, err
	}
	if err := extent.checkHasEvents(histories); err != nil {
		return nil, addMissingEventsHint(err)
	}
	return histories, nil
}

func addMissingEventsHint(err error) error {
	return fmt.Errorf("%w; add them with --archive or, to give up those events, pass --allow-missing-events on "+
		"every machine", err)
}

// extendLineage appends the older histories of deriveLineage. A restore by version 0.3 records none.
func extendLineage(lineage changestream.Lineage, histories []*archive.History) changestream.Lineage {
	if len(lineage) == 0 {
		return lineage
	}
	oldest := archive.FindHistory(histories, lineage[len(lineage)-1].ID)
	if oldest == nil {
		return lineage
	}
	return append(slices.Clip(lineage), deriveLineage(oldest)[1:]...)
}

// deriveLineage returns the lineage of a restore of h, as far as the archive shows it. The last entry has no ID if the
// archive lacks the history from which the oldest one was restored.
func deriveLineage(h *archive.History) changestream.Lineage {
	lineage := changestream.Lineage{{ID: h.ID, LastOp: h.GetLastOp()}}
	for {
		oldest := slices.MinFunc(archive.FindHistoryWithPredecessors(h.Listing.GetHistories(), h.ID), func(a,
			b *archive.History) int {
			return archive.CompareFirstOps(a.Files[0], b.Files[0])
		})
		first, _ := oldest.ReadHeader(oldest.Files[0].FirstOp)
		if h = oldest.FindParent(); h != nil && first.Op-2 < lineage[len(lineage)-1].LastOp {
			lineage = append(lineage, changestream.EarlierHistory{ID: h.ID, LastOp: first.Op - 2})
			continue
		}
		if first.Op > 2 && (oldest.HasOrigin(first.Parent) || hasRestoredCheckpoint(oldest, first.Op-1)) {
			lineage = append(lineage, changestream.EarlierHistory{LastOp: first.Op - 2})
		}
		return lineage
	}
}

// hasRestoredCheckpoint reports whether h has a checkpoint at op that a restore has written. Its start marker looks
// like that of a prune.
func hasRestoredCheckpoint(h *archive.History, op uint64) bool {
	return slices.ContainsFunc(h.Checkpoints, func(base archive.Base) bool {
		if base.Op != op {
			return false
		}
		manifest, err := base.ReadManifest(base.Store)
		h.Listing.RecordReadError(err)
		return err == nil && storage.IsRestoreHeader(&manifest.Head)
	})
}
