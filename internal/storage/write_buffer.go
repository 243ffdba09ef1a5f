package storage

import "golang.org/x/sys/unix"

const (
	hugePageSize = 2 << 20
	// minHugeBufferSize keeps small buffers, such as the simulator's, in ordinary memory.
	minHugeBufferSize = 128 << 10
)

// growWriteBuffer is GrowBuffer for a buffer that many writes reuse. A large one is in huge pages,
// because a direct write takes an entry of the device's queue for each physically contiguous piece:
// 1 MiB of small pages fills a virtio queue (journal/124-huge-page-writes.md).
func growWriteBuffer(buffer []byte, size, blockSize int) []byte {
	if size <= cap(buffer) || size < minHugeBufferSize {
		return GrowBuffer(buffer, size, blockSize)
	}
	buffer = AllocateBuffer(max(size, 2*cap(buffer)), hugePageSize)
	// The second call drops the small pages that the heap may have used. Without either, writes are only slower.
	_ = unix.Madvise(buffer, unix.MADV_HUGEPAGE)
	_ = unix.Madvise(buffer, unix.MADV_DONTNEED)
	return buffer[:alignUp(size, blockSize)]
}
