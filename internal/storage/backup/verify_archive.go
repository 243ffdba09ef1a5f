package backup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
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
	histories, err := ListHistories([]string{path})
	if err != nil {
		return nil, err
	}
	if len(histories) == 0 {
		return nil, fmt.Errorf("%s is neither a replica's data directory (data_directory/replica-N) nor an archive",
			path)
	}
	report := &Report{isArchive: true}
	for _, history := range histories {
		history.verifyLog(report)
		history.verifyBases(report)
		report.addProblems(history.markerErrors...)
		report.addProblems(history.checkEndMarkers())
	}
	report.addProblems(histories[0].missingHistoryErr)
	return report, nil
}

func (r *Report) addProblems(failures ...error) {
	if err := errors.Join(failures...); err != nil {
		r.Problems = append(r.Problems, strings.Split(err.Error(), "\n")...)
	}
}

func (h *ArchivedHistory) verifyLog(report *Report) {
	firstKeptOp := h.getKeptFiles()[0].FirstOp
	coverage := &archiveCoverage{historyID: h.ID, nextOp: h.Files[0].FirstOp}
	for _, file := range h.Files {
		prepares, err := file.Read(file.Directory)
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

func (h *ArchivedHistory) verifyBases(report *Report) {
	for _, checkpoint := range h.checkpoints {
		report.addProblems(h.verifyBase(checkpoint))
	}
	bases, err := h.findOldestBases()
	if err != nil && !h.canRebuildOrigin() {
		report.addProblems(err)
	}
	if err == nil && bases[0].Op >= h.getKeptFiles()[0].FirstOp {
		report.Contents[len(report.Contents)-1] += fmt.Sprintf("; its changes start at op %d", bases[0].Op+1)
	}
}

// ContinuityOptions configures CheckContinuity. HistoryID and ExpectedEnd are as in RestoreOptions.
type ContinuityOptions struct {
	Applications []*packlog.Application
	HistoryID    wire.HistoryID
	ExpectedEnd  ExpectedEnd
}

// CheckContinuity adds a problem to the report of each backup that the archives among reports, if any, do not
// continue to the expected end. Without a backup it checks the end of the archives, and without an archive that of each
// backup. It fails if the options leave the end or the history open.
func CheckContinuity(reports []*Report, options ContinuityOptions) (failure error) {
	var directories []string
	var archiveReport *Report
	for _, report := range reports {
		if report.isArchive {
			directories, archiveReport = append(directories, report.Path), report
		}
	}
	histories, err := ListHistories(directories)
	if err != nil {
		return err
	}
	hasBackup := false
	for _, report := range reports {
		if report.backup == nil {
			continue
		}
		if hasBackup = true; archiveReport == nil {
			report.addProblems(options.ExpectedEnd.checkHead(report.backup.Head))
		} else if err := options.checkBackup(report.backup.Header, histories); errors.Is(err, errNoExpectedEnd) {
			failure = err
		} else {
			report.addProblems(err)
		}
	}
	if hasBackup || options.ExpectedEnd.IsZero() {
		return failure
	}
	history := findHistory(histories, options.HistoryID)
	if options.HistoryID.IsZero() && len(histories) == 1 {
		history = histories[0]
	}
	if history == nil {
		return fmt.Errorf("--expect-through needs an intact backup, an archive with one history, or --history%s",
			describeAlternatives(histories))
	}
	archiveReport.addProblems(history.CheckExpectedEnd(options.ExpectedEnd))
	return nil
}

func (o ContinuityOptions) checkBackup(header Header, histories []*ArchivedHistory) error {
	historyID := cmp.Or(o.HistoryID, header.HistoryID)
	history := findHistory(histories, historyID)
	if history == nil {
		return fmt.Errorf("no archive has a file of history %s", historyID)
	}
	if historyID == header.HistoryID {
		if err := history.checkContinues(header); err != nil {
			return err
		}
	} else if bases := history.findBases(findRange(history.Files, history.getLastOp()).FirstOp,
		history.getLastOp()+1); len(bases) == 0 && !history.canRebuildOrigin() {
		return history.newMissingBaseError(history.getLastOp())
	}
	keepsDataInLog := slices.ContainsFunc(o.Applications, func(application *packlog.Application) bool {
		return application.Name == header.Application.String() && application.KeepsDataInLog
	})
	if keepsDataInLog {
		if err := checkHasEvents(history.deriveLineage(), histories); err != nil {
			return err
		}
	}
	return (&RestoreOptions{HistoryID: o.HistoryID, ExpectedEnd: o.ExpectedEnd}).checkEnd(history, header)
}

// checkContinues fails unless the files of h have each op after the backup with header.
func (h *ArchivedHistory) checkContinues(header Header) error {
	if h.getLastOp() < header.LastOp {
		return newOutdatedArchiveError(header)
	}
	for nextOp := header.LastOp + 1; nextOp <= h.getLastOp(); {
		next := findRange(h.Files, nextOp)
		if next.FirstOp > nextOp {
			return fmt.Errorf("no archive file holds ops %d to %d, which follow this backup", nextOp, next.FirstOp-1)
		}
		nextOp = next.LastOp + 1
	}
	return nil
}
