package clock

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Package vsr tests the clocks of a whole cluster, through view changes and restarts.

const startWallTime = int64(24 * time.Hour)

// testReplica is replica 0 of three, and the primary of the views that 3 divides. Both peers are live.
type testReplica struct {
	*Clock
	t *testing.T
	// wallError is that of this replica's wall clock alone.
	elapsed, wallError time.Duration
}

func newTestReplica(t *testing.T, elapsed time.Duration) *testReplica {
	r := &testReplica{t: t, elapsed: elapsed}
	r.Clock = New(Config{
		Membership: new(wire.NewMembership(3)), FailureTicks: 28, BootID: 1,
		GetTime:    func() (time.Duration, int64) { return r.elapsed, r.getTrueTime() + int64(r.wallError) },
		IsPeerLive: func(index int) bool { return index != 0 },
	})
	for index := 1; index < 3; index++ {
		r.ObserveMessage(index, &wire.ReplicaState{Clock: r.getTrueTime()}, elapsed, false)
	}
	return r
}

func (r *testReplica) getTrueTime() int64 { return startWallTime + int64(r.elapsed) }

func (r *testReplica) expectTimeError(expected time.Duration) {
	r.t.Helper()
	if actual := time.Duration(r.GetLoggedTime() - r.getTrueTime()); actual != expected {
		r.t.Fatalf("logged time has an error of %v, expected %v", actual, expected)
	}
}

// receiveFromPrimary delivers the true time from the primary of view 1, after delay.
func (r *testReplica) receiveFromPrimary(delay time.Duration) {
	state := wire.ReplicaState{Status: wire.StatusNormal, View: 1, TimeView: 1, TimeEstimate: r.getTrueTime()}
	state.Echoes[0].SendTime = r.elapsed
	r.elapsed += delay
	r.ObserveMessage(1, &state, r.elapsed, false)
}

func TestWrongWallClockOfThePrimaryDoesNotSetTheTime(t *testing.T) {
	for _, wallError := range []time.Duration{-time.Hour, time.Second, time.Hour} {
		r := newTestReplica(t, time.Second)
		r.wallError = wallError
		r.StartView(3, &wire.PrepareHeader{}, 0)
		r.Tick(true)
		r.expectTimeError(0)
	}
}

func TestDelayedMessageDoesNotSetTheEstimateBack(t *testing.T) {
	r := newTestReplica(t, time.Second)
	r.receiveFromPrimary(time.Millisecond)
	r.receiveFromPrimary(100 * time.Millisecond)
	r.expectTimeError(-time.Millisecond)
}

func TestOnlyThePrimarySlewsTowardTheWallClocks(t *testing.T) {
	r := newTestReplica(t, time.Second)
	r.StartView(3, &wire.PrepareHeader{View: 1, Timestamp: r.getTrueTime() + int64(time.Second)}, 1)
	r.Tick(false)
	r.expectTimeError(time.Second)
	r.Tick(true)
	r.expectTimeError(time.Second - time.Duration(MaxSlewPerTick))
}

func TestGapAboveMaxTrustedGapChangesOnlyCalendarTime(t *testing.T) {
	head := wire.PrepareHeader{View: 1, Timestamp: startWallTime}
	r := newTestReplica(t, MaxTrustedGap)
	r.StartView(3, &head, 1)
	r.expectTimeError(0)

	r = newTestReplica(t, time.Hour)
	r.StartView(3, &head, 1)
	r.expectTimeError(-time.Hour)
	next := wire.PrepareHeader{RulesVersion: wire.RulesVersion2}
	r.StampPrepare(&next, &head)
	expected := wire.CalendarStep{Cause: wire.StepUncountedGap, Seconds: 3600}
	if next.CalendarStep != expected || next.CalendarOffset != expected.Seconds {
		t.Errorf("the prepare has step %+v and offset %d, expected %+v", next.CalendarStep, next.CalendarOffset,
			expected)
	}
}

func TestRestartRestoresTheEstimateOnlyWithTheSameBootID(t *testing.T) {
	for bootID, expectedError := range map[uint64]time.Duration{1: 0, 2: -time.Hour} {
		head := wire.PrepareHeader{View: 3, Timestamp: startWallTime, PrepareClock: wire.PrepareClock{BootID: bootID}}
		r := newTestReplica(t, time.Hour)
		r.RestoreEstimate(&head, 0, false)
		r.StartView(6, &head, 3)
		r.expectTimeError(expectedError)
	}
}

