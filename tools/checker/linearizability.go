package checker

import (
	"context"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

// LinearizabilityResult is the outcome of CheckLinearizability.
type LinearizabilityResult struct {
	// SeatCount is the number of seats with at least one event.
	SeatCount int `json:"seat_count"`
	// IllegalSeats lists the seats whose history has no linearization, in no particular order.
	IllegalSeats []uint32 `json:"illegal_seats"`
	// UndecidedSeatCount is the number of seats whose search reached the timeout, or that are illegal unless
	// a best available hold with unknown outcome has taken them.
	UndecidedSeatCount int `json:"undecided_seat_count"`
}

// seatOperation is one valid event with the interval in which it can take effect.
type seatOperation struct {
	earliest, latest time.Duration
	event            history.Event
	operation        reservation.Operation
	isAcknowledged   bool
	// isWholeRelease marks a release that has the same result for a held and an expired seat.
	isWholeRelease bool
	// confirmsSeveralHolds marks a confirmation that the earlier expiry of another seat can reject.
	confirmsSeveralHolds bool
	timeoutSeconds       uint16
}

// seatState is the state of the specification.
type seatState struct {
	value seatValue
	// earliestExpiry is the time from which the seat's hold may end, or 0 if it has none that expires.
	earliestExpiry time.Duration
}

func newSeatSpecification(hasExpiry bool) porcupine.Model {
	return porcupine.Model{
		Init: func() any { return seatState{} },
		Step: func(state, input, _ any) (bool, any) {
			if hasExpiry {
				return input.(*seatOperation).applyWithExpiry(state.(seatState))
			}
			isLegal, value := input.(*seatOperation).applyTo(state.(seatState).value)
			return isLegal, seatState{value: value}
		},
	}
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

// applyWithExpiry lets a hold expire only if the operation requires that.
func (operation *seatOperation) applyWithExpiry(state seatState) (bool, seatState) {
	event := &operation.event
	mayExpire := state.earliestExpiry != 0 && operation.latest >= state.earliestExpiry
	isHeld := state.value == newOwnedSeatValue(reservation.SeatHeld, event.Owner)
	if operation.isAcknowledged && reportsExpiry(operation.operation, event) {
		if isHeld && !operation.confirmsSeveralHolds {
			return mayExpire, seatState{}
		}
		return true, state
	}
	if operation.isWholeRelease && !isHeld {
		return true, state
	}
	isUnknownHold := !operation.isAcknowledged && operation.operation == reservation.OperationHold
	isLegal, value := operation.applyTo(state.value)
	if mayExpire && (!isLegal || isUnknownHold) {
		isLegal, value = operation.applyTo(seatValue{})
	}
	if value == state.value {
		return isLegal, state
	}
	state = seatState{value: value}
	if isUnknownHold || operation.timeoutSeconds != 0 {
		timeout := time.Duration(operation.timeoutSeconds) * time.Second
		state.earliestExpiry = max(operation.earliest+timeout-timeout/driftDivisor-clockTolerance, 1)
	}
	return isLegal, state
}

// CheckLinearizability searches for a linearization of each seat's events with porcupine. It uses
// only send times, acknowledgement times and results, and needs 32 bytes of memory per event.
// The search is exponential in the worst case, so each seat gets at most seatTimeout.
func CheckLinearizability(
	ctx context.Context, shape history.Shape, chunks []*history.Chunk, seatTimeout time.Duration,
) (LinearizabilityResult, error) {
	const seatsPerTask = 256
	operations, offsets := groupOperationsBySeat(shape.SeatCount, chunks)
	specification, searches := newSeatSpecification(shape.HasExpiry), groupUnknownSearches(shape, chunks)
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
					seatOperations := operations[offsets[seat]:offsets[seat+1]]
					outcome := checkSeat(specification, seatOperations, seatTimeout)
					if outcome == porcupine.Illegal && len(searches) > 0 {
						seatOperations = slices.Concat(seatOperations, searches[seat/shape.SeatsPerSection],
							searches[^(seat/int(shape.GetSeatsPerShow()))])
						if checkSeat(specification, seatOperations, seatTimeout) != porcupine.Illegal {
							outcome = porcupine.Unknown
						}
					}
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

// groupUnknownSearches returns the best available holds with unknown outcome as holds of any one seat. The key is the
// index of the section, or the complement of that of the show.
func groupUnknownSearches(shape history.Shape, chunks []*history.Chunk) map[int][]seatOperation {
	searches := map[int][]seatOperation{}
	for _, chunk := range chunks {
		for request, events := range chunk.IterateRequests() {
			if request.Quantity == 0 || request.Outcome == history.OutcomeAcknowledged ||
				request.Outcome == history.OutcomeNotApplied || events[0].IsRedelivered() {
				continue
			}
			for _, event := range events {
				key := int(event.Seat) / shape.SeatsPerSection
				if request.Operation == reservation.OperationHoldInShow {
					key = ^int(event.Seat / shape.GetSeatsPerShow())
				}
				searches[key] = append(searches[key], seatOperation{
					earliest: request.Sent - chunk.ClockError, latest: math.MaxInt64, event: event,
					operation: reservation.OperationHold, timeoutSeconds: request.TimeoutSeconds,
				})
			}
		}
	}
	return searches
}

func checkSeat(specification porcupine.Model, operations []seatOperation, timeout time.Duration) porcupine.CheckResult {
	if len(operations) == 1 { // Most seats have only their final read.
		if isLegal, _ := operations[0].applyTo(seatValue{}); isLegal {
			return porcupine.Ok
		}
		return porcupine.Illegal
	}
	calls := make([]porcupine.Operation, len(operations))
	for index := range operations {
		operation := &operations[index]
		calls[index] = porcupine.Operation{Input: operation, Call: int64(operation.earliest),
			Return: int64(operation.latest)}
	}
	return porcupine.CheckOperationsTimeout(specification, calls, timeout)
}

// groupOperationsBySeat is a counting sort. Seat s has the operations from offsets[s] to offsets[s+1].
func groupOperationsBySeat(seatCount int, chunks []*history.Chunk) (operations []seatOperation, offsets []int) {
	offsets = make([]int, seatCount+2)
	owners := findOwnersOfSeveralHolds(chunks)
	visitOperations(chunks, owners, func(operation seatOperation) { offsets[operation.event.Seat+2]++ })
	for seat := 2; seat < len(offsets); seat++ {
		offsets[seat] += offsets[seat-1]
	}
	operations = make([]seatOperation, offsets[seatCount+1])
	visitOperations(chunks, owners, func(operation seatOperation) {
		next := &offsets[operation.event.Seat+1]
		operations[*next] = operation
		*next++
	})
	return operations, offsets
}

// findOwnersOfSeveralHolds returns the reservations whose seats may have different expiry times.
func findOwnersOfSeveralHolds(chunks []*history.Chunk) map[uint32]bool {
	owners := map[uint32]bool{}
	for _, chunk := range chunks {
		for request, events := range chunk.IterateRequests() {
			for _, event := range events {
				if event.Flags&history.EventAddsToOrder != 0 ||
					request.Operation.IsHold() && reportsEarlierAttempt(reservation.OperationHold, &event) {
					owners[event.Owner] = true
				}
			}
		}
	}
	return owners
}

func visitOperations(chunks []*history.Chunk, ownersOfSeveralHolds map[uint32]bool, visit func(seatOperation)) {
	for _, chunk := range chunks {
		for request, events := range chunk.IterateRequests() {
			operation := seatOperation{
				earliest: request.Sent - chunk.ClockError, latest: request.Completed + chunk.ClockError,
				operation: request.GetSeatOperation(), isAcknowledged: request.Outcome == history.OutcomeAcknowledged,
				timeoutSeconds: request.TimeoutSeconds,
				isWholeRelease: request.Operation == reservation.OperationReleaseReservation,
				confirmsSeveralHolds: request.Operation == reservation.OperationConfirmReservation &&
					ownersOfSeveralHolds[events[0].Owner],
			}
			if !operation.isAcknowledged {
				if request.Outcome == history.OutcomeNotApplied || request.Operation.IsReadOnly() {
					continue
				}
				operation.latest = math.MaxInt64 // A write that is linearized last is a write that was never applied.
			}
			for _, event := range events {
				hasNoSeat := request.Quantity != 0 && event.Status != reservation.StatusOK ||
					request.Operation == reservation.OperationLookupAvailability ||
					event.Status == reservation.StatusCustomerLimitExceeded ||
					reportsEarlierAttempt(operation.operation, &event)
				if event.Flags&history.EventInvalid != 0 || hasNoSeat || event.IsRefused() || event.IsRedelivered() {
					continue
				}
				operation.event = event
				for range request.GetSeatsPerEvent() {
					visit(operation)
					operation.event.Seat++
				}
			}
		}
	}
}
