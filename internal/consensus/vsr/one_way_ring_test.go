package vsr

import "testing"

func TestRingOfOneWayLinksChangesViewsAtALimitedRate(t *testing.T) {
	const maxMessageCountPerTick, maxViewCountPerTick, tickCount = 10_000, 64, 1000
	c := newTestCluster(t, 3)
	acknowledged := c.waitForPrimary().prepare()
	var messageCount int
	c.shouldHold = func(m envelope) bool {
		messageCount++
		return m.to != (m.from+1)%len(c.nodes) || messageCount > maxMessageCountPerTick
	}
	for range tickCount {
		view := c.nodes[0].view
		messageCount, c.held = 0, nil
		if c.advance(1); c.nodes[0].view-view > maxViewCountPerTick {
			t.Fatalf("the view rises from %d to %d within one tick", view, c.nodes[0].view)
		}
	}
	if view := c.nodes[0].view; view > tickCount {
		t.Fatalf("the view is %d after %d ticks, expected at most one for each", view, tickCount)
	}
	c.shouldHold = nil
	c.expectCommittedSurvives(acknowledged)
}
