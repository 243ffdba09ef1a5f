package vsr

import (
	"slices"
	"testing"
)

func TestAnyMajorityResumesAfterNearlySimultaneousStops(t *testing.T) {
	for replicaCount := 3; replicaCount <= 6; replicaCount++ {
		for _, gapTicks := range []int{1, 10} {
			c := newTestCluster(t, replicaCount)
			acknowledged := c.nodes[1].prepare()
			killStoppedNodes := func() (areAllStopped bool) {
				for _, node := range c.nodes {
					if node.Replica != nil && node.IsStopComplete() {
						node.kill()
					}
				}
				return !slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.Replica != nil })
			}
			for _, node := range c.nodes {
				node.FinishStop()
				c.advance(gapTicks)
				killStoppedNodes()
			}
			c.waitUntil("all stops", killStoppedNodes)
			for _, node := range c.nodes[:replicaCount/2+1] {
				node.start()
			}
			c.expectCommittedSurvives(acknowledged)
		}
	}
}

// newUnacceptedSealedStart returns a bare majority whose replica 0 has claimed from its seal, and whose witness has not
// synced that claim.
func newUnacceptedSealedStart(t *testing.T) *testCluster {
	c, _ := newBareMajority(t, 3)
	c.nodes[0].stopGracefully()
	c.nodes[1].isDiskPaused = true
	c.nodes[0].start()
	c.advance(10)
	return c
}

func TestGracefulStopFinishesAStartFromASeal(t *testing.T) {
	c := newUnacceptedSealedStart(t)
	node := c.nodes[0]
	node.FinishStop()
	resumeTime := c.now + 200*TickInterval
	c.waitUntil("the stop", func() bool {
		c.nodes[1].isDiskPaused = c.now < resumeTime
		return node.IsStopComplete()
	})
	node.reboot(node.disk)
	c.expectConvergence()
}

func TestSealedMajorityResumesBesidePeersThatOnlySend(t *testing.T) {
	for replicaCount := 3; replicaCount <= 6; replicaCount++ {
		c := newTestCluster(t, replicaCount)
		majority := c.nodes[:replicaCount/2+1]
		c.shouldHold = func(m envelope) bool { return m.to >= len(majority) }
		c.advance(100)
		for _, node := range majority {
			node.stopGracefully()
		}
		for _, node := range majority {
			node.start()
		}
		c.expectCommitted(c.waitForPrimary().prepare(), true)
	}
}
