package generator

import (
	"bytes"
	"encoding/hex"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
)

// maxKnownMapCount bounds the shows whose last map a reader remembers.
const maxKnownMapCount = 256

type readKind uint8

const (
	readNone readKind = iota
	readSeatMap
	readCounts
	readCustomerList
)

// reader is one keep-alive HTTP connection that sends only reads.
type reader struct {
	stream *stream
	// conn is nil unless the connection is open.
	conn                  *eventloop.Conn
	addressIndex          int
	isListedIdle, isExtra bool
	// knownMaps is indexed by show ID modulo its length.
	knownMaps []knownMap
	// These describe the pending read, which has a show or a customer.
	pendingKind   readKind
	scheduled     time.Duration
	pendingShow   *knownMap
	customerIndex uint32
}

// knownMap identifies the last map of a show that a reader has received. offset is empty if there is none.
type knownMap struct {
	show              uint32
	offset, entityTag []byte
	// countsTag is the entity tag of the show's last counts, or empty.
	countsTag []byte
}

func (r *reader) openConnection() {
	if s := r.stream; !s.isFinished {
		address := s.assignment.HTTPAddresses[r.addressIndex%len(s.assignment.HTTPAddresses)]
		s.readers.dialingCount++
		s.loop.Dial(address, eventloop.DialOptions{TLS: s.environment.TLS}, r)
	}
}

// buildRead draws a read. The request is valid until the next use of stream.frame.
func (r *reader) buildRead(scheduled time.Duration) []byte {
	s, readers := r.stream, &r.stream.assignment.Readers
	r.scheduled = scheduled
	switch choice := s.distributions.Float64() * readers.GetRate(); {
	case choice < readers.CustomerListsPerS:
		r.pendingKind, r.customerIndex = readCustomerList, s.assignment.Catalog.DrawCustomer(&s.random)
		customerID := s.assignment.Catalog.GetCustomerID(r.customerIndex)
		s.frame = append(hex.AppendEncode(append(s.frame[:0], "GET /v1/customers/"...), customerID[:]), "/tickets"...)
		s.frame = appendRequestHeaders(s.frame, s.environment.Token)
	case choice < readers.CustomerListsPerS+readers.ShowReadsPerS:
		r.pendingKind = readCounts
		s.frame = r.buildShowRead()
	default:
		r.pendingKind = readSeatMap
		s.frame = r.buildShowRead()
	}
	s.frame = append(s.frame, "\r\n\r\n"...)
	return s.frame
}

// buildShowRead draws a show. It leaves the last header without a line end.
func (r *reader) buildShowRead() []byte {
	s := r.stream
	show, _ := s.assignment.Layout.LocateSection(s.run.traffic.sections.drawIndex(&s.random))
	known := &r.knownMaps[int(show)%len(r.knownMaps)]
	if known.show != show {
		known.show, known.offset, known.countsTag = show, known.offset[:0], known.countsTag[:0]
	}
	r.pendingShow = known
	message := strconv.AppendUint(append(s.frame[:0], "GET /v1/shows/"...), uint64(show), 10)
	var entityTag []byte
	switch {
	case r.pendingKind == readCounts:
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
	if r.pendingKind == readCounts { // Only a map has an offset that the reader needs.
		message = append(message, "\r\nAccept-Encoding: gzip"...)
	}
	return message
}

// handleResponse completes the pending read.
func (r *reader) handleResponse(response httpResponse) {
	known, latency := r.pendingShow, r.stream.now-r.scheduled
	_, offset, _ := bytes.Cut(response.body, []byte(`"offset":"`))
	offset, _, hasOffset := bytes.Cut(offset, []byte(`"`))
	switch {
	case r.pendingKind == readCustomerList:
		if !r.checkCustomerList(response) {
			latency = never
		}
	case r.pendingKind == readCounts && response.statusCode == http.StatusOK:
		known.countsTag = append(known.countsTag[:0], response.entityTag...)
	case r.pendingKind == readCounts:
		if response.statusCode != http.StatusNotModified || len(known.countsTag) == 0 {
			latency = never
		}
	case response.statusCode == http.StatusOK && hasOffset:
		known.offset = append(known.offset[:0], offset...)
		known.entityTag = append(known.entityTag[:0], response.entityTag...)
	case response.statusCode != http.StatusNotModified || len(known.offset) == 0:
		latency = never
	}
	r.pendingKind = readNone
	r.stream.recordRead(r.scheduled, latency)
}

// HandleOpen implements eventloop.Handler.
func (r *reader) HandleOpen(conn *eventloop.Conn) {
	r.stream.now, r.conn = eventloop.ReadClock(), conn
	r.stream.readers.dialingCount--
	r.stream.releaseReader(r)
}

// HandleData implements eventloop.Handler.
func (r *reader) HandleData(conn *eventloop.Conn, data []byte) int {
	r.stream.now = eventloop.ReadClock()
	response, size, err := parseHTTPResponse(data)
	if err != nil || r.pendingKind == readNone {
		conn.Reset()
	} else if size > 0 {
		r.handleResponse(response)
		r.stream.releaseReader(r)
	}
	return size
}

// HandleClose implements eventloop.Handler. The reader moves to the next node.
func (r *reader) HandleClose(_ *eventloop.Conn, reason error) {
	if errors.Is(reason, eventloop.ErrLoopStopped) {
		return
	}
	if r.conn == nil {
		r.stream.readers.dialingCount--
	} else if r.pendingKind != readNone {
		r.stream.recordRead(r.scheduled, never)
	}
	r.conn, r.pendingKind = nil, readNone
	r.addressIndex++
	r.stream.replaceConnection(r)
}
