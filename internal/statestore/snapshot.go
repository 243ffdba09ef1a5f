package statestore

import (
	"cmp"
	"slices"
	"sync/atomic"
)

// Snapshot is the content, as of BeginSnapshot, of the chunks that were modified
// since the last committed snapshot. One goroutine at a time may use it,
// concurrently with the writer.
type Snapshot struct {
	store       *Store
	chunks      []chunkReference
	isReading   atomic.Bool
	readDone    chan struct{} // Closed when every chunk is released.
	isCommitted bool
	isFinished  atomic.Bool
}

// IsSnapshotActive reports whether a snapshot has begun and not finished.
func (s *Store) IsSnapshotActive() bool { return s.snapshot != nil && !s.snapshot.isFinished.Load() }

// BeginSnapshot starts a snapshot of the current state. It copies no data and takes
// a few nanoseconds per dirty chunk. The previous snapshot must be finished.
func (s *Store) BeginSnapshot() *Snapshot {
	s.requireNoSnapshot("BeginSnapshot")
	if s.snapshot != nil && !s.snapshot.isCommitted {
		for _, chunk := range s.snapshot.chunks {
			chunk.region.markDirty(chunk.index)
		}
	}
	undoCapacity := 0
	for _, region := range s.regions {
		undoCapacity += len(region.memory) / region.elementSize * getUndoEntrySize(region.elementSize)
	}
	s.undoLog.reset(undoCapacity)
	for _, chunk := range s.dirtyChunks {
		chunk.region.isDirty[chunk.index] = false
		chunk.region.isWritable[chunk.index] = false
		chunk.region.undoHeads[chunk.index] = chunkUnmodified
	}
	s.snapshot = &Snapshot{store: s, chunks: s.dirtyChunks, readDone: make(chan struct{})}
	s.dirtyChunks = make([]chunkReference, 0, len(s.dirtyChunks))
	return s.snapshot
}

// waitForReader waits until a running ForEachDirtyChunk has released every chunk.
// It returns false at once if none has started.
func (s *Store) waitForReader() bool {
	if !s.snapshot.isReading.Load() {
		return false
	}
	s.undoLogWaitCount.Add(1)
	<-s.snapshot.readDone
	return true
}

// GetChunkCount returns the number of chunks that ForEachDirtyChunk visits.
func (s *Snapshot) GetChunkCount() int { return len(s.chunks) }

// ForEachDirtyChunk calls visit for each chunk in ascending order of id, and stops
// at the first error, which it returns. data is valid only during that call and may
// be all zero. It may be called once per snapshot.
func (s *Snapshot) ForEachDirtyChunk(visit func(id uint64, data []byte) error) error {
	if s.isReading.Swap(true) {
		panic("statestore: ForEachDirtyChunk called twice or after Finish")
	}
	defer s.releaseChunks()
	slices.SortFunc(s.chunks, func(a, b chunkReference) int { return cmp.Compare(a.getID(), b.getID()) })
	var buffer []byte
	for _, chunk := range s.chunks {
		buffer = slices.Grow(buffer[:0], chunk.region.chunkSize)[:chunk.region.chunkSize]
		chunk.region.readChunk(chunk.index, buffer)
		s.store.undoLog.prefaultAhead()
		if err := visit(chunk.getID(), buffer); err != nil {
			return err
		}
	}
	return nil
}

func (s *Snapshot) releaseChunks() {
	for _, chunk := range s.chunks {
		atomic.StoreUint64(&chunk.region.undoHeads[chunk.index], chunkReleased)
	}
	close(s.readDone)
}

// Finish ends the snapshot; any goroutine may call it, once. If committed is false,
// the next snapshot includes this one's chunks.
func (s *Snapshot) Finish(committed bool) {
	if !s.isReading.Swap(true) {
		s.releaseChunks()
	}
	log := &s.store.undoLog
	log.peakSize.Store(max(log.peakSize.Load(), log.highestOffset))
	s.isCommitted = committed
	s.isFinished.Store(true)
}
