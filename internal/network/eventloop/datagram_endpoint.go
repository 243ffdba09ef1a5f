package eventloop

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/network/datagram"
)

// A connection ID holds a socket index in its first byte, which the kernel uses to select the
// socket, then a 24-bit slot index and 32 random bits.
const (
	maxSocketCount = 1 << 8
	maxSlotCount   = 1 << 24
	// endpointBufferSize is requested for the buffers of each socket. The kernel caps it at
	// net.core.rmem_max and wmem_max.
	endpointBufferSize = 16 << 20
	// minEndpointBufferSize holds about 100 ms of a busy loop's input. If the kernel grants a socket
	// less, an endpoint takes several sockets.
	minEndpointBufferSize = 8 << 20
	// maxBatchesPerIteration keeps a flood of packets from starving the rest of the loop. It is high,
	// because a packet that overflows the socket costs its client a timeout.
	maxBatchesPerIteration = 32
	// minResetPort is the lowest source port that gets a reset. Services on lower ports, such as chargen,
	// answer any packet, so one packet with their address as its source would start an endless exchange.
	minResetPort = 1024
)

// ErrDatagramLimit means that the endpoints of an address have their maximum number of connections.
var ErrDatagramLimit = errors.New("datagram connection limit reached")

var errAlreadyUpgraded = errors.New("the connection has already switched to datagrams")

// DatagramEndpoint holds the UDP sockets that the accepted datagram connections of one loop share.
type DatagramEndpoint struct {
	loop *Loop
	// sockets have consecutive indexes from firstSocketIndex. The first one sends all packets.
	sockets          []*datagramSocket
	firstSocketIndex int
	isWildcard       bool
	output           *datagramBatch
	load             datagram.LoadMeter

	// sessions and resumptions are indexed by slot. A slot is free if it has neither.
	sessions    []*datagramSession
	resumptions []*resumption
	freeSlots   []int
	// spareTicketCount is the number of further closed connections whose tickets the endpoint keeps.
	spareTicketCount int
	// remainingCount, which the endpoints of an address share, is the number of further connections.
	remainingCount *atomic.Int64
}

type datagramSocket struct {
	endpoint      *DatagramEndpoint
	fd            int
	continueTimer *Timer
}

// ListenDatagrams binds an endpoint for each loop to address, whose port must not be 0. Together they
// take up to maxConnectionCount connections. The loops must not be running yet.
func ListenDatagrams(address netip.AddrPort, loops []*Loop, maxConnectionCount int) ([]*DatagramEndpoint, error) {
	return listenDatagrams(address, loops, maxConnectionCount, endpointBufferSize)
}

func listenDatagrams(
	address netip.AddrPort, loops []*Loop, maxConnectionCount, bufferSize int,
) ([]*DatagramEndpoint, error) {
	if len(loops) > maxSocketCount {
		return nil, fmt.Errorf("listen on udp %s: %d loops exceed the limit of %d", address, len(loops), maxSocketCount)
	}
	if err := checkDatagramPortFree(address); err != nil {
		return nil, fmt.Errorf("listen on udp %s: %w", address, err)
	}
	endpoints, remainingCount, socketIndex := make([]*DatagramEndpoint, len(loops)), new(atomic.Int64), 0
	maxConnectionCount = min(maxConnectionCount, maxSlotCount/2) // The other slots hold tickets.
	remainingCount.Store(int64(maxConnectionCount))
	for index, loop := range loops {
		endpoint := &DatagramEndpoint{
			loop: loop, firstSocketIndex: socketIndex, isWildcard: address.Addr().IsUnspecified(),
			output: newDatagramBatch(), remainingCount: remainingCount,
			spareTicketCount: max(maxConnectionCount/len(loops), 1),
		}
		for totalSize := 0; totalSize < minEndpointBufferSize && len(endpoint.sockets) < maxSocketCount/len(loops); {
			grantedSize, err := endpoint.addSocket(address, bufferSize)
			if err != nil {
				return nil, fmt.Errorf("listen on udp %s: %w", address, err)
			}
			totalSize += grantedSize
		}
		endpoint.scheduleSweep(0)
		socketIndex += len(endpoint.sockets)
		endpoints[index], loop.endpoints = endpoint, append(loop.endpoints, endpoint)
	}
	return endpoints, nil
}

