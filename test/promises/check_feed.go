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

// maxExpiryLagOps is the number of ops after its expiry time within which a hold must be reported
// as expired. The documentation says "over the following prepares".
const maxExpiryLagOps = 1000

func compareOffsets(a, b client.Offset) int {
	return cmp.Or(cmp.Compare(a.Op, b.Op), cmp.Compare(a.Index, b.Index))
}

func isSameChange(a, b client.Change) bool {
	return a.Event.Operation == b.Event.Operation && a.Event.Section == b.Event.Section &&
		a.Event.Seat == b.Event.Seat && a.Event.OperationID == b.Event.OperationID &&
		a.Event.ReservationID == b.Event.ReservationID && a.Event.TargetReservationID == b.Event.TargetReservationID &&
		a.State == b.State && a.ExpiresAt == b.ExpiresAt
}

func formatChanges(changes []client.Change) string {
	var texts []string
	for _, change := range changes {
		texts = append(texts, fmt.Sprintf("{%v %d/%d %s %v %d}", change.Event.Operation, change.Event.Section,
			change.Event.Seat, change.Event.ReservationID, change.State, change.ExpiresAt))
	}
	return fmt.Sprint(texts)
}

func (c *checker) verifyFeedOrder() {
	var previous client.Change
	for _, change := range c.Feed {
		if compareOffsets(change.Offset, previous.Offset) <= 0 || change.Timestamp < previous.Timestamp {
			c.addViolation(checkFeedOrder, "offset %s with timestamp %d follows offset %s with timestamp %d",
				change.Offset, change.Timestamp, previous.Offset, previous.Timestamp)
		}
		previous = change
	}
}

// verifyFeed follows the seats as a consumer would, without the requests or the model.
func (c *checker) verifyFeed() {
	tickets := map[seatKey]ticket{}
	snapshots := slices.SortedFunc(slices.Values(c.Snapshots), func(a, b snapshot) int {
		return compareOffsets(a.Next, b.Next)
	})
	seatMaps := slices.Clone(c.SeatMaps)
	slices.SortFunc(seatMaps, func(a, b seatMapRead) int { return compareOffsets(a.Next, b.Next) })
	counts := slices.Clone(c.Counts)
	slices.SortFunc(counts, func(a, b countsRead) int { return compareOffsets(a.Next, b.Next) })
	compareSnapshots := func(end client.Offset, timestamp int64) {
		for ; len(counts) > 0 && compareOffsets(counts[0].Next, end) <= 0; counts = counts[1:] {
			c.compareCounts(counts[0], tickets, timestamp)
		}
		for ; len(seatMaps) > 0 && compareOffsets(seatMaps[0].Next, end) <= 0; seatMaps = seatMaps[1:] {
			c.compareSeatMap(seatMaps[0], tickets, timestamp)
		}
		for ; len(snapshots) > 0 && compareOffsets(snapshots[0].Next, end) <= 0; snapshots = snapshots[1:] {
			c.compareSnapshot(snapshots[0], tickets)
		}
	}
	var milestone client.Change
	for _, change := range c.Feed {
		compareSnapshots(change.Offset, change.Timestamp)
		c.applyChange(tickets, change)
		if change.Offset.Op >= milestone.Offset.Op+maxExpiryLagOps {
			for key, current := range tickets {
				if hasExpired(current.expiresAt, milestone.Timestamp-int64(time.Second)) {
					c.addViolation(checkExpiry, "seat %+v with %+v has no expiration by offset %s", key, current,
						change.Offset)
				}
			}
			milestone = change
		}
	}
	compareSnapshots(c.FeedEnd, math.MaxInt64)
}

func (c *checker) applyChange(tickets map[seatKey]ticket, change client.Change) {
	event := change.Event
	key := newSeatKey(event.Section, event.Seat, event.ReservationID)
	current, isTaken := tickets[key]
	isHold := event.Operation.IsHold()
	if isHold == isTaken || isTaken && current.owner != event.ReservationID {
		c.addViolation(checkSingleOwner, "%s at %s changes a seat that has %+v", formatChanges([]client.Change{change}),
			change.Offset, current)
	}
	if isTaken && (change.State == reservation.SeatExpired) != hasExpired(current.expiresAt, change.Timestamp) {
		c.addViolation(checkExpiry, "%s at %s and timestamp %d changes a seat that has %+v",
			formatChanges([]client.Change{change}), change.Offset, change.Timestamp, current)
	}
	delete(tickets, key)
	if change.State == reservation.SeatHeld || change.State == reservation.SeatSold {
		owner := cmp.Or(event.TargetReservationID, event.ReservationID)
		tickets[newSeatKey(event.Section, event.Seat, owner)] = ticket{change.State, owner, change.ExpiresAt}
	}
}

