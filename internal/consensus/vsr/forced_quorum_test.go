package vsr

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// forceQuorum returns as soon as a node has accepted ForceQuorum. That node has synced nothing yet.
func (c *testCluster) forceQuorum() (initiator *testNode) {
	c.t.Helper()
	return c.forceQuorumWith(ForkOptions{})
}

func (c *testCluster) forceQuorumWith(options ForkOptions) (initiator *testNode) {
	c.t.Helper()
	c.advance(2 * GetDefaultLimits().FailureTicks)
	c.waitUntil("a forced quorum", func() bool {
		index := slices.IndexFunc(c.nodes, func(n *testNode) bool {
			return n.Replica != nil && n.ForceQuorum(options) == nil
		})
		initiator = c.nodes[max(index, 0)]
		return index >= 0
	})
	return initiator
}

// expectFork requires that all running nodes serve one history that forkCount forced quorums separate from ancestor.
func (c *testCluster) expectFork(ancestor wire.HistoryID, forkCount uint16) wire.Fork {
	c.t.Helper()
	c.expectConvergence()
	primary := c.waitForPrimary()
	id := primary.GetHistoryID()
	fork, exists := primary.GetForkRecord().FindFork(ancestor)
	if !exists || !id.IsSuccessorOf(ancestor) || primary.GetForkRecord().Forks[forkCount-1] != fork {
		c.t.Fatalf("the cluster serves history %s, expected fork %d of %s", id, forkCount, ancestor)
	}
	for _, node := range c.nodes {
		if node.Replica != nil && node.disk.metadata.ForkRecord != *primary.GetForkRecord() {
			c.t.Fatalf("replica %d has another fork record than the primary", node.index)
		}
	}
	return fork
}

// newRebootedMajority returns a cluster of 3 after a power loss that replica 2 has not survived.
func newRebootedMajority(t *testing.T) (c *testCluster, parentID wire.HistoryID, acknowledged *wire.PrepareHeader) {
	c = newTestCluster(t, 3)
	parentID, acknowledged = c.nodes[0].GetHistoryID(), c.nodes[1].prepare()
	c.nodes[2].kill()
	c.nodes[0].reboot(c.nodes[0].disk)
	c.nodes[1].reboot(c.nodes[1].disk)
	return c, parentID, acknowledged
}

func TestForcedQuorumContinuesTheLogOfASurvivingMinority(t *testing.T) {
	for name, restartSurvivor := range map[string]func(*testNode){
		"running":   func(*testNode) {},
		"restarted": (*testNode).start,
		"rebooted":  func(node *testNode) { node.reboot(node.disk) },
	} {
		for replicaCount := 3; replicaCount <= 6; replicaCount++ {
			t.Run(fmt.Sprintf("%s/%d replicas", name, replicaCount), func(t *testing.T) {
				c := newTestCluster(t, replicaCount)
				for range 2 {
					parentID, surviving := c.nodes[0].GetHistoryID(), c.waitForPrimary().prepare()
					for index, node := range c.nodes {
						if index <= replicaCount/2 {
							node.reboot(testDisk{})
						} else {
							restartSurvivor(node)
						}
					}
					c.forceQuorum()
					c.expectFork(parentID, 1)
					c.expectCommittedSurvives(surviving)
				}
			})
		}
	}
}

func TestForcedQuorumOfAnIdleClusterSharesItsWholeLogAndIsFollowed(t *testing.T) {
	for name, restart := range map[string]func(*testNode){
		"watermark": (*testNode).start,
		"reboot":    func(node *testNode) { node.reboot(node.disk) },
		"empty":     func(node *testNode) { node.reboot(testDisk{}) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3)
			parentID, acknowledged := c.nodes[0].GetHistoryID(), c.nodes[1].prepare()
			c.advance(3 * idleCommitTicks)
			c.nodes[2].kill()
			c.nodes[1].reboot(c.nodes[1].disk)
			for range wire.MaxForkCount {
				c.nodes[0].reboot(c.nodes[0].disk)
				c.forceQuorum()
				c.waitForPrimary()
			}
			restart(c.nodes[2])
			if fork := c.expectFork(parentID, wire.MaxForkCount); fork.Common != acknowledged.GetPosition() {
				t.Fatalf("the last common op is %d, expected %d", fork.Common.Op, acknowledged.Op)
			}
		})
	}
}

