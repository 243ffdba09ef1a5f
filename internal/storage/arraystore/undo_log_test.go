package arraystore

import (
	"errors"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"testing"
)

func TestWriterDoesNotWaitForAStalledSnapshotReader(t *testing.T) {
	const length, limit = 1000, 1000
	options := Options{ChunkSize: 64, CopyBufferLimit: 1, UndoLogLimit: limit}
	state, chunks := newTestState(t, options, length), checkpoint{}
	state.mutateRandomly(rand.New(rand.NewPCG(1, 2)), 10*length)
	snapshot := state.store.BeginSnapshot()
	err := snapshot.ForEachDirtyChunk(func(uint64, []byte) error {
		for index := range length / 2 { // The reader makes no progress during these writes.
			state.large.Mutate(index).values[0]++
		}
		return nil
	})
	snapshot.Finish(false)
	count := state.store.GetStatistics().AbandonedSnapshotCount
	if !errors.Is(err, ErrSnapshotAbandoned) || count != 1 {
		t.Fatalf("the error is %v and AbandonedSnapshotCount %d, expected ErrSnapshotAbandoned and 1", err, count)
	}
	if size := int(state.store.undoLog.size.Load()); size > limit+getUndoEntrySize(24) {
		t.Fatalf("the undo log has %d bytes with a limit of %d", size, limit)
	}
	expected := state.copyContent()
	chunks.storeSnapshot(t, state.store.BeginSnapshot(), expected)
	chunks.requireContent(t, newTestState(t, options, length), expected)
}

func TestUndoLogLimitFollowsThePreviousSnapshot(t *testing.T) {
	const limit = undoSegmentSize
	entriesPerLimit, options := limit/getUndoEntrySize(24), Options{UndoLogLimit: limit}
	length := (maxUndoLogGrowth + 1) * entriesPerLimit
	state, restored, chunks := newTestState(t, options, length), newTestState(t, options, length), checkpoint{}
	incrementElements := func(count int) {
		for index := range count {
			state.large.Mutate(index).values[index%3] += uint64(index)
		}
	}
	for index, step := range []struct {
		limitMultiple int // Above 2, the undo log overflows into the heap.
		isCommitted   bool
	}{
		{5, false}, {5, false}, {5, false}, {5, true}, {5, true},
		{maxUndoLogGrowth + 1, false}, {maxUndoLogGrowth + 1, false}, {0, true}, {2, false},
	} {
		incrementElements(length)
		expected, snapshot := state.copyContent(), state.store.BeginSnapshot()
		incrementElements(step.limitMultiple * entriesPerLimit)
		chunks.storeSnapshot(t, snapshot, expected)
		if snapshot.isCommitted != step.isCommitted {
			t.Fatalf("snapshot %d: isCommitted is %t, expected %t", index, snapshot.isCommitted, step.isCommitted)
		}
		if step.isCommitted {
			chunks.requireContent(t, restored, expected)
		}
	}
}

func TestWriterWaitsForASlowReaderOnlyAfterTheHighestLimit(t *testing.T) {
	const length = 1000
	options := Options{ChunkSize: 1024, CopyBufferLimit: 1, UndoLogLimit: 1000}
	state, chunks := newTestState(t, options, length), checkpoint{}
	incrementElements := func() {
		for index := range length {
			state.large.Mutate(index).values[0]++
		}
	}
	incrementElements()
	for index, step := range []struct{ isStalled, isCommitted bool }{
		{}, {}, {}, {}, {isCommitted: true}, {isStalled: true}, {isCommitted: true},
	} {
		expected, snapshot := state.copyContent(), state.store.BeginSnapshot()
		var hasWriterStarted bool
		var hasWriterFinished atomic.Bool
		err := snapshot.ForEachDirtyChunk(func(id uint64, data []byte) error {
			if !hasWriterStarted {
				hasWriterStarted = true
				go func() {
					incrementElements()
					hasWriterFinished.Store(true)
				}()
			}
			for !hasWriterFinished.Load() && (step.isStalled || !snapshot.hasWaitingWriter.Load()) {
				runtime.Gosched()
			}
			return chunks.storeChunk(id, data)
		})
		for !hasWriterFinished.Load() {
			runtime.Gosched()
		}
		if snapshot.Finish(err == nil); (err == nil) != step.isCommitted {
			t.Fatalf("snapshot %d: the error is %v, expected isCommitted = %t", index, err, step.isCommitted)
		}
		if step.isCommitted {
			chunks.requireContent(t, newTestState(t, options, length), expected)
		}
	}
}
