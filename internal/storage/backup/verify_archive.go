package backup

import (
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// archiveCoverage is what the files of one history hold. The files arrive ordered by first op.
type archiveCoverage struct {
	historyID       wire.HistoryID
	firstOp, nextOp uint64
	// checksums belong to the ops just below nextOp, as far back as a later file can overlap.
	checksums []wire.Checksum
	head      wire.PrepareHeader
}

// addFile returns the problem of a file that leaves a gap or contradicts an earlier one, or "".
func (c *archiveCoverage) addFile(file ArchiveFile, prepares []*wire.Prepare) (problem string) {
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
	files, err := ListArchives([]string{path})
	if err != nil {
		return nil, err
	}
	if len(files) == 0 {
		return nil, fmt.Errorf("%s is neither a replica's data directory (data_directory/replica-N) nor an archive",
			path)
	}
	report := &Report{}
	for _, file := range files {
		prepares, err := file.Read(file.Directory)
		if err != nil {
			report.Problems = append(report.Problems, err.Error())
		}
		coverage := report.findCoverage(file.HistoryID)
		if coverage == nil {
			coverage = &archiveCoverage{historyID: file.HistoryID, firstOp: file.FirstOp, nextOp: file.FirstOp}
			report.coverages = append(report.coverages, coverage)
		}
		if problem := coverage.addFile(file, prepares); problem != "" {
			report.Problems = append(report.Problems, problem)
		}
	}
	for _, coverage := range report.coverages {
		report.Contents = append(report.Contents, fmt.Sprintf("archive of history %s from op %d to %s",
			coverage.historyID, coverage.firstOp, DescribePrepare(coverage.head)))
	}
	return report, nil
}

func (r *Report) findCoverage(historyID wire.HistoryID) *archiveCoverage {
	index := slices.IndexFunc(r.coverages, func(coverage *archiveCoverage) bool {
		return coverage.historyID == historyID
	})
	if index < 0 {
		return nil
	}
	return r.coverages[index]
}

// CheckContinuity adds a problem to the report of each backup that the archives among reports do not
// continue. An archive alone cannot show that its oldest files are missing.
func CheckContinuity(reports []*Report) {
	for _, report := range reports {
		if report.backup == nil {
			continue
		}
		var firstOps []uint64
		for _, other := range reports {
			if coverage := other.findCoverage(report.backup.HistoryID); coverage != nil {
				firstOps = append(firstOps, coverage.firstOp)
			}
		}
		if nextOp := report.backup.Head.Op + 1; len(firstOps) > 0 && slices.Min(firstOps) > nextOp {
			report.Problems = append(report.Problems,
				fmt.Sprintf("no archive file holds ops %d to %d, which follow this backup", nextOp,
					slices.Min(firstOps)-1))
		}
	}
}
