package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

// ContinuityOptions configures CheckContinuity. HistoryID and ExpectedEnd are as in RestoreOptions.
type ContinuityOptions struct {
	Applications []*packlog.Application
	HistoryID    wire.HistoryID
	ExpectedEnd  ExpectedEnd
}

// CheckContinuity adds a problem to the report of each backup that the archives among reports, if any, do not
// continue to the expected end. Without a backup it checks the end of the archives, and without an archive that of each
// backup. It fails if the options leave the end or the history open, or select an unrelated history.
func CheckContinuity(ctx context.Context, reports []*Report, options ContinuityOptions) (failure error) {
	var directories []string
	var archiveReport *Report
	for _, report := range reports {
		if report.isArchive {
			directories, archiveReport = append(directories, report.Path), report
		}
	}
	histories, err := archive.ListHistories(directories)
	if err != nil {
		return err
	}
	hasBackup := false
	for _, report := range reports {
		if report.backup == nil {
			continue
		}
		if hasBackup = true; archiveReport == nil {
			// Only a replay shows which histories the backup continues, so another one is no corruption.
			if err := options.ExpectedEnd.checkHistory(report.backup.HistoryID, nil); err != nil {
				failure = errors.Join(failure, fmt.Errorf("%s: %w", report.Path, err))
			} else {
				report.addProblems(options.ExpectedEnd.checkHead(report.backup.Head))
			}
			continue
		}
		switch err := options.checkBackup(ctx, report, histories); {
		case getReadError(histories) != nil:
			return errors.Join(failure, getReadError(histories))
		case errors.Is(err, ErrNoExpectedEnd), errors.Is(err, errUnrelatedHistory), errors.Is(err, errAbandonedBackup),
			errors.Is(err, errNoHistoryID), errors.Is(err, errBackupUnreadable):
			failure = errors.Join(failure, fmt.Errorf("%s: %w", report.Path, err))
		default:
			report.addProblems(err)
		}
	}
	if !hasBackup && archiveReport != nil && options.ExpectedEnd.IsZero() {
		return ErrNoExpectedEnd
	}
	if hasBackup || options.ExpectedEnd.IsZero() {
		return failure
	}
	history := archive.FindHistory(histories, options.HistoryID)
	if options.HistoryID.IsZero() && len(histories) == 1 {
		history = histories[0]
	}
	isTooShort := func(h *archive.History) bool { return CheckExpectedEnd(h, options.ExpectedEnd) != nil }
	if history == nil && options.HistoryID.IsZero() && len(histories) > 0 &&
		!slices.ContainsFunc(histories, isTooShort) {
		return getReadError(histories) // The choice of a history changes nothing.
	}
	if history == nil {
		return fmt.Errorf("--expect-through needs an intact backup, an archive with one history, or --history%s",
			describeAlternatives(histories))
	}
	if err := CheckExpectedEnd(history, options.ExpectedEnd); getReadError(histories) == nil {
		archiveReport.addProblems(err)
	}
	return getReadError(histories)
}

// checkBackup is checkSelectedHistory, and adds errNoHistoryID to an error that a HistoryID would avoid.
func (o ContinuityOptions) checkBackup(ctx context.Context, report *Report, histories []*archive.History) error {
	err := o.checkSelectedHistory(ctx, report, histories)
	if err == nil || !o.HistoryID.IsZero() || errors.Is(err, errNoHistoryID) || errors.Is(err, ErrNoExpectedEnd) {
		return err
	}
	var usable []*archive.History
	for _, history := range histories {
		if CheckExpectedEnd(history, ExpectedEnd{Time: GetLoggedTime(report.backup.Head)}) != nil {
			continue // It ends before the backup.
		}
		o.HistoryID = history.ID
		if err := o.checkSelectedHistory(ctx, report, histories); err == nil || errors.Is(err, ErrNoExpectedEnd) {
			usable = append(usable, history)
		}
	}
	if len(usable) == 0 {
		return err
	}
	return fmt.Errorf("%w%s\n%w", err, describeAlternatives(usable), errNoHistoryID)
}

