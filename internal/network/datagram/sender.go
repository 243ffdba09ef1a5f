package datagram

import "github.com/palomar-seats/packlog/internal/protocol/wire"

const (
	// The congestion window is that of RFC 9002, section 7, without slow start.
	minCongestionWindow     = 2 * maxPayloadSize
	initialCongestionWindow = 10 * maxPayloadSize
	// maxRetainedBufferSize bounds the send buffer that an idle connection keeps. Larger ones return to the
	// pool, or else a backlog would make every connection allocate several.
	maxRetainedBufferSize = 512
)

// sender holds the output of a stream until it is acknowledged, and decides how much of it may be in flight.
type sender struct {
	// buffer[startIndex:] is the output from acknowledgedOffset on.
	buffer     []byte
	startIndex int
	pool       *wire.BufferPool
	// acknowledgedOffset <= nextOffset <= highestOffset, modulo 2^32. During a retransmission nextOffset runs up
	// to retransmissionEnd, and then returns to highestOffset.
	acknowledgedOffset, nextOffset, highestOffset uint32
	retransmissionEnd                             uint32
	peerWindow, congestionWindow                  int32
	// hasLargeWrite is set by a write above maxPayloadSize, until all output has been sent.
	hasLargeWrite bool
}

func (s *sender) appendOutput(data []byte) {
	if s.startIndex > 0 && len(s.buffer)+len(data) > cap(s.buffer) {
		s.buffer, s.startIndex = s.buffer[:copy(s.buffer, s.buffer[s.startIndex:])], 0
	}
	s.hasLargeWrite = len(data) > maxPayloadSize || s.hasLargeWrite && len(s.getUnsentBytes()) > 0
	s.buffer = s.pool.Append(s.buffer, data)
}

func (s *sender) isEmpty() bool { return len(s.buffer) == 0 }

func (s *sender) hasBytesInFlight() bool { return s.highestOffset != s.acknowledgedOffset }

func (s *sender) isRetransmitting() bool { return s.nextOffset != s.highestOffset }

func (s *sender) getUnsentBytes() []byte {
	return s.buffer[s.startIndex+int(s.nextOffset-s.acknowledgedOffset):]
}

// getSendableCount returns the number of consecutive bytes that the windows allow.
func (s *sender) getSendableCount() int {
	allowedCount := min(s.peerWindow, s.congestionWindow) - int32(s.nextOffset-s.acknowledgedOffset)
	if s.isRetransmitting() {
		allowedCount = min(allowedCount, int32(s.retransmissionEnd-s.nextOffset))
	}
	return max(min(len(s.getUnsentBytes()), int(allowedCount)), 0)
}

// takePayload returns the next size bytes, and records them as sent.
func (s *sender) takePayload(size int) []byte {
	payload, isRetransmission := s.getUnsentBytes()[:size], s.isRetransmitting()
	s.nextOffset += uint32(size)
	if !isRetransmission {
		s.highestOffset = s.nextOffset
	} else if s.nextOffset == s.retransmissionEnd {
		s.nextOffset = s.highestOffset
	}
	return payload
}

// handleAcknowledgement takes an offset that is not after highestOffset.
func (s *sender) handleAcknowledgement(offset uint32) (hasProgress bool) {
	count := int32(offset - s.acknowledgedOffset)
	if count <= 0 {
		return false
	}
	if s.isRetransmitting() && !isBefore(offset, s.retransmissionEnd) {
		s.nextOffset = s.highestOffset
	}
	s.acknowledgedOffset, s.nextOffset = offset, getLaterOffset(s.nextOffset, offset)
	if s.congestionWindow < WindowSize {
		s.congestionWindow += maxPayloadSize * count / s.congestionWindow
	}
	s.startIndex += int(count)
	if s.startIndex == len(s.buffer) {
		s.buffer, s.startIndex = s.buffer[:0], 0
		if cap(s.buffer) > maxRetainedBufferSize {
			s.pool.Release(s.buffer)
			s.buffer = nil
		}
	}
	return true
}

// handleLoss retransmits the unacknowledged bytes before end.
func (s *sender) handleLoss(end uint32) {
	if isBefore(s.acknowledgedOffset, end) && !isBefore(s.highestOffset, end) {
		s.nextOffset, s.retransmissionEnd = s.acknowledgedOffset, end
		s.congestionWindow = max(s.congestionWindow/2, minCongestionWindow)
	}
}
