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

// tcpConnection implements orderedConnection.
type tcpConnection struct {
	socket net.Conn
	reader *bufio.Reader
	output []byte
	reply  [replySize]byte
}

func dialTCP(ctx context.Context, address string, connectionIndex, inFlightCount int) (connection, error) {
	socket, err := newDialer(connectionIndex).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return &tcpConnection{socket: socket, reader: bufio.NewReaderSize(socket, inFlightCount*replySize)}, nil
}

func (c *tcpConnection) queueRequest(payload []byte) { c.output = appendRequest(c.output, payload) }

func (c *tcpConnection) receiveReply(payload []byte) (uint64, error) {
	if c.reader.Buffered() < replySize && len(c.output) > 0 {
		_, err := c.socket.Write(c.output)
		c.output = c.output[:0]
		if err != nil {
			return 0, err
		}
	}
	if _, err := io.ReadFull(c.reader, c.reply[:]); err != nil {
		return 0, err
	}
	return parseReply(c.reply[:], payload)
}

func (c *tcpConnection) submitRequest(ctx context.Context, _ requestID, payload []byte) (uint64, error) {
	defer context.AfterFunc(ctx, c.close)()
	c.queueRequest(payload)
	return c.receiveReply(payload)
}

func (c *tcpConnection) close() { _ = c.socket.Close() }
