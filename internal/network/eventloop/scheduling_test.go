package eventloop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// runtime.Gosched puts the caller on the global run queue, like a goroutine that is preempted or gets network input.
func TestIdleLoopsDoNotStarveOtherGoroutines(t *testing.T) {
	const loopCount, yieldCount, maxIterationsPerYield = 4, 20, 3
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var iterationCount atomic.Int64
	var running sync.WaitGroup
	defer running.Wait()
	start := make(chan struct{})
	for range loopCount {
		loop, err := NewLoop(LoopOptions{})
		require.NoError(t, err)
		loop.SetIterationHook(func(time.Duration) time.Duration {
			iterationCount.Add(1)
			return NoDeadline
		})
		defer loop.Stop()
		running.Go(func() {
			<-start
			if err := loop.Run(); err != nil {
				t.Error(err)
			}
		})
	}
	// Computation makes the runtime's system monitor back off to its longest period, which exceeds maxWait.
	for endTime := ReadClock() + 200*time.Millisecond; ReadClock() < endTime; {
		runtime.Gosched()
	}
	close(start)
	for range yieldCount {
		runtime.Gosched()
	}
	if count, limit := iterationCount.Load(), int64(loopCount*yieldCount*maxIterationsPerYield); count > limit {
		t.Fatalf("idle loops ran %d iterations while a goroutine was runnable, expected at most %d", count, limit)
	}
}
