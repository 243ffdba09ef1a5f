package eventloop

import "time"

const (
	// spinDuration covers a commit on a local disk.
	spinDuration = 2 * time.Millisecond
	// minSpinInterval must pass without a request before a loop spins, so a loaded loop never does. With Poisson
	// arrivals the spins then take at most 18% of a CPU, at 250 requests/s.
	minSpinInterval = 4 * time.Millisecond
	// maxWorkSpinDuration covers the interval between the prepares of a loaded cluster.
	maxWorkSpinDuration = 500 * time.Microsecond
	// minSpinCoreCount leaves CPUs to the threads that write and execute the request.
	minSpinCoreCount = 4
)

// spinPolicy selects the times at which a loop polls instead of sleeping (journal/403-lone-request.md).
type spinPolicy struct {
	endTime, lastRequestTime time.Duration
}

func (s *spinPolicy) observeRequest(now time.Duration) {
	if now-s.lastRequestTime >= minSpinInterval {
		s.endTime = max(s.endTime, now+spinDuration)
	}
	s.lastRequestTime = now
}

func (s *spinPolicy) observeWork(startTime, now time.Duration) {
	s.endTime = max(s.endTime, now+min(now-startTime, maxWorkSpinDuration))
}

// ExpectInput announces that a request has started, and that the loop will soon get input for it. A lightly loaded
// loop then polls for a moment, which saves the request a wake-up per message.
func (l *Loop) ExpectInput() {
	if l.canSpin() {
		l.poller.spin.observeRequest(l.now)
	}
}

// ExpectWork follows a computation in the current iteration. The loop then polls for at most as long as that has taken,
// so that a busy loop keeps its CPU and the content of that CPU's caches.
func (l *Loop) ExpectWork() {
	if l.canSpin() {
		l.poller.spin.observeWork(l.now, ReadClock())
	}
}

func (l *Loop) canSpin() bool { return l.poller.keepsProcessor && GetCoreCount() >= minSpinCoreCount }
