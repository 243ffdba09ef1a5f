package workerpool

import (
	"fmt"
	"runtime/debug"
	"sync/atomic"

	"golang.org/x/sys/cpu"
)

// Job is called once for each index. No two calls of one Group.Run have the same worker at the same time, so worker
// can select scratch memory.
type Job func(worker, index int)

// Group is the state of one caller. The zero value is ready to use, and must not be copied afterwards.
type Group struct {
	_ cpu.CacheLinePad
	// nextJob has the job count in its high half, and the next index in its low half.
	nextJob atomic.Uint64
	job     Job
	_       cpu.CacheLinePad
	// pendingCount counts the unfinished jobs, and the caller until it sleeps.
	pendingCount atomic.Int64
	finished     chan struct{}
	failure      atomic.Pointer[error]
	_            cpu.CacheLinePad
}

// Run returns once job has run for each index below jobCount. If a job has panicked, Run then panics too.
func (g *Group) Run(pool *Pool, jobCount int, job Job) {
	if pool.GetWorkerCount() == 1 || jobCount <= 1 {
		for index := range jobCount {
			job(0, index)
		}
		return
	}
	if g.finished == nil {
		g.finished = make(chan struct{}, 1)
	}
	g.job = job
	g.pendingCount.Store(int64(jobCount) + 1)
	g.nextJob.Store(uint64(jobCount) << 32)
	element := pool.addGroup(g)
	if element != nil {
		pool.startWorkers(jobCount)
	}
	g.runJobs(0)
	if element != nil {
		element.Store(nil)
	}
	pollUntil(func() bool { return g.pendingCount.Load() == 1 })
	if g.pendingCount.Add(-1) != 0 {
		<-g.finished
	}
	if failure := g.failure.Swap(nil); failure != nil {
		panic(*failure)
	}
}

// runJobs reports whether it has found one.
func (g *Group) runJobs(worker int) bool {
	isExhausted := func(nextJob uint64) bool { return uint32(nextJob) >= uint32(nextJob>>32) }
	count := int64(0)
	for ; !isExhausted(g.nextJob.Load()); count++ {
		claimed := g.nextJob.Add(1) - 1
		if isExhausted(claimed) {
			break
		}
		g.runJob(worker, int(uint32(claimed)))
	}
	if count != 0 && g.pendingCount.Add(-count) == 0 {
		g.finished <- struct{}{}
	}
	return count != 0
}

func (g *Group) runJob(worker, index int) {
	defer func() {
		if cause := recover(); cause != nil {
			g.failure.Store(new(fmt.Errorf("%v\n\n%s", cause, debug.Stack())))
		}
	}()
	g.job(worker, index)
}
