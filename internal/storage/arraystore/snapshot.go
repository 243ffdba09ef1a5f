package arraystore

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"time"
)

// CopyBurstSize is the number of copied bytes between two calls of Snapshot.PauseCopy.
const CopyBurstSize = 256 << 10

const (
	// readerStallTimeout bounds the wait of a writer for a reader that visits no further chunk.
	readerStallTimeout = time.Second
	readerPollInterval = time.Millisecond
)

// ErrSnapshotAbandoned is returned by ForEachDirtyChunk if the undo log has reached its limit.
var ErrSnapshotAbandoned = errors.New("the undo log reached its limit before the snapshot's chunks were written")

// Snapshot is the content, as of BeginSnapshot, of the chunks that were modified
// since the last committed snapshot. One goroutine at a time may use it,
// concurrently with the writer.
type Snapshot struct {
	// PauseCopy, if set, interrupts the copies that precede one visit of ForEachDirtyChunk, unless IsUrgent.
	PauseCopy func()

	store         *Store
	chunks        []chunkReference
	exposedCopies map[uint64][]byte // The result of copyExposedChunks.
	copiedCount   int
	visitCount    atomic.Int64
	isReading     atomic.Bool
	isAbandoned   atomic.Bool // Set before the first write to a pending chunk that has no undo entry.
	isCommitted   bool
	isFinished    atomic.Bool

	hasWaitingWriter atomic.Bool
}

// IsSnapshotActive reports whether a snapshot has begun and not finished.
func (s *Store) IsSnapshotActive() bool { return s.snapshot != nil && !s.snapshot.isFinished.Load() }

// BeginSnapshot starts a snapshot of the current state. Except for exposed arrays it copies no data and takes
// a few nanoseconds per dirty chunk. The previous snapshot must be finished.
func (s *Store) BeginSnapshot() *Snapshot {
	s.requireNoSnapshot("BeginSnapshot")
	if s.snapshot != nil && !s.snapshot.isCommitted {
		for _, chunk := range s.snapshot.chunks {
			chunk.region.markDirty(chunk.index)
		}
	}
	s.writeLayouts()
	exposedCopies := s.copyExposedChunks()
	s.reserveSnapshotBuffers()
	s.undoLog.reset(s.options.UndoLogLimit)
	for _, chunk := range s.dirtyChunks {
		chunk.region.isDirty[chunk.index] = false
		chunk.region.isWritable[chunk.index] = false
		chunk.region.isPending[chunk.index] = 1
		chunk.region.undoHeads[chunk.index] = 0
	}
	s.hasPendingChunks.Store(true)
	s.snapshot = &Snapshot{store: s, chunks: s.dirtyChunks, exposedCopies: exposedCopies}
	s.dirtyChunks, s.dirtySize = make([]chunkReference, 0, len(s.dirtyChunks)), 0
	return s.snapshot
}

// waitForReader waits until the reader releases a chunk. It reports false if the reader has stalled or not started.
func (r *region) waitForReader(chunkIndex int) (isReleased bool) {
	snapshot, visitCount, stallDuration := r.store.snapshot, int64(0), time.Duration(0)
	for ; atomic.LoadUint32(&r.isPending[chunkIndex]) != 0; stallDuration += readerPollInterval {
		if count := snapshot.visitCount.Load(); count != visitCount {
			visitCount, stallDuration = count, 0
		}
		if !snapshot.isReading.Load() || snapshot.isAbandoned.Load() || stallDuration >= readerStallTimeout {
			return false
		}
		snapshot.hasWaitingWriter.Store(true)
		time.Sleep(readerPollInterval)
	}
	return true
}

// abandonSnapshot lets the writers modify pending chunks without undo entries.
func (s *Store) abandonSnapshot() {
	if !s.snapshot.isAbandoned.Swap(true) {
		s.abandonedSnapshotCount.Add(1)
	}
}

// GetChunkCount returns the number of chunks that ForEachDirtyChunk visits.
func (s *Snapshot) GetChunkCount() int { return len(s.chunks) }

