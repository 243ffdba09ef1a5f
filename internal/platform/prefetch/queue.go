package prefetch

import "unsafe"

// LineSize is the size of a cache line in bytes.
const LineSize = 64

const (
	queueCapacity      = 2048
	maxShortRangeCount = 6
)

// Queue collects addresses, so that one call starts all of their loads. A full Queue loses addresses.
type Queue struct {
	count     uint32
	addresses [queueCapacity + maxShortRangeCount]uintptr
}

// Add appends the cache line of address, which need not be valid.
func (q *Queue) Add(address uintptr) {
	q.addresses[q.count%queueCapacity] = address
	q.count++
}

// AddIf is Add under a condition that the CPU cannot predict. It has no branch.
func (q *Queue) AddIf(condition bool, address uintptr) {
	q.addresses[q.count%queueCapacity] = address
	q.count += uint32(*(*uint8)(unsafe.Pointer(&condition)))
}

// AddPair is Add for address and for address+distance.
func (q *Queue) AddPair(address, distance uintptr) {
	q.addresses[q.count%queueCapacity], q.addresses[(q.count+1)%queueCapacity] = address, address+distance
	q.count += 2
}

// AddRange appends each cache line of the size bytes at address.
func (q *Queue) AddRange(address, size uintptr) {
	for line := address &^ (LineSize - 1); line < address+size; line += LineSize {
		q.Add(line)
	}
}

// AddShortRange is AddRange for at most the first 6 cache lines of size > 0 bytes. It has no branch on size.
func (q *Queue) AddShortRange(address, size uintptr) {
	lines := (*[maxShortRangeCount]uintptr)(q.addresses[q.count%queueCapacity:])
	lines[0], lines[1], lines[2] = address, address+LineSize, address+2*LineSize
	lines[3], lines[4], lines[5] = address+3*LineSize, address+4*LineSize, address+5*LineSize
	q.count += uint32(min((address%LineSize+size+LineSize-1)/LineSize, maxShortRangeCount))
}

// GetCount returns the number of addresses since the last Flush.
func (q *Queue) GetCount() uint32 { return min(q.count, queueCapacity) }

// Flush starts to load the addresses, and empties the queue. On amd64 it requests the lines for writing, so that no
// later store waits for another core that has read them.
func (q *Queue) Flush() {
	if q.count != 0 {
		loadAddresses(q.addresses[:q.GetCount()])
		q.count = 0
	}
}

// FlushForReading is Flush for lines that other cores read at the same time.
func (q *Queue) FlushForReading() {
	loadSharedAddresses(q.addresses[:q.GetCount()])
	q.count = 0
}

// GetAddress returns the argument of Queue.Add for the first byte of *value.
func GetAddress[T any](value *T) uintptr { return uintptr(unsafe.Pointer(value)) }

// GetElementAddress is GetAddress of elements[index], for any index.
func GetElementAddress[T any](elements []T, index uint32) uintptr {
	return uintptr(unsafe.Pointer(unsafe.SliceData(elements))) + uintptr(index)*unsafe.Sizeof(elements[0])
}
