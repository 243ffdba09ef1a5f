package storage

import (
	"fmt"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const extentFileName = "segment-range"

// logExtent names the segments that the directory must hold. The log cannot prove that by itself:
// without its first or last segment it is a valid shorter log.
type logExtent struct {
	OldestSequence, NewestSequence uint64
	// ClosedHeadOp is the head if the log was closed in the newest segment, and otherwise 0.
	ClosedHeadOp uint64
}

// loadExtent also sets segment.followsLostSegment.
func (l *Log) loadExtent() error {
	file, err := readMirroredFile(l.fileSystem, extentFileName, kindExtent)
	if err != nil {
		return err
	}
	file.clusterID, l.maintenance.extentFile = l.identity.ClusterID, file
	var extent logExtent
	_, parseErr := parseStruct(file.value, &extent)
	for index, segment := range l.segments {
		lacksPrevious := parseErr == nil
		if index > 0 {
			previous := l.segments[index-1]
			lacksPrevious = previous.sequence != segment.previousSequence && previous.lastOp < segment.truncateOp
		}
		segment.followsLostSegment = lacksPrevious && segment.previousSequence >= max(extent.OldestSequence, 1)
	}
	return nil
}

// recordExtent stores the logExtent if it has changed. It runs in the background after each segment switch, and before
// retired segments are erased.
func (l *Log) recordExtent(isClosed bool) error {
	m := &l.maintenance
	l.mutex.Lock()
	extent := logExtent{OldestSequence: l.segments[0].sequence, NewestSequence: l.segments[len(l.segments)-1].sequence}
	if oldest := l.segments[0]; oldest.followsLostSegment {
		extent.OldestSequence = oldest.previousSequence // The next start must detect the loss too.
	}
	if isClosed {
		extent.ClosedHeadOp = l.head.Op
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

// verifyExtent reports deleted and shortened segment files.
func (v *Verification) verifyExtent(fileSystem vfs.FileSystem, scan *logScan) error {
	file, err := readMirroredFile(fileSystem, extentFileName, kindExtent)
	if err != nil {
		return err
	}
	var extent logExtent
	if file.hasValue {
		if _, err := parseStruct(file.value, &extent); err != nil {
			return fmt.Errorf("%s: %w", extentFileName, err)
		}
	} else if file.isLost {
		v.addProblem("both copies of %s are unreadable", extentFileName)
	}
	if len(scan.segments) == 0 {
		if v.Metadata.WasVerified || file.hasValue {
			v.addProblem("every log file is missing")
		}
		return nil
	}
	oldest := scan.segments[0]
	if file.hasValue && oldest.previousSequence >= extent.OldestSequence {
		v.addProblem("the log file before %s is missing", getSegmentName(oldest.fileNumber))
	}
	for index, segment := range scan.segments[1:] {
		if segment.previousSequence != scan.segments[index].sequence {
			v.addProblem("the log file before %s is missing", getSegmentName(segment.fileNumber))
		}
	}
	switch {
	case scan.lastSequence < extent.NewestSequence:
		v.addProblem("the newest log file is missing; the remaining ones end at op %d", scan.head.Op)
	case scan.lastSequence == extent.NewestSequence && scan.head.Op < extent.ClosedHeadOp:
		v.addProblem("the log ends at op %d, but was closed at op %d", scan.head.Op, extent.ClosedHeadOp)
	}
	return nil
}
