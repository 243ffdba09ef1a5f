package vsr

import (
	"testing"
	"time"
)

// expectTimestampError has the primary prepare an op, and bounds its timestamp minus the true time.
func (c *testCluster) expectTimestampError(minError, maxError time.Duration) {
	c.t.Helper()
	timestamp := c.waitForPrimary().prepare().Timestamp
	if actual := time.Duration(timestamp) - startWallTime - c.now; actual < minError || actual > maxError {
		c.t.Fatalf("timestamp is off by %s, expected %s to %s", actual, minError, maxError)
	}
}

// runWithBareMajority runs script for each cluster size and for a wrong clock on a primary and on a
// backup. stopMinority leaves the wrong clock in a bare majority.
func runWithBareMajority(t *testing.T, script func(c *testCluster, wrong *testNode, stopMinority func())) {
	for replicaCount := 3; replicaCount <= 6; replicaCount++ {
		for wrongIndex := range 2 {
			c := newTestCluster(t, replicaCount)
			script(c, c.nodes[wrongIndex], func() {
				for _, node := range c.nodes[replicaCount/2+1:] {
					node.kill()
				}
				c.advance(100)
			})
		}
	}
}

func TestLoggedTimeIsRightWithAWrongClockInABareMajority(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		for _, isWrongFromTheStart := range []bool{false, true} {
			runWithBareMajority(t, func(c *testCluster, wrong *testNode, stopMinority func()) {
				if isWrongFromTheStart {
					wrong.clockOffset = offset
				}
				c.advance(100)
				stopMinority()
				wrong.clockOffset = offset
				c.advance(1000)
				c.expectTimestampError(0, 0)
				wrong.StepDown()
				c.advance(200)
				c.expectTimestampError(0, 0)
			})
		}
	}
}

func TestFastMonotonicClockInABareMajorityExpiresNothingEarly(t *testing.T) {
	runWithBareMajority(t, func(c *testCluster, wrong *testNode, stopMinority func()) {
		stopMinority()
		for range 1000 {
			wrong.clockOffset += TickInterval
			wrong.monotonicOffset += TickInterval
			c.advance(1)
		}
		// A primary advances its peers' clocks by its own since their last messages.
		c.expectTimestampError(0, time.Duration(wrong.Limits.HeartbeatTicks)*TickInterval)
	})
}

func TestTimePassesAcrossARestartOfAllProcesses(t *testing.T) {
	runWithBareMajority(t, func(c *testCluster, _ *testNode, stopMinority func()) {
		stopMinority()
		c.now += time.Hour
		for _, node := range c.nodes {
			if node.Replica != nil {
				node.start()
			}
		}
		c.advance(100)
		c.expectTimestampError(0, 0)
	})
}

func TestEstimatesFollowClocksThatAreSetBack(t *testing.T) {
	runWithBareMajority(t, func(c *testCluster, wrong *testNode, stopMinority func()) {
		for _, offset := range []time.Duration{time.Hour, 0} {
			for _, node := range c.nodes {
				node.clockOffset = offset
			}
			c.advance(10)
		}
		wrong.clockOffset = time.Hour
		stopMinority()
		c.expectTimestampError(0, 0)
	})
}

func TestTimestampsOfAFastPrimaryDoNotAdvanceTheEstimatesOfItsBackups(t *testing.T) {
	runWithBareMajority(t, func(c *testCluster, wrong *testNode, stopMinority func()) {
		stopMinority()
		for tick := range 1000 {
			wrong.clockOffset += TickInterval
			wrong.monotonicOffset += TickInterval
			c.advance(1)
			if tick%7 == 0 {
				c.nodes[1].prepare()
			}
		}
		c.expectTimestampError(0, time.Duration(wrong.Limits.HeartbeatTicks)*TickInterval)
	})
}

func TestLoggedTimeIsRightAfterARestartBesideASlowClockInABareMajority(t *testing.T) {
	runWithBareMajority(t, func(c *testCluster, wrong *testNode, stopMinority func()) {
		wrong.clockOffset = -time.Hour
		stopMinority()
		right := c.nodes[1-wrong.index]
		right.kill()
		c.advance(1000)
		right.start()
		c.advance(100)
		c.expectTimestampError(0, 0)
	})
}

func TestSlowClockThatRestartsWithAnOldLogTakesItsEstimateFromRepair(t *testing.T) {
	c := newTestCluster(t, 3)
	slow := c.nodes[0]
	slow.clockOffset = -time.Hour
	slow.kill()
	c.advance(1000)
	c.expectTimestampError(0, 0)
	c.nodes[2].kill()
	slow.start()
	c.advance(100)
	c.expectTimestampError(-time.Duration(slow.Limits.FailureTicks+2*slow.Limits.HeartbeatTicks)*TickInterval, 0)
}

func TestLateMessageOfAStoppedPeerDoesNotLowerTheEstimateOfASlowClock(t *testing.T) {
	c := newTestCluster(t, 3)
	c.nodes[0].clockOffset = -time.Hour
	c.shouldHold = func(m envelope) bool { return m.from == 2 && m.to == 0 }
	c.advance(10)
	c.nodes[2].kill()
	c.advance(1000)
	c.release(func(envelope) bool { return true })
	c.advance(100)
	c.expectTimestampError(0, 0)
}
