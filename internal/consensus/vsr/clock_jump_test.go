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