// The survivor is a deposed primary. The other disks have committed other ops in place of its last prepare.
func TestUncommittedOpsAreNotCommon(t *testing.T) {
	for _, isEmpty := range []bool{false, true} {
		c := newTestCluster(t, 3)
		parentID, acknowledged := c.nodes[0].GetHistoryID(), c.nodes[1].prepare()
		trustedDisk := c.nodes[0].disk.clone()
		if isEmpty {
			trustedDisk = testDisk{}
		}
		c.isolate(1)
		c.nodes[1].prepare()
		c.advance(100)
		c.commitAndForget()
		c.nodes[0].reboot(trustedDisk)
		c.nodes[2].kill()
		c.shouldHold = nil
		c.forceQuorum()
		if fork := c.expectFork(parentID, 1); fork.Common.Op != acknowledged.Op || fork.Head.Op != acknowledged.Op+1 {
			t.Fatalf("the fork is %+v, expected the last common op %d", fork, acknowledged.Op)
		}
	}
}

// Gateways and clients that have seen the lost forks move only to a successor.
func TestForkOfAnAbsentReplicaReplacesTheForksThatItHasMissed(t *testing.T) {
	c, rootID, _ := newRebootedMajority(t)
	for range 2 {
		c.nodes[0].reboot(c.nodes[0].disk)
		c.forceQuorum()
		c.waitForPrimary()
	}
	c.commitAndForget()
	lostID := c.nodes[0].GetHistoryID()
	c.nodes[0].reboot(testDisk{})
	c.nodes[1].reboot(testDisk{})
	c.advance(1000)
	c.nodes[2].start()
	c.forceQuorum()
	c.expectFork(rootID, 1)
	if id := c.nodes[2].GetHistoryID(); !id.IsSuccessorOf(lostID) {
		t.Fatalf("history %s is no successor of the lost history %s", id, lostID)
	}
}

func TestForceQuorumIsRefused(t *testing.T) {
	c := newTestCluster(t, 3)
	c.advance(200)
	require.ErrorIs(t, c.nodes[1].ForceQuorum(ForkOptions{}), ErrQuorumNotNeeded, "")
	c.shouldHold = func(m envelope) bool { return len(m.Prepares) > 0 }
	c.nodes[1].prepare()
	c.nodes[2].kill()
	c.nodes[0].reboot(c.nodes[0].disk)
	c.advance(200)
	require.ErrorText(t, c.nodes[0].ForceQuorum(ForkOptions{}), "replica 1 has a later log")
	c.nodes[1].kill()
	c.advance(200)
	require.ErrorText(t, c.nodes[0].ForceQuorum(ForkOptions{}), "1 of the 2 replicas")
	c.nodes[2].start()
	c.forceQuorum()
	c.expectConvergence()
}

func TestRepeatedForceQuorumBeginsNoHistoryWhileTheFoundersFetchTheLog(t *testing.T) {
	c, parentID, _ := newRebootedMajority(t)
	c.nodes[1].reboot(testDisk{})
	c.shouldHold = func(m envelope) bool { return m.Type.IsBulk() }
	initiator := c.forceQuorum()
	c.advance(100)
	c.expectWaitReason(1, "fetching the log with which its history began")
	require.ErrorIs(t, initiator.ForceQuorum(ForkOptions{}), ErrQuorumNotNeeded, "")
	c.expectFork(parentID, 1)
}

