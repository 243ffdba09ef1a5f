// Package history defines the record of what benchmark clients sent and received, and its encoding.
//
// A history is a set of streams, one per load generator thread. A stream is a series of chunks.
// All times are readings of the coordinator's monotonic clock.
package history

import (
	"encoding/binary"
	"iter"
	"math"
	"time"

	"github.com/palomar-seats/packlog/reservation"
)

// EndOfStream is the watermark of the last chunk of a stream.
const EndOfStream = time.Duration(math.MaxInt64)

// Values of Request.Client for the requests that the coordinator sends itself. They have no
// session order and count toward no metric.
const (
	// ClientSetup sells the initially sold seats.
	ClientSetup = math.MaxUint32
	// ClientFinalRead looks up every seat after the drain.
	ClientFinalRead = math.MaxUint32 - 1
)

// Outcome is what the client knows about a request that it has submitted.
type Outcome uint8

// The outcomes.
const (
	// OutcomeAcknowledged means that the request has one result per event.
	OutcomeAcknowledged Outcome = iota + 1
	// OutcomeUnknown means that the request is applied once or never, at any time after Sent.
	OutcomeUnknown
	// OutcomeNotApplied means that the client library proved that the request has no effect.
	OutcomeNotApplied
	// OutcomeInvalidReply means that a reply did not belong to the request. Its effect is unknown.
	OutcomeInvalidReply
)

// Request records one submitted request. All of its events have the same operation. An operation on a whole
// reservation is recorded as one event per seat of that reservation.
type Request struct {
	Scheduled time.Duration
	// Sent is not later than the first transmission.
	Sent time.Duration
	// Completed is not earlier than the arrival of the reply.
	Completed time.Duration
	// Position is Result.Sequence: the number of events that the cluster executed earlier, modulo 2^32.
	Position uint32
	Client   uint32
	// Ordinal numbers the requests of a client in send order, from 1.
	Ordinal uint32
	// LagMicroseconds is how late the generator handled the scheduled time.
	LagMicroseconds uint32
	Operation       reservation.Operation
	Outcome         Outcome
	EventCount      uint8
	// Quantity is the number of seats of a best available hold, and otherwise 0.
	Quantity uint8
	// TimeoutSeconds is set if the request has held a seat with a timeout that can end during the run.
	// StartSecond is then the result's expiry time minus that timeout, modulo 2^16.
	TimeoutSeconds, StartSecond uint16
}

// IsSearch reports whether operation is a best available hold, in a section or in a show.
func IsSearch(operation reservation.Operation) bool {
	return operation == reservation.OperationHoldBestAvailable || operation == reservation.OperationHoldInShow
}

// GetSeatsPerEvent returns the number of consecutive seats, from Event.Seat, of each successful event.
func (request *Request) GetSeatsPerEvent() uint32 { return max(uint32(request.Quantity), 1) }

// GetSeatOperation returns the operation that a successful event applies to each of its seats.
func (request *Request) GetSeatOperation() reservation.Operation {
	if IsSearch(request.Operation) {
		return reservation.OperationHold
	}
	return request.Operation.GetSeatOperation()
}

// GetPositionCount returns the number of events that the cluster executes for the request.
func (request *Request) GetPositionCount() uint64 {
	if request.Operation.IsWholeReservation() {
		return 1
	}
	return uint64(request.EventCount)
}

// EventFlags describe an Event.
type EventFlags uint8

// The event flags.
const (
	// EventInvalid marks an event that names a nonexistent seat or hold on purpose.
	EventInvalid EventFlags = 1 << iota
	// EventWrongSeat marks a successful result that names another seat, or number of seats, than its event.
	EventWrongSeat
	// EventWrongPosition marks a result whose position differs from that of its request's first result.
	EventWrongPosition
	// EventRedelivered marks each event of a request that repeats events whose success was acknowledged earlier.
	EventRedelivered
	// EventReusesCustomer marks each event of a hold that has the customer of its client's previous hold, in a history
	// with Shape.CustomerLimit. Any other hold that is not redelivered has a new customer.
	EventReusesCustomer
	// EventRetried marks each event of a request that repeats an attempt whose caller has given up, and which may have
	// been applied.
	EventRetried
	// EventAbandoned marks each event of an attempt whose caller has given up. The outcome of the call has a record of
	// its own.
	EventAbandoned
	// EventAddsToOrder marks a hold for the reservation and the customer of an earlier hold of its client.
	EventAddsToOrder
)

