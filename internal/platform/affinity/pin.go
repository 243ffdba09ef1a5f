package affinity

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// sweepInterval bounds the time for which a new thread keeps the single CPU that it has inherited.
const sweepInterval = 100 * time.Millisecond

// pins holds the state of the process.
var pins struct {
	sync.Mutex
	// processCPUs is the affinity at the first Reserve.
	processCPUs []int
	byCPU       map[int]*Pin
	// seenThreads are those that a sweep has passed.
	seenThreads map[int]bool
}

// Pin keeps one goroutine on one CPU. runtime.LockOSThread would do that too, but makes each new time
// slice of the goroutine wait for two other threads. So a Pin follows the goroutine between threads.
type Pin struct {
	cpu int
	// threadID is the thread that is bound to cpu, or 0. Writers hold pins.Mutex.
	threadID atomic.Int64
}

// Reserve returns a Pin for the first CPU of the process that has none, or nil if every CPU has one.
// All methods are valid on a nil Pin.
func Reserve() (*Pin, error) {
	pins.Lock()
	defer pins.Unlock()
	if pins.processCPUs == nil {
		cpus, err := ListCPUs()
		if err != nil {
			return nil, err
		}
		pins.processCPUs, pins.byCPU = cpus, map[int]*Pin{}
		go func() {
			for range time.Tick(sweepInterval) {
				pins.Lock()
				unpinNewThreads()
				pins.Unlock()
			}
		}()
	}
	for _, cpu := range pins.processCPUs {
		if pins.byCPU[cpu] == nil {
			pins.byCPU[cpu], pins.seenThreads = &Pin{cpu: cpu}, nil
			unpinNewThreads()
			return pins.byCPU[cpu], nil
		}
	}
	return nil, nil
}

// Apply moves the pin to the calling thread. The goroutine calls it often, because the runtime can
// give it another thread at any time. That costs about 100 ns if the thread is the same.
func (p *Pin) Apply() {
	if p == nil || int64(unix.Gettid()) == p.threadID.Load() {
		return
	}
	pins.Lock()
	defer pins.Unlock()
	p.unpinThread()
	threadID := unix.Gettid()
	if previous := findPin(threadID); previous != nil {
		previous.threadID.Store(0)
	}
	p.threadID.Store(int64(threadID))
	setAffinity(threadID, p.cpu)
}

// Release returns the CPU and the thread to the process.
func (p *Pin) Release() {
	if p != nil {
		pins.Lock()
		defer pins.Unlock()
		p.unpinThread()
		delete(pins.byCPU, p.cpu)
		pins.seenThreads = nil
		unpinNewThreads()
	}
}

func (p *Pin) unpinThread() {
	if threadID := p.threadID.Swap(0); threadID != 0 {
		setAffinity(int(threadID), listUnreservedCPUs()...)
	}
}

// listUnreservedCPUs returns the CPUs of the threads without a pin: all if none is unreserved.
func listUnreservedCPUs() []int {
	if len(pins.byCPU) == len(pins.processCPUs) {
		return pins.processCPUs
	}
	return slices.DeleteFunc(slices.Clone(pins.processCPUs), func(cpu int) bool { return pins.byCPU[cpu] != nil })
}

func findPin(threadID int) *Pin {
	for _, pin := range pins.byCPU {
		if pin.threadID.Load() == int64(threadID) {
			return pin
		}
	}
	return nil
}

// unpinNewThreads moves the threads that are not in seenThreads to the unreserved CPUs. That also
// undoes the affinity that a thread inherits from a pinned one.
func unpinNewThreads() {
	threadIDs := listThreads()
	seenThreads := make(map[int]bool, len(threadIDs))
	for _, threadID := range threadIDs {
		seenThreads[threadID] = true
		if !pins.seenThreads[threadID] && findPin(threadID) == nil {
			setAffinity(threadID, listUnreservedCPUs()...)
		}
	}
	pins.seenThreads = seenThreads
}
