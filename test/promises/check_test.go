package main

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/reservation"
)

// corrupter changes one fact of a correct record.
type corrupter struct {
	*record
	t *testing.T
}

func findIndex[T any](t *testing.T, values []T, isMatch func(T) bool) int {
	t.Helper()
	index := slices.IndexFunc(values, isMatch)
	if index < 0 {
		t.Fatalf("none of the %d values of type %T is suitable for this corruption", len(values), *new(T))
	}
	return index
}

// findRequest returns the first acknowledged request of clientIndex for which isMatch is true.
func (c corrupter) findRequest(clientIndex int, isMatch func(*request) bool) *request {
	return c.Requests[findIndex(c.t, c.Requests, func(sent *request) bool {
		return sent.Client == clientIndex && sent.Outcome == outcomeAcknowledged && isMatch(sent)
	})]
}

func (c corrupter) getFirstRequest() *request {
	return c.findRequest(0, func(sent *request) bool { return len(sent.Events) > 1 })
}

func (c corrupter) getLaterRequest() *request {
	first := c.getFirstRequest()
	return c.findRequest(0, func(sent *request) bool {
		return sent.Start > first.End && len(sent.Events) == len(first.Events)
	})
}

// findChanges returns the bounds of the changes of sent in the feed.
func (c corrupter) findChanges(sent *request) (start, end int) {
	isMarker := func(change client.Change) bool { return change.Event.ReservationID == sent.getID() }
	start = findIndex(c.t, c.Feed, isMarker)
	return start, start + 2 + findIndex(c.t, c.Feed[start+1:], isMarker)
}

func (c corrupter) findChange(state reservation.SeatState) int {
	return findIndex(c.t, c.Feed, func(change client.Change) bool {
		return change.Event.Section == seatedSection && change.State == state
	})
}

// setStatus replaces the first result that has the status actual.
func (c corrupter) setStatus(actual, corrupted reservation.Status) {
	hasStatus := func(result reservation.Result) bool { return result.Status == actual }
	results := c.findRequest(0, func(sent *request) bool {
		return slices.ContainsFunc(sent.Results, hasStatus)
	}).Results
	results[slices.IndexFunc(results, hasStatus)].Status = corrupted
}

type corruption struct {
	name, expectedCheck string
	corrupt             func(corrupter)
}

// commonCorruptions apply to the records of both applications.
var commonCorruptions = []corruption{
	{"lost request", checkDurability, func(c corrupter) {
		start, end := c.findChanges(c.getFirstRequest())
		c.Feed = slices.Delete(c.Feed, start, end)
	}},
	{"request applied twice", checkAtMostOnce, func(c corrupter) {
		start, end := c.findChanges(c.getFirstRequest())
		c.Feed = append(c.Feed, c.Feed[start:end]...)
	}},
	{"partly applied request", checkFeedContent, func(c corrupter) {
		_, end := c.findChanges(c.getFirstRequest())
		c.Feed = slices.Delete(c.Feed, end-1, end)
	}},
	{"reordered requests", checkClientOrder, func(c corrupter) {
		first, later := c.getFirstRequest(), c.getLaterRequest()
		*first, *later = *later, *first
	}},
	{"diverged replica", checkReplicaLogs, func(c corrupter) { c.Ranges[0].Digest++ }},
	{"acknowledgement without a majority", checkMajority, func(c corrupter) {
		sent := c.getFirstRequest()
		sent.Start, sent.End = c.Outages[0].Start, c.Outages[0].End
	}},
	{"change without a majority", checkFeedCommit, func(c corrupter) {
		// The run can end before a range after the outage is recorded, but not before FeedEnd has passed it.
		c.Ranges = append(c.Ranges, feedRange{From: c.FeedEnd, Next: c.FeedEnd, End: c.Outages[0].End})
	}},
	{"logged time behind", checkLoggedTime, func(c corrupter) { c.StartTime = c.StartTime.Add(2 * clockTolerance) }},
	{"logged time ahead", checkLoggedTime, func(c corrupter) { c.StartTime = c.StartTime.Add(-2 * clockTolerance) }},
	{"false not applied", checkOutcome, func(c corrupter) { c.getFirstRequest().Outcome = outcomeNotApplied }},
	{"error without an outcome", checkOutcome, func(c corrupter) { c.getFirstRequest().Outcome = outcomeUnclassified }},
	{"acknowledgement before execution", checkRealTime, func(c corrupter) { c.getLaterRequest().End = 0 }},
	{"reused key accepted", checkIdempotency, func(c corrupter) {
		c.findRequest(httpClientIndex, func(*request) bool { return true }).ReusesKey = true
	}},
	{"duplicate change", checkFeedOrder, func(c corrupter) { c.Feed = slices.Insert(c.Feed, 0, c.Feed[0]) }},
	{"write after its deadline", checkDeadline, func(c corrupter) {
		sent := c.findRequest(httpClientIndex, func(*request) bool { return true })
		sent.Outcome, sent.End = outcomeUnknown, sent.Start-writeDeadline-2*clockTolerance
	}},
	{"no recovery", checkProgress, func(c corrupter) { c.Failures = []string{"timeout"} }},
	{"empty record", checkProgress, func(c corrupter) { *c.record = record{} }},
	{"revoked credential accepted", checkAccess, func(c corrupter) { c.getFirstRequest().IsUnauthorized = true }},
	{"early end of the feed", checkFeedEnd, func(c corrupter) {
		c.Ranges[findIndex(c.t, c.Ranges, func(served feedRange) bool { return served.IsComplete })].Start += time.Hour
	}},
}

