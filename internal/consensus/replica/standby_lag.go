package replica

import (
	"time"

	"github.com/palomar-seats/packlog/internal/platform/fifo"
)

// maxCommitSampleCount bounds standbyLag.samples. Beyond it, the lag is overestimated.
const maxCommitSampleCount = 4096

// commitSample says that the primary had committed no more than op at time, by the monotonic clock of this replica.
type commitSample struct {
	op   uint64
	time time.Duration
}

// standbyLag needs no synchronized clocks, and keeps growing without a primary.
type standbyLag struct {
	// samples holds those that this replica has yet to sync and execute.
	samples fifo.Queue[commitSample]
	// currentTime is the time of the last one that it has, or that of its start.
	currentTime time.Duration
}

// updateStandbyLag runs at each tick, also on a voter, which may become a standby.
func (r *Replica) updateStandbyLag() {
	lag := &r.standbyLag
	if r.protocol.IsServing() {
		lag.currentTime = r.getMonotonicTime()
	}
	if op, isRecent := r.protocol.GetPrimaryCommit(MaxReadLag); isRecent &&
		lag.samples.GetLength() < maxCommitSampleCount {
		primary, _ := r.protocol.GetPeerState(r.protocol.GetPrimaryIndex())
		echo := primary.Echoes[r.index]
		// An echo of the process before a reboot can have any time.
		lag.samples.Push(commitSample{op, min(echo.SendTime+echo.HoldTime, r.getMonotonicTime())})
	}
	currentOp := min(r.protocol.GetDurableOp(), r.execution.applied.Op)
	for lag.samples.GetLength() > 0 && lag.samples.GetItems()[0].op <= currentOp {
		lag.currentTime = max(lag.currentTime, lag.samples.Pop().time)
	}
}
