// Package failuredetector derives the Health of each peer from its messages, and estimates the latency that this
// replica would add as the primary. It has no I/O, clock or goroutine. No safety property depends on it.
//
// Each message echoes the last one that its sender has received from each peer. A peer answers while that echo
// advances, so one timeout detects a pause, a crash and the loss of either direction. The timeout follows the gaps
// between the peer's recent answers. Timeouts count local ticks, so a pause of this replica adds nothing to them.
// See journal/205-failure-detection.md.
package failuredetector

import (
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/clock"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// The echo timeout is 1.5 times the gapRank-th longest gap of the last gapSampleCount sample periods.
	gapSampleCount = 50
	gapRank        = 3
	// backoffTicks is how long a timeoutBackoff lasts.
	backoffTicks = 200
)

// Health is the state of a peer. The values ascend: a peer is live from OneWay on, and reachable from Suspected on.
type Health int

const (
	// Disconnected means that no message has arrived since MarkDisconnected.
	Disconnected Health = iota
	// Silent means that no message has arrived for Config.FailureTicks.
	Silent
	// Unknown means that no message has arrived yet, within Config.FailureTicks of the start.
	Unknown
	// OneWay means that the peer's messages arrive, and say that this replica is not live.
	OneWay
	// Suspected means that both sides are live, but the peer has exceeded its echo timeout.
	Suspected
	// Responsive means that a request to the peer can expect a reply.
	Responsive
)

// Config identifies a replica and bounds its timeouts.
type Config struct {
	Index int
	// Membership belongs to the caller, which may change it between calls.
	Membership *wire.Membership
	// The echo timeout lies between MinFailureTicks and FailureTicks.
	MinFailureTicks, FailureTicks int
}

// Detector belongs to the replica's thread.
type Detector struct {
	config  Config
	tick    int
	peers   [wire.MaxMemberCount]peer
	backoff timeoutBackoff
	latency latencyState
}

// timeoutBackoff raises all echo timeouts to timeoutTicks until endTick. It starts when a replaced primary answers
// again after a short pause, whose cause may affect its successors too.
type timeoutBackoff struct {
	timeoutTicks, endTick int
}

type peer struct {
	// lastMessage is zero until hasSentMessage.
	lastMessage                    receivedMessage
	hasSentMessage, isDisconnected bool
	// silentTickCount counts the ticks since the echo last advanced, and suspectedTickCount those of them in which
	// a majority did answer.
	silentTickCount, suspectedTickCount int
	// longestGapTicks belongs to the current sample period.
	longestGapTicks int
	gaps            sampleWindow
	roundTrip       latencyFloor
	// failedView is the view that the peer led when its present silence exceeded the echo timeout, or 0.
	failedView uint64
}

type receivedMessage struct {
	receiveTick int
	// sendTime is by the sender's clock. echoedTime is the send time of the last message that it had from this replica.
	sendTime, receiveTime, echoedTime time.Duration
	livePeerMask                      wire.MemberSet
}

// New returns a Detector that starts at the monotonic time now.
func New(config Config, now time.Duration) *Detector {
	d := &Detector{config: config, latency: newLatencyState(now)}
	for index := range d.peers {
		d.ResetPeer(index)
	}
	return d
}

// ResetPeer makes the peer at index Unknown, and discards its samples.
func (d *Detector) ResetPeer(index int) {
	d.peers[index] = peer{
		lastMessage: receivedMessage{receiveTick: d.tick},
		gaps:        newSampleWindow(gapSampleCount, gapRank), roundTrip: newLatencyFloor(),
	}
}

// GetHealth returns the state of the peer at index. The replica's own index is never live.
func (d *Detector) GetHealth(index int) Health {
	switch peer := &d.peers[index]; {
	case peer.isDisconnected:
		return Disconnected
	case d.tick-peer.lastMessage.receiveTick > d.config.FailureTicks:
		return Silent
	case !peer.hasSentMessage:
		return Unknown
	case peer.lastMessage.livePeerMask&(1<<d.config.Index) == 0:
		return OneWay
	case d.hasEchoTimedOut(peer):
		return Suspected
	default:
		return Responsive
	}
}

// IsLive reports whether the messages of the peer at index arrive.
func (d *Detector) IsLive(index int) bool { return d.GetHealth(index) >= OneWay }

// MarkDisconnected makes the peer at index Disconnected until its next message.
func (d *Detector) MarkDisconnected(index int) { d.peers[index].isDisconnected = true }

