package eventloop

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// loopTimeSlice is below the kernel's default of about 3 ms. From Linux 6.12 on, a woken loop then preempts the
// threads of the collector, the handlers and the uploads, without a larger share of the CPU or any privilege
// (journal/4050-tail-of-the-tour.md).
const loopTimeSlice = 300 * time.Microsecond

// sliceOwners has the loop for which each thread has got loopTimeSlice.
var sliceOwners = struct {
	sync.Mutex
	byThreadID map[int]*timeSlice
}{byThreadID: map[int]*timeSlice{}}

// timeSlice follows a loop between threads.
type timeSlice struct{ threadID int }

// moveToThread gives loopTimeSlice to threadID, unless that is 0, and the default to the previous thread.
func (s *timeSlice) moveToThread(threadID int) {
	if threadID == s.threadID {
		return
	}
	sliceOwners.Lock()
	defer sliceOwners.Unlock()
	if sliceOwners.byThreadID[s.threadID] == s {
		delete(sliceOwners.byThreadID, s.threadID)
		setTimeSlice(s.threadID, 0)
	}
	if s.threadID = threadID; threadID != 0 {
		sliceOwners.byThreadID[threadID] = s
		setTimeSlice(threadID, loopTimeSlice)
	}
}

// setTimeSlice keeps the nice value, and leaves other policies alone. A duration of 0 selects the default.
func setTimeSlice(threadID int, duration time.Duration) {
	if attributes, err := unix.SchedGetAttr(threadID, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
		attributes.Runtime = uint64(duration)
		_ = unix.SchedSetAttr(threadID, attributes, 0) // A refusal costs only latency.
	}
}
