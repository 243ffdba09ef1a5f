// Package control is the protocol between the benchmark's coordinator and its workers.
//
// A message is a four-byte little-endian size and a Message in JSON. Size 0
// announces an encoded history chunk instead. The worker speaks first:
//
//	worker: Hello, Ping*             coordinator: Pong*, Assignment
//	worker: Done (clients connected) coordinator: Schedule
//	worker: chunks, Done (drained)   coordinator: Schedule again, or Finish
//	worker: last chunks, Done
//
// A worker that gets Consumer instead of Assignment answers with Done once it has subscribed, and then
// sends chunks until the connection closes.
//
// Nothing in a message is a path or a command.
package control

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/tools/bench/consumer"
	"github.com/palomar-seats/packlog/tools/bench/generator"
	"github.com/palomar-seats/packlog/tools/bench/measure"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

const (
	// Version changes whenever a message or the history encoding does.
	Version = 6
	// MaxThreadCount bounds the streams of one worker.
	MaxThreadCount = 256

	maxMessageSize = 16 << 20
)

// Message has one field set. Usage accompanies Ping and Done.
type Message struct {
	Hello *Hello `json:"hello,omitempty"`
	// Ping carries the worker's clock. The coordinator answers at once with Pong.
	Ping *time.Duration `json:"ping,omitempty"`
	// Usage describes the worker's process.
	Usage *measure.UsageSample `json:"usage,omitempty"`
	// Resources comes with the pings of a remote worker.
	Resources *measure.ResourceSample `json:"resources,omitempty"`
	// Done reports that the last Assignment, Schedule or Finish is complete.
	Done bool `json:"done,omitempty"`
	// MissingStandbyCount accompanies the Done of an Assignment.
	MissingStandbyCount int `json:"missing_standby_count,omitempty"`
	// Error is the reason why the sender ends the run.
	Error string `json:"error,omitempty"`

	Pong       *Pong                 `json:"pong,omitempty"`
	Assignment *generator.Assignment `json:"assignment,omitempty"`
	Consumer   *consumer.Assignment  `json:"consumer,omitempty"`
	Schedule   *generator.Schedule   `json:"schedule,omitempty"`
	Finish     bool                  `json:"finish,omitempty"`

	Chunk *history.Chunk `json:"-"`
}

// Hello introduces a worker.
type Hello struct {
	Version     int `json:"version"`
	ThreadCount int `json:"thread_count"`
	// MaxClientCount is the number of connections that the worker's descriptor limit allows.
	MaxClientCount int `json:"max_client_count"`
}

// Pong answers a Ping.
type Pong struct {
	WorkerTime      time.Duration `json:"worker_time"`
	CoordinatorTime time.Duration `json:"coordinator_time"`
}

// Conn exchanges messages. Send is safe for concurrent use; Receive needs one caller.
type Conn struct {
	conn   net.Conn
	reader *bufio.Reader

	writeMutex sync.Mutex
	writer     *bufio.Writer
}

// NewConn takes ownership of conn.
func NewConn(conn net.Conn) *Conn {
	const bufferSize = 16 << 10 // Small, because a coordinator may have thousands of connections.
	return &Conn{conn: conn, reader: bufio.NewReaderSize(conn, bufferSize),
		writer: bufio.NewWriterSize(conn, bufferSize)}
}

// Close closes the connection, which makes pending calls fail.
func (c *Conn) Close() { _ = c.conn.Close() }

// SetReceiveTimeout makes Receive fail once timeout has passed from now.
func (c *Conn) SetReceiveTimeout(timeout time.Duration) {
	_ = c.conn.SetReadDeadline(time.Now().Add(timeout)) // It fails only on a closed connection.
}

// Send writes one message.
func (c *Conn) Send(message Message) error {
	var encoded []byte
	if message.Chunk == nil {
		var err error
		if encoded, err = json.Marshal(message); err != nil {
			return err
		}
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	// A bufio.Writer repeats its first error in Flush.
	_, _ = c.writer.Write(binary.LittleEndian.AppendUint32(c.writer.AvailableBuffer(), uint32(len(encoded))))
	_, _ = c.writer.Write(encoded)
	if message.Chunk != nil {
		_ = history.WriteChunk(c.writer, message.Chunk)
	}
	return c.writer.Flush()
}

// Receive reads one message. It calls getShape when a chunk arrives. A message with Error is
// returned as an error.
func (c *Conn) Receive(getShape func() history.Shape) (Message, error) {
	return readMessage(c.reader, getShape)
}

func readMessage(reader io.Reader, getShape func() history.Shape) (message Message, err error) {
	var size uint32
	if err := binary.Read(reader, binary.LittleEndian, &size); err != nil {
		return Message{}, err
	}
	switch {
	case size == 0 && getShape != nil:
		message.Chunk, err = history.ReadChunk(reader, getShape())
		return message, err
	case size == 0 || size > maxMessageSize:
		return Message{}, fmt.Errorf("control message has %d bytes, expected 1 to %d", size, maxMessageSize)
	}
	encoded, err := io.ReadAll(io.LimitReader(reader, int64(size)))
	if err != nil {
		return Message{}, err
	}
	if err := json.Unmarshal(encoded, &message); err != nil {
		return Message{}, fmt.Errorf("invalid control message: %w", err)
	}
	if message.Error != "" {
		return Message{}, errors.New(message.Error)
	}
	return message, nil
}
