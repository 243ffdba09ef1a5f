package vsr

import (
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Each message echoes the last one that its sender has received from each peer. A peer answers while that echo
// advances, so one timeout detects a pause, a crash and the loss of either direction. The timeout follows the gaps
// between the peer's recent answers. It affects only votes and the choice of a source: a peer stays live for
// Limits.FailureTicks. See journal/205-failure-detection.md.

const (
	// The timeout exceeds the gapRank-th longest gap of the last gapSampleCount sample periods by half.
	gapSampleCount = 50
	gapRank        = 3
	// backoffTicks is how long a timeoutBackoff lasts.
	backoffTicks = 200
)

// timeoutBackoff raises all timeouts after a primary was replaced for a short pause, whose cause may affect
// its successors too.
type timeoutBackoff struct {
	timeoutTicks, endTick int
}

// peerSilence counts local ticks, so a pause of this replica adds nothing.
type peerSilence struct {
	// tickCount is the time since the last answer, and suspectedTickCount the part of it in which a majority did
	// answer.
	tickCount, suspectedTickCount int
	// longestGapTicks belongs to the current sample period.
	longestGapTicks int
	gaps            sampleWindow
	// failedView is the view that the peer has led when its present silence exceeded the timeout, or 0.
	failedView uint64
	// receiveTime is when peer.state arrived.
	receiveTime time.Duration
}

func (r *Replica) describeEchoes(state *wire.ReplicaState) {
	for index, peer := range r.iteratePeers {
		if peer.state.Incarnation != 0 {
			state.Echoes[index] = wire.Echo{
				SendTime: peer.state.Monotonic, HoldTime: state.Monotonic - peer.silence.receiveTime,
			}
		}
	}
}

// observeEcho precedes the replacement of peer.state by state, which arrived at now.
func (r *Replica) observeEcho(peer *peer, state *wire.ReplicaState, now time.Duration) {
	silence, echo := &peer.silence, state.Echoes[r.Index]
	silence.receiveTime = now
	if echo.SendTime == peer.state.Echoes[r.Index].SendTime || echo == (wire.Echo{}) {
		return
	}
	if silence.tickCount <= r.Limits.FailureTicks { // An outage says nothing of the jitter.
		silence.longestGapTicks = max(silence.longestGapTicks, silence.tickCount)
		if silence.failedView != 0 && silence.failedView < max(r.view, state.View) {
			r.backoff = timeoutBackoff{timeoutTicks: 2 * silence.tickCount, endTick: r.tick + backoffTicks}
		}
	}
	silence.tickCount, silence.suspectedTickCount, silence.failedView = 0, 0, 0
	peer.roundTrip.observe(now - echo.SendTime - echo.HoldTime)
}

// getTimeoutTicks returns the silence after which a peer counts as unresponsive.
func (r *Replica) getTimeoutTicks(peer *peer) int {
	gapTicks := int(peer.silence.gaps.value / TickInterval)
	timeoutTicks := max(gapTicks+gapTicks/2, r.Limits.MinFailureTicks)
	if r.tick < r.backoff.endTick {
		timeoutTicks = max(timeoutTicks, r.backoff.timeoutTicks)
	}
	return min(timeoutTicks, r.Limits.FailureTicks)
}

// countSilence runs at each tick. A silence that a majority shares is a fault of this replica or of the whole
// network, which no view change ends.
func (r *Replica) countSilence() {
	answeringCount := 1
	for _, peer := range r.iteratePeers {
		silence := &peer.silence
		silence.tickCount++
		if r.isAnswering(peer) {
			answeringCount++
		}
		if r.tick%samplePeriodTicks == 0 {
			silence.gaps.addSample(time.Duration(silence.longestGapTicks) * TickInterval)
			silence.longestGapTicks = 0
		}
	}
	for index, peer := range r.iteratePeers {
		if answeringCount >= r.getMajority() {
			peer.silence.suspectedTickCount++
		}
		if index == r.GetPrimaryIndex() && r.isUnresponsive(peer) {
			peer.silence.failedView = r.view
		}
	}
}

// isAnswering reports whether no more than half of the peer's timeout has passed.
func (r *Replica) isAnswering(peer *peer) bool {
	return r.isLive(peer) && peer.silence.tickCount <= (r.getTimeoutTicks(peer)+1)/2
}

// isUnresponsive reports whether a peer has exceeded its timeout while others answered.
func (r *Replica) isUnresponsive(peer *peer) bool {
	return peer.state.Incarnation != 0 && peer.silence.suspectedTickCount > r.getTimeoutTicks(peer)
}

// IsPeerResponsive reports whether a request to the peer at index can expect an answer.
func (r *Replica) IsPeerResponsive(index int) bool {
	return r.isLive(&r.peers[index]) && !r.isUnresponsive(&r.peers[index])
}

// iterateResponsivePeers visits the reachable peers that are not unresponsive.
func (r *Replica) iterateResponsivePeers(yield func(int, *peer) bool) {
	for index, peer := range r.iterateReachablePeers {
		if !r.isUnresponsive(peer) && !yield(index, peer) {
			return
		}
	}
}

// IsViewCurrent reports whether a majority has heard this replica so recently that it cannot have timed out.
// Unlike a count of ticks, it is false after a pause. It predicts a commit and guarantees nothing.
func (r *Replica) IsViewCurrent() bool {
	now, _ := r.host.GetTime()
	currentCount := 1
	for _, peer := range r.iterateLivePeers {
		maxAge := time.Duration(r.getTimeoutTicks(peer)-1) * TickInterval
		if peer.state.View == r.view && now-peer.state.Echoes[r.Index].SendTime < maxAge {
			currentCount++
		}
	}
	return currentCount >= r.getMajority()
}
