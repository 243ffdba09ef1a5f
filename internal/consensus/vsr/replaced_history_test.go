package vsr

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// newPromotedCluster returns the promoted replicas 3 to 5. The others are stopped, and have lostCount later ops.
func newPromotedCluster(t *testing.T, lostCount int) (c *testCluster, forkID wire.HistoryID) {
	c = newClusterWithStandbys(t)
	c.isolate(3, 4, 5)
	for _, node := range c.nodes[:3] {
		node.isDiverged = true
	}
	for range lostCount {
		c.nodes[1].prepare()
	}
	for _, node := range c.nodes[:3] {
		node.kill()
	}
	c.advance(100)
	require.NoError(t, c.nodes[5].ForceQuorum(newPromotion(3, 4, 5)))
	return c, c.waitForEpoch(2).GetServedFork()
}

func TestNoticeOfAForkEndsVotingForGood(t *testing.T) {
	c, forkID := newPromotedCluster(t, 0)
	for _, node := range c.nodes[:3] {
		node.start()
	}
	c.waitForEpoch(1)
	for _, node := range c.nodes[:3] {
		node.HandleServedFork(forkID)
	}
	c.advance(1)
	for _, node := range c.nodes[:3] {
		node.reboot(node.disk)
	}
	c.advance(300)
	for _, node := range c.nodes[:3] {
		c.expectStatus(node.index, wire.StatusRecovering)
		if actual := node.GetServedFork(); actual != forkID {
			t.Fatalf("replica %d knows the fork %s, expected %s", node.index, actual, forkID)
		}
	}
}

func TestNotifiedReplicaWithoutLostOpsFollows(t *testing.T) {
	c, forkID := newPromotedCluster(t, 0)
	for _, node := range c.nodes[:3] {
		node.start()
		node.HandleServedFork(forkID)
	}
	c.advance(100)
	c.expectVoters(3, 4, 5)
}

// The links of the emptied replica to the promoted region work later than the others.
func TestEmptyDiskDoesNotJoinAReplacedHistory(t *testing.T) {
	c, forkID := newPromotedCluster(t, 1)
	c.shouldHold = nil
	for _, node := range c.nodes[:3] {
		node.start()
	}
	c.advance(100)
	c.isolate(3, 4, 5)
	c.nodes[0].reboot(testDisk{})
	c.advance(100)
	c.expectWaitReason(0, "packlog recover has replaced that of replica 1")
	c.shouldHold = nil
	if c.advance(100); c.nodes[0].GetHistoryID() != forkID {
		t.Fatalf("replica 0 has history %s, expected %s", c.nodes[0].GetHistoryID(), forkID)
	}
}

// The resumed old process of replica 2 sends to replica 0, which knows that it is superseded.
func TestSupersededProcessIsNoFounder(t *testing.T) {
	c := newTestCluster(t, 3)
	paused := c.replacePausedNode(2)
	c.nodes[1].kill()
	c.nodes[2], paused.isDiverged = paused, true
	c.shouldHold = func(m envelope) bool { return m.to == 2 }
	c.advance(2 * GetDefaultLimits().RepairTicks)
	require.ErrorText(t, c.nodes[0].ForceQuorum(ForkOptions{}), "1 of the 2 replicas")
}

// A corrupt last record looks like a torn write.
func TestReplacedLogThatHasLostItsEndProvesNothing(t *testing.T) {
	c, _ := newPromotedCluster(t, 2)
	c.shouldHold = nil
	node := c.nodes[1]
	node.start()
	c.advance(100)
	if node.reboot(node.disk); !node.getVoterLog().IsCurrent {
		t.Fatal("the intact log is not current")
	}
	node.disk.log = node.disk.log[:len(node.disk.log)-1]
	if node.reboot(node.disk); node.getVoterLog() != (wire.VoterLog{}) {
		t.Fatalf("the shortened log counts as %+v", node.getVoterLog())
	}
}

// newClusterWithAnOverwrittenOp has stopped replica 1, which has an op that the others have overwritten with a
// committed one.
func newClusterWithAnOverwrittenOp(t *testing.T) (c *testCluster, forkID wire.HistoryID) {
	c = newTestCluster(t, 3)
	return c, c.overwriteLastOp()
}

func (c *testCluster) overwriteLastOp() (forkID wire.HistoryID) {
	c.isolate(1)
	overwritten := c.nodes[1].prepare()
	c.nodes[1].kill()
	c.shouldHold = nil
	if head := c.waitForPrimary().GetHead(); head.Op != overwritten.Op || head.View == overwritten.View {
		c.t.Fatalf("op %d of view %d is committed, expected another op %d", head.Op, head.View, overwritten.Op)
	}
	return wire.NewForkHistoryID(1<<16, c.nodes[0].GetHistoryID(), 0)
}

// expectUncommittedCopy requires that replica 0 fetches the last op of replica 1, and that neither commits it.
func (c *testCluster) expectUncommittedCopy(forkID wire.HistoryID) {
	c.t.Helper()
	require.NoError(c.t, c.checkUncommittedCopy(forkID))
}

func (c *testCluster) checkUncommittedCopy(forkID wire.HistoryID) error {
	c.t.Helper()
	head := c.nodes[1].GetHead()
	c.waitUntil("replica 0 to sync the last op of replica 1", func() bool { return c.nodes[0].hasSynced(head) })
	for _, node := range c.nodes[:2] {
		node.HandleServedFork(forkID)
	}
	c.advance(100)
	for _, node := range c.nodes[:2] {
		if node.commit >= head.Op {
			return fmt.Errorf("replica %d has committed op %d, expected an op before %d",
				node.index, node.commit, head.Op)
		}
	}
	return nil
}

func TestReplacedHistoryDoesNotCountARefilledDisk(t *testing.T) {
	c, forkID := newClusterWithAnOverwrittenOp(t)
	c.nodes[0].reboot(testDisk{})
	c.nodes[2].reboot(testDisk{})
	c.nodes[1].start()
	c.expectUncommittedCopy(forkID)
}

func TestReplacedHistoryDoesNotCountADiskThatHasLostItsLastOp(t *testing.T) {
	for name, isDetected := range map[string]bool{"detected corruption": true, "apparent torn write": false} {
		t.Run(name, func(t *testing.T) {
			c, forkID := newClusterWithAnOverwrittenOp(t)
			node := c.nodes[0]
			node.HandleServedFork(forkID)
			c.advance(1)
			c.nodes[2].kill()
			disk, head := node.disk.clone(), node.GetHead()
			disk.log, disk.metadata.IdleCommit = disk.log[:head.Op-1], wire.Position{}
			if isDetected {
				disk.metadata.LostView, disk.metadata.LostOp = head.View, head.Op
				disk.metadata.SuccessorID, disk.metadata.ReplacedHead = wire.HistoryID{}, wire.Position{}
			}
			node.reboot(disk)
			c.nodes[1].start()
			c.expectUncommittedCopy(forkID)
		})
	}
}

// The copy precedes the view that has overwritten the op, and its start is like one after a power loss.
func TestKnownBugReplacedHistoryCountsAnOldCopyOfADisk(t *testing.T) {
	c := newTestCluster(t, 3)
	oldCopy := c.nodes[0].disk.clone()
	forkID := c.overwriteLastOp()
	c.nodes[2].kill()
	c.nodes[0].isDiverged, c.nodes[1].isDiverged = true, true // Otherwise the harness fails at the commit.
	c.nodes[0].reboot(oldCopy)
	c.nodes[1].start()
	knownbug.ExpectFailure(t, c.checkUncommittedCopy(forkID))
}
