package heap

import (
	"runtime"
	"runtime/debug"
	"time"
)

const (
	growthCheckInterval = 50 * time.Millisecond
	// fallbackGCPercent bounds the heap if CollectEarly is late.
	fallbackGCPercent = 400
)

// CollectEarly collects garbage whenever the heap has doubled, as the runtime would, but far below the runtime's goal.
// Near that goal every goroutine that allocates must assist the collector, even an event loop
// (journal/4050-tail-of-the-tour.md). It returns when stop is closed.
func CollectEarly(stop <-chan struct{}) {
	defer debug.SetGCPercent(debug.SetGCPercent(fallbackGCPercent))
	for ticks := time.Tick(growthCheckInterval); ; {
		select {
		case <-stop:
			return
		case <-ticks:
		}
		if current := takeSample(0); current.objectBytes > 2*current.liveBytes {
			runtime.GC()
		}
	}
}
