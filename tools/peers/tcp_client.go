package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"sync"
)

// The replicas of dragonboat and Aeron Cluster serve a minimal protocol over TCP.
// A request is a 4-byte size and the payload; it becomes one log entry. Replies
// are in request order: an 8-byte position (0 for a rejection) and the CRC-32
// that the state machine computed from the payload. A request of size 0 is a
// query, answered with 1 + the number of applied requests.
const (
	sizePrefixSize = 4
	replySize      = 12
	// maxInFlightCount bounds the unanswered requests of one connection.
	maxInFlightCount = 64
)

var errRejection = errors.New("the replica rejected the request or is not the leader")

func queryAppliedCount(ctx context.Context, address string) (uint64, error) {
	control, err := dialTCP(ctx, address, 0, 1)
	if err != nil {
		return 0, err
	}
	defer control.close()
	position, err := control.submitRequest(ctx, requestID{}, nil)
	return position - 1, err
}

func appendRequest(buffer, payload []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(buffer, uint32(len(payload))), payload...)
}

func parseReply(reply, payload []byte) (uint64, error) {
	position, checksum := binary.LittleEndian.Uint64(reply), binary.LittleEndian.Uint32(reply[8:])
	if position == 0 {
		return 0, errRejection
	}
	if expectedChecksum := crc32.ChecksumIEEE(payload); checksum != expectedChecksum {
		return 0, fmt.Errorf("%w: checksum %#x, expected %#x", errInvalidAcknowledgement, checksum, expectedChecksum)
	}
	return position, nil
}

// serialConnection has one request in flight and needs no goroutines.
type serialConnection struct {
	socket net.Conn
	buffer [sizePrefixSize + maxPayloadSize]byte
}

func (c *serialConnection) submitRequest(ctx context.Context, _ requestID, payload []byte) (uint64, error) {
	defer context.AfterFunc(ctx, c.close)()
	if _, err := c.socket.Write(appendRequest(c.buffer[:0], payload)); err != nil {
		return 0, err
	}
	reply := c.buffer[:replySize]
	if _, err := io.ReadFull(c.socket, reply); err != nil {
		return 0, err
	}
	return parseReply(reply, payload)
}

func (c *serialConnection) close() { _ = c.socket.Close() }

// pipelinedConnection coalesces the writes of concurrent requests.
type pipelinedConnection struct {
	socket   net.Conn
	unsent   chan *pendingCall
	sent     chan *pendingCall
	closed   chan struct{}
	shutDown func()
}

type pendingCall struct {
	payload []byte
	reply   chan [replySize]byte
}

func dialTCP(ctx context.Context, address string, connectionIndex, inFlightCount int) (connection, error) {
	socket, err := newDialer(connectionIndex).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	if inFlightCount == 1 {
		return &serialConnection{socket: socket}, nil
	}
	result := &pipelinedConnection{
		socket: socket,
		unsent: make(chan *pendingCall, maxInFlightCount),
		sent:   make(chan *pendingCall, maxInFlightCount),
		closed: make(chan struct{}),
	}
	result.shutDown = sync.OnceFunc(func() {
		_ = socket.Close()
		close(result.closed)
	})
	go result.writeRequests()
	go result.readReplies()
	return result, nil
}

func (c *pipelinedConnection) writeRequests() {
	writer := bufio.NewWriterSize(c.socket, 16<<10)
	for {
		call, isOpen := receiveOrFlush(c.unsent, writer)
		if !isOpen {
			return
		}
		select {
		case c.sent <- call:
		case <-c.closed:
			return
		}
		_, _ = writer.Write(appendRequest(writer.AvailableBuffer(), call.payload))
	}
}

func (c *pipelinedConnection) readReplies() {
	defer c.shutDown()
	reader := bufio.NewReaderSize(c.socket, maxInFlightCount*replySize)
	var reply [replySize]byte
	for {
		if _, err := io.ReadFull(reader, reply[:]); err != nil || len(c.sent) == 0 {
			return
		}
		(<-c.sent).reply <- reply
	}
}

func (c *pipelinedConnection) submitRequest(ctx context.Context, _ requestID, payload []byte) (uint64, error) {
	call := &pendingCall{payload, make(chan [replySize]byte, 1)}
	select {
	case c.unsent <- call:
	case <-c.closed:
		return 0, net.ErrClosed
	}
	select {
	case <-ctx.Done():
		return 0, ctx.Err()
	case <-c.closed:
		return 0, net.ErrClosed
	case reply := <-call.reply:
		return parseReply(reply[:], payload)
	}
}

// close must not run concurrently with submitRequest.
func (c *pipelinedConnection) close() {
	c.shutDown()
	close(c.unsent)
}
