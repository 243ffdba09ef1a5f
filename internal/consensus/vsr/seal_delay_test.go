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
