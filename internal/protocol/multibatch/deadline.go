package multibatch

import "time"

// MaxWriteAge bounds the logged time from a gateway's packing of a write to its execution. The expiry of
// idempotency keys depends on it, so the value is part of the rules.
const MaxWriteAge = 30 * time.Second

// Deadline is the logged time, in Unix seconds, from which the writes of a pack are not executed. Zero means none.
type Deadline uint32

// ExpiredDeadline has passed at every logged time.
const ExpiredDeadline Deadline = 1

// ComputeDeadline returns the deadline of a write that was accepted at loggedTime, in Unix nanoseconds.
func ComputeDeadline(loggedTime int64) Deadline {
	return Deadline((loggedTime + int64(MaxWriteAge)) / int64(time.Second))
}

// HasPassed reports whether a prepare with timestamp, in Unix nanoseconds, is at or after the deadline.
func (d Deadline) HasPassed(timestamp int64) bool {
	return d != 0 && timestamp >= int64(d)*int64(time.Second)
}
