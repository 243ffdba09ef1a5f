package changefeed

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// A fork has the ops of its parent up to the op that it records. Version 0.4 recorded none, and could also abandon ops
// within one history. For those files the checksums decide.

// fileRunKey identifies a fileRun across listings.
type fileRunKey struct {
	directory    string
	historyID    wire.HistoryID
	replicaIndex int
	firstOp      uint64
}

// fileRun holds consecutive files of one replica in one directory. They belong to one branch.
type fileRun struct {
	fileRunKey
	files  []archivedLog
	lastOp uint64
	// nextFirstOp is the firstOp of the replica's next run, or math.MaxUint64.
	nextFirstOp uint64
}

// runComparison is the result for a fileRun that ended with lastOp.
type runComparison struct {
	storage.BranchComparison
	lastOp uint64
}

// findFileRuns takes the files of one history, ordered by first op within each directory.
func findFileRuns(files []archivedLog) (runs []*fileRun) {
	lastRuns := map[fileRunKey]*fileRun{}
	for _, file := range files {
		owner := fileRunKey{file.Directory.String(), file.HistoryID, file.ReplicaIndex, 0}
		run := lastRuns[owner]
		if run == nil || file.FirstOp > run.lastOp+1 {
			if run != nil {
				run.nextFirstOp = file.FirstOp
			}
			run = &fileRun{fileRunKey: owner, nextFirstOp: math.MaxUint64}
			run.firstOp, lastRuns[owner], runs = file.FirstOp, run, append(runs, run)
		}
		run.files, run.lastOp = append(run.files, file), max(run.lastOp, file.LastOp)
	}
	return runs
}

func sortLatestFirst(runs []*fileRun) []*fileRun {
	return slices.SortedStableFunc(slices.Values(runs), func(a, b *fileRun) int {
		return cmp.Compare(b.lastOp, a.lastOp)
	})
}

// branchSelector changes the entries of logs and bases to the files that belong to the log of each history.
type branchSelector struct {
	listing *archiveListing
	logs    map[wire.HistoryID][]archivedLog
	bases   map[wire.HistoryID][]replayBase
	// previous is archiveListing.comparisons of the last listing.
	previous map[fileRunKey]runComparison
	forks    []catalog.History
}

func (a *archive) newBranchSelector(
	listing *archiveListing, logs map[wire.HistoryID][]archivedLog, bases map[wire.HistoryID][]replayBase,
) *branchSelector {
	listing.comparisons = map[fileRunKey]runComparison{}
	forks := a.options.Source.Storage.GetForkedHistories()
	return &branchSelector{listing, logs, bases, a.getListing().comparisons, forks}
}

// selectPresentFiles takes the branch of the replica's log.
func (s *branchSelector) selectPresentFiles(branch *storage.Branch) {
	id := s.listing.historyID
	s.compareHistory(id, branch, s.listing.logFirstOp-1)
	if s.listing.startOp == 0 { // A prune deletes no file of a predecessor.
		s.addPredecessors(id, branch, s.listing.logFirstOp-1)
	}
}

// selectRestoredFiles follows archive.deriveLineage.
func (s *branchSelector) selectRestoredFiles() {
	for _, history := range s.listing.lineage {
		branch := &storage.Branch{}
		runs := sortLatestFirst(findFileRuns(s.logs[history.ID]))
		for index, run := range runs {
			// If the restore has stopped before the files of a fork, their oldest run identifies the predecessor's ops.
			if run.firstOp <= history.LastOp || index == len(runs)-1 {
				branch.AddFiles(run.files)
				break
			}
		}
		s.compareHistory(history.ID, branch, history.LastOp)
		s.addPredecessors(history.ID, branch, history.LastOp)
	}
}

// addPredecessors adds to the entries of id the files of its predecessors, up to their last common op with branch.
func (s *branchSelector) addPredecessors(id wire.HistoryID, branch *storage.Branch, requiredOp uint64) {
	for _, predecessorID := range storage.FindPredecessors(id, slices.Collect(maps.Keys(s.logs))) {
		commonOp := s.compareHistory(predecessorID, branch, requiredOp)
		for _, fork := range s.forks {
			if fork.ID == predecessorID {
				commonOp = max(commonOp, fork.LastOp)
			}
		}
		s.logs[id] = append(s.logs[id], truncateFiles(s.logs[predecessorID], commonOp)...)
		for _, base := range s.bases[predecessorID] {
			if base.op <= commonOp {
				s.bases[id] = append(s.bases[id], base)
			}
		}
		if commonOp == 0 { // After a failed read, the changes must not seem to start after these files.
			s.listing.readErr = cmp.Or(s.listing.readErr, branch.GetReadError())
		}
	}
}

// compareHistory removes the ops that contradict branch from the entries of id, and adds the common ones to branch.
// It returns the last common op. A run that overlaps neither branch nor a run that belongs to it stays unchanged.
func (s *branchSelector) compareHistory(
	id wire.HistoryID, branch *storage.Branch, requiredOp uint64,
) (commonOp uint64) {
	runs := findFileRuns(s.logs[id])
	for _, run := range sortLatestFirst(runs) {
		result := s.compareRun(run, branch, requiredOp)
		commonFiles := truncateFiles(run.files, result.CommonOp)
		branch.AddFiles(commonFiles)
		commonOp = max(commonOp, result.CommonOp)
		if result.ConflictOp == 0 {
			continue
		}
		run.files = commonFiles
		s.bases[id] = slices.DeleteFunc(s.bases[id], func(base replayBase) bool {
			file := base.archived
			return file.ReplicaIndex == run.replicaIndex && file.directory.String() == run.directory &&
				base.op > result.CommonOp && base.op >= run.firstOp-1 && base.op < run.nextFirstOp-1
		})
	}
	s.logs[id] = nil
	for _, run := range runs {
		s.logs[id] = append(s.logs[id], run.files...)
	}
	return commonOp
}

// compareRun reads no file if the previous listing has decided the ops of run up to requiredOp.
func (s *branchSelector) compareRun(run *fileRun, branch *storage.Branch, requiredOp uint64) runComparison {
	result := s.previous[run.fileRunKey]
	isDecided := result.ConflictOp == 0 && result.CommonOp >= min(run.lastOp, requiredOp) ||
		result.ConflictOp > 0 && result.CommonOp > 0 && result.lastOp == run.lastOp
	if !isDecided {
		result = runComparison{branch.CompareFiles(run.files), run.lastOp}
	}
	s.listing.comparisons[run.fileRunKey] = result
	return result
}

// truncateFiles returns a copy of files without the ops after lastOp.
func truncateFiles(files []archivedLog, lastOp uint64) (truncated []archivedLog) {
	for _, file := range files {
		if file.FirstOp <= lastOp {
			file.LastKeptOp = min(file.LastKeptOp, lastOp)
			truncated = append(truncated, file)
		}
	}
	return truncated
}
