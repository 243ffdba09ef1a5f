package arraystore

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSnapshotsHaveExactlyTheEarlierWritesToAnExposedArray(t *testing.T) {
	const length, chunkSize = 1 << 16, 1 << 12
	for seed := range uint64(50) {
		random, store := rand.New(rand.NewPCG(seed, 0)), New(Options{ChunkSize: chunkSize})
		array, saved := NewArray[byte](store, 1, length), make([]byte, length)
		store.SaveUntrackedWrites()
		writeElements := func() {
			for range random.IntN(4) {
				index, value := random.IntN(length/chunkSize)*chunkSize, byte(random.IntN(3))
				if random.IntN(3) == 0 {
					array.ExposeRange(index, 1)[0] = value
				} else {
					*array.Mutate(index) = value
				}
			}
		}
		for step := range 30 {
			writeElements()
			expected, snapshot := slices.Clone(array.GetRange(0, length)), store.BeginSnapshot()
			writeElements()
			_ = snapshot.ForEachDirtyChunk(func(id uint64, data []byte) error {
				copy(saved[int(uint32(id))*chunkSize:], data)
				return nil
			})
			snapshot.Finish(true)
			if !slices.Equal(saved, expected) {
				t.Fatalf("seed %d: snapshot %d differs from the array at BeginSnapshot", seed, step)
			}
		}
		store.Close()
	}
}

func TestSnapshotOmitsTheUnmodifiedChunksOfAnExposedArray(t *testing.T) {
	store := New(Options{})
	defer store.Close()
	elements := NewArray[byte](store, 1, 1<<28).ExposeRange(0, 1<<28)
	store.SaveUntrackedWrites()
	if err := store.LoadChunk(1<<32, slices.Repeat([]byte{1}, DefaultChunkSize)); err != nil {
		t.Fatal(err)
	}
	elements[1<<27] = 1
	for _, expectedCount := range []int{1, 0} {
		snapshot := store.BeginSnapshot()
		if count := snapshot.GetChunkCount(); count != expectedCount {
			t.Errorf("the snapshot has %d chunks, expected %d", count, expectedCount)
		}
		snapshot.Finish(true)
	}
}
