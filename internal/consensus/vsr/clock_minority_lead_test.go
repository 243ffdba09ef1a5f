package vsr

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// The slow clock of node 0 hides a first outage, because node 2 is down. If a second outage counted that time, the
// timeouts that have begun since would end early.
func TestSlowClockOfABareMajorityShortensNoLaterTimeout(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, -time.Minute} {
		checkTimeAfterSlowClock(t, offset)
	}
}

func checkTimeAfterSlowClock(t *testing.T, offset time.Duration) {
	c := newTestCluster(t, 3)
	c.nodes[0].clockOffset = offset
	c.now += 2 * time.Minute
	c.nodes[2].kill()
	for _, node := range c.nodes[:2] {
		node.reboot(node.disk)
	}
	c.forceQuorum()
	before, startTime := c.waitForPrimary().prepare(), c.now
	c.runUntilIdle()
	c.nodes[0].clockOffset = 0
	for _, node := range c.nodes {
		node.reboot(node.disk)
	}
	after := c.waitForPrimary().prepare()
	if gain := time.Duration(after.Timestamp-before.Timestamp) - (c.now - startTime); gain > TickInterval {
		t.Errorf("offset %v: logged time has gained %v, expected at most %v", offset, gain, TickInterval)
	}
}

// Node 2 is down, so the fast clock of node 0 is one of only two. All then reboot.
func TestFastClockOfABareMajorityHidesNoOutage(t *testing.T) {
	for name, test := range map[string]struct {
		lead, outage time.Duration
		// laterOffsets are the errors of the wall clocks after the reboot.
		laterOffsets [3]time.Duration
		isCounted    bool
	}{
		"short outage":            {10 * time.Minute, 12 * time.Second, [3]time.Duration{10 * time.Minute}, true},
		"small lead":              {45 * time.Second, time.Minute, [3]time.Duration{45 * time.Second}, true},
		"corrected at the reboot": {10 * time.Minute, 12 * time.Second, [3]time.Duration{}, true},
		"long outage":             {10 * time.Minute, 12 * time.Minute, [3]time.Duration{10 * time.Minute}, false},
		"small lead is corrected": {45 * time.Second, time.Minute, [3]time.Duration{}, true},
		"absent clock is faster": {
			100 * time.Second, 3 * time.Second, [3]time.Duration{100 * time.Second, 0, 200 * time.Second}, true,
		},
		"absent clock is fast too": {
			3 * time.Minute, 12 * time.Second, [3]time.Duration{3 * time.Minute, 0, 3 * time.Minute}, true,
		},
	} {
		c := newTestCluster(t, 3)
		c.nodes[2].kill()
		c.nodes[0].clockOffset = test.lead
		c.advance(2 * GetDefaultLimits().FailureTicks)
		before, startTime := c.nodes[1].prepare(), c.now
		c.runUntilIdle()
		c.now += test.outage
		for index, node := range c.nodes {
			node.clockOffset = test.laterOffsets[index]
			node.reboot(node.disk)
		}
		primary := c.waitForPrimary()
		isCounted := primary.GetPrepare(before.Op+1).CalendarStep.Cause != wire.StepUncountedGap
		lag := c.now - startTime - time.Duration(primary.prepare().Timestamp-before.Timestamp)
		if isCounted != test.isCounted || isCounted && (lag < -TickInterval || lag > time.Second) {
			t.Errorf("%s: isCounted is %t, and logged time lags by %v", name, isCounted, lag)
		}
	}
}