// receiveHeartbeat delivers state from the peer at index, whose clocks are right, after a round trip of delay.
func (r *testReplica) receiveHeartbeat(index int, state wire.ReplicaState, delay time.Duration) {
	state.Clock, state.Monotonic, state.Echoes[0].SendTime = r.getTrueTime(), r.elapsed, r.elapsed
	r.elapsed += delay
	r.ObserveMessage(index, &state, r.elapsed, false)
}

// A pause delays the message of a new primary, which sets the estimate back. The next message restores it.
func TestRestoredEstimateDoesNotAdvanceAgainInTheNextView(t *testing.T) {
	for _, delay := range []time.Duration{6 * TickInterval, 12 * TickInterval} {
		r := newTestReplica(t, time.Second)
		exchangeHeartbeats := func() {
			r.elapsed += TickInterval
			r.Tick(false)
			r.receiveHeartbeat(1, wire.ReplicaState{}, 0)
			r.receiveHeartbeat(2, wire.ReplicaState{}, 0)
		}
		receiveEstimate := func(view uint64, lag, delay time.Duration) {
			r.receiveHeartbeat(1, wire.ReplicaState{
				Status: wire.StatusNormal, View: view, TimeView: view, TimeEstimate: r.getTrueTime() - int64(lag),
			}, delay)
		}
		exchangeHeartbeats()
		receiveEstimate(1, 0, 0)
		receiveEstimate(4, time.Millisecond, delay)
		receiveEstimate(4, time.Millisecond, 0)
		r.StartView(6, &wire.PrepareHeader{View: 4, Timestamp: startWallTime}, 4)
		for range 10 {
			exchangeHeartbeats()
			r.expectTimeError(-time.Millisecond)
		}
	}
}

// newPausedPrimary has sampled both peers, and has then not read its clock for 900 ms.
func newPausedPrimary(t *testing.T) *testReplica {
	r := newTestReplica(t, time.Hour)
	r.StartView(3, &wire.PrepareHeader{}, 0)
	r.Tick(true)
	r.receiveHeartbeat(1, wire.ReplicaState{}, 0)
	r.receiveHeartbeat(2, wire.ReplicaState{}, 0)
	r.elapsed += 900 * time.Millisecond
	return r
}

func (r *testReplica) receiveAfterRebootWithSlowWallClock(index int) {
	state := wire.ReplicaState{Incarnation: 1, Monotonic: time.Second, Clock: r.getTrueTime() - int64(time.Minute)}
	state.Echoes[0].SendTime = r.elapsed
	r.ObserveMessage(index, &state, r.elapsed, true)
}

// Peer 1 answers first after the pause, but only peer 2 has a monotonic clock that has measured it.
func TestWallClockOfARebootedMinorityDoesNotRefuteAPause(t *testing.T) {
	r := newPausedPrimary(t)
	r.receiveAfterRebootWithSlowWallClock(1)
	r.receiveHeartbeat(2, wire.ReplicaState{}, 0)
	if !r.CheckPrimaryTime(r.elapsed) {
		t.Error("CheckPrimaryTime is false after a majority has confirmed the pause")
	}
	r.expectTimeError(0)
}

// The clock source of replica 0 advances by 900 ms while both peers reboot. A jump with right wall clocks gives the
// same readings as a pause with wall clocks that are behind by it, and counting the jump would end timeouts early.
func TestRebootedMajorityWithSlowWallClocksLooksLikeAJump(t *testing.T) {
	const interval = 900 * time.Millisecond
	var loggedTimes []int64
	for _, pause := range []time.Duration{0, interval} {
		r := newPausedPrimary(t)
		trueTime := r.getTrueTime() - int64(interval-pause)
		state := wire.ReplicaState{Incarnation: 1, Monotonic: time.Second, Clock: trueTime - int64(pause)}
		state.Echoes[0].SendTime = r.elapsed
		for index := 1; index < 3; index++ {
			r.ObserveMessage(index, &state, r.elapsed, true)
		}
		if lag := time.Duration(trueTime - r.GetLoggedTime()); lag != pause {
			t.Errorf("after a pause of %v, logged time is %v behind, expected that pause", pause, lag)
		}
		loggedTimes = append(loggedTimes, r.GetLoggedTime())
	}
	if loggedTimes[0] != loggedTimes[1] {
		t.Errorf("the logged times are %v, expected equal values", loggedTimes)
	}
}

func TestSlowWallClocksOfARebootedMajorityDoNotRefuteAPause(t *testing.T) {
	r := newPausedPrimary(t)
	r.receiveAfterRebootWithSlowWallClock(1)
	r.receiveAfterRebootWithSlowWallClock(2)
	r.expectTimeError(0)
}
