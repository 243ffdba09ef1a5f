package arraystore

import (
	"maps"
	"slices"
)

// Damaged memory can change a chunk that no request writes. See journal/8402-damage-of-an-unwritten-chunk.md.

// StoredChunks describes the last committed snapshot.
type StoredChunks interface {
	// IsStored reports whether the chunk was not all zero.
	IsStored(id uint64) bool
	// IsUnchanged reports whether data is its content.
	IsUnchanged(id uint64, data []byte) bool
}

// ForEachDamagedChunk follows ForEachDirtyChunk. It visits each chunk that differs from stored although no write has
// marked it, and stops at the first error of visit, or once shouldStop reports true. It reads the live arrays, and
// skips the chunks that are written meanwhile.
func (s *Snapshot) ForEachDamagedChunk(
	stored StoredChunks, shouldStop func() bool, visit func(id uint64, data []byte) error,
) error {
	store, isWritten, laterCount := s.store, make(map[uint64]bool, len(s.chunks)), 0
	for _, chunk := range s.chunks {
		isWritten[chunk.getID()] = true
	}
	// A writer lists a chunk before it modifies that, so a copy from before this call is clean if the result is false.
	wasWritten := func(id uint64) bool {
		store.writerMutex.Lock()
		later := store.dirtyChunks[laterCount:]
		store.writerMutex.Unlock()
		for _, chunk := range later {
			isWritten[chunk.getID()] = true
		}
		laterCount += len(later)
		return isWritten[id]
	}
	var data []byte
	for _, arrayID := range slices.Sorted(maps.Keys(store.regions)) {
		region := store.regions[arrayID]
		for index := range region.iterateOccupiedChunks(stored) {
			id := chunkReference{region, index}.getID()
			if shouldStop() {
				return nil
			}
			if isWritten[id] {
				continue
			}
			data = append(data[:0], region.getChunk(index)...)
			// BeginSnapshot hashes an exposed array, whose writes need no mark.
			if stored.IsUnchanged(id, data) || wasWritten(id) || region.hasUntrackedWrites() {
				continue
			}
			if err := visit(id, data); err != nil {
				return err
			}
		}
	}
	return nil
}

// iterateOccupiedChunks yields the index of each chunk that is stored or has a resident page.
func (r *region) iterateOccupiedChunks(stored StoredChunks) func(yield func(int) bool) {
	return func(yield func(int) bool) {
		var residency []byte
		if len(r.isPending) > 1 && !r.store.options.UseHeap {
			residency = r.readResidentPages()
		}
		for index := range r.isPending {
			isOccupied := len(r.isPending) == 1 || residency != nil && r.hasResidentPage(residency, index) ||
				stored.IsStored(chunkReference{r, index}.getID())
			if isOccupied && !yield(index) {
				return
			}
		}
	}
}
