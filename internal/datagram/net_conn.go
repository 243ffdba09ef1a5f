package datagram

import (
	"context"
	"crypto/cipher"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"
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
	isTimerSet bool
	isClosed   bool
}

// Upgrade turns a new TCP or TLS connection to a gateway into a datagram connection. The caller
// closes control afterwards, and earlier to cancel. isAwaitingInput reports whether the application
// expects data; it is called from Read.
func Upgrade(ctx context.Context, control net.Conn, isAwaitingInput func() bool) (*ClientConn, error) {
	if _, err := io.WriteString(control, UpgradeRequest); err != nil {
		return nil, err
	}
	grant := make([]byte, GrantSize)
	if _, err := io.ReadFull(control, grant); err != nil {
		return nil, err
	}
	connectionID, err := ParseGrant(grant)
	var aead cipher.AEAD
	if tlsConn, isTLS := control.(*tls.Conn); isTLS && err == nil {
		aead, err = ExportCipher(tlsConn.ConnectionState())
	}
	if err != nil {
		return nil, err
	}
	socket, err := new(net.Dialer).DialContext(ctx, "udp", control.RemoteAddr().String())
	if err != nil {
		return nil, err
	}
	c := &ClientConn{socket: socket, isAwaitingInput: isAwaitingInput, startTime: time.Now(), stream: NewStream(connectionID, aead, true)}
	c.hasRoom.L = &c.mutex
	return c, nil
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
		c.isTimerSet, err = false, c.socket.SetReadDeadline(time.Time{})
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
	for !c.isClosed && c.stream.GetUnsentByteCount() > 0 {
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

// sendPackets sends the packets that are due and sets the read deadline if the timer has started.
func (c *ClientConn) sendPackets() error {
	for c.stream.HasPacket() {
		if _, err := c.socket.Write(c.stream.BuildPacket(c.sendBuffer[:])); err != nil {
			return err
		}
	}
	if deadline, isRunning := c.stream.GetProbeDeadline(); isRunning && !c.isTimerSet {
		c.isTimerSet = true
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
