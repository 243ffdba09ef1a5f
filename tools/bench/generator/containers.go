package generator

import (
	"time"

	"github.com/palomar-seats/packlog/internal/platform/prefetch"
)

// queue is a FIFO ring that grows on demand and never shrinks. The zero value is empty.
type queue[T any] struct {
	elements     []T
	head, length uint32
}

func (q *queue[T]) push(element T) {
	if int(q.length) == len(q.elements) {
		grown := make([]T, max(8, 2*len(q.elements)))
		copiedCount := copy(grown, q.elements[q.head:])
		copy(grown[copiedCount:], q.elements[:q.head])
		q.elements, q.head = grown, 0
	}
	q.elements[(q.head+q.length)&uint32(len(q.elements)-1)] = element
	q.length++
}

func (q *queue[T]) peek() *T { return &q.elements[q.head] }

func (q *queue[T]) pop() T {
	element := q.elements[q.head]
	q.head = (q.head + 1) & uint32(len(q.elements)-1)
	q.length--
	return element
}

// poolBlockSize is the number of elements that a blockPool allocates at once.
const poolBlockSize = 256

// blockPool stores elements under handles, which start at 1. It grows without copying, which would stall the loop.
type blockPool[T any] struct {
	blocks     []*[poolBlockSize]T
	free       []uint32
	lastHandle uint32
}

func (pool *blockPool[T]) acquireHandle() (handle uint32) {
	if last := len(pool.free) - 1; last >= 0 {
		handle, pool.free = pool.free[last], pool.free[:last]
		return handle
	}
	if pool.lastHandle++; int(pool.lastHandle/poolBlockSize) == len(pool.blocks) {
		pool.blocks = append(pool.blocks, new([poolBlockSize]T))
	}
	return pool.lastHandle
}

func (pool *blockPool[T]) releaseHandle(handle uint32) { pool.free = append(pool.free, handle) }

func (pool *blockPool[T]) getElement(handle uint32) *T {
	return &pool.blocks[handle/poolBlockSize][handle%poolBlockSize]
}

const arrivalsPerSegment = 15

type arrivalSegment struct {
	arrivals   [arrivalsPerSegment]arrival
	nextHandle uint32
}

// arrivalQueue is a FIFO list of segments. In an overload, the rings of all clients would double at the same time.
type arrivalQueue struct {
	segments                                  *blockPool[arrivalSegment]
	headHandle, tailHandle, headIndex, length uint32
}

func (q *arrivalQueue) push(element arrival) {
	index := (q.headIndex + q.length) % arrivalsPerSegment
	if q.length == 0 {
		q.headHandle = q.segments.acquireHandle()
		q.tailHandle = q.headHandle
	} else if index == 0 {
		handle := q.segments.acquireHandle()
		q.segments.getElement(q.tailHandle).nextHandle, q.tailHandle = handle, handle
	}
	q.segments.getElement(q.tailHandle).arrivals[index] = element
	q.length++
}

func (q *arrivalQueue) peek() *arrival {
	return &q.segments.getElement(q.headHandle).arrivals[q.headIndex]
}

func (q *arrivalQueue) pop() arrival {
	element := *q.peek()
	q.length--
	if q.headIndex++; q.headIndex == arrivalsPerSegment || q.length == 0 {
		q.segments.releaseHandle(q.headHandle)
		q.headHandle, q.headIndex = q.segments.getElement(q.headHandle).nextHandle, 0
		prefetch.LoadValue(q.segments.getElement(q.headHandle))
	}
	return element
}

// sessionTimer asks for a Tick of a client's session.
type sessionTimer struct {
	deadline   time.Duration
	localIndex uint32
}

// timerHeap is a binary min-heap. Unlike container/heap and the loop's timers it does not allocate.
type timerHeap []sessionTimer

func (heap *timerHeap) push(timer sessionTimer) {
	timers := append(*heap, timer)
	index := len(timers) - 1
	for ; index > 0 && timers[(index-1)/2].deadline > timer.deadline; index = (index - 1) / 2 {
		timers[index] = timers[(index-1)/2]
	}
	timers[index] = timer
	*heap = timers
}

func (heap *timerHeap) pop() sessionTimer {
	timers := *heap
	earliest, last := timers[0], timers[len(timers)-1]
	index := 0
	for child := 1; child < len(timers)-1; child = 2*index + 1 {
		if child+1 < len(timers)-1 && timers[child+1].deadline < timers[child].deadline {
			child++
		}
		if timers[child].deadline >= last.deadline {
			break
		}
		timers[index], index = timers[child], child
	}
	timers[index] = last
	*heap = timers[:len(timers)-1]
	return earliest
}

// watermarkSlotDuration is the resolution of a stream's watermark.
const watermarkSlotDuration = 1 << 25 * time.Nanosecond

// unrecordedCounter counts the requests that are scheduled but not yet recorded, by scheduled time.
type unrecordedCounter struct {
	// counts[0] belongs to slot firstSlot.
	counts    []int32
	firstSlot time.Duration
}

func (counter *unrecordedCounter) add(scheduled time.Duration) {
	index := int(scheduled/watermarkSlotDuration - counter.firstSlot)
	for index >= len(counter.counts) {
		counter.counts = append(counter.counts, 0)
	}
	counter.counts[index]++
}

func (counter *unrecordedCounter) remove(scheduled time.Duration) {
	counter.counts[scheduled/watermarkSlotDuration-counter.firstSlot]--
}

// advanceWatermark returns a time before which every request is recorded. No request may be added
// afterwards with a scheduled time before limit.
func (counter *unrecordedCounter) advanceWatermark(limit time.Duration) time.Duration {
	for counter.firstSlot < limit/watermarkSlotDuration {
		if len(counter.counts) == 0 {
			counter.firstSlot = limit / watermarkSlotDuration
			break
		}
		if counter.counts[0] != 0 {
			break
		}
		counter.counts = counter.counts[1:]
		counter.firstSlot++
	}
	return counter.firstSlot * watermarkSlotDuration
}