var eventLogCorruptions = []corruption{
	{"returned offset", checkResults, func(c corrupter) { c.getFirstRequest().Positions[0].Offset.Index++ }},
	{"returned history", checkResults, func(c corrupter) { c.getFirstRequest().Positions[0].Offset.Cluster[0]++ }},
	{"returned sequence", checkResults, func(c corrupter) { c.getFirstRequest().Positions[1].Sequence++ }},
	{"changed byte", checkFeedContent, func(c corrupter) {
		_, end := c.findChanges(c.getFirstRequest())
		c.Feed[end-1].Event.Reserved[7]++
	}},
	{"append in two ops", checkFeedContent, func(c corrupter) {
		_, end := c.findChanges(c.getFirstRequest())
		c.Feed[end-1].Offset.Op++
	}},
	{"gap in the sequence", checkSequence, func(c corrupter) {
		c.StartsEmpty = false
		c.Sequences[len(c.Sequences)-1].Sequence++
	}},
	{"sequence from 1", checkSequence, func(c corrupter) {
		for index := range c.Sequences {
			c.Sequences[index].Sequence++
		}
	}},
	{"entry missing from the restore", checkRestore, func(c corrupter) {
		c.Restored = &restoration{c.FeedEnd, c.Feed[1:]}
	}},
	{"replica with other sequences", checkReplicaLogs, func(c corrupter) { c.Ranges[0].SequenceSum++ }},
	{"different repeated response", checkIdempotency, func(c corrupter) {
		c.findRequest(httpClientIndex, func(sent *request) bool {
			return sent.ReplayedPositions != nil
		}).ReplayedPositions[0].Offset.Op++
	}},
}

