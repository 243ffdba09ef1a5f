package simulator

import (
	"bytes"
	"slices"
	"time"
)

// retransmitInterval is how often a connection tries to cross a partition.
const retransmitInterval = 20 * time.Millisecond

// endpoint is one end of a connection. It implements gateway.ReplicaLink.
type endpoint struct {
	owner *process
	peer  *endpoint
	// isUnreliable makes each flush a datagram, which may be lost, duplicated or reordered.
	isUnreliable bool
	// datagrams is nil unless the connection has switched to the datagram transport.
	datagrams *datagramEnd
	// handleData returns the number of bytes that it has consumed.
	handleData  func(data []byte) int
	handleClose func()

	output []byte
	// segments are in transit to the peer. An empty one ends the stream.
	segments        [][]byte
	transitSize     int
	lastArrivalTime time.Duration

	input           []byte
	isReadingPaused bool
	isClosed        bool
}

// connect returns the two ends of a new connection.
func connect(dialer, listener *process, isUnreliable bool) (dialed, accepted *endpoint) {
	dialed, accepted = &endpoint{owner: dialer, isUnreliable: isUnreliable},
		&endpoint{owner: listener, isUnreliable: isUnreliable}
	dialed.peer, accepted.peer = accepted, dialed
	dialer.endpoints, listener.endpoints = append(dialer.endpoints, dialed), append(listener.endpoints, accepted)
	return dialed, accepted
}

// canDial reports whether a connection attempt succeeds now.
func canDial(dialer, listener *process) bool {
	isBlocked := dialer.network.isBlocked
	return listener.isRunning && !listener.isPaused && !isBlocked[dialer.node][listener.node] &&
		!isBlocked[listener.node][dialer.node]
}

func (e *endpoint) Write(data []byte) { e.output = append(e.output, data...) }

func (e *endpoint) GetBufferedByteCount() int { return len(e.output) + e.transitSize }

func (e *endpoint) Flush() {
	data, s := bytes.Clone(e.output), e.owner.simulation
	e.output = e.output[:0]
	switch {
	case e.isClosed || len(data) == 0:
	case e.isUnreliable:
		s.sendDatagram(e.owner, e.peer.owner, 0, func() { e.peer.receiveSegment(data) })
	case len(data) > 1 && s.drawChance(0.05):
		size := 1 + s.random.IntN(len(data)-1)
		e.sendSegment(data[:size])
		e.sendSegment(data[size:])
	default:
		e.sendSegment(data)
	}
}

func (e *endpoint) sendFrame(frame []byte) {
	e.Write(frame)
	e.Flush()
}

func (e *endpoint) sendSegment(data []byte) {
	if e.datagrams != nil {
		e.datagrams.sendSegment(data)
		return
	}
	s := e.owner.simulation
	e.segments, e.transitSize = append(e.segments, data), e.transitSize+len(data)
	e.lastArrivalTime = max(e.lastArrivalTime, s.now+e.owner.slowdown.outputDelay+s.drawDelay(s.network.meanDelay))
	s.schedule(e.lastArrivalTime-s.now, e.deliverSegment)
}

func (e *endpoint) deliverSegment() {
	s := e.owner.simulation
	isBlocked := s.network.isBlocked[e.owner.node][e.peer.owner.node] ||
		s.network.isPacketTooLarge(e.owner, e.peer.owner, len(e.segments[0]))
	if isBlocked && !e.peer.isClosed {
		s.schedule(retransmitInterval, e.deliverSegment)
		return
	}
	data := e.segments[0]
	e.segments, e.transitSize = e.segments[1:], e.transitSize-len(data)
	e.peer.receiveSegment(data)
}

func (e *endpoint) receiveSegment(data []byte) {
	if e.isClosed {
		if e.owner.isRunning && !e.peer.isClosed {
			e.sendSegment(nil)
		}
		return
	}
	e.owner.dispatch(func() {
		switch {
		case e.isClosed:
		case len(data) == 0:
			e.discard()
			e.handleClose()
		default:
			e.input = append(e.input, data...)
			e.presentInput()
		}
	})
}

func (e *endpoint) presentInput() {
	if !e.isClosed && !e.isReadingPaused && len(e.input) > 0 {
		e.input = e.input[e.handleData(e.input):]
	}
	if !e.isClosed && e.datagrams != nil {
		e.datagrams.sendPackets()
	}
}

// Close ends the stream after the data in transit. The owner gets no further calls.
func (e *endpoint) Close() {
	if !e.isClosed {
		e.discard()
		e.sendSegment(nil)
	}
}

// discard closes this end without telling the peer.
func (e *endpoint) discard() {
	e.isClosed = true
	e.owner.endpoints = slices.DeleteFunc(e.owner.endpoints, func(other *endpoint) bool { return other == e })
}

// reset breaks the connection. The peer may still get the data in transit, after the owner has moved on.
func (e *endpoint) reset() {
	e.lastArrivalTime = max(e.lastArrivalTime, e.owner.now)
	e.receiveSegment(nil)
	e.sendSegment(nil)
}
