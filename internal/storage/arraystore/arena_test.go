package arraystore

import (
	"runtime"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/platform/prefetch"
)

func TestArenaAllocationsAreZeroAlignedAndDisjoint(t *testing.T) {
	arena := new(Arena)
	var allocations [][]uint32
	for count := 1; arena.GetUsedSize() < 8*maxArenaHeapSize; count += 1 + count/16 {
		elements := AllocateSlice[uint32](arena, count)
		if len(elements) != count || slices.Max(elements) != 0 ||
			prefetch.GetAddress(&elements[0])%prefetch.LineSize != 0 {
			t.Fatalf("the allocation of %d elements has another length, is not zero or is not aligned", count)
		}
		copy(elements, slices.Repeat([]uint32{uint32(count)}, count))
		allocations = append(allocations, elements)
	}
	runtime.GC()
	for _, elements := range allocations {
		if count := uint32(len(elements)); slices.Min(elements) != count || slices.Max(elements) != count {
			t.Fatalf("the allocation of %d elements was overwritten", count)
		}
	}
	if arena.Free(); arena.GetUsedSize() != 0 {
		t.Errorf("GetUsedSize() = %d after Free, expected 0", arena.GetUsedSize())
	}
}
