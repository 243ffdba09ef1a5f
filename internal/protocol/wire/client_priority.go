package wire

import "time"

// Priority says how a request is treated in an overload (journal/10080-overload-control.md).
type Priority uint8

// The priorities. A receiver treats any other value as PriorityBulk.
const (
	// PriorityBulk waits until its timeout, and is not limited by a client's congestion window.
	PriorityBulk Priority = iota
	// PriorityNormal and PriorityLow are shed after GetMaxWait.
	PriorityNormal
	PriorityLow
	// PriorityUrgent passes other requests and waits until its timeout. A gateway does not take it on trust, but
	// examines the events.
	PriorityUrgent
)

const (
	// CongestedQueueDelay is the ClientReply.QueueDelay from which a client reduces its congestion window.
	CongestedQueueDelay = 25 * time.Millisecond
	// MaxOverloadRetryAfter bounds the Refusal.RetryAfter of an overload.
	MaxOverloadRetryAfter = 250 * time.Millisecond
)

// IsSheddable reports whether an overload refuses a request before its timeout.
func (p Priority) IsSheddable() bool { return p == PriorityNormal || p == PriorityLow }

// GetMaxWait returns for how long a sheddable request with timeout waits in one queue during an overload. For
// PriorityNormal that is a quarter of a timeout up to 1 s, 250 ms up to 3 s, and a quarter of the excess more beyond.
// So three attempts of an interactive caller end within a second, and a batch job gets backpressure instead of errors.
func (p Priority) GetMaxWait(timeout time.Duration) time.Duration {
	maxWait := max(min(timeout, time.Second), timeout-2*time.Second) / 4
	if p == PriorityLow {
		return maxWait / 2
	}
	return maxWait
}

// GetSheddingDelay returns the initial part of an overload that does not count as waiting for a request with timeout.
// So a burst, or the backlog of a stall, is served whole if it drains quickly.
func GetSheddingDelay(timeout time.Duration) time.Duration {
	return min(max(timeout/2, 250*time.Millisecond), time.Second)
}

// GetPriority returns the priority of a request frame.
func (f ClientFrame) GetPriority() Priority { return Priority(f.getCode()) }
