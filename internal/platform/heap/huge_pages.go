package heap

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// AdviseHugePages asks the kernel to back the next size bytes by which the heap grows with transparent huge pages.
// It makes nothing resident. The runtime has no such option, but it reuses free addresses before it maps new
// ones, and the advice stays with the addresses (journal/293-gateway-rate.md).
func AdviseHugePages(size int) {
	const maxMappingSize = 128 << 20 // The kernel refuses a single mapping that exceeds the machine's memory.
	blocks := make([][]byte, (size+maxMappingSize-1)/maxMappingSize)
	for index := range blocks {
		blocks[index] = make([]byte, min(size-index*maxMappingSize, maxMappingSize))
		_ = unix.Madvise(blocks[index], unix.MADV_HUGEPAGE) // A kernel without huge pages keeps small pages.
	}
	clear(blocks)
	runtime.GC()
}
