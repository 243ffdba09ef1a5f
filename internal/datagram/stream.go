package datagram

import (
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"github.com/palomar-seats/packlog/internal/prefetch"
)

const (
	// WindowSize bounds the bytes that a receiver holds unconsumed, and those in flight.
	WindowSize = 32 << 10

	// acknowledgementThreshold is the amount of input that is acknowledged without waiting for output.
	// The congestion window never falls to it, so a sender never waits for a deferred acknowledgement.
	acknowledgementThreshold = 2 * maxPayloadSize
	minCongestionWindow      = 3 * maxPayloadSize
	initialCongestionWindow  = 10 * maxPayloadSize

	// minProbeTimeout is the time without progress after which a waiting client first probes.
	minProbeTimeout  = 100 * time.Millisecond
	maxProbeExponent = 4
	prefetchSize     = 320
	// maxRetainedBufferSize bounds the send buffer that an idle connection keeps.
	maxRetainedBufferSize = 8 << 10
)

var (
	// ErrReset means that the server does not know the connection: it closed it or restarted.
	ErrReset = errors.New("datagram connection reset by the peer")
	// ErrKeyExhausted ends a connection whose key has sealed the maximum number of packets.
	ErrKeyExhausted = errors.New("datagram connection has reached its packet limit")
	// ErrDiscarded means that a packet is not authentic, or is replayed or reordered. The
	// connection is unaffected.
	ErrDiscarded = errors.New("datagram discarded")
)

var padding [maxPayloadSize]byte

// Stream is one end of a connection. Loss recovery is go-back-N under an additive-increase,
// multiplicative-decrease congestion window. It is not safe for concurrent use.
type Stream struct {
	codec codec
	// sendBuffer[sendStart:] is the output from acknowledgedOffset on.
	sendBuffer []byte
	sendStart  int
	// progressTime is the start of the probe timeout.
	progressTime time.Duration
	// exchangeTime is the smoothed time that a client waits for input.
	exchangeTime time.Duration
	// bucketEmptyTime and countedNumber, the last sent packet in the bucket, belong to LimitPacketRate.
	bucketEmptyTime time.Duration
	countedNumber   uint32

	sentNumber, receivedNumber uint32

	// acknowledgedOffset <= sendOffset <= highestSentOffset, modulo 2^32.
	acknowledgedOffset, sendOffset, highestSentOffset uint32
	peerWindow, congestionWindow                      int32

	receiveOffset uint32
	// reportedOffset and reportedLimit are the acknowledged offset and the window end last sent.
	reportedOffset, reportedLimit uint32
	unconsumedCount               int32

	pendingFlags         uint8
	isAcknowledgementDue bool
	isGapReported        bool
	isTimerRunning       bool
	isIdle               bool // the last input acknowledged all output, so the next output restarts the timer
	hasProbed            bool // since the last progress
	probeExponent        uint8
	// earlyProbeCount counts the probes since the last input that preceded the usual timeout.
	earlyProbeCount, earlyProbeDebt        uint8
	hasSeenLoss, isPathLossy, hasRateLimit bool
	isServerSaturated                      bool
}

// NewStream returns one end of connection connectionID. A nil aead disables encryption.
func NewStream(connectionID uint64, aead cipher.AEAD, isClient bool) Stream {
	return Stream{
		codec:      newCodec(connectionID, aead, isClient),
		peerWindow: WindowSize, reportedLimit: WindowSize, congestionWindow: initialCongestionWindow,
	}
}

// GetConnectionID returns the ID that every packet of the connection starts with.
func (s *Stream) GetConnectionID() uint64 { return s.codec.connectionID }

// IsEncrypted reports whether packets are encrypted and authenticated.
func (s *Stream) IsEncrypted() bool { return s.codec.aead != nil }

// Write queues a copy of data. The caller bounds it with GetUnsentByteCount.
func (s *Stream) Write(now time.Duration, data []byte) {
	if !s.isTimerRunning || s.isIdle {
		s.isTimerRunning, s.isIdle, s.progressTime = true, false, now
	}
	if s.sendStart > 0 && len(s.sendBuffer)+len(data) > cap(s.sendBuffer) {
		s.sendBuffer, s.sendStart = s.sendBuffer[:copy(s.sendBuffer, s.sendBuffer[s.sendStart:])], 0
	}
	s.sendBuffer = append(s.sendBuffer, data...)
}

// Prefetch starts to load the start of the send buffer and the key schedule.
func (s *Stream) Prefetch() {
	prefetch.LoadSlice(s.sendBuffer[:min(cap(s.sendBuffer), prefetchSize)])
	if s.codec.keySchedule != nil {
		prefetch.LoadRange(s.codec.keySchedule, s.codec.keyScheduleSize)
	}
}

