package backup

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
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

// lacksFirstOp reports whether histories have neither op 1 of lineage nor the marker of a prune. A later gap does not
// count: the archive of a single replica has gaps, and a read fails there.
func lacksFirstOp(lineage changestream.Lineage, histories []*ArchivedHistory) bool {
	for index, earlier := range lineage {
		restoreOp := lineage[index+1:].GetLastRestoreOp()
		for _, history := range findHistoryWithPredecessors(histories, earlier.ID) {
			if history.startOp > restoreOp || findRange(history.Files, 1).FirstOp == 1 {
				return false
			}
		}
	}
	return true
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

// newUnlistedPathsError takes the results of findUnlistedPaths, and returns nil if they are empty.
func newUnlistedPathsError(paths []string, err error) error {
	if len(paths) == 0 {
		return err
	}
	return errors.Join(err, fmt.Errorf("the earlier archive directories %q are missing, empty or not given", paths))
}

// checkEarlierDirectories fails if histories lack ops of lineage that an earlier directory may have.
func checkEarlierDirectories(lineage changestream.Lineage, histories []*ArchivedHistory) error {
	if err := newUnlistedPathsError(findUnlistedPaths(lineage, histories)); err != nil {
		return fmt.Errorf("the archive lacks events: %w; add the earlier archive or, to give up those events, delete "+
			"each file %s of the archive", err, storage.EarlierPathsFileName)
	}
	return nil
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

// findEventHistories is addEarlierDirectories, but fails if one of them or the first op of lineage is missing, unless
// the operator has given those events up.
func (o *RestoreOptions) findEventHistories(
	lineage changestream.Lineage, histories []*ArchivedHistory,
) ([]*ArchivedHistory, error) {
	histories, err := addEarlierDirectories(lineage, histories)
	if err != nil || o.AllowsMissingEvents || o.SkipsArchive {
		return histories, err
	}
	err = newUnlistedPathsError(findUnlistedPaths(lineage, histories))
	if err == nil && !o.Cluster.DeleteUnarchivedEvents && lacksFirstOp(lineage, histories) {
		err = errors.New("they may be in an earlier archive_directory")
	}
	if err != nil {
		return nil, fmt.Errorf("the archive lacks events that were not pruned: %w; add the earlier archive with "+
			"--archive or, to give up those events, pass --allow-missing-events", err)
	}
	return histories, nil
}

// addEarlierDirectories repeats the listing of histories with the available earlier directories, if lineage needs them.
func addEarlierDirectories(lineage changestream.Lineage, histories []*ArchivedHistory) ([]*ArchivedHistory, error) {
	var addedPaths []string
	for {
		paths, _ := findUnlistedPaths(lineage, histories) // The caller reports the errors.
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

// extendLineage appends the older histories that the archive proves. A restore by release 2c04144 records none.
func extendLineage(lineage changestream.Lineage, histories []*ArchivedHistory) changestream.Lineage {
	if len(lineage) == 0 {
		return lineage
	}
	oldest := findHistory(histories, lineage[len(lineage)-1].ID)
	if oldest == nil {
		return lineage
	}
	for _, earlier := range oldest.deriveLineage()[1:] {
		if !earlier.ID.IsZero() {
			lineage = append(slices.Clip(lineage), earlier)
		}
	}
	return lineage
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
		if first.Op > 2 && oldest.hasOrigin(first.Parent) {
			lineage = append(lineage, changestream.EarlierHistory{LastOp: first.Op - 2})
		}
		return lineage
	}
}
