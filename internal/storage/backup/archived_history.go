package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// maxListingCount bounds the listings of an archive whose files do not reach its end markers.
const maxListingCount = 5

// ArchivedHistory is what some archive directories hold of one history.
type ArchivedHistory struct {
	ID wire.HistoryID
	// Files is ordered by first op, and checkpoints by op.
	Files       []ArchiveFile
	checkpoints []archivedBase
	// startOp is the highest storage.StartMarker, and endOp the highest storage.EndMarker.
	startOp, endOp uint64
	startMarkers   []ObsoleteFile
	// continuedOp is the highest storage.ContinuationMarker.
	continuedOp uint64
	// originMarkerNames holds those of all listed histories.
	originMarkerNames map[string]bool
	// hasEndMarker holds the indexes of the replicas with an intact end marker.
	hasEndMarker map[int]bool
	// markedEnds holds the contents of those markers.
	markedEnds   []storage.ArchiveEnd
	markerErrors []error
	directories  []vfs.FileSystem
	// listedPaths is archiveLister.hasFiles.
	listedPaths map[string]bool
	// missingHistoryErr names the other histories in the listing that have archived ops, but no archive file.
	missingHistoryErr error
	// markedHistoryIDs are those with a storage.ContinuationMarker in the listing, but no archive file.
	markedHistoryIDs []wire.HistoryID
	// listedHistories is the result of ListHistories that includes this one.
	listedHistories []*ArchivedHistory
}

// ListHistories returns the histories with archive files in the directories and all their subdirectories, ordered by
// first op. It follows symbolic links, and fails rather than skip an entry that may hold ops.
func ListHistories(directories []string) ([]*ArchivedHistory, error) {
	return repeatListing(func() ([]*ArchivedHistory, error) { return listHistoriesOnce(directories) })
}

func repeatListing(list func() ([]*ArchivedHistory, error)) (histories []*ArchivedHistory, err error) {
	endOps := map[wire.HistoryID]uint64{}
	// A running replica replaces its newest file and its marker, and a listing that overlaps that can miss them.
	for listingIndex := range maxListingCount {
		if histories, err = list(); err != nil {
			return nil, err
		}
		isComplete := true
		for _, history := range histories {
			history.endOp = cmp.Or(endOps[history.ID], history.endOp)
			endOps[history.ID] = history.endOp
			mayLackMarker := listingIndex == 0 && len(history.hasEndMarker) < len(history.directories)
			isComplete = isComplete && history.getLastOp() >= history.endOp && !mayLackMarker
		}
		if isComplete {
			break
		}
	}
	missingHistoryErr := checkEachHistoryHasFiles(histories)
	var markedHistoryIDs []wire.HistoryID
	for _, history := range histories {
		if len(history.Files) == 0 && history.continuedOp > 0 {
			markedHistoryIDs = append(markedHistoryIDs, history.ID)
		}
	}
	histories = slices.DeleteFunc(histories, func(history *ArchivedHistory) bool { return len(history.Files) == 0 })
	slices.SortStableFunc(histories, func(a, b *ArchivedHistory) int { return compareFirstOps(a.Files[0], b.Files[0]) })
	for _, history := range histories {
		history.missingHistoryErr, history.listedHistories = missingHistoryErr, histories
		history.markedHistoryIDs = markedHistoryIDs
	}
	return histories, nil
}

func checkEachHistoryHasFiles(histories []*ArchivedHistory) (err error) {
	for _, history := range histories {
		if len(history.Files) == 0 && history.endOp > history.startOp {
			err = errors.Join(err, fmt.Errorf("history %s was archived up to op %d, but its *.archive files are "+
				"missing; put them back or, if it is obsolete, delete %[1]s-*", history.ID, history.endOp))
		}
	}
	return err
}

func findHistory(histories []*ArchivedHistory, id wire.HistoryID) *ArchivedHistory {
	if index := slices.IndexFunc(histories, func(h *ArchivedHistory) bool { return h.ID == id }); index >= 0 {
		return histories[index]
	}
	return nil
}

func (h *ArchivedHistory) getLastOp() (lastOp uint64) {
	for _, file := range h.Files {
		lastOp = max(lastOp, file.LastOp)
	}
	return lastOp
}

// findRange returns the first run of consecutive ops in files that reaches op, or zero.
func findRange(files []ArchiveFile, op uint64) storage.OpRange {
	var ranges []storage.OpRange
	for _, file := range files {
		ranges = append(ranges, storage.OpRange{FirstOp: file.FirstOp, LastOp: file.LastOp})
	}
	for _, merged := range storage.MergeOpRanges(ranges) {
		if merged.LastOp >= op {
			return merged
		}
	}
	return storage.OpRange{}
}

// getKeptFiles omits the files that a gap separates from startOp, which an interrupted prune leaves behind.
func (h *ArchivedHistory) getKeptFiles() []ArchiveFile {
	firstOp := findRange(h.Files, h.startOp).FirstOp
	return h.Files[slices.IndexFunc(h.Files, func(file ArchiveFile) bool { return file.FirstOp >= firstOp }):]
}

