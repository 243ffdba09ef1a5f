package wire

import (
	"bytes"
	"math/bits"
)

const (
	minBufferShift = 8
	// maxBufferShift fits a peer message with the largest prepare.
	maxBufferShift = 21
	// maxPooledBytes bounds the capacity of the free buffers.
	maxPooledBytes = 64 << 20
)

// BufferPool recycles the memory of packs, prepares and results. At peak load they would otherwise
// start a garbage collection every second (journal/011-garbage-collection.md). One thread uses it. A
// buffer that is never released is collected as usual, and a nil pool only allocates.
type BufferPool struct {
	// free holds the buffers by the logarithm of their capacity.
	free      [maxBufferShift + 1][][]byte
	freeBytes int
}

// Acquire returns an empty buffer with a capacity of at least size.
func (p *BufferPool) Acquire(size int) []byte {
	shift := max(bits.Len(uint(max(size, 1)-1)), minBufferShift)
	if p == nil || shift > maxBufferShift {
		return make([]byte, 0, size)
	}
	if len(p.free[shift]) == 0 {
		return make([]byte, 0, 1<<shift)
	}
	return p.takeFreeBuffer(shift)
}

func (p *BufferPool) takeFreeBuffer(shift int) []byte {
	last := len(p.free[shift]) - 1
	buffer := p.free[shift][last]
	p.free[shift][last], p.free[shift] = nil, p.free[shift][:last]
	p.freeBytes -= cap(buffer)
	return buffer
}

// Clone returns a copy of data in an acquired buffer.
func (p *BufferPool) Clone(data []byte) []byte { return append(p.Acquire(len(data)), data...) }

// Append is the built-in function for a buffer of this pool, or nil. It releases buffer if it returns a larger one.
func (p *BufferPool) Append(buffer, data []byte) []byte {
	if len(buffer)+len(data) <= cap(buffer) || len(buffer) > 1<<maxBufferShift {
		return append(buffer, data...)
	}
	larger := append(append(p.Acquire(len(buffer)+len(data)), buffer...), data...)
	p.Release(buffer)
	return larger
}

// Release takes back a buffer from Acquire, Clone or Append, or nil. No slice of it may be used afterwards.
func (p *BufferPool) Release(buffer []byte) {
	shift := bits.Len(uint(cap(buffer))) - 1
	if p == nil || shift < minBufferShift || shift > maxBufferShift {
		return
	}
	p.free[shift] = append(p.free[shift], buffer[:0])
	p.freeBytes += cap(buffer)
	// Evict from the fullest size class, so that the pool adapts when the buffer sizes change.
	for p.freeBytes > maxPooledBytes {
		p.takeFreeBuffer(p.findFullestShift())
	}
}

// findFullestShift returns the index of the element of free that holds the most bytes.
func (p *BufferPool) findFullestShift() (fullest int) {
	for shift := range p.free {
		if len(p.free[shift])<<shift > len(p.free[fullest])<<fullest {
			fullest = shift
		}
	}
	return fullest
}

// ReleasePrepare takes back the memory of prepare, if it came from a pool. Only its header stays valid.
func (p *BufferPool) ReleasePrepare(prepare *Prepare) {
	if prepare.pooledBuffer != nil {
		p.Release(prepare.pooledBuffer)
		prepare.Bytes, prepare.pooledBuffer = nil, nil
	}
}

// ParsePeerMessage is the function of that name for a payload that the caller will reuse.
func (p *BufferPool) ParsePeerMessage(payload []byte) (*PeerMessage, error) {
	if len(payload) == 0 || PeerMessageType(payload[0]) == PeerRepairResponse {
		return ParsePeerMessage(bytes.Clone(payload))
	}
	if PeerMessageType(payload[0]) != PeerPrepare {
		message, err := ParsePeerMessage(payload)
		if err == nil {
			message.Body = bytes.Clone(message.Body)
		}
		return message, err
	}
	buffer := p.Clone(payload)
	message, err := ParsePeerMessage(buffer)
	if err == nil && len(message.Prepares) == 1 {
		message.Prepares[0].pooledBuffer = buffer
	}
	return message, err
}
