package storage

import (
	"sync"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	// minHugeBufferSize keeps small buffers, such as the simulator's, in ordinary memory.
	minHugeBufferSize = 128 << 10
	// prefaultedBufferCount is the default number of log writes in flight.
	prefaultedBufferCount = 4
)

// GrowWriteBuffer is GrowBuffer for a buffer that many writes reuse. A large one is in huge pages.
func GrowWriteBuffer(buffer []byte, size, blockSize int) []byte {
	if size <= cap(buffer) || size < minHugeBufferSize {
		return vfs.GrowBuffer(buffer, size, blockSize)
	}
	return vfs.AllocateHugeBuffer(max(size, 2*cap(buffer)))[:vfs.AlignUp(size, blockSize)]
}

// writeBufferPool holds as many buffers as the maximum number of concurrent log writes so far. It is safe for
// concurrent use.
type writeBufferPool struct {
	mutex sync.Mutex
	free  [][]byte
}

// prefault takes the page faults of the first buffers before any load.
func (p *writeBufferPool) prefault(blockSize int) {
	for range prefaultedBufferCount {
		buffer := GrowWriteBuffer(nil, minHugeBufferSize, blockSize)
		clear(buffer)
		p.release(buffer)
	}
}

// acquire returns a buffer of size bytes, rounded up to blockSize.
func (p *writeBufferPool) acquire(size, blockSize int) []byte {
	var buffer []byte
	p.mutex.Lock()
	if last := len(p.free) - 1; last >= 0 {
		buffer, p.free = p.free[last], p.free[:last]
	}
	p.mutex.Unlock()
	return GrowWriteBuffer(buffer, size, blockSize)
}

func (p *writeBufferPool) release(buffer []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.free = append(p.free, buffer)
}
