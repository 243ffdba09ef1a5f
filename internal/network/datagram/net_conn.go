package datagram

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// ClientConn is the client's end of a connection on a blocking socket of the standard library, for
// any operating system. One goroutine must keep calling Read, which also runs the timer; another
// may call Write.
type ClientConn struct {
	socket          net.Conn
	ticket          *Ticket
	isAwaitingInput func() bool
	startTime       time.Time

	// Only Read uses these fields.
	receiveBuffer   [MaxPacketSize]byte
	payload         []byte
	readError       error
	isRepeatingRead bool

	mutex      sync.Mutex
	hasRoom    sync.Cond
	stream     Stream
	sendBuffer [MaxPacketSize]byte
	// timerDeadline is the socket's read deadline, or 0.
	timerDeadline time.Duration
	isClosed      bool
}

// UpgradeOptions configures Upgrade and ResumeConnection.
type UpgradeOptions struct {
	// IsAwaitingInput reports whether the application expects data. It is called from Read.
	IsAwaitingInput func() bool
	// LimitsPacketRate is Stream.LimitPacketRate.
	LimitsPacketRate bool
	// TLSConfig is that of the handshake. Its Time and VerifyConnection also apply to each resumption.
	TLSConfig *tls.Config
}

// Upgrade turns a new TCP or TLS connection to a gateway into a datagram connection, and checks that
// packets pass. The caller closes control afterwards, and earlier to cancel.
func Upgrade(ctx context.Context, control net.Conn, options UpgradeOptions) (*ClientConn, error) {
	startTime := time.Now()
	connectionID, err := requestGrant(control)
	if err != nil {
		return nil, err
	}
	upgradeDuration := time.Since(startTime)
	var state *tls.ConnectionState
	if tlsConn, isTLS := control.(*tls.Conn); isTLS {
		state = new(tlsConn.ConnectionState())
	}
	address, err := netip.ParseAddrPort(control.RemoteAddr().String())
	if err != nil {
		return nil, WrapPathError(err)
	}
	stream, ticket, err := ExportStream(state, connectionID, address, true)
	if err != nil {
		return nil, err
	}
	if ticket != nil {
		ticket.server = newServerIdentity(options.TLSConfig, state)
	}
	c, err := connectStream(address, stream, ticket, options)
	if err != nil {
		return nil, WrapPathError(err)
	}
	defer context.AfterFunc(ctx, func() { _ = c.socket.Close() })()
	if err := c.checkPath(upgradeDuration); err != nil {
		_ = c.Close()
		return nil, cmp.Or(ctx.Err(), err)
	}
	return c, nil
}

// ResumeConnection opens the connection of a ticket from ClientConn.GetTicket without any I/O. If the gateway does not
// have the ticket, Read returns ErrReset after the first Write.
func ResumeConnection(ticket *Ticket, options UpgradeOptions) (*ClientConn, error) {
	if err := ticket.server.verifyResumption(); err != nil {
		return nil, err
	}
	address := ticket.PeerAddress
	stream, successor, err := RedeemTicket(ticket, true)
	if err != nil {
		return nil, err
	}
	return connectStream(address, stream, successor, options)
}

func connectStream(address netip.AddrPort, stream Stream, ticket *Ticket, options UpgradeOptions) (*ClientConn, error) {
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	c := &ClientConn{
		socket: socket, ticket: ticket, isAwaitingInput: options.IsAwaitingInput, startTime: time.Now(), stream: stream,
	}
	c.hasRoom.L = &c.mutex
	if options.LimitsPacketRate {
		c.stream.LimitPacketRate()
	}
	return c, nil
}

// GetTicket returns the ticket that succeeds the connection, or nil without TLS.
func (c *ClientConn) GetTicket() *Ticket { return c.ticket }

func requestGrant(control net.Conn) (connectionID uint64, err error) {
	_, err = io.WriteString(control, UpgradeRequest)
	answer := make([]byte, 0, wire.ClientMaxFrameSize)
	for err == nil && !IsAnswerComplete(answer) {
		var count int
		count, err = control.Read(answer[len(answer):cap(answer)])
		answer = answer[:len(answer)+count]
	}
	if !IsAnswerComplete(answer) {
		return 0, err
	}
	return ParseGrant(answer)
}

