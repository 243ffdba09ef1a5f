package workerpool

import (
	"fmt"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

func TestConcurrentGroupsRunEachJobOnceWithExclusiveWorkers(t *testing.T) {
	for _, pool := range []*Pool{nil, New(2), New(8), New(MaxWorkerCount)} {
		var callers sync.WaitGroup
		for range maxGroupCount + 2 {
			callers.Go(func() {
				var group Group
				isBusy := make([]atomic.Bool, pool.GetWorkerCount())
				for jobCount := range 100 {
					runCounts := make([]int, jobCount)
					group.Run(pool, jobCount, func(worker, index int) {
						if isBusy[worker].Swap(true) {
							t.Errorf("worker %d runs two jobs at once", worker)
						}
						runCounts[index]++
						runtime.Gosched()
						isBusy[worker].Store(false)
					})
					for index, count := range runCounts {
						if count != 1 {
							t.Errorf("job %d of %d has run %d times, expected once", index, jobCount, count)
						}
					}
				}
			})
		}
		callers.Wait()
	}
}

func TestBlockedJobDelaysNoOtherJob(t *testing.T) {
	const jobCount = 50
	var otherJobs sync.WaitGroup
	otherJobs.Add(jobCount - 1)
	new(Group).Run(New(2), jobCount, func(_, index int) {
		if index == 0 {
			otherJobs.Wait()
		} else {
			otherJobs.Done()
		}
	})
}

func TestCallerFinishesWhileAllWorkersAreBlocked(t *testing.T) {
	pool, release := New(3), make(chan struct{})
	var blockedJobs, blockedCaller sync.WaitGroup
	blockedJobs.Add(3)
	blockedCaller.Go(func() {
		new(Group).Run(pool, 3, func(int, int) {
			blockedJobs.Done()
			<-release
		})
	})
	blockedJobs.Wait()
	new(Group).Run(pool, 10, func(worker, _ int) {
		if worker != 0 {
			t.Errorf("worker %d has run a job, expected only the caller", worker)
		}
	})
	close(release)
	blockedCaller.Wait()
	for pool.runningWorkers.Load() != 0 { // An idle pool has no goroutines.
		runtime.Gosched()
	}
}

func TestPanicOfAJobReachesTheCaller(t *testing.T) {
	defer func() {
		if message := fmt.Sprint(recover()); !strings.Contains(message, "job 7 fails") {
			t.Fatalf("the panic is %q, expected that of job 7", message)
		}
	}()
	new(Group).Run(New(4), 16, func(_, index int) {
		if index == 7 {
			panic("job 7 fails")
		}
	})
}
