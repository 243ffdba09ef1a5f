package datagram

import (
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"io"
	"time"

	"github.com/palomar-seats/packlog/internal/platform/prefetch"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// WindowSize bounds the bytes that a receiver holds unconsumed, and those in flight.
	WindowSize = 32 << 10
	// prefetchSize covers the reply to a request of eight events.
	prefetchSize = 320
)

var (
	// ErrReset means that the server does not know the connection: it closed it or restarted.
	ErrReset = errors.New("datagram connection reset by the peer")
	// ErrKeyExhausted ends a connection whose key has sealed the maximum number of packets.
	ErrKeyExhausted = errors.New("datagram connection has reached its packet limit")
	// ErrDiscarded means that a packet is not authentic or is replayed. The connection is unaffected.
	ErrDiscarded = errors.New("datagram discarded")
)

var padding [maxPayloadSize]byte

// Stream is one end of a connection. It is not safe for concurrent use.
type Stream struct {
	codec        codec
	sender       sender
	receiver     receiver
	replayWindow replayWindow
	sentNumber   uint32
	pendingFlags uint8
	// serverFlags is the last verdict of the server's LoadMeter: flagSaturated, flagLossyPath or 0.
	serverFlags uint8
	hasSeenLoss bool

	// The remaining fields matter only to a client.
	isCheckingPath bool
	isTimerRunning bool
	// isIdle says that the last input acknowledged all output, so the next output restarts the timer.
	isIdle bool
	// isOutputProbed says that the first unacknowledged byte was sent before the last probe.
	isOutputProbed bool
	// probeCount counts the expiries of the timer since the last input.
	probeCount     uint8
	timerStartTime time.Duration
	// eventTime is that of the last write or packet, which is when the packets that are due became so.
	eventTime time.Duration
	// payloadTime is when the last packet with payload was sent.
	payloadTime time.Duration
	// pipeliningEndTime is pipeliningTimeout after the last write that followed unacknowledged output.
	pipeliningEndTime time.Duration
	roundTrip         roundTripEstimator
	rateLimit         rateLimit
	reset             *pendingReset
}

// NewStream returns one end of connection connectionID. A nil aead disables encryption.
func NewStream(connectionID uint64, aead cipher.AEAD, isClient bool) Stream {
	return Stream{
		codec:    newCodec(connectionID, aead, isClient),
		sender:   sender{peerWindow: WindowSize, congestionWindow: initialCongestionWindow},
		receiver: receiver{reportedLimit: WindowSize},
	}
}

// SetBufferPool makes the stream share its send buffers with the others of its thread.
func (s *Stream) SetBufferPool(pool *wire.BufferPool) { s.sender.pool = pool }

// GetConnectionID returns the ID that every packet of the connection starts with.
func (s *Stream) GetConnectionID() uint64 { return s.codec.connectionID }

// IsEncrypted reports whether packets are encrypted and authenticated.
func (s *Stream) IsEncrypted() bool { return s.codec.aead != nil }

// GetReceivedNumber returns the highest number of an authentic packet, or 0 before the first.
func (s *Stream) GetReceivedNumber() uint32 { return s.replayWindow.highestNumber }

// Write queues a copy of data. The caller bounds it with GetUnsentByteCount.
func (s *Stream) Write(now time.Duration, data []byte) {
	isPipelined := !s.sender.isEmpty()
	s.sender.appendOutput(data)
	if !s.codec.isClient {
		return
	}
	if isPipelined {
		s.pipeliningEndTime = now + pipeliningTimeout
	}
	if !s.isTimerRunning || s.isIdle {
		s.isTimerRunning, s.isIdle, s.timerStartTime = true, false, now
	}
	s.eventTime = now
}

// PrefetchKey starts to load the key schedule.
func (s *Stream) PrefetchKey() { prefetch.LoadSlice(s.codec.keySchedule) }