// Event records one event and, if its request was acknowledged, its result.
type Event struct {
	// Seat is the index of the seat among all seats of the workload. It is 0 for an invalid event.
	// A best available hold has the first seat of its result or, if it has none, of its section or show.
	// An availability lookup has the first seat of its price range.
	Seat uint32
	// Owner is GetOwner of the event's reservation for a write, and of the result's for a lookup.
	// For an availability lookup it is PackCounts of the result.
	Owner  uint32
	Status reservation.Status
	State  reservation.SeatState
	Flags  EventFlags
	// PriceLevel is that of a hold in a show.
	PriceLevel uint8
}

// IsRedelivered reports whether the event has the flag EventRedelivered.
func (event Event) IsRedelivered() bool { return event.Flags&EventRedelivered != 0 }

// IsRepetition reports whether the result is that of a retry whose earlier attempt was applied.
func (event Event) IsRepetition() bool {
	return event.Flags&EventRetried != 0 &&
		(event.Status == reservation.StatusRepeated || event.Status == reservation.StatusAlreadyApplied)
}

// IsRefused reports whether the cluster lacked the capacity for the event, which then has no effect.
func (event Event) IsRefused() bool {
	return event.Status == reservation.StatusStateFull || event.Status == reservation.StatusWorkLimitExceeded ||
		event.Status == reservation.StatusHeldSeatLimitExceeded
}

// GetOwner returns the hash of a reservation ID that a history keeps. The checker compares
// owners only where equality is expected, so a collision cannot cause a false violation.
func GetOwner(reservationID *reservation.ID) uint32 {
	return binary.LittleEndian.Uint32(reservationID[:]) ^ binary.LittleEndian.Uint32(reservationID[12:])
}

// IncidentKind is the type of an Incident.
type IncidentKind uint8

// The incident kinds.
const (
	// IncidentDropped is a request that was never submitted, or a call whose last attempt has timed out. Time is its
	// scheduled time.
	IncidentDropped IncidentKind = iota + 1
	// IncidentForcedDisconnect is a connection that the server closed.
	IncidentForcedDisconnect
	// IncidentDifferentReply is a second reply to a request that differs from the first.
	IncidentDifferentReply
	// IncidentIdenticalReply is a second reply to a request that equals the first.
	IncidentIdenticalReply
	// IncidentSessionLost is a session that ended although the client did not end it.
	IncidentSessionLost
	// IncidentExtraCopy is a transmission of a request after its first.
	IncidentExtraCopy
	// IncidentFallback is a client that has moved from UDP to TCP.
	IncidentFallback
	// IncidentRead and IncidentFailedRead are reads of the workload's readers. Time is the scheduled time, and
	// Client is 0.
	IncidentRead
	IncidentFailedRead
	// IncidentReadWait is the wait of a read for a connection. Its fields are those of IncidentRead.
	IncidentReadWait
	// IncidentCorrectList and IncidentWrongList follow the comparison of a customer's tickets with the catalog.
	IncidentCorrectList
	IncidentWrongList
)

// Incident records something that happened to a client, other than a submitted request.
type Incident struct {
	Time   time.Duration
	Client uint32
	Kind   IncidentKind
	// detail is the latency of an IncidentRead, in little-endian microseconds, or the operation of an IncidentDropped.
	detail [3]uint8
}

// NewDroppedIncident returns an IncidentDropped. operation is 0 if the request has none yet.
func NewDroppedIncident(scheduled time.Duration, client uint32, operation reservation.Operation) Incident {
	return Incident{Time: scheduled, Client: client, Kind: IncidentDropped, detail: [3]uint8{uint8(operation)}}
}

