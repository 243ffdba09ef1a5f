package checker

import (
	"math"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/platform/prefetch"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

// Positions are dense, so an array that is indexed by position orders the requests without a comparison.

const (
	// positionWindowSize bounds that array, so that it stays in the CPU cache.
	positionWindowSize = 1 << 17
	replayBatchSize    = 32
	noPosition         = math.MaxUint64
)

// pendingChunk has acknowledged requests that are not replayed yet: those from firstPosition on.
type pendingChunk struct {
	*history.Chunk
	// basePosition is the reference for extending the chunk's 32-bit positions.
	basePosition, firstPosition, lastPosition uint64
	// These are the bounds of the completion times, with the clock error added.
	firstCompletion, lastCompletion time.Duration
}

// getPosition undoes the wraparound of positions. It is exact while streams are less than 2^31 events apart.
func (chunk *pendingChunk) getPosition(request *history.Request) uint64 {
	return chunk.basePosition + uint64(int32(request.Position-uint32(chunk.basePosition)))
}

// requestLocation is zero for no request. chunkNumber is an index of Checker.pending plus 1.
type requestLocation struct{ chunkNumber, requestIndex, eventIndex uint32 }

func (checker *Checker) addRequests(chunk *history.Chunk) {
	pending := pendingChunk{
		Chunk: chunk, basePosition: checker.highestPosition, firstPosition: noPosition,
		firstCompletion: math.MaxInt64, lastCompletion: math.MinInt64,
	}
	for request, events := range chunk.IterateRequests() {
		if request.Outcome != history.OutcomeAcknowledged {
			checker.addUnacknowledgedRequest(request, events, chunk.ClockError)
			continue
		}
		if pending.basePosition == 0 {
			pending.basePosition = 1<<32 | uint64(request.Position)
		}
		position, completion := pending.getPosition(request), request.Completed+chunk.ClockError
		pending.firstPosition = min(pending.firstPosition, position)
		pending.lastPosition = max(pending.lastPosition, position)
		pending.firstCompletion = min(pending.firstCompletion, completion)
		pending.lastCompletion = max(pending.lastCompletion, completion)
	}
	if pending.firstPosition != noPosition {
		checker.pending = append(checker.pending, pending)
		checker.highestPosition = max(checker.highestPosition, pending.lastPosition)
	}
}

// getLastPositionBefore returns the highest position that was acknowledged before watermark, or 0.
func (chunk *pendingChunk) getLastPositionBefore(watermark time.Duration) (position uint64) {
	if chunk.lastCompletion < watermark {
		return chunk.lastPosition
	}
	for index := 0; chunk.firstCompletion < watermark && index < len(chunk.Requests); index++ {
		request := &chunk.Requests[index]
		if request.Outcome == history.OutcomeAcknowledged && request.Completed+chunk.ClockError < watermark {
			position = max(position, chunk.getPosition(request))
		}
	}
	return position
}

// replayBefore replays up to the highest position that was acknowledged before watermark. Any
// request at a lower position was sent before that acknowledgement, so it has already arrived.
func (checker *Checker) replayBefore(watermark time.Duration) {
	firstPosition, lastPosition := uint64(noPosition), uint64(0)
	for index := range checker.pending {
		firstPosition = min(firstPosition, checker.pending[index].firstPosition)
		lastPosition = max(lastPosition, checker.pending[index].getLastPositionBefore(watermark))
	}
	for firstPosition <= lastPosition {
		firstPosition = checker.replayWindow(firstPosition, min(lastPosition+1, firstPosition+positionWindowSize))
	}
	checker.executions.reportCounts()
}

// replayWindow replays the positions from start, which is the lowest pending one, up to end. It returns the next
// pending position.
func (checker *Checker) replayWindow(start, end uint64) (nextPosition uint64) {
	locations := slices.Grow(checker.locations[:0], int(end-start))[:end-start]
	clear(locations)
	nextPosition = noPosition
	for chunkIndex := range checker.pending {
		chunk := &checker.pending[chunkIndex]
		if chunk.firstPosition < end {
			locations = chunk.locateRequests(locations, uint32(chunkIndex+1), start, end)
		}
		nextPosition = min(nextPosition, chunk.firstPosition)
	}
	requestCount := 0
	for _, location := range locations { // Unlike slices.DeleteFunc, this has no unpredictable branch.
		locations[requestCount] = location
		requestCount += int(min(location.chunkNumber, 1))
	}
	for batch := range slices.Chunk(locations[:requestCount], replayBatchSize) {
		checker.replayBatch(batch)
	}
	checker.locations = locations
	checker.pending = slices.DeleteFunc(checker.pending, func(chunk pendingChunk) bool {
		return chunk.firstPosition == noPosition
	})
	return nextPosition
}

// locateRequests stores the chunk's pending requests below end in locations, whose first element stands for start.
// It appends a request whose position is taken, which is a violation in any order.
func (chunk *pendingChunk) locateRequests(
	locations []requestLocation, chunkNumber uint32, start, end uint64,
) []requestLocation {
	nextPosition, eventIndex := uint64(noPosition), uint32(0)
	for index := range chunk.Requests {
		request := &chunk.Requests[index]
		switch position := chunk.getPosition(request); {
		case request.Outcome != history.OutcomeAcknowledged || position < chunk.firstPosition:
		case position >= end:
			nextPosition = min(nextPosition, position)
		case locations[position-start].chunkNumber == 0:
			locations[position-start] = requestLocation{chunkNumber, uint32(index), eventIndex}
		default:
			locations = append(locations, requestLocation{chunkNumber, uint32(index), eventIndex})
		}
		eventIndex += uint32(request.EventCount)
	}
	chunk.firstPosition = nextPosition
	return locations
}

// replayBatch first loads the requests, their events and their seats, so that the cache misses overlap.
func (checker *Checker) replayBatch(locations []requestLocation) {
	var storage [replayBatchSize]acknowledgedRequest
	batch := storage[:len(locations)]
	for index, location := range locations {
		chunk := &checker.pending[location.chunkNumber-1]
		request := &chunk.Requests[location.requestIndex]
		prefetch.LoadValue(&chunk.Events[location.eventIndex])
		batch[index] = acknowledgedRequest{
			chunk.getPosition(request), request, chunk.Events[location.eventIndex:][:request.EventCount],
			request.Sent - chunk.ClockError, request.Completed + chunk.ClockError,
		}
	}
	for index := 0; !checker.shape.IsEventLog && index < len(batch); index++ {
		// The seats of a request are one range, or the ranges of a few holds.
		events := batch[index].events
		prefetch.LoadValue(&checker.seats.values[events[0].Seat])
		prefetch.LoadValue(&checker.seats.values[events[len(events)-1].Seat])
	}
	for index := range batch {
		checker.replayRequest(&batch[index])
	}
}
