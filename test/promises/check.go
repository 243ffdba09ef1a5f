package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// The names of the checks. README.md states the promise behind each.
const (
	checkDurability   = "durability"
	checkClientOrder  = "client_order"
	checkReplicaLogs  = "replica_logs"
	checkResults      = "results"
	checkAtMostOnce   = "at_most_once"
	checkMajority     = "majority"
	checkOutcome      = "outcome"
	checkRealTime     = "real_time_order"
	checkSequence     = "sequence"
	checkReads        = "reads"
	checkSingleOwner  = "single_owner"
	checkExpiry       = "expiry"
	checkLoggedTime   = "logged_time"
	checkFeedCommit   = "feed_commit"
	checkIdempotency  = "idempotency_key"
	checkFeedOrder    = "feed_order"
	checkFeedContent  = "feed_content"
	checkFeedSnapshot = "feed_snapshot"
	checkFeedEnd      = "feed_end"
	checkAccess       = "access"
	checkSeatMap      = "seat_map"
	checkCounts       = "counts"
	checkLabels       = "labels"
	checkFeedNames    = "feed_names"
	checkRestore      = "restore"
	checkDeadline     = "write_deadline"
	checkLostList     = "lost_list"
	checkNoReturn     = "no_return"
	checkSalePause    = "sale_pause"
	checkArchive      = "archive"
	checkProgress     = "progress"
)

// violations maps the name of each failed check to its first messages.
type violations map[string][]string

const maxMessageCount = 3

func (v violations) addViolation(check, format string, arguments ...any) {
	if len(v[check]) < maxMessageCount {
		v[check] = append(v[check], fmt.Sprintf(format, arguments...))
	}
}

// String lists the messages, one per line.
func (v violations) String() string {
	text := ""
	for _, check := range slices.Sorted(maps.Keys(v)) {
		for _, message := range v[check] {
			text += fmt.Sprintf("%s: %s\n", check, message)
		}
	}
	return text
}

// execution is one appearance of a request in the feed.
type execution struct {
	*request
	timestamp int64
	feedIndex int             // Of the first change.
	changes   []client.Change // Without expirations.
}

// seatVersion is the value of a seat after the first position executions.
type seatVersion struct {
	position int
	ticket
}

// checker takes the order of the feed as the claimed serialization, and verifies that this order
// explains every response and respects real time. That proves linearizability without a search.
type checker struct {
	*record
	violations
	finalCheck string
	executions []execution
	versions   [seatCount][]seatVersion
	layouts    []layoutVersion // verifyResults collects them for verifyFeed.
}

func checkRecord(history *record) violations { return checkRecordUntil(history, "") }

// checkRecordUntil may omit the remaining checks after a violation of finalCheck.
func checkRecordUntil(history *record, finalCheck string) violations {
	c := &checker{record: history, violations: violations{}, finalCheck: finalCheck}
	for _, failure := range history.Failures {
		c.addViolation(checkProgress, "%s", failure)
	}
	if len(c.Forks) > 0 {
		c.verifyForks()
		return c.violations
	}
	c.findExecutions()
	if len(c.executions) == 0 {
		c.addViolation(checkProgress, "the feed contains no request")
	}
	// The cheapest steps are first.
	steps := []func(){c.verifyOutcomes, c.verifyOrder, c.verifyFeedOrder, c.verifyOutages, c.verifyLoggedTime,
		c.verifyFeedEnds, c.verifyFeedDuringOutages, c.verifyRestore, c.verifyListings}
	if c.IsEventLog {
		steps = append(steps, c.verifySequences, c.verifyAppends)
	} else {
		steps = append(steps, c.verifyLabels, c.verifyCachedReads, c.verifyChangeNames, c.verifyResults, c.verifyFeed,
			c.verifyReads)
	}
	for _, verifyStep := range append(steps, c.verifyRanges) {
		if !c.isFinished() {
			verifyStep()
		}
	}
	return c.violations
}

func (c *checker) isFinished() bool { return c.violations[c.finalCheck] != nil }

func (c *checker) isRequestStart(change client.Change, sent *request) bool {
	if c.IsEventLog {
		return change.Event == sent.Events[0]
	}
	return change.Event.Operation == reservation.OperationHold
}

func (c *checker) findExecutions() {
	requestsByID := make(map[reservation.ID]*request, len(c.Requests))
	for _, sent := range c.Requests {
		requestsByID[sent.getID()] = sent
	}
	for index, change := range c.Feed {
		if change.State == reservation.SeatExpired {
			continue
		}
		sent := requestsByID[change.Event.ReservationID]
		if sent != nil && c.isRequestStart(change, sent) {
			c.executions = append(c.executions, execution{request: sent, timestamp: change.Timestamp, feedIndex: index})
		}
		if len(c.executions) == 0 {
			c.addViolation(checkFeedContent, "the change at %s belongs to no request", change.Offset)
			continue
		}
		last := &c.executions[len(c.executions)-1]
		last.changes = append(last.changes, change)
	}
}

