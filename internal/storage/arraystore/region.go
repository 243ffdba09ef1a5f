package arraystore

import (
	"bytes"
	"math/bits"
	"reflect"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/platform/prefetch"
	"github.com/palomar-seats/packlog/internal/platform/sliceview"
)

// region is the untyped part of an Array: its memory and the state of its chunks.
type region struct {
	isWritable []bool // Per chunk: dirty, and not needed by a snapshot.
	chunkShift uint   // log2 of the number of elements in a chunk.

	store          *Store
	id             uint32
	name           string // Set by NameArrays.
	length         int
	elementType    reflect.Type
	elementSize    int
	chunkSize      int
	mapping        []byte // memory, then savedBits.
	memory         []byte
	prefaultedSize int
	// prefaultedBitsSize is the same for savedBits.
	prefaultedBitsSize int
	isOmitted          bool
	// hasFixedOuterFields is set by FixOuterFields.
	hasFixedOuterFields bool
	// hasLimitedHugePages is set by Store.LimitHugePages.
	hasLimitedHugePages bool

	isDirty   []bool   // Per chunk: listed in store.dirtyChunks.
	isUsed    []bool   // Per chunk: loaded or written since the last reset.
	isPending []uint32 // Per chunk: 1 until the snapshot reader has copied it. Accessed atomically.
	undoHeads []uint64 // Per pending chunk: the offset of its newest undo entry, or 0.
	savedBits []byte   // Per element: it has an undo entry. Valid only in chunks that have one.

	// isExposed is 1 after ExposeRange, and is accessed atomically.
	isExposed uint32
	// chunkHashes is nil without Store.SaveUntrackedWrites. Per chunk: the hash at the last load or snapshot, or 0.
	chunkHashes []uint64

	snapshotChunkCount int // Only the snapshot reader uses it.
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
		length:      maxLength,
		elementSize: elementSize,
		chunkSize:   elementSize << chunkShift,
		isDirty:     make([]bool, chunkCount),
		isUsed:      make([]bool, chunkCount),
		isPending:   make([]uint32, chunkCount),
		undoHeads:   make([]uint64, chunkCount),
	}
	size := chunkCount * r.chunkSize
	offset := selectMemoryOffset(len(store.regions), maxLength*elementSize)
	r.mapping = store.options.allocate(offset + size + chunkCount*r.getSavedBitsSize())
	r.memory, r.savedBits = r.mapping[offset:][:size], r.mapping[offset+size:]
	return r
}

// selectMemoryOffset spreads the small arrays, such as headers, over the sets of the CPU cache. At the start of a page
// they would all evict each other.
func selectMemoryOffset(arrayNumber, size int) int {
	const setCount = 64
	if size >= setCount*prefetch.LineSize {
		return 0
	}
	return (1 + arrayNumber%(setCount-1)) * prefetch.LineSize
}

// getSavedBitsSize returns the number of bytes of savedBits per chunk.
func (r *region) getSavedBitsSize() int { return (1<<r.chunkShift + 7) / 8 }

func (r *region) getSavedBits(chunkIndex int) []byte {
	return r.savedBits[chunkIndex*r.getSavedBitsSize():][:r.getSavedBitsSize()]
}

func (r *region) getChunk(index int) []byte { return r.memory[index*r.chunkSize:][:r.chunkSize] }

func (r *region) reset() {
	if r.store.options.UseHeap {
		r.clearUsedChunks()
	} else {
		zeroMemory(r.mapping)
	}
	clear(r.isUsed)
	clear(r.chunkHashes)
	clear(r.isWritable)
	clear(r.isDirty)
	r.prefaultedSize, r.prefaultedBitsSize = 0, 0
}

// clearUsedChunks leaves savedBits, which prepareWrite clears before each use.
func (r *region) clearUsedChunks() {
	flags := sliceview.Convert[byte](r.isUsed) // Few are set, and IndexByte tests many at once.
	for index := 0; ; index++ {
		distance := bytes.IndexByte(flags[index:], 1)
		if distance < 0 {
			return
		}
		index += distance
		clear(r.getChunk(index))
	}
}

func (r *region) markDirty(chunkIndex int) {
	if !r.isDirty[chunkIndex] {
		r.isDirty[chunkIndex], r.isUsed[chunkIndex] = true, true
		r.store.writerMutex.Lock()
		defer r.store.writerMutex.Unlock()
		r.store.dirtyChunks = append(r.store.dirtyChunks, chunkReference{r, chunkIndex})
		r.store.dirtySize += r.chunkSize
		r.prefaultSavedBits(chunkIndex)
		if len(r.store.dirtyChunks)%chunksPerPrefault == 0 {
			r.store.prefaultSnapshotBuffers()
		}
	}
}

