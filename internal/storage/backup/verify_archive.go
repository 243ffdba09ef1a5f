package backup

import (
	"errors"
	"fmt"
	"strings"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/archive"
)

// archiveCoverage is what the files of one history hold. The files arrive ordered by first op.
type archiveCoverage struct {
	historyID wire.HistoryID
	nextOp    uint64
	// checksums belong to the ops just below nextOp, as far back as a later file can overlap.
	checksums []wire.Checksum
	head      wire.PrepareHeader
}

// addFile returns the problem of a file that leaves a gap or contradicts an earlier one, or "".
func (c *archiveCoverage) addFile(file archive.File, prepares []*wire.Prepare) (problem string) {
	if file.FirstOp > c.nextOp {
		problem = fmt.Sprintf("no file holds ops %d to %d of history %s", c.nextOp, file.FirstOp-1, c.historyID)
		c.nextOp, c.checksums = file.FirstOp, nil
	}
	keptCount := min(c.nextOp-file.FirstOp+1, uint64(len(c.checksums)))
	c.checksums = c.checksums[uint64(len(c.checksums))-keptCount:]
	for _, prepare := range prepares {
		if c.conflictsWith(prepare.Op-1, prepare.Parent) || c.conflictsWith(prepare.Op, prepare.Checksum) {
			return fmt.Sprintf("op %d in %s contradicts another file", prepare.Op, file.GetName())
		}
		if prepare.Op == c.nextOp {
			c.nextOp, c.checksums, c.head = c.nextOp+1, append(c.checksums, prepare.Checksum), prepare.PrepareHeader
		}
	}
	return problem
}

func (c *archiveCoverage) conflictsWith(op uint64, checksum wire.Checksum) bool {
	count := uint64(len(c.checksums))
	return op < c.nextOp && c.nextOp-op <= count && c.checksums[count-(c.nextOp-op)] != checksum
}

func verifyArchive(path string) (*Report, error) {
	histories, err := archive.ListHistories([]string{path})
	if err != nil {
		return nil, err
	}
	if len(histories) == 0 {
		return nil, fmt.Errorf("%s is neither a replica's data directory (data_directory/replica-N) nor an archive",
			path)
	}
	report := &Report{isArchive: true}
	for _, history := range histories {
		verifyLog(history, report)
		verifyBases(history, report)
	}
	return report, nil
}

func (r *Report) addProblems(failures ...error) {
	if err := errors.Join(failures...); err != nil {
		r.Problems = append(r.Problems, strings.Split(err.Error(), "\n")...)
	}
}

func verifyLog(h *archive.History, report *Report) {
	firstKeptOp := h.GetKeptFiles()[0].FirstOp
	coverage := &archiveCoverage{historyID: h.ID, nextOp: h.Files[0].FirstOp}
	for _, file := range h.Files {
		prepares, err := file.ReadPrepares()
		report.addProblems(err)
		if file.FirstOp <= firstKeptOp && file.FirstOp > coverage.nextOp { // The gap is pruned.
			coverage.nextOp, coverage.checksums = file.FirstOp, nil
		}
		if problem := coverage.addFile(file, prepares); problem != "" {
			report.Problems = append(report.Problems, problem)
		}
	}
	report.Contents = append(report.Contents, fmt.Sprintf("archive of history %s from op %d to %s",
		h.ID, firstKeptOp, DescribePrepare(coverage.head)))
}

func verifyBases(h *archive.History, report *Report) {
	for _, checkpoint := range h.Checkpoints {
		report.addProblems(h.VerifyBase(checkpoint))
	}
	bases, err := h.FindOldestBases()
	if err != nil && !canRebuildOrigin(h) {
		report.addProblems(err)
	}
	if err == nil && bases[0].Op >= h.GetKeptFiles()[0].FirstOp {
		report.Contents[len(report.Contents)-1] += fmt.Sprintf("; its changes start at op %d", bases[0].Op+1)
	}
}
