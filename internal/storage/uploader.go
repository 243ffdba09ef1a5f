package storage

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
)

// passKind says what has started a pass of an uploader.
type passKind uint8

const (
	// passWoken uploads only full objects.
	passWoken passKind = iota
	// passPeriodic uploads every committed op. The uploader measures time in these passes.
	passPeriodic
	// passFinal does that also if another replica is responsible.
	passFinal
)

// repairWaitPassCount is the number of passes for which a corrupt, unarchived record keeps its segment from being
// recycled.
const repairWaitPassCount = 20

// uploader keeps one store complete. Of the replicas that share the store, one is active and the others follow its
// progress in the catalog. That choice only saves work: any replica may upload any committed op at any time.
type uploader struct {
	log   *Log
	store objectstore.Store
	wake  chan struct{}

	// A pass changes these fields under Log.mutex.
	// storeID identifies the store that the other fields describe, or is zero.
	storeID catalog.StoreID
	// historyID names the objects. It is zero until the replica has joined a history.
	historyID wire.HistoryID
	// ranges are the ops that the store has, or that were pruned. Any other op up to archivedOp is a gap.
	ranges     []catalog.OpRange
	archivedOp uint64
	// baseOps is the last storeScan.listedBaseOps.
	baseOps []uint64
	// loggableFile is the last uploaded object that has a request.
	loggableFile ArchiveFile
	isActive     bool
	lastError    error
	// commitSamples starts with the last one whose op is archived. It is empty without Options.UseGoroutines.
	commitSamples []commitSample

	// Only a pass uses these fields.
	passCount uint64
	// listedStoreID is the last storeID that was not zero, until the catalog has removed that store.
	listedStoreID catalog.StoreID
	// requiredConfirmationCount is the archiver.confirmationCount from which a contradicting store gets uploads, or 0.
	requiredConfirmationCount uint64
	storeListing
	recyclingListing
	takeover
	compaction
	// buffers hold the prepares of the uploads in progress.
	buffers [maxConcurrentUploadCount][]byte
	pacer   Pacer
	scans   sync.WaitGroup
}

// commitSample says that the ops after op were committed after time.
type commitSample struct {
	op   uint64
	time time.Time
}

// maxCommitSampleCount covers the lag of a working store.
const maxCommitSampleCount = 256

func (u *uploader) runPasses() {
	ticker := time.NewTicker(archiveInterval)
	defer ticker.Stop()
	defer u.scans.Wait()
	for kind := passPeriodic; ; {
		if u.runPass(kind); kind == passFinal {
			return
		}
		if kind == passPeriodic {
			u.readArchivedRecords()
		}
		wake := u.wake
		if u.lastError != nil && !errors.Is(u.lastError, errAwaitingCatalog) { // Each attempt lists the store.
			wake = nil
		}
		select {
		case <-ticker.C:
			kind = passPeriodic
		case <-wake:
			kind = passWoken
		case <-u.log.archiver.stop:
			kind = passFinal
		}
	}
}

func (u *uploader) runPass(kind passKind) {
	l := u.log
	l.mutex.Lock()
	if historyID := l.getHistoryID(); historyID != u.historyID {
		u.historyID, u.loggableFile, u.isListed = historyID, ArchiveFile{}, false
	}
	if kind == passPeriodic {
		u.passCount++
	} else if !l.options.UseGoroutines { // Such a log may have no periodic pass, so each segment counts as a second.
		u.passCount += uint64(time.Second / archiveInterval)
	}
	l.archiver.passCount = max(l.archiver.passCount, u.passCount)
	u.sampleCommit()
	targetOp := l.committedOp
	l.mutex.Unlock()
	if u.historyID.IsZero() {
		return
	}
	err := u.completeStore(kind, targetOp)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// After a failure the store may be another one, such as a remounted volume.
	u.lastError, u.isListed = err, u.isListed && err == nil
}

func (u *uploader) completeStore(kind passKind, targetOp uint64) error {
	if err := u.openStore(); err != nil {
		return fmt.Errorf("open archive %s: %w", u.store, err)
	}
	if err := u.updateListedFiles(); err != nil {
		return err
	}
	if kind == passWoken && u.lastError != nil { // Only an upload shows that the store works again.
		kind = passPeriodic
	}
	for {
		if err := u.followCatalog(); err != nil {
			return fmt.Errorf("list %s: %w", u.store, err)
		}
		if u.archivedOp >= targetOp || !u.isActive && !u.mustUploadAsStandby(kind) {
			break
		}
		previousOp := u.archivedOp
		if err := u.uploadNextFiles(kind == passWoken); err != nil {
			return fmt.Errorf("archive ops %d to %d in %s: %w", u.archivedOp+1, targetOp, u.store, err)
		}
		if u.archivedOp == previousOp {
			break
		}
		if u.log.options.UseGoroutines && u.log.isListingDue() { // The recycling must not wait for a whole backlog.
			if err := u.updateListedFiles(); err != nil {
				return err
			}
		}
	}
	err := errors.Join(u.uploadFinalPrepares(), u.fillGaps())
	if err == nil && kind == passFinal {
		return u.fillFinalGaps()
	} else if err == nil && kind == passPeriodic {
		u.compactFiles()
	}
	return err
}