func (c *checker) verifyOutcomes() {
	executionCounts := make(map[*request]int, len(c.executions))
	for _, executed := range c.executions {
		executionCounts[executed.request]++
	}
	for _, sent := range c.Requests {
		count := executionCounts[sent]
		switch {
		case count > 1:
			c.addViolation(checkAtMostOnce, "%v was applied %d times", sent, count)
		case sent.Outcome == outcomeAcknowledged && count == 0:
			c.addViolation(checkDurability, "%v was acknowledged and is not in the feed", sent)
		case sent.Outcome == outcomeNotApplied && count > 0:
			c.addViolation(checkOutcome, "%v was applied despite the error %q", sent, sent.Error)
		case sent.Outcome == outcomeUnclassified:
			c.addViolation(checkOutcome, "%v has the undocumented error %q", sent, sent.Error)
		}
		if sent.IsUnauthorized && (count > 0 || sent.Outcome == outcomeAcknowledged) {
			c.addViolation(checkAccess, "%v was accepted although its credential may not write", sent)
		}
		if sent.IsForbidden && !sent.IsUnauthorized {
			c.addViolation(checkAccess, "%v is within its scope and got the error %q", sent, sent.Error)
		}
		if sent.ReusesKey && (count > 0 || sent.Outcome == outcomeAcknowledged) {
			c.addViolation(checkIdempotency, "%v was accepted under the key of another request", sent)
		}
		if sent.ReplayedResults != nil && !slices.Equal(sent.Results, sent.ReplayedResults) {
			c.addViolation(checkIdempotency, "%v returned %+v, and then %+v", sent, sent.Results, sent.ReplayedResults)
		}
	}
}

func (c *checker) verifyOrder() {
	submissionIndexes := make(map[*request]int, len(c.Requests))
	for index, sent := range c.Requests {
		submissionIndexes[sent] = index
	}
	previousByClient := map[int]*request{}
	var latestStarted *request
	var minSequence uint32
	hasSequence := false
	for _, executed := range c.executions {
		sent := executed.request
		previous := previousByClient[sent.Client]
		if previous != nil && sent.Client != httpClientIndex && submissionIndexes[previous] > submissionIndexes[sent] {
			c.addViolation(checkClientOrder, "%v was applied after the later %v", sent, previous)
		}
		previousByClient[sent.Client] = sent

		if latestStarted == nil || sent.Start > latestStarted.Start {
			latestStarted = sent
		}
		if sent.Outcome == outcomeAcknowledged && sent.End < latestStarted.Start {
			c.addViolation(checkRealTime, "%v was applied after %v, which started after its reply", sent, latestStarted)
		}

		// Reads and other applications also advance Sequence, so minSequence is only a lower bound.
		if len(sent.Results) > 0 && !sent.LacksSequence {
			sequence := sent.Results[0].Sequence
			isUniform := !slices.ContainsFunc(sent.Results, func(result reservation.Result) bool {
				return result.Sequence != sequence
			})
			if !isUniform || hasSequence && int32(sequence-minSequence) < 0 {
				c.addViolation(checkSequence, "%v has the results %+v, expected one sequence of at least %d", sent,
					sent.Results, minSequence)
			}
			minSequence, hasSequence = sequence, true
		}
		minSequence += uint32(len(sent.Events))
	}
}

// verifyResults replays the executions on the model, and collects the versions of each seat.
func (c *checker) verifyResults() {
	state := newModel()
	for seat := range c.versions {
		c.versions[seat] = []seatVersion{{0, freeTicket}}
	}
	for index, executed := range c.executions {
		if c.isFinished() {
			return
		}
		state.advanceTime(executed.timestamp)
		var expectedChanges []client.Change
		executeRequest := state.executeRequest
		if executed.IsInVenue {
			executeRequest = state.executeVenueRequest
		}
		previousLayout := state.layout
		expectations := executeRequest(executed.Events)
		if state.layout != previousLayout {
			c.layouts = append(c.layouts, layoutVersion{executed.changes[0].Offset, state.layout})
		}
		for _, expected := range expectations {
			expectedChanges = append(expectedChanges, expected.changes...)
		}
		if executed.Outcome == outcomeAcknowledged {
			c.compareResults(executed.request, expectations)
		}
		isAtomic := executed.changes[0].Offset.Op == executed.changes[len(executed.changes)-1].Offset.Op
		if !isAtomic || !slices.EqualFunc(executed.changes, expectedChanges, isSameChange) {
			c.addViolation(checkFeedContent, "%v at %s has the changes %s, expected %s in one op", executed.request,
				executed.changes[0].Offset, formatChanges(executed.changes), formatChanges(expectedChanges))
		}
		for seat, versions := range c.versions {
			current := state.getTicket(seatKey{section: seatedSection, seat: uint32(seat)})
			if current != versions[len(versions)-1].ticket {
				c.versions[seat] = append(versions, seatVersion{index + 1, current})
			}
		}
	}
}