// GetOperation returns the argument of NewDroppedIncident.
func (incident *Incident) GetOperation() reservation.Operation {
	return reservation.Operation(incident.detail[0])
}

// NewReadIncident returns an IncidentRead, or an IncidentFailedRead if latency is 2^24 microseconds or more.
func NewReadIncident(scheduled, latency time.Duration) Incident {
	microseconds := latency.Microseconds()
	if microseconds >= 1<<24 {
		return Incident{Time: scheduled, Kind: IncidentFailedRead}
	}
	return Incident{Time: scheduled, Kind: IncidentRead,
		detail: [3]uint8{uint8(microseconds), uint8(microseconds >> 8), uint8(microseconds >> 16)}}
}

// IsOfReader reports whether the incident belongs to the readers, and so to no client.
func (incident *Incident) IsOfReader() bool { return incident.Kind >= IncidentRead }

// GetReadLatency returns the argument of NewReadIncident.
func (incident *Incident) GetReadLatency() time.Duration {
	encoded := incident.detail
	return time.Duration(int(encoded[0])|int(encoded[1])<<8|int(encoded[2])<<16) * time.Microsecond
}

// Chunk is a consecutive part of one stream.
type Chunk struct {
	StreamIndex uint32
	// Watermark promises that every request of the stream that was scheduled before it is in this
	// chunk or in an earlier one.
	Watermark time.Duration
	// ClockError bounds the difference between the chunk's times and the coordinator's clock.
	ClockError time.Duration
	Requests   []Request
	// Events holds the events of all Requests, in order.
	Events    []Event
	Incidents []Incident
}

// IterateRequests yields each request with its events.
func (chunk *Chunk) IterateRequests() iter.Seq2[*Request, []Event] {
	return func(yield func(*Request, []Event) bool) {
		events := chunk.Events
		for index := range chunk.Requests {
			request := &chunk.Requests[index]
			if !yield(request, events[:request.EventCount]) {
				return
			}
			events = events[request.EventCount:]
		}
	}
}

// Clear empties the chunk and keeps its capacity.
func (chunk *Chunk) Clear() {
	chunk.Requests, chunk.Events, chunk.Incidents = chunk.Requests[:0], chunk.Events[:0], chunk.Incidents[:0]
}

// Watermarks tracks the lowest watermark of a set of streams.
type Watermarks struct {
	byStream []time.Duration
	lowest   time.Duration
}

// NewWatermarks returns a tracker for streamCount streams, none of which has a chunk yet.
func NewWatermarks(streamCount int) *Watermarks {
	watermarks := &Watermarks{byStream: make([]time.Duration, streamCount), lowest: math.MinInt64}
	for index := range watermarks.byStream {
		watermarks.byStream[index] = math.MinInt64
	}
	return watermarks
}

// Advance raises the watermark of one stream and returns the lowest watermark of all streams.
func (watermarks *Watermarks) Advance(streamIndex uint32, watermark time.Duration) time.Duration {
	previous := watermarks.byStream[streamIndex]
	watermarks.byStream[streamIndex] = max(previous, watermark)
	if previous == watermarks.lowest && watermark > previous {
		watermarks.lowest = EndOfStream
		for _, streamWatermark := range watermarks.byStream {
			watermarks.lowest = min(watermarks.lowest, streamWatermark)
		}
	}
	return watermarks.lowest
}

// FeedLag is the time from the acknowledgement of a write to the arrival of its last change at one consumer.
type FeedLag struct {
	// Scheduled, Client and Operation are those of the write.
	Scheduled, Duration time.Duration
	Client              uint32
	Operation           reservation.Operation
}

// Executions counts requests that the cluster has executed, whose results arrived at about Time.
type Executions struct {
	Time time.Duration
	// RequestCount requests have a recorded result, for EventCount events. The callers of LateCount had given up.
	RequestCount, EventCount, LateCount int
	// UnrecordedEventCount events were executed between them, for requests whose results no client has received.
	UnrecordedEventCount int
}
