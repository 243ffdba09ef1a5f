package arraystore

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
)

type testElement struct {
	values [3]uint64
}

// testState has arrays whose element sizes are not a power of two and are below the undo alignment.
type testState struct {
	store *Store
	large *Array[testElement]
	small *Array[uint16]
}

func newTestState(t testing.TB, options Options, length int) *testState {
	store := New(options)
	t.Cleanup(store.Close)
	return &testState{store: store, large: NewArray[testElement](store, 1, length),
		small: NewArray[uint16](store, 2, length)}
}

func (s *testState) mutateRandomly(random *rand.Rand, count int) {
	length := s.large.GetMaxLength()
	for range count {
		index := random.IntN(1 + random.IntN(length))
		s.large.Prefetch(index)
		s.large.Mutate(index).values[random.IntN(3)] = random.Uint64()
		for offset, values := 0, s.small.mutateRange(index, min(3, length-index)); offset < len(values); offset++ {
			values[offset]++
		}
	}
}

func (s *testState) copyContent() []byte { return slices.Concat(s.large.memory, s.small.memory) }

// checkpoint is the chunks of all committed snapshots by ID.
type checkpoint map[uint64][]byte

func (c checkpoint) storeChunk(id uint64, data []byte) error {
	c[id] = bytes.Clone(data)
	return nil
}

// storeSnapshot compares each chunk with expected, the result of copyContent, even if snapshot is abandoned later.
func (c checkpoint) storeSnapshot(t *testing.T, snapshot *Snapshot, expected []byte) {
	snapshot.Finish(nil == snapshot.ForEachDirtyChunk(func(id uint64, data []byte) error {
		arrayOffset := int(id>>32-1) * len(snapshot.store.regions[1].memory)
		if !bytes.HasPrefix(expected[arrayOffset+int(uint32(id))*len(data):], data) {
			t.Errorf("chunk %#x differs from its content at BeginSnapshot", id)
		}
		return c.storeChunk(id, data)
	}))
}

// retryIfAbandoned takes the content of the last snapshot of state, and returns that of the last committed one.
func (c checkpoint) retryIfAbandoned(t *testing.T, state *testState, content []byte) []byte {
	if log := &state.store.undoLog; !state.store.snapshot.isCommitted {
		if log.size.Load() < int64(state.store.options.UndoLogLimit) {
			t.Fatalf("the snapshot was abandoned at %d bytes of undo log, below UndoLogLimit", log.size.Load())
		}
		content = state.copyContent()
		c.storeSnapshot(t, state.store.BeginSnapshot(), content)
	}
	return content
}