func (c *checker) compareResults(sent *request, expectations []expectation) {
	if len(sent.Results) != len(expectations) {
		c.addViolation(checkResults, "%v has %d results for %d events", sent, len(sent.Results), len(expectations))
		return
	}
	for index, expected := range expectations {
		actual := sent.Results[index]
		expected.result.Status, expected.result.Sequence = actual.Status, actual.Sequence
		if !slices.Contains(expected.statuses, actual.Status) ||
			actual.Status.IsSuccess() && actual != expected.result {
			c.addViolation(checkResults, "%v: event %d (%v) returned %+v, expected %v with %+v", sent, index,
				sent.Events[index].Operation, actual, expected.statuses, expected.result)
		}
	}
}

// verifyLabels compares the labels of each successful hold with its indexes. A result may lack them.
func (c *checker) verifyLabels() {
	for _, sent := range c.Requests {
		for index, labels := range sent.Labels {
			result := sent.Results[index]
			if !result.Status.IsSuccess() || len(labels.Seats) == 0 {
				continue
			}
			var expected []seatLabel
			for offset := range uint32(result.Quantity) {
				expected = append(expected, getSeatLabel(result.Seat+offset))
			}
			if labels.Section != getSectionLabel(labels.SectionID) || !slices.Equal(labels.Seats, expected) {
				c.addViolation(checkLabels, "%v: the result %+v has the labels %+v", sent, result, labels)
			}
		}
	}
}

// verifyReads assigns each read the earliest log position that real time allows and that has the
// observed value. The order of the writes is known, so the earliest choice never excludes a solution.
func (c *checker) verifyReads() {
	type completion struct {
		end      time.Duration
		position *int
	}
	reads := slices.SortedFunc(slices.Values(c.Reads), func(a, b seatRead) int { return cmp.Compare(a.Start, b.Start) })
	readPositions := make([]int, len(reads))
	var completions []completion
	for index, read := range reads {
		completions = append(completions, completion{read.End, &readPositions[index]})
	}
	latestStarts := make([]time.Duration, len(c.executions))
	for index, executed := range c.executions {
		latestStarts[index] = max(executed.Start, latestStarts[max(index-1, 0)])
		if executed.Outcome == outcomeAcknowledged {
			completions = append(completions, completion{executed.End, new(index + 1)})
		}
	}
	slices.SortFunc(completions, func(a, b completion) int { return cmp.Compare(a.end, b.end) })

	minPosition := 0
	for index, read := range reads {
		for ; len(completions) > 0 && completions[0].end < read.Start; completions = completions[1:] {
			minPosition = max(minPosition, *completions[0].position)
		}
		maxPosition := sort.Search(len(latestStarts), func(i int) bool { return latestStarts[i] > read.End })
		position, isFound := c.findReadPosition(read, minPosition, maxPosition)
		if !isFound {
			c.addViolation(checkReads, "read %+v matches no state between log positions %d and %d", read, minPosition,
				maxPosition)
		}
		readPositions[index] = position
	}
}

func (c *checker) findReadPosition(read seatRead, minPosition, maxPosition int) (int, bool) {
	versions := c.versions[read.Seat]
	first := sort.Search(len(versions), func(i int) bool { return versions[i].position > minPosition }) - 1
	for index := first; index < len(versions); index++ {
		version := versions[index]
		position := max(version.position, minPosition)
		if position > maxPosition {
			break
		}
		if version.state == read.State && version.owner == read.Owner {
			return position, true
		}
		// A hold can expire between two executions.
		if read.State == reservation.SeatFree && version.expiresAt != 0 {
			lastPosition := maxPosition
			if index+1 < len(versions) {
				lastPosition = min(lastPosition, versions[index+1].position-1)
			}
			nextTimestamp := int64(math.MaxInt64)
			if lastPosition < len(c.executions) {
				nextTimestamp = c.executions[lastPosition].timestamp
			}
			if hasExpired(version.expiresAt, nextTimestamp) {
				return lastPosition, true
			}
		}
	}
	return 0, false
}

// clockTolerance is the resolution of a hold's expiry time.
const clockTolerance = time.Second

// writeDeadline bounds how long after its arrival an HTTP write can apply.
const writeDeadline = time.Minute

// verifyLoggedTime requires each request's timestamp to lie between its submission and its reply.
func (c *checker) verifyLoggedTime() {
	for _, executed := range c.executions {
		loggedTime := time.Duration(executed.timestamp - c.StartTime.UnixNano())
		if loggedTime < executed.Start-clockTolerance ||
			executed.Outcome == outcomeAcknowledged && loggedTime > executed.End+clockTolerance {
			c.addViolation(checkLoggedTime, "%v has the logged time %v", executed.request, loggedTime)
		}
		if executed.Client == httpClientIndex && loggedTime > executed.End+writeDeadline {
			c.addViolation(checkDeadline, "%v was applied at %v", executed.request, loggedTime)
		}
	}
}

func (c *checker) verifyOutages() {
	for _, outage := range c.Outages {
		for _, sent := range c.Requests {
			if sent.Outcome == outcomeAcknowledged && sent.Start >= outage.Start && sent.End <= outage.End {
				c.addViolation(checkMajority, "%v was acknowledged during %+v", sent, outage)
			}
		}
		for _, read := range c.Reads {
			if read.Start >= outage.Start && read.End <= outage.End {
				c.addViolation(checkMajority, "read %+v was answered during %+v", read, outage)
			}
		}
	}
}