// GetUnsentByteCount returns the number of queued bytes that wait for transmission.
func (s *Stream) GetUnsentByteCount() int {
	return len(s.sendBuffer) - s.sendStart - int(s.sendOffset-s.acknowledgedOffset)
}

// SetUnconsumedByteCount reports how much of the received payload the application still holds.
func (s *Stream) SetUnconsumedByteCount(count int) {
	s.unconsumedCount = int32(count)
	isPeerConstrained := int32(s.reportedLimit-s.receiveOffset) < WindowSize/2
	if isPeerConstrained && int32(s.getReceiveLimit()-s.reportedLimit) >= WindowSize/4 {
		s.isAcknowledgementDue = true
	}
}

func (s *Stream) getReceiveLimit() uint32 {
	return s.receiveOffset + uint32(max(WindowSize-s.unconsumedCount, 0))
}

// Close makes the last packet tell the peer that the connection is discarded.
func (s *Stream) Close() { s.pendingFlags |= flagClose }

// IsWriteBlocked reports whether output waits for a window. It follows the packets that are due.
func (s *Stream) IsWriteBlocked() bool { return s.GetUnsentByteCount() > 0 && !s.isCoalescing() }

// isCoalescing is Nagle's algorithm for the clients of a saturated server, whose cost is per packet.
func (s *Stream) isCoalescing() bool {
	return s.codec.isClient && s.isServerSaturated && s.sendOffset != s.acknowledgedOffset && s.GetUnsentByteCount() < maxPayloadSize
}

func (s *Stream) getSendableByteCount() int {
	if s.isCoalescing() {
		return 0
	}
	allowedCount := min(s.peerWindow, s.congestionWindow) - int32(s.sendOffset-s.acknowledgedOffset)
	return max(min(s.GetUnsentByteCount(), int(allowedCount)), 0)
}

// HasPacket reports whether a packet is due.
func (s *Stream) HasPacket() bool {
	return (s.isAcknowledgementDue || s.pendingFlags != 0 || s.getSendableByteCount() > 0) && s.sentNumber < maxPacketNumber
}

// BuildPacket builds the next packet in buffer, which has a capacity of at least MaxPacketSize.
// The caller sends it or loses it. HasPacket must be true.
func (s *Stream) BuildPacket(buffer []byte) []byte {
	sendableCount := s.getSendableByteCount()
	payload := s.sendBuffer[s.sendStart+int(s.sendOffset-s.acknowledgedOffset):][:min(sendableCount, maxPayloadSize)]
	flags, offset := s.pendingFlags, s.sendOffset
	if len(payload) < sendableCount {
		flags &^= flagClose
	}
	sentCount := uint32(len(payload))
	if flags&flagPathProbe != 0 {
		// The offset marks the padding as a duplicate, which a server of release 2d8a5a7 acknowledges too.
		flags, offset, payload, sentCount = flagPathProbe, s.acknowledgedOffset-maxPayloadSize, padding[:], 0
	}
	s.sentNumber++
	s.reportedOffset, s.reportedLimit = s.receiveOffset, s.getReceiveLimit()
	packet := s.codec.encodePacket(buffer, header{
		number: s.sentNumber, flags: flags | s.takeLossFlags(), offset: offset,
		acknowledged: s.reportedOffset, window: uint16(s.reportedLimit - s.reportedOffset),
	}, payload)
	s.pendingFlags &^= flags
	s.isAcknowledgementDue = false
	if s.sendOffset += sentCount; int32(s.sendOffset-s.highestSentOffset) > 0 {
		s.highestSentOffset = s.sendOffset
	}
	return packet
}

// HandlePacket decrypts packet in place and returns the next bytes of the stream, if it has any.
// Every error but ErrDiscarded ends the connection after those bytes; io.EOF is the peer's Close.
func (s *Stream) HandlePacket(now time.Duration, packet []byte) (payload []byte, err error) {
	if s.codec.isClient && len(packet) == ResetSize && binary.LittleEndian.Uint64(packet) == s.codec.connectionID {
		return nil, ErrReset
	}
	h, payload, isValid := s.codec.decodePacket(packet)
	// Accepting only increasing packet numbers excludes replays and outdated acknowledgements.
	if !isValid || h.number <= s.receivedNumber || h.acknowledged-s.acknowledgedOffset > s.highestSentOffset-s.acknowledgedOffset {
		return nil, ErrDiscarded
	}
	s.observeLoss(&h)
	s.receivedNumber, s.peerWindow = h.number, int32(h.window)
	hasProgress := s.handleAcknowledgement(h.acknowledged)
	if h.flags&(flagProbe|flagGap) != 0 {
		s.rewind()
	}
	if h.flags&flagProbe != 0 {
		s.isAcknowledgementDue, s.isGapReported = true, false
	}
	if h.flags&flagPathProbe != 0 {
		if !s.codec.isClient && len(payload) == maxPayloadSize {
			s.pendingFlags |= flagPathProbe
		}
		payload = nil
	}
	payload = s.acceptPayload(h.offset, payload)
	if len(payload) > 0 && !s.isIdle && !s.hasProbed && s.earlyProbeCount == 0 {
		s.observeExchange(now - s.progressTime)
	}
	if hasProgress || len(payload) > 0 {
		s.recordProgress(now, len(payload) > 0)
	}
	isBulk := s.hasRateLimit && s.countPackets(now, 1+s.sentNumber-s.countedNumber)
	s.countedNumber = s.sentNumber
	switch {
	case h.flags&flagClose != 0:
		return payload, io.EOF
	case max(s.sentNumber, s.receivedNumber) >= maxPacketNumber-1:
		return payload, ErrKeyExhausted
	case isBulk:
		return payload, ErrBulkTraffic
	default:
		return payload, nil
	}
}

