package eventloop

import (
	"slices"
	"sync/atomic"
	"time"
)

// outputDelay is in nanoseconds.
var outputDelay = new(atomic.Int64)

// SetOutputDelaySource makes every loop of the process delay its connections' output by the current
// value of nanoseconds. It is for fault injection, and must be called before the first loop runs.
func SetOutputDelaySource(nanoseconds *atomic.Int64) { outputDelay = nanoseconds }

type delayedWrite struct {
	conn    *Conn
	data    []byte
	dueTime time.Duration
}

// isOutputDelayed stays true until earlier delayed output is written, which keeps the order.
func (l *Loop) isOutputDelayed() bool { return len(l.delayedWrites) > 0 || outputDelay.Load() != 0 }

func (l *Loop) delayWrite(conn *Conn, data []byte) {
	dueTime := ReadClock() + time.Duration(outputDelay.Load())
	l.delayedWrites = append(l.delayedWrites, delayedWrite{conn, slices.Clone(data), dueTime})
}

// releaseDelayedWrites writes the output that is due, and returns when the next is.
func (l *Loop) releaseDelayedWrites() time.Duration {
	for len(l.delayedWrites) > 0 {
		write := l.delayedWrites[0]
		if write.dueTime > l.now {
			return write.dueTime
		}
		write.conn.writeCopy(write.data)
		l.delayedWrites[0], l.delayedWrites = delayedWrite{}, l.delayedWrites[1:]
	}
	return NoDeadline
}
