package storage

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// deletedFileCheckInterval is how soon the maintenance notices a deleted segment file.
const deletedFileCheckInterval = 2 * time.Second

// lostSegment names the predecessor of a segment, if no file holds it. The zero value names none. The sequence lets
// a refill, or the file itself, join the log later.
type lostSegment struct {
	sequence uint64
	// truncateOp voids the ops of the earlier segments that the lost one may have replaced.
	truncateOp uint64
}

// restartAtCheckpoint starts a segment after the head of the latest checkpoint, which the log lacks.
func (l *Log) restartAtCheckpoint(head wire.Position) error {
	truncateOp := l.getResetTruncateOp(head.Op)
	if sequence := l.findLostHeadSequence(l.checkpoints.GetLatest()); sequence > 0 {
		return l.startSegmentAfterLoss(head, head.Op, lostSegment{sequence, truncateOp}, nil)
	}
	return l.writeMarkerSegment(head, truncateOp)
}

// findLostHeadSequence returns the sequence of the segment that held the head of checkpoint if its file is missing,
// although neither the retention nor a later segment has retired it. Otherwise it returns 0.
func (l *Log) findLostHeadSequence(checkpoint *Manifest) uint64 {
	extent, _ := parseExtent(l.maintenance.extentFile)
	if checkpoint == nil || checkpoint.segmentSequence < max(extent.OldestSequence, 1) {
		return 0
	}
	sequence := checkpoint.segmentSequence
	if slices.ContainsFunc(l.segments, func(s *segment) bool {
		return s.sequence == sequence || s.sequence > sequence && s.truncateOp < checkpoint.Head.Op
	}) {
		return 0
	}
	l.lastSequence = max(l.lastSequence, sequence, extent.NewestSequence)
	return sequence
}

// findInheritedLoss returns the lost predecessor of the segment that a new one with truncateOp replaces.
func (l *Log) findInheritedLoss(truncateOp uint64) lostSegment {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index := countSurvivors(l.segments, truncateOp); index < len(l.segments) {
		if replaced := l.segments[index]; replaced.followsLostSegment && replaced.truncateOp == truncateOp {
			return lostSegment{replaced.previousSequence, replaced.previousTruncateOp}
		}
	}
	return lostSegment{}
}

// GetOldestRefillableOp returns a lower bound of GetOldestOp after the refill of all lost files. It does not block.
func (l *Log) GetOldestRefillableOp() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case !l.isLastGapALoss() && !l.isResetGapRefillable():
		return l.findOldestOp()
	case l.segments[0].followsLostSegment || l.segments[0] == l.oldestReadable:
		return 1
	}
	return l.segments[0].firstOp
}

// detectDeletedFiles requests the repair of each older segment whose file is missing, and fails while the file of the
// checkpoints is. It belongs to the maintenance, which alone deletes segment files.
func (l *Log) detectDeletedFiles() error {
	m := &l.maintenance
	if !l.options.UseGoroutines || time.Since(m.deletedFileCheckTime) < deletedFileCheckInterval {
		return m.deletedFileError
	}
	m.deletedFileCheckTime = time.Now()
	l.mutex.Lock()
	segments := slices.Clone(l.segments[:len(l.segments)-1])
	l.mutex.Unlock()
	names, err := l.fileSystem.List()
	if err != nil {
		return err
	}
	slices.Sort(names)
	var partialNames []string
	for _, segment := range segments {
		if _, exists := slices.BinarySearch(names, getSegmentName(segment.fileNumber)); !exists {
			l.mutex.Lock()
			segment.recordDeletion()
			l.mutex.Unlock()
			partialNames = append(partialNames, getPartialCopyName(segment.fileNumber))
		}
	}
	removalErr := l.removePartialCopies(names, partialNames)
	// An exit would discard the open file, which may be the only copy of the state.
	if m.deletedFileError = nil; !slices.Contains(names, chunkFileName) {
		m.deletedFileError = fmt.Errorf("%s is deleted, so the next start finds no checkpoint; take a backup, and "+
			"then restart this replica while the others run", chunkFileName)
	}
	return errors.Join(m.deletedFileError, removalErr)
}
