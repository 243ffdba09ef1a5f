package vsr

import (
	"testing"
	"time"
)

// Only the monotonic clock of the paused replica runs through the outage.
func TestSlowWallClocksOfRebootedReplicasDoNotRefuteAPause(t *testing.T) {
	for name, test := range map[string]struct {
		// The pause lasts downTicks before the reboots and upTicks after them.
		downTicks, upTicks int
		wallSteps          [2]time.Duration
		// earlyRebootCount peers reboot during the pause, and the other after it.
		earlyRebootCount int
	}{
		"the step exceeds the pause":    {300, 0, [2]time.Duration{-time.Minute, -time.Minute}, 1},
		"the step exceeds the downtime": {100, 500, [2]time.Duration{-4 * time.Second, -4 * time.Second}, 2},
		"the later peer is right":       {500, 0, [2]time.Duration{-4 * time.Second, 0}, 1},
	} {
		for survivorIndex := range 3 {
			c := newTestCluster(t, 3)
			c.advance(10)
			logged, elapsed := c.measureLoggedTime(func() {
				survivor := c.nodes[survivorIndex]
				paused := survivor.Replica
				for _, node := range c.nodes {
					node.kill()
				}
				c.advance(test.downTicks)
				for index, wallStep := range test.wallSteps {
					node := c.nodes[(survivorIndex+1+index)%3]
					node.clockOffset += wallStep
					node.reboot(node.disk)
					if index+1 == test.earlyRebootCount {
						c.advance(test.upTicks)
						survivor.Replica = paused
						c.advance(50)
					}
				}
			})
			if (logged - elapsed).Abs() > TickInterval {
				t.Errorf("%s, replica %d: logged time has advanced by %v in %v", name, survivorIndex, logged, elapsed)
			}
		}
	}
}

// The machines of the peers keep running, so their monotonic clocks refute the jump.
func TestWallClockStepsOfRestartedProcessesDoNotConfirmAJump(t *testing.T) {
	for _, wallStep := range []time.Duration{-time.Hour, time.Hour} {
		c := newTestCluster(t, 3)
		c.advance(10)
		logged, elapsed := c.measureLoggedTime(func() {
			for _, node := range c.nodes[1:] {
				node.kill()
			}
			c.advance(100)
			c.nodes[0].jumpClocks(200 * time.Second)
			c.advance(100)
			for _, node := range c.nodes[1:] {
				node.clockOffset += wallStep
				node.start()
			}
		})
		if (logged - elapsed).Abs() > TickInterval {
			t.Errorf("step %v: logged time has advanced by %v in %v", wallStep, logged, elapsed)
		}
	}
}