// checkPath keeps for Read what a server that closes the connection at once sends instead of an answer.
func (c *ClientConn) checkPath(upgradeDuration time.Duration) error {
	c.stream.StartPathCheck(time.Since(c.startTime), upgradeDuration)
	c.readError = c.sendPackets()
	for c.readError == nil && c.stream.IsCheckingPath() {
		c.payload, c.readError = c.receivePacket()
	}
	if c.stream.IsCheckingPath() {
		return WrapPathError(c.readError)
	}
	return nil
}

// Read implements io.Reader.
func (c *ClientConn) Read(buffer []byte) (int, error) {
	for len(c.payload) == 0 {
		if c.readError != nil {
			return 0, c.readError
		}
		c.payload, c.readError = c.receivePacket()
	}
	count := copy(buffer, c.payload)
	c.payload = c.payload[count:]
	return count, nil
}

func (c *ClientConn) receivePacket() (payload []byte, err error) {
	size, err := c.socket.Read(c.receiveBuffer[:])
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, c.handleTimeout(c.isAwaitingInput())
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		if err := c.handleSocketError(err); err != nil {
			return nil, err
		}
		return nil, c.sendPackets()
	}
	payload, err = c.stream.HandlePacket(time.Since(c.startTime), c.receiveBuffer[:size])
	if errors.Is(err, ErrDiscarded) {
		return nil, nil
	}
	c.stream.SetUnconsumedByteCount(0)
	if err == nil {
		err = c.sendPackets()
	}
	c.hasRoom.Signal()
	return payload, err
}

// handleSocketError returns err, unless an ICMP message may have caused it and the stream first probes the server.
func (c *ClientConn) handleSocketError(err error) error {
	if _, isSystemError := errors.AsType[*os.SyscallError](err); isSystemError && !c.isClosed {
		return c.stream.HandleReset(time.Since(c.startTime), err)
	}
	return err
}

// handleTimeout follows a read that has reached its deadline. Such a read ignores the packets in the socket. So
// if the process has been stalled beyond the deadline, the timer is checked only after one more read.
func (c *ClientConn) handleTimeout(isAwaitingInput bool) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Since(c.startTime)
	c.isRepeatingRead = !c.isRepeatingRead && isAwaitingInput && now-c.timerDeadline > 2*timerGranularity
	if c.isRepeatingRead {
		return c.socket.SetReadDeadline(time.Now().Add(timerGranularity))
	}
	c.timerDeadline = 0
	if err := cmp.Or(c.socket.SetReadDeadline(time.Time{}), c.stream.CheckTimeout(now, isAwaitingInput)); err != nil {
		return err
	}
	return c.sendPackets()
}

// Write implements io.Writer. It blocks while earlier data waits for the peer's window.
func (c *ClientConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for !c.isClosed && c.stream.IsWriteBlocked() {
		c.hasRoom.Wait()
	}
	if c.isClosed {
		return 0, net.ErrClosed
	}
	c.stream.Write(time.Since(c.startTime), data)
	err := c.sendPackets()
	if err != nil {
		// The write has consumed the socket's pending error, so Read must be woken by other means.
		_ = c.socket.Close()
	}
	return len(data), err
}

// sendPackets sends the packets that are due and sets the read deadline if the timer has started or moved forward.
func (c *ClientConn) sendPackets() error {
	for c.stream.HasPacket() {
		_, err := c.socket.Write(c.stream.BuildPacket(c.sendBuffer[:]))
		if err != nil && c.handleSocketError(err) != nil {
			return err
		}
	}
	deadline, isRunning := c.stream.GetProbeDeadline()
	if isRunning && (c.timerDeadline == 0 || deadline < c.timerDeadline) {
		c.timerDeadline = deadline
		return c.socket.SetReadDeadline(c.startTime.Add(deadline))
	}
	return nil
}

// Close tells the peer, without waiting for it, and interrupts Read and Write.
func (c *ClientConn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return nil
	}
	c.isClosed = true
	c.hasRoom.Broadcast()
	c.stream.Close()
	return errors.Join(c.sendPackets(), c.socket.Close())
}