// PrefetchSendBuffer starts to load the start of the send buffer.
func (s *Stream) PrefetchSendBuffer() {
	prefetch.LoadSlice(s.sender.buffer[:min(cap(s.sender.buffer), prefetchSize)])
}

// GetUnsentByteCount returns the number of queued bytes that wait for transmission.
func (s *Stream) GetUnsentByteCount() int { return len(s.sender.getUnsentBytes()) }

// SetUnconsumedByteCount reports how much of the received payload the application still holds.
func (s *Stream) SetUnconsumedByteCount(count int) { s.receiver.setUnconsumedCount(count) }

// Close makes the last packet tell the peer that the connection is discarded.
func (s *Stream) Close() { s.pendingFlags |= flagClose }

// QueueKeepAlive makes a server ask its client for a packet.
func (s *Stream) QueueKeepAlive() { s.pendingFlags |= flagProbe }

// IsWriteBlocked reports whether output waits for a window. It follows the packets that are due.
func (s *Stream) IsWriteBlocked() bool {
	unsentCount := s.GetUnsentByteCount()
	return unsentCount >= maxPayloadSize || unsentCount > 0 && !s.isCoalescing()
}

// isCoalescing is Nagle's algorithm. It applies while the server, whose cost is per packet, is saturated or has
// not answered a probe. A late reply is no reason: a held request would wait for a slow cluster twice.
// The end of a large write is never held, since the reply that would acknowledge its start may depend on it.
func (s *Stream) isCoalescing() bool {
	isServerSlow := s.serverFlags&flagSaturated != 0 || s.isOutputProbed
	isUrgent := s.sender.hasLargeWrite || s.sender.isRetransmitting() || s.pendingFlags&(flagClose|flagProbe) != 0
	return s.codec.isClient && isServerSlow && !isUrgent &&
		(s.sender.hasBytesInFlight() || s.isAwaitingCoalescingDeadline())
}

// getPayloadSize returns the number of stream bytes in the next packet.
func (s *Stream) getPayloadSize() int {
	size := min(s.sender.getSendableCount(), maxPayloadSize)
	if size < maxPayloadSize && s.isCoalescing() {
		return 0
	}
	return size
}

// HasPacket reports whether a packet is due.
func (s *Stream) HasPacket() bool {
	isControlDue := s.pendingFlags != 0 || s.receiver.isAcknowledgementDue || s.receiver.isGapReportDue()
	return (isControlDue || s.getPayloadSize() > 0) && s.sentNumber < maxPacketNumber
}

// BuildPacket builds the next packet in buffer, which has a capacity of at least MaxPacketSize.
// The caller sends it or loses it. HasPacket must be true.
func (s *Stream) BuildPacket(buffer []byte) []byte {
	s.sentNumber++
	h := header{number: s.sentNumber}
	var payload []byte
	switch {
	case s.pendingFlags&flagPathProbe != 0:
		// The offset marks the padding as a duplicate.
		h.flags, h.offset, payload = flagPathProbe, s.sender.acknowledgedOffset-maxPayloadSize, padding[:]
	case s.receiver.isGapReportDue():
		h.flags, h.offset = flagGap|flagGapEnd, s.receiver.takeGapEnd()
	default:
		h.flags, h.offset = s.pendingFlags, s.sender.nextOffset
		payload = s.takePayload()
		if h.flags&flagClose != 0 && s.getPayloadSize() > 0 {
			h.flags &^= flagClose
		}
	}
	s.pendingFlags &^= h.flags
	h.acknowledged, h.window = s.receiver.takeAcknowledgement()
	s.addLoadSignals(&h)
	return s.codec.encodePacket(buffer, h, payload)
}

func (s *Stream) takePayload() []byte {
	isRetransmission := s.sender.isRetransmitting()
	payload := s.sender.takePayload(s.getPayloadSize())
	if s.codec.isClient && len(payload) > 0 && !isRetransmission {
		s.payloadTime = s.eventTime
		s.roundTrip.startSample(s.eventTime, s.sender.highestOffset)
		// The packet postpones the second probe (RFC 9002, section 6.2.1). Later timeouts are long enough.
		if s.isOutputProbed && s.probeCount == 1 {
			s.timerStartTime = max(s.timerStartTime, s.eventTime)
		}
	}
	return payload
}

