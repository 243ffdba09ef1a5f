package wire

import (
	"bytes"
	"testing"
)

func TestBufferPoolReusesReleasedBuffers(t *testing.T) {
	var pool BufferPool
	for _, size := range []int{0, 1, 256, 257, MaxPrepareSize + peerHeaderSize} {
		data := bytes.Repeat([]byte{7}, size)
		allocationCount := testing.AllocsPerRun(10, func() {
			buffer := pool.Clone(data)
			if !bytes.Equal(buffer, data) {
				t.Fatalf("the clone of %d bytes differs", size)
			}
			pool.Release(buffer)
		})
		if allocationCount != 0 {
			t.Errorf("%v allocations per clone of %d bytes, expected 0", allocationCount, size)
		}
	}
}

func TestBufferPoolBoundsItsFreeBytes(t *testing.T) {
	var pool BufferPool
	for range 2 * maxPooledBytes / MaxPrepareSize {
		pool.Release(make([]byte, MaxPrepareSize))
	}
	if pool.freeBytes != maxPooledBytes {
		t.Errorf("the pool holds %d bytes, expected %d", pool.freeBytes, maxPooledBytes)
	}
}

func TestBufferPoolReleasesOnlyItsOwnPreparesAndOnlyOnce(t *testing.T) {
	var pool BufferPool
	pooled, unpooled := pool.NewPrepare(PrepareHeader{Op: 1}, nil), NewPrepare(PrepareHeader{Op: 1}, nil)
	if !bytes.Equal(pooled.Bytes, unpooled.Bytes) {
		t.Fatal("the pooled prepare differs from the unpooled one")
	}
	for _, prepare := range []*Prepare{pooled, pooled, unpooled} {
		pool.ReleasePrepare(prepare)
	}
	if pool.freeBytes != 1<<minBufferShift || pooled.Bytes != nil || unpooled.Bytes == nil {
		t.Errorf("the pool holds %d bytes, and the prepares %d and %d", pool.freeBytes, len(pooled.Bytes),
			len(unpooled.Bytes))
	}
}

// An overload leaves many large buffers, which the normal load after it never acquires.
func TestFullBufferPoolStillRecyclesOtherSizes(t *testing.T) {
	var pool BufferPool
	for range maxPooledBytes / MaxPrepareSize {
		pool.Release(make([]byte, MaxPrepareSize))
	}
	allocationCount := testing.AllocsPerRun(10, func() {
		pool.Release(pool.Acquire(1000))
	})
	if allocationCount != 0 || pool.freeBytes > maxPooledBytes {
		t.Errorf("%v allocations per buffer and %d free bytes, expected 0 and at most %d", allocationCount,
			pool.freeBytes, maxPooledBytes)
	}
}