var ticketingCorruptions = []corruption{
	{"results of another request", checkSequence, func(c corrupter) {
		first, later := c.getFirstRequest(), c.getLaterRequest()
		first.Results, later.Results = later.Results, first.Results
	}},
	{"results shifted by one", checkResults, func(c corrupter) {
		sent := c.getFirstRequest()
		sent.Results = append(sent.Results[1:], sent.Results[0])
	}},
	{"valid event rejected", checkResults, func(c corrupter) {
		c.setStatus(reservation.StatusOK, reservation.StatusInvalidOperation)
	}},
	{"held seat granted", checkResults, func(c corrupter) {
		c.setStatus(reservation.StatusSeatHeld, reservation.StatusOK)
	}},
	{"partly applied chain", checkResults, func(c corrupter) {
		c.setStatus(reservation.StatusLinkedEventFailed, reservation.StatusOK)
	}},
	{"read without a majority", checkMajority, func(c corrupter) {
		c.Reads[0].Start, c.Reads[0].End = c.Outages[0].Start, c.Outages[0].End
	}},
	{"snapshot without a majority", checkFeedCommit, func(c corrupter) {
		c.Snapshots[0].Next, c.Snapshots[0].End = c.FeedEnd, c.Outages[0].End
	}},
	{"stale read", checkReads, func(c corrupter) {
		read := &c.Reads[findIndex(c.t, c.Reads, func(read seatRead) bool {
			return read.State == reservation.SeatHeld
		})]
		read.Start, read.End = read.Start+time.Hour, read.End+time.Hour
	}},
	{"read of a future write", checkReads, func(c corrupter) {
		read := &c.Reads[findIndex(c.t, c.Reads, func(read seatRead) bool {
			return read.State == reservation.SeatHeld
		})]
		read.Start, read.End = 0, 0
	}},
	{"two owners", checkSingleOwner, func(c corrupter) {
		index := c.findChange(reservation.SeatHeld)
		c.Feed = slices.Insert(c.Feed, index, c.Feed[index])
		c.Feed[index].Event.ReservationID[15]++
	}},
	{"early expiration", checkExpiry, func(c corrupter) {
		c.Feed[c.findChange(reservation.SeatExpired)].Timestamp -= int64(time.Hour)
	}},
	{"sale of an expired hold", checkExpiry, func(c corrupter) {
		c.Feed[c.findChange(reservation.SeatSold)].Timestamp += int64(time.Hour)
	}},
	{"missing expiration", checkExpiry, func(c corrupter) {
		c.Feed = c.Feed[:c.findChange(reservation.SeatHeld)+1]
		for range 2 {
			change := c.Feed[len(c.Feed)-1]
			change.Event.Seat++
			change.Offset.Op += maxExpiryLagOps
			change.Timestamp += int64(time.Hour)
			change.ExpiresAt += 3600
			c.Feed = append(c.Feed, change)
		}
	}},
	{"different repeated response", checkIdempotency, func(c corrupter) {
		c.findRequest(httpClientIndex, func(sent *request) bool {
			return sent.ReplayedResults != nil
		}).ReplayedResults[0].Status = reservation.StatusRepeated
	}},
	{"missing change", checkFeedContent, func(c corrupter) {
		index := c.findChange(reservation.SeatSold)
		c.Feed = slices.Delete(c.Feed, index, index+1)
	}},
	{"incomplete snapshot", checkFeedSnapshot, func(c corrupter) {
		taken := &c.Snapshots[findIndex(c.t, c.Snapshots, func(taken snapshot) bool { return len(taken.Seats) > 0 })]
		taken.Seats = taken.Seats[1:]
	}},
	{"seat map of another offset", checkSeatMap, func(c corrupter) {
		c.SeatMaps[0].Next = c.SeatMaps[len(c.SeatMaps)-1].Next
	}},
	{"stale seat map", checkSeatMap, func(c corrupter) { c.SeatMaps[0].Start += time.Hour }},
	{"ignored operation IDs", checkResults, func(c corrupter) {
		for _, sent := range c.Requests {
			sent.Events = slices.Clone(sent.Events)
			for index := range sent.Events {
				sent.Events[index].OperationID = reservation.ID{}
			}
		}
	}},
}

// testCorruptedRecords requires each check to fail on a corrupted copy of the saved history.
func testCorruptedRecords(t *testing.T, history *record, corruptions []corruption) {
	path := filepath.Join(t.TempDir(), "record.gob.gz")
	if err := saveRecord(path, history); err != nil {
		t.Fatal(err)
	}
	loaded, err := loadRecord(path)
	requireNoViolation(t, loaded, err)
	for _, corruption := range corruptions {
		t.Run(corruption.name, func(t *testing.T) {
			corrupted := cloneRecord(loaded)
			corruption.corrupt(corrupter{corrupted, t})
			if count := len(corrupted.Feed); corrupted.IsEventLog { // Sequences must stay as long as Feed.
				corrupted.Sequences = slices.Grow(corrupted.Sequences, count)[:count]
			}
			if found := checkRecordUntil(corrupted, corruption.expectedCheck); found[corruption.expectedCheck] == nil {
				t.Errorf("expected a violation of %s, got:\n%v", corruption.expectedCheck, found)
			}
		})
	}
}

// cloneRecord copies everything that a corruption modifies.
func cloneRecord(history *record) *record {
	cloned := &record{StartTime: history.StartTime, Reads: slices.Clone(history.Reads),
		Feed: slices.Clone(history.Feed), FeedEnd: history.FeedEnd,
		Ranges: slices.Clone(history.Ranges), Snapshots: slices.Clone(history.Snapshots), Outages: history.Outages,
		SeatMaps: slices.Clone(history.SeatMaps), IsEventLog: history.IsEventLog,
		Sequences: slices.Clone(history.Sequences), StartsEmpty: history.StartsEmpty,
		Counts: slices.Clone(history.Counts), DefaultCredential: history.DefaultCredential,
		Forks: slices.Clone(history.Forks), Listings: slices.Clone(history.Listings)}
	for _, original := range history.Requests {
		sent := *original
		sent.Results, sent.ReplayedResults = slices.Clone(sent.Results), slices.Clone(sent.ReplayedResults)
		sent.Positions, sent.ReplayedPositions = slices.Clone(sent.Positions), slices.Clone(sent.ReplayedPositions)
		sent.Labels = slices.Clone(sent.Labels)
		cloned.Requests = append(cloned.Requests, &sent)
	}
	return cloned
}
