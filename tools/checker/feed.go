package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/platform/fifo"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

// change identifies the effect of one event. No two events of a run have the same one, because each
// hold has a new reservation.
type change struct {
	seat, owner uint32
	operation   reservation.Operation
}

func (c change) String() string {
	if c.operation == history.OperationAppend {
		return fmt.Sprintf("the event with content hash %08x and position hash %08x", c.owner, c.seat)
	}
	return fmt.Sprintf("%v of seat %d by %08x", c.operation, c.seat, c.owner)
}

type expectedChange struct {
	change
	// request is the write if this is its last change, and otherwise nil.
	request *history.Request
}

type receivedChange struct {
	change
	arrival time.Duration
}

// consumerState holds what one consumer has received and the replay has not reached, or the reverse.
type consumerState struct {
	expected fifo.Queue[expectedChange]
	received fifo.Queue[receivedChange]
	// optional holds the changes that writes with unknown outcome may cause and that have not arrived.
	optional map[change]bool
	// unknownSearches holds the owners of the best available holds with unknown outcome.
	unknownSearches map[uint32]bool
	// unknownAppendCounts counts, by content hash, the events with unknown outcome that have not arrived.
	unknownAppendCounts map[uint32]int
	// lastChanges is indexed by seat. It is nil without Shape.HasExpiry.
	lastChanges []receivedChange
	// hasFailed ends the comparison, because all later changes would be out of step.
	hasFailed bool
}

// feedChecker runs CheckFeed and measures the consumers' lag.
type feedChecker struct {
	consumers  []consumerState
	result     *Result
	reportLags func([]history.FeedLag)
	lags       []history.FeedLag
	// repeatedOwners has the reservations whose retried hold has found an earlier attempt applied. The changes of a
	// whole reservation follow the order in which its attempts have held the seats, which the history lacks.
	repeatedOwners map[uint32]bool
}

// ExpectConsumers turns CheckFeed on, before the first chunk. reportLags must not keep its argument.
func (checker *Checker) ExpectConsumers(consumerCount int, reportLags func([]history.FeedLag)) {
	checker.feed = feedChecker{result: &checker.result, reportLags: reportLags, repeatedOwners: map[uint32]bool{}}
	for index := range consumerCount {
		checker.feed.consumers = append(checker.feed.consumers, consumerState{
			optional: map[change]bool{}, unknownSearches: map[uint32]bool{},
			unknownAppendCounts: map[uint32]int{},
		})
		if checker.shape.HasExpiry { // Unlike make, Repeat causes the page faults before the load.
			checker.feed.consumers[index].lastChanges = slices.Repeat([]receivedChange{{}}, checker.shape.SeatCount)
		}
	}
}

// AddConsumerChunk checks the next changes of consumer chunk.StreamIndex. Each request of the chunk
// stands for consecutive changes of one operation that arrived at its completion time.
func (checker *Checker) AddConsumerChunk(chunk *history.Chunk) {
	consumer := &checker.feed.consumers[chunk.StreamIndex]
	for request, events := range chunk.IterateRequests() {
		for _, event := range events {
			received := receivedChange{change{event.Seat, event.Owner, request.Operation}, request.Completed}
			if checker.shape.HasExpiry {
				checker.feed.followHolds(int(chunk.StreamIndex), received)
				if received.operation == reservation.OperationExpire {
					continue
				}
			}
			consumer.received.Push(received)
		}
	}
	checker.feed.compareChanges()
}

// CountUndeliveredChanges returns the changes of replayed writes that consumers have yet to receive.
func (checker *Checker) CountUndeliveredChanges() (changeCount int) {
	for _, consumer := range checker.feed.consumers {
		changeCount += consumer.expected.GetLength() + consumer.countMissingExpiries(checker.seats)
	}
	return changeCount
}

// FinishFeedCheck reports what remains unmatched after every stream has ended.
func (checker *Checker) FinishFeedCheck() {
	feed := &checker.feed
	for index := range feed.consumers {
		consumer := &feed.consumers[index]
		consumer.received.RemoveIf(func(received receivedChange) bool { return consumer.takeOptional(received.change) })
		if consumer.expected.GetLength() > 0 {
			feed.result.AddViolation(CheckFeed, "consumer %d has not received %d changes, of which the first is %v",
				index, consumer.expected.GetLength(), consumer.expected.GetItems()[0].change)
		} else if consumer.received.GetLength() > 0 {
			feed.result.AddViolation(CheckFeed, "consumer %d received %v after the last change of an applied write",
				index, consumer.received.GetItems()[0].change)
		}
		missingCount := consumer.countMissingExpiries(checker.seats)
		if earlyCount := consumer.countEarlyExpiries(checker.seats); missingCount+earlyCount > 0 {
			feed.result.AddViolation(CheckFeed, "consumer %d lacks %d expiries, and received %d too early",
				index, missingCount, earlyCount)
		}
	}
}

