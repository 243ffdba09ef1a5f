package vsr

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/clock"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const year = 365 * 24 * time.Hour

func (c *testCluster) setAllClocks(offset time.Duration) {
	for _, node := range c.nodes {
		node.clockOffset = offset
	}
}

// expectCalendarError is expectTimestampError for calendar time, which is corrected by whole seconds.
func (c *testCluster) expectCalendarError(expected time.Duration) {
	c.t.Helper()
	calendarTime := c.waitForPrimary().prepare().GetCalendarTime()
	if actual := time.Duration(calendarTime) - startWallTime - c.now; (actual - expected).Abs() > time.Second/2 {
		c.t.Fatalf("calendar time is off by %s, expected %s", actual, expected)
	}
}

// restartAll stops all nodes for downtime. With isReboot their monotonic clocks start again.
func (c *testCluster) restartAll(downtime time.Duration, isReboot bool) {
	c.now += downtime
	for _, node := range c.nodes {
		if isReboot {
			node.reboot(node.disk)
		} else {
			node.start()
		}
	}
}

// measureLoggedTime returns the logged and the true time from an op before script to an op after it.
func (c *testCluster) measureLoggedTime(script func()) (logged, elapsed time.Duration) {
	startTimestamp, startTime := c.waitForPrimary().prepare().Timestamp, c.now
	script()
	return time.Duration(c.waitForPrimary().prepare().Timestamp - startTimestamp), c.now - startTime
}

func TestStepOfAllClocksDoesNotMoveLoggedTime(t *testing.T) {
	for _, offset := range []time.Duration{year, -time.Hour} {
		c := newTestCluster(t, 3)
		c.setAllClocks(offset)
		c.advance(200)
		c.expectTimestampError(0, 0)
		if skew := c.waitForPrimary().clock.GetClockSkew(0); skew != offset {
			t.Fatalf("skew is %s, expected %s", skew, offset)
		}
		c.waitForPrimary().StepDown()
		c.advance(100)
		c.expectTimestampError(0, 0)
		c.restartAll(time.Hour, false)
		c.advance(100)
		c.expectTimestampError(0, 0)
		c.setAllClocks(0)
		c.advance(200)
		c.expectTimestampError(0, 0)
		c.expectCalendarError(0)
	}
}

func TestLoggedTimeSlewsTowardClocksThatAreNear(t *testing.T) {
	for _, sign := range []time.Duration{-1, 1} {
		c := newTestCluster(t, 3)
		c.setAllClocks(sign * 10 * time.Millisecond)
		logged, elapsed := c.measureLoggedTime(func() { c.advance(1000) })
		if gain := sign * (logged - elapsed); gain <= 0 || gain > elapsed/2000 {
			t.Fatalf("logged time advanced by %s in %s, expected a slew of up to 500 ppm with sign %d", logged, elapsed,
				sign)
		}
		c.advance(2000)
		c.expectTimestampError(sign*10*time.Millisecond, sign*10*time.Millisecond)
	}
}

func TestCorrectionMovesOnlyCalendarTime(t *testing.T) {
	c := newTestCluster(t, 3)
	for _, offset := range []time.Duration{year, -time.Hour, 0} {
		c.setAllClocks(offset)
		c.advance(10)
		c.waitForPrimary().CorrectCalendarTime()
		c.expectCalendarError(offset)
		c.waitForPrimary().StepDown()
		c.expectCalendarError(offset)
		c.expectTimestampError(0, 0)
	}
}

func TestRebootOfAllMachinesCountsOnlyAShortGap(t *testing.T) {
	for name, test := range map[string]struct {
		offsetBefore, offsetAfter, downtime, expectedLogged, expectedCalendarError time.Duration
	}{
		"short":              {downtime: 40 * time.Second, expectedLogged: 40 * time.Second},
		"long":               {downtime: 3 * time.Hour},
		"clocks jump ahead":  {offsetAfter: year, downtime: time.Second, expectedCalendarError: year},
		"clocks jump back":   {offsetAfter: -time.Hour, downtime: time.Second, expectedCalendarError: -time.Hour},
		"clocks were ahead":  {offsetBefore: year, downtime: time.Second},
		"clocks were behind": {offsetBefore: -year, downtime: 10 * time.Second},
		"clocks stay behind": {offsetBefore: -year, offsetAfter: -year, downtime: time.Second,
			expectedLogged: time.Second},
		"clocks stay ahead": {offsetBefore: year, offsetAfter: year, downtime: time.Second,
			expectedLogged: time.Second},
		"clocks stay 30 s ahead": {offsetBefore: 30 * time.Second, offsetAfter: 30 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3)
			c.setAllClocks(test.offsetBefore)
			c.advance(10)
			logged, _ := c.measureLoggedTime(func() {
				c.setAllClocks(test.offsetAfter)
				c.restartAll(test.downtime, true)
			})
			if (logged - test.expectedLogged).Abs() > time.Second/2 {
				t.Fatalf("logged time advanced by %s, expected %s", logged, test.expectedLogged)
			}
			c.expectCalendarError(test.expectedCalendarError)
		})
	}
}

