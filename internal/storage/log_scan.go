package storage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// logScan reconstructs the log from the segment files. It only reads.
type logScan struct {
	fileSystem vfs.FileSystem
	// secret is 0 if neither the metadata nor a segment supplied it.
	secret uint64
	// buffer is reused by readNewestSegment.
	buffer []byte

	segments []*segment
	// unusedFileNumbers are the files that hold nothing of the log.
	unusedFileNumbers []uint32
	lastFileNumber    uint32
	lastSequence      uint64
	// hasInvalidStart holds the file numbers of segments without an intact first record.
	hasInvalidStart map[uint32]bool
	// unreadableName is the file, if any, with a bad first block and no record. It may have been any segment.
	unreadableName string

	// The remaining fields are the result of followChain.
	headers []wire.PrepareHeader
	head    wire.Position
	// isConnected reports that the log is known to contain the checkpoint's head.
	isConnected bool
	isDamaged   bool
	// hasCloseMarker reports that no op, and no segment of release 0.1, follows the last marker of Log.close.
	hasCloseMarker bool
	// highest is the highest position of any record after the checkpoint.
	highest     wire.Position
	committedOp uint64
}

// listSegments orders the segment files by their first record. It reads the
// whole of a file only if that record is missing or may be stale.
func listSegments(fileSystem vfs.FileSystem, clusterID wire.ClusterID, secret uint64) (*logScan, error) {
	names, err := fileSystem.List()
	if err != nil {
		return nil, err
	}
	scan := &logScan{fileSystem: fileSystem, secret: secret, hasInvalidStart: map[uint32]bool{}}
	var found []*segment
	var unidentified []uint32
	for _, name := range names {
		fileNumber, ok := parseSegmentName(name)
		if !ok {
			continue
		}
		scan.lastFileNumber = max(scan.lastFileNumber, fileNumber)
		next, err := scan.readFirstRecord(fileNumber, clusterID)
		switch {
		case errors.Is(err, errBadFirstBlock) && scan.unreadableName == "":
			scan.unreadableName = name
		case err != nil:
			return nil, fmt.Errorf("%s: %w", name, err)
		case next == nil:
			unidentified = append(unidentified, fileNumber)
		default:
			found = append(found, next)
		}
	}
	for _, fileNumber := range unidentified {
		next, err := scan.readNewestSegment(fileNumber)
		switch {
		case err != nil:
			return nil, err
		case next.sequence == 0:
			scan.unusedFileNumbers = append(scan.unusedFileNumbers, fileNumber)
		default:
			scan.hasInvalidStart[fileNumber] = true
			found = append(found, next)
		}
	}
	if err := scan.correctStaleStarts(found); err != nil {
		return nil, err
	}

	slices.SortStableFunc(found, compareSegments)
	for _, next := range found {
		var redundant []*segment
		scan.segments, redundant = addSegment(scan.segments, next)
		scan.unusedFileNumbers = appendFileNumbers(scan.unusedFileNumbers, redundant)
		scan.lastSequence = next.sequence
	}
	scan.buffer = nil
	return scan, nil
}

// correctStaleStarts rereads each segment that no other names as its predecessor. After ErrNoSpace
// a file starts again with a new sequence. If the disk has lost that write, the first record is that
// of the failed one, and hides synced records and a sequence that must not be assigned twice.
func (s *logScan) correctStaleStarts(segments []*segment) error {
	isPredecessor := map[uint64]bool{}
	for _, segment := range segments {
		isPredecessor[segment.previousSequence] = true
	}
	for index, segment := range segments {
		if isPredecessor[segment.sequence] || s.hasInvalidStart[segment.fileNumber] {
			continue
		}
		actual, err := s.readNewestSegment(segment.fileNumber)
		if err != nil {
			return err
		}
		if actual.sequence > segment.sequence {
			segments[index], s.hasInvalidStart[segment.fileNumber] = actual, true
		}
	}
	return nil
}

