package vsr

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// forceNineQuorums takes running replicas 0 and 1. Their ForkRecord then lacks their present history.
func (c *testCluster) forceNineQuorums() {
	for range wire.MaxForkCount + 1 {
		c.nodes[0].reboot(c.nodes[0].disk)
		c.forceQuorum()
		c.waitForPrimary()
	}
	c.expectConvergence()
	c.evictCommittedPrepares()
}

// evictCommittedPrepares makes the running replicas read those from their disks.
func (c *testCluster) evictCommittedPrepares() {
	for _, node := range c.nodes {
		if node.Replica != nil {
			node.log.evict(node.commit, 0, node)
		}
	}
}

func TestReplicaThatMissedNineForksFollows(t *testing.T) {
	c, _, _ := newRebootedMajority(t)
	c.forceNineQuorums()
	c.nodes[2].start()
	require.NoError(t, c.findRefusedReplica(2))
	c.expectConvergence()
}

func TestReplicaThatMissedNineForksKeepsAnOpThatTheyLack(t *testing.T) {
	for _, losesMetadata := range []bool{false, true} {
		c := newTestCluster(t, 3)
		c.isolate(1)
		kept := c.nodes[1].prepare()
		c.nodes[1].kill()
		c.shouldHold = nil
		c.nodes[2].reboot(c.nodes[2].disk)
		for range wire.MaxForkCount + 1 {
			c.nodes[0].reboot(c.nodes[0].disk)
			c.forceQuorum()
			c.waitForPrimary()
		}
		if losesMetadata {
			c.nodes[1].disk.metadata = wire.ReplicaMetadata{}
		}
		c.nodes[1].start()
		if c.findRefusedReplica(1) == nil || !c.nodes[1].hasSynced(kept) {
			t.Errorf("with losesMetadata %t, replica 1 has entered a fork that lacks its op %d", losesMetadata, kept.Op)
		}
	}
}

// drawFirstHistoryID returns the disk on which replica 0 has begun a history that no peer has seen.
func drawFirstHistoryID(t *testing.T) (c *testCluster, firstDisk testDisk) {
	c = newEmptyCluster(t, 3)
	c.shouldHold = func(m envelope) bool { return m.from == 0 }
	for _, node := range c.nodes {
		node.reboot(newRestoredDisk(wire.HistoryID{}, 9))
	}
	c.waitUntil("a history ID", func() bool { return !c.nodes[0].GetHistoryID().IsZero() })
	return c, c.nodes[0].disk.clone()
}

func TestRestoredDiskLeavesItsUnusedHistoryID(t *testing.T) {
	c, firstDisk := drawFirstHistoryID(t)
	c.nodes[0].reboot(testDisk{})
	c.expectConvergence()
	c.nodes[0].reboot(firstDisk)
	require.NoError(t, c.findRefusedReplica(0))
	c.expectConvergence()
}

func TestRestoredDiskKeepsItsHistoryIDBesideAnotherRestore(t *testing.T) {
	c, firstDisk := drawFirstHistoryID(t)
	for _, node := range c.nodes {
		node.reboot(newRestoredDisk(wire.HistoryID{}, 7))
	}
	c.expectConvergence()
	c.nodes[0].reboot(firstDisk)
	if c.findRefusedReplica(0) == nil {
		t.Error("a disk that was restored to op 9 has joined the history of a restore to op 7")
	}
}

func TestEmptyReplicaJoinsAfterNineForks(t *testing.T) {
	c, _, _ := newRebootedMajority(t)
	c.forceNineQuorums()
	c.nodes[2].reboot(testDisk{})
	require.NoError(t, c.findRefusedReplica(2))
}
