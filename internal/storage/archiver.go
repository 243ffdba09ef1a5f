package storage

import (
	"errors"
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

const (
	// archiveInterval is the time between two passes that archive every committed op.
	archiveInterval = time.Second
	// archiveCloseTimeout bounds the last pass, which a backlog or a stalled archive could prolong
	// without limit. The next Open resumes it.
	archiveCloseTimeout = 5 * time.Second
	// maxArchiveLag is the lag from which an archive counts as stalled.
	maxArchiveLag = 10 * time.Second
	// minArchiveFileSize is the size below which a pass replaces the last file by a longer one, so
	// that a light load does not create a file per archiveInterval.
	minArchiveFileSize = 1 << 20
)

var errArchiverAbandoned = errors.New("the log was closed before it was archived")

// archiver is the state of copying committed ops to Options.Archive. It has a goroutine of its own,
// so that a slow or stalled archive delays neither Open nor the preparation of segments.
type archiver struct {
	// Log.mutex guards these fields.
	archivedOp uint64
	lastError  error
	logRate    logRateMeter
	// ranges are the ops that this replica has archived or that were pruned.
	ranges []catalog.OpRange
	// openCount counts the successful calls of openArchive.
	openCount uint64
	// finalPrepares are committed, and follow the committed ops of the log.
	finalPrepares []*wire.Prepare
	// completePassTime is the start of the last pass that archived all ops that were committed then.
	completePassTime time.Time
	isAbandoned      bool
	passCount        uint64
	// storeID identifies the directory that archivedOp describes, or is zero.
	storeID catalog.StoreID

	// historyID names the files. It is zero until the directory has joined a history.
	historyID wire.HistoryID
	// nonce distinguishes the temporary files of this Log. It is constant.
	nonce uint64
	// markedEnd is the content of this replica's EndMarker.
	markedEnd ArchiveEnd
	// isAheadOfLog says that this replica's files have ops after archivedOp, which the log has yet to commit.
	isAheadOfLog bool
	// isListed reports that archivedOp was derived from the archive after the last failure.
	isListed bool
	// shortFile is the last file if it is below minArchiveFileSize, and otherwise zero.
	shortFile ArchiveFile
	// replacedFiles are the earlier versions of short files that are still kept, the oldest first.
	replacedFiles []replacedFile
	// refusesDeletion is set after a failure to delete a replaced file. No file is replaced from then on.
	refusesDeletion bool

	// The channels are nil unless a goroutine runs the passes.
	wake, stop, done chan struct{}
}

func (l *Log) startArchiver() {
	l.archiver.nonce = drawSecret()
	if l.options.Archive == nil || !l.options.UseGoroutines {
		return
	}
	a := &l.archiver
	a.wake = make(chan struct{}, 1)
	a.stop, a.done, a.completePassTime = make(chan struct{}), make(chan struct{}), time.Now()
	go func() {
		defer close(a.done)
		ticker := time.NewTicker(archiveInterval)
		defer ticker.Stop()
		for isLastPass := false; ; {
			l.archiveCommitted(true)
			if isLastPass {
				return
			}
			l.readArchivedRecords()
			select {
			case <-ticker.C:
			case <-a.wake:
			case <-a.stop:
				isLastPass = true
			}
		}
	}()
}

// FlushArchive archives every committed op. It replaces the archiver's timer without
// Options.UseGoroutines, and does nothing with it. GetStatus reports a failure.
func (l *Log) FlushArchive() {
	if !l.options.UseGoroutines {
		l.archiveCommitted(true)
	}
}

// archiveCommitted runs one pass. Without isPartialAllowed it stops at the first segment that has
// uncommitted ops or is still being written.
func (l *Log) archiveCommitted(isPartialAllowed bool) {
	if l.options.Archive == nil {
		return
	}
	a := &l.archiver
	var startTime time.Time
	if l.options.UseGoroutines {
		startTime = time.Now()
	}
	err := l.writeUnarchivedRanges(isPartialAllowed)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	a.lastError = err
	if err == nil {
		a.completePassTime = startTime
	} else {
		// The directory may be a different one when it works again, such as a remounted volume.
		a.isListed = false
	}
}

func (l *Log) writeUnarchivedRanges(isPartialAllowed bool) error {
	a := &l.archiver
	if historyID := l.getHistoryID(); historyID != a.historyID {
		a.historyID, a.isListed = historyID, false
	}
	if a.historyID.IsZero() {
		return nil
	}
	if err := l.openArchive(); err != nil {
		return fmt.Errorf("open archive directory %s: %w", l.options.Archive, err)
	}
	if err := l.refreshArchivedRanges(); err != nil {
		return err
	}
	l.removeExpiredReplacedFiles()
	l.mutex.Lock()
	targetOp, finalPrepares := l.committedOp, a.finalPrepares
	l.mutex.Unlock()
	if a.isAheadOfLog && a.archivedOp < targetOp {
		if err := l.findArchivedOp(); err != nil {
			return err
		}
	}
	for {
		l.mutex.Lock()
		firstOp, lastOp, isSegmentEnd := l.findUnarchivedRange()
		l.mutex.Unlock()
		if firstOp == 0 || firstOp > targetOp || a.isAheadOfLog || !isSegmentEnd && !isPartialAllowed {
			return errors.Join(l.archiveFinalPrepares(finalPrepares), l.advanceEndMarker(), l.fillArchiveGaps())
		}
		if err := l.archiveRange(firstOp, lastOp, isSegmentEnd); err != nil {
			return fmt.Errorf("archive ops %d to %d in %s: %w", firstOp, lastOp, l.options.Archive, err)
		}
	}
}

// openArchive checks the identity of the archive. It lists it before the first write, and after a failure.
func (l *Log) openArchive() error {
	a := &l.archiver
	storeID, err := l.identifyArchive()
	if err == nil && a.isListed && storeID == a.storeID {
		return nil
	}
	l.mutex.Lock()
	a.storeID = catalog.StoreID{}
	l.mutex.Unlock()
	if err != nil {
		return err
	}
	a.shortFile = ArchiveFile{}
	if err := l.findArchivedOp(); err != nil {
		return err
	}
	if a.passCount == 0 {
		l.removeForeignPartialFiles()
	}
	if err := l.loadEndMarker(); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	a.isListed, a.storeID, a.openCount, a.replacedFiles = true, storeID, a.openCount+1, nil
	return nil
}

// GetArchiveOpenCount returns a number that changes when the archive may be another directory. It does not block.
func (l *Log) GetArchiveOpenCount() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.archiver.openCount
}

