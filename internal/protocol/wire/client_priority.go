package wire

import "time"

// Priority says how a request is treated in an overload (journal/10080-overload-control.md).
type Priority uint8

// The priorities. A receiver treats any other value as PriorityBulk.
const (
	// PriorityBulk waits until its timeout, and is not limited by a client's congestion window.
	PriorityBulk Priority = iota
	// PriorityNormal is shed after a quarter of its timeout, and PriorityLow after an eighth.
	PriorityNormal
	PriorityLow
	// PriorityUrgent passes other requests and waits until its timeout. A gateway does not take it on trust, but
	// examines the events.
	PriorityUrgent
)

const (
	// SheddingDelay is the initial part of an overload that does not count as waiting, so that a burst is served whole.
	SheddingDelay = 250 * time.Millisecond
	// MaxOverloadRetryAfter bounds the Refusal.RetryAfter of an overload.
	MaxOverloadRetryAfter = 250 * time.Millisecond
)

// IsSheddable reports whether an overload refuses a request before its timeout.
func (p Priority) IsSheddable() bool { return p == PriorityNormal || p == PriorityLow }

// GetMaxWait returns for how long a request with timeout waits in one queue during an overload.
func (p Priority) GetMaxWait(timeout time.Duration) time.Duration {
	switch p {
	case PriorityNormal:
		return timeout / 4
	case PriorityLow:
		return timeout / 8
	default:
		return timeout
	}
}

// GetPriority returns the priority of a request frame.
func (f ClientFrame) GetPriority() Priority { return Priority(f.getCode()) }
