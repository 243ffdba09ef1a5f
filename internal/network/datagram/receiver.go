package datagram

import "slices"

const (
	// acknowledgementThreshold is the amount of input that is acknowledged without waiting for output. No window
	// but that of a full receiver is smaller, so a sender never waits for a deferred acknowledgement.
	acknowledgementThreshold = minCongestionWindow
	// maxSegmentCount bounds the payloads that wait behind a gap. WindowSize bounds their bytes.
	maxSegmentCount = replayWindowSize
)

// isBefore compares stream offsets modulo 2^32.
func isBefore(offset, otherOffset uint32) bool { return int32(offset-otherOffset) < 0 }

func getLaterOffset(offset, otherOffset uint32) uint32 {
	if isBefore(offset, otherOffset) {
		return otherOffset
	}
	return offset
}

// segment is a payload that has arrived out of order.
type segment struct {
	offset uint32
	data   []byte
}

func (s segment) getEnd() uint32 { return s.offset + uint32(len(s.data)) }

// compareSegments returns 0 for segments that overlap.
func compareSegments(first, second segment) int {
	switch {
	case !isBefore(second.offset, first.getEnd()):
		return -1
	case !isBefore(first.offset, second.getEnd()):
		return 1
	default:
		return 0
	}
}

// receiver puts the input of a stream in order, and decides when to acknowledge it and which bytes are lost.
type receiver struct {
	// segments are sorted, disjoint, and start after offset.
	segments []segment
	// offset is the end of the contiguous input.
	offset uint32
	// Missing bytes before lossEnd are lost, and those before requestedEnd have been reported. Neither is
	// before offset.
	lossEnd, requestedEnd uint32
	// reportedOffset and reportedLimit are offset and getLimit at the last sent packet.
	reportedOffset, reportedLimit uint32
	unconsumedCount               int32
	isAcknowledgementDue          bool
}

func (r *receiver) getLimit() uint32 { return r.offset + uint32(max(WindowSize-r.unconsumedCount, 0)) }

func (r *receiver) setUnconsumedCount(count int) {
	r.unconsumedCount = int32(count)
	isPeerConstrained := int32(r.reportedLimit-r.offset) < WindowSize/2
	if isPeerConstrained && int32(r.getLimit()-r.reportedLimit) >= WindowSize/4 {
		r.isAcknowledgementDue = true
	}
}

// acceptPayload returns the bytes by which payload extends the contiguous input.
func (r *receiver) acceptPayload(offset uint32, payload []byte) []byte {
	received := segment{offset, payload}
	switch {
	case len(payload) == 0:
		return nil
	case !isBefore(r.offset, received.getEnd()) || isBefore(r.reportedLimit, received.getEnd()):
		r.isAcknowledgementDue = true
		return nil
	case isBefore(r.offset, offset):
		r.storeSegment(received)
		return nil
	}
	input := segment{r.offset, slices.Clip(payload[r.offset-offset:])}
	for len(r.segments) > 0 && !isBefore(input.getEnd(), r.segments[0].offset) {
		next := r.segments[0]
		input.data = append(input.data, next.data[min(int(input.getEnd()-next.offset), len(next.data)):]...)
		r.segments = slices.Delete(r.segments, 0, 1)
	}
	r.offset = input.getEnd()
	r.lossEnd, r.requestedEnd = getLaterOffset(r.lossEnd, r.offset), getLaterOffset(r.requestedEnd, r.offset)
	r.unconsumedCount += int32(len(input.data))
	if r.offset-r.reportedOffset >= acknowledgementThreshold {
		r.isAcknowledgementDue = true
	}
	return input.data
}

// storeSegment drops a segment that overlaps a stored one or exceeds maxSegmentCount, as the network might have.
func (r *receiver) storeSegment(received segment) {
	index, hasOverlap := slices.BinarySearchFunc(r.segments, received, compareSegments)
	if hasOverlap || len(r.segments) == maxSegmentCount {
		return
	}
	r.segments = slices.Insert(r.segments, index, segment{received.offset, slices.Clone(received.data)})
	if len(r.segments) >= reorderingThreshold {
		r.lossEnd = getLaterOffset(r.lossEnd, r.segments[len(r.segments)-reorderingThreshold].offset)
	}
}

// handleProbe takes the offset up to which the peer had sent its output when its timer expired.
func (r *receiver) handleProbe(sentOffset uint32, needsAnswer bool) {
	r.isAcknowledgementDue, r.requestedEnd = r.isAcknowledgementDue || needsAnswer, r.offset
	r.lossEnd = getLaterOffset(r.lossEnd, sentOffset)
}

func (r *receiver) isGapReportDue() bool { return r.lossEnd != r.offset && r.requestedEnd == r.offset }

// takeGapEnd returns the end of the first range of lost bytes, and records it as reported.
func (r *receiver) takeGapEnd() uint32 {
	r.requestedEnd = r.lossEnd
	if len(r.segments) > 0 {
		r.requestedEnd = r.segments[0].offset
	}
	return r.requestedEnd
}

// takeAcknowledgement returns the fields of the next packet, and records them as reported.
func (r *receiver) takeAcknowledgement() (offset uint32, window uint16) {
	r.reportedOffset, r.reportedLimit, r.isAcknowledgementDue = r.offset, r.getLimit(), false
	return r.offset, uint16(r.reportedLimit - r.offset)
}