// findArchivedOp sets archivedOp to the last op of the log that this replica has archived.
func (l *Log) findArchivedOp() error {
	if err := l.options.Archive.SyncDirectory(); err != nil {
		return err
	}
	branch := l.GetCommittedBranch()
	if err := l.excludeAbandonedFiles(branch); err != nil {
		return err
	}
	listedOp, startOp, err := l.listArchivedRanges()
	if err != nil {
		return err
	}
	archivedOp := max(min(listedOp, branch.committedOp), startOp)
	l.archiver.isAheadOfLog = listedOp > archivedOp
	l.setArchivedOp(archivedOp)
	return nil
}

func (l *Log) setArchivedOp(op uint64) {
	l.mutex.Lock()
	l.archiver.archivedOp = op
	l.mutex.Unlock()
	l.wakeMaintenance()
}

// findUnarchivedRange returns the committed ops of the first segment that has unarchived ones.
// firstOp is 0 if there is none. The caller holds mutex.
func (l *Log) findUnarchivedRange() (firstOp, lastOp uint64, isSegmentEnd bool) {
	for _, segment := range l.segments {
		firstOp, lastOp = max(segment.firstOp, l.archiver.archivedOp+1), min(segment.lastOp, l.committedOp)
		if firstOp <= lastOp {
			return firstOp, lastOp, lastOp == segment.lastOp
		}
	}
	return 0, 0, false
}

// archiveRange writes one file. It skips a corrupt record, because no peer may have that op any more.
func (l *Log) archiveRange(firstOp, lastOp uint64, isSegmentEnd bool) error {
	a := &l.archiver
	replaced := a.shortFile
	a.shortFile = ArchiveFile{}
	startOp := firstOp
	if l.canExtendArchiveFile(replaced, firstOp) {
		startOp = replaced.FirstOp
	}
	file, size, err := l.writeArchiveFile(startOp, firstOp, lastOp)
	switch {
	case errors.Is(err, ErrCorrupt) && startOp < firstOp:
		return nil // replaced stays, and the next file starts at firstOp.
	case errors.Is(err, ErrCorrupt):
		l.skipCorruptRecord(firstOp)
		return nil
	case err != nil:
		return err
	}
	l.recordArchivedFile(file)
	// A listing may miss both replaced and file. The marker shows that to the reader.
	if err := l.advanceEndMarker(); err != nil {
		return err
	}
	if startOp < firstOp {
		l.retireReplacedFile(replaced)
	}
	if size < minArchiveFileSize && !isSegmentEnd && !a.refusesDeletion {
		a.shortFile = file
	}
	return nil
}

// canExtendArchiveFile reports whether file ends before nextOp, and lies in the same segment.
func (l *Log) canExtendArchiveFile(file ArchiveFile, nextOp uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return file.FirstOp > 0 && file.LastOp+1 == nextOp && l.findSegment(file.FirstOp) == l.findSegment(nextOp)
}

// getArchiveLag returns LogStatus.ArchiveLag. The caller holds mutex.
func (l *Log) getArchiveLag() time.Duration {
	if l.archiver.stop == nil {
		return 0
	}
	if firstOp, _, _ := l.findUnarchivedRange(); firstOp == 0 {
		return 0
	}
	return time.Since(l.archiver.completePassTime)
}