// checkDatagramPortFree binds without SO_REUSEPORT. With it, bind would join the sockets of another
// process of the same user, and the indexes in connection IDs would select the wrong sockets.
func checkDatagramPortFree(address netip.AddrPort) error {
	// A child process would hold a copy of the socket until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	fd, err := createSocket(address.Addr(), unix.SOCK_DGRAM, SocketOptions{})
	if err != nil {
		return err
	}
	defer closeDescriptor(fd)
	return unix.Bind(fd, toSockaddr(address))
}

// addSocket returns the size of the new socket's receive buffer.
func (e *DatagramEndpoint) addSocket(address netip.AddrPort, bufferSize int) (grantedSize int, err error) {
	fd, err := createSocket(address.Addr(), unix.SOCK_DGRAM,
		SocketOptions{ReceiveBufferSize: bufferSize, SendBufferSize: bufferSize})
	if err != nil {
		return 0, err
	}
	socket := &datagramSocket{endpoint: e, fd: fd}
	// The program returns the first byte of the packet: the index of a socket in order of binding.
	program := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS}, {Code: unix.BPF_RET | unix.BPF_A}}
	err = errors.Join(
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
		unix.Bind(fd, toSockaddr(address)))
	if err == nil {
		err = unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF,
			&unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	}
	if err == nil {
		grantedSize, err = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
	}
	if err == nil {
		err = e.loop.register(fd, unix.EPOLLIN, socket)
	}
	if err != nil {
		closeDescriptor(fd)
		return 0, err
	}
	e.sockets = append(e.sockets, socket)
	return grantedSize, nil
}

// Upgrade answers the datagram.UpgradeRequest of an accepted connection of the endpoint's loop. The
// connection releases its descriptor and continues over datagrams with the same handler.
func (e *DatagramEndpoint) Upgrade(conn *Conn) error {
	isReserved := e.reserveConnection()
	if !isReserved {
		return ErrDatagramLimit
	}
	err := e.addSession(conn)
	if err != nil {
		e.remainingCount.Add(1)
	}
	return err
}

func (e *DatagramEndpoint) reserveConnection() (isReserved bool) {
	isReserved = e.remainingCount.Add(-1) >= 0
	if !isReserved {
		e.remainingCount.Add(1)
	}
	return isReserved
}

// GetRemainingCount returns the number of further connections that the endpoints of the address accept.
func (e *DatagramEndpoint) GetRemainingCount() int { return int(e.remainingCount.Load()) }

func (e *DatagramEndpoint) addSession(conn *Conn) error {
	if conn.IsDatagram() {
		// The connection no longer has the TLS state, so a second session would be unencrypted.
		return errAlreadyUpgraded
	}
	if len(e.freeSlots) == 0 {
		e.freeSlots = append(e.freeSlots, len(e.sessions))
		e.sessions, e.resumptions = append(e.sessions, nil), append(e.resumptions, nil)
	}
	slot := e.freeSlots[len(e.freeSlots)-1]
	connectionID := uint64(e.firstSocketIndex+slot%len(e.sockets)) | uint64(slot)<<8 | uint64(rand.Uint32())<<32
	stream, ticket, err := conn.exportStream(connectionID, false)
	if err != nil {
		return err
	}
	session := &datagramSession{endpoint: e, stream: stream}
	if e.isWildcard {
		// The client accepts packets only from the address that it dialed.
		local, err := unix.Getsockname(int(conn.fd))
		if err != nil {
			return err
		}
		session.sourceControl = buildSourceControl(fromSockaddr(local).Addr())
	}
	conn.writeCopy(datagram.AppendGrant(nil, connectionID))
	conn.Flush()
	if conn.state == stateClosed {
		return conn.closeReason
	}
	e.sessions[slot], e.freeSlots = session, e.freeSlots[:len(e.freeSlots)-1]
	if ticket != nil {
		e.resumptions[slot] = &resumption{ticket: ticket, listener: conn.listener, sourceControl: session.sourceControl}
	}
	conn.switchToDatagrams(session)
	e.loop.ScheduleAfter(datagram.PathTimeout, func() {
		if !session.hasPeer {
			conn.abort(datagram.ErrPathBlocked)
		}
	})
	return nil
}