// findNewestFiles returns one file per replica index.
func (h *ArchivedHistory) findNewestFiles() map[int]ArchiveFile {
	newestFiles := map[int]ArchiveFile{}
	for _, file := range h.Files {
		newestFiles[file.ReplicaIndex] = file
	}
	return newestFiles
}

// readOrigins returns the origin of each replica's newest file, by replica index. It omits an unreadable one.
func (h *ArchivedHistory) readOrigins() map[int]storage.ArchiveOrigin {
	origins := map[int]storage.ArchiveOrigin{}
	for index, file := range h.findNewestFiles() {
		if origin, err := file.ReadOrigin(file.Directory); err == nil {
			origins[index] = origin
		}
	}
	return origins
}

// CheckConfiguration fails if the files record a configuration hash that is not among expectedHashes.
func (h *ArchivedHistory) CheckConfiguration(expectedHashes ...uint64) error {
	for _, origin := range h.readOrigins() {
		if origin.ReplicaCount > 0 && !slices.Contains(expectedHashes, origin.ConfigurationHash) {
			return h.newConfigurationError()
		}
	}
	return nil
}

// checkEnd fails unless the files reach the end markers. With needsMajority it requires those of a majority of the
// replicas, since the others may have been down while the cluster served, and those of all if one stopped with later
// ops.
func (h *ArchivedHistory) checkEnd(needsMajority bool) error {
	lastOp := h.getLastOp()
	if lastOp < h.endOp {
		return fmt.Errorf("%w %d of history %s: the files of ops %[2]d to %[4]d were archived, but are missing",
			ErrArchiveGap, lastOp+1, h.ID, h.endOp)
	}
	markerCount, requiredCount, newestFiles := len(h.hasEndMarker), 1, h.findNewestFiles()
	hasUnmarkedEnd := false
	hasUnarchivedOps := slices.ContainsFunc(h.markedEnds, func(end storage.ArchiveEnd) bool {
		return end.StopHeadOp > lastOp
	})
	for index, origin := range h.readOrigins() {
		if origin.ReplicaCount == 0 { // Its release writes no marker, and leaves that of a reverted upgrade.
			hasUnmarkedEnd = hasUnmarkedEnd || !h.hasEndMarker[index] || newestFiles[index].LastOp > h.endOp
			if !h.hasEndMarker[index] {
				markerCount++
			}
		}
		if needsMajority {
			requiredCount = max(requiredCount, int(origin.ReplicaCount)/2+1)
			if hasUnarchivedOps { // Any other replica may have committed them.
				requiredCount = max(requiredCount, int(origin.ReplicaCount))
			}
		}
	}
	if markerCount < requiredCount {
		return fmt.Errorf("history %s may continue after op %d: the archive has intact end markers (*.end) of %d "+
			"replicas, expected %d", h.ID, lastOp, markerCount, requiredCount)
	}
	if needsMajority && lastOp < h.continuedOp {
		return fmt.Errorf("history %s continues after op %d in another archive directory, or without an archive: it "+
			"has committed op %d", h.ID, lastOp, h.continuedOp)
	}
	if needsMajority && !hasUnmarkedEnd && h.isContinuedElsewhere() {
		return fmt.Errorf("history %s continues after op %d in another archive directory: each replica with that op "+
			"left this one while the others served", h.ID, lastOp)
	}
	return nil
}

// isContinuedElsewhere reports whether all end markers, or all that reach the last op, have IsContinued. An earlier
// one without it may be that of a killed replica.
func (h *ArchivedHistory) isContinuedElsewhere() bool {
	ends, lastOp := h.markedEnds, h.getLastOp()
	isEarlier := func(end storage.ArchiveEnd) bool { return end.LastOp < lastOp }
	if latestEnds := slices.DeleteFunc(slices.Clone(ends), isEarlier); len(latestEnds) > 0 {
		ends = latestEnds
	}
	return !slices.ContainsFunc(ends, func(end storage.ArchiveEnd) bool { return !end.IsContinued })
}

// checkHasOneBranch compares the last op of each replica with the other copies of that op. In release 2c04144, a
// history kept its ID when the loss of a majority of the disks rolled its log back.
func (h *ArchivedHistory) checkHasOneBranch() error {
	return h.findFork(context.Background(), h.getLastOp()).err
}

func (f ArchiveFile) readHeader(op uint64) (header wire.PrepareHeader, exists bool) {
	if op < f.FirstOp || f.LastOp < op {
		return header, false
	}
	if prepares, _ := f.Read(f.Directory); op-f.FirstOp < uint64(len(prepares)) {
		return prepares[op-f.FirstOp].PrepareHeader, true
	}
	return header, false
}

// readHeader returns the header of op from any intact copy.
func (h *ArchivedHistory) readHeader(op uint64) (header wire.PrepareHeader, exists bool) {
	for _, file := range h.Files {
		if header, exists = file.readHeader(op); exists {
			break
		}
	}
	return header, exists
}
