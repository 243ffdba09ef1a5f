package simulator

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/archive/backup"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// checkArchivedHistories is checkArchiveContent for a run with several logs. Each file must have ops of the history in
// its name, and the files that the lineage selects for a history must have only ops of that history.
func (s *simulation) checkArchivedHistories(fileSystem vfs.FileSystem) {
	listing := archive.NewListing(nil)
	_, err := listing.AddStore(objectstore.NewDirectory(fileSystem))
	requireNoError(err, "list the archive")
	for _, history := range listing.GetHistories() {
		expected := s.getOracle(history.ID)
		if expected.historyID != history.ID {
			failf("the archive has files of history %s, which no command has begun", history.ID)
		}
		expected.checkFiles(history.Files)
		expected.checkFiles(history.AddRelatedFiles(context.Background()).Files)
		restoredFiles := history.AddPredecessorFiles().Files
		expected.checkFiles(restoredFiles)
		for _, content := range s.backups {
			if expected == s.oracle || s.drawChance(0.3) {
				expected.checkRestore(content, restoredFiles)
			}
		}
	}
}

// checkFiles requires that the kept ops of files are committed in the history of o.
func (o *oracle) checkFiles(files []archive.File) {
	for _, file := range files {
		prepares, err := file.ReadPrepares()
		requireNoError(err, "read the archive")
		for _, prepare := range prepares {
			o.commitUnexecutedOps(prepare.Checksum)
			if !o.isCommitted(prepare.Op, prepare.Checksum) {
				failf("%s gives history %s op %d of view %d, which that history has not committed", file.GetName(),
					o.historyID, prepare.Op, prepare.View)
			}
			o.counters[CounterArchivedPrepare]++
		}
	}
}

// checkRestore requires that a backup and files restore the history of o, or fail if the backup has an op that o lacks.
// Only an erased disk excuses a gap.
func (o *oracle) checkRestore(content []byte, files []archive.File) {
	summary, err := backup.Verify(bytes.NewReader(content))
	requireNoError(err, "verify a backup")
	head, lastOp := summary.Head, (&archive.History{Files: files}).GetLastOp()
	origins := []*oracle{o.getOracle(summary.HistoryID)}
	if origins[0].historyID != summary.HistoryID {
		origins = o.listOracles() // The disk had lost its metadata.
	}
	if !slices.ContainsFunc(origins, func(origin *oracle) bool {
		origin.commitUnexecutedOps(head.Checksum)
		return origin.isCommitted(head.Op, head.Checksum)
	}) {
		failf("a backup ends with op %d of view %d, which its history %s has not committed", head.Op, head.View,
			summary.HistoryID)
	}
	if head.Op >= lastOp {
		return
	}
	state, _, err := o.restoreState(content, files, 0)
	switch {
	case !o.isCommitted(head.Op, head.Checksum):
		if err == nil {
			failf("history %s continues a backup that ends with its lost op %d", o.historyID, head.Op)
		}
		o.counters[CounterRefusedRestore]++
		return
	case errors.Is(err, archive.ErrGap) && o.hasAnyDiskLostData():
		return
	}
	requireNoError(err, "restore a backup and the archive")
	if o.isLatest() {
		lastOp = uint64(len(o.log))
	}
	if state.Head != o.log[lastOp-1].prepare.PrepareHeader {
		failf("a backup and history %s restore op %d, expected op %d", o.historyID, state.Head.Op, lastOp)
	}
	for op := lastOp; op > summary.Checkpoint.Op; op-- {
		if expected, exists := o.stateHashes[op]; exists {
			state, _, err = o.restoreState(content, files, op)
			requireNoError(err, "restore up to the last checkpoint")
			if actual := computeStateHash(state); actual != expected {
				failf("a backup and history %s restore state hash %s at op %d, expected %s", o.historyID, actual, op,
					expected)
			}
			o.counters[CounterRestore]++
			return
		}
	}
}
