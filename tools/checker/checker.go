// Package checker verifies a history of client requests against the promises of the cluster.
//
// Every result carries the position of its request in the cluster's execution order. The Checker
// takes those positions as a claimed linearization and verifies the claim: it replays the requests
// in that order on its own model of the seats, and requires the order to agree with real time and
// with each session's send order. A wrong position can only cause a violation, never hide one.
// The work is linear, and memory holds only the seats and the requests since the watermark.
// CheckLinearizability is a second, slower check that ignores the positions.
package checker

import (
	"math"
	"time"

	"github.com/palomar-seats/packlog/internal/platform/prefault"
	"github.com/palomar-seats/packlog/internal/platform/sliceview"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

// replayInterval is the least advance of the watermark between two replays.
const replayInterval = 50 * time.Millisecond

// Checker runs checks 1 to 4, and optionally check 6, on the chunks of a history as they arrive.
// It is not safe for concurrent use.
type Checker struct {
	shape      history.Shape
	result     Result
	seats      *seatModel
	feed       feedChecker
	executions executionCounter
	watermarks *history.Watermarks
	// nextReplayWatermark is the watermark at which the pending requests are next examined.
	nextReplayWatermark time.Duration

	pending []pendingChunk
	// locations is the buffer of replayWindow.
	locations []requestLocation
	// heldEvents is the buffer of replayWholeRelease.
	heldEvents []history.Event

	// highestPosition is the reference for extending 32-bit positions to 64 bits, or 0 before the first.
	highestPosition uint64
	// nextPosition is the position after the last replayed request, or 0 before the first.
	nextPosition uint64
	// unexplainedEventBudget is the number of events with unknown outcome that no gap in the
	// positions has used yet.
	unexplainedEventBudget uint64
	// lastSent is the replayed request with the latest send time.
	lastSent     acknowledgedRequest
	lastOrdinals []uint32
	// customers is indexed by client. It is nil without Shape.CustomerLimit.
	customers []customerState
	// earlierCustomer stands for a customer whose state has been replaced.
	earlierCustomer customerState
	cachedReads     []*cachedRead
	// earliestReadTime is the first send time of a cached read for which the model has the changes.
	earliestReadTime time.Duration
}

type acknowledgedRequest struct {
	position uint64
	request  *history.Request
	events   []history.Event
	// The request took effect between these times, which include the clock error.
	earliestSent, latestCompletion time.Duration
}

// New returns a checker for a history in which all seats are initially free.
func New(shape history.Shape) *Checker {
	checker := &Checker{
		shape:               shape,
		watermarks:          history.NewWatermarks(shape.StreamCount),
		nextReplayWatermark: math.MinInt64 + 1,
		lastSent:            acknowledgedRequest{earliestSent: math.MinInt64},
		lastOrdinals:        make([]uint32, shape.ClientCount),
	}
	checker.seats = newSeatModel(shape, &checker.result)
	if shape.CustomerLimit != 0 {
		checker.customers = make([]customerState, shape.ClientCount)
	}
	return checker
}

// PrefaultModel makes the memory of the seats resident, without changing them.
func (checker *Checker) PrefaultModel() {
	prefault.PopulateMemory(sliceview.Convert[byte](checker.seats.values))
	prefault.PopulateMemory(sliceview.Convert[byte](checker.seats.expiries))
}

// AddChunk checks the next chunk of a stream. The chunk must not change afterwards.
func (checker *Checker) AddChunk(chunk *history.Chunk) {
	checker.addRequests(chunk)
	for _, incident := range chunk.Incidents {
		switch incident.Kind {
		case history.IncidentDifferentReply:
			checker.result.AddViolation(CheckAtMostOnce,
				"client %d received two different replies to one request at %v",
				incident.Client, incident.Time)
			checker.result.RepeatedReplyCount++
		case history.IncidentIdenticalReply:
			checker.result.RepeatedReplyCount++
		case history.IncidentWrongList:
			checker.result.AddViolation(CheckRealTime,
				"the list of a customer's tickets that was scheduled at %v differs from the catalog", incident.Time)
			checker.result.CustomerListCount++
		case history.IncidentCorrectList:
			checker.result.CustomerListCount++
		default:
		}
	}
	watermark := chunk.Watermark
	if watermark != history.EndOfStream {
		watermark -= chunk.ClockError
	}
	lowest := checker.watermarks.Advance(chunk.StreamIndex, watermark)
	if lowest < checker.nextReplayWatermark {
		return
	}
	checker.replayBefore(lowest)
	checker.checkDueReads(lowest)
	checker.feed.compareChanges()
	if lowest != history.EndOfStream {
		checker.nextReplayWatermark = lowest + replayInterval
	}
}

// GetResult returns the result so far. It is complete when every stream has ended.
func (checker *Checker) GetResult() *Result { return &checker.result }

// ReplayPendingRequests may be called while every request that was sent so far has been added.
func (checker *Checker) ReplayPendingRequests() {
	checker.replayBefore(history.EndOfStream)
	checker.feed.compareChanges()
}

// GetUncertainSeats returns the seats that writes with unknown outcome address, in ascending order.
// Reading them once more after the final read exposes such a write that was applied in part.
func (checker *Checker) GetUncertainSeats() []uint32 { return checker.seats.getUncertainSeats() }

func (checker *Checker) addUnacknowledgedRequest(
	request *history.Request, events []history.Event, clockError time.Duration,
) {
	switch request.Outcome {
	case history.OutcomeInvalidReply:
		checker.result.AddViolation(CheckResults, "%s received a reply with a wrong checksum, status or result count",
			describeRequest(request))
		fallthrough
	case history.OutcomeUnknown:
		checker.result.UnknownOutcomeCount++
		checker.unexplainedEventBudget += request.GetPositionCount()
		if checker.shape.IsEventLog {
			checker.feed.addUnknownAppend(events)
			return
		}
		if request.Operation.IsReadOnly() || events[0].IsRedelivered() {
			return
		}
		checker.seats.addUnknownWrite(request, request.Sent-clockError, events)
		checker.feed.addUnknownWrite(request, events)
	default:
	}
}

func (checker *Checker) replayRequest(acknowledged *acknowledgedRequest) {
	request := acknowledged.request
	checker.result.RequestCount++
	checker.result.EventCount += len(acknowledged.events)
	checker.checkRealTimeOrder(acknowledged)
	checker.executions.addRequest(acknowledged, checker.checkPosition(request, acknowledged.position))
	var customer *customerState
	if request.Client < history.ClientFinalRead {
		lastOrdinal := &checker.lastOrdinals[request.Client]
		if request.Ordinal <= *lastOrdinal {
			checker.result.AddViolation(CheckAtMostOnce, "%s was applied after request %d of that client",
				describeRequest(request), *lastOrdinal)
		}
		customer = checker.updateCustomer(acknowledged, request.Ordinal != *lastOrdinal+1)
		*lastOrdinal = request.Ordinal
	}
	if checker.shape.IsEventLog {
		checker.replayAppend(acknowledged)
		return
	}
	if checker.shape.HasExpiry {
		checker.seats.observeTime(acknowledged)
	}
	if acknowledged.events[0].Flags&history.EventAddsToOrder != 0 {
		checker.result.SecondHoldCount++
	}
	switch first := &acknowledged.events[0]; {
	case first.IsRedelivered():
		checker.checkRedelivery(acknowledged)
	case request.Operation == reservation.OperationReleaseReservation && first.Status == reservation.StatusOK &&
		first.State == reservation.SeatFree:
		checker.replayWholeRelease(acknowledged)
	case request.Operation == reservation.OperationConfirmReservation && checker.shape.HasExpiry &&
		reportsExpiry(reservation.OperationConfirm, first):
		checker.replayLateConfirmation(acknowledged)
	default:
		checker.replayEvents(acknowledged, customer)
	}
}

// replayEvents replays each event by itself. customer is the result of updateCustomer.
func (checker *Checker) replayEvents(acknowledged *acknowledgedRequest, customer *customerState) {
	request := acknowledged.request
	for index := range acknowledged.events {
		event := &acknowledged.events[index]
		hasSeat := checker.checkResult(request, index, event)
		if hasSeat && customer != nil {
			checker.checkCustomerLimit(customer, request, event)
		}
		switch {
		case !hasSeat, event.IsRefused() && request.Client != history.ClientFinalRead:
		case customer != nil && event.Status == reservation.StatusCustomerLimitExceeded:
		case request.Operation == reservation.OperationLookupAvailability:
			checker.seats.checkAvailability(request, event)
		case reportsEarlierAttempt(request.GetSeatOperation(), event):
			checker.seats.checkEarlierAttempt(acknowledged, event)
			checker.feed.addEarlierAttempt(request, event)
		case history.IsSearch(request.Operation):
			checker.seats.applySearch(acknowledged, event)
		case checker.shape.HasExpiry && reportsExpiry(request.GetSeatOperation(), event):
			checker.seats.applyLateEvent(request, event)
		default:
			checker.seats.applyEvent(acknowledged, event)
		}
	}
	if !request.Operation.IsReadOnly() {
		checker.feed.addAppliedWrite(request, acknowledged.events)
	}
}

func (checker *Checker) checkRealTimeOrder(acknowledged *acknowledgedRequest) {
	if acknowledged.latestCompletion < checker.lastSent.earliestSent {
		checker.result.AddViolation(CheckRealTime, "%s is ordered before %s, which had already been acknowledged",
			describeRequest(checker.lastSent.request), describeRequest(acknowledged.request))
	}
	if acknowledged.earliestSent > checker.lastSent.earliestSent {
		checker.lastSent = *acknowledged
	}
}

// checkPosition requires that each position belongs to exactly one request. An event that the
// cluster executed twice leaves a gap; an acknowledged request that it lost leaves an overlap. It returns
// the number of events before position that it attributes to requests with unknown outcome.
func (checker *Checker) checkPosition(request *history.Request, position uint64) (unknownCount uint64) {
	switch {
	case position < checker.nextPosition:
		checker.result.AddViolation(CheckAtMostOnce,
			"%s reuses a position below %d, which earlier acknowledged requests occupy",
			describeRequest(request), uint32(checker.nextPosition))
	case position > checker.nextPosition && checker.nextPosition != 0 && checker.shape.IsExclusive:
		gap := position - checker.nextPosition
		if gap > checker.unexplainedEventBudget && checker.shape.HasHTTPClients {
			checker.result.UnexplainedEventCount += int(gap - checker.unexplainedEventBudget)
		} else if gap > checker.unexplainedEventBudget {
			checker.result.AddViolation(CheckAtMostOnce,
				"%d events were executed before %s, but requests with unknown outcome account for at most %d",
				gap, describeRequest(request), checker.unexplainedEventBudget)
		}
		unknownCount = min(gap, checker.unexplainedEventBudget)
		checker.unexplainedEventBudget -= unknownCount
	}
	checker.nextPosition = max(checker.nextPosition, position+request.GetPositionCount())
	return unknownCount
}

// checkResult runs the checks that need no seat state and reports whether the event addresses a seat.
func (checker *Checker) checkResult(request *history.Request, index int, event *history.Event) bool {
	if event.Flags == 0 && !event.Status.IsValidationError() {
		return true
	}
	isValid := event.Flags&history.EventInvalid == 0
	if event.Flags&history.EventWrongPosition != 0 {
		checker.result.AddViolation(CheckAtMostOnce, "event %d of %s has another position than its request", index,
			describeRequest(request))
	}
	switch {
	case event.Flags&history.EventWrongSeat != 0:
		checker.result.AddViolation(CheckResults, "result %d of %s names other seats than its event", index,
			describeRequest(request))
	case isValid && event.Status.IsValidationError():
		checker.result.AddViolation(CheckResults, "valid event %d of %s has status %v", index, describeRequest(request),
			event.Status)
	case !isValid && (event.Status.IsSuccess() || event.Status == 0):
		checker.result.AddViolation(CheckResults, "invalid event %d of %s has status %v", index,
			describeRequest(request), event.Status)
	default:
		return isValid
	}
	return false
}