// Prefetch starts to load an element into the CPU cache. It ignores an index out of range.
func (r *region) Prefetch(index int) {
	if uint(index) >= uint(r.length) {
		return
	}
	prefetch.LoadRange(unsafe.Pointer(&r.memory[index*r.elementSize]), uintptr(r.elementSize))
	chunkIndex := index >> r.chunkShift
	if r.store.hasPendingChunks.Load() && atomic.LoadUint32(&r.isPending[chunkIndex]) != 0 {
		prefetch.LoadRange(unsafe.Pointer(&r.getSavedBits(chunkIndex)[(index-chunkIndex<<r.chunkShift)>>3]), 1)
	}
}

// prepareWrite marks the element's chunk dirty and, if the snapshot has yet to read
// that chunk, saves the element's old value once.
func (r *region) prepareWrite(index int) {
	chunkIndex := index >> r.chunkShift
	r.markDirty(chunkIndex)
	if atomic.LoadUint32(&r.isPending[chunkIndex]) == 0 {
		r.isWritable[chunkIndex] = true
		return
	}
	savedBits := r.getSavedBits(chunkIndex)
	head := r.undoHeads[chunkIndex]
	if head == 0 {
		clear(savedBits)
	}
	indexInChunk := index - chunkIndex<<r.chunkShift
	savedByte, savedBit := &savedBits[indexInChunk>>3], byte(1)<<(indexInChunk&7)
	if *savedByte&savedBit != 0 {
		return
	}
	*savedByte |= savedBit
	log := &r.store.undoLog
	if log.size.Load() >= log.limit {
		if !log.isWaitingAllowed || !r.waitForReader(chunkIndex) {
			r.store.abandonSnapshot()
		}
		r.isWritable[chunkIndex] = true
		return
	}
	entry := log.appendEntry(head, indexInChunk*r.elementSize, r.memory[index*r.elementSize:][:r.elementSize])
	storeOrdered(&r.undoHeads[chunkIndex], entry)
}

// readChunk copies the chunk as of BeginSnapshot into output and releases it.
//
// The copy may observe concurrent writes. Each of them follows the store that linked
// its element's undo entry, or else the release, which follows the copy. So the
// entries overwrite every modified byte that the copy observed.
func (r *region) readChunk(index int, output []byte) {
	copy(output, r.getChunk(index))
	atomic.SwapUint32(&r.isPending[index], 0) // Unlike a store, a swap orders the copy before the next load.
	r.store.undoLog.applyEntries(atomic.LoadUint64(&r.undoHeads[index]), output, r.elementSize)
}

// prefaultSavedBits keeps the page faults of a chunk's savedBits out of the next snapshot.
func (r *region) prefaultSavedBits(chunkIndex int) {
	end := len(r.memory) + (chunkIndex+1)*r.getSavedBitsSize()
	if end > r.prefaultedBitsSize && r.store.expectsSnapshots && r.hasHugePages() {
		start := max(r.prefaultedBitsSize, len(r.memory)/hugePageSize*hugePageSize)
		r.prefaultedBitsSize = roundUp(end, hugePageSize)
		r.store.prefaulter.submit(r.mapping[start:r.prefaultedBitsSize], prioritySnapshot)
	}
}

func (r *region) hasHugePages() bool {
	return len(r.mapping) >= minLargeMappingSize && !r.store.options.UseHeap
}

func (r *region) prefault(size int) {
	if !r.hasHugePages() {
		r.prefaultedSize = size
		return
	}
	end := min(len(r.memory), roundUp(size, hugePageSize))
	if r.prefaultedSize < end {
		r.store.writerMutex.Lock()
		defer r.store.writerMutex.Unlock()
		if r.hasLimitedHugePages {
			_ = unix.Madvise(r.memory[:end], selectHugePageAdvice()) // A kernel without huge pages is only slower.
		}
		r.store.prefaulter.submit(r.memory[r.prefaultedSize:end], priorityArray)
		r.prefaultSavedBits((end - 1) / r.chunkSize)
		r.store.expectedDirtySize += end - r.prefaultedSize
		r.store.prefaultSnapshotBuffers()
	}
	r.prefaultedSize = max(end, size)
}