func getSlot(connectionID uint64) int { return int(connectionID >> 8 % maxSlotCount) }

// getSlotOwner returns the session in the slot of connectionID, which may have another ID, or nil.
func (e *DatagramEndpoint) getSlotOwner(connectionID uint64) *datagramSession {
	if slot := getSlot(connectionID); slot < len(e.sessions) {
		return e.sessions[slot]
	}
	return nil
}

// removeSession keeps the slot for a resumption if it can.
func (e *DatagramEndpoint) removeSession(session *datagramSession) {
	slot := getSlot(session.stream.GetConnectionID())
	if e.sessions[slot] != session {
		return // resumeSession is replacing it.
	}
	e.sessions[slot] = nil
	e.remainingCount.Add(1)
	if e.resumptions[slot] != nil && session.hasPeer && e.spareTicketCount > 0 {
		e.spareTicketCount--
	} else {
		e.releaseSlot(slot)
	}
}

func (e *DatagramEndpoint) releaseSlot(slot int) {
	e.resumptions[slot], e.freeSlots = nil, append(e.freeSlots, slot)
}

func (s *datagramSocket) handleEvents(uint32) { s.receivePackets() }

func (s *datagramSocket) receivePackets() {
	s.continueTimer.Cancel()
	e := s.endpoint
	e.load.ObserveDelay(e.loop.now, max(e.loop.delays.input, e.loop.delays.output))
	batch := e.loop.getReceiveBatch()
	for range maxBatchesPerIteration {
		count, _ := batch.receivePackets(s.fd) // an unconnected socket reports only EAGAIN
		// One epoll event stands for many packets.
		e.loop.poller.windowEventCount += max(count-1, 0)
		e.prefetchPackets(batch, count)
		for index := range count {
			e.routePacket(batch.getPacket(index), &batch.addresses[index])
		}
		if count < datagramBatchSize {
			return
		}
	}
	e.loop.poller.isSaturated = true
	e.load.ObserveBacklog(e.loop.now)
	s.continueTimer = e.loop.ScheduleAfter(0, s.receivePackets)
}

// routePacket passes a packet to its connection. A source that the connection does not accept gets the same
// answer as an unknown connection ID, so it cannot search for valid IDs: a reset, which is smaller than its packet.
func (e *DatagramEndpoint) routePacket(packet []byte, source *rawAddress) {
	connectionID, isPacket := datagram.ParseConnectionID(packet)
	if !isPacket {
		return
	}
	session := e.getSlotOwner(connectionID)
	if session == nil || session.stream.GetConnectionID() != connectionID {
		session = e.resumeSession(getSlot(connectionID), packet, source)
	}
	if session != nil && session.acceptsSource(source) {
		session.handlePacket(packet, source)
	} else if source.getPort() >= minResetPort {
		e.output.addPacket(e.sockets[0].fd, copy(e.output.getNextBuffer(), packet[:datagram.ResetSize]), source, nil)
	}
}

// acceptsSource is true only for the host that completed the TCP handshake. Without encryption the port is
// fixed by the first packet, because nothing else distinguishes the client from other users of its host.
func (s *datagramSession) acceptsSource(source *rawAddress) bool {
	if s.hasPeer && s.peer == *source {
		return true
	}
	return (!s.hasPeer || s.stream.IsEncrypted()) && source.getHost() == s.conn.remoteAddress.Addr()
}

func (e *DatagramEndpoint) flushOutput() { e.output.sendPackets(e.sockets[0].fd) }

// handleLoopStop closes the endpoint's connections before the first of its sockets.
func (s *datagramSocket) handleLoopStop() {
	e := s.endpoint
	for _, session := range e.sessions {
		if session != nil {
			session.conn.handleLoopStop()
		}
	}
	e.flushOutput()
	e.loop.release(s.fd)
}
