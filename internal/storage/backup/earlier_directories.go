package backup

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
)

// After a change of archive_directory, the oldest events of a log are in the directories that the later archive names.

// lacksUnprunedOps reports whether histories lack an op of lineage that no prune has deleted.
func lacksUnprunedOps(lineage changestream.Lineage, histories []*ArchivedHistory) bool {
	for index, earlier := range lineage {
		var files []ArchiveFile
		restoreOp, startOp := lineage[index+1:].GetLastRestoreOp(), uint64(0)
		for _, history := range findHistoryWithPredecessors(histories, earlier.ID) {
			files, startOp = append(files, history.Files...), max(startOp, history.startOp)
		}
		firstOp, found := max(restoreOp, startOp)+1, findRange(files, earlier.LastOp)
		if firstOp <= earlier.LastOp && (found.LastOp == 0 || found.FirstOp > firstOp) {
			return true
		}
		if startOp > restoreOp { // A prune also ends the changes of the older histories.
			break
		}
	}
	return false
}

// findUnlistedPaths returns the earlier directories that histories name but do not include, unless they have all ops.
func findUnlistedPaths(lineage changestream.Lineage, histories []*ArchivedHistory) (unlisted []string, err error) {
	if !lacksUnprunedOps(lineage, histories) {
		return nil, nil
	}
	for _, history := range histories {
		for _, directory := range history.directories {
			paths, isCorrupt, readErr := storage.ReadPathsFile(directory, storage.EarlierPathsFileName)
			if readErr == nil && isCorrupt {
				readErr = fmt.Errorf("%s in %s is %w", storage.EarlierPathsFileName, directory, storage.ErrCorrupt)
			}
			if err == nil {
				err = readErr
			}
			for _, path := range paths {
				if resolvedPath, _ := resolvePath(path); !history.listedPaths[resolvedPath] {
					unlisted = append(unlisted, path)
				}
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(unlisted))), err
}

// checkHasEvents fails if histories lack an op of lineage that no prune has deleted.
func checkHasEvents(lineage changestream.Lineage, histories []*ArchivedHistory) error {
	if !lacksUnprunedOps(lineage, histories) {
		return nil
	}
	cause := "files are missing, or are in an earlier archive_directory"
	paths, err := findUnlistedPaths(lineage, histories)
	if len(paths) > 0 {
		cause = fmt.Sprintf("the earlier archive directories %q are missing, empty or not given", paths)
	}
	return errors.Join(err, fmt.Errorf("the archive lacks events that were not pruned: %s", cause))
}

// checkHasOldestOps fails with storage.ErrNotRetained unless the listed files reach op 1 or the marker of a prune.
func (h *ArchivedHistory) checkHasOldestOps() error {
	lineage := h.deriveLineage()
	if !lacksUnprunedOps(lineage, h.listedHistories) {
		return nil
	}
	cause := "they may be in an earlier archive_directory"
	if paths, _ := findUnlistedPaths(lineage, h.listedHistories); len(paths) > 0 {
		cause = fmt.Sprintf("the archive names the earlier directories %q", paths)
	}
	return fmt.Errorf("the events before op %d are %w and were not pruned; %s: give --archive once per directory or, "+
		"to omit those events, start from an offset", h.getKeptFiles()[0].FirstOp, storage.ErrNotRetained, cause)
}

// findEventHistories is addEarlierDirectories, but fails if an op of lineage is missing, unless
// the operator has given those events up.
func (o *RestoreOptions) findEventHistories(
	lineage changestream.Lineage, histories []*ArchivedHistory,
) ([]*ArchivedHistory, error) {
	histories, err := addEarlierDirectories(lineage, histories)
	if err != nil || o.AllowsMissingEvents || o.SkipsArchive {
		return histories, err
	}
	lineage = extendLineage(lineage, histories)
	if paths, err := findUnlistedPaths(lineage, histories); o.Cluster.DeleteUnarchivedEvents && len(paths) == 0 {
		return histories, err
	}
	if err := checkHasEvents(lineage, histories); err != nil {
		return nil, fmt.Errorf("%w; add them with --archive or, to give up those events, pass "+
			"--allow-missing-events", err)
	}
	return histories, nil
}

// addEarlierDirectories repeats the listing of histories with the available earlier directories, if lineage needs them.
func addEarlierDirectories(lineage changestream.Lineage, histories []*ArchivedHistory) ([]*ArchivedHistory, error) {
	var addedPaths []string
	for {
		paths, _ := findUnlistedPaths(extendLineage(lineage, histories), histories) // The caller reports the errors.
		paths = slices.DeleteFunc(paths, func(path string) bool {
			entries, _ := os.ReadDir(path)
			return len(entries) == 0 || slices.Contains(addedPaths, path)
		})
		if len(paths) == 0 {
			return histories, nil
		}
		addedPaths = append(addedPaths, paths...)
		var err error
		directories := slices.Sorted(maps.Keys(histories[0].listedPaths))
		if histories, err = ListHistories(append(directories, paths...)); err != nil {
			return nil, err
		}
	}
}

// extendLineage appends the older histories of deriveLineage. A restore by version 0.3 records none.
func extendLineage(lineage changestream.Lineage, histories []*ArchivedHistory) changestream.Lineage {
	if len(lineage) == 0 {
		return lineage
	}
	oldest := findHistory(histories, lineage[len(lineage)-1].ID)
	if oldest == nil {
		return lineage
	}
	return append(slices.Clip(lineage), oldest.deriveLineage()[1:]...)
}

// deriveLineage returns the lineage of a restore of h, as far as the archive shows it. The last entry has no ID if the
// archive lacks the history from which the oldest one was restored.
func (h *ArchivedHistory) deriveLineage() changestream.Lineage {
	lineage := changestream.Lineage{{ID: h.ID, LastOp: h.getLastOp()}}
	for {
		oldest := slices.MinFunc(findHistoryWithPredecessors(h.listedHistories, h.ID), func(a, b *ArchivedHistory) int {
			return compareFirstOps(a.Files[0], b.Files[0])
		})
		first, _ := oldest.readHeader(oldest.Files[0].FirstOp)
		if h = oldest.findParent(); h != nil && first.Op-2 < lineage[len(lineage)-1].LastOp {
			lineage = append(lineage, changestream.EarlierHistory{ID: h.ID, LastOp: first.Op - 2})
			continue
		}
		if first.Op > 2 && (oldest.hasOrigin(first.Parent) || oldest.hasRestoredCheckpoint(first.Op-1)) {
			lineage = append(lineage, changestream.EarlierHistory{LastOp: first.Op - 2})
		}
		return lineage
	}
}

// hasRestoredCheckpoint reports whether h has a checkpoint at op that a restore has written. Its start marker looks
// like that of a prune.
func (h *ArchivedHistory) hasRestoredCheckpoint(op uint64) bool {
	return slices.ContainsFunc(h.checkpoints, func(base archivedBase) bool {
		if base.Op != op {
			return false
		}
		// Only a restore writes an op without requests in view 0.
		manifest, err := base.ReadManifest(base.directory)
		return err == nil && manifest.Head.View == 0 && manifest.Head.Size == wire.PrepareHeaderSize
	})
}