// DescribeState sets LivePeerMask, Echoes and LatencyEstimate. state.Monotonic is set already.
func (d *Detector) DescribeState(state *wire.ReplicaState) {
	state.LatencyEstimate = d.latency.estimate
	for index, peer := range d.iteratePeers {
		if d.IsLive(index) {
			state.LivePeerMask |= 1 << index
		}
		if last := &peer.lastMessage; peer.hasSentMessage {
			state.Echoes[index] = wire.Echo{SendTime: last.sendTime, HoldTime: state.Monotonic - last.receiveTime}
		}
	}
}

// ObserveMessage takes the latest state of the peer at index, which arrived at now while this replica was in view.
func (d *Detector) ObserveMessage(index int, state *wire.ReplicaState, now time.Duration, view uint64) {
	peer, echo := &d.peers[index], state.Echoes[d.config.Index]
	hasEchoAdvanced := echo.SendTime != peer.lastMessage.echoedTime && echo != (wire.Echo{})
	peer.hasSentMessage, peer.isDisconnected = true, false
	peer.lastMessage = receivedMessage{
		receiveTick: d.tick, receiveTime: now,
		sendTime: state.Monotonic, echoedTime: echo.SendTime, livePeerMask: state.LivePeerMask,
	}
	if !hasEchoAdvanced {
		return
	}
	if peer.silentTickCount <= d.config.FailureTicks { // A longer gap is an outage, not jitter.
		peer.longestGapTicks = max(peer.longestGapTicks, peer.silentTickCount)
		if peer.failedView != 0 && peer.failedView < view {
			d.backoff = timeoutBackoff{timeoutTicks: 2 * peer.silentTickCount, endTick: d.tick + backoffTicks}
		}
	}
	peer.silentTickCount, peer.suspectedTickCount, peer.failedView = 0, 0, 0
	peer.roundTrip.observe(now - echo.SendTime - echo.HoldTime)
}

// Tick is called every clock.TickInterval. suspectedTickCount grows only while a majority answers: otherwise this
// replica or the whole network is at fault, and no view change would help.
func (d *Detector) Tick(now time.Duration, view uint64) {
	d.tick++
	d.latency.observeTick(now)
	answeringCount := 1
	for index, peer := range d.iteratePeers {
		peer.silentTickCount++
		if d.isLiveVoter(index) && peer.silentTickCount <= (d.getEchoTimeoutTicks(peer)+1)/2 {
			answeringCount++
		}
		if d.tick%SamplePeriodTicks == 0 {
			peer.gaps.addSample(time.Duration(peer.longestGapTicks) * clock.TickInterval)
			peer.longestGapTicks = 0
		}
	}
	for index, peer := range d.iteratePeers {
		if answeringCount >= d.config.Membership.GetMajority() {
			peer.suspectedTickCount++
		}
		if index == d.config.Membership.GetPrimary(view) && d.hasEchoTimedOut(peer) {
			peer.failedView = view
		}
	}
}

// HasRecentEcho reports whether the peer at index has received a message that this replica sent less than an echo
// timeout before now. Unlike a count of ticks, it is false after a pause of this replica.
func (d *Detector) HasRecentEcho(index int, now time.Duration) bool {
	peer := &d.peers[index]
	return now-peer.lastMessage.echoedTime < time.Duration(d.getEchoTimeoutTicks(peer)-1)*clock.TickInterval
}

func (d *Detector) getEchoTimeoutTicks(peer *peer) int {
	gapTicks := int(peer.gaps.value / clock.TickInterval)
	timeoutTicks := max(gapTicks+gapTicks/2, d.config.MinFailureTicks)
	if d.tick < d.backoff.endTick {
		timeoutTicks = max(timeoutTicks, d.backoff.timeoutTicks)
	}
	return min(timeoutTicks, d.config.FailureTicks)
}

func (d *Detector) hasEchoTimedOut(peer *peer) bool {
	return peer.hasSentMessage && peer.suspectedTickCount > d.getEchoTimeoutTicks(peer)
}

func (d *Detector) iteratePeers(yield func(int, *peer) bool) {
	for index := range d.config.Membership.Members.IterateSlots {
		if index != d.config.Index && !yield(index, &d.peers[index]) {
			return
		}
	}
}

func (d *Detector) isLiveVoter(index int) bool {
	return d.config.Membership.Voters.Contains(index) && d.IsLive(index)
}
