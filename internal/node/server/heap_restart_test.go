package server

import (
	"runtime"
	"testing"
)

// The runtime zeroes a large allocation that reuses pages, which makes all of it resident.
func TestRestartWithinTheProcessAllocatesNoSecondBallast(t *testing.T) {
	var before, after runtime.MemStats
	configureHeap(false)
	runtime.ReadMemStats(&before)
	configureHeap(false)
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes >= gatewayHeadroom {
		t.Fatalf("the second configureHeap allocates %d bytes, expected fewer than %d", allocatedBytes, gatewayHeadroom)
	}
}
