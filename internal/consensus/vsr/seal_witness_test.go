package vsr

import "testing"

func TestStopSealsAlthoughItsWitnessIsSilentAtTheEndOfTheDelay(t *testing.T) {
	c, _ := newBareMajority(t, 3)
	node := c.nodes[0]
	node.FinishStop()
	c.advance(5)
	c.shouldHold = func(m envelope) bool { return m.to == 0 }
	c.advance(witnessWaitTicks)
	c.shouldHold = nil
	c.waitUntil("the stop", node.IsStopComplete)
	node.reboot(node.disk)
	c.expectConvergence()
}
