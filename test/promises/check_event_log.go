package main

import (
	"slices"

	"github.com/palomar-seats/packlog/eventlog"
)

// verifySequences requires the sequence to count the entries of the feed.
func (c *checker) verifySequences() {
	var firstSequence uint64
	if !c.StartsEmpty && len(c.Sequences) > 0 {
		firstSequence = c.Sequences[0].Sequence - c.Sequences[0].ReceivedCount
	}
	for index, entry := range c.Sequences {
		if expected := firstSequence + entry.ReceivedCount; entry.Sequence != expected {
			c.addViolation(checkSequence, "the entry at %s has sequence %d, expected %d", c.Feed[index].Offset,
				entry.Sequence, expected)
		}
	}
}

// verifyAppends compares the entries of each append with its events and its returned positions.
func (c *checker) verifyAppends() {
	for _, executed := range c.executions {
		var positions []eventlog.Position
		isIntact, expectedOffset := len(executed.changes) == len(executed.Events), executed.changes[0].Offset
		for index, change := range executed.changes {
			isIntact = isIntact && change.Event == executed.Events[index] && change.Offset == expectedOffset
			expectedOffset.Index++
			positions = append(positions,
				eventlog.Position{Offset: change.Offset, Sequence: c.Sequences[executed.feedIndex+index].Sequence})
		}
		if !isIntact {
			c.addViolation(checkFeedContent, "%v has entries at %v, expected its %d events at consecutive offsets",
				executed.request, positions, len(executed.Events))
		}
		if executed.Outcome == outcomeAcknowledged && !slices.Equal(executed.Positions, positions) {
			c.addViolation(checkResults, "%v returned %v, and is read at %v", executed.request, executed.Positions,
				positions)
		}
		if executed.ReplayedPositions != nil && !slices.Equal(executed.ReplayedPositions, positions) {
			c.addViolation(checkIdempotency, "a repetition of %v returned %v, expected %v", executed.request,
				executed.ReplayedPositions, positions)
		}
	}
}
