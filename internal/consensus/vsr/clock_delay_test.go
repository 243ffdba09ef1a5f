package vsr

import (
	"testing"
	"time"
)

// replacePausedPrimary pauses the primary of 3 replicas until the next one serves. Meanwhile the messages from the
// other backup to the next primary take delay. No other message has a delay.
func (c *testCluster) replacePausedPrimary(delay time.Duration) {
	primary := c.waitForPrimary()
	primary.prepare()
	deliveryTimes := map[envelope]time.Duration{}
	c.shouldHold = func(m envelope) bool {
		deliveryTimes[m] = c.now + delay
		return m.from == (primary.index+2)%3 && m.to == (primary.index+1)%3
	}
	paused := primary.Replica
	primary.kill()
	c.waitUntil("the next primary", func() bool {
		c.release(func(m envelope) bool { return deliveryTimes[m] <= c.now })
		return c.findPrimary() != nil
	})
	c.shouldHold, primary.Replica = nil, paused
	c.release(func(envelope) bool { return true })
	c.expectConvergence()
}

// The shortest delay of a message from each primary is 0, so no view change may lose logged time.
func TestDelayOfABackupProlongsNoTimeoutAtAViewChange(t *testing.T) {
	const viewChangeCount, tolerance = 12, 5 * TickInterval
	measureLoss := func(delay time.Duration) time.Duration {
		c := newTestCluster(t, 3)
		c.advance(10)
		logged, elapsed := c.measureLoggedTime(func() {
			for range viewChangeCount {
				c.replacePausedPrimary(delay)
			}
		})
		return elapsed - logged
	}
	if loss := measureLoss(0); loss.Abs() > tolerance {
		t.Fatalf("logged time loses %v without a delay, expected at most %v", loss, tolerance)
	}
	delay := time.Duration(GetDefaultLimits().FailureTicks/2-1) * TickInterval
	if loss := measureLoss(delay); loss > tolerance {
		t.Errorf("logged time loses %v in %d view changes with a delay of %v, expected at most %v",
			loss, viewChangeCount, delay, tolerance)
	}
}
