package vsr

import (
	"testing"
	"time"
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
