package storage

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const segmentNamePrefix = "log-"

// segment is one file of the log.
type segment struct {
	segmentDescriptor
	// lastOp is the last op that no later segment voids. It is below firstOp in
	// a segment without ops, and math.MaxUint64 in the newest segment.
	lastOp uint64
	// size is the file size that counts against the retention.
	size int64
	// usedSize is the end of the last record, or 0 while that is unknown or may change.
	usedSize int64
	// index holds one entry per op from firstOp on. It is built on first use for
	// segments that Open did not scan.
	index     []indexEntry
	isIndexed bool
	// indexExpiry is the value of Log.indexLoadCount from which the index of an old segment may be dropped.
	indexExpiry uint64
	// followsLostSegment reports that the ops before firstOp are missing, although no retention has recycled them.
	followsLostSegment bool
	// hasMinFormatVersion reports that release 0.1 has written the first record.
	hasMinFormatVersion bool
	// corruptOp is where the next repair starts, or 0.
	corruptOp uint64
	// deletedRepairOp is the first op that the partial copy of a deleted file lacks, or 0 if no deletion is known.
	deletedRepairOp uint64
	// repairEndPassCount is the archiver.passCount at which the archive stops waiting for a repair, or 0.
	repairEndPassCount uint64
}

// indexEntry locates one record. A size of 0 means that its header is unreadable.
type indexEntry struct {
	offset, size uint32
	view         uint64
}

func getSegmentName(fileNumber uint32) string {
	return fmt.Sprintf("%s%06d", segmentNamePrefix, fileNumber)
}

func parseSegmentName(name string) (uint32, bool) {
	fileNumber, err := strconv.ParseUint(strings.TrimPrefix(name, segmentNamePrefix), 10, 32)
	return uint32(fileNumber), err == nil && name == getSegmentName(uint32(fileNumber))
}

func newSegment(descriptor segmentDescriptor, size int64) *segment {
	return &segment{segmentDescriptor: descriptor, lastOp: math.MaxUint64, size: size}
}

// followsReset reports whether the ops between truncateOp and firstOp were skipped.
func (d *segmentDescriptor) followsReset() bool { return d.truncateOp+1 < d.firstOp }

// isLaterPart reports whether a refill has given this segment and its predecessor one sequence.
func (d *segmentDescriptor) isLaterPart() bool { return d.previousSequence == d.sequence }

// compareSegments is the order of the log. Only a refill gives several segments one sequence.
func compareSegments(a, b *segment) int {
	getPartOp := func(s *segment) uint64 {
		if s.isLaterPart() || s.followsReset() {
			return s.firstOp
		}
		return 0
	}
	// A lost file that is put back precedes its refill, which voids it.
	return cmp.Or(cmp.Compare(a.sequence, b.sequence), cmp.Compare(getPartOp(a), getPartOp(b)),
		cmp.Compare(b.truncateOp, a.truncateOp), cmp.Compare(a.fileNumber, b.fileNumber))
}

// countSurvivors returns how many of segments still matter after a truncation at truncateOp.
func countSurvivors(segments []*segment, truncateOp uint64) int {
	count := len(segments)
	for count > 0 && segments[count-1].truncateOp >= truncateOp {
		count--
	}
	return count
}

// addSegment appends next to segments and applies its truncateOp. It also
// returns the segments that next makes redundant.
func addSegment(segments []*segment, next *segment) (live, redundant []*segment) {
	truncateOp := next.truncateOp
	liveCount := countSurvivors(segments, truncateOp)
	switch last := len(segments) - 1; {
	case last >= 0 && next.followsReset() && segments[last].sequence == next.sequence: // A refill has closed its gap.
		truncateOp, liveCount = next.firstOp-1, len(segments)
	case next.previousSequence == 0:
		// All earlier segments were retired. One whose erasure was lost may hold replaced ops.
		liveCount = 0
	case liveCount > 0 && segments[liveCount-1].sequence < next.previousSequence:
		truncateOp = min(truncateOp, next.previousTruncateOp)
		liveCount = countSurvivors(segments, truncateOp)
	}
	redundant = append(redundant, segments[liveCount:]...)
	// Only the refill of a Reset's gap puts ops after the truncateOp of a survivor into the segments before it.
	for index := liveCount - 1; index >= 0 && segments[index].lastOp > truncateOp; index-- {
		segments[index].lastOp = truncateOp
	}
	return append(segments[:liveCount], next), redundant
}

// segmentContent is the result of reading a whole segment.
type segmentContent struct {
	// records holds the segment's intact record headers in file order.
	records []recordHeader
	// headers holds the header of each record's prepare. Op is 0 for a marker
	// and for a prepare that fails verification.
	headers []wire.PrepareHeader
	index   []indexEntry
}

// parseSegment finds and verifies the records of one segment in a file's content.
func parseSegment(data []byte, descriptor segmentDescriptor) segmentContent {
	var content segmentContent
	maxRecordCount := uint64(len(data) / recordHeaderSize)
	for record := range scanRecords(data, descriptor.fileNumber, descriptor.secret, descriptor.sequence) {
		if record.segmentDescriptor != descriptor {
			continue
		}
		var header wire.PrepareHeader
		if opIndex := record.position.Op - descriptor.firstOp; !record.isMarker() && opIndex <= maxRecordCount {
			if prepare, err := record.parsePrepare(data[record.offset:]); err == nil {
				header = prepare.PrepareHeader
			}
			for uint64(len(content.index)) <= opIndex {
				content.index = append(content.index, indexEntry{})
			}
			content.index[opIndex] = record.getIndexEntry()
		}
		content.records = append(content.records, record)
		content.headers = append(content.headers, header)
	}
	return content
}

func (h *recordHeader) getIndexEntry() indexEntry {
	return indexEntry{offset: h.offset, size: recordHeaderSize + h.prepareSize, view: h.position.View}
}
