// Package heap prepares the Go heap for a sudden load.
package heap

import (
	"os"
	"runtime"
)

// blockSize bounds the time for which one allocation delays a collection.
const blockSize = 1 << 20

// Prefault makes size free bytes of the heap resident, and ends with a collection. On a virtual
// machine the first write to a page takes 3 to 20 µs, so an event loop that allocates new memory at
// 200 MB/s would spend most of its time in page faults. The runtime returns the pages to the kernel
// after the next collection, unless they were used (journal/010-page-faults.md).
func Prefault(size int) {
	blocks := make([][]byte, size/blockSize)
	for index := range blocks {
		blocks[index] = make([]byte, blockSize)
		for offset := 0; offset < blockSize; offset += os.Getpagesize() {
			blocks[index][offset] = 1
		}
	}
	clear(blocks)
	runtime.GC()
}

// MeasureHeadroom collects garbage and returns the bytes that can then be allocated before the next collection.
func MeasureHeadroom() int {
	runtime.GC()
	return int(takeSample(0).getHeadroom())
}
