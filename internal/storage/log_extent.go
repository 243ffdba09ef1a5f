package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	extentFileName = "segment-range"
	// addedExtentFieldsSize is the size of the fields of logExtent from NewestSize on.
	addedExtentFieldsSize = 24
	// A segment switch waits up to descriptorTimeout for a free file descriptor.
	descriptorTimeout    = 10 * time.Second
	descriptorRetryDelay = 10 * time.Millisecond
)

// logExtent names the segments that the directory must hold. The log cannot prove that by itself:
// without its first or last segment it is a valid shorter log.
type logExtent struct {
	OldestSequence, NewestSequence uint64
	// ClosedHeadOp is the head if the log was closed in the newest segment, and otherwise 0.
	ClosedHeadOp uint64
	// NewestSize is the minimum file size of the newest segment. It is 0 in a closed log and before this field existed.
	NewestSize int64
	// BaseOp is that of the oldest retained checkpoint that the log continues, or 0 without Options.KeepsUnarchivedOps.
	BaseOp uint64
	// ArchivedOp is Log.recycledArchivedOp.
	ArchivedOp uint64
}

// parseExtent returns the zero logExtent and false if file has no value.
func parseExtent(file *mirroredFile) (extent logExtent, isRecorded bool) {
	// Earlier versions have written fewer fields.
	_, err := parseStruct(slices.Concat(file.value, make([]byte, addedExtentFieldsSize)), &extent)
	return extent, err == nil
}

// isNewestShortened reports whether the newest file of scan is smaller than it has been.
func (e logExtent) isNewestShortened(scan *logScan) bool {
	count := len(scan.segments)
	return count > 0 && scan.lastSequence == e.NewestSequence && scan.segments[count-1].size < e.NewestSize
}

// loadExtent also sets segment.followsLostSegment.
func (l *Log) loadExtent() error {
	file, err := readMirroredFile(l.fileSystem, extentFileName, kindExtent)
	if err != nil {
		return err
	}
	file.clusterID, l.maintenance.extentFile = l.identity.ClusterID, file
	extent, isRecorded := parseExtent(file)
	l.recycledArchivedOp = min(extent.ArchivedOp, l.head.Op)
	for index, segment := range l.segments {
		// Only release 0.1 has recycled segments without recording an extent.
		lacksPrevious := isRecorded || !segment.hasMinFormatVersion
		if index > 0 {
			previous := l.segments[index-1]
			lacksPrevious = previous.sequence != segment.previousSequence && previous.lastOp < segment.truncateOp
		}
		segment.followsLostSegment = lacksPrevious && segment.previousSequence >= max(extent.OldestSequence, 1)
	}
	return nil
}

// recordExtent stores the logExtent if it has changed. It is part of each segment switch, and runs before retired
// segments are erased.
func (l *Log) recordExtent(isClosed bool) error {
	m := &l.maintenance
	m.extentMutex.Lock()
	defer m.extentMutex.Unlock()
	l.mutex.Lock()
	newest := l.segments[len(l.segments)-1]
	extent := logExtent{
		OldestSequence: l.segments[0].sequence, NewestSequence: newest.sequence, NewestSize: newest.size,
		ArchivedOp: l.recycledArchivedOp,
	}
	if oldest := l.segments[0]; oldest.followsLostSegment {
		extent.OldestSequence = oldest.previousSequence // The next start must detect the loss too.
	} else if oldest.isLaterPart() { // The recycled parts are no loss.
		extent.OldestSequence++
	}
	if l.options.KeepsUnarchivedOps && l.findOldestOp() > 1 {
		if base := l.checkpoints.FindOldest(l.findOldestOp() - 1); slices.Contains(l.checkpoints.GetRetained(), base) {
			extent.BaseOp = base.Head.Op
		}
	}
	if isClosed {
		extent.ClosedHeadOp, extent.NewestSize = l.head.Op, 0
	}
	l.mutex.Unlock()
	if extent == m.recordedExtent {
		return nil
	}
	m.extentFile.failure = nil // Each attempt rewrites whole copies, so it does not depend on a failed one.
	if err := m.extentFile.write(appendStruct(nil, extent)); err != nil {
		return fmt.Errorf("write %s: %w", extentFileName, err)
	}
	m.recordedExtent = extent
	return nil
}

// recordExtentWithRetry repeats recordExtent while no file descriptor is free, which is no failure of the disk.
func (l *Log) recordExtentWithRetry() error {
	for delay := time.Duration(0); ; delay += descriptorRetryDelay {
		err := l.recordExtent(false)
		if delay >= descriptorTimeout || !errors.Is(err, syscall.EMFILE) && !errors.Is(err, syscall.ENFILE) {
			return err
		}
		time.Sleep(descriptorRetryDelay)
	}
}

// verifyExtent reports deleted and shortened segment files.
func (v *Verification) verifyExtent(fileSystem vfs.FileSystem, scan *logScan, hasExtent bool) error {
	file, err := readMirroredFile(fileSystem, extentFileName, kindExtent)
	if err != nil {
		return err
	}
	extent, isRecorded := parseExtent(file)
	if !isRecorded && (file.hasValue || file.isLost) {
		v.addProblem("both copies of %s are unreadable", extentFileName)
	} else if !isRecorded && hasExtent {
		v.addProblem("both copies of %s are missing or unreadable", extentFileName)
	}
	if len(scan.segments) == 0 {
		if v.Metadata.WasVerified || file.hasValue {
			v.addProblem("every log file is missing")
		}
		return nil
	}
	if name := getRetainedFileName(extent.BaseOp); extent.BaseOp > 0 {
		if _, err := vfs.GetFileSize(fileSystem, name); errors.Is(err, fs.ErrNotExist) {
			v.addProblem("%s is missing", name)
		}
	}
	oldest := scan.segments[0]
	if file.hasValue && oldest.previousSequence >= extent.OldestSequence {
		v.addProblem("the log file before %s is missing", getSegmentName(oldest.fileNumber))
	}
	for index, segment := range scan.segments[1:] {
		if previous := scan.segments[index]; segment.previousSequence != previous.sequence &&
			segment.sequence != previous.sequence {
			v.addProblem("the log file before %s is missing", getSegmentName(segment.fileNumber))
		}
	}
	switch {
	case scan.lastSequence < extent.NewestSequence:
		v.addProblem("the newest log file is missing; the remaining ones end at op %d", scan.head.Op)
	case scan.lastSequence == extent.NewestSequence && scan.head.Op < extent.ClosedHeadOp:
		v.addProblem("the log ends at op %d, but was closed at op %d", scan.head.Op, extent.ClosedHeadOp)
	case extent.isNewestShortened(scan):
		v.addProblem("the newest log file is shorter than %d bytes; the log ends at op %d",
			extent.NewestSize, scan.head.Op)
	}
	return nil
}
