package vsr

import "testing"

func TestVotersServeWithoutTheirStandbyRegion(t *testing.T) {
	c := newClusterWithStandbys(t)
	for _, node := range c.nodes[3:] {
		node.kill()
	}
	c.advance(1000)
	primary := c.waitForPrimary()
	if !primary.CanPrepare() || !primary.IsViewCurrent() {
		t.Fatal("the primary of three running voters accepts no request")
	}
	c.expectCommitted(primary.prepare(), true)
}
