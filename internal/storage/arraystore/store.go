// Package arraystore keeps replicated state in flat, pointer-free, off-heap arrays,
// and takes incremental snapshots of them without stopping the writer. Package statestore is its public part.
//
// Each Array has one writer, and the writers of different arrays may run concurrently.
// The methods of Store require that no writer runs. Another goroutine may read a
// Snapshot at any time. All-zero memory is the empty state.
package arraystore

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

const (
	// DefaultChunkSize is the default of Options.ChunkSize.
	DefaultChunkSize = 64 << 10
	// DefaultUndoLogLimit is the default of Options.UndoLogLimit.
	DefaultUndoLogLimit = 256 << 20
	// DefaultCopyBufferLimit is the default of Options.CopyBufferLimit.
	DefaultCopyBufferLimit = 384 << 20
)

// Options configures a Store. A zero field selects its default.
type Options struct {
	// ChunkSize bounds the size of a chunk in bytes. A chunk holds the largest power
	// of two of elements that fits, and at least one element, so its size depends on
	// its array. All replicas of a cluster need the same value.
	ChunkSize int
	// CopyBufferLimit bounds the memory, in bytes, into which ForEachDirtyChunk copies
	// chunks ahead of its caller. Writes to a copied chunk run at full speed again.
	CopyBufferLimit int
	// UndoLogLimit bounds the memory, in bytes, that holds the old values of elements
	// modified during a snapshot. At the limit the snapshot is abandoned. The limit
	// grows to twice what the previous snapshot used, up to maxUndoLogGrowth times this value. After a snapshot that
	// has reached even that, the writer waits at the limit while the reader makes progress.
	UndoLogLimit int
	// UseHeap takes all memory from the Go heap, so that New, Reset and Close make no system call.
	// It is off because that memory is resident in full. Turn it on for tiny stores that are created
	// at a high rate, as in the simulator (journal/095-simulator.md).
	UseHeap bool
}

// Store owns a set of arrays and their snapshots.
type Store struct {
	options Options
	regions map[uint32]*region
	// writerMutex orders the writers in dirtyChunks and in what prefaults memory.
	writerMutex sync.Mutex
	dirtyChunks []chunkReference // Modified since the last BeginSnapshot.
	dirtySize   int              // The bytes of dirtyChunks.
	// expectedDirtySize sums what Array.Prefault has announced.
	expectedDirtySize int
	expectsSnapshots  bool
	snapshot          *Snapshot // The latest one, possibly finished.
	undoLog           undoLog
	prefaulter        prefaulter

	copyBuffer     snapshotBuffer // Only the snapshot reader accesses its content.
	copyBufferSize int

	scratchBuffers [][]byte

	// encodedLayouts is what this build writes to layoutArray. Both are nil without RecordLayouts.
	encodedLayouts []byte
	layoutArray    *Array[byte]
	// legacyNames is the argument of SetLegacyNames.
	legacyNames map[uint32]string

	hasPendingChunks       atomic.Bool
	abandonedSnapshotCount atomic.Uint64
}

// Statistics describes the memory use of snapshots.
type Statistics struct {
	// UndoLogPeakBytes is the largest size that the undo log had when a snapshot finished.
	UndoLogPeakBytes uint64 `json:"undo_log_peak_bytes"`
	// AbandonedSnapshotCount counts the snapshots whose undo log reached its limit.
	AbandonedSnapshotCount uint64 `json:"abandoned_snapshot_count"`
}

// New returns a store without arrays. The caller must Close it: the garbage
// collector does not release its memory.
func New(options Options) *Store {
	options.ChunkSize = cmp.Or(options.ChunkSize, DefaultChunkSize)
	options.UndoLogLimit = cmp.Or(options.UndoLogLimit, DefaultUndoLogLimit)
	options.CopyBufferLimit = cmp.Or(options.CopyBufferLimit, DefaultCopyBufferLimit)
	return &Store{options: options, regions: map[uint32]*region{}}
}

// GetStatistics may be called from any goroutine.
func (s *Store) GetStatistics() Statistics {
	return Statistics{
		UndoLogPeakBytes: s.undoLog.peakSize.Load(), AbandonedSnapshotCount: s.abandonedSnapshotCount.Load(),
	}
}