func (c checkpoint) requireContent(t *testing.T, target *testState, expected []byte) {
	t.Helper()
	target.store.Reset()
	for id, data := range c {
		if err := target.store.LoadChunk(id, data); err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(target.copyContent(), expected) {
		t.Fatal("restored state differs from the state at BeginSnapshot")
	}
}

func TestSnapshotIsUnaffectedByConcurrentWrites(t *testing.T) {
	for name, options := range map[string]Options{
		"default":               {},
		"one element per chunk": {ChunkSize: 1},
		"small chunks":          {ChunkSize: 200, CopyBufferLimit: 2000},
		"small undo log limit":  {ChunkSize: 1024, CopyBufferLimit: 1, UndoLogLimit: 256},
	} {
		t.Run(name, func(t *testing.T) {
			state, restored := newTestState(t, options, 5000), newTestState(t, options, 5000)
			random, chunks := rand.New(rand.NewPCG(1, 2)), checkpoint{}
			for range 100 {
				state.mutateRandomly(random, 500)
				expected, snapshot := state.copyContent(), state.store.BeginSnapshot()
				go chunks.storeSnapshot(t, snapshot, expected)
				for state.store.IsSnapshotActive() {
					state.mutateRandomly(random, 50)
					runtime.Gosched()
				}
				chunks.requireContent(t, restored, chunks.retryIfAbandoned(t, state, expected))
			}
		})
	}
}

func TestCopyBufferHoldsChunksByTheirOwnSize(t *testing.T) {
	// The arrays have 80 chunks of 192 bytes and 10 of 128.
	const length, totalSize = 640, 80*192 + 10*128
	for limit, expectedVisitCount := range map[int]int{totalSize: 0, totalSize - 1: 2, totalSize - 2*192: 3} {
		state := newTestState(t, Options{ChunkSize: 200, CopyBufferLimit: limit}, length)
		for index := range length {
			state.large.Mutate(index).values[0], *state.small.Mutate(index) = uint64(index), uint16(index)
		}
		expected, snapshot, chunks, visitCount := state.copyContent(), state.store.BeginSnapshot(), checkpoint{}, 0
		snapshot.Finish(nil == snapshot.ForEachDirtyChunk(func(id uint64, data []byte) error {
			if !snapshot.IsCopied() {
				visitCount++
			}
			return chunks.storeChunk(id, data)
		}))
		chunks.requireContent(t, state, expected)
		if visitCount != expectedVisitCount {
			t.Errorf("limit %d: %d visits preceded the last copy, expected %d", limit, visitCount, expectedVisitCount)
		}
	}
}

func TestArraysMayHaveConcurrentWriters(t *testing.T) {
	options := Options{ChunkSize: 200, CopyBufferLimit: 2000, UndoLogLimit: 4096}
	state, restored, chunks := newTestState(t, options, 5000), newTestState(t, options, 5000), checkpoint{}
	for range 100 {
		expected, snapshot := state.copyContent(), state.store.BeginSnapshot()
		var group sync.WaitGroup
		group.Go(func() { chunks.storeSnapshot(t, snapshot, expected) })
		group.Go(func() {
			for index := range state.small.GetMaxLength() {
				*state.small.Mutate(index)++
			}
		})
		for index := range state.large.GetMaxLength() {
			state.large.Mutate(index).values[0]++
		}
		group.Wait()
		chunks.requireContent(t, restored, chunks.retryIfAbandoned(t, state, expected))
	}
}

func TestUncommittedSnapshotIsIncludedInTheNext(t *testing.T) {
	options := Options{ChunkSize: 100, CopyBufferLimit: 300}
	state, restored := newTestState(t, options, 2000), newTestState(t, options, 2000)
	random, chunks := rand.New(rand.NewPCG(3, 4)), checkpoint{}
	errWrite := errors.New("write failed")
	for range 300 {
		state.mutateRandomly(random, 20)
		expected, snapshot := state.copyContent(), state.store.BeginSnapshot()
		state.mutateRandomly(random, 20)
		switch random.IntN(3) {
		case 0:
			snapshot.Finish(false)
		case 1:
			err := snapshot.ForEachDirtyChunk(func(uint64, []byte) error { return errWrite })
			if !errors.Is(err, errWrite) {
				t.Fatalf("error %v, expected %v", err, errWrite)
			}
			snapshot.Finish(false)
		default:
			snapshot.Finish(nil == snapshot.ForEachDirtyChunk(func(id uint64, data []byte) error {
				state.mutateRandomly(random, 1)
				return chunks.storeChunk(id, data)
			}))
			chunks.requireContent(t, restored, expected)
		}
	}
}

func collectDirtyIDs(store *Store) (ids []uint64) {
	snapshot := store.BeginSnapshot()
	snapshot.Finish(nil == snapshot.ForEachDirtyChunk(func(id uint64, _ []byte) error {
		ids = append(ids, id)
		return nil
	}))
	return ids
}

func TestSnapshotVisitsOnlyModifiedChunksInOrder(t *testing.T) {
	state := newTestState(t, Options{ChunkSize: 100}, 100)
	*state.small.Mutate(99) = 1
	state.large.Mutate(9).values[0] = 1
	state.large.Mutate(0).values[0] = 1
	ids, expected := collectDirtyIDs(state.store), []uint64{2<<32 | 3, 1 << 32, 1<<32 | 2}
	if !slices.Equal(ids, expected) {
		t.Fatalf("dirty chunks %x, expected %x", ids, expected)
	}
	if ids := collectDirtyIDs(state.store); len(ids) != 0 {
		t.Fatalf("dirty chunks %x without a write", ids)
	}
	*state.small.Mutate(0) = 1
	state.store.BeginSnapshot().Finish(false)
	state.store.Reset()
	if ids := collectDirtyIDs(state.store); len(ids) != 0 || *state.small.Get(99) != 0 {
		t.Fatalf("dirty chunks %x and element %d after Reset", ids, *state.small.Get(99))
	}
}

func TestUndoLogHoldsOneEntryPerElement(t *testing.T) {
	state := newTestState(t, Options{}, 100)
	state.large.Mutate(5)
	snapshot := state.store.BeginSnapshot()
	defer snapshot.Finish(false)
	for range 1000 {
		state.large.Mutate(5).values[0]++
	}
	if size, expected := int(state.store.undoLog.size.Load()), firstUndoOffset+getUndoEntrySize(24); size != expected {
		t.Fatalf("undo log has %d bytes, expected %d", size, expected)
	}
}

func TestSnapshotBecomesUrgentAtHalfTheUndoLogLimit(t *testing.T) {
	state := newTestState(t, Options{ChunkSize: 24, CopyBufferLimit: 1, UndoLogLimit: 20 * getUndoEntrySize(24)}, 15)
	state.large.mutateRange(0, 15)
	snapshot := state.store.BeginSnapshot()
	state.large.mutateRange(0, 15)
	var urgentIndexes []int
	snapshot.Finish(nil == snapshot.ForEachDirtyChunk(func(id uint64, _ []byte) error {
		if snapshot.IsUrgent() {
			urgentIndexes = append(urgentIndexes, int(uint32(id)))
		}
		return nil
	}))
	if expected := []int{10, 11, 12, 13}; !slices.Equal(urgentIndexes, expected) {
		t.Fatalf("snapshot was urgent at chunks %v, expected %v", urgentIndexes, expected)
	}
}

func TestWritesToCopiedChunksAreNotLogged(t *testing.T) {
	state := newTestState(t, Options{ChunkSize: 100}, 1000)
	state.large.mutateRange(0, 1000)
	snapshot := state.store.BeginSnapshot()
	snapshot.Finish(nil == snapshot.ForEachDirtyChunk(func(uint64, []byte) error {
		state.large.Mutate(999).values[0]++
		return nil
	}))
	if size := int(state.store.undoLog.size.Load()); size != firstUndoOffset {
		t.Fatalf("undo log has %d bytes, expected %d", size, firstUndoOffset)
	}
}

func TestPrefaultChangesNoState(t *testing.T) {
	state := newTestState(t, Options{}, 1<<20)
	state.large.Mutate(7).values[0] = 7
	expected := state.copyContent()
	state.large.Prefault(1 << 19)
	state.large.Prefault(1 << 30)
	state.small.Prefault(1 << 30)
	state.store.prefaulter.done.Wait()
	if ids := collectDirtyIDs(state.store); len(ids) != 1 || !bytes.Equal(state.copyContent(), expected) {
		t.Fatalf("Prefault changed the state or the dirty chunks %x", ids)
	}
}

func TestLoadChunkRejectsAnotherLayout(t *testing.T) {
	state := newTestState(t, Options{ChunkSize: 100}, 100)
	for id, size := range map[uint64]int{3 << 32: 96, 1<<32 | 25: 96, 1 << 32: 95} {
		if state.store.LoadChunk(id, make([]byte, size)) == nil {
			t.Errorf("LoadChunk accepted chunk %#x of %d bytes", id, size)
		}
	}
}

func TestMisusePanics(t *testing.T) {
	type paddedElement struct {
		_ uint8
		_ uint64
	}
	for name, misuse := range map[string]func(*testState){
		"pointer":         func(s *testState) { NewArray[*int](s.store, 3, 1) },
		"padding":         func(s *testState) { NewArray[paddedElement](s.store, 3, 1) },
		"duplicate ID":    func(s *testState) { NewArray[int64](s.store, 1, 1) },
		"index":           func(s *testState) { s.large.Mutate(10) },
		"second snapshot": func(s *testState) { s.store.BeginSnapshot(); s.store.BeginSnapshot() },
		"early Reset":     func(s *testState) { s.store.BeginSnapshot(); s.store.Reset() },
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if recover() == nil {
					t.Error("expected a panic")
				}
			}()
			misuse(newTestState(t, Options{}, 10))
		})
	}
}

