package logclient

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/palomar-seats/packlog/internal/network/datagram"
	"github.com/palomar-seats/packlog/internal/protocol/clientcore"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// The read buffer grows when a read fills it. A process may have thousands of connections that rarely do.
	minReadBufferSize, maxReadBufferSize = 1 << 10, 2 * wire.ClientMaxFrameSize
	// maxOutputSize is several windows of the largest requests. Only resends to a gateway that has
	// stopped reading can reach it.
	maxOutputSize = 8 * wire.ClientMaxInFlight * wire.ClientMaxFrameSize
)

// connection is one attempt to reach a gateway. It has a reading and a writing goroutine, so no
// caller ever blocks on the network, and frames queued during a write leave in the next single write.
type connection struct {
	client        *Client
	events        *clientcore.Connection
	address       string
	usesDatagrams bool
	isOptional    bool
	// ticket, unless it is nil, replaces the handshake.
	ticket *datagram.Ticket
	// ctx ends when the session has left the connection.
	ctx   context.Context
	close context.CancelFunc
	wake  chan struct{}

	// The client's mutex guards these fields.
	output         []byte
	isWriterActive bool
}

func startConnection(client *Client, events *clientcore.Connection) *connection {
	c := &connection{
		client: client, events: events, address: events.GetAddress(), usesDatagrams: events.UsesDatagrams(),
		isOptional: events.IsOptional(), ticket: events.GetTicket(), wake: make(chan struct{}, 1),
	}
	c.ctx, c.close = context.WithCancel(context.Background())
	client.goroutines.Go(c.open)
	return c
}

// open dials, and leaves the connection to new goroutines, because the handshake has grown the stack of this one.
func (c *connection) open() {
	stream, socket, err := c.dialGateway()
	if err != nil {
		c.reportFailure(err)
		return
	}
	c.callSession(func() {
		if datagrams, isDatagram := stream.(*datagram.ClientConn); isDatagram {
			c.events.SetTicket(datagrams.GetTicket())
		}
		c.events.OnConnected(c.client.getTime())
	})
	c.client.goroutines.Go(func() { c.writeFrames(stream) })
	c.client.goroutines.Go(func() {
		defer socket.Close()
		defer context.AfterFunc(c.ctx, func() { _ = socket.Close() })()
		c.reportFailure(c.readFrames(stream))
	})
}

func (c *connection) reportFailure(err error) {
	if c.client.config.TLSConfig == nil && isClosedByPeer(err) {
		err = fmt.Errorf("%w (the gateway has stopped, or it expects TLS and a credential)", err)
	}
	c.callSession(func() {
		c.close()
		c.events.OnDisconnected(c.client.getTime(), err)
	})
}

func isClosedByPeer(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, datagram.ErrReset) ||
		errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

// callSession runs action under the mutex unless the session has left this connection.
func (c *connection) callSession(action func()) {
	c.client.mutex.Lock()
	defer c.client.unlock()
	if c.ctx.Err() == nil {
		action()
	}
}

// dialGateway also returns the socket below TLS. Closing that never blocks, and interrupts a read and a write.
func (c *connection) dialGateway() (stream io.ReadWriter, socket io.Closer, err error) {
	if c.ticket != nil {
		datagrams, err := datagram.ResumeConnection(c.ticket, c.getUpgradeOptions())
		return datagrams, datagrams, err
	}
	if c.usesDatagrams && c.client.config.Transport == TransportAuto {
		if err := checkRecentFallback(c.address); err != nil {
			return nil, nil, err
		}
	}
	tcpSocket, err := c.client.config.Dial(c.ctx, c.address)
	if err != nil {
		return nil, nil, err
	}
	defer context.AfterFunc(c.ctx, func() { _ = tcpSocket.Close() })()
	control := tcpSocket
	if config := c.client.config.TLSConfig; config != nil {
		tlsStream := tls.Client(tcpSocket, buildConnectionTLSConfig(config, c.address, c.isOptional))
		if err := tlsStream.HandshakeContext(c.ctx); err != nil {
			_ = tcpSocket.Close()
			return nil, nil, fmt.Errorf("TLS handshake: %w", err)
		}
		control = tlsStream
	}
	if !c.usesDatagrams {
		return control, tcpSocket, nil
	}
	defer tcpSocket.Close()
	datagrams, err := c.upgradeToDatagrams(c.ctx, control)
	return datagrams, datagrams, err
}

func (c *connection) isAwaitingInput() (isAwaiting bool) {
	c.callSession(func() { isAwaiting = c.events.IsWaiting() })
	return isAwaiting
}

func (c *connection) readFrames(stream io.Reader) error {
	buffer := make([]byte, minReadBufferSize)
	for size := 0; ; {
		readSize, err := stream.Read(buffer[size:])
		size += readSize
		if size == len(buffer) && size < maxReadBufferSize {
			buffer = append(buffer, make([]byte, maxReadBufferSize-size)...)
		}
		consumed := size
		c.callSession(func() {
			consumed = c.events.Receive(c.client.getTime(), buffer[:size])
		})
		size = copy(buffer, buffer[consumed:size])
		if err != nil {
			return err
		}
	}
}

// Close implements clientcore.Link.
func (c *connection) Close() { c.close() }

// Send implements clientcore.Link.
func (c *connection) Send(frame []byte) {
	// A gateway that reads this backlog sees the dropped frames as a gap, which the session repairs.
	if len(c.output) < maxOutputSize {
		c.output = append(c.output, frame...)
	}
	if !c.isWriterActive {
		c.isWriterActive = true
		c.wake <- struct{}{}
	}
}

// writeFrames stops at the first error without reporting it. The reader then still receives the
// gateway's error frame, which says more, or the session's pong timeout ends the connection.
func (c *connection) writeFrames(stream io.Writer) {
	var frames []byte
	for {
		select {
		case <-c.wake:
		case <-c.ctx.Done():
			return
		}
		for frames = c.swapOutput(frames); len(frames) > 0; frames = c.swapOutput(frames) {
			if _, err := stream.Write(frames); err != nil {
				return
			}
		}
	}
}

// swapOutput exchanges the written buffer for the queued frames.
func (c *connection) swapOutput(written []byte) []byte {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	frames := c.output
	c.output, c.isWriterActive = written[:0], len(frames) > 0
	return frames
}
