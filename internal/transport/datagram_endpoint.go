package transport

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/datagram"
)

// A connection ID holds the endpoint index in its first byte, which the kernel uses to select the
// socket, then a 24-bit slot index and 32 random bits.
const (
	maxEndpointCount = 1 << 8
	maxSlotCount     = 1 << 24
	// endpointBufferSize is requested for both socket buffers. The kernel caps it at
	// net.core.rmem_max and wmem_max.
	endpointBufferSize = 16 << 20
	// maxBatchesPerIteration keeps a flood of packets from starving the rest of the loop.
	maxBatchesPerIteration = 4
)

// ErrDatagramLimit means that an endpoint has its maximum number of connections.
var ErrDatagramLimit = errors.New("datagram connection limit reached")

// DatagramEndpoint is the UDP socket that the accepted datagram connections of one loop share.
type DatagramEndpoint struct {
	loop       *Loop
	fd         int
	index      int
	isWildcard bool
	output     *datagramBatch

	sessions           []*datagramSession
	freeSlots          []int
	maxConnectionCount int
	continueTimer      *Timer
}

// ListenDatagrams binds one socket per loop to address, whose port must not be 0. Each endpoint
// takes up to maxConnectionCount connections. The loops must not be running yet.
func ListenDatagrams(address netip.AddrPort, loops []*Loop, maxConnectionCount int) ([]*DatagramEndpoint, error) {
	if len(loops) > maxEndpointCount {
		return nil, fmt.Errorf("listen on udp %s: %d loops exceed the limit of %d", address, len(loops), maxEndpointCount)
	}
	if err := checkDatagramPortFree(address); err != nil {
		return nil, fmt.Errorf("listen on udp %s: %w", address, err)
	}
	endpoints := make([]*DatagramEndpoint, len(loops))
	for index, loop := range loops {
		endpoints[index] = &DatagramEndpoint{
			loop: loop, index: index, isWildcard: address.Addr().IsUnspecified(),
			output: newDatagramBatch(), maxConnectionCount: min(maxConnectionCount, maxSlotCount),
		}
		if err := endpoints[index].openSocket(address); err != nil {
			return nil, fmt.Errorf("listen on udp %s: %w", address, err)
		}
		loop.endpoints = append(loop.endpoints, endpoints[index])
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

func (e *DatagramEndpoint) openSocket(address netip.AddrPort) (err error) {
	buffers := SocketOptions{ReceiveBufferSize: endpointBufferSize, SendBufferSize: endpointBufferSize}
	if e.fd, err = createSocket(address.Addr(), unix.SOCK_DGRAM, buffers); err != nil {
		return err
	}
	// The program returns the first byte of the packet: the index of a socket in order of binding.
	program := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS}, {Code: unix.BPF_RET | unix.BPF_A}}
	err = errors.Join(
		unix.SetsockoptInt(e.fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1),
		unix.Bind(e.fd, toSockaddr(address)))
	if err == nil {
		err = unix.SetsockoptSockFprog(e.fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF,
			&unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	}
	if err == nil {
		err = e.loop.register(e.fd, unix.EPOLLIN, e)
	}
	if err != nil {
		closeDescriptor(e.fd)
	}
	return err
}

// Upgrade answers the datagram.UpgradeRequest of an accepted connection of the endpoint's loop. The
// connection releases its descriptor and continues over datagrams with the same handler.
func (e *DatagramEndpoint) Upgrade(conn *Conn) error {
	if len(e.freeSlots) == 0 {
		if len(e.sessions) >= e.maxConnectionCount {
			return ErrDatagramLimit
		}
		e.freeSlots, e.sessions = append(e.freeSlots, len(e.sessions)), append(e.sessions, nil)
	}
	aead, err := conn.exportCipher()
	if err != nil {
		return err
	}
	slot := e.freeSlots[len(e.freeSlots)-1]
	connectionID := uint64(e.index) | uint64(slot)<<8 | uint64(rand.Uint32())<<32
	session := &datagramSession{endpoint: e, stream: datagram.NewStream(connectionID, aead, false)}
	if e.isWildcard {
		// The client accepts packets only from the address that it dialed.
		local, err := unix.Getsockname(int(conn.fd))
		if err != nil {
			return err
		}
		session.sourceControl = buildSourceControl(fromSockaddr(local).Addr())
	}
	conn.writeCopy(datagram.AppendGrant(nil, connectionID))
	if conn.Flush(); conn.state == stateClosed {
		return conn.closeReason
	}
	e.sessions[slot], e.freeSlots = session, e.freeSlots[:len(e.freeSlots)-1]
	conn.switchToDatagrams(session)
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

func (e *DatagramEndpoint) removeSession(session *datagramSession) {
	slot := getSlot(session.stream.GetConnectionID())
	e.sessions[slot], e.freeSlots = nil, append(e.freeSlots, slot)
}

func (e *DatagramEndpoint) handleEvents(uint32) { e.receivePackets() }

func (e *DatagramEndpoint) receivePackets() {
	e.continueTimer.Cancel()
	batch := e.loop.getReceiveBatch()
	for range maxBatchesPerIteration {
		count, _ := batch.receivePackets(e.fd) // an unconnected socket reports only EAGAIN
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
	e.continueTimer = e.loop.ScheduleAfter(0, e.receivePackets)
}

// routePacket passes a packet to its connection. Data is sent only to the host that completed the
// TCP handshake; any other source gets at most a reset, which is smaller than its packet.
func (e *DatagramEndpoint) routePacket(packet []byte, source *rawAddress) {
	connectionID, isPacket := datagram.ParseConnectionID(packet)
	if !isPacket {
		return
	}
	session := e.getSlotOwner(connectionID)
	if session == nil || session.stream.GetConnectionID() != connectionID {
		e.output.addPacket(e.fd, copy(e.output.getNextBuffer(), packet[:datagram.ResetSize]), source, nil)
	} else if (session.hasPeer && session.peer == *source) || source.getHost() == session.conn.remoteAddress.Addr() {
		session.handlePacket(packet, source)
	}
}

func (e *DatagramEndpoint) flushOutput() { e.output.sendPackets(e.fd) }

func (e *DatagramEndpoint) handleLoopStop() {
	for _, session := range e.sessions {
		if session != nil {
			session.conn.handleLoopStop()
		}
	}
	e.flushOutput()
	e.loop.release(e.fd)
}
