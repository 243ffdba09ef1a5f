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
		pool.startWorkers(2 + jobCount/jobsPerStartedWorker)
	}
	g.runJobs(0)
	if element != nil {
		element.Store(nil)
	}
	pollUntil(4*minPollDuration, func() bool { return g.pendingCount.Load() == 1 })
	if g.pendingCount.Add(-1) != 0 {
		<-g.finished
	}
	if failure := g.failure.Swap(nil); failure != nil {
		panic(*failure)
	}
}

// countJobsFrom takes a value of nextJob. The result may be negative.
func countJobsFrom(nextJob uint64) int { return int(nextJob>>32) - int(uint32(nextJob)) }

func (g *Group) countUnclaimedJobs() int { return countJobsFrom(g.nextJob.Load()) }

func (g *Group) runJobs(worker int) {
	count := int64(0)
	for ; g.countUnclaimedJobs() > 0; count++ {
		claimed := g.nextJob.Add(1) - 1
		if countJobsFrom(claimed) <= 0 {
			break
		}
		g.runJob(worker, int(uint32(claimed)))
	}
	if count != 0 && g.pendingCount.Add(-count) == 0 {
		g.finished <- struct{}{}
	}
}

func (g *Group) runJob(worker, index int) {
	defer func() {
		if cause := recover(); cause != nil {
			g.failure.Store(new(fmt.Errorf("%v\n\n%s", cause, debug.Stack())))
		}
	}()
	g.job(worker, index)
}
