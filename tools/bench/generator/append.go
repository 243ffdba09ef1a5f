package generator

import (
	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/internal/platform/sliceview"
	"github.com/palomar-seats/packlog/logclient"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

// buildAppendRequest builds a request for an event log. Its events compress like those of a ticket order, or are
// 128 random bytes each if the traffic has incompressible events.
func (c *client) buildAppendRequest(eventCount int) *request {
	s := c.stream
	if !s.run.traffic.HasIncompressibleEvents {
		return c.buildSeatRangeRequest(reservation.OperationHold, eventCount, 0)
	}
	r := s.requests.acquire(eventCount)
	s.idRandom.Fill(sliceview.Convert[byte](r.events))
	return r
}

// recordAppend adds a request to chunk. results is empty unless the request is acknowledged.
func recordAppend(chunk *history.Chunk, record history.Request, events []eventlog.Event, results []logclient.Result) {
	record.Operation, record.EventCount = history.OperationAppend, uint8(len(events))
	var expected eventlog.Result
	if len(results) > 0 {
		expected = eventlog.DecodeResult(&results[0])
		record.Position = uint32(expected.Sequence)
	}
	for index := range events {
		event := history.NewAppendEvent(events[index][:])
		if len(results) > 0 {
			result := eventlog.DecodeResult(&results[index])
			event.SetAppendPosition(result.Op, result.Index, result.Sequence)
			if result != expected {
				event.Flags |= history.EventWrongPosition
			}
			expected.Index++
			expected.Sequence++
		}
		chunk.Events = append(chunk.Events, event)
	}
	chunk.Requests = append(chunk.Requests, record)
}
