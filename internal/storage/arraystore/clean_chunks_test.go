package arraystore

import (
	"bytes"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// chunkMap implements StoredChunks.
type chunkMap map[uint64][]byte

func (m chunkMap) ListStoredIndexes(arrayID uint32) (indexes []int) {
	for id := range m {
		if uint32(id>>32) == arrayID {
			indexes = append(indexes, int(uint32(id)))
		}
	}
	return indexes
}

func (m chunkMap) IsUnchanged(id uint64, data []byte) bool {
	return bytes.Equal(m[id], data) || m[id] == nil && bytes.Count(data, []byte{0}) == len(data)
}

func (m chunkMap) addChunk(id uint64, data []byte) error {
	m[id] = bytes.Clone(data)
	return nil
}

// findDamagedChunks commits a snapshot to stored. It calls writeMeanwhile before it reads each chunk.
func findDamagedChunks(t *testing.T, store *Store, stored chunkMap, writeMeanwhile func()) (ids []uint64) {
	snapshot := store.BeginSnapshot()
	defer snapshot.Finish(true)
	require.NoError(t, snapshot.ForEachDirtyChunk(stored.addChunk))
	shouldStop := func() bool {
		writeMeanwhile()
		return false
	}
	require.NoError(t, snapshot.ForEachDamagedChunk(stored, shouldStop, func(id uint64, _ []byte) error {
		ids = append(ids, id)
		return nil
	}))
	return ids
}

func TestSnapshotFindsDamageOfUnwrittenChunks(t *testing.T) {
	const chunkLength = DefaultChunkSize / 8
	store, stored := New(Options{}), chunkMap{}
	defer store.Close()
	array := NewArray[uint64](store, 1, 100*chunkLength)
	for index := range 4 {
		*array.Mutate(index * chunkLength) = 1
	}
	writeChunk2 := func() { *array.Mutate(2 * chunkLength)++ }
	if ids := findDamagedChunks(t, store, stored, func() {}); len(ids) > 0 {
		t.Fatalf("the chunks %#x of an intact state are damaged", ids)
	}
	array.memory[DefaultChunkSize] ^= 2
	array.memory[50*DefaultChunkSize] ^= 2 // No request has ever written this chunk.
	expected := []uint64{1<<32 | 1, 1<<32 | 50}
	if ids := findDamagedChunks(t, store, stored, writeChunk2); !slices.Equal(ids, expected) {
		t.Fatalf("the damaged chunks are %#x, expected %#x", ids, expected)
	}
}
