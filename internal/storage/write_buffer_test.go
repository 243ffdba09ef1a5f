package storage

import (
	"slices"
	"testing"
	"unsafe"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

func TestWriteBufferIsAlignedAndReused(t *testing.T) {
	const blockSize, hugePageSize = 4096, vfs.HugePageSize
	var buffer []byte
	for _, size := range []int{1, minHugeBufferSize - 1, minHugeBufferSize + 1, hugePageSize, hugePageSize + 1} {
		buffer = GrowWriteBuffer(buffer, size, blockSize)
		address := uintptr(unsafe.Pointer(&buffer[0]))
		if len(buffer) != vfs.AlignUp(size, blockSize) || address%blockSize != 0 ||
			size > minHugeBufferSize && address%hugePageSize != 0 {
			t.Fatalf("size %d: the buffer has %d bytes at address %#x", size, len(buffer), address)
		}
		if slices.Max(buffer) != 0 || &GrowWriteBuffer(buffer, size, blockSize)[0] != &buffer[0] {
			t.Fatalf("size %d: the buffer is not zero, or is not reused", size)
		}
	}
}
