package eventloop

import "time"

const (
	// spinDuration covers a commit on a local disk.
	spinDuration = 2 * time.Millisecond
	// minSpinInterval must pass without a request before a loop spins, so a loaded loop never does. With Poisson
	// arrivals the spins then take at most 18% of a CPU, at 250 requests/s.
	minSpinInterval = 4 * time.Millisecond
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

// ExpectInput announces that a request has started, and that the loop will soon get input for it. A lightly loaded
// loop then polls for a moment, which saves the request a wake-up per message.
func (l *Loop) ExpectInput() {
	if l.poller.keepsProcessor && GetCoreCount() >= minSpinCoreCount {
		l.poller.spin.observeRequest(l.now)
	}
}
