package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/storeurl"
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
		v := &historyVerifier{path: path, history: history, report: report, isRead: map[string]bool{}}
		if err := v.verifyHistory(); err != nil {
			return nil, err
		}
	}
	return report, nil
}

// isReadFailure is archive.IsReadFailure, and also takes the error of a base.
func isReadFailure(err error) bool {
	return archive.IsReadFailure(err) && !errors.Is(err, archive.ErrForeignBase)
}

// historyVerifier reads each object of one history, while a running cluster may merge or prune them.
type historyVerifier struct {
	path    string
	history *archive.History
	report  *Report
	// isRead holds the URLs of the objects that were read or have vanished.
	isRead map[string]bool
}

// readObject calls read once for each object. If the object has vanished, it lists the history again.
func (v *historyVerifier) readObject(store objectstore.Store, name string, read func() error) (isListed bool, _ error) {
	url := storeurl.Join(store.String(), name)
	if v.isRead[url] {
		return false, nil
	}
	v.isRead[url] = true
	err := read()
	if isReadFailure(err) {
		return false, err
	} else if !errors.Is(err, fs.ErrNotExist) {
		v.report.addProblems(err)
		return false, nil
	}
	histories, listErr := archive.ListHistories([]string{v.path})
	if v.history = archive.FindHistory(histories, v.history.ID); v.history == nil {
		return false, cmp.Or(listErr, err)
	}
	return true, nil
}

func (v *historyVerifier) verifyHistory() error {
	if err := v.verifyLog(); err != nil {
		return err
	}
	if err := v.verifyBases(); err != nil {
		return err
	}
	return v.history.Listing.GetReadError()
}

func (r *Report) addProblems(failures ...error) {
	if err := errors.Join(failures...); err != nil {
		r.Problems = append(r.Problems, strings.Split(err.Error(), "\n")...)
	}
}

// hasRelatedOps reports whether the files of a parent or a fork have ops. A fork need not archive inherited ops.
func (v *historyVerifier) hasRelatedOps(ops catalog.OpRange) bool {
	related := v.history.FindRelatedRanges(context.Background())
	return len(catalog.SubtractOpRanges([]catalog.OpRange{ops}, related)) == 0
}

func (v *historyVerifier) verifyLog() error {
	firstKeptOp := v.history.GetKeptFiles()[0].FirstOp
	coverage := &archiveCoverage{historyID: v.history.ID, nextOp: v.history.Files[0].FirstOp}
	for index := 0; index < len(v.history.Files); index++ {
		file := v.history.Files[index]
		isListed, err := v.readObject(file.Store, file.GetName(), func() error {
			prepares, err := file.ReadPrepares()
			if errors.Is(err, fs.ErrNotExist) {
				return err
			}
			gap := catalog.OpRange{FirstOp: coverage.nextOp, LastOp: file.FirstOp - 1}
			isPruned := file.FirstOp <= firstKeptOp
			if gap.FirstOp <= gap.LastOp && (isPruned || v.hasRelatedOps(gap)) {
				coverage.nextOp, coverage.checksums = file.FirstOp, nil
			}
			if problem := coverage.addFile(file, prepares); problem != "" {
				v.report.Problems = append(v.report.Problems, problem)
			}
			return err
		})
		if err != nil {
			return err
		} else if isListed {
			index, firstKeptOp = -1, v.history.GetKeptFiles()[0].FirstOp
		}
	}
	v.report.Contents = append(v.report.Contents, fmt.Sprintf("archive of history %s from op %d to %s",
		v.history.ID, firstKeptOp, DescribePrepare(coverage.head)))
	return nil
}

func (v *historyVerifier) verifyBases() error {
	for index := 0; index < len(v.history.Checkpoints); index++ {
		base := v.history.Checkpoints[index]
		isListed, err := v.readObject(base.Store, base.GetName(), func() error { return v.history.VerifyBase(base) })
		if err != nil {
			return err
		} else if isListed {
			index = -1
		}
	}
	h, report := v.history, v.report
	bases, err := h.FindOldestBases()
	if err != nil && !canRebuildOrigin(h) && !hasRelatedBase(h) {
		report.addProblems(err)
	}
	if err == nil && bases[0].Op >= h.GetKeptFiles()[0].FirstOp {
		report.Contents[len(report.Contents)-1] += fmt.Sprintf("; its changes start at op %d", bases[0].Op+1)
	}
	return nil
}

// hasRelatedBase reports whether the objects of a parent or a fork lead to the first kept op of h.
func hasRelatedBase(h *archive.History) bool {
	firstOp, related := max(h.GetKeptFiles()[0].FirstOp, h.StartOp+1), h.AddRelatedFiles(context.Background())
	isRelated := func(file archive.File) bool { return file.HistoryID != h.ID }
	return slices.ContainsFunc(related.Files, isRelated) &&
		len(related.FindBases(archive.FindRange(related.Files, firstOp).FirstOp, firstOp)) > 0
}
