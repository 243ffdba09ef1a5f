package vsr

import (
	"strings"
	"testing"
)

func (c *testCluster) expectNoForkAdvice(indexes ...int) {
	c.t.Helper()
	for _, index := range indexes {
		if reason := c.nodes[index].DescribeWait(); strings.Contains(reason, "packlog recover") {
			c.t.Fatalf("replica %d waits because %q, expected no advice of a forced quorum", index, reason)
		}
	}
}

func TestEmptyingTheAwaitedReplicaEndsTheWaitForItsRecovery(t *testing.T) {
	c := newTestCluster(t, 3)
	c.isolate(0)
	acknowledged := c.waitForPrimary().prepare()
	c.shouldHold = nil
	for _, node := range c.nodes {
		node.reboot(node.disk)
	}
	c.shouldHold = func(m envelope) bool { return m.to == 0 && len(m.Prepares) > 0 }
	c.advance(500)
	c.expectWaitReason(1, "move its data directory away and start it empty; but if another disk is an old copy")
	c.expectNoForkAdvice(0, 1, 2)
	c.nodes[0].reboot(testDisk{})
	c.shouldHold = nil
	c.expectCommittedSurvives(acknowledged)
}

func TestEmptyingADivergedReplicaEndsTheWaitAfterAPowerLoss(t *testing.T) {
	for lostViewCount := range 3 {
		c := newDivergedCluster(t, 3*lostViewCount, 0)
		c.shouldHold = nil
		for _, node := range c.nodes {
			commit := node.commit
			node.reboot(node.disk)
			node.advanceCommit(commit)
		}
		c.advance(500)
		c.expectWaitReason(0, "empty")
		c.expectWaitReason(0, "replicas [1]")
		c.expectNoForkAdvice(0, 1, 2)
		c.nodes[1].reboot(testDisk{})
		c.expectConvergence()
	}
}

func TestAbsentReplicaIsEmptiedOnlyBesideIntactDisks(t *testing.T) {
	const emptyAdvice = "start them, with empty data directories"
	c := newTestCluster(t, 3)
	acknowledged := c.waitForPrimary().prepare()
	c.nodes[2].kill()
	intactDisk := c.nodes[1].disk.clone()
	c.nodes[0].reboot(c.nodes[0].disk)
	c.nodes[1].reboot(testDisk{})
	c.advance(100)
	c.expectWaitReason(0, "have not replied; if they are gone for good, run packlog recover")
	c.nodes[1].reboot(intactDisk)
	c.advance(100)
	c.expectWaitReason(0, emptyAdvice)
	c.expectWaitReason(0, "but if another disk is an old copy, empty none")
	c.nodes[2].reboot(testDisk{})
	c.expectCommittedSurvives(acknowledged)
}

func TestRecoveryNamesThePeerThatSyncsNoReservation(t *testing.T) {
	c := newTestCluster(t, 3)
	c.nodes[2].isDiskPaused = true
	c.nodes[0].reboot(c.nodes[0].disk)
	c.advance(100)
	c.expectWaitReason(0, "replicas [2] have not replied; they are running, so check their disks and links")
	c.expectNoForkAdvice(0)
}

func TestReplicaThatIsLostDuringTheBootstrapIsStartedEmpty(t *testing.T) {
	for _, hasJoined := range []bool{false, true} {
		c := newEmptyCluster(t, 3)
		c.waitUntil("the bootstrap", func() bool { return c.nodes[0].Bootstrap() == nil })
		c.nodes[2].kill()
		if !hasJoined {
			c.nodes[1].reboot(testDisk{})
		}
		c.advance(200)
		c.expectNoForkAdvice(0, 1)
		c.expectWaitReason(0, "with empty data directories")
		c.expectWaitReason(1, "with empty data directories")
		c.nodes[2].reboot(testDisk{})
		c.expectConvergence()
	}
}
