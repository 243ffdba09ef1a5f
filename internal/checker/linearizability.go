package checker

import (
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/palomar-seats/packlog/internal/checker/history"
	"github.com/palomar-seats/packlog/reservation"
)

// LinearizabilityResult is the outcome of CheckLinearizability.
type LinearizabilityResult struct {
	// SeatCount is the number of seats with at least one event.
	SeatCount int `json:"seat_count"`
	// IllegalSeats lists the seats whose history has no linearization, in no particular order.
	IllegalSeats []uint32 `json:"illegal_seats"`
	// UndecidedSeatCount is the number of seats whose search reached the timeout.
	UndecidedSeatCount int `json:"undecided_seat_count"`
}

// seatOperation is one valid event with the interval in which it can take effect.
type seatOperation struct {
	earliest, latest time.Duration
	event            history.Event
	operation        reservation.Operation
	isAcknowledged   bool
}

var seatSpecification = porcupine.Model{
	Init: func() any { return seatValue{} },
	Step: func(state, input, _ any) (bool, any) {
		return input.(*seatOperation).applyTo(state.(seatValue))
	},
}

func (operation *seatOperation) applyTo(value seatValue) (bool, seatValue) {
	if !operation.isAcknowledged {
		return true, applyUnknownEvent(value, operation.operation, operation.event.Owner)
	}
	observed, isExpectedStatus := interpretResult(operation.operation, &operation.event)
	isLegal := isExpectedStatus && value.isCompatible(observed)
	if operation.operation != reservation.OperationLookup && operation.event.Status == reservation.StatusOK {
		value = getWrittenValue(operation.operation, operation.event.Owner)
	}
	return isLegal, value
}

// CheckLinearizability searches for a linearization of each seat's events with porcupine. It uses
// only send times, acknowledgement times and results, and needs 32 bytes of memory per event.
// The search is exponential in the worst case, so each seat gets at most seatTimeout.
func CheckLinearizability(ctx context.Context, shape history.Shape, chunks []*history.Chunk, seatTimeout time.Duration) (LinearizabilityResult, error) {
	const seatsPerTask = 256
	operations, offsets := groupOperationsBySeat(shape.SeatCount, chunks)
	var (
		result   LinearizabilityResult
		mutex    sync.Mutex
		nextSeat atomic.Int64
		threads  sync.WaitGroup
	)
	for range runtime.GOMAXPROCS(0) {
		threads.Go(func() {
			for ctx.Err() == nil {
				firstSeat := int(nextSeat.Add(seatsPerTask) - seatsPerTask)
				if firstSeat >= shape.SeatCount {
					return
				}
				for seat := firstSeat; seat < min(firstSeat+seatsPerTask, shape.SeatCount) && ctx.Err() == nil; seat++ {
					if offsets[seat] == offsets[seat+1] {
						continue
					}
					outcome := checkSeat(operations[offsets[seat]:offsets[seat+1]], seatTimeout)
					mutex.Lock()
					result.addOutcome(uint32(seat), outcome)
					mutex.Unlock()
				}
			}
		})
	}
	threads.Wait()
	return result, ctx.Err()
}

func (result *LinearizabilityResult) addOutcome(seat uint32, outcome porcupine.CheckResult) {
	result.SeatCount++
	switch outcome {
	case porcupine.Illegal:
		result.IllegalSeats = append(result.IllegalSeats, seat)
	case porcupine.Unknown:
		result.UndecidedSeatCount++
	default:
	}
}

func checkSeat(operations []seatOperation, timeout time.Duration) porcupine.CheckResult {
	if len(operations) == 1 { // Most seats have only their final read.
		if isLegal, _ := operations[0].applyTo(seatValue{}); isLegal {
			return porcupine.Ok
		}
		return porcupine.Illegal
	}
	calls := make([]porcupine.Operation, len(operations))
	for index := range operations {
		operation := &operations[index]
		calls[index] = porcupine.Operation{Input: operation, Call: int64(operation.earliest), Return: int64(operation.latest)}
	}
	return porcupine.CheckOperationsTimeout(seatSpecification, calls, timeout)
}

// groupOperationsBySeat is a counting sort. Seat s has the operations from offsets[s] to offsets[s+1].
func groupOperationsBySeat(seatCount int, chunks []*history.Chunk) (operations []seatOperation, offsets []int) {
	offsets = make([]int, seatCount+2)
	visitOperations(chunks, func(operation seatOperation) { offsets[operation.event.Seat+2]++ })
	for seat := 2; seat < len(offsets); seat++ {
		offsets[seat] += offsets[seat-1]
	}
	operations = make([]seatOperation, offsets[seatCount+1])
	visitOperations(chunks, func(operation seatOperation) {
		next := &offsets[operation.event.Seat+1]
		operations[*next] = operation
		*next++
	})
	return operations, offsets
}

func visitOperations(chunks []*history.Chunk, visit func(seatOperation)) {
	for _, chunk := range chunks {
		for request, events := range chunk.IterateRequests() {
			operation := seatOperation{
				earliest: request.Sent - chunk.ClockError, latest: request.Completed + chunk.ClockError,
				operation: request.Operation, isAcknowledged: request.Outcome == history.OutcomeAcknowledged,
			}
			if !operation.isAcknowledged {
				if request.Outcome == history.OutcomeNotApplied || request.Operation == reservation.OperationLookup {
					continue
				}
				operation.latest = math.MaxInt64 // A write that is linearized last is a write that was never applied.
			}
			for _, event := range events {
				if event.Flags&history.EventInvalid == 0 {
					operation.event = event
					visit(operation)
				}
			}
		}
	}
}
