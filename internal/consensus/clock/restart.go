package clock

import (
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// maxRebootError is the resolution of the hardware clock that keeps the wall time through a reboot.
const maxRebootError = int64(time.Second)

// measureRestartDrift returns how much further than the local clock that of a restarted peer has advanced since
// peer.rate. monotonicDrift is that value if its monotonic clock has continued. shouldDefer says that other peers may
// have better clocks to check unconfirmedInterval, and that waiting for them does not delay service.
func (c *Clock) measureRestartDrift(
	peer *peerClocks, state *wire.ReplicaState, now time.Duration, monotonicDrift int64,
) (drift int64, shouldDefer bool) {
	sample := &peer.rate
	// A right clock has measured at least the age of the new process, and lacks at most the local clock's jumps.
	maxJump := c.unconfirmedInterval + sample.correctedJump + max(sample.lead, 0)
	minDrift := clamp(int64(state.ProcessAge-(now-sample.receiveTime))+peer.roundTrip, -maxJump, 0)
	isSameBoot := state.BootID != 0 && state.BootID == sample.bootID
	// Clones of a virtual machine share a boot ID but not an uptime.
	if isSameBoot && monotonicDrift <= 0 && monotonicDrift >= minDrift-maxRebootError {
		return monotonicDrift, false
	}
	wallDrift := peer.wallOffset + peer.roundTrip - sample.wallOffset
	drift = max(min(monotonicDrift, -monotonicDrift), wallDrift, minDrift)
	if wallDrift < minDrift-maxRebootError {
		drift = 0 // That wall clock has stepped back, so only the local clock has measured the interval.
	}
	hasOtherMajority := 1+len(c.appendRateSamples(c.sampleBuffer[:0])) >= c.config.Membership.GetMajority()
	canAwaitOthers := state.Status == wire.StatusRecovering && (drift < -maxRateLead || wallDrift < minDrift)
	return drift, c.unconfirmedInterval > 0 && (hasOtherMajority || canAwaitOthers)
}
