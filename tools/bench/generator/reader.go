package generator

import (
	"bytes"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

const (
	// readTimeout runs from the scheduled time. It is shorter than every drain.
	readTimeout = 5 * time.Second
	// A stream has one reader per readsPerSPerReader, within these bounds.
	readsPerSPerReader             = 50
	minReaderCount, maxReaderCount = 8, 256
	// maxKnownMapCount bounds the shows whose last map a reader remembers.
	maxKnownMapCount = 256
)

// readerPool gives each scheduled read to the reader that has been idle for the longest time.
type readerPool struct {
	all []reader
	// idle may also list readers whose connection has closed since.
	idle           queue[*reader]
	scheduledTimes queue[time.Duration]
}

// reader is one keep-alive HTTP connection that requests only seat maps and counts.
type reader struct {
	stream *stream
	// conn is nil unless the connection is open.
	conn         *eventloop.Conn
	addressIndex int
	isListedIdle bool
	// knownMaps is indexed by show ID modulo its length.
	knownMaps []knownMap
	// isReadingCounts describes the pending read.
	isReadingCounts bool
	// pending is the map that is being read, or nil, and scheduled is the time of that read.
	pending   *knownMap
	scheduled time.Duration
}

// knownMap identifies the last map of a show that a reader has received. offset is empty if there is none.
type knownMap struct {
	show              uint32
	offset, entityTag []byte
	// countsTag is the entity tag of the show's last counts, or empty.
	countsTag []byte
}

func (s *stream) getReadRate() float64 {
	streamCount := s.assignment.TotalStreamCount - s.assignment.FloodStreamCount
	if s.index >= streamCount {
		return 0
	}
	return s.assignment.Readers.GetRate() / float64(streamCount)
}

func (s *stream) createReaders() {
	if s.getReadRate() == 0 {
		return
	}
	s.readers.all = make([]reader, min(max(int(s.getReadRate()/readsPerSPerReader), minReaderCount), maxReaderCount))
	for index := range s.readers.all {
		s.readers.all[index] = reader{
			stream: s, addressIndex: s.index*len(s.readers.all) + index,
			knownMaps: make([]knownMap, min(s.assignment.Layout.ShowCount, maxKnownMapCount)),
		}
	}
}

func (s *stream) scheduleReads() {
	for reads := &s.run.reads; reads.next <= s.now; reads.advance() {
		s.awaitedCount++
		s.readers.scheduledTimes.push(reads.next)
	}
	s.readers.sendReads()
}

func (pool *readerPool) sendReads() {
	for pool.scheduledTimes.length > 0 && pool.idle.length > 0 {
		r := pool.idle.pop()
		if r.isListedIdle = false; r.conn != nil {
			r.conn.Write(r.buildRead(pool.scheduledTimes.pop()))
		}
	}
}

// recordRead takes the latency never for a failed read.
func (s *stream) recordRead(scheduled, latency time.Duration) {
	s.awaitedCount--
	s.addIncident(history.NewReadIncident(scheduled, latency))
}

func (s *stream) expireReads() {
	pool, limit := &s.readers, s.now-readTimeout
	for pool.scheduledTimes.length > 0 && *pool.scheduledTimes.peek() < limit {
		s.recordRead(pool.scheduledTimes.pop(), never)
	}
	for index := range pool.all {
		if r := &pool.all[index]; r.pending != nil && r.scheduled < limit {
			r.conn.Reset()
		}
	}
}

func (r *reader) openConnection() {
	if s := r.stream; !s.isFinished {
		address := s.assignment.HTTPAddresses[r.addressIndex%len(s.assignment.HTTPAddresses)]
		s.loop.Dial(address, eventloop.DialOptions{TLS: s.environment.TLS}, r)
	}
}

// buildRead draws a show and a kind of read. The request is valid until the next use of stream.frame.
func (r *reader) buildRead(scheduled time.Duration) []byte {
	s := r.stream
	show, _ := s.assignment.Layout.LocateSection(s.run.traffic.sections.drawIndex(&s.random))
	known := &r.knownMaps[int(show)%len(r.knownMaps)]
	if known.show != show {
		known.show, known.offset, known.countsTag = show, known.offset[:0], known.countsTag[:0]
	}
	r.pending, r.scheduled = known, scheduled
	r.isReadingCounts = s.random.DrawBool(s.assignment.Readers.ShowReadsPerS / s.assignment.Readers.GetRate())
	message := strconv.AppendUint(append(s.frame[:0], "GET /v1/shows/"...), uint64(show), 10)
	var entityTag []byte
	switch {
	case r.isReadingCounts:
		message, entityTag = append(message, "/availability"...), known.countsTag
	case len(known.offset) > 0:
		message, entityTag = append(append(message, "/seat-map?since="...), known.offset...), known.entityTag
	default:
		message = append(message, "/seat-map"...)
	}
	message = appendRequestHeaders(message, s.environment.Token)
	if len(entityTag) > 0 {
		message = append(append(message, "\r\nIf-None-Match: "...), entityTag...)
	}
	if r.isReadingCounts { // Only a map has an offset that the reader needs.
		message = append(message, "\r\nAccept-Encoding: gzip"...)
	}
	s.frame = append(message, "\r\n\r\n"...) //nolint:gocritic // message has the memory of s.frame.
	return s.frame
}

// handleResponse completes the pending read.
func (r *reader) handleResponse(response httpResponse) {
	known, latency := r.pending, r.stream.now-r.scheduled
	_, offset, _ := bytes.Cut(response.body, []byte(`"offset":"`))
	offset, _, hasOffset := bytes.Cut(offset, []byte(`"`))
	switch {
	case r.isReadingCounts && response.statusCode == http.StatusOK:
		known.countsTag = append(known.countsTag[:0], response.entityTag...)
	case r.isReadingCounts:
		if response.statusCode != http.StatusNotModified || len(known.countsTag) == 0 {
			latency = never
		}
	case response.statusCode == http.StatusOK && hasOffset:
		known.offset = append(known.offset[:0], offset...)
		known.entityTag = append(known.entityTag[:0], response.entityTag...)
	case response.statusCode != http.StatusNotModified || len(known.offset) == 0:
		latency = never
	}
	r.pending = nil
	r.stream.recordRead(r.scheduled, latency)
}

func (r *reader) markIdle() {
	if !r.isListedIdle {
		r.isListedIdle = true
		r.stream.readers.idle.push(r)
	}
	r.stream.readers.sendReads()
}

// HandleOpen implements eventloop.Handler.
func (r *reader) HandleOpen(conn *eventloop.Conn) {
	r.conn = conn
	r.markIdle()
}

// HandleData implements eventloop.Handler.
func (r *reader) HandleData(conn *eventloop.Conn, data []byte) int {
	r.stream.now = eventloop.ReadClock()
	response, size, err := parseHTTPResponse(data)
	if err != nil || r.pending == nil {
		conn.Reset()
	} else if size > 0 {
		r.handleResponse(response)
		r.markIdle()
	}
	return size
}

// HandleClose implements eventloop.Handler. The reader moves to the next node.
func (r *reader) HandleClose(_ *eventloop.Conn, reason error) {
	if errors.Is(reason, eventloop.ErrLoopStopped) {
		return
	}
	if r.pending != nil {
		r.stream.recordRead(r.scheduled, never)
	}
	r.conn, r.pending = nil, nil
	r.addressIndex++
	r.stream.scheduleAfter(reconnectDelay, r.openConnection)
}
