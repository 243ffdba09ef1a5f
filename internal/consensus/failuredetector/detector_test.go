package failuredetector

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/clock"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const minFailureTicks, failureTicks = 5, 28

// testReplica is replica 0 of three. The primary of its first view is replica 1.
type testReplica struct {
	*Detector
	t              *testing.T
	now, roundTrip time.Duration
	view           uint64
}

func newTestReplica(t *testing.T) *testReplica {
	config := Config{
		Membership: new(wire.NewMembership(3)), MinFailureTicks: minFailureTicks, FailureTicks: failureTicks,
	}
	return &testReplica{Detector: New(config, time.Hour), t: t, now: time.Hour, view: 1}
}

func (r *testReplica) receiveMessage(index int, echoedTime time.Duration, livePeerMask wire.MemberSet) {
	state := wire.ReplicaState{LivePeerMask: livePeerMask}
	state.Echoes[0].SendTime = echoedTime
	r.ObserveMessage(index, &state, r.now, r.view)
}

// runTicks lets the peers at answeringIndexes answer after each tick.
func (r *testReplica) runTicks(tickCount int, answeringIndexes ...int) {
	for range tickCount {
		r.now += clock.TickInterval
		r.Tick(r.now, r.view)
		if r.tick%SamplePeriodTicks == 0 {
			r.UpdateLatencyEstimate()
		}
		for _, index := range answeringIndexes {
			r.receiveMessage(index, r.now-r.roundTrip, 1)
		}
	}
}

func (r *testReplica) expectHealth(index int, expected Health) {
	r.t.Helper()
	if actual := r.GetHealth(index); actual != expected {
		r.t.Fatalf("peer %d has health %d at tick %d, expected %d", index, actual, r.tick, expected)
	}
}

// expectEchoTimeout lets only the other peer answer until the one at index is Suspected.
func (r *testReplica) expectEchoTimeout(index, expectedTicks int) {
	r.t.Helper()
	r.runTicks(expectedTicks, 3-index)
	r.expectHealth(index, Responsive)
	r.runTicks(1, 3-index)
	r.expectHealth(index, Suspected)
}

func TestHealthFollowsTheMessagesOfAPeer(t *testing.T) {
	r := newTestReplica(t)
	r.runTicks(failureTicks, 2)
	r.expectHealth(1, Unknown)
	r.runTicks(1, 2)
	r.expectHealth(1, Silent)
	r.receiveMessage(1, 0, 0)
	r.expectHealth(1, OneWay)
	r.runTicks(1, 1, 2)
	r.MarkDisconnected(1)
	r.expectHealth(1, Disconnected)
	r.runTicks(1, 1, 2)
	r.expectEchoTimeout(1, minFailureTicks)
	r.runTicks(failureTicks-minFailureTicks, 2)
	r.expectHealth(1, Silent)
}

func TestPeerThatSendsButDoesNotReceiveIsSuspected(t *testing.T) {
	r := newTestReplica(t)
	r.runTicks(1, 1, 2)
	echoedTime := r.now
	for range minFailureTicks + 1 {
		r.runTicks(1, 2)
		r.receiveMessage(1, echoedTime, 1)
	}
	r.expectHealth(1, Suspected)
}

func TestSilenceOfAllPeersCausesNoSuspicion(t *testing.T) {
	r := newTestReplica(t)
	r.runTicks(1, 1, 2)
	r.runTicks(failureTicks)
	r.expectHealth(1, Responsive)
}

func TestOnlyRepeatedGapsRaiseTheEchoTimeout(t *testing.T) {
	for gapCount, expectedTicks := range map[int]int{gapRank - 1: minFailureTicks, gapRank: 15} {
		r := newTestReplica(t)
		for range gapCount {
			r.runTicks(9, 2)
			r.runTicks(SamplePeriodTicks+1, 1, 2)
		}
		r.expectEchoTimeout(1, expectedTicks)
	}
}

func TestReplacedPrimaryThatAnswersAgainRaisesAllTimeouts(t *testing.T) {
	for elapsedTicks, expectedTicks := range map[int]int{1: 16, backoffTicks: minFailureTicks} {
		r := newTestReplica(t)
		r.runTicks(1, 1, 2)
		r.runTicks(7, 2)
		r.view++
		r.runTicks(elapsedTicks, 1, 2)
		r.expectEchoTimeout(2, expectedTicks)
	}
}

func TestOwnPauseEndsTheRecentEchoButCausesNoSuspicion(t *testing.T) {
	r := newTestReplica(t)
	r.runTicks(1, 1, 2)
	if !r.HasRecentEcho(1, r.now) || r.HasRecentEcho(1, r.now+time.Second) {
		t.Error("expected a recent echo before a pause of 1 s, and none after it")
	}
	r.now += time.Second
	r.runTicks(1, 2)
	r.expectHealth(1, Responsive)
}

func TestLatencyEstimateIgnoresQueueingAndSinglePauses(t *testing.T) {
	r := newTestReplica(t)
	r.now += time.Second
	for tick := range medianSampleCount * SamplePeriodTicks {
		queueDelay := time.Duration(tick%2) * 7 * time.Millisecond
		r.roundTrip = 2*time.Millisecond + queueDelay
		r.ObserveSync(syncDivisor*time.Millisecond + queueDelay)
		r.runTicks(1, 1)
	}
	if actual, expected := r.GetLatencyEstimate(), 3*time.Millisecond; actual != expected {
		t.Errorf("the latency estimate is %v, expected %v", actual, expected)
	}
}
