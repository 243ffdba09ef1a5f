package eventloop

import (
	"slices"

	"golang.org/x/sys/unix"
)

const (
	maxVectorCount = 64
	minChunkSize   = 512
	maxChunkSize   = 256 << 10
	// maxPooledBytes bounds the chunk capacity that a loop retains for reuse.
	maxPooledBytes = 8 << 20
	// minZeroCopySize is the size below which copying is cheaper than another I/O vector.
	minZeroCopySize = 1 << 10
	// minDirectWriteSize is the size from which Write copies only what the socket refuses. Such writes
	// would otherwise enlarge, one by one, all the pooled chunks that small connections use.
	minDirectWriteSize = 4 << 10
)

// outputQueue is the unsent output of one connection: a FIFO of byte segments, each of which is a
// range of a copy chunk or a caller's immutable slice. An idle connection has none.
type outputQueue struct {
	segments  [][]byte
	headIndex int
	byteCount int
	chunk     []byte
	// isTailInChunk is true if the last segment ends at len(chunk) and can be extended.
	isTailInChunk bool
}

func (q *outputQueue) getByteCount() int {
	if q == nil {
		return 0
	}
	return q.byteCount
}

// reserve appends size bytes and returns them for the caller to fill.
func (q *outputQueue) reserve(size int) []byte {
	if cap(q.chunk)-len(q.chunk) < size {
		q.chunk = make([]byte, 0, max(size, minChunkSize, min(2*cap(q.chunk), maxChunkSize)))
		q.isTailInChunk = false
	}
	start := len(q.chunk)
	q.chunk = q.chunk[:start+size]
	q.byteCount += size
	if q.isTailInChunk {
		tail := &q.segments[len(q.segments)-1]
		*tail = (*tail)[:len(*tail)+size]
	} else {
		q.segments = append(q.segments, q.chunk[start:])
		q.isTailInChunk = true
	}
	return q.chunk[start:]
}

func (q *outputQueue) appendImmutable(data []byte) {
	q.segments = append(q.segments, data)
	q.byteCount += len(data)
	q.isTailInChunk = false
}

// cloneLastSegment ends the reference to the last slice passed to appendImmutable. It is valid on a nil queue.
func (q *outputQueue) cloneLastSegment() {
	if q.getByteCount() > 0 {
		last := &q.segments[len(q.segments)-1]
		*last = slices.Clone(*last)
	}
}

// fillVectors describes the first segments in vectors and returns those used.
func (q *outputQueue) fillVectors(vectors []unix.Iovec) []unix.Iovec {
	segments := q.segments[q.headIndex:]
	used := vectors[:min(len(vectors), len(segments))]
	for index := range used {
		used[index].Base = &segments[index][0]
		used[index].SetLen(len(segments[index]))
	}
	return used
}

// moveBytes removes the first bytes, at most maxSize, and appends them to buffer.
func (q *outputQueue) moveBytes(buffer []byte, maxSize int) []byte {
	size := min(q.byteCount, maxSize)
	for index, end := q.headIndex, len(buffer)+size; len(buffer) < end; index++ {
		segment := q.segments[index]
		buffer = append(buffer, segment[:min(len(segment), end-len(buffer))]...)
	}
	q.discard(size)
	return buffer
}

// discard removes the first size bytes.
func (q *outputQueue) discard(size int) {
	q.byteCount -= size
	for size > 0 {
		head := &q.segments[q.headIndex]
		if size < len(*head) {
			*head = (*head)[size:]
			break
		}
		size -= len(*head)
		*head = nil
		q.headIndex++
	}
	if q.headIndex >= maxVectorCount && 2*q.headIndex >= len(q.segments) {
		remainingCount := copy(q.segments, q.segments[q.headIndex:])
		clear(q.segments[remainingCount:])
		q.segments, q.headIndex = q.segments[:remainingCount], 0
	}
}

// outputPool recycles the output queues of a loop, most recently used first.
type outputPool struct {
	queues    []*outputQueue
	byteCount int
}

// acquire returns *slot, after storing a queue in it if it is nil.
func (p *outputPool) acquire(slot **outputQueue) *outputQueue {
	if *slot != nil {
		return *slot
	}
	if last := len(p.queues) - 1; last >= 0 {
		*slot, p.queues = p.queues[last], p.queues[:last]
		p.byteCount -= max(cap((*slot).chunk), minChunkSize)
	} else {
		*slot = new(outputQueue)
	}
	return *slot
}

// release empties the queue in *slot, if any, and sets *slot to nil.
func (p *outputPool) release(slot **outputQueue) {
	queue := *slot
	if queue == nil {
		return
	}
	*slot = nil
	if size := max(cap(queue.chunk), minChunkSize); p.byteCount+size <= maxPooledBytes {
		clear(queue.segments)
		*queue = outputQueue{segments: queue.segments[:0], chunk: queue.chunk[:0]}
		p.queues = append(p.queues, queue)
		p.byteCount += size
	}
}
