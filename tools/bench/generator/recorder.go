package generator

import (
	"errors"
	"time"

	"github.com/palomar-seats/packlog/internal/platform/sliceview"
	"github.com/palomar-seats/packlog/logclient"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/bench/venue"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

const (
	// chunkRequestCount and chunkIncidentCount end a chunk early, so that it stays in the CPU cache.
	chunkRequestCount  = 2048
	chunkIncidentCount = 8192
	maxFreeChunkCount  = 16
	// maxRequestAge is the time after which a submitted request is abandoned with an unknown
	// outcome. It bounds the part of the history that the checker must keep in memory.
	maxRequestAge = 2 * time.Minute
)

var errAbandoned = errors.New("the load generator stopped waiting for the reply")

// recorder is the part of a stream that collects its history.
type recorder struct {
	chunk      *reusableChunk
	freeChunks chan *reusableChunk
	unrecorded unrecordedCounter
	watermark  time.Duration
	nextFlush  time.Duration
}

type reusableChunk struct {
	history.Chunk
	release func()
}

func newRecorder() recorder {
	r := recorder{freeChunks: make(chan *reusableChunk, maxFreeChunkCount)}
	r.startChunk()
	return r
}

func (r *recorder) startChunk() {
	select {
	case r.chunk = <-r.freeChunks:
		r.chunk.Clear()
	default:
		chunk, freeChunks := &reusableChunk{}, r.freeChunks
		chunk.release = func() {
			select {
			case freeChunks <- chunk:
			default:
			}
		}
		r.chunk = chunk
	}
}

// flushChunk emits the current chunk, even an empty one, with the current watermark.
func (s *stream) flushChunk() {
	r := &s.recorder
	r.watermark = r.unrecorded.advanceWatermark(min(s.now, s.getNextScheduledTime()))
	r.nextFlush = s.now + s.assignment.FlushInterval
	s.emitChunk(r.watermark + s.environment.ClockOffset)
}

func (s *stream) emitChunk(watermark time.Duration) {
	chunk := s.recorder.chunk
	chunk.StreamIndex, chunk.Watermark = uint32(s.index), watermark
	s.environment.Emit(&chunk.Chunk, chunk.release)
	s.recorder.startChunk()
}

// emitChunkIfFull runs before a record is added, so the records that callers hold stay valid.
func (s *stream) emitChunkIfFull() {
	chunk := s.recorder.chunk
	if len(chunk.Requests) >= chunkRequestCount || len(chunk.Incidents) >= chunkIncidentCount {
		s.emitChunk(s.recorder.watermark + s.environment.ClockOffset)
	}
}

func (s *stream) recordIncident(c *client, kind history.IncidentKind, localTime time.Duration) {
	s.addIncident(history.Incident{Time: localTime, Client: c.index, Kind: kind})
}

// addIncident takes an incident with the stream's own time.
func (s *stream) addIncident(incident history.Incident) {
	s.emitChunkIfFull()
	incident.Time += s.environment.ClockOffset
	s.recorder.chunk.Incidents = append(s.recorder.chunk.Incidents, incident)
}

// recordRequest returns the records of the request's events. They are valid until the next record.
func (s *stream) recordRequest(r *request, outcome history.Outcome, results []reservation.Result) []history.Event {
	s.emitChunkIfFull()
	s.markRecorded(r.client, r.scheduled)
	offset := s.environment.ClockOffset
	record := history.Request{
		Scheduled: r.scheduled + offset, Sent: r.sent + offset, Completed: s.now + offset,
		Client: r.client.index, Ordinal: r.ordinal, LagMicroseconds: r.lagMicroseconds, Outcome: outcome,
	}
	var records []history.Event
	switch chunk := &s.recorder.chunk.Chunk; {
	case s.assignment.IsEventLog:
		events := sliceview.Convert[logclient.Event](r.events)
		recordAppend(chunk, record, events, sliceview.Convert[logclient.Result](results))
		records = chunk.Events[len(chunk.Events)-len(events):]
	case r.events[0].Operation.IsWholeReservation():
		records = venue.RecordWholeReservation(chunk, record, &r.events[0], results, r.order.seats,
			r.order.getSecondSeats())
	default:
		records = s.assignment.Layout.RecordRequest(chunk, record, r.events, results, r.invalidMask)
	}
	for index := range records {
		records[index].Flags |= r.eventFlags
	}
	return records
}

func (s *stream) markScheduled(c *client, scheduled time.Duration) {
	s.recorder.unrecorded.add(scheduled)
	if c.group.expectsReplies {
		s.awaitedCount++
	}
}

func (s *stream) markRecorded(c *client, scheduled time.Duration) {
	s.recorder.unrecorded.remove(scheduled)
	if c.group.expectsReplies {
		s.awaitedCount--
	}
}

// expireRequests records the requests that would otherwise hold the watermark back without limit.
func (s *stream) expireRequests() {
	s.expireQueuedRequests(s.now)
	s.expireAbandonedAttempts(s.now)
	if limit := s.now - s.queueTimeout - maxRequestAge; s.recorder.watermark < limit {
		s.abandonRequests(s.now - maxRequestAge)
	}
}

// expireQueuedRequests ends the queued requests that have waited for too long by now.
func (s *stream) expireQueuedRequests(now time.Duration) {
	backlog := s.backlog[:0]
	for _, c := range s.backlog {
		c.expireQueuedRequests(now)
		c.isInBacklog = c.hasQueuedRequests()
		if c.isInBacklog {
			backlog = append(backlog, c)
		}
	}
	s.backlog = backlog
}

// abandonRequests gives up every submitted request that was sent before limit.
func (s *stream) abandonRequests(limit time.Duration) {
	for _, r := range s.requests.all {
		if c := r.client; c != nil && r.sent < limit {
			if c.channel != nil {
				c.channel.abandonRequest(r)
			} else {
				c.session.Abandon(r.sequence, errAbandoned)
			}
			c.continueSending()
		}
	}
}
