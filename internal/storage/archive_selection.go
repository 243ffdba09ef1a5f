package storage

import (
	"cmp"
	"slices"

	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

// fileRun holds consecutive files of one store that belong to one branch.
type fileRun struct {
	files  []LocatedFile
	lastOp uint64
}

// fileRunKey identifies a fileRun by its first file.
type fileRunKey struct {
	storeURL string
	first    ArchiveFile
}

// runComparison is the result for a fileRun that ended with last.
type runComparison struct {
	BranchComparison
	last ArchiveFile
}

// sortLongestFirst returns a copy of files in which each precedes those that it covers.
func sortLongestFirst(files []LocatedFile) []LocatedFile {
	return slices.SortedStableFunc(slices.Values(files), func(a, b LocatedFile) int {
		return cmp.Or(cmp.Compare(a.FirstOp, b.FirstOp), cmp.Compare(b.LastOp, a.LastOp))
	})
}

// findFileRuns takes the files of one history, and returns the run with the last op first. The tags chain the files of
// a run. Legacy files have none, but those of one replica are one branch up to a gap.
func findFileRuns(files []LocatedFile) (runs []*fileRun) {
	type runEnd struct {
		storeURL     string
		replicaIndex int
		tag          uint64
	}
	runsByEnd := map[runEnd]*fileRun{}
	for _, file := range sortLongestFirst(files) {
		end := runEnd{file.Store.String(), -1, file.ParentTag}
		if file.IsLegacy() {
			end.replicaIndex = file.ReplicaIndex
		}
		run := runsByEnd[end]
		if run == nil || file.FirstOp > run.lastOp+1 {
			run = &fileRun{}
			runs = append(runs, run)
		}
		run.files, run.lastOp = append(run.files, file), max(run.lastOp, file.LastKeptOp)
		delete(runsByEnd, end)
		if end.tag = file.LastTag; runsByEnd[end] == nil {
			runsByEnd[end] = run
		}
	}
	slices.SortStableFunc(runs, func(a, b *fileRun) int { return cmp.Compare(b.lastOp, a.lastOp) })
	return runs
}

// FindBranchEnds returns some of files, which are of one history, that include the last one of each branch.
func FindBranchEnds(files []LocatedFile) (ends []LocatedFile) {
	for _, run := range findFileRuns(files) {
		index := slices.IndexFunc(run.files, func(file LocatedFile) bool { return file.LastKeptOp == run.lastOp })
		ends = append(ends, run.files[index])
	}
	return ends
}

// FindLatestBranch returns the branch of the longest of the files that begin by lastOp, or else that of the oldest.
func FindLatestBranch(files []LocatedFile, lastOp uint64) *Branch {
	branch, runs := &Branch{}, findFileRuns(files)
	for index, run := range runs {
		if run.files[0].FirstOp <= lastOp || index == len(runs)-1 {
			branch.AddFiles(run.files)
			break
		}
	}
	return branch
}

// BranchSelector caches the comparisons of one listing for the next. The zero value has none.
type BranchSelector struct{ previous, current map[fileRunKey]runComparison }

// StartListing returns the selector for the listing after that of s.
func (s BranchSelector) StartListing() BranchSelector {
	return BranchSelector{previous: s.current, current: map[fileRunKey]runComparison{}}
}

// BranchSelection holds the files of a history that do not contradict a branch.
type BranchSelection struct {
	Files []LocatedFile
	BranchComparison
	// AbandonedFiles have an op that contradicts the branch. Their LastKeptOp precedes it.
	AbandonedFiles []LocatedFile
}

// IsAbandoned reports whether a checkpoint of the history belongs to one of the contradicting branches.
func (s BranchSelection) IsAbandoned(branch *Branch, checkpoint ArchivedCheckpoint, store objectstore.Store) bool {
	if s.ConflictOp == 0 || checkpoint.Op < s.ConflictOp {
		return false
	}
	checksum, exists := branch.findChecksum(checkpoint.Op)
	if !exists {
		return slices.ContainsFunc(s.AbandonedFiles, func(f LocatedFile) bool { return checkpoint.Op <= f.LastOp })
	}
	manifest, err := checkpoint.ReadManifest(store)
	return err == nil && manifest.Head.Checksum != checksum
}

// SelectFiles adds the common ops of files, which are of one history, to branch. Files that overlap neither branch nor
// those ops stay selected. It reads no file if the previous listing has decided the ops up to requiredOp.
func (s BranchSelector) SelectFiles(
	branch *Branch, files []LocatedFile, requiredOp uint64,
) (selection BranchSelection) {
	for _, run := range findFileRuns(files) {
		key := fileRunKey{run.files[0].Store.String(), run.files[0].ArchiveFile}
		result, last := s.previous[key], run.files[len(run.files)-1].ArchiveFile
		isDecided := result.ConflictOp == 0 && result.CommonOp >= min(run.lastOp, requiredOp) ||
			result.ConflictOp > 0 && result.CommonOp > 0 && result.last == last
		if !isDecided {
			result = runComparison{branch.CompareFiles(run.files), last}
		}
		if s.current != nil {
			s.current[key] = result
		}
		commonFiles := TruncateFiles(run.files, result.CommonOp)
		branch.AddFiles(commonFiles)
		selection.CommonOp = max(selection.CommonOp, result.CommonOp)
		if result.ConflictOp > 0 {
			for _, file := range run.files {
				if file.LastKeptOp >= result.ConflictOp {
					file.LastKeptOp = max(file.FirstOp, result.ConflictOp) - 1
					selection.AbandonedFiles = append(selection.AbandonedFiles, file)
				}
			}
			run.files = commonFiles
			selection.ConflictOp = min(cmp.Or(selection.ConflictOp, result.ConflictOp), result.ConflictOp)
		}
		selection.Files = append(selection.Files, run.files...)
	}
	return selection
}

// TruncateFiles returns a copy of files without the ops after lastOp.
func TruncateFiles(files []LocatedFile, lastOp uint64) (truncated []LocatedFile) {
	for _, file := range files {
		if file.FirstOp <= lastOp {
			file.LastKeptOp = min(file.LastKeptOp, lastOp)
			truncated = append(truncated, file)
		}
	}
	return truncated
}