func TestInterruptedForceQuorumCanBeRepeated(t *testing.T) {
	for name, isEmpty := range map[string]bool{"intact founder": false, "empty founder": true} {
		t.Run(name, func(t *testing.T) {
			c, parentID, acknowledged := newRebootedMajority(t)
			if isEmpty {
				c.nodes[1].reboot(testDisk{})
			}
			c.forceQuorum()
			c.nodes[1].start()
			c.advance(500)
			c.expectStatus(1, wire.StatusRecovering)
			c.forceQuorum()
			c.expectFork(parentID, 2)
			c.expectCommittedSurvives(acknowledged)
		})
	}
}

// Only the initiator has the last op. Its disk is erased before the other founders have fetched that.
func TestForkDoesNotServeWithoutItsInheritedLog(t *testing.T) {
	c := newTestCluster(t, 3)
	parentID := c.nodes[0].GetHistoryID()
	c.shouldHold = func(m envelope) bool { return m.Type.IsBulk() }
	last := c.nodes[1].prepare()
	for _, node := range c.nodes {
		node.reboot(node.disk)
	}
	initiator := c.forceQuorum()
	c.advance(20)
	initiator.reboot(testDisk{})
	c.shouldHold = nil
	c.advance(500)
	c.expectWaitReason(0, "repeat packlog recover")
	require.ErrorText(t, c.nodes[0].ForceQuorum(ForkOptions{}), "--abandon-inherited-log")
	c.forceQuorumWith(ForkOptions{AbandonsInheritedLog: true})
	if fork := c.expectFork(parentID, 2); fork.Common.Op >= last.Op || fork.Head.Op >= last.Op {
		t.Fatalf("the fork is %+v, expected one before op %d", fork, last.Op)
	}
}

// Replica 1 restarts without knowing of the commit of its last op.
func TestDiskWithAbandonedOpsDoesNotFollowTheFork(t *testing.T) {
	for name, isEmpty := range map[string]bool{"old disk": false, "empty disk": true} {
		t.Run(name, func(t *testing.T) {
			c, _ := newBareMajority(t, 3)
			parentID, trustedDisk := c.nodes[0].GetHistoryID(), c.nodes[0].disk.clone()
			if isEmpty {
				trustedDisk = testDisk{}
			}
			abandoned := c.commitAndForget()
			c.nodes[1].kill()
			c.nodes[0].reboot(trustedDisk)
			c.nodes[2].start()
			c.forceQuorum()
			c.expectFork(parentID, 1)

			c.nodes[1].start()
			c.advance(300)
			c.expectWaitReason(1, "refuse each other")
			if !c.nodes[1].hasSynced(abandoned) {
				t.Fatalf("replica 1 has discarded op %d", abandoned.Op)
			}
			require.NoError(t, c.findOutage())
		})
	}
}

// Replica 2 has claimed a generation with a fast clock. It is paused tickCount ticks after ForceQuorum, and its
// replacement commits an op with replica 1. It then resumes beside replica 0, and gets the messages that were delayed.
func TestPausedFounderDoesNotOutrankItsReplacement(t *testing.T) {
	for _, tickCount := range []int{0, 4, 5, 300} {
		for _, isEmpty := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d ticks, empty %t", tickCount, isEmpty), func(t *testing.T) {
				c := newTestCluster(t, 3)
				founder := c.nodes[2]
				if founder.clockOffset = time.Hour; isEmpty {
					founder.disk = testDisk{}
				}
				c.shouldHold = func(m envelope) bool { return m.Type == wire.PeerRecoveryResponse }
				for _, node := range c.nodes {
					node.reboot(node.disk)
				}
				c.forceQuorum()
				c.advance(tickCount)
				c.isolate(2)
				c.advance(10)
				c.shouldHold = nil
				c.replacePausedNode(2)
				c.isolate(0)
				c.advance(100)
				acknowledged := c.commitAndForget()

				c.nodes[1].kill()
				c.nodes[2], founder.isDiverged = founder, true
				c.release(func(m envelope) bool { return m.Type == wire.PeerFork })
				c.shouldHold = nil
				require.NoError(t, c.findLostOp(acknowledged))
				c.expectStatus(2, wire.StatusRecovering)
				c.nodes[1].start()
				c.expectCommittedSurvives(acknowledged)
			})
		}
	}
}

