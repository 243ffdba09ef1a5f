package vfs

import (
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// A direct transfer takes an entry of the device's queue for each physically contiguous piece of its buffer. So 1 MiB
// of small pages fills a virtio queue, and the log's writes wait (journal/124-huge-page-writes.md).

const (
	// HugePageSize is the alignment of the result of AllocateHugeBuffer.
	HugePageSize = 2 << 20
	// minStagedReadSize is the size from which a direct read goes through a staging buffer.
	minStagedReadSize = 32 << 10
	// maxStagingBufferCount bounds the staging buffers of the process. Further concurrent reads use none.
	maxStagingBufferCount = 8
)

// AllocateHugeBuffer is AllocateBuffer in huge pages, if the kernel has them.
func AllocateHugeBuffer(size int) []byte {
	buffer := AllocateBuffer(size, HugePageSize)
	// The second Madvise drops the small pages that the heap may have used. If either fails, transfers are only slower.
	_ = unix.Madvise(buffer, unix.MADV_HUGEPAGE)
	_ = unix.Madvise(buffer, unix.MADV_DONTNEED)
	return buffer
}

var (
	freeStagingBuffers = make(chan []byte, maxStagingBufferCount)
	stagingBufferCount atomic.Int32
)

// acquireStagingBuffer returns a resident huge page, or nil. It never waits, because a read may be stalled.
func acquireStagingBuffer() []byte {
	select {
	case buffer := <-freeStagingBuffers:
		return buffer
	default:
	}
	if stagingBufferCount.Add(1) > maxStagingBufferCount {
		stagingBufferCount.Add(-1)
		return nil
	}
	buffer := AllocateHugeBuffer(maxReadSize)
	clear(buffer)
	return buffer
}

// readStaged is unix.Pread of up to maxReadSize bytes for a descriptor with O_DIRECT. A large read goes through a
// staging buffer, which halves the delay that it adds to a log write (journal/5180-faults-at-the-peak.md).
func readStaged(descriptor int, buffer []byte, offset int64) (int, error) {
	var staging []byte
	if len(buffer) >= minStagedReadSize {
		staging = acquireStagingBuffer()
	}
	if staging == nil {
		return unix.Pread(descriptor, buffer, offset)
	}
	byteCount, err := unix.Pread(descriptor, staging[:len(buffer)], offset)
	copy(buffer, staging[:max(byteCount, 0)])
	freeStagingBuffers <- staging
	return byteCount, err
}
