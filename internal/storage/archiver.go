package storage

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

const (
	// archiveInterval is the time between two periodic passes of an uploader.
	archiveInterval = 500 * time.Millisecond
	// maxArchiveLag is the lag from which an archive counts as stalled.
	maxArchiveLag = 10 * time.Second
)

// archiver is the state that the uploaders of Options.Archives share. Log.mutex guards it.
type archiver struct {
	// uploaders and recent are constant.
	uploaders []*uploader
	recent    *recentPrepares
	// archivedOp is the lowest uploader.archivedOp, and passCount the highest uploader.passCount.
	archivedOp, passCount uint64
	logRate               logRateMeter
	// unsignaledBytes counts the log's writes since they last woke the uploaders.
	unsignaledBytes int
	// openCount counts the successful calls of uploader.openStore.
	openCount uint64
	// isListingDue says that the recycling of the oldest segment waits only for a new listing.
	isListingDue bool
	// listingDueTime is the start of that wait, or the last recycling during it.
	listingDueTime time.Time
	// confirmedOp is the last result of Log.ConfirmCommit.
	confirmedOp uint64
	// confirmationCount is the number of calls of ConfirmCommit.
	confirmationCount uint64
	// finalPrepares are committed, and follow the committed ops of the log.
	finalPrepares []*wire.Prepare
	isAbandoned   bool
	// The channels are nil unless goroutines run the passes.
	stop, done chan struct{}
}

func (l *Log) createUploaders() {
	l.archiver.recent = &recentPrepares{}
	for _, store := range l.options.Archives {
		l.archiver.uploaders = append(l.archiver.uploaders, &uploader{
			log: l, store: store, wake: make(chan struct{}, 1),
		})
	}
}

// startArchiver gives each store a goroutine, so that a stalled one delays neither the log nor another store.
func (l *Log) startArchiver() {
	a := &l.archiver
	if len(a.uploaders) == 0 || !l.options.UseGoroutines {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	a.stop, a.done = make(chan struct{}), make(chan struct{})
	var goroutines sync.WaitGroup
	for _, u := range a.uploaders {
		u.sampleCommit()
		goroutines.Go(u.runPasses)
	}
	go func() {
		goroutines.Wait()
		close(a.done)
	}()
}

// FlushArchive runs a periodic pass of each uploader. It replaces their timers without Options.UseGoroutines, and does
// nothing with it. GetStatus reports a failure.
func (l *Log) FlushArchive() {
	if !l.options.UseGoroutines {
		l.runUploaders(passPeriodic)
	}
}

func (l *Log) runUploaders(kind passKind) {
	for _, u := range l.archiver.uploaders {
		u.runPass(kind)
	}
}

func (l *Log) wakeUploaders() {
	for _, u := range l.archiver.uploaders {
		u.requestPass()
	}
}

func (u *uploader) requestPass() {
	select {
	case u.wake <- struct{}{}:
	default:
	}
}

// countAppendedBytes wakes the uploaders once per full object. The caller holds mutex.
func (l *Log) countAppendedBytes(byteCount int) {
	a := &l.archiver
	a.logRate.appendedBytes += int64(byteCount)
	if a.unsignaledBytes += byteCount; a.unsignaledBytes >= l.getArchiveFileSize() {
		a.unsignaledBytes = 0
		l.wakeUploaders()
	}
}

// HasArchive reports whether Options.Archives has a store.
func (l *Log) HasArchive() bool { return len(l.options.Archives) > 0 }

// GetArchiveOpenCount returns a number that changes when a store may be another one. It does not block.
func (l *Log) GetArchiveOpenCount() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.archiver.openCount
}

// IsArchiveContiguous reports whether each store has every required op that precedes the log. It does not block.
func (l *Log) IsArchiveContiguous() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return !slices.ContainsFunc(l.archiver.uploaders, func(u *uploader) bool {
		return u.archivedOp+1 < l.findOldestOp() || len(u.findGaps()) > 0
	})
}

// getArchiveError returns the failure of one store, or else errAwaitingCatalog or nil. The caller holds mutex.
func (l *Log) getArchiveError() (err error) {
	for _, u := range l.archiver.uploaders {
		if u.lastError != nil && (err == nil || errors.Is(err, errAwaitingCatalog)) {
			err = u.lastError
		}
	}
	return err
}

// getArchiveLag returns LogStatus.ArchiveLag. The caller holds mutex.
func (l *Log) getArchiveLag() (lag time.Duration) {
	for _, u := range l.archiver.uploaders {
		lag = max(lag, u.getLag())
	}
	return lag
}

// getLag requires Log.mutex.
func (u *uploader) getLag() time.Duration {
	if len(u.commitSamples) == 0 || u.log.findCommittedRange(u.archivedOp+1).FirstOp == 0 {
		return 0
	}
	return time.Since(u.commitSamples[0].time)
}

// countFailingStores returns how many stores have an error or are stalled. The caller holds mutex.
func (l *Log) countFailingStores() (count int) {
	for _, u := range l.archiver.uploaders {
		if u.lastError != nil || u.getLag() > maxArchiveLag {
			count++
		}
	}
	return count
}

// findCommittedRange returns the committed ops from minOp on of the first segment that has any, or zero. The caller
// holds mutex.
func (l *Log) findCommittedRange(minOp uint64) catalog.OpRange {
	for _, segment := range l.segments {
		ops := catalog.OpRange{FirstOp: max(segment.firstOp, minOp), LastOp: min(segment.lastOp, l.committedOp)}
		if ops.FirstOp <= ops.LastOp {
			return ops
		}
	}
	return catalog.OpRange{}
}
