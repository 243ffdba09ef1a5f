package checker_test

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/checker"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

const (
	seatCount   = 48
	clientCount = 6
	// Clients are spread over streamCount-1 streams. The last stream is the coordinator's.
	streamCount = 4

	hold    = reservation.OperationHold
	confirm = reservation.OperationConfirm
	release = reservation.OperationRelease
	lookup  = reservation.OperationLookup
)

var testShape = history.Shape{SeatCount: seatCount, ClientCount: clientCount, StreamCount: streamCount,
	IsExclusive: true}

type record struct {
	history.Request
	events []history.Event
}

type seat struct {
	state reservation.SeatState
	owner uint32
}

// recording is a correct cluster that executes one request every 10 ms, with the history that its
// clients would record. A test corrupts the records or the seats.
type recording struct {
	records  []*record
	seats    [seatCount]seat
	ordinals [clientCount]uint32
	now      time.Duration
	position uint32
}

func newRecording() *recording {
	// The positions wrap around during every test.
	r := &recording{now: time.Second, position: math.MaxUint32 - 3}
	for index := range r.seats {
		r.seats[index].state = reservation.SeatFree
	}
	return r
}

// addRequest records a request that is sent now and has an unknown outcome.
func (r *recording) addRequest(client uint32, operation reservation.Operation, owner uint32, seats ...uint32) *record {
	r.now += 10 * time.Millisecond
	added := &record{Request: history.Request{
		Scheduled: r.now, Sent: r.now, Completed: r.now + time.Millisecond, Client: client,
		Operation: operation, Outcome: history.OutcomeUnknown, EventCount: uint8(len(seats)),
	}}
	if client < clientCount {
		r.ordinals[client]++
		added.Ordinal = r.ordinals[client]
	}
	for _, seatIndex := range seats {
		added.events = append(added.events, history.Event{Seat: seatIndex, Owner: owner})
	}
	r.records = append(r.records, added)
	return added
}

// executeRequest changes the seats and returns the events with their results.
func (r *recording) executeRequest(request *record) []history.Event {
	results := slices.Clone(request.events)
	for index := range results {
		event, target := &results[index], &r.seats[results[index].Seat]
		event.Status = reservation.StatusOK
		switch {
		case event.Flags&history.EventInvalid != 0:
			event.Status = reservation.StatusSeatNotFound
		case request.Operation == lookup:
			event.State, event.Owner = target.state, target.owner
		case request.Operation == release:
			*target = seat{state: reservation.SeatFree}
		case request.Operation == confirm:
			target.state = reservation.SeatSold
		case target.state == reservation.SeatHeld:
			event.Status = reservation.StatusSeatHeld
		case target.state == reservation.SeatSold:
			event.Status = reservation.StatusSeatSold
		default:
			*target = seat{reservation.SeatHeld, event.Owner}
		}
	}
	r.position += uint32(len(results))
	return results
}

func (r *recording) acknowledgeRequest(request *record) *record {
	request.Outcome, request.Position = history.OutcomeAcknowledged, r.position
	request.events = r.executeRequest(request)
	return request
}

func (r *recording) addAcknowledged(
	client uint32, operation reservation.Operation, owner uint32, seats ...uint32,
) *record {
	return r.acknowledgeRequest(r.addRequest(client, operation, owner, seats...))
}

// addFinalRead reads every seat twice, as the coordinator does for the uncertain ones.
func (r *recording) addFinalRead() {
	r.now += time.Second
	for index := range uint32(2 * seatCount) {
		r.addAcknowledged(history.ClientFinalRead, lookup, 0, index%seatCount)
	}
}

// addRandomTraffic adds overlapping requests, some of them invalid or with an unknown outcome.
func (r *recording) addRandomTraffic(random *rand.Rand, requestCount int) {
	var holds [clientCount][]history.Event
	var delayed []*record
	for range requestCount {
		client, eventCount := random.Uint32N(clientCount), 1+random.IntN(3)
		operation := []reservation.Operation{hold, hold, release, release, release, lookup}[random.IntN(6)]
		if random.IntN(100) == 0 {
			operation = confirm
		}
		firstSeat := random.Uint32N(seatCount - 2)
		if (operation == release || operation == confirm) && len(holds[client]) < eventCount {
			operation = hold
		}
		request := r.addRequest(client, operation, random.Uint32(),
			[]uint32{firstSeat, firstSeat + 1, firstSeat + 2}[:eventCount]...)
		for index := range request.events {
			if random.IntN(20) == 0 {
				request.events[index] = history.Event{Flags: history.EventInvalid}
			} else if operation == release || operation == confirm {
				request.events[index], holds[client] = history.Event{Seat: holds[client][0].Seat,
					Owner: holds[client][0].Owner}, holds[client][1:]
			}
		}
		request.Sent -= time.Duration(random.IntN(60)) * time.Millisecond
		request.Scheduled, request.Completed = request.Sent,
			request.Completed+time.Duration(random.IntN(60))*time.Millisecond
		if random.IntN(40) == 0 {
			delayed = append(delayed, request)
			continue
		}
		for _, event := range r.acknowledgeRequest(request).events {
			if operation == hold && event.Status == reservation.StatusOK {
				holds[client] = append(holds[client], event)
			}
		}
		if len(delayed) > 0 && random.IntN(8) == 0 {
			if random.IntN(3) > 0 {
				r.executeRequest(delayed[0])
			}
			delayed = delayed[1:]
		}
	}
}

// getChunks returns one chunk per record. The streams are interleaved at random, and each has a
// clock that is off by up to clockError.
func (r *recording) getChunks(random *rand.Rand, clockError time.Duration) []*history.Chunk {
	var streams [streamCount][]*record
	for _, request := range r.records {
		streamIndex := min(request.Client, clientCount) / (clientCount / (streamCount - 1))
		streams[streamIndex] = append(streams[streamIndex], request)
	}
	var queues [][]*history.Chunk
	for streamIndex, records := range streams {
		slices.SortStableFunc(records, func(a, b *record) int { return cmp.Compare(a.Completed, b.Completed) })
		offset := clockError * time.Duration(streamIndex%3-1)
		queue := []*history.Chunk{{StreamIndex: uint32(streamIndex), Watermark: history.EndOfStream}}
		watermark := time.Hour
		for _, request := range slices.Backward(records) {
			shifted := request.Request
			shifted.Scheduled, shifted.Sent, shifted.Completed = shifted.Scheduled+offset, shifted.Sent+offset,
				shifted.Completed+offset
			queue = append(queue, &history.Chunk{
				StreamIndex: uint32(streamIndex), Watermark: watermark, ClockError: clockError,
				Requests: []history.Request{shifted}, Events: request.events,
			})
			watermark = min(watermark, shifted.Scheduled)
		}
		queues = append(queues, queue)
	}
	var chunks []*history.Chunk
	for len(queues) > 0 {
		index := random.IntN(len(queues))
		last := len(queues[index]) - 1
		chunks, queues[index] = append(chunks, queues[index][last]), queues[index][:last]
		if last == 0 {
			queues = slices.Delete(queues, index, index+1)
		}
	}
	return chunks
}

func checkChunks(chunks []*history.Chunk) *checker.Result {
	streamingChecker := checker.New(testShape)
	for _, chunk := range chunks {
		streamingChecker.AddChunk(chunk)
	}
	return streamingChecker.GetResult()
}
