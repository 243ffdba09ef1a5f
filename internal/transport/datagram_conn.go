package transport

import (
	"crypto/cipher"
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/datagram"
)

// probeScanInterval is the resolution of the probe timers of dialed datagram connections.
const probeScanInterval = 20 * time.Millisecond

// InputAwaiter is implemented by the Handler of a dialed datagram connection. Input that is lost is
// requested again only while IsAwaitingInput is true, or when later packets reveal the loss.
type InputAwaiter interface {
	IsAwaitingInput(conn *Conn) bool
}

// datagramSession is the state of a Conn that has switched to datagrams. A dialed one has its own
// connected socket; an accepted one shares the socket of its endpoint.
type datagramSession struct {
	conn     *Conn
	endpoint *DatagramEndpoint
	stream   datagram.Stream
	// peer is the source of the newest authentic packet of an accepted connection.
	peer          rawAddress
	hasPeer       bool
	isInProbeList bool
	// earlyProbeTimer replaces the probe list on a lossy path, where the timeout is shorter than a scan.
	earlyProbeTimer *Timer
	earlyProbeTime  time.Duration
	sourceControl   []byte
}

// IsDatagram reports whether the connection has switched to datagrams.
func (c *Conn) IsDatagram() bool { return c.datagram != nil }

// exportCipher returns the AEAD for the datagrams of this connection, or nil without TLS.
func (c *Conn) exportCipher() (aead cipher.AEAD, err error) {
	if state, hasTLS := c.GetTLSState(); hasTLS {
		aead, err = datagram.ExportCipher(state)
	}
	return aead, err
}

// switchToDatagrams closes the TCP socket and continues the connection in session.
func (c *Conn) switchToDatagrams(session *datagramSession) {
	c.releaseSocket()
	session.conn, c.datagram, c.tls = c, session, nil
	c.isReadable, c.hasPeerClosed, c.isWriteBlocked = false, false, false
}

func (s *datagramSession) handlePacket(packet []byte, source *rawAddress) {
	conn := s.conn
	isFirstPacket := !s.stream.HasReceivedPacket()
	payload, err := s.stream.HandlePacket(conn.loop.now, packet)
	if errors.Is(err, datagram.ErrDiscarded) {
		return
	}
	s.peer, s.hasPeer = *source, true
	if s.endpoint != nil {
		s.endpoint.losses.ObservePacket(conn.loop.now, &s.stream)
	} else if isFirstPacket && s.stream.HasReceivedPacket() {
		conn.handler.(*upgradeHandler).finishUpgrade(conn)
	}
	if conn.state == stateClosed {
		return
	}
	if len(payload) > 0 && len(conn.input) > 0 {
		conn.input = append(conn.input, payload...)
		conn.deliverInput(conn.input, true)
	} else if len(payload) > 0 {
		conn.deliverInput(payload, false)
	}
	if err != nil {
		conn.abort(err)
	}
	if conn.state == stateClosed {
		return
	}
	if conn.isWriteBlocked {
		if s.flush(); !conn.isWriteBlocked {
			conn.reportDrain()
		}
	}
	s.scheduleOutput()
}

// scheduleOutput queues a flush if input has made a packet due, and watches a client's timer.
func (s *datagramSession) scheduleOutput() {
	s.stream.SetUnconsumedByteCount(len(s.conn.input))
	if s.stream.HasPacket() {
		s.conn.queueFlush()
	}
	s.watchProbeTimer()
}

// flush moves the connection's output to the stream and sends the packets that are due.
func (s *datagramSession) flush() {
	conn, loop := s.conn, s.conn.loop
	if conn.state == stateClosed {
		return
	}
	if conn.output != nil {
		for _, segment := range conn.output.segments[conn.output.headIndex:] {
			s.stream.Write(loop.now, segment)
		}
		loop.outputPool.release(&conn.output)
		s.watchProbeTimer()
	}
	err := s.sendPackets()
	conn.isWriteBlocked = s.stream.IsWriteBlocked()
	if err != nil {
		conn.abort(err)
	}
}

