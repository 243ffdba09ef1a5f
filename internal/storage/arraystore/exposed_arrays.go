package arraystore

import (
	"bytes"
	"os"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// An application can write to the memory of an exposed array without Mutate. Such a write neither marks its chunk nor
// saves the old value, so BeginSnapshot finds those chunks by their hashes, and copies them at once.

// SaveUntrackedWrites makes snapshots include every write to an array after its ExposeRange. It follows the last
// NewArray, and precedes LoadChunk.
func (s *Store) SaveUntrackedWrites() {
	for id, region := range s.regions {
		if !IsReservedID(id) {
			region.chunkHashes = make([]uint64, len(region.isDirty))
		}
	}
}

// ExposeRange is GetRange for a caller that may write through the result.
func (a *Array[T]) ExposeRange(firstIndex, count int) []T {
	if atomic.LoadUint32(&a.isExposed) == 0 {
		a.exposeMemory()
	}
	return a.GetRange(firstIndex, count)
}

// exposeMemory saves the elements that the active snapshot has yet to copy.
func (r *region) exposeMemory() {
	atomic.StoreUint32(&r.isExposed, 1)
	if !r.store.hasPendingChunks.Load() {
		return
	}
	for chunkIndex := range r.chunkHashes {
		end := (chunkIndex + 1) << r.chunkShift
		for index := chunkIndex << r.chunkShift; index < end; index++ {
			if atomic.LoadUint32(&r.isPending[chunkIndex]) == 0 {
				break
			}
			r.prepareWrite(index)
		}
	}
}

func (r *region) hasUntrackedWrites() bool {
	return len(r.chunkHashes) > 0 && atomic.LoadUint32(&r.isExposed) != 0
}

// copyExposedChunks marks the modified chunks of the exposed arrays, and returns copies of their dirty chunks by ID.
func (s *Store) copyExposedChunks() map[uint64][]byte {
	for _, region := range s.regions {
		if region.hasUntrackedWrites() {
			region.markModifiedChunks()
		}
	}
	copies := map[uint64][]byte{}
	for _, chunk := range s.dirtyChunks {
		if chunk.region.hasUntrackedWrites() {
			copies[chunk.getID()] = bytes.Clone(chunk.region.getChunk(chunk.index))
		} else if len(chunk.region.chunkHashes) > 0 {
			chunk.region.chunkHashes[chunk.index] = 0
		}
	}
	return copies
}

// markModifiedChunks skips an unused chunk without a resident page, because reading a sparse array would map all of it.
func (r *region) markModifiedChunks() {
	zeroHash, residency := xxh3.Hash(make([]byte, r.chunkSize)), r.readResidency()
	for index, previousHash := range r.chunkHashes {
		if !r.isUsed[index] {
			if residency != nil && !r.hasResidentPage(residency, index) {
				continue
			}
			previousHash = zeroHash
		}
		if r.chunkHashes[index] = xxh3.Hash(r.getChunk(index)); r.chunkHashes[index] != previousHash {
			r.markDirty(index)
		}
	}
}

func (r *region) hasResidentPage(residency []byte, chunkIndex int) bool {
	pageSize := os.Getpagesize()
	firstPage, endPage := chunkIndex*r.chunkSize/pageSize, roundUp((chunkIndex+1)*r.chunkSize, pageSize)/pageSize
	return slices.ContainsFunc(residency[firstPage:endPage], func(flags byte) bool { return flags&1 != 0 })
}

// readResidency is readResidentPages, but returns nil if a written page may be in the swap space.
func (r *region) readResidency() []byte {
	residency := r.readResidentPages()
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil || system.Freeswap != system.Totalswap {
		return nil
	}
	return residency
}

// readResidentPages returns the result of mincore, or nil after an error.
func (r *region) readResidentPages() []byte {
	residency := make([]byte, roundUp(len(r.memory), os.Getpagesize())/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&r.memory[0])), uintptr(len(r.memory)),
		uintptr(unsafe.Pointer(&residency[0])))
	if errno != 0 {
		return nil
	}
	return residency
}
