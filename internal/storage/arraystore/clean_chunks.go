package arraystore

import (
	"bytes"
	"maps"
	"os"
	"slices"
)

// Damaged memory can change a chunk that no request writes. See journal/bugs/8402-damage-of-an-unwritten-chunk.md.

// StoredChunks describes the last committed snapshot.
type StoredChunks interface {
	// ListStoredIndexes returns the indexes of the chunks of an array that were not all zero.
	ListStoredIndexes(arrayID uint32) []int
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
		for _, index := range region.listOccupiedChunks(stored) {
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

// listOccupiedChunks returns the ascending indexes of the chunks that are stored or have a resident page.
func (r *region) listOccupiedChunks(stored StoredChunks) []int {
	if len(r.isPending) == 1 {
		return []int{0}
	}
	indexes, pageSize := stored.ListStoredIndexes(r.id), os.Getpagesize()
	var residency []byte
	if len(r.isPending) > 0 && !r.store.options.UseHeap {
		residency = r.readResidentPages()
	}
	for page := 0; ; page++ {
		distance := bytes.IndexByte(residency[page:], 1)
		if distance < 0 {
			break
		}
		page += distance
		for index := page * pageSize / r.chunkSize; index*r.chunkSize < (page+1)*pageSize; index++ {
			if len(indexes) == 0 || indexes[len(indexes)-1] != index {
				indexes = append(indexes, index)
			}
		}
	}
	slices.Sort(indexes)
	return slices.DeleteFunc(slices.Compact(indexes), func(index int) bool { return index >= len(r.isPending) })
}
