package vsr

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// restartWithOneRunningClock restarts the stopped node 1 with estimate, and reboots the others after outage. It
// returns the error of logged time across that.
func (c *testCluster) restartWithOneRunningClock(
	estimate wire.TimeEstimate, outage, clockStep time.Duration,
) time.Duration {
	before, startTime := c.waitForPrimary().prepare(), c.now
	c.runUntilIdle()
	c.now += outage
	for _, node := range c.nodes {
		node.clockOffset += clockStep
		if node.index != 1 {
			node.reboot(node.disk)
		}
	}
	c.nodes[1].start()
	c.nodes[1].ImportTimeEstimate(estimate)
	return time.Duration(c.waitForPrimary().prepare().Timestamp-before.Timestamp) - (c.now - startTime)
}

func TestClockThatMissedViewsOutranksTheWallClocks(t *testing.T) {
	for name, test := range map[string]struct{ outage, clockStep time.Duration }{
		"wall clocks step forward": {time.Second, 200 * time.Second},
		"wall clocks step back":    {50 * time.Second, -40 * time.Second},
		"long outage":              {250 * time.Second, 0},
	} {
		for viewCount := range 3 {
			c := newTestCluster(t, 3)
			c.advance(10)
			estimate := c.nodes[1].ExportTimeEstimate()
			c.nodes[1].kill()
			for range viewCount {
				c.waitForPrimary().StepDown()
				c.advance(10)
			}
			actual := c.restartWithOneRunningClock(estimate, test.outage, test.clockStep)
			if actual.Abs() > TickInterval {
				t.Errorf("%s, %d further views: logged time has an error of %v", name, viewCount, actual)
			}
		}
	}
}

// The estimate counts an outage that the log omits, so it would end every later hold early.
func TestClockFromBeforeAnUncountedGapIsIgnored(t *testing.T) {
	c := newTestCluster(t, 3)
	c.advance(10)
	estimate := c.nodes[1].ExportTimeEstimate()
	c.now += time.Hour
	for _, node := range c.nodes {
		node.reboot(node.disk)
	}
	c.waitForPrimary().prepare()
	c.advance(10)
	c.nodes[1].kill()
	c.waitForPrimary().StepDown()
	c.advance(10)
	// As if node 1 had kept its clock, and had followed no primary since.
	estimate.BootID, estimate.Offset = estimate.BootID+1, estimate.Offset-int64(time.Hour)
	if actual := c.restartWithOneRunningClock(estimate, time.Second, 0); actual.Abs() > TickInterval {
		t.Errorf("logged time has an error of %v", actual)
	}
}