// The witness and a copy of the sealed disk cannot know of the fork. They serve the earlier history until they hear it.
func TestCopyOfASealFromBeforeAForkServesOnlyTheEarlierHistory(t *testing.T) {
	c, _ := newBareMajority(t, 3)
	parentID, snapshot := c.nodes[0].GetHistoryID(), c.nodes[0].stopGracefully()
	c.nodes[1].kill()
	c.nodes[0].start()
	c.nodes[2].start()
	c.forceQuorum()
	c.expectFork(parentID, 1)
	acknowledged := c.commitAndForget()
	c.nodes[2].kill()
	c.nodes[0].reboot(snapshot)
	c.nodes[1].start()
	if id := c.waitForPrimary().GetHistoryID(); id != parentID {
		t.Fatalf("the copy serves history %s, expected %s", id, parentID)
	}
	c.nodes[2].start()
	if c.advance(100); c.findPrimary() != nil || !c.nodes[2].hasSynced(acknowledged) {
		t.Fatalf("expected no primary, and op %d on replica 2", acknowledged.Op)
	}
	c.expectWaitReason(0, "refuse each other")
}

func TestProcessFromBeforeAForkServesOnlyTheEarlierHistory(t *testing.T) {
	c, _ := newBareMajority(t, 5)
	parentID, paused := c.nodes[0].GetHistoryID(), c.nodes[0]
	c.nodes[0] = &testNode{cluster: c}
	c.nodes[0].reboot(paused.disk)
	c.forceQuorum()
	c.expectFork(parentID, 1)
	acknowledged := c.commitAndForget()
	c.isolate(1, 2)
	c.nodes[0], paused.isDiverged = paused, true
	c.nodes[3].start()
	c.nodes[4].start()
	if c.advance(200); c.waitForPrimary().GetHistoryID() != parentID {
		t.Fatalf("expected a primary of history %s", parentID)
	}
	c.shouldHold = nil
	if c.advance(100); c.findPrimary() != nil || !c.nodes[1].hasSynced(acknowledged) {
		t.Fatalf("expected no primary, and op %d on replica 1", acknowledged.Op)
	}
}

// Replicas 4 and 5 miss the replacement of replica 2, whose old process then joins the forced quorum.
func TestTrustedEmptyDiskAndResumedProcessServeOnlyAFork(t *testing.T) {
	c := newTestCluster(t, 6)
	parentID, lagging := c.nodes[0].GetHistoryID(), slices.Clone(c.nodes[4:])
	c.nodes[4], c.nodes[5] = &testNode{}, &testNode{}
	paused := c.replacePausedNode(2)
	acknowledged := c.commitAndForget()
	c.nodes[1].kill()
	c.nodes[3].kill()
	c.nodes[2], c.nodes[4], c.nodes[5] = paused, lagging[0], lagging[1]
	for _, node := range c.nodes {
		node.isDiverged = true
	}
	c.nodes[0].reboot(testDisk{})
	c.advance(500)
	c.forceQuorum()
	if fork := c.expectFork(parentID, 1); fork.Common.Op >= acknowledged.Op {
		t.Fatalf("the last common op is %d, expected one before the lost op %d", fork.Common.Op, acknowledged.Op)
	}
}

// The quorum is forced while replica 2 starts. Replicas 1 and 2 resume before they hear of it.
func TestForkThatHasNotServedFencesNoMajority(t *testing.T) {
	c, _ := newBareMajority(t, 3)
	c.nodes[0].reboot(c.nodes[0].disk)
	c.advance(200)
	require.NoError(t, c.nodes[0].ForceQuorum(ForkOptions{}))
	c.isolate(0)
	c.nodes[2].start()
	c.waitForPrimary()
	c.shouldHold = nil
	require.NoError(t, c.findOutage())
	c.expectWaitReason(0, "replica 1 has history")
}

