package vsr

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

func TestJumpOfThePrimarysMonotonicClockShortensNoTimeout(t *testing.T) {
	const jump = 200 * time.Second
	for name, runAfterJump := range map[string]func(primary *testNode){
		"tick":               func(*testNode) {},
		"prepare":            func(primary *testNode) { primary.prepare() },
		"message":            func(primary *testNode) { primary.HandleConnect(0) },
		"wall clock follows": func(primary *testNode) { primary.clockOffset += jump },
		"bare majority":      func(primary *testNode) { primary.cluster.nodes[2].kill() },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3)
			c.advance(10)
			before, startTime := c.nodes[1].prepare(), c.now
			c.nodes[1].monotonicOffset += jump
			if c.nodes[1].CanPrepare() {
				t.Error("CanPrepare is true after the jump, expected false")
			}
			runAfterJump(c.nodes[1])
			for range 4 {
				logged := time.Duration(c.waitForPrimary().prepare().Timestamp - before.Timestamp)
				if elapsed := c.now - startTime; (logged - elapsed).Abs() > 5*TickInterval {
					t.Fatalf("logged time has advanced by %v, expected %v", logged, elapsed)
				}
				c.changeViews(1)
			}
		})
	}
}

func TestShortJumpsOfThePrimarysMonotonicClockShortenNoTimeout(t *testing.T) {
	for _, jump := range []time.Duration{60 * time.Millisecond, 120 * time.Millisecond, 900 * time.Millisecond} {
		for _, isBareMajority := range []bool{false, true} {
			c := newTestCluster(t, 3)
			if isBareMajority {
				c.nodes[2].kill()
			}
			c.advance(10)
			primary := c.nodes[1]
			before, startTime, view := primary.prepare(), c.now, primary.view
			for range 2 {
				primary.monotonicOffset += jump
				if primary.CanPrepare() {
					t.Errorf("CanPrepare is true after a jump of %v, expected false", jump)
				}
				c.advance(10)
			}
			if !primary.CanPrepare() || primary.view != view {
				t.Fatalf("jump %v: view is %d, expected the primary to prepare in view %d", jump, primary.view, view)
			}
			logged := time.Duration(primary.prepare().Timestamp - before.Timestamp)
			if elapsed := c.now - startTime; logged > elapsed || logged < elapsed-5*TickInterval {
				t.Errorf("jump %v: logged time has advanced by %v, expected %v", jump, logged, elapsed)
			}
		}
	}
}

func TestShortPauseCountsAfterOneMessageOrTheFailureTimeout(t *testing.T) {
	for _, hasEstimates := range []bool{true, false} {
		c := newTestCluster(t, 3)
		c.advance(10)
		primary, tickCount := c.nodes[1], 1
		before, startTime := primary.prepare(), c.now
		if !hasEstimates {
			tickCount += primary.Limits.FailureTicks
			c.shouldHold = func(m envelope) bool {
				m.TimeView = 0
				return false
			}
		}
		c.now += 900 * time.Millisecond
		c.advance(tickCount)
		if !primary.CanPrepare() {
			t.Fatalf("CanPrepare is false %d ticks after the pause, expected true", tickCount)
		}
		logged := time.Duration(primary.prepare().Timestamp - before.Timestamp)
		if elapsed := c.now - startTime; (logged - elapsed).Abs() > TickInterval {
			t.Errorf("logged time has advanced by %v, expected %v", logged, elapsed)
		}
	}
}

// The wall clock of the primary follows its monotonic clock, so a majority of the wall clocks is then ahead.
func TestFastWallClockOfABackupDoesNotConfirmAJump(t *testing.T) {
	const jump = 200 * time.Second
	for _, fastIndex := range []int{0, 2} {
		for _, isBareMajority := range []bool{false, true} {
			c := newTestCluster(t, 3)
			if c.nodes[fastIndex].clockOffset = jump; isBareMajority {
				c.nodes[2-fastIndex].kill()
			}
			c.advance(10)
			before, startTime := c.nodes[1].prepare(), c.now
			c.nodes[1].monotonicOffset += jump
			c.nodes[1].clockOffset += jump
			logged := time.Duration(c.waitForPrimary().prepare().Timestamp - before.Timestamp)
			if elapsed := c.now - startTime; (logged - elapsed).Abs() > 5*TickInterval {
				t.Errorf("fastIndex %d, isBareMajority %t: logged time has advanced by %v, expected %v",
					fastIndex, isBareMajority, logged, elapsed)
			}
		}
	}
}

func TestPauseOfAllReplicasCountsAlthoughTheirWallClocksStepBack(t *testing.T) {
	const pause = 200 * time.Second
	c := newTestCluster(t, 3)
	c.advance(10)
	before, startTime := c.nodes[1].prepare(), c.now
	c.now += pause
	for _, node := range c.nodes {
		node.clockOffset -= pause
	}
	logged := time.Duration(c.waitForPrimary().prepare().Timestamp - before.Timestamp)
	if elapsed := c.now - startTime; (logged - elapsed).Abs() > 5*TickInterval {
		t.Fatalf("logged time has advanced by %v, expected %v", logged, elapsed)
	}
}

// Gateways derive the deadlines of writes from GetLoggedTime, also while the view changes.
func TestJumpOfThePrimarysMonotonicClockProlongsNoDeadline(t *testing.T) {
	c := newTestCluster(t, 3)
	c.advance(10)
	node := c.nodes[1]
	before, startTime := node.GetLoggedTime(), c.now
	expectElapsedTime := func(stage string) {
		t.Helper()
		logged := time.Duration(node.GetLoggedTime() - before)
		if elapsed := c.now - startTime; (logged - elapsed).Abs() > 5*TickInterval {
			t.Errorf("%s: GetLoggedTime has advanced by %v, expected %v", stage, logged, elapsed)
		}
	}
	node.monotonicOffset += 200 * time.Second
	expectElapsedTime("before the next tick")
	c.shouldHold = func(m envelope) bool { return m.Type == wire.PeerDoViewChange }
	c.advance(20)
	c.expectStatus(1, wire.StatusViewChange)
	expectElapsedTime("during the view change")
	c.shouldHold = nil
	c.waitForPrimary()
	c.advance(20)
	expectElapsedTime("in the next view")
}

// The guarantees assume that this does not happen: a pause, or a longer outage, gives every replica the same inputs.
func TestCommonErrorOfAllClocksCountsAsElapsedTime(t *testing.T) {
	const clockError = 200 * time.Second
	for name, injectFault := range map[string]func(node *testNode){
		"all monotonic clocks jump": func(node *testNode) { node.monotonicOffset += clockError },
		"all wall clocks are wrong at a reboot": func(node *testNode) {
			node.clockOffset = clockError
			node.reboot(node.disk)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3)
			c.advance(10)
			logged, elapsed := c.measureLoggedTime(func() {
				for _, node := range c.nodes {
					injectFault(node)
				}
			})
			if (logged - elapsed - clockError).Abs() > time.Second {
				t.Errorf("logged time has advanced by %v, expected %v", logged, elapsed+clockError)
			}
		})
	}
}
