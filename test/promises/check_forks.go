package main

import (
	"log"
	"math"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/eventlog"
	"github.com/palomar-seats/packlog/reservation"
)

// A record with forks is split into one record per history, each with its own feed from the start of the run. A
// request counts as acknowledged in the histories that have the execution which answered it.

// branch is a history that a fork has ended, or the present one, which has no fork.
type branch struct {
	*record
	*fork
	// timestamps has that of each request's execution.
	timestamps map[*request]int64
}

// countInheritedChanges returns the length of the common start of both lists, which differ in their history.
func countInheritedChanges(abandoned, kept []client.Change) int {
	for index, change := range abandoned[:min(len(abandoned), len(kept))] {
		if change.Offset.Cluster = kept[index].Offset.Cluster; change != kept[index] {
			return index
		}
	}
	return min(len(abandoned), len(kept))
}

// verifyLostList requires "packlog tail --lost" to list exactly the changes that the new history has not inherited.
func (c *checker) verifyLostList(ended *fork) {
	kept := c.Feed[c.findFeedIndex(client.Offset{Op: ended.LastOp + 1}):]
	inheritedCount := countInheritedChanges(ended.Abandoned, kept)
	if expected := describeChanges(ended.Abandoned[inheritedCount:]); !slices.Equal(ended.Listed, expected) {
		c.addViolation(checkLostList, "the %d listed changes after op %d differ from the %d that only history %x has",
			len(ended.Listed), ended.LastOp, len(expected), ended.Replaced)
	}
	if len(ended.Abandoned) == 0 { // The inherited changes are then unknown.
		return
	}
	for _, change := range kept[inheritedCount:max(inheritedCount, findOffsetIndex(kept, ended.LastPause))] {
		if change.State != reservation.SeatExpired {
			c.addViolation(checkSalePause, "the new change at %s precedes the pause at %s", change.Offset,
				ended.LastPause)
		}
	}
}

// newBranch selects the feed and the reads of the history that c.Forks[index] has ended, or else of the present one.
func (c *checker) newBranch(index int) branch {
	selected := *c.record
	b := branch{record: &selected, timestamps: map[*request]int64{}}
	b.Forks, b.Failures = nil, nil
	// A lookup names no history, so those near a fork are omitted.
	start, end := time.Duration(0), time.Duration(math.MaxInt64)
	for _, earlier := range c.Forks[:index] {
		if !earlier.IsLossless {
			start = earlier.End
		}
	}
	if index < len(c.Forks) {
		b.fork, b.Restored, b.Listings = &c.Forks[index], nil, nil
		count := c.findFeedIndex(client.Offset{Op: b.LastOp + 1})
		b.Feed, b.FeedEnd = slices.Concat(c.Feed[:count], b.Abandoned), b.AbandonedEnd
		if c.IsEventLog {
			b.Sequences = slices.Clone(c.Sequences[:count])
			for _, entry := range b.AbandonedSequences {
				entry.ReceivedCount = b.Sequences[len(b.Sequences)-1].ReceivedCount + 1
				b.Sequences = append(b.Sequences, entry)
			}
		}
		if end = b.Start; !b.IsListComplete || len(b.Abandoned) == 0 {
			end = min(end, b.SafeTime-time.Second)
		}
	}
	// All that a history has served before a lossless fork is part of the next one.
	isOther := func(offset client.Offset) bool {
		source := c.findBranchIndex(offset.Cluster)
		for source < len(c.Forks) && c.Forks[source].IsLossless {
			source++
		}
		return source != index
	}
	b.Reads = omitValues(c.Reads, func(read seatRead) bool { return read.Start < start || read.End > end })
	b.Ranges = omitValues(c.Ranges, func(served feedRange) bool { return isOther(served.Next) })
	b.Snapshots = omitValues(c.Snapshots, func(taken snapshot) bool { return isOther(taken.Next) })
	b.SeatMaps = omitValues(c.SeatMaps, func(read seatMapRead) bool { return isOther(read.Next) })
	b.Counts = omitValues(c.Counts, func(read countsRead) bool { return isOther(read.Next) })
	finder := &checker{record: b.record, violations: violations{}}
	finder.findExecutions()
	for _, executed := range finder.executions {
		b.timestamps[executed.request] = executed.timestamp
	}
	return b
}

func omitValues[T any](values []T, isOmitted func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(values), isOmitted)
}

func (c *checker) findBranchIndex(prefix historyPrefix) int {
	if index := slices.IndexFunc(c.Forks, func(ended fork) bool { return ended.Replaced == prefix }); index >= 0 {
		return index
	}
	return len(c.Forks)
}