// Reset sets every array to zero and clean, as before LoadChunk calls. No snapshot may be active.
func (s *Store) Reset() {
	s.requireNoSnapshot("Reset")
	s.snapshot, s.dirtyChunks, s.dirtySize, s.expectedDirtySize = nil, nil, 0, 0
	s.prefaulter.cancelAll()
	for _, region := range s.regions {
		region.reset()
	}
}

// LoadChunk copies a chunk of a checkpoint into its array without marking it dirty.
// It is called after New or Reset and before any Mutate. Calls for different
// chunks may run concurrently.
func (s *Store) LoadChunk(id uint64, data []byte) error {
	arrayID, index := uint32(id>>32), int(uint32(id))
	region, exists := s.regions[arrayID]
	if !exists {
		return newLayoutError(s.DescribeArray(arrayID), "this build has no array with that ID")
	}
	if region.isOmitted {
		return nil
	}
	if index >= len(region.isWritable) || len(data) != region.chunkSize {
		return newLayoutError(s.DescribeArray(arrayID), fmt.Sprintf(
			"its element size is %d bytes and its length %d, so it cannot hold chunk %d of %d bytes",
			region.elementSize, region.length, index, len(data)))
	}
	copy(region.getChunk(index), data)
	region.isUsed[index] = true
	if region.chunkHashes != nil {
		region.chunkHashes[index] = xxh3.Hash(data)
	}
	return nil
}

// GetChunk returns the memory of a chunk, which is read-only.
func (s *Store) GetChunk(id uint64) []byte {
	return s.regions[uint32(id>>32)].getChunk(int(uint32(id)))
}

// DescribeArray returns the ID and the element type of an array, for an error message.
func (s *Store) DescribeArray(id uint32) string {
	if region, exists := s.regions[id]; exists {
		return fmt.Sprintf("array %d of %v", id, region.elementType)
	}
	return fmt.Sprintf("array %d", id)
}

// HasDirtyChunks reports whether an array was written since the last BeginSnapshot.
func (s *Store) HasDirtyChunks() bool { return len(s.dirtyChunks) > 0 }

// ArrayLayout describes an array without its type. The sizes are in bytes.
type ArrayLayout struct {
	ID                     uint32
	ElementSize, ChunkSize int
	// Memory is a whole number of chunks, and is read-only.
	Memory []byte
}

// ListArrays returns the arrays in the order of their IDs.
func (s *Store) ListArrays() (arrays []ArrayLayout) {
	for _, id := range slices.Sorted(maps.Keys(s.regions)) {
		region := s.regions[id]
		arrays = append(arrays, ArrayLayout{id, region.elementSize, region.chunkSize, region.memory})
	}
	return arrays
}

// MarkChunkDirty makes the next snapshot include a chunk of an earlier one, modified or not.
func (s *Store) MarkChunkDirty(id uint64) { s.regions[uint32(id>>32)].markDirty(int(uint32(id))) }

// ReserveScratch returns an empty buffer that is not part of the state and is valid until Close. Unlike
// the Go heap it uses huge pages, so its first use takes few page faults. With Options.UseHeap it is nil.
func (s *Store) ReserveScratch(capacity int) []byte {
	if s.options.UseHeap {
		return nil
	}
	buffer := mapMemory(capacity)
	s.scratchBuffers = append(s.scratchBuffers, buffer)
	return buffer[:0]
}

// Close releases all memory. No array and no snapshot may be in use, then or later.
func (s *Store) Close() {
	s.prefaulter.cancelAll()
	for _, region := range s.regions {
		s.options.release(region.mapping)
	}
	clear(s.regions)
	for _, buffer := range s.scratchBuffers {
		unmapMemory(buffer)
	}
	s.scratchBuffers = nil
	s.options.release(s.undoLog.memory)
	s.options.release(s.copyBuffer.memory)
	s.undoLog.memory, s.copyBuffer.memory = nil, nil
}

func (s *Store) requireNoSnapshot(operation string) {
	if s.IsSnapshotActive() {
		panic("arraystore: " + operation + " called before Finish of the previous snapshot")
	}
}