// readNewestSegment returns the segment with the highest sequence among all
// records of a file. The sequence is 0 if there is no record.
func (s *logScan) readNewestSegment(fileNumber uint32) (_ *segment, err error) {
	if s.buffer, err = readSyncedSegmentFile(s.fileSystem, fileNumber, s.buffer); err != nil {
		return nil, err
	}
	var newest segmentDescriptor
	for record := range scanRecords(s.buffer, fileNumber, s.secret, 0) {
		if record.sequence > newest.sequence {
			newest = record.segmentDescriptor
		}
	}
	return newSegment(newest, int64(len(s.buffer))), nil
}

func appendFileNumbers(fileNumbers []uint32, segments []*segment) []uint32 {
	for _, segment := range segments {
		fileNumbers = append(fileNumbers, segment.fileNumber)
	}
	return fileNumbers
}

// readFirstRecord returns the segment that a file's first record describes, or nil.
func (s *logScan) readFirstRecord(fileNumber uint32, clusterID wire.ClusterID) (*segment, error) {
	file, err := s.fileSystem.Open(getSegmentName(fileNumber), false)
	if err != nil {
		return nil, err
	}
	defer vfs.CloseFile(file)
	buffer := vfs.AllocateBuffer(recordHeaderSize, s.fileSystem.GetBlockSize())
	byteCount, err := file.Read(buffer, 0)
	if errors.Is(err, syscall.EIO) {
		// Only another record can identify the file. Without one it must not count as unused, which erases it.
		newest, readErr := s.readNewestSegment(fileNumber)
		if readErr == nil && newest.sequence > 0 {
			return nil, nil
		}
		if s.secret != 0 && confirmBadFirstBlock(s.fileSystem, file, readErr == nil) {
			err = fmt.Errorf("%w: %w", errBadFirstBlock, err)
		}
	}
	if err != nil {
		return nil, err
	}
	record, ok := parseRecordHeader(buffer[:byteCount], fileNumber, 0)
	if !ok {
		return nil, nil
	}
	err = cmp.Or(checkFormatVersion(record.version, refillFormatVersion), checkClusterID(record.clusterID, clusterID))
	if err != nil {
		return nil, err
	}
	s.secret = cmp.Or(s.secret, record.secret)
	if record.secret != s.secret {
		return nil, fmt.Errorf("%w: it was copied from another data directory", ErrIncompatible)
	}
	size, err := file.GetSize()
	first := newSegment(record.segmentDescriptor, size)
	first.hasMinFormatVersion = record.version == minFormatVersion
	return first, err
}