// verifyForks checks each history by itself, and what relates them.
func (c *checker) verifyForks() {
	var branches []branch
	for index := range len(c.Forks) + 1 {
		branches = append(branches, c.newBranch(index))
	}
	for index := range c.Forks {
		c.verifyLostList(&c.Forks[index])
	}
	c.verifyClientHistories()
	isPaused := c.verifyPausedRequests(branches)
	isRepeated := c.verifyLosses(branches, isPaused)
	for index, b := range branches {
		b.Requests = nil
		for _, original := range c.Requests {
			sent := *original
			if _, isExecuted := b.timestamps[original]; sent.Outcome == outcomeAcknowledged && (!isExecuted ||
				isPaused[original] || isRepeated[original] && c.findBranchIndex(sent.History) != index) {
				sent.Outcome, sent.Results, sent.Positions, sent.Labels = outcomeUnknown, nil, nil, nil
			}
			if sent.Outcome != outcomeAcknowledged {
				sent.ReplayedResults, sent.ReplayedPositions = nil, nil
			}
			sent.Positions = c.convertPositions(b.Feed, sent.Positions)
			sent.ReplayedPositions = c.convertPositions(b.Feed, sent.ReplayedPositions)
			b.Requests = append(b.Requests, &sent)
		}
		for check, messages := range checkRecordUntil(b.record, c.finalCheck) {
			c.violations[check] = append(c.violations[check], messages...)
		}
	}
}

// convertPositions gives the positions in the inherited ops after a fork the history that they have in feed.
func (c *checker) convertPositions(feed []client.Change, positions []eventlog.Position) []eventlog.Position {
	if len(positions) == 0 {
		return positions
	}
	first := positions[0].Offset
	branchIndex, feedIndex := c.findBranchIndex(first.Cluster), findOffsetIndex(feed, first)
	if branchIndex == len(c.Forks) || first.Op <= c.Forks[branchIndex].LastOp || feedIndex == len(feed) {
		return positions
	}
	positions = slices.Clone(positions)
	for index := range positions {
		positions[index].Offset.Cluster = feed[feedIndex].Offset.Cluster
	}
	return positions
}

// verifyLosses requires each acknowledged request to be kept, or to be lost as the guarantees allow. It returns the
// requests that two histories have executed, which only the retry of an HTTP call may cause.
func (c *checker) verifyLosses(branches []branch, isPaused map[*request]bool) (isRepeated map[*request]bool) {
	isRepeated = map[*request]bool{}
	var listedCount, unlistedCount int
	for _, sent := range c.Requests {
		var lastTimestamp int64
		for _, b := range branches {
			if timestamp, isExecuted := b.timestamps[sent]; isExecuted {
				isRepeated[sent] = isRepeated[sent] || lastTimestamp != 0 && timestamp != lastTimestamp
				lastTimestamp = timestamp
			}
		}
		if isRepeated[sent] && sent.Client != httpClientIndex {
			c.addViolation(checkAtMostOnce, "%v was applied in two histories", sent)
		}
		_, isKept := branches[len(c.Forks)].timestamps[sent]
		if isKept || sent.Outcome != outcomeAcknowledged || isPaused[sent] {
			continue
		}
		index := slices.IndexFunc(c.Forks, func(ended fork) bool {
			return !ended.IsLossless && sent.End >= ended.SafeTime && sent.Start <= ended.End &&
				(sent.History == ended.Replaced || sent.History == historyPrefix{})
		})
		if index < 0 {
			c.addViolation(checkDurability, "%v was acknowledged by history %x, and no fork may lose it", sent,
				sent.History)
		} else if _, isListed := branches[index].timestamps[sent]; isListed {
			listedCount++
		} else if unlistedCount++; c.Forks[index].IsListComplete {
			c.addViolation(checkLostList, "%v was acknowledged, and is neither kept nor listed as lost", sent)
		}
	}
	if c.finalCheck == "" {
		log.Printf("%d forks, %d rewinds of the consumer, %d requests in a paused sale; lost acknowledged requests: "+
			"%d listed, %d beyond a list that says it is incomplete", len(c.Forks), c.RewindCount, len(isPaused),
			listedCount, unlistedCount)
	}
	return isRepeated
}

// verifyClientHistories requires that no client is answered by an earlier history after a later one has answered it.
func (c *checker) verifyClientHistories() {
	latestByClient := map[[2]int]*request{}
	for _, sent := range c.Requests {
		if sent.Outcome != outcomeAcknowledged || sent.History == (historyPrefix{}) {
			continue
		}
		key := [2]int{sent.Client, sent.HTTPCaller}
		latest := latestByClient[key]
		if latest != nil && c.findBranchIndex(sent.History) < c.findBranchIndex(latest.History) {
			c.addViolation(checkNoReturn, "%v was acknowledged by history %x, after %v by history %x", sent,
				sent.History, latest, latest.History)
		} else {
			latestByClient[key] = sent
		}
	}
}
