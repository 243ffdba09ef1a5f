package eventloop

import (
	"crypto/tls"
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/network/datagram"
)

// InputAwaiter is implemented by the Handler of a dialed datagram connection. Input that is lost is
// requested again only while IsAwaitingInput is true, or when later packets reveal the loss.
type InputAwaiter interface {
	IsAwaitingInput(conn *Conn) bool
}

// datagramSession is the state of a Conn that has switched to datagrams. A dialed one has its own
// connected socket or uses the loop's sharedSocket; an accepted one shares the socket of its endpoint.
type datagramSession struct {
	conn     *Conn
	endpoint *DatagramEndpoint
	stream   datagram.Stream
	// peer is the source of the newest authentic packet of an accepted connection.
	peer    rawAddress
	hasPeer bool
	// silentSweepCount counts the keep-alive sweeps since the last packet of an accepted connection.
	silentSweepCount uint8
	isInProbeList    bool
	sharesSocket     bool
	probeListIndex   int32
	// probeTimer runs when the input horizon reaches probeTime, which is 0 while it is not scheduled.
	probeTimer    *Timer
	probeTime     time.Duration
	sourceControl []byte
	// ticket succeeds a dialed connection with TLS.
	ticket *datagram.Ticket
}

// IsDatagram reports whether the connection has switched to datagrams.
func (c *Conn) IsDatagram() bool { return c.datagram != nil }

// exportStream is datagram.ExportStream for an open TCP connection.
func (c *Conn) exportStream(connectionID uint64, isClient bool) (datagram.Stream, *datagram.Ticket, error) {
	var state *tls.ConnectionState
	if c.tls != nil {
		state = c.tls.state
	}
	return datagram.ExportStream(state, connectionID, c.remoteAddress, isClient)
}

// switchToDatagrams closes the TCP socket and continues the connection in session.
func (c *Conn) switchToDatagrams(session *datagramSession) {
	c.releaseSocket()
	session.conn, c.datagram, c.tls = c, session, nil
	session.stream.SetBufferPool(&c.loop.buffers)
	c.isReadable, c.hasPeerClosed, c.isWriteBlocked = false, false, false
}

func (s *datagramSession) handlePacket(packet []byte, source *rawAddress) {
	conn := s.conn
	previousNumber, wasCheckingPath := s.stream.GetReceivedNumber(), s.stream.IsCheckingPath()
	payload, err := s.stream.HandlePacket(conn.loop.now, packet)
	if errors.Is(err, datagram.ErrDiscarded) {
		return
	}
	if s.stream.GetReceivedNumber() > previousNumber {
		s.peer, s.hasPeer, s.silentSweepCount = *source, true, 0
	}
	if s.endpoint != nil {
		s.endpoint.load.ObservePacket(conn.loop.now, &s.stream)
	} else if wasCheckingPath {
		conn.handler.(*upgradeHandler).finishUpgrade(conn)
	}
	if conn.state == stateClosed {
		return
	}
	if len(payload) > 0 && len(conn.input) > 0 {
		conn.input = conn.loop.buffers.Append(conn.input, payload)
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
		s.flush()
		if !conn.isWriteBlocked {
			conn.reportDrain()
		}
	}
	if s.endpoint == nil {
		s.stream.StopIdleTimer(s.isAwaitingInput())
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

func (s *datagramSession) moveOutputToStream() {
	conn, loop := s.conn, s.conn.loop
	if conn.output != nil && conn.state != stateClosed {
		for _, segment := range conn.output.segments[conn.output.headIndex:] {
			s.stream.Write(loop.now, segment)
		}
		loop.outputPool.release(&conn.output)
		s.watchProbeTimer()
	}
}

// flush moves the connection's output to the stream and sends the packets that are due.
func (s *datagramSession) flush() {
	conn := s.conn
	if conn.state == stateClosed {
		return
	}
	s.moveOutputToStream()
	err := s.sendPackets()
	conn.isWriteBlocked = s.stream.IsWriteBlocked()
	if err != nil {
		conn.abort(err)
	} else if s.stream.HasPendingReset() {
		s.watchProbeTimer()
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
	if s.sharesSocket {
		s.conn.loop.sharedSocket.sendPackets(s)
		return nil
	}
	for buffer := s.conn.loop.packetBuffer[:]; s.stream.HasPacket(); {
		s.conn.loop.sentPacketCount.Add(1)
		// A packet that a full socket refuses counts as lost.
		_, errno := sendBytes(int(s.conn.fd), s.stream.BuildPacket(buffer))
		if errno != 0 && errno != unix.EAGAIN && errno != unix.ENOBUFS &&
			s.stream.HandleReset(s.conn.loop.now, errno) != nil {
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
	} else if s.sharesSocket {
		delete(s.conn.loop.sharedSocket.sessions, s.stream.GetConnectionID())
	}
}

// receivePackets empties the socket of a dialed connection. The peer's window bounds the work.
func (s *datagramSession) receivePackets() {
	conn := s.conn
	batch := conn.loop.getReceiveBatch()
	for count := datagramBatchSize; count == datagramBatchSize && conn.state != stateClosed; {
		var errno unix.Errno
		count, errno = batch.receivePackets(int(conn.fd))
		if errno != 0 && errno != unix.EAGAIN {
			if err := s.stream.HandleReset(conn.loop.now, errno); err != nil {
				conn.abort(err)
				return
			}
			s.scheduleOutput()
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
