package datagram

import (
	"cmp"
	"context"
	"crypto/cipher"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/internal/wire"
)

// ClientConn is the client's end of a connection on a blocking socket of the standard library, for
// any operating system. One goroutine must keep calling Read, which also runs the timer; another
// may call Write.
type ClientConn struct {
	socket          net.Conn
	isAwaitingInput func() bool
	startTime       time.Time

	// Only Read uses these fields.
	receiveBuffer [MaxPacketSize]byte
	payload       []byte
	readError     error

	mutex      sync.Mutex
	hasRoom    sync.Cond
	stream     Stream
	sendBuffer [MaxPacketSize]byte
	// timerDeadline is the socket's read deadline, or 0.
	timerDeadline time.Duration
	isClosed      bool
}

// UpgradeOptions configures Upgrade.
type UpgradeOptions struct {
	// IsAwaitingInput reports whether the application expects data. It is called from Read.
	IsAwaitingInput func() bool
	// LimitsPacketRate is Stream.LimitPacketRate.
	LimitsPacketRate bool
}

// Upgrade turns a new TCP or TLS connection to a gateway into a datagram connection, and checks that
// packets pass. The caller closes control afterwards, and earlier to cancel.
func Upgrade(ctx context.Context, control net.Conn, options UpgradeOptions) (*ClientConn, error) {
	startTime := time.Now()
	connectionID, err := requestGrant(control)
	var aead cipher.AEAD
	if tlsConn, isTLS := control.(*tls.Conn); isTLS && err == nil {
		aead, err = ExportCipher(tlsConn.ConnectionState())
	}
	if err != nil {
		return nil, err
	}
	check := NewPathCheck(time.Since(startTime))
	socket, err := new(net.Dialer).DialContext(ctx, "udp", control.RemoteAddr().String())
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrPathBlocked, err)
	}
	c := &ClientConn{
		socket: socket, isAwaitingInput: options.IsAwaitingInput, startTime: startTime,
		stream: NewStream(connectionID, aead, true),
	}
	c.hasRoom.L = &c.mutex
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	if err := c.checkPath(check); err != nil {
		_ = c.Close()
		return nil, cmp.Or(ctx.Err(), err)
	}
	if options.LimitsPacketRate {
		c.stream.LimitPacketRate()
	}
	return c, nil
}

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

func (c *ClientConn) checkPath(check PathCheck) error {
	for !c.stream.HasReceivedPacket() {
		if err := check.QueueProbe(&c.stream); err != nil {
			return err
		}
		err := errors.Join(c.sendPackets(), c.socket.SetReadDeadline(time.Now().Add(check.Interval)))
		for err == nil && !c.stream.HasReceivedPacket() {
			err = c.receivePathAnswer()
		}
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return fmt.Errorf("%w: %w", ErrPathBlocked, err)
		}
	}
	return c.socket.SetReadDeadline(time.Time{})
}

// receivePathAnswer keeps for Read what a server that closes the connection at once sends instead.
func (c *ClientConn) receivePathAnswer() error {
	size, err := c.socket.Read(c.receiveBuffer[:])
	if err != nil {
		return err
	}
	payload, err := c.stream.HandlePacket(time.Since(c.startTime), c.receiveBuffer[:size])
	switch {
	case errors.Is(err, ErrDiscarded):
		return nil
	case !c.stream.HasReceivedPacket():
		return err
	default:
		c.payload, c.readError = payload, err
		return nil
	}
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
	isTimeout := errors.Is(err, os.ErrDeadlineExceeded)
	if err != nil && !isTimeout {
		return nil, err
	}
	isAwaitingInput := isTimeout && c.isAwaitingInput()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := time.Since(c.startTime); isTimeout {
		c.stream.CheckTimeout(now, isAwaitingInput)
		c.timerDeadline, err = 0, c.socket.SetReadDeadline(time.Time{})
	} else if payload, err = c.stream.HandlePacket(now, c.receiveBuffer[:size]); errors.Is(err, ErrDiscarded) {
		err = nil
	}
	c.stream.SetUnconsumedByteCount(0)
	if err == nil {
		err = c.sendPackets()
	}
	c.hasRoom.Signal()
	return payload, err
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
		if _, err := c.socket.Write(c.stream.BuildPacket(c.sendBuffer[:])); err != nil {
			return err
		}
	}
	if deadline, isRunning := c.stream.GetProbeDeadline(); isRunning && (c.timerDeadline == 0 || deadline < c.timerDeadline) {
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
