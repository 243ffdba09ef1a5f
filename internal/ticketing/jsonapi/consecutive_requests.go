package jsonapi

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// stableReadCount is the number of equal reads in succession whose results count as one state. If no state had them,
// then at any time one lookup has another result. Each read has a random order, and so finds such a lookup with a
// probability of at least 1/2, however the changes are timed.
const stableReadCount = 32

// NewConsecutiveRequestReader returns the StateReader of a caller that has only the binary protocol. It repeats its
// requests until the cluster executes nothing between them, or until their results are stable. It fails if they
// still change after timeout.
func NewConsecutiveRequestReader(connection *client.Client, timeout time.Duration) StateReader {
	return func(ctx context.Context, _ uint32, events []reservation.Event) ([]reservation.Result, error) {
		var previous []reservation.Result
		for deadline, equalCount := time.Now().Add(timeout), 0; equalCount != 1 || time.Now().Before(deadline); {
			results, isOneState, err := readInRandomOrder(ctx, connection, events)
			if !slices.Equal(results, previous) {
				previous, equalCount = results, 0
			}
			if equalCount++; err != nil || isOneState || equalCount == stableReadCount {
				return results, err
			}
		}
		return nil, &client.RequestError{Cause: fmt.Errorf(
			"a show changed during every read for %v: use seat-map or the HTTP API", timeout)}
	}
}

// readInRandomOrder is readConsecutively with a random permutation of events. results has the order of events.
func readInRandomOrder(
	ctx context.Context, connection *client.Client, events []reservation.Event,
) (results []reservation.Result, isOneState bool, err error) {
	positions, shuffled := rand.Perm(len(events)), make([]reservation.Event, len(events))
	for index, position := range positions {
		shuffled[position] = events[index]
	}
	shuffledResults, isOneState, err := readConsecutively(ctx, connection, shuffled)
	if err != nil {
		return nil, false, err
	}
	for _, position := range positions {
		results = append(results, shuffledResults[position])
	}
	return results, isOneState, nil
}

// readConsecutively returns results without their Sequence. Holds expire without a request, so it makes the lookups
// that show holds twice.
func readConsecutively(
	ctx context.Context, connection *client.Client, events []reservation.Event,
) (results []reservation.Result, isOneState bool, err error) {
	var repeatedIndexes []int
	allEvents := slices.Clone(events)
	for index, event := range events {
		if event.Operation == reservation.OperationLookupAvailability ||
			event.Operation == reservation.OperationScanSeats {
			repeatedIndexes, allEvents = append(repeatedIndexes, index), append(allEvents, event)
		}
	}
	var calls []*client.Call
	for request := range slices.Chunk(allEvents, client.MaxEventCount) {
		calls = append(calls, connection.SubmitAsync(ctx, request...))
	}
	for _, call := range calls {
		requestResults, err := call.Wait()
		if err != nil {
			return nil, false, convertReadError(events[0].Operation, err)
		}
		results = append(results, requestResults...)
	}
	firstSequence, isOneState := results[0].Sequence, true
	for index := range results {
		isOneState = isOneState && results[index].Sequence == firstSequence+uint32(index-index%client.MaxEventCount) &&
			results[index].Status != reservation.StatusWorkLimitExceeded
		results[index].Sequence = 0
	}
	for position, index := range repeatedIndexes {
		isOneState = isOneState && results[index] == results[len(events)+position]
	}
	return results[:len(events)], isOneState, nil
}
