package executor_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

func TestStateWithoutCachedRepliesAppliesTheSameRequests(t *testing.T) {
	complete := newFixture(t, newSmallLimits(), newCounterMachine)
	id := complete.openSessions(0, 1)[0]
	newBatch := func(sequence, tag uint64) multibatch.Batch { return newRequest(id, sequence, 1, newEvents(tag, 3)) }
	complete.executeBatches(newBatch(1, 1), newBatch(2, 2))
	base := checkpoint{}
	base.addSnapshot(complete.store.BeginSnapshot())
	reduced := newFixture(t, newSmallLimits(), newCounterMachine)
	reduced.OmitCachedReplies()
	reduced.restoreCheckpoint(base)

	// Sequences 1 to 3 get duplicates and conflicts, and sequences 3 and 4 are new.
	prepare := complete.newPrepare(buildPacks([]multibatch.Batch{
		newBatch(1, 1), newBatch(2, 2), newBatch(2, 9), newBatch(3, 3), newBatch(3, 3), newBatch(3, 9),
		newRequest(id, 4, 4, newEvents(4, 3)),
	}, 50))
	expected, actual := checkpoint{}, checkpoint{}
	complete.Execute(prepare, true)
	expected.addSnapshot(complete.store.BeginSnapshot())
	reduced.Execute(prepare, false)
	for chunkID := range expected {
		reduced.store.MarkChunkDirty(chunkID)
	}
	actual.addSnapshot(reduced.store.BeginSnapshot())

	omittedCount := 0
	for chunkID, data := range actual {
		if bytes.Equal(data, expected[chunkID]) {
			continue
		}
		omittedCount++
		if slices.Max(data) != 0 {
			t.Errorf("chunk %#x differs from that of the complete state, and is not zero", chunkID)
		}
	}
	if eventCount := reduced.GetStatistics().EventCount; eventCount != 6 || omittedCount != 2 {
		t.Errorf("eventCount is %d and omittedCount %d, expected 6 and 2", eventCount, omittedCount)
	}
}