// followChain reads the segments from the checkpoint on and follows the chain
// of parent checksums from checkpointHead as far as it is intact. headSequence is Manifest.segmentSequence.
func (s *logScan) followChain(checkpointHead wire.PrepareHeader, headSequence uint64, useGoroutines bool) error {
	if err := s.discardErasedSegments(checkpointHead.Op); err != nil {
		return err
	}
	firstIndex := len(s.segments)
	for firstIndex > 0 && s.segments[firstIndex-1].lastOp >= checkpointHead.Op {
		firstIndex--
	}
	segments := s.segments[firstIndex:]
	contents, err := readSegments(s.fileSystem, segments, useGoroutines)
	if err != nil {
		return err
	}

	s.head = checkpointHead.GetPosition()
	s.isConnected = checkpointHead.Op == 0
	var syncedOp uint64
	var isDiverged bool
	for segmentIndex, segment := range segments {
		content := contents[segmentIndex]
		segment.index, segment.isIndexed = content.index, true
		for recordIndex, record := range content.records {
			segment.usedSize = int64(record.offset) + recordHeaderSize + int64(record.prepareSize)
			syncedOp = max(syncedOp, min(record.syncedOp, segment.lastOp))
			s.hasCloseMarker = record.isMarker() &&
				(record.offset > 0 || s.hasCloseMarker && !segment.hasMinFormatVersion)
			if record.position.Op > segment.lastOp {
				continue
			}
			if record.position.Op > checkpointHead.Op && s.highest.IsBefore(record.position) {
				s.highest = record.position
			}
			header := content.headers[recordIndex]
			// A log that contradicts the checkpoint was replaced by a state transfer.
			switch {
			case record.position.Op == checkpointHead.Op:
				s.isConnected = record.position.Checksum == checkpointHead.Checksum
				isDiverged = !s.isConnected
			case header.Op == checkpointHead.Op+1:
				s.isConnected = header.Parent == checkpointHead.Checksum
				isDiverged = !s.isConnected
			}
			s.committedOp = max(s.committedOp, min(header.Commit, header.Op))
			if header.Op == s.head.Op+1 && header.Parent == s.head.Checksum {
				s.headers = append(s.headers, header)
				s.head = header.GetPosition()
			}
		}
	}
	// Without the records at and after checkpointHead, the manifest or a later Commit proves that the log has held it.
	// The log then keeps its earlier ops, and the peers repair the corrupt ones.
	if len(segments) > 0 && !isDiverged && segments[0].firstOp <= checkpointHead.Op {
		if segments[0].sequence == headSequence {
			s.isConnected, syncedOp = true, max(syncedOp, checkpointHead.Op)
		}
		s.isConnected = s.isConnected || s.committedOp >= checkpointHead.Op
		if op := contents[0].findMissingOp(segments[0].firstOp); s.isConnected && op <= checkpointHead.Op {
			segments[0].recordCorruption(op)
		}
	}
	s.isDamaged = syncedOp > s.head.Op && !isDiverged
	s.discardTornWrite(findIntactOp(segments, contents, syncedOp), checkpointHead)
	return nil
}

// discardErasedSegments removes the oldest segments whose first record the recycling has erased. A segment within
// the recorded logExtent was not retired, so its first record is damaged, and its other ops stay readable.
func (s *logScan) discardErasedSegments(checkpointOp uint64) error {
	file, err := readMirroredFile(s.fileSystem, extentFileName, kindExtent)
	if err != nil {
		return err
	}
	extent, isRecorded := parseExtent(file)
	for len(s.segments) > 0 && s.hasInvalidStart[s.segments[0].fileNumber] && s.segments[0].lastOp <= checkpointOp &&
		(!isRecorded || s.segments[0].sequence < extent.OldestSequence) {
		s.unusedFileNumbers = append(s.unusedFileNumbers, s.segments[0].fileNumber)
		s.segments = s.segments[1:]
	}
	return nil
}

// findIntactOp returns the op before the first one above syncedOp whose prepare is missing or torn.
func findIntactOp(segments []*segment, contents []segmentContent, syncedOp uint64) uint64 {
	intactOp := syncedOp
	for index, content := range contents {
		for _, header := range content.headers {
			if header.Op == intactOp+1 && header.Op <= segments[index].lastOp {
				intactOp++
			}
		}
	}
	return intactOp
}

// discardTornWrite ends the log at intactOp if the checkpoint is ahead of it. A checkpoint that frees space
// does not wait for the log, so it can cover ops of a torn write. The chain from checkpointHead skips those,
// and the log would offer them to the archive, the change feed and peers.
func (s *logScan) discardTornWrite(intactOp uint64, checkpointHead wire.PrepareHeader) {
	if intactOp < checkpointHead.Op {
		s.head, s.headers, s.isConnected = checkpointHead.GetPosition(), nil, false
		s.committedOp = min(s.committedOp, intactOp)
	}
}

// readSegments reads and verifies whole segments.
func readSegments(fileSystem vfs.FileSystem, segments []*segment, useGoroutines bool) ([]segmentContent, error) {
	contents := make([]segmentContent, len(segments))
	err := runTasks(len(segments), useGoroutines, func() func(int) error {
		var buffer []byte
		return func(index int) (err error) {
			descriptor := segments[index].segmentDescriptor
			if buffer, err = readSyncedSegmentFile(fileSystem, descriptor.fileNumber, buffer); err == nil {
				contents[index] = parseSegment(buffer, descriptor)
			}
			return err
		}
	})
	return contents, err
}
