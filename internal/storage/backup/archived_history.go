package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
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
	// originMarkerNames holds those of all listed histories.
	originMarkerNames map[string]bool
	// hasEndMarker holds the indexes of the replicas with an intact end marker.
	hasEndMarker map[int]bool
	markerErrors []error
	directories  []vfs.FileSystem
	// listedPaths is archiveLister.hasFiles.
	listedPaths map[string]bool
	// missingHistoryErr names the other histories in the listing that have archived ops, but no archive file.
	missingHistoryErr error
	// listedHistories is the result of ListHistories that includes this one.
	listedHistories []*ArchivedHistory
}

// ListHistories returns the histories with archive files in the directories and their visible subdirectories, ordered
// by first op. It follows symbolic links, and fails rather than skip an entry that may hold ops.
func ListHistories(directories []string) ([]*ArchivedHistory, error) {
	return repeatListing(func() ([]*ArchivedHistory, error) {
		return listHistoriesOnce(directories, isArchiveSubdirectory)
	})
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
	histories = slices.DeleteFunc(histories, func(history *ArchivedHistory) bool { return len(history.Files) == 0 })
	slices.SortStableFunc(histories, func(a, b *ArchivedHistory) int { return compareFirstOps(a.Files[0], b.Files[0]) })
	for _, history := range histories {
		history.missingHistoryErr, history.listedHistories = missingHistoryErr, histories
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
func findRange(files []ArchiveFile, op uint64) catalog.OpRange {
	var ranges []catalog.OpRange
	for _, file := range files {
		ranges = append(ranges, catalog.OpRange{FirstOp: file.FirstOp, LastOp: file.LastOp})
	}
	for _, merged := range catalog.MergeOpRanges(ranges) {
		if merged.LastOp >= op {
			return merged
		}
	}
	return catalog.OpRange{}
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

// checkEndMarkers fails if a marker shows that the newest files are missing. No marker can show the opposite.
func (h *ArchivedHistory) checkEndMarkers() error {
	if h.getLastOp() < h.endOp {
		return fmt.Errorf("%w %d of history %s: the newest files were archived, but are missing",
			ErrArchiveGap, h.endOp, h.ID)
	}
	return nil
}

// checkHasOneBranch compares the last op of each replica with the other copies of that op. In release 0.3, a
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
