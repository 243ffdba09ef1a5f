package eventloop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	_ "unsafe" // for go:linkname
)

// After ClaimProcessors a loop keeps its Go processor (P) and its thread, also while it waits. Each
// hand-over between threads would cost wake-ups, and leave two busy threads on one CPU until the
// kernel balances them. See journal/004-thread-placement.md.

const (
	// spareProcessorCount processors remain for other goroutines.
	spareProcessorCount = 4
	// yieldInterval is well below the 10 ms after which the runtime preempts a goroutine.
	yieldInterval = 2 * time.Millisecond
)

var initialProcessorCount = runtime.GOMAXPROCS(0)

// GetCoreCount returns the number of CPUs that the process may use. Unlike runtime.GOMAXPROCS, it
// does not grow with the number of loops.
func GetCoreCount() int { return initialProcessorCount }

var hasClaimedProcessors atomic.Bool

// ClaimProcessors gives each loop that starts later a Go processor of its own, and raises GOMAXPROCS accordingly.
// Only the owner of the process may call it. Other loops release their processor while they wait.
func ClaimProcessors() { hasClaimedProcessors.Store(true) }

var runningLoops struct {
	sync.Mutex
	count int
	// omittedSpareCount is subtracted from spareProcessorCount.
	omittedSpareCount int
}

// LimitSpareProcessors leaves other goroutines at most one processor per CPU. It precedes the first loop. The kernel
// shares a CPU equally between threads, so busy goroutines and the collector would otherwise take up to 80% of it.
func LimitSpareProcessors() {
	runningLoops.Lock()
	defer runningLoops.Unlock()
	runningLoops.omittedSpareCount = max(spareProcessorCount-GetCoreCount(), 0)
}

// reserveProcessor raises GOMAXPROCS, if necessary, for one more loop. A processor whose loop waits
// uses no CPU time.
func reserveProcessor() (release func()) {
	runningLoops.Lock()
	defer runningLoops.Unlock()
	runningLoops.count++
	spareCount := spareProcessorCount - runningLoops.omittedSpareCount
	// Setting even an unchanged value keeps the runtime from lowering it when the CPU limit falls.
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), runningLoops.count+spareCount))
	return func() {
		runningLoops.Lock()
		defer runningLoops.Unlock()
		runningLoops.count--
	}
}

// ReserveProcessors adds processors for count goroutines that compute for long, so that they leave the spare ones to
// others. It does nothing without ClaimProcessors.
func ReserveProcessors(count int) (release func()) {
	var releases []func()
	for len(releases) < count && hasClaimedProcessors.Load() {
		releases = append(releases, reserveProcessor())
	}
	return func() {
		for _, release := range releases {
			release()
		}
	}
}

// yieldLocally starts a new time slice on the same thread. runtime.Gosched and preemption instead
// put the goroutine on the global queue and wake another thread, which may take it. The runtime
// keeps this symbol for external callers (go.dev/issue/67401).
//
//go:linkname yieldLocally runtime.goyield
func yieldLocally()

// avoidPreemption is called once per iteration. A loop that shares its processor stays preemptible, because only every
// 61st yieldLocally runs a goroutine of the global queue.
func (l *Loop) avoidPreemption() {
	if l.poller.keepsProcessor && l.now-l.yieldTime >= yieldInterval {
		l.yieldTime = l.now
		yieldLocally()
	}
}
