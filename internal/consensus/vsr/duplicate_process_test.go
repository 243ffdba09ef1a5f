package vsr

import "testing"

// The peers send only to the original process, so the duplicate never recovers.
func TestDuplicateProcessCausesNoViewChange(t *testing.T) {
	c := newTestCluster(t, 3)
	c.nodes[2].kill()
	duplicate := &testNode{cluster: c, index: 0, disk: c.nodes[0].disk.clone()}
	duplicate.start()
	for range 500 {
		duplicate.Tick()
		duplicate.ProcessPendingWork()
		c.advance(1)
	}
	if primary := c.waitForPrimary(); primary.view != 1 {
		t.Errorf("view = %d, expected 1", primary.view)
	}
}