func (s *datagramSession) sendPackets() error {
	if endpoint := s.endpoint; endpoint != nil {
		for s.hasPeer && s.stream.HasPacket() {
			packet := s.stream.BuildPacket(endpoint.output.getNextBuffer())
			endpoint.output.addPacket(endpoint.sockets[0].fd, len(packet), &s.peer, s.sourceControl)
		}
		return nil
	}
	for buffer := s.conn.loop.packetBuffer[:]; s.stream.HasPacket(); {
		s.conn.loop.sentPacketCount.Add(1)
		// A packet that a full socket refuses counts as lost.
		if _, errno := sendBytes(int(s.conn.fd), s.stream.BuildPacket(buffer)); errno != 0 && errno != unix.EAGAIN && errno != unix.ENOBUFS {
			return errno
		}
	}
	return nil
}

// abort tells the peer once. If that packet is lost, a client later gets a reset and a server times out.
func (s *datagramSession) abort() {
	s.stream.Close()
	_ = s.sendPackets()
	if s.endpoint != nil {
		s.endpoint.removeSession(s)
	}
}

// receivePackets empties the socket of a dialed connection. The peer's window bounds the work.
func (s *datagramSession) receivePackets() {
	conn := s.conn
	batch := conn.loop.getReceiveBatch()
	for count := datagramBatchSize; count == datagramBatchSize && conn.state != stateClosed; {
		var errno unix.Errno
		if count, errno = batch.receivePackets(int(conn.fd)); errno != 0 && errno != unix.EAGAIN {
			conn.abort(errno)
		}
		for index := 0; index < count && conn.state != stateClosed; index++ {
			s.handlePacket(batch.getPacket(index), &batch.addresses[index])
		}
	}
}

func (l *Loop) getReceiveBatch() *datagramBatch {
	if l.receiveBatch == nil {
		l.receiveBatch = newDatagramBatch()
	}
	return l.receiveBatch
}

// watchProbeTimer adds a dialed connection to the list that the loop scans. One list and one timer
// per loop cost less than a timer operation per request.
func (s *datagramSession) watchProbeTimer() {
	if s.endpoint != nil {
		return
	}
	if s.stream.IsPathLossy() {
		s.setEarlyProbeTimer()
		return
	}
	if s.isInProbeList {
		return
	}
	loop := s.conn.loop
	if loop.probeList.isEmpty() {
		loop.scheduleProbeScan()
	}
	s.isInProbeList = true
	loop.probeList.push(s)
}

func (s *datagramSession) setEarlyProbeTimer() {
	deadline, isRunning := s.stream.GetProbeDeadline()
	if !isRunning || s.earlyProbeTimer != nil && s.earlyProbeTime <= deadline {
		return
	}
	loop := s.conn.loop
	s.earlyProbeTimer.Cancel()
	s.earlyProbeTime = deadline
	s.earlyProbeTimer = loop.ScheduleAfter(deadline-loop.now, func() {
		s.earlyProbeTimer = nil
		s.checkProbeTimer()
	})
}

func (l *Loop) scheduleProbeScan() {
	l.ScheduleAfter(probeScanInterval, l.checkProbeTimers)
}

func (l *Loop) checkProbeTimers() {
	sessions := l.probeList.takeAll()
	for group := range slices.Chunk(sessions, datagramBatchSize) {
		l.prefetchSessions(group)
		for _, session := range group {
			session.isInProbeList = false
			session.checkProbeTimer()
		}
	}
	clear(sessions)
}

func (s *datagramSession) checkProbeTimer() {
	if s.conn.state == stateClosed {
		return
	}
	awaiter, isAwaiter := s.conn.handler.(InputAwaiter)
	if s.stream.CheckTimeout(s.conn.loop.GetInputHorizon(), isAwaiter && awaiter.IsAwaitingInput(s.conn)) {
		s.scheduleOutput()
	}
}
