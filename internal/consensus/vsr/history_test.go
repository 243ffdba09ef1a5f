package vsr

import (
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func (c *testCluster) expectWaitReason(index int, expected string) {
	c.t.Helper()
	if actual := c.nodes[index].DescribeWait(); !strings.Contains(actual, expected) {
		c.t.Fatalf("replica %d waits because %q, expected %q", index, actual, expected)
	}
}

// newRestoredDisk returns a disk as a restore leaves it, with opCount ops of view 0.
func newRestoredDisk(historyID wire.HistoryID, opCount int) testDisk {
	disk := testDisk{metadata: wire.ReplicaMetadata{WasVerified: true, HistoryID: historyID}}
	var head wire.PrepareHeader
	for range opCount {
		prepare := wire.NewPrepare(wire.PrepareHeader{Parent: head.Checksum, Op: head.Op + 1, Commit: head.Op}, nil)
		disk.log, head = append(disk.log, prepare), prepare.PrepareHeader
	}
	return disk
}

func TestEmptyClusterWaitsForBootstrapEvenIfTrusted(t *testing.T) {
	for replicaCount := 3; replicaCount <= 6; replicaCount++ {
		c := newEmptyCluster(t, replicaCount)
		c.advance(500)
		for index := range c.nodes {
			require.ErrorText(t, c.nodes[index].ForceQuorum(ForkOptions{}), "is empty")
			c.expectStatus(index, wire.StatusRecovering)
			c.expectWaitReason(index, "packlog bootstrap")
		}
		require.NoError(t, c.nodes[0].Bootstrap())
		c.expectConvergence()
	}
}

func TestBootstrapIsRefusedUnlessEveryReplicaIsConnectedAndEmpty(t *testing.T) {
	c := newEmptyCluster(t, 3)
	expectRefusal := func(index int, expected string) {
		t.Helper()
		if err := c.nodes[index].Bootstrap(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("Bootstrap returns %v, expected %q", err, expected)
		}
	}
	c.nodes[2].kill()
	c.advance(100)
	expectRefusal(0, "replicas [2]")
	expectRefusal(1, "only replica 0")
	c.nodes[1].reboot(newRestoredDisk(wire.HistoryID{1}, 1))
	c.advance(100)
	expectRefusal(0, "not new")
}

func TestBootstrapChangesNoExistingHistory(t *testing.T) {
	c := newTestCluster(t, 3)
	expected, acknowledged := c.nodes[0].GetHistoryID(), c.nodes[1].prepare()
	require.NoError(t, c.nodes[0].Bootstrap())
	c.nodes[0].reboot(testDisk{})
	c.waitUntil("the empty replica to join", func() bool { return c.nodes[0].Bootstrap() == nil })
	c.expectCommittedSurvives(acknowledged)
	if actual := c.nodes[0].GetHistoryID(); actual != expected {
		t.Fatalf("history is %s, expected %s", actual, expected)
	}
}

func TestReplicasRestoredToDifferentOpsRefuseEachOther(t *testing.T) {
	for name, historyID := range map[string]wire.HistoryID{"by this release": {}, "by the first release": {1}} {
		t.Run(name, func(t *testing.T) {
			c := newEmptyCluster(t, 3)
			for index, opCount := range []int{9, 9, 23} {
				c.nodes[index].reboot(newRestoredDisk(historyID, opCount))
			}
			c.advance(500)
			for index := range c.nodes {
				c.expectStatus(index, wire.StatusRecovering)
				c.expectWaitReason(index, "refuse each other")
			}
			c.nodes[2].reboot(testDisk{})
			if head := c.waitForPrimary().GetHead(); head.Op != 10 {
				t.Fatalf("the first view begins at op %d, expected 10", head.Op)
			}
			c.expectConvergence()
		})
	}
}

func TestEachStartOfRestoredDisksBeginsAnotherHistory(t *testing.T) {
	c := newEmptyCluster(t, 3)
	historyIDs := map[wire.HistoryID]bool{}
	restored := newRestoredDisk(wire.HistoryID{}, 9)
	for round, firstDisk := range []testDisk{restored, restored, {}} {
		clear(c.committed)
		for index, disk := range []testDisk{firstDisk, restored, restored} {
			c.nodes[index].reboot(disk)
		}
		c.expectCommittedSurvives(&restored.log[8].PrepareHeader)
		historyIDs[c.nodes[0].GetHistoryID()] = true
		if len(historyIDs) != round+1 {
			t.Fatalf("start %d continues an earlier history", round)
		}
	}
}

func TestRestoredMajorityServesAfterTrustWhileAReplicaIsMissing(t *testing.T) {
	c := newEmptyCluster(t, 3)
	restored := newRestoredDisk(wire.HistoryID{}, 9)
	c.nodes[0].kill()
	for _, node := range c.nodes[1:] {
		node.reboot(restored)
	}
	c.forceQuorum()
	c.expectCommittedSurvives(&restored.log[8].PrepareHeader)
}

func TestReplicaOfAnotherHistoryNeitherDisturbsNorCapturesAnEmptyOne(t *testing.T) {
	c := newTestCluster(t, 5)
	acknowledged := c.nodes[1].prepare()
	foreignDisk := newRestoredDisk(wire.HistoryID{1}, 50)
	foreignDisk.metadata.View = 100
	c.nodes[4].reboot(foreignDisk)
	c.isolate(0, 4)
	c.nodes[0].reboot(testDisk{})
	c.advance(200)
	c.shouldHold = nil
	c.waitForVerification(0)
	c.expectWaitReason(4, "refuse each other")
	if view := c.waitForPrimary().view; view != 1 {
		t.Fatalf("the cluster is in view %d, expected 1", view)
	}
	c.nodes[4].kill()
	c.expectCommittedSurvives(acknowledged)
}

func TestLogsWithoutAnyMetadataServeAfterTrust(t *testing.T) {
	c := newTestCluster(t, 3)
	acknowledged := c.nodes[1].prepare()
	for _, node := range c.nodes {
		node.reboot(testDisk{metadata: wire.ReplicaMetadata{WasVerified: true}, log: node.disk.log})
	}
	c.advance(200)
	c.expectWaitReason(0, "--trust-disk")
	c.forceQuorum()
	c.expectCommittedSurvives(acknowledged)
}
