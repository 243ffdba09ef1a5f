package eventloop

import (
	"encoding/binary"
	"net/netip"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/network/datagram"
)

// sharedSocket carries the dialed datagram connections of one loop that have DialOptions.SharesSocket, so that one
// system call sends or receives the packets of many.
type sharedSocket struct {
	loop   *Loop
	fd     int
	source netip.Addr
	// sessions is indexed by connection ID. It is nil if the kernel has granted too small a buffer.
	sessions map[uint64]*datagramSession
	output   *datagramBatch
}

func (l *Loop) openSharedSocket(source netip.Addr) error {
	fd, err := createSocket(source, unix.SOCK_DGRAM,
		SocketOptions{ReceiveBufferSize: endpointBufferSize, SendBufferSize: endpointBufferSize})
	if err != nil {
		return err
	}
	socket := &sharedSocket{loop: l, fd: fd, source: source, output: newDatagramBatch()}
	if size, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF); size >= minEndpointBufferSize {
		socket.sessions = map[uint64]*datagramSession{}
	}
	if err = unix.Bind(fd, toSockaddr(netip.AddrPortFrom(source, 0))); err == nil {
		err = l.register(fd, unix.EPOLLIN, socket)
	}
	if err != nil {
		closeDescriptor(fd)
		return err
	}
	l.sharedSocket = socket
	return nil
}

// shareSocket adds the session of a dialed connection to the loop's shared socket, if that can carry it.
func (c *Conn) shareSocket(session *datagramSession, source netip.Addr) error {
	if !source.Is4() || !c.remoteAddress.Addr().Is4() {
		return nil
	}
	if c.loop.sharedSocket == nil {
		if err := c.loop.openSharedSocket(source); err != nil {
			return err
		}
	}
	socket, connectionID := c.loop.sharedSocket, session.stream.GetConnectionID()
	if socket.sessions == nil || socket.source != source || socket.sessions[connectionID] != nil {
		return nil
	}
	binary.NativeEndian.PutUint16(session.peer[:], unix.AF_INET)
	binary.BigEndian.PutUint16(session.peer[2:], c.remoteAddress.Port())
	copy(session.peer[4:], c.remoteAddress.Addr().AsSlice())
	session.sharesSocket, socket.sessions[connectionID] = true, session
	return nil
}

func (s *sharedSocket) sendPackets(session *datagramSession) {
	for session.stream.HasPacket() {
		s.loop.sentPacketCount.Add(1)
		s.output.addPacket(s.fd, len(session.stream.BuildPacket(s.output.getNextBuffer())), &session.peer, nil)
	}
}

// flushOutput may be called on a nil socket.
func (s *sharedSocket) flushOutput() {
	if s != nil {
		s.output.sendPackets(s.fd)
	}
}

// handleEvents empties the socket. The peers' windows bound the work.
func (s *sharedSocket) handleEvents(uint32) {
	batch := s.loop.getReceiveBatch()
	for count := datagramBatchSize; count == datagramBatchSize; {
		count, _ = batch.receivePackets(s.fd) // An unconnected socket reports only EAGAIN.
		s.loop.poller.windowEventCount += max(count-1, 0)
		var sessions [datagramBatchSize]*datagramSession
		var packetIndexes [datagramBatchSize]int
		knownCount := 0
		for index := range count {
			if packet := batch.getPacket(index); len(packet) >= datagram.ResetSize {
				if session := s.sessions[binary.LittleEndian.Uint64(packet)]; session != nil {
					sessions[knownCount], packetIndexes[knownCount] = session, index
					knownCount++
				}
			}
		}
		s.loop.prefetchSessions(sessions[:knownCount])
		for index, session := range sessions[:knownCount] {
			source := &batch.addresses[packetIndexes[index]]
			if session.conn.state != stateClosed &&
				netip.AddrPortFrom(source.getHost(), source.getPort()) == session.conn.remoteAddress {
				session.handlePacket(batch.getPacket(packetIndexes[index]), source)
			}
		}
	}
}

func (s *sharedSocket) handleLoopStop() {
	for _, session := range s.sessions {
		session.conn.handleLoopStop()
	}
	s.flushOutput()
	s.loop.release(s.fd)
}
