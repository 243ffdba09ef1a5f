package heap

import (
	"runtime"
	"sync"
	"testing"
	"time"
)

func TestDoubledHeapIsCollectedBelowTheGoal(t *testing.T) {
	defer runtime.KeepAlive(make([]byte, 32<<20))
	garbage = nil
	runtime.GC()
	liveBytes, stop := takeSample(0).liveBytes, make(chan struct{})
	var collector sync.WaitGroup
	defer collector.Wait()
	defer close(stop)
	collector.Go(func() { CollectEarly(stop) })
	waitUntil := func(description string, condition func(sample) bool) {
		for deadline := time.Now().Add(time.Minute); !condition(takeSample(0)); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("the heap is %+v, expected %s", takeSample(0), description)
			}
		}
	}
	waitUntil("a raised goal", func(current sample) bool { return current.goalBytes > 4*liveBytes })
	garbage = make([]byte, liveBytes*5/4)
	garbage = nil
	waitUntil("a collection", func(current sample) bool { return current.objectBytes < current.liveBytes*3/2 })
}
