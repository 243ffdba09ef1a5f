package httpserver

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
)

// LoopState is shared by the connections of one loop.
type LoopState struct {
	source  bytes.Reader
	reader  *bufio.Reader
	workers []chan *loopConnection
	// ServesViewsInline runs the handlers of maps and counts on the loop.
	ServesViewsInline bool
}

type loopConnection struct {
	net.Conn
	httpConnection
	loop    *LoopState
	conn    *eventloop.Conn
	request *http.Request
	output  []byte
	worker  chan *loopConnection
	finish  func()
}

// AcceptOnLoop is a prototype without streams, limits, timeouts or a drain.
func (s *Server) AcceptOnLoop(conn *eventloop.Conn, loop *LoopState) eventloop.Handler {
	if loop.reader == nil {
		loop.reader = bufio.NewReader(&loop.source)
	}
	l := s.listener
	c := &loopConnection{loop: loop, conn: conn}
	c.server, c.stream = s, c
	c.socket = &budgetConnection{Conn: c, listenerCtx: l.ctx, aborted: l.aborted, pauses: l.pauses,
		isDraining: &l.isDraining, watchdog: &l.watchdog, openTime: getBootTime(), endAnonymity: func() {}}
	c.finish = func() {
		conn.Write(c.output)
		c.output, loop.workers, c.worker = c.output[:0], append(loop.workers, c.worker), nil
	}
	return c
}

func (c *loopConnection) Write(data []byte) (int, error) {
	if c.worker == nil {
		c.conn.Write(data)
	} else {
		c.output = append(c.output, data...)
	}
	return len(data), nil
}

func (*loopConnection) HandleOpen(*eventloop.Conn)         {}
func (*loopConnection) HandleClose(*eventloop.Conn, error) {}
func (*loopConnection) SetReadDeadline(time.Time) error    { return nil }
func (*loopConnection) SetWriteDeadline(time.Time) error   { return nil }

func (c *loopConnection) HandleData(conn *eventloop.Conn, data []byte) int {
	headSize, l := bytes.Index(data, []byte("\r\n\r\n"))+4, c.loop
	if headSize < 4 {
		return 0
	}
	l.source.Reset(data[:headSize])
	l.reader.Reset(&l.source)
	request, err := http.ReadRequest(l.reader)
	if err != nil {
		conn.Close()
		return 0
	}
	size := headSize + int(request.ContentLength)
	if size > len(data) {
		return 0
	}
	if size > headSize {
		request.Body = io.NopCloser(bytes.NewReader(bytes.Clone(data[headSize:size])))
	}
	if last := request.URL.Path[len(request.URL.Path)-1]; l.ServesViewsInline && (last == 'p' || last == 'y') &&
		request.Method == http.MethodGet {
		c.answerRequest(request, c.server.handler)
		return size
	}
	if len(l.workers) == 0 {
		worker := make(chan *loopConnection, 1)
		l.workers = append(l.workers, worker)
		go func() {
			for c := range worker {
				c.answerRequest(c.request, c.server.handler)
				c.conn.GetLoop().Post(c.finish)
			}
		}()
	}
	c.request, c.worker, l.workers = request, l.workers[len(l.workers)-1], l.workers[:len(l.workers)-1]
	c.worker <- c
	return size
}

var usesPrefetch, usesOwnParser = os.Getenv("HTTP_PREFETCH") != "", os.Getenv("HTTP_PARSER") != ""

func selectParser(reader *bufio.Reader) (*http.Request, error) {
	if !usesOwnParser {
		return http.ReadRequest(reader)
	}
	var parsed parsedRequest
	return &parsed.request, parsed.readRequest(reader)
}