func TestFounderOfAnEventLogDoesNotWaitForTheLogOfAnAbsentReplica(t *testing.T) {
	c, _, _ := newRebootedMajority(t)
	c.nodes[0].advanceCommit(c.nodes[0].GetHead().Op)
	c.nodes[1].reboot(testDisk{})
	c.nodes[1].Limits.KeepsDataInLog = true
	c.forceQuorum()
	if isTransferRequested := c.reconnectAfterRecycling(); !isTransferRequested {
		t.Fatalf("the founder requests no checkpoint: %s", c.nodes[1].DescribeLogWait())
	}
}

// Version 0.4 joins a history without its record.
func TestReplicaWithoutTheForkRecordLearnsIt(t *testing.T) {
	c, parentID, _ := newRebootedMajority(t)
	c.forceQuorum()
	c.nodes[2].reboot(testDisk{metadata: wire.ReplicaMetadata{HistoryID: c.waitForPrimary().GetHistoryID()}})
	c.expectFork(parentID, 1)
}

func TestForceQuorumIsRefusedBeforeTheFirstOp(t *testing.T) {
	c := newEmptyCluster(t, 3)
	c.waitUntil("the bootstrap", func() bool { return c.nodes[0].Bootstrap() == nil })
	c.shouldHold = func(m envelope) bool { return m.Type == wire.PeerDoViewChange }
	c.waitForVerification(0)
	c.advance(200)
	require.ErrorText(t, c.nodes[0].ForceQuorum(ForkOptions{}), "replica 0 is empty")
}

func TestForceQuorumIsRefusedRightAfterEnteringAForkWithALaterLog(t *testing.T) {
	c := newTestCluster(t, 3)
	c.nodes[1].prepare()
	oldDisk := c.nodes[0].disk.clone()
	acknowledged := c.nodes[1].prepare()
	c.nodes[0].reboot(oldDisk)
	c.nodes[1].reboot(c.nodes[1].disk)
	c.nodes[2].reboot(testDisk{})
	c.shouldHold = func(m envelope) bool { return m.Type != wire.PeerHeartbeat }
	initiator, parentID := c.forceQuorum(), c.nodes[0].GetHistoryID()
	// The message that makes replica 0 enter the fork is its last one from initiator.
	c.shouldHold = func(m envelope) bool {
		return m.from == initiator.index && (m.to != 0 || !c.nodes[0].IsInHistory(parentID))
	}
	c.waitUntil("replica 0 in the fork", func() bool { return c.nodes[0].GetHistoryID() != parentID })
	require.ErrorText(t, c.nodes[0].ForceQuorum(ForkOptions{}), "replica 1 has a later log")
	c.shouldHold = nil
	c.expectConvergence()
	c.expectCommittedSurvives(acknowledged)
}

func TestForceQuorumIsRefusedBeforeTheInitiatorHasAnnouncedItsFork(t *testing.T) {
	c := newTestCluster(t, 3)
	c.nodes[1].prepare()
	oldDisk := c.nodes[0].disk.clone()
	acknowledged := c.nodes[1].prepare()
	c.nodes[0].reboot(oldDisk)
	c.nodes[1].reboot(c.nodes[1].disk)
	c.nodes[2].reboot(testDisk{})
	c.shouldHold = func(m envelope) bool { return m.Type != wire.PeerHeartbeat }
	initiator, parentID := c.forceQuorum(), c.nodes[0].GetHistoryID()
	// Replica 0 learns the fork from replica 2, and its last message from initiator names the parent.
	c.shouldHold = func(m envelope) bool { return m.from == initiator.index && m.to == 0 || len(m.Prepares) > 0 }
	c.waitUntil("replica 0 in the fork", func() bool { return c.nodes[0].GetHistoryID() != parentID })
	require.ErrorText(t, c.nodes[0].ForceQuorum(ForkOptions{}), "replica 1 has a later log")
	c.shouldHold = nil
	c.expectConvergence()
	c.expectCommittedSurvives(acknowledged)
}
