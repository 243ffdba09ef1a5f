package statestore

import (
	"math/bits"
	"sync/atomic"
)

// Values of region.undoHeads other than these are the offset of the chunk's newest undo entry.
const (
	chunkReleased   = 0 // No snapshot needs the chunk's old content.
	chunkUnmodified = 1 // The snapshot has yet to read the chunk, which has no undo entry.
)

// region is the untyped part of an Array: its memory and the state of its chunks.
type region struct {
	isWritable []bool // Per chunk: dirty and released, so Mutate has nothing to do.
	chunkShift uint   // log2 of the number of elements in a chunk.

	store          *Store
	id             uint32
	elementSize    int
	chunkSize      int
	mapping        []byte // memory, then savedBits.
	memory         []byte
	prefaultedSize int

	isDirty   []bool   // Per chunk: listed in store.dirtyChunks.
	undoHeads []uint64 // Per chunk. Shared with the snapshot reader, which only sets chunkReleased.
	savedBits []byte   // Per element: it has an undo entry. Valid only in chunks that have one.
}

// chunkReference identifies one chunk of a store.
type chunkReference struct {
	region *region
	index  int
}

func (c chunkReference) getID() uint64 { return uint64(c.region.id)<<32 | uint64(c.index) }

func newRegion(store *Store, id uint32, elementSize, maxLength int) region {
	chunkShift := uint(bits.Len(uint(max(1, store.options.ChunkSize/elementSize))) - 1)
	chunkCount := (maxLength + 1<<chunkShift - 1) >> chunkShift
	r := region{
		isWritable:  make([]bool, chunkCount),
		chunkShift:  chunkShift,
		store:       store,
		id:          id,
		elementSize: elementSize,
		chunkSize:   elementSize << chunkShift,
		isDirty:     make([]bool, chunkCount),
		undoHeads:   make([]uint64, chunkCount),
	}
	size := chunkCount * r.chunkSize
	r.mapping = mapMemory(size + chunkCount*r.getSavedBitsSize())
	r.memory, r.savedBits = r.mapping[:size], r.mapping[size:]
	return r
}

// getSavedBitsSize returns the number of bytes of savedBits per chunk.
func (r *region) getSavedBitsSize() int { return (1<<r.chunkShift + 7) / 8 }

func (r *region) getChunk(index int) []byte { return r.memory[index*r.chunkSize:][:r.chunkSize] }

func (r *region) reset() {
	zeroMemory(r.mapping)
	clear(r.isWritable)
	clear(r.isDirty)
	r.prefaultedSize = 0
}

func (r *region) markDirty(chunkIndex int) {
	if !r.isDirty[chunkIndex] {
		r.isDirty[chunkIndex] = true
		r.store.dirtyChunks = append(r.store.dirtyChunks, chunkReference{r, chunkIndex})
	}
}

// prepareWrite marks the element's chunk dirty and, if the snapshot has yet to read
// that chunk, saves the element's old value once.
func (r *region) prepareWrite(index int) {
	chunkIndex := index >> r.chunkShift
	r.markDirty(chunkIndex)
	head := atomic.LoadUint64(&r.undoHeads[chunkIndex])
	if head == chunkReleased {
		r.isWritable[chunkIndex] = true
		return
	}
	savedBits := r.savedBits[chunkIndex*r.getSavedBitsSize():][:r.getSavedBitsSize()]
	if head == chunkUnmodified {
		clear(savedBits)
	}
	indexInChunk := index - chunkIndex<<r.chunkShift
	savedByte, savedBit := &savedBits[indexInChunk>>3], byte(1)<<(indexInChunk&7)
	if *savedByte&savedBit != 0 {
		return
	}
	*savedByte |= savedBit
	log := &r.store.undoLog
	if log.size >= r.store.options.UndoLogLimit && r.store.waitForReader() {
		return
	}
	entry := log.appendEntry(head, indexInChunk*r.elementSize, r.memory[index*r.elementSize:][:r.elementSize])
	// A failure means that the reader has copied and released the chunk meanwhile.
	atomic.CompareAndSwapUint64(&r.undoHeads[chunkIndex], head, entry)
}

// readChunk copies the chunk as of BeginSnapshot into output and releases it.
//
// The copy may observe concurrent writes. Each of them follows a successful
// compare-and-swap that linked the element's undo entry, or the swap below, which
// follows the copy. So the entries overwrite every byte that the writer modified.
func (r *region) readChunk(index int, output []byte) {
	copy(output, r.getChunk(index))
	head := atomic.SwapUint64(&r.undoHeads[index], chunkReleased)
	r.store.undoLog.applyEntries(head, output, r.elementSize)
}

func (r *region) prefault(size int) {
	if len(r.memory) < minLargeMappingSize {
		r.prefaultedSize = size
		return
	}
	end := min(len(r.memory), roundUp(size, hugePageSize))
	if r.prefaultedSize < end {
		r.store.prefaulter.submit(r.memory[r.prefaultedSize:end])
	}
	r.prefaultedSize = max(end, size)
}