func (s *Stream) addLoadSignals(h *header) {
	switch {
	case !s.codec.isClient:
		h.flags |= s.serverFlags
	case s.hasSeenLoss:
		h.flags |= flagLossSeen
		s.hasSeenLoss = false
	}
}

// HandlePacket decrypts packet in place and returns the next bytes of the stream, if it has any.
// Every error but ErrDiscarded ends the connection after those bytes; io.EOF is the peer's Close.
func (s *Stream) HandlePacket(now time.Duration, packet []byte) (input []byte, err error) {
	if s.codec.isClient && len(packet) == ResetSize && binary.LittleEndian.Uint64(packet) == s.codec.connectionID {
		return nil, s.HandleReset(now, ErrReset)
	}
	h, payload, isValid := s.codec.decodePacket(packet)
	if !isValid || !s.replayWindow.isNew(h.number) || isBefore(s.sender.highestOffset, h.acknowledged) {
		return nil, ErrDiscarded
	}
	s.recordPacket(&h)
	if h.flags&flagPathProbe == 0 {
		input = s.receiver.acceptPayload(h.offset, payload)
	} else if !s.codec.isClient && len(payload) == maxPayloadSize {
		s.pendingFlags |= flagPathProbe
	}
	if h.flags&flagProbe != 0 {
		s.receiver.handleProbe(h.offset, s.codec.isClient || h.flags&flagEarlyProbe == 0)
	}
	hasProgress := s.sender.handleAcknowledgement(h.acknowledged)
	s.isOutputProbed = s.isOutputProbed && !hasProgress
	s.detectLoss(now, &h)
	if s.codec.isClient && (hasProgress || len(input) > 0) {
		s.roundTrip.handleAcknowledgement(now, h.acknowledged)
		s.recordProgress(now, len(input) > 0)
	}
	s.eventTime = now
	s.rateLimit.countPackets(now, s.sentNumber)
	switch {
	case h.flags&flagClose != 0:
		return input, io.EOF
	case max(s.sentNumber, h.number) >= maxPacketNumber-1:
		return input, ErrKeyExhausted
	case s.rateLimit.isExceeded(now):
		return input, ErrBulkTraffic
	default:
		return input, nil
	}
}

// recordPacket takes the peer's window and load signals only from its newest packet.
func (s *Stream) recordPacket(h *header) {
	showsLoss := s.replayWindow.addNumber(h.number)
	s.hasSeenLoss = s.hasSeenLoss || showsLoss || h.flags&flagLossSeen != 0
	if s.isCheckingPath {
		s.isCheckingPath, s.isTimerRunning, s.probeCount = false, false, 0
	}
	if h.number != s.replayWindow.highestNumber {
		return
	}
	s.sender.peerWindow = int32(h.window)
	if s.codec.isClient {
		s.serverFlags, s.reset = h.flags&(flagLossyPath|flagSaturated), nil
	}
}

// detectLoss starts the retransmission that a packet asks for.
func (s *Stream) detectLoss(now time.Duration, h *header) {
	// A server answers a probe with its unacknowledged replies, which take no more packets than a report would.
	isProbeForReplies := h.flags&flagProbe != 0 && !s.codec.isClient
	isCurrent := h.acknowledged == s.sender.acknowledgedOffset
	if !isCurrent || h.flags&flagGap == 0 && !isProbeForReplies {
		return
	}
	end := s.sender.highestOffset
	if h.flags&flagGapEnd != 0 {
		end = h.offset
	}
	s.sender.handleLoss(end)
	s.timerStartTime, s.isOutputProbed, s.roundTrip.isSampling = now, false, false
}