// ForEachDirtyChunk calls visit for each chunk, in a deterministic order, and stops
// at the first error, which it returns. data is valid only during that call and may
// be all zero. It may be called once per snapshot, and should be called promptly:
// it first copies as many chunks as Options.CopyBufferLimit allows.
// If it falls too far behind, it returns ErrSnapshotAbandoned, and the caller must call Finish(false).
func (s *Snapshot) ForEachDirtyChunk(visit func(id uint64, data []byte) error) error {
	if s.isReading.Swap(true) {
		panic("arraystore: ForEachDirtyChunk called twice or after Finish")
	}
	defer s.releaseChunks()
	s.sortChunks()
	log := &s.store.undoLog
	visitCursor := ringCursor{memory: s.store.copyBuffer.memory[:s.store.copyBufferSize]}
	copyCursor := visitCursor
	for _, chunk := range s.chunks {
		data := visitCursor.takeRange(chunk.region.chunkSize)
		maxCopyOffset := visitCursor.offset - len(data) + len(visitCursor.memory)
		for burstSize := 0; s.copiedCount < len(s.chunks); s.copiedCount++ {
			next := s.chunks[s.copiedCount]
			if copyCursor.getRangeEnd(next.region.chunkSize) > maxCopyOffset {
				break
			}
			if burstSize >= CopyBurstSize && s.PauseCopy != nil && !s.IsUrgent() {
				s.PauseCopy()
				burstSize = 0
			}
			burstSize += next.region.chunkSize
			next.region.readChunk(next.index, copyCursor.takeRange(next.region.chunkSize))
			s.store.prefaultBuffer(&log.snapshotBuffer, int(log.highestOffset)+undoPrefaultDistance)
		}
		if s.isAbandoned.Load() {
			return ErrSnapshotAbandoned
		}
		if s.copiedCount == len(s.chunks) {
			s.releaseChunks()
		}
		copy(data, s.exposedCopies[chunk.getID()])
		s.visitCount.Add(1)
		if err := visit(chunk.getID(), data); err != nil {
			return err
		}
	}
	return nil
}

// IsUrgent reports that half of Options.UndoLogLimit is used and chunks remain to be
// copied. The visit function calls it, and should then stop limiting its rate.
func (s *Snapshot) IsUrgent() bool {
	return !s.IsCopied() &&
		(s.store.undoLog.highestOffset >= uint64(s.store.options.UndoLogLimit/2) || s.hasWaitingWriter.Load())
}

// IsCopied reports to the visit function that the writer no longer needs the undo log.
func (s *Snapshot) IsCopied() bool { return s.copiedCount == len(s.chunks) }

// sortChunks puts the arrays with few dirty chunks first, because they get the most writes per chunk.
func (s *Snapshot) sortChunks() {
	for _, region := range s.store.regions {
		region.snapshotChunkCount = 0
	}
	for _, chunk := range s.chunks {
		chunk.region.snapshotChunkCount++
	}
	slices.SortFunc(s.chunks, func(a, b chunkReference) int {
		return cmp.Or(a.region.snapshotChunkCount-b.region.snapshotChunkCount, cmp.Compare(a.getID(), b.getID()))
	})
}

// releaseChunks ends the protection of the chunks that were not copied. It is idempotent.
func (s *Snapshot) releaseChunks() {
	if !s.store.hasPendingChunks.Load() {
		return
	}
	for _, chunk := range s.chunks[s.copiedCount:] {
		atomic.StoreUint32(&chunk.region.isPending[chunk.index], 0)
	}
	s.store.hasPendingChunks.Store(false)
}

// Finish ends the snapshot; any goroutine may call it, once. If committed is false,
// the next snapshot includes this one's chunks.
func (s *Snapshot) Finish(committed bool) {
	if !s.isReading.Swap(true) {
		s.releaseChunks()
	}
	log := &s.store.undoLog
	log.peakSize.Store(max(log.peakSize.Load(), log.highestOffset))
	log.overflowSegments.Clear()
	s.isCommitted, s.exposedCopies = committed, nil
	s.isFinished.Store(true)
}
