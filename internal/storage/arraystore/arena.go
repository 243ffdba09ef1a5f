package arraystore

import (
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/platform/prefetch"
)

const (
	minArenaBlockSize = 8 << 10
	// maxArenaHeapSize is the size from which an Arena continues in huge pages.
	maxArenaHeapSize = 1 << 20
)

// Arena allocates a state machine's derived data contiguously, and with huge pages once it is large. All of its memory
// is freed by Free, or when the Arena becomes unreachable. The garbage collector does not scan that memory: a pointer
// in it keeps nothing alive, and a pointer to it does not keep the Arena alive. The zero value is empty.
type Arena struct {
	heapBlocks [][]byte
	mappings   []arenaMapping
	unused     []byte
	usedSize   int
}

type arenaMapping struct {
	memory  []byte
	cleanup runtime.Cleanup
}

// Free invalidates all allocations, and leaves the Arena empty.
func (a *Arena) Free() {
	for _, mapping := range a.mappings {
		mapping.cleanup.Stop()
		unmapMemory(mapping.memory)
	}
	*a = Arena{}
}

// GetUsedSize returns the sum of the sizes of all allocations, each rounded up to a cache line.
func (a *Arena) GetUsedSize() int { return a.usedSize }

// AllocateSlice returns count zero elements that start at a cache line.
func AllocateSlice[T any](a *Arena, count int) []T {
	var element T
	size := roundUp(max(count*int(unsafe.Sizeof(element)), 1), prefetch.LineSize)
	if size > len(a.unused) {
		a.unused = a.allocateBlock(roundUp(max(size, a.usedSize/2), minArenaBlockSize))
	}
	elements := unsafe.Slice((*T)(unsafe.Pointer(&a.unused[0])), count)
	a.unused, a.usedSize = a.unused[size:], a.usedSize+size
	return elements
}

func (a *Arena) allocateBlock(size int) []byte {
	if a.usedSize+size > maxArenaHeapSize {
		// Beyond a limit of the address space, the heap may still have room.
		if block, err := reserveAddressSpace(roundUp(size, hugePageSize)); err == nil {
			_ = unix.Madvise(block, selectHugePageAdvice()) // A kernel without huge pages is only slower.
			a.mappings = append(a.mappings, arenaMapping{block, runtime.AddCleanup(a, unmapMemory, block)})
			return block
		}
	}
	block := make([]byte, size)
	a.heapBlocks = append(a.heapBlocks, block)
	return block
}
