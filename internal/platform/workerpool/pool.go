// Package workerpool runs the jobs of a short computation on its caller and on other threads. The caller never waits
// for a worker that has no job, and an idle pool has no goroutines. See journal/10000-parallel-execution.md.
package workerpool

import (
	"math/bits"
	"runtime"
	"sync/atomic"
	"time"
	_ "unsafe" // for go:linkname

	"golang.org/x/sys/unix"
)

const (
	// MaxWorkerCount bounds the size of a pool.
	MaxWorkerCount = 32
	// maxDefaultWorkerCount is the size above which the serial stages leave no gain.
	maxDefaultWorkerCount = 8
	// reservedCPUCount CPUs remain for the network and the log.
	reservedCPUCount = 2
	// maxGroupCount bounds the concurrent calls of Group.Run that get workers.
	maxGroupCount = 8
	// jobsPerStartedWorker jobs repay the start of a worker.
	jobsPerStartedWorker = 3

	// A start takes about minPollDuration, so a worker polls for the next job. It may poll pollFactor times as long as
	// it has worked, which ends the workers that a series of computations does not need.
	minPollDuration, maxPollDuration = 50 * time.Microsecond, 500 * time.Microsecond
	pollFactor                       = 4
)

// Pool is safe for concurrent use. A nil Pool runs all jobs on the caller.
type Pool struct {
	workerCount int
	// runningWorkers has the bit of each worker that has a goroutine. Worker 0 is the caller of Group.Run.
	runningWorkers atomic.Uint32
	groups         [maxGroupCount]atomic.Pointer[Group]
}

// New returns a pool with 1 to MaxWorkerCount workers, including the caller of Group.Run.
func New(workerCount int) *Pool { return &Pool{workerCount: min(max(workerCount, 1), MaxWorkerCount)} }

// The initial GOMAXPROCS follows the affinity and the CPU quota of the process.
var defaultPool = New(min(runtime.GOMAXPROCS(0)-reservedCPUCount, maxDefaultWorkerCount))

// GetDefault returns the pool that all users in the process share.
func GetDefault() *Pool { return defaultPool }

// GetWorkerCount returns the bound of the worker indexes.
func (p *Pool) GetWorkerCount() int {
	if p == nil {
		return 1
	}
	return p.workerCount
}

// addGroup returns the element of groups that has g, or nil if all are in use.
func (p *Pool) addGroup(g *Group) *atomic.Pointer[Group] {
	for index := range p.groups {
		if p.groups[index].CompareAndSwap(nil, g) {
			return &p.groups[index]
		}
	}
	return nil
}

// startWorkers makes the workers below workerCount run.
func (p *Pool) startWorkers(workerCount int) {
	required := uint32(uint64(1)<<min(workerCount, p.workerCount) - 2)
	if required&^p.runningWorkers.Load() == 0 {
		return
	}
	for missing := required &^ p.runningWorkers.Or(required); missing != 0; missing &= missing - 1 {
		go p.runWorker(bits.TrailingZeros32(missing))
	}
}

// runWorker may miss a group that starts while it ends, whose jobs the others then take.
func (p *Pool) runWorker(worker int) {
	defer p.runningWorkers.And(^(uint32(1) << worker))
	for timeout := minPollDuration; ; {
		var group *Group
		start := time.Now()
		if !pollUntil(timeout, func() bool { group = p.findGroup(); return group != nil }) {
			return
		}
		pollDuration := time.Since(start)
		group.runJobs(worker)
		workDuration := time.Since(start) - pollDuration
		timeout = min(max(timeout-pollDuration+pollFactor*workDuration, minPollDuration), maxPollDuration)
	}
}

// findGroup returns one that has an unclaimed job, or nil.
func (p *Pool) findGroup() *Group {
	for index := range p.groups {
		if g := p.groups[index].Load(); g != nil && g.countUnclaimedJobs() > 0 {
			return g
		}
	}
	return nil
}

// pollUntil reports whether condition has held within timeout. It offers its CPU to other threads meanwhile.
func pollUntil(timeout time.Duration, condition func() bool) bool {
	const pollsPerYield = 8
	for start := time.Now(); time.Since(start) < timeout; {
		for range pollsPerYield {
			if condition() {
				return true
			}
			pauseCPU()
		}
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // It cannot fail.
	}
	return false
}

// pauseCPU leaves the core to its other hardware thread for about a microsecond. The runtime keeps this symbol for
// external callers (go.dev/issue/67401).
//
//go:linkname pauseCPU sync.runtime_doSpin
func pauseCPU()
