package datagram

// maxPooledBufferCount buffers of up to maxRetainedBufferSize take 8 MiB.
const maxPooledBufferCount = 1024

// BufferPool holds the send buffers of streams without unacknowledged output, most recently used last. Many clients
// on one thread then write to a few buffers that stay in the CPU cache. It is not safe for concurrent use.
type BufferPool struct {
	buffers [][]byte
}

// SetBufferPool makes the stream share its send buffers with the other streams of pool.
func (s *Stream) SetBufferPool(pool *BufferPool) { s.sender.pool = pool }

// takeBuffer returns an empty buffer, or nil if p is nil or empty.
func (p *BufferPool) takeBuffer() (buffer []byte) {
	if p == nil || len(p.buffers) == 0 {
		return nil
	}
	lastIndex := len(p.buffers) - 1
	buffer, p.buffers[lastIndex] = p.buffers[lastIndex], nil
	p.buffers = p.buffers[:lastIndex]
	return buffer
}

// offerBuffer takes an empty buffer. It returns nil if p keeps the buffer, and otherwise the buffer.
func (p *BufferPool) offerBuffer(buffer []byte) []byte {
	if p == nil || len(p.buffers) == maxPooledBufferCount || cap(buffer) > maxRetainedBufferSize {
		return buffer
	}
	p.buffers = append(p.buffers, buffer)
	return nil
}