// mutateRange returns count elements from firstIndex for writing, like Mutate.
func (a *Array[T]) mutateRange(firstIndex, count int) []T {
	elements := a.GetRange(firstIndex, count)
	for index := range elements {
		a.Mutate(firstIndex + index)
	}
	return elements
}

func TestCopyPausesBetweenBurstsAndKeepsTheContent(t *testing.T) {
	const length = 1 << 17
	state, random := newTestState(t, Options{}, length), rand.New(rand.NewPCG(1, 1))
	for index := range length {
		state.large.Mutate(index).values[0] = random.Uint64()
	}
	expected, chunks, pauseCount := state.copyContent(), checkpoint{}, 0
	snapshot := state.store.BeginSnapshot()
	snapshot.PauseCopy = func() {
		pauseCount++
		state.mutateRandomly(random, 100)
	}
	snapshot.Finish(snapshot.ForEachDirtyChunk(chunks.storeChunk) == nil)
	size := len(state.large.memory)
	if pauseCount < size/(CopyBurstSize+DefaultChunkSize) || pauseCount > size/CopyBurstSize {
		t.Fatalf("the copy of %d bytes paused %d times, expected once per %d bytes", size, pauseCount, CopyBurstSize)
	}
	chunks.requireContent(t, newTestState(t, Options{}, length), expected)
}
