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

var errDragonboatRejection = errors.New("dragonboat rejected the request or is not the leader")

type dragonboatDriver struct {
	leaderAddress string
	control       connection
}

func openDragonboatDriver(ctx context.Context, config clusterConfig) (driver, error) {
	for _, address := range config.ClientAddresses {
		control, err := dialDragonboat(ctx, address, 0, 1)
		if err != nil {
			return nil, err
		}
		result := &dragonboatDriver{address, control}
		if _, err := result.countCommitted(ctx); err == nil {
			return result, nil
		}
		control.close()
	}
	return nil, errors.New("no dragonboat replica is the leader")
}

func (d *dragonboatDriver) openConnection(ctx context.Context, connectionIndex, inFlightCount int) (connection, error) {
	return dialDragonboat(ctx, d.leaderAddress, connectionIndex, inFlightCount)
}

func (d *dragonboatDriver) countCommitted(ctx context.Context) (uint64, error) {
	position, err := d.control.submitRequest(ctx, requestID{}, nil)
	return position - 1, err
}

func (d *dragonboatDriver) close() { d.control.close() }

// appendDragonboatRequest and parseDragonboatReply implement the protocol
// described in dragonboat_server.go.
func appendDragonboatRequest(buffer, payload []byte) []byte {
	return append(binary.LittleEndian.AppendUint16(buffer, uint16(len(payload))), payload...)
}

func parseDragonboatReply(reply, payload []byte) (uint64, error) {
	position, checksum := binary.LittleEndian.Uint64(reply), binary.LittleEndian.Uint32(reply[8:])
	if position == 0 {
		return 0, errDragonboatRejection
	}
	if expectedChecksum := crc32.ChecksumIEEE(payload); checksum != expectedChecksum {
		return 0, fmt.Errorf("%w: checksum %#x, expected %#x", errInvalidAcknowledgement, checksum, expectedChecksum)
	}
	return position, nil
}

// dragonboatSerialConnection has one request in flight and needs no goroutines.
type dragonboatSerialConnection struct {
	socket net.Conn
	buffer [2 + maxPayloadSize]byte
}

func (c *dragonboatSerialConnection) submitRequest(ctx context.Context, _ requestID, payload []byte) (uint64, error) {
	defer context.AfterFunc(ctx, c.close)()
	if _, err := c.socket.Write(appendDragonboatRequest(c.buffer[:0], payload)); err != nil {
		return 0, err
	}
	reply := c.buffer[:dragonboatReplySize]
	if _, err := io.ReadFull(c.socket, reply); err != nil {
		return 0, err
	}
	return parseDragonboatReply(reply, payload)
}

func (c *dragonboatSerialConnection) close() { _ = c.socket.Close() }

// dragonboatPipelinedConnection coalesces the writes of concurrent requests.
type dragonboatPipelinedConnection struct {
	socket   net.Conn
	unsent   chan *dragonboatCall
	sent     chan *dragonboatCall
	closed   chan struct{}
	shutDown func()
}

type dragonboatCall struct {
	payload []byte
	reply   chan [dragonboatReplySize]byte
}

func dialDragonboat(ctx context.Context, address string, connectionIndex, inFlightCount int) (connection, error) {
	socket, err := newDialer(connectionIndex).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	if inFlightCount == 1 {
		return &dragonboatSerialConnection{socket: socket}, nil
	}
	result := &dragonboatPipelinedConnection{
		socket: socket,
		unsent: make(chan *dragonboatCall, dragonboatQueueLength),
		sent:   make(chan *dragonboatCall, dragonboatQueueLength),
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

func (c *dragonboatPipelinedConnection) writeRequests() {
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
		_, _ = writer.Write(appendDragonboatRequest(writer.AvailableBuffer(), call.payload))
	}
}

func (c *dragonboatPipelinedConnection) readReplies() {
	defer c.shutDown()
	reader := bufio.NewReaderSize(c.socket, dragonboatQueueLength*dragonboatReplySize)
	var reply [dragonboatReplySize]byte
	for {
		if _, err := io.ReadFull(reader, reply[:]); err != nil || len(c.sent) == 0 {
			return
		}
		(<-c.sent).reply <- reply
	}
}

func (c *dragonboatPipelinedConnection) submitRequest(ctx context.Context, _ requestID, payload []byte) (uint64, error) {
	call := &dragonboatCall{payload, make(chan [dragonboatReplySize]byte, 1)}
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
		return parseDragonboatReply(reply[:], payload)
	}
}

// close must not run concurrently with submitRequest.
func (c *dragonboatPipelinedConnection) close() {
	c.shutDown()
	close(c.unsent)
}