// A slow clock in a bare majority hides an outage, which the next gap must not add to the later timeouts.
func TestUncountedGapIsNotCountedAtTheNextReboot(t *testing.T) {
	c := newTestCluster(t, 3)
	c.nodes[0].clockOffset = -time.Hour
	c.nodes[2].kill()
	c.now += 30 * time.Second
	for _, node := range c.nodes[:2] {
		node.bootCount++
		node.start()
	}
	logged, elapsed := c.measureLoggedTime(func() { c.restartAll(time.Second, true) })
	if logged > elapsed {
		t.Fatalf("logged time advanced by %s in %s", logged, elapsed)
	}
}

// The two others leave a gap uncounted, which the estimate of the paused replica includes.
func TestEstimateFromBeforeAnUncountedGapIsNotUsed(t *testing.T) {
	c := newTestCluster(t, 3)
	paused := c.nodes[0].Replica
	c.nodes[0].kill()
	c.now += time.Hour
	for _, node := range c.nodes[1:] {
		node.bootCount++
		node.start()
	}
	logged, elapsed := c.measureLoggedTime(func() {
		c.waitForPrimary().kill()
		c.nodes[0].Replica = paused
		// These wall clocks select the latest of the estimates that are used.
		c.setAllClocks(2 * time.Hour)
	})
	// The first primary slews its time for one tick.
	if logged > elapsed+time.Duration(clock.MaxSlewPerTick) {
		t.Fatalf("logged time advanced by %s in %s", logged, elapsed)
	}
}

func TestLogThatAnOldReleaseDroveAheadGetsTheRightCalendarTime(t *testing.T) {
	c := newTestCluster(t, 3)
	head := c.waitForPrimary().prepare()
	legacy := wire.NewPrepare(wire.PrepareHeader{
		Parent: head.Checksum, View: head.View, Op: head.Op + 1,
		Timestamp: head.Timestamp + int64(year), Offset: head.Offset + 1,
	}, nil)
	for _, node := range c.nodes {
		node.disk.log = append(node.disk.log, legacy)
	}
	c.restartAll(0, false)
	c.advance(1000)
	c.expectCalendarError(0)
	c.expectTimestampError(year-time.Second, year)
	if version := c.waitForPrimary().GetPrepare(legacy.Op + 1).RulesVersion; version != wire.LatestRulesVersion {
		t.Fatalf("the first op after the upgrade has rules version %d, expected %d", version, wire.LatestRulesVersion)
	}
}

func TestSlowMonotonicClockOfThePrimaryProlongsNothing(t *testing.T) {
	c := newTestCluster(t, 3)
	primary := c.waitForPrimary()
	for range 1000 {
		primary.monotonicOffset -= TickInterval / 2
		c.advance(1)
	}
	c.expectTimestampError(-time.Duration(2*primary.Limits.HeartbeatTicks)*TickInterval, 0)
}

func TestLateMessagesDoNotHoldLoggedTimeBack(t *testing.T) {
	c := newTestCluster(t, 3)
	primary := c.waitForPrimary()
	c.shouldHold = func(envelope) bool { return true }
	c.advance(primary.Limits.HeartbeatTicks)
	c.now += clock.MaxTrustedSkew + TickInterval
	c.shouldHold = nil
	c.release(func(envelope) bool { return true })
	c.expectTimestampError(0, 0)
	primary.kill()
	c.advance(100)
	c.expectTimestampError(0, 0)
}

// The replica with the slow clock is needed for a majority when it restarts, and the third returns later.
func TestRestartWithASlowClockInABareMajorityShortensNothing(t *testing.T) {
	for _, isReboot := range []bool{false, true} {
		runWithBareMajority(t, func(c *testCluster, wrong *testNode, stopMinority func()) {
			wrong.clockOffset = -time.Hour
			stopMinority()
			c.expectTimestampError(0, 0)
			c.now += 20 * time.Minute
			if isReboot {
				wrong.bootCount++
			}
			wrong.start()
			c.advance(100)
			c.expectTimestampError(0, 0)
			for _, node := range c.nodes {
				if node.Replica == nil {
					node.start()
				}
			}
			c.advance(100)
			c.expectTimestampError(0, 0)
		})
	}
}