func (o ContinuityOptions) checkSelectedHistory(
	ctx context.Context, report *Report, histories []*archive.History,
) error {
	header := report.backup.Header
	historyID := cmp.Or(o.HistoryID, header.HistoryID)
	history := archive.FindHistory(histories, historyID)
	if history == nil {
		return fmt.Errorf("no archive has a file of history %s", historyID)
	}
	if historyID != header.HistoryID {
		if err := o.checkIsRelated(ctx, report, history); err != nil {
			return err
		}
	}
	lastOp := history.GetLastOp()
	hasBase := len(history.FindBases(archive.FindRange(history.Files, lastOp).FirstOp, lastOp+1)) > 0
	if extended := history.AddPredecessorFiles(); historyID == header.HistoryID ||
		isForkAfter(extended, report.backup) {
		canSkipGap := !o.HistoryID.IsZero() && hasBase && lastOp > header.LastOp
		if err := checkContinues(extended, header); err != nil && !canSkipGap {
			return err
		}
	} else if !hasBase && !canRebuildOrigin(history) && !hasAllOpsAfterRestoreTo(history, report.backup.Head) {
		return history.NewMissingBaseError(lastOp)
	}
	if historyID != header.HistoryID && omitsOpsOf(history, report.backup.Head) {
		return fmt.Errorf("history %s %w, %d, so its restore would use only the archive; take a backup of that "+
			"history", historyID, errAbandonedBackup, header.LastOp)
	}
	if application := o.findApplication(header); application != nil && application.KeepsDataInLog {
		if err := checkHasEventsOfBackup(ctx, history, application, report); err != nil {
			return err
		}
	}
	return (&RestoreOptions{HistoryID: o.HistoryID, ExpectedEnd: o.ExpectedEnd}).checkEnd(history, header)
}

// errBackupUnreadable marks the failure of a second read of an intact backup, which is no problem of its content.
var errBackupUnreadable = errors.New("the backup is unreadable")

// verifiedBackup adds errBackupUnreadable to the errors of its reads.
type verifiedBackup struct{ io.ReadSeekCloser }

func openVerifiedBackup(path string) (io.ReadSeekCloser, error) {
	file, err := objectstore.OpenFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errBackupUnreadable, err)
	}
	return verifiedBackup{file}, nil
}

func (b verifiedBackup) Read(data []byte) (int, error) {
	byteCount, err := b.ReadSeekCloser.Read(data)
	if err != nil && !errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w: %w", errBackupUnreadable, err)
	}
	return byteCount, err
}

// findApplication returns nil if Applications lacks that of the backup.
func (o ContinuityOptions) findApplication(header Header) *packlog.Application {
	for _, application := range o.Applications {
		if application.Name == header.Application.String() {
			return application
		}
	}
	return nil
}

func (o ContinuityOptions) checkIsRelated(ctx context.Context, report *Report, history *archive.History) error {
	file, err := openVerifiedBackup(report.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	header := report.backup.Header
	return checkIsRelated(ctx, history, file, header, func() (*replay.State, error) {
		if application := o.findApplication(header); application != nil {
			return replay.NewState(application, header.Limits)
		}
		return nil, fmt.Errorf("this program cannot load a checkpoint of application %q", header.Application)
	})
}

// hasAllOpsAfterRestoreTo reports whether h was restored to head, and its files have each later op.
func hasAllOpsAfterRestoreTo(h *archive.History, head wire.PrepareHeader) bool {
	first, exists := h.ReadHeader(head.Op + 2)
	return exists && slices.Contains(replay.ComputeRestoreChecksums(head), first.Parent) &&
		archive.FindRange(h.Files, first.Op).LastOp == h.GetLastOp() && head.Op > 0
}

// checkContinues fails unless the files of h have each op after the backup with header.
func checkContinues(h *archive.History, header Header) error {
	if h.GetLastOp() < header.LastOp {
		return newOutdatedArchiveError(header)
	}
	for nextOp := header.LastOp + 1; nextOp <= h.GetLastOp(); {
		next := archive.FindRange(h.Files, nextOp)
		if next.FirstOp > nextOp {
			return fmt.Errorf("no archive file holds ops %d to %d, which follow this backup", nextOp, next.FirstOp-1)
		}
		nextOp = next.LastOp + 1
	}
	return nil
}

// checkHasEventsOfBackup executes the backup of report only if its catalog must explain missing ops.
func checkHasEventsOfBackup(
	ctx context.Context, h *archive.History, application *packlog.Application, report *Report,
) error {
	extent := logExtent{deriveLineage(h), catalog.GetUnstarted()}
	if len(extent.findMissingRanges(h.Listing.GetHistories())) == 0 {
		return nil
	}
	file, err := openVerifiedBackup(report.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	state, err := replay.NewState(application, report.backup.Limits)
	if err != nil {
		return err
	}
	defer state.Close()
	if _, err := RebuildState(ctx, state, file, nil, StopPoint{}); err != nil {
		return err
	}
	extent.catalog = state.Executor.GetSystemState().GetCatalog()
	return extent.checkHasEvents(h.Listing.GetHistories())
}