func (c *checker) compareSnapshot(taken snapshot, tickets map[seatKey]ticket) {
	listed := map[seatKey]ticket{}
	for _, change := range taken.Seats {
		listed[newSeatKey(change.Event.Section, change.Event.Seat, change.Event.ReservationID)] = ticket{change.State,
			change.Event.ReservationID, change.ExpiresAt}
	}
	if len(listed) != len(taken.Seats) || !maps.Equal(listed, tickets) {
		c.addViolation(checkFeedSnapshot,
			"the snapshot before %s has %d entries and differs from the %d seats of the feed",
			taken.Next, len(taken.Seats), len(tickets))
	}
}

// findFeedIndex returns the number of changes before offset.
func (c *checker) findFeedIndex(offset client.Offset) int { return findOffsetIndex(c.Feed, offset) }

func findOffsetIndex(changes []client.Change, offset client.Offset) int {
	index, _ := slices.BinarySearchFunc(changes, offset, func(change client.Change, target client.Offset) int {
		return compareOffsets(change.Offset, target)
	})
	return index
}

func (c *checker) verifyRanges() {
	for _, served := range c.Ranges {
		if compareOffsets(served.Next, c.FeedEnd) > 0 {
			continue
		}
		var digest, sequenceSum uint64
		for index, end := c.findFeedIndex(served.From), c.findFeedIndex(served.Next); index < end; index++ {
			digest = updateDigest(digest, &c.Feed[index])
			if c.IsEventLog {
				sequenceSum += c.Sequences[index].Sequence
			}
		}
		if digest != served.Digest || sequenceSum != served.SequenceSum {
			c.addViolation(checkReplicaLogs, "replica %d served other changes from %s to %s than the subscription "+
				"received", served.Replica, served.From, served.Next)
		}
	}
}

// verifyFeedEnds requires a complete read to include every request that was acknowledged before it began.
func (c *checker) verifyFeedEnds() {
	// firstReplyTimes[i] is the earliest acknowledgement among executions[i:].
	firstReplyTimes := append(make([]time.Duration, len(c.executions)), math.MaxInt64)
	for index, executed := range slices.Backward(c.executions) {
		firstReplyTimes[index] = firstReplyTimes[index+1]
		if executed.Outcome == outcomeAcknowledged {
			firstReplyTimes[index] = min(firstReplyTimes[index], executed.End)
		}
	}
	for _, served := range c.Ranges {
		firstOmitted := sort.Search(len(c.executions), func(index int) bool {
			changes := c.executions[index].changes
			return compareOffsets(changes[len(changes)-1].Offset, served.Next) >= 0
		})
		if served.IsComplete && firstReplyTimes[firstOmitted] < served.Start {
			c.addViolation(checkFeedEnd, "a read that began at %v ended at %s, without a request acknowledged at %v",
				served.Start, served.Next, firstReplyTimes[firstOmitted])
		}
	}
}

// verifyFeedDuringOutages requires that no stream and no snapshot reaches a request which was sent
// during an outage, until that outage ends. A primary may have executed it, but cannot have committed it.
func (c *checker) verifyFeedDuringOutages() {
	for _, outage := range c.Outages {
		index := slices.IndexFunc(c.executions, func(executed execution) bool { return executed.Start >= outage.Start })
		if index < 0 {
			continue
		}
		first := c.executions[index]
		isUncommitted := func(next client.Offset, end time.Duration) bool {
			return end <= outage.End && compareOffsets(next, first.changes[0].Offset) > 0
		}
		for _, served := range c.Ranges {
			if isUncommitted(served.Next, served.End) {
				c.addViolation(checkFeedCommit, "replica %d served %v at %v, during %+v", served.Replica, first.request,
					served.End, outage)
			}
		}
		for _, read := range c.getCachedReads() {
			if isUncommitted(read.next, read.end) {
				c.addViolation(checkFeedCommit, "a read of %s includes %v during %+v", read.check, first.request,
					outage)
			}
		}
		for _, taken := range c.Snapshots {
			if isUncommitted(taken.Next, taken.End) {
				c.addViolation(checkFeedCommit, "the snapshot before %s includes %v at %v, during %+v", taken.Next,
					first.request, taken.End, outage)
			}
		}
	}
}
