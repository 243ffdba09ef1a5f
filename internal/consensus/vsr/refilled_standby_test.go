package vsr

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// expectRefilledIDs requires that only the replica at refilledIndex has recorded a refill, in the history id.
func (c *testCluster) expectRefilledIDs(refilledIndex int, id wire.HistoryID) {
	c.t.Helper()
	for _, node := range c.nodes {
		var expected wire.HistoryID
		if node.index == refilledIndex {
			expected = id
		}
		if actual := node.disk.metadata.RefilledID; actual != expected {
			c.t.Fatalf("replica %d was refilled in history %s, expected %s", node.index, actual, expected)
		}
	}
}

func TestOnlyTheSecondDiskOfALearnerRecordsARefill(t *testing.T) {
	c := newClusterWithStandbys(t)
	rootID := c.nodes[0].GetHistoryID()
	for index, disk := range map[int]testDisk{0: {}, 3: {}, 4: c.nodes[4].disk} {
		c.nodes[index].reboot(disk)
	}
	c.expectConvergence()
	c.expectRefilledIDs(3, rootID)
	for _, node := range c.nodes[:3] {
		node.kill()
	}
	c.advance(100)
	require.NoError(t, c.nodes[5].ForceQuorum(newPromotion(3, 4, 5)))
	c.waitForEpoch(2)
	c.nodes[0].reboot(testDisk{}) // The fork has seen no disk of it.
	c.expectConvergence()
	c.expectRefilledIDs(3, rootID)
}

// A founder has claimed no generation.
func TestSecondDiskOfADemotedFounderRecordsARefill(t *testing.T) {
	c, forkID := newPromotedCluster(t, 0)
	for _, node := range c.nodes[:3] {
		node.reboot(testDisk{})
	}
	c.expectConvergence()
	require.NoError(t, c.waitForPrimary().prepareChange(change{Promote: []int{0}, Demote: []int{3}}))
	c.waitForEpoch(3)
	c.nodes[3].reboot(testDisk{})
	c.expectConvergence()
	c.expectRefilledIDs(3, forkID)
}