func (s *Stream) handleAcknowledgement(offset uint32) (hasProgress bool) {
	count := int32(offset - s.acknowledgedOffset)
	if count == 0 {
		return false
	}
	if s.acknowledgedOffset = offset; int32(offset-s.sendOffset) > 0 {
		s.sendOffset = offset
	}
	if s.congestionWindow < WindowSize {
		s.congestionWindow += maxPayloadSize * count / s.congestionWindow
	}
	if s.sendStart += int(count); s.sendStart == len(s.sendBuffer) {
		if s.sendBuffer, s.sendStart = s.sendBuffer[:0], 0; cap(s.sendBuffer) > maxRetainedBufferSize && count < maxPayloadSize {
			s.sendBuffer = nil
		}
	}
	return true
}

// acceptPayload returns the part of payload that continues the stream.
func (s *Stream) acceptPayload(offset uint32, payload []byte) []byte {
	duplicateCount := int(int32(s.receiveOffset - offset))
	switch {
	case len(payload) == 0:
		return nil
	case duplicateCount < 0:
		// One report per gap: the packets that follow it are already in flight.
		if !s.isGapReported {
			s.isGapReported = true
			s.pendingFlags |= flagGap
		}
		return nil
	case duplicateCount >= len(payload) || int32(offset+uint32(len(payload))-s.reportedLimit) > 0:
		s.isAcknowledgementDue = true
		return nil
	}
	payload = payload[duplicateCount:]
	s.receiveOffset += uint32(len(payload))
	s.unconsumedCount += int32(len(payload))
	s.isGapReported = false
	if s.receiveOffset-s.reportedOffset >= acknowledgementThreshold {
		s.isAcknowledgementDue = true
	}
	return payload
}

// rewind treats the unacknowledged output as lost.
func (s *Stream) rewind() {
	if s.sendOffset != s.acknowledgedOffset {
		s.sendOffset = s.acknowledgedOffset
		s.congestionWindow = max(s.congestionWindow/2, minCongestionWindow)
	}
}

// recordProgress restarts the probe timeout. The backoff is undone only by progress that is fast in
// relation to it, so the timeout settles above the time that the path and the server take. While output is
// unacknowledged, the time since the last progress is only the gap between pipelined exchanges.
func (s *Stream) recordProgress(now time.Duration, hasInput bool) {
	isExchangeComplete := hasInput && len(s.sendBuffer) == 0
	if s.probeExponent > 0 && isExchangeComplete && !s.hasProbed && now-s.progressTime < (minProbeTimeout<<s.probeExponent)/4 {
		s.probeExponent--
	}
	s.isTimerRunning, s.hasProbed, s.progressTime = true, false, now
	if hasInput {
		s.isIdle, s.earlyProbeCount = len(s.sendBuffer) == 0, 0
		s.earlyProbeDebt -= min(s.earlyProbeDebt, 1)
	}
}

// GetProbeDeadline returns the time at which a client calls CheckTimeout at the latest, or false
// if the timer is not running. Write and HandlePacket can start it.
func (s *Stream) GetProbeDeadline() (time.Duration, bool) {
	return s.progressTime + s.getProbeTimeout(), s.isTimerRunning
}

// CheckTimeout is the client's timer, and reports whether it is still running. The server has no
// timer, so the client also probes for the input that its application awaits.
func (s *Stream) CheckTimeout(now time.Duration, isAwaitingInput bool) (isRunning bool) {
	if deadline, _ := s.GetProbeDeadline(); !isAwaitingInput && len(s.sendBuffer) == 0 {
		s.isTimerRunning = false
	} else if now >= deadline {
		s.rewind()
		s.pendingFlags |= flagProbe
		if s.getProbeTimeout() < minProbeTimeout<<s.probeExponent {
			s.earlyProbeCount++
			s.earlyProbeDebt += earlyProbeCost
		} else {
			s.probeExponent, s.hasProbed = min(s.probeExponent+1, maxProbeExponent), true
		}
		s.progressTime, s.isGapReported = now, false
	}
	return s.isTimerRunning
}
