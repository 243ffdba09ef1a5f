package vsr

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/clock"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// delayMessages runs tickCount ticks in which the messages that match arrive only at the end.
func (c *testCluster) delayMessages(tickCount int, matches func(envelope) bool) {
	c.shouldHold = matches
	c.advance(tickCount)
	c.shouldHold = nil
	c.release(matches)
}

func TestDelayedMessagesDoNotMoveLoggedTime(t *testing.T) {
	for _, wallClockError := range []time.Duration{0, 2 * clock.MaxTrustedSkew} {
		c := newTestCluster(t, 3)
		c.setAllClocks(wallClockError)
		for range 150 {
			c.delayMessages(4, func(m envelope) bool { return m.to == 1 })
			c.advance(3)
		}
		c.expectTimestampError(0, time.Nanosecond)
	}
}

func TestDelayedMessagesDoNotSpeedUpTheSlew(t *testing.T) {
	c := newTestCluster(t, 3)
	c.setAllClocks(30 * time.Second)
	for range 20 {
		c.delayMessages(4, func(m envelope) bool { return m.to == 1 })
		startTime := c.nodes[1].GetLoggedTime()
		c.advance(3)
		if gain := c.nodes[1].GetLoggedTime() - startTime - int64(3*TickInterval); gain > 3*clock.MaxSlewPerTick {
			t.Fatalf("logged time gained %s in 3 ticks, expected only the slew", time.Duration(gain))
		}
	}
}

func TestDelayedLastMessageOfAPrimaryLosesNoTime(t *testing.T) {
	c := newTestCluster(t, 3)
	c.advance(10)
	c.shouldHold = func(m envelope) bool { return m.from == 1 }
	c.advance(1)
	c.nodes[1].kill()
	c.delayMessages(3, c.shouldHold)
	c.expectTimestampError(0, time.Nanosecond)
}

func TestCloneWithTheSameBootIDDoesNotMoveLoggedTime(t *testing.T) {
	for name, test := range map[string]struct {
		uptimeDifference, wallClockError time.Duration
		hasWatermark                     bool
	}{
		"higher uptime":                    {uptimeDifference: 2 * time.Hour},
		"higher uptime, copied watermark":  {uptimeDifference: 2 * time.Hour, hasWatermark: true},
		"higher uptime, stale wall clock":  {uptimeDifference: 2 * time.Hour, wallClockError: -time.Hour},
		"lower uptime, copied watermark":   {uptimeDifference: -2 * time.Hour, hasWatermark: true},
		"uptime lower by less than outage": {uptimeDifference: -20 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3)
			c.expectTimestampError(0, time.Nanosecond)
			clone := c.waitForPrimary()
			clone.monotonicOffset, clone.clockOffset = test.uptimeDifference, test.wallClockError
			clone.isWatermarkStored = test.hasWatermark
			c.restartAll(30*time.Second, false)
			c.expectTimestampError(0, time.Nanosecond)
		})
	}
}

func TestGapCountsWithoutTheLastPrimary(t *testing.T) {
	c := newTestCluster(t, 3)
	c.expectTimestampError(0, time.Nanosecond)
	c.restartAll(2*time.Minute, false)
	c.nodes[1].kill()
	c.expectTimestampError(0, time.Nanosecond)
}

// Each reading of a synchronized clock is off by milliseconds, and the errors of two readings can add up.
func TestGapThatSteppedClocksMeasureIsNotOverestimated(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, time.Hour} {
		c := newTestCluster(t, 3)
		c.setAllClocks(step - 5*time.Millisecond)
		c.advance(10)
		c.expectTimestampError(0, time.Nanosecond)
		c.setAllClocks(step + 5*time.Millisecond)
		c.restartAll(time.Second, true)
		c.expectTimestampError(-100*time.Millisecond, 0)
	}
}

// expectCalendarSteps checks the steps in the log of the primary.
func (c *testCluster) expectCalendarSteps(expected ...wire.CalendarStep) {
	c.t.Helper()
	var actual []wire.CalendarStep
	for _, prepare := range c.waitForPrimary().disk.log {
		if prepare.CalendarStep.Cause != 0 {
			actual = append(actual, prepare.CalendarStep)
		}
	}
	if !slices.Equal(actual, expected) {
		c.t.Fatalf("the log has the calendar steps %+v, expected %+v", actual, expected)
	}
}

func TestLongGapAndItsSettlementAreLogged(t *testing.T) {
	c := newTestCluster(t, 3)
	c.restartAll(time.Hour, true)
	primary := c.waitForPrimary()
	primary.CorrectCalendarTime()
	if !primary.IsTimeCorrectionDue() {
		t.Fatal("no prepare is due for a correction by 0 s")
	}
	primary.prepare()
	primary.prepare()
	c.expectCalendarSteps(
		wire.CalendarStep{Cause: wire.StepUncountedGap, Seconds: 3600}, wire.CalendarStep{Cause: wire.StepCorrection})
}

func TestLongGapIsLoggedAgainIfItsPrepareIsLost(t *testing.T) {
	c := newTestCluster(t, 3)
	c.shouldHold = func(m envelope) bool { return len(m.Prepares) > 0 }
	c.restartAll(time.Hour, true)
	isPrimary := func(node *testNode) bool { return node.IsPrimary() }
	c.waitUntil("the first prepare", func() bool { return slices.ContainsFunc(c.nodes, isPrimary) })
	c.advance(2)
	c.nodes[slices.IndexFunc(c.nodes, isPrimary)].kill()
	c.shouldHold = nil
	c.expectCalendarSteps(wire.CalendarStep{Cause: wire.StepUncountedGap, Seconds: 3600})
}

// pauseAllAtMessage stops every process for 2 s, while the message with messageIndex and later ones are in transit.
func (c *testCluster) pauseAllAtMessage(messageIndex int) {
	messageCount := 0
	c.shouldHold = func(envelope) bool {
		messageCount++
		return messageCount > messageIndex
	}
	for len(c.held) == 0 {
		c.advance(1)
	}
	c.now += 2 * time.Second
	c.shouldHold = nil
}

func TestPauseAtAnyMessageOfARestartLosesNoTime(t *testing.T) {
	for _, isReboot := range []bool{false, true} {
		for messageIndex := range 100 {
			t.Run(fmt.Sprintf("isReboot %t, message %d", isReboot, messageIndex), func(t *testing.T) {
				c := newTestCluster(t, 3)
				c.expectTimestampError(0, time.Nanosecond)
				c.restartAll(time.Second, isReboot)
				c.pauseAllAtMessage(messageIndex)
				for _, node := range c.nodes {
					if node.IsPrimary() {
						node.kill() // Its backups keep the estimate of its delayed messages.
					}
				}
				c.release(func(envelope) bool { return true })
				c.expectTimestampError(0, 2*time.Nanosecond)
			})
		}
	}
}
