package vsr

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// newClusterWithStandbys returns the voters 0 to 2 in one region, and the learners 3 to 5 in another.
func newClusterWithStandbys(t *testing.T) *testCluster {
	c := newClusterWithLearners(t, 3, 3)
	for _, node := range c.nodes {
		node.SetRegions(wire.Regions{3: "west", 4: "west", 5: "west"})
	}
	c.advance(1)
	return c
}

func (c *testCluster) findRelay() int {
	return slices.IndexFunc(c.waitForPrimary().primary.relays.targets[:], func(set wire.MemberSet) bool {
		return set != 0
	})
}

// expectCopyCount prepares one op per tick. It requires that the later ones cross between the regions expectedCount
// times each, and reach every running node within their tick.
func (c *testCluster) expectCopyCount(expectedCount int, isLost func(envelope) bool) {
	c.t.Helper()
	const settlingTicks = 150 // A lost repair response costs Limits.RepairTicks.
	copyCount := 0
	c.shouldHold = func(m envelope) bool {
		if m.from < 3 != (m.to < 3) {
			copyCount += len(m.Prepares)
		}
		return isLost != nil && isLost(m)
	}
	for tick := range 2 * settlingTicks {
		copyCount = 0
		prepare := c.nodes[1].prepare()
		if c.advance(1); tick < settlingTicks {
			continue
		}
		if copyCount != expectedCount {
			c.t.Fatalf("op %d has crossed %d times, expected %d", prepare.Op, copyCount, expectedCount)
		}
		for _, node := range c.nodes {
			if node.Replica != nil && node.commit != prepare.Op {
				c.t.Fatalf("replica %d has commit %d, expected %d", node.index, node.commit, prepare.Op)
			}
		}
	}
}

func TestPreparesCrossToARegionOnce(t *testing.T) {
	c := newClusterWithStandbys(t)
	for range 2 {
		c.expectCopyCount(1, nil)
		c.nodes[c.findRelay()].kill()
	}
	c.expectCopyCount(1, nil)
}

func TestRelayThatGetsOnlyHeartbeatsIsReplaced(t *testing.T) {
	c := newClusterWithStandbys(t)
	relay := c.findRelay()
	c.expectCopyCount(1, func(m envelope) bool { return m.from < 3 && m.to == relay && m.Type.IsBulk() })
}

func TestStandbyThatNoRelayReachesGetsPreparesDirectly(t *testing.T) {
	c := newClusterWithStandbys(t)
	c.expectCopyCount(2, func(m envelope) bool { return m.from >= 3 && m.to == 5 })
}

func TestRepairStaysWithinTheRegion(t *testing.T) {
	c := newClusterWithStandbys(t)
	c.shouldHold = func(m envelope) bool { return m.Type == wire.PeerPrepare && (m.to == 0 || m.to == 5) }
	for range 200 {
		c.nodes[1].prepare()
	}
	c.shouldHold = func(m envelope) bool {
		if m.Type == wire.PeerRequestPrepares && m.from < 3 != (m.to < 3) {
			t.Fatalf("replica %d asks replica %d for prepares, expected its own region", m.from, m.to)
		}
		return false
	}
	headOp := c.nodes[1].GetHead().Op
	c.waitUntil("the repair", func() bool { return min(c.nodes[0].commit, c.nodes[5].commit) == headOp })
}