func (feed *feedChecker) addAppliedWrite(request *history.Request, events []history.Event) {
	for index := range feed.consumers {
		consumer := &feed.consumers[index]
		previousCount := consumer.expected.GetLength()
		for _, event := range events {
			if event.Status != reservation.StatusOK || event.State == reservation.SeatExpired {
				continue
			}
			for offset := range request.GetSeatsPerEvent() {
				expected := expectedChange{change: change{event.Seat + offset, event.Owner, request.GetSeatOperation()}}
				consumer.expected.Push(expected)
			}
		}
		if changes := consumer.expected.GetItems(); len(changes) > previousCount {
			changes[len(changes)-1].request = request
		}
	}
}

func (feed *feedChecker) addUnknownWrite(request *history.Request, events []history.Event) {
	for _, consumer := range feed.consumers {
		for _, event := range events {
			if history.IsSearch(request.Operation) {
				consumer.unknownSearches[event.Owner] = true
			} else if event.Flags&history.EventInvalid == 0 {
				consumer.optional[change{event.Seat, event.Owner, request.GetSeatOperation()}] = true
			}
		}
	}
}

// addEarlierAttempt takes an event for which reportsEarlierAttempt is true.
func (feed *feedChecker) addEarlierAttempt(request *history.Request, event *history.Event) {
	if len(feed.consumers) > 0 && request.Operation.IsHold() {
		feed.repeatedOwners[event.Owner] = true
	}
}

func (consumer *consumerState) takeOptional(received change) (isOptional bool) {
	if received.operation == history.OperationAppend {
		return consumer.takeUnknownAppend(received.owner)
	}
	isOptional = consumer.optional[received]
	delete(consumer.optional, received)
	return isOptional || received.operation == reservation.OperationHold && consumer.unknownSearches[received.owner]
}

// moveToFront makes received the first of changes, if it belongs to the same operation on a whole reservation.
func moveToFront(changes []expectedChange, received change) {
	lastIndex := slices.IndexFunc(changes, func(expected expectedChange) bool { return expected.request != nil })
	if !changes[lastIndex].request.Operation.IsWholeReservation() {
		return
	}
	for index := range changes[:lastIndex+1] {
		if changes[index].change == received {
			changes[0].change, changes[index].change = received, changes[0].change
		}
	}
}

// compareChanges judges a received change only while a later applied write is known. Every write with
// unknown outcome that precedes that one has been added by then.
func (feed *feedChecker) compareChanges() {
	for index := range feed.consumers {
		consumer := &feed.consumers[index]
		for !consumer.hasFailed && consumer.expected.GetLength() > 0 && consumer.received.GetLength() > 0 {
			received := consumer.received.Pop()
			if feed.repeatedOwners[received.owner] {
				moveToFront(consumer.expected.GetItems(), received.change)
			}
			expected := consumer.expected.GetItems()[0]
			if received.change == expected.change {
				consumer.expected.Pop()
				feed.recordDelivery(expected.request, received.arrival)
			} else if isOptional := consumer.takeOptional(received.change); !isOptional {
				feed.result.AddViolation(CheckFeed, "consumer %d received %v, expected %v", index, received.change,
					expected.change)
				consumer.hasFailed = true
			}
		}
		if consumer.hasFailed {
			consumer.expected, consumer.received = fifo.Queue[expectedChange]{}, fifo.Queue[receivedChange]{}
		}
	}
	if len(feed.lags) > 0 {
		feed.reportLags(feed.lags)
		feed.lags = feed.lags[:0]
	}
}

func (feed *feedChecker) recordDelivery(request *history.Request, arrival time.Duration) {
	feed.result.ChangeCount++
	if request != nil {
		lag := max(arrival-request.Completed, 0)
		feed.lags = append(feed.lags,
			history.FeedLag{Scheduled: request.Scheduled, Duration: lag, Client: request.Client,
				Operation: request.Operation})
	}
}
