package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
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
	// ranges are the ops that this replica has archived or that were pruned. hasRanges is set by the first listing.
	ranges    []OpRange
	hasRanges bool
	// openCount counts the successful calls of openArchive.
	openCount uint64
	// finalPrepares are committed, and follow the committed ops of the log.
	finalPrepares []*wire.Prepare
	// completePassTime is the start of the last pass that archived all ops that were committed then.
	completePassTime time.Time
	isAbandoned      bool
	passCount        uint64
	// mountPoint is that of the archive's volume, or "". mountRoot is its vfs.FindMountRoot.
	mountPoint, mountRoot string
	// storedMarker and storedEndOp are those in the file archiveVolumeFileName.
	storedMarker EndMarker
	storedEndOp  uint64
	// gapFirstOp and gapLastOp enclose the ops that were recycled without being archived, or are 0.
	gapFirstOp, gapLastOp uint64

	// historyID names the files. It is zero until the directory has joined a history.
	historyID wire.HistoryID
	// directoryID changes if a volume is mounted over the archive, which hides the files so far.
	directoryID [2]uint64
	// expectedFirstOp is the first op of the directory that this one has replaced, or 0.
	expectedFirstOp uint64
	// storedMountPoint and storedMountRoot are those in the file archiveVolumeFileName.
	storedMountPoint, storedMountRoot string
	// nonce distinguishes the temporary files of this Log. It is constant.
	nonce uint64
	// markedEnd is the content of this replica's EndMarker.
	markedEnd   ArchiveEnd
	isContinued atomic.Bool
	stopHeadOp  atomic.Uint64
	// writtenEndOp is below markedEnd.LastOp if the archive forbids replacing the marker.
	writtenEndOp uint64
	// isAheadOfLog says that this replica's files have ops after archivedOp, which the log has yet to commit.
	isAheadOfLog bool
	// isListed reports that archivedOp was derived from the archive after the last failure.
	isListed bool
	// shortFile is the last file if it is below minArchiveFileSize, and otherwise zero.
	shortFile ArchiveFile
	// refusesDeletion is set after a failure to delete a replaced file. No file is replaced from then on.
	refusesDeletion bool

	// The channels are nil unless a goroutine runs the passes.
	stop, done chan struct{}
}

func (a *archiver) recordGap(recycled *segment) {
	a.gapFirstOp, a.gapLastOp = cmp.Or(a.gapFirstOp, max(recycled.firstOp, a.archivedOp+1)), recycled.lastOp
}

func (a *archiver) describeGap() string {
	if a.gapFirstOp == 0 {
		return ""
	}
	return fmt.Sprintf("ops %d to %d", a.gapFirstOp, a.gapLastOp)
}

func (l *Log) startArchiver() {
	l.archiver.nonce = drawSecret()
	if l.options.Archive == nil || !l.options.UseGoroutines {
		return
	}
	a := &l.archiver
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
			select {
			case <-ticker.C:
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
		a.isListed, a.shortFile = false, ArchiveFile{}
	}
}

func (l *Log) writeUnarchivedRanges(isPartialAllowed bool) error {
	a := &l.archiver
	historyID, directoryID := l.getHistoryID(), vfs.GetDirectoryID(l.options.Archive)
	if historyID != a.historyID {
		a.expectedFirstOp = 0
	} else if directoryID != a.directoryID && len(a.ranges) > 0 {
		a.expectedFirstOp = a.ranges[0].FirstOp
	}
	if historyID != a.historyID || directoryID != a.directoryID {
		a.historyID, a.directoryID, a.isListed, a.shortFile = historyID, directoryID, false, ArchiveFile{}
	}
	if historyID.IsZero() {
		return nil
	}
	if !a.isListed {
		if err := l.openArchive(); err != nil {
			return fmt.Errorf("open archive directory %s: %w", l.options.Archive, err)
		}
	}
	l.storeArchiveVolume()
	if err := l.refreshArchivedRanges(); err != nil {
		return err
	}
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

// openArchive precedes the first write to the archive, and the first after a failure.
func (l *Log) openArchive() error {
	a := &l.archiver
	if err := l.CheckArchiveVolume(); err != nil {
		return err
	}
	if err := l.findArchivedOp(); err != nil {
		return err
	}
	a.directoryID = cmp.Or(a.directoryID, vfs.GetDirectoryID(l.options.Archive)) // The directory may be new.
	mountPoint := vfs.FindMountPoint(l.options.Archive)
	mountRoot := l.findMountRoot(mountPoint)
	l.mutex.Lock()
	a.mountPoint, a.mountRoot = mountPoint, mountRoot
	l.mutex.Unlock()
	if a.passCount == 0 {
		l.removeForeignPartialFiles()
	}
	if err := l.loadEndMarker(); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	a.isListed, a.openCount = true, a.openCount+1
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
		// replaced is still valid if it cannot be deleted.
		removeErr := l.options.Archive.Remove(replaced.GetName())
		a.refusesDeletion = removeErr != nil && !errors.Is(removeErr, fs.ErrNotExist)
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
