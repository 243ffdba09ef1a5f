package arraystore

import (
	"fmt"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/platform/prefault"
)

const (
	hugePageSize = 2 << 20
	// heapAlignment is a size whose multiples the Go allocator aligns for every element type.
	heapAlignment = 64
	// minLargeMappingSize is the size from which a mapping uses huge pages and background prefaulting.
	minLargeMappingSize = 2 * hugePageSize
)

func roundUp(value, multiple int) int { return (value + multiple - 1) / multiple * multiple }

func (o *Options) allocate(size int) []byte {
	if o.UseHeap {
		return make([]byte, roundUp(size, heapAlignment))
	}
	return mapMemory(size)
}

func (o *Options) release(memory []byte) {
	if !o.UseHeap {
		unmapMemory(memory)
	}
}

// mapMemory reserves at least size bytes of zeros that become resident when touched.
func mapMemory(size int) []byte {
	isLarge := size >= minLargeMappingSize
	if isLarge {
		size = roundUp(size, hugePageSize) // The kernel aligns such a mapping to a huge page.
	}
	memory, err := reserveAddressSpace(max(size, 1))
	if err != nil {
		panic(err) // See Store.Reserve.
	}
	if isLarge {
		_ = unix.Madvise(memory, selectHugePageAdvice()) // A kernel without huge pages is only slower.
	}
	return memory
}

func unmapMemory(mapping []byte) {
	if mapping == nil {
		return
	}
	if err := unix.Munmap(mapping); err != nil {
		panic(fmt.Sprintf("arraystore: cannot unmap %d bytes: %v", len(mapping), err))
	}
}

// zeroMemory sets a whole mapping to zero and returns its pages to the kernel.
func zeroMemory(mapping []byte) {
	if unix.Madvise(mapping, unix.MADV_DONTNEED) != nil {
		clear(mapping) // Locked pages cannot be returned.
	}
}

// The prefaulter takes the pages of the lowest priority value first: an array reaches its next page
// within milliseconds, and a snapshot is seconds away.
const (
	priorityArray = iota
	prioritySnapshot
	priorityCount
)

// prefaulter populates memory on a goroutine that runs only while there is work.
type prefaulter struct {
	mutex     sync.Mutex
	pages     [priorityCount][][]byte
	isRunning bool
	done      sync.WaitGroup
}

func (p *prefaulter) submit(memory []byte, priority int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for ; len(memory) > 0; memory = memory[min(len(memory), hugePageSize):] {
		p.pages[priority] = append(p.pages[priority], memory[:min(len(memory), hugePageSize)])
	}
	if !p.isRunning {
		p.isRunning = true
		p.done.Go(func() {
			for page := p.takePage(); page != nil; page = p.takePage() {
				prefault.PopulateMemory(page)
			}
		})
	}
}

func (p *prefaulter) takePage() []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for priority, pages := range p.pages {
		if len(pages) > 0 {
			p.pages[priority] = pages[1:]
			return pages[0]
		}
	}
	p.isRunning = false
	return nil
}

// cancelAll drops the queued pages and waits for the goroutine to end.
func (p *prefaulter) cancelAll() {
	p.mutex.Lock()
	clear(p.pages[:])
	p.mutex.Unlock()
	p.done.Wait()
}