func (u *uploader) updateListedFiles() error {
	if err := u.refreshListing(); err != nil {
		return fmt.Errorf("list %s: %w", u.store, err)
	}
	return u.resolveContradiction()
}

// sampleCommit requires Log.mutex.
func (u *uploader) sampleCommit() {
	if !u.log.options.UseGoroutines {
		return
	}
	if len(u.commitSamples) < maxCommitSampleCount {
		u.commitSamples = append(u.commitSamples, commitSample{u.log.committedOp, time.Now()})
	}
	u.dropArchivedSamples()
}

func (u *uploader) dropArchivedSamples() {
	for len(u.commitSamples) > 1 && u.commitSamples[1].op <= u.archivedOp {
		u.commitSamples = u.commitSamples[1:]
	}
}

// addObject records that the store has ops, the last of them in the object with name.
func (u *uploader) addObject(name string, ops catalog.OpRange) {
	if ops.LastOp >= u.archivedOp {
		u.newestObjectName = name
	}
	if u.scanResult != nil {
		u.addedRanges = catalog.MergeOpRanges(append(u.addedRanges, ops))
	}
	u.setRanges(append(slices.Clone(u.ranges), ops), max(u.archivedOp, ops.LastOp))
}

func (u *uploader) setRanges(ranges []catalog.OpRange, archivedOp uint64) {
	l, merged := u.log, catalog.MergeOpRanges(ranges)
	l.mutex.Lock()
	u.ranges, u.archivedOp, l.archiver.archivedOp = merged, archivedOp, archivedOp
	for _, other := range l.archiver.uploaders {
		l.archiver.archivedOp = min(l.archiver.archivedOp, other.archivedOp)
	}
	u.dropArchivedSamples()
	l.updateCoveredOp()
	l.mutex.Unlock()
	l.wakeMaintenance()
}

// skipCorruptRecord continues after op, because no peer may have it any more, and leaves it to fillGaps.
func (u *uploader) skipCorruptRecord(op uint64) {
	l := u.log
	l.mutex.Lock()
	if segment := l.findSegment(op); segment != nil && segment.repairEndPassCount == 0 {
		segment.repairEndPassCount = l.archiver.passCount + repairWaitPassCount
	}
	l.mutex.Unlock()
	u.setRanges(slices.Clone(u.ranges), max(u.archivedOp, op))
}

// fillGaps uploads the skipped or deleted ops that the log has intact. Its failed reads request their repair, also
// after a restart.
func (u *uploader) fillGaps() error {
	for _, gap := range u.findFillableGaps() {
		prepares, _, err := u.readFileContent(gap, 0)
		switch {
		case errors.Is(err, ErrCorrupt):
			u.skipCorruptRecord(gap.FirstOp)
		case errors.Is(err, ErrNotRetained):
		case err != nil:
			return err
		default:
			if err := u.uploadFiles(prepares); err != nil {
				return err
			}
		}
	}
	return nil
}

// findFillableGaps returns the part of findGaps that the log has, by segment.
func (u *uploader) findFillableGaps() (gaps []catalog.OpRange) {
	u.log.mutex.Lock()
	defer u.log.mutex.Unlock()
	for _, missing := range u.findGaps() {
		for _, segment := range u.log.segments {
			firstOp, lastOp := max(missing.FirstOp, segment.firstOp), min(missing.LastOp, segment.lastOp)
			if firstOp <= lastOp {
				gaps = append(gaps, catalog.OpRange{FirstOp: firstOp, LastOp: lastOp})
			}
		}
	}
	return gaps
}

// findGaps returns the required ops up to archivedOp that the store lacks, and those that their replay needs. The
// caller holds Log.mutex.
func (u *uploader) findGaps() []catalog.OpRange {
	required := *u.log.view.catalog
	required.FirstOp = u.findReplayStart(required.GetFirstOp())
	return required.FindMissingRanges(u.ranges, min(u.archivedOp, u.log.committedOp))
}

// findReplayStart returns the op after the last state before op that the store has, or from which the log continues.
// Without one it returns op. The caller holds Log.mutex.
func (u *uploader) findReplayStart(op uint64) uint64 {
	l, baseOps := u.log, append([]uint64{0}, u.baseOps...)
	for _, base := range append(l.checkpoints.GetRetained(), l.checkpoints.GetLatest()) {
		if base != nil {
			baseOps = append(baseOps, base.Head.Op)
		}
	}
	isUnusable := func(baseOp uint64) bool { return baseOp >= op || baseOp+1 < l.findOldestOp() }
	if baseOps = slices.DeleteFunc(baseOps, isUnusable); len(baseOps) == 0 {
		return op
	}
	return slices.Max(baseOps) + 1
}

// awaitsGapFill reports whether fillGaps has yet to upload ops of s. A corrupt record may never be repaired, so
// repairEndPassCount bounds the wait of its segment instead. The caller holds mutex.
func (l *Log) awaitsGapFill(s *segment) bool {
	return s.repairEndPassCount == 0 && slices.ContainsFunc(l.archiver.uploaders, func(u *uploader) bool {
		return slices.ContainsFunc(u.findGaps(), func(gap catalog.OpRange) bool {
			return max(gap.FirstOp, s.firstOp) <= min(gap.LastOp, s.lastOp)
		})
	})
}
