package vsr

import (
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// Each of the first tests scripts the counterexample to one weakening of the recovery rule.

func TestEmptiedBackupFormsNoViewWithALaggingReplica(t *testing.T) {
	c := newTestCluster(t, 3)
	c.isolate(0)
	acknowledged := c.nodes[1].prepare()
	c.expectCommitted(acknowledged, true)
	c.isolate(1)
	c.nodes[2].reboot(testDisk{})
	c.advance(1000)
	c.expectStatus(2, wire.StatusRecovering)
	if c.nodes[0].view != 1 {
		t.Fatalf("replica 0 is in view %d, expected 1", c.nodes[0].view)
	}
	c.expectConvergence()
}

func TestReplyFromBeforeThePrimaryRestartedDoesNotCount(t *testing.T) {
	c := newTestCluster(t, 3)
	a, primary, b := c.nodes[0], c.nodes[1], c.nodes[2]
	oldDisk := a.disk.clone()
	primary.isDiskPaused = true
	c.shouldHold = func(m envelope) bool {
		return m.Type == wire.PeerPrepareOK || m.to == b.index && m.Type.IsBulk()
	}
	prepare := primary.prepare()
	c.shouldHold = func(m envelope) bool {
		m.RecordsReservations = false // As beside version 0.5, the claim does not await the primary's disk.
		return m.Type.IsBulk()
	}
	a.reboot(oldDisk)
	c.advance(5) // B answers the recovery of A, without the op.

	c.shouldHold = func(m envelope) bool {
		return m.from == b.index && m.to == a.index || m.to == a.index && m.Type.IsBulk()
	}
	c.release(func(m envelope) bool { return m.to == b.index || m.Type == wire.PeerPrepareOK })
	c.expectCommitted(prepare, false) // The claim of A has fenced its delayed acknowledgement.
	primary.start()                   // It has not synced the op, and now answers without it.
	c.advance(10)
	c.expectStatus(a.index, wire.StatusRecovering)
	// The held bulk messages alone would keep A recovering, so the status does not show which replies count.
	if a.poll.replies[b.index] != nil {
		t.Fatal("A counts the reply that B sent before the primary restarted")
	}
	c.expectConvergence()
}

func TestDoViewChangeOfAnotherIncarnationDoesNotCount(t *testing.T) {
	c := newTestCluster(t, 3)
	c.nodes[1].kill()
	c.shouldHold = func(m envelope) bool { return m.Type == wire.PeerDoViewChange }
	c.waitUntil("a do_view_change", func() bool { return len(c.held) > 0 })
	vote := *c.held[0].PeerMessage
	vote.Incarnation += 2
	c.nodes[2].poll.recordReply(&vote)
	c.runUntilIdle()
	c.expectStatus(2, wire.StatusViewChange)
	c.release(func(envelope) bool { return true })
	c.expectStatus(2, wire.StatusNormal)
}

func TestVoterThatLostItsVoteRecoversIntoTheViewThatItVotedFor(t *testing.T) {
	c := newTestCluster(t, 3)
	oldDisk := c.nodes[0].disk.clone()
	c.shouldHold = func(m envelope) bool { return m.from == 1 || m.to == 1 || m.Type == wire.PeerDoViewChange }
	c.waitUntil("a do_view_change", func() bool {
		return c.held != nil && c.held[len(c.held)-1].Type == wire.PeerDoViewChange
	})
	c.nodes[0].reboot(oldDisk)
	c.shouldHold = func(m envelope) bool { return m.from+m.to == 3 || m.Type == wire.PeerDoViewChange }
	c.waitUntil("replica 0 to be verified", func() bool { return c.nodes[0].status != wire.StatusRecovering })
	if view := c.nodes[0].disk.metadata.View; view < 2 {
		t.Fatalf("replica 0 was verified in view %d, expected at least 2", view)
	}
	c.release(func(m envelope) bool { return m.Type == wire.PeerDoViewChange })
	c.expectConvergence()
}

func TestRecoveryNeedsThePrimaryAmongTheVerifiedReplies(t *testing.T) {
	for _, replicaCount := range []int{4, 5, 6} {
		c := newTestCluster(t, replicaCount)
		c.shouldHold = func(m envelope) bool { return m.from == 1 && m.to == 0 }
		c.nodes[0].reboot(testDisk{})
		c.advance(500)
		c.expectStatus(0, wire.StatusRecovering)

		// With the primary, one silent backup does not block recovery.
		c.nodes[2].kill()
		c.expectConvergence()
	}
}

func TestRecoveryNeedsThatPrimaryInNormalStatus(t *testing.T) {
	c := newTestCluster(t, 5)
	c.shouldHold = func(m envelope) bool { return m.from == 1 || m.to == 1 || m.Type == wire.PeerDoViewChange }
	c.waitUntil("view 2", func() bool { return c.nodes[2].view == 2 })
	c.nodes[0].reboot(testDisk{})
	c.advance(500)
	c.expectStatus(0, wire.StatusRecovering)
	c.expectConvergence()
}

func TestRecoveryAsksAgainWhenAnIncarnationChanges(t *testing.T) {
	c := newTestCluster(t, 5)
	c.shouldHold = func(m envelope) bool { return m.Type == wire.PeerRecoveryResponse }
	c.nodes[0].reboot(testDisk{})
	c.advance(10)
	earlyReplies := c.held
	c.nodes[3].start()
	c.advance(10)
	for _, reply := range earlyReplies {
		c.deliver(reply)
	}
	c.advance(10)
	c.expectStatus(0, wire.StatusRecovering)
	c.expectConvergence()
}

func TestRecoveryKeepsItsPollWhenAPeerBecomesUnreachable(t *testing.T) {
	c := newTestCluster(t, 5)
	c.shouldHold = func(m envelope) bool { return m.Type == wire.PeerRecoveryResponse }
	c.nodes[0].reboot(testDisk{})
	c.advance(10)
	earlyReplies := c.held
	c.nodes[3].kill()
	c.advance(2 * GetDefaultLimits().FailureTicks)
	c.expectStatus(0, wire.StatusRecovering)
	for _, reply := range earlyReplies {
		c.deliver(reply)
	}
	c.advance(10)
	c.expectStatus(0, wire.StatusNormal)
}

func TestReplyToThePollOfAnEarlierClaimDoesNotCount(t *testing.T) {
	c := newTestCluster(t, 3)
	recovering := c.nodes[0]
	c.shouldHold = func(m envelope) bool { return m.Type == wire.PeerRecoveryResponse }
	recovering.reboot(testDisk{})
	c.advance(10)
	earlyReplies := c.held
	recovering.abandonGeneration(recovering.getLatestOwnGeneration() + 1)
	c.waitUntil("the end of the repair", func() bool { return recovering.hasSynced(c.nodes[1].GetHead()) })
	for _, reply := range earlyReplies {
		c.deliver(reply)
	}
	c.advance(10)
	c.expectStatus(0, wire.StatusRecovering)
	c.expectConvergence()
}

func TestTrustedRecoveryDoesNotWaitForTheLogOfAFailedPeer(t *testing.T) {
	c := newTestCluster(t, 3)
	trusted := c.nodes[0]
	c.shouldHold = func(m envelope) bool { return m.Type.IsBulk() }
	c.nodes[1].prepare()
	trusted.reboot(trusted.disk)
	c.waitUntil("the reply of the primary", func() bool { return trusted.poll.replies[1] != nil })
	c.nodes[1].kill()
	c.forceQuorum()
	c.expectConvergence()
}

func TestUnverifiedRepliesDoNotCountAsVerified(t *testing.T) {
	c := newTestCluster(t, 5)
	c.isolate(4)
	c.nodes[0].reboot(testDisk{})
	c.nodes[3].reboot(testDisk{})
	c.advance(20)
	c.expectStatus(0, wire.StatusRecovering)
	c.expectStatus(3, wire.StatusRecovering)
	c.expectConvergence()
}

func TestPrimarySyncsWhatItSentBeforeItAnswersARecovery(t *testing.T) {
	c := newTestCluster(t, 3)
	c.nodes[1].isDiskPaused = true
	c.nodes[1].prepare()
	c.nodes[0].reboot(testDisk{})
	c.advance(100)
	c.expectStatus(0, wire.StatusRecovering)
	c.expectConvergence()
}

func TestRestartedPrimaryDoesNotResumeItsView(t *testing.T) {
	c := newTestCluster(t, 3)
	c.nodes[1].isDiskPaused = true
	acknowledged := c.nodes[1].prepare()
	c.nodes[1].start()
	if primary := c.waitForPrimary(); primary.view == 1 {
		t.Fatalf("replica %d leads view 1 again", primary.index)
	}
	c.expectCommittedSurvives(acknowledged)
}

func TestOneRestartedProcessRestoresAMajority(t *testing.T) {
	c := newTestCluster(t, 3)
	acknowledged := c.nodes[1].prepare()
	c.nodes[1].kill()
	c.nodes[2].kill()
	c.advance(200)
	c.nodes[1].start()
	c.expectCommittedSurvives(acknowledged)
}

func TestClusterRestartsByItselfAfterAPowerLossEverywhere(t *testing.T) {
	for replicaCount := 3; replicaCount <= 6; replicaCount++ {
		c := newTestCluster(t, replicaCount)
		c.isolate(2)
		acknowledged := c.nodes[1].prepare()
		c.shouldHold = nil
		for _, node := range c.nodes {
			node.reboot(node.disk)
		}
		c.expectCommittedSurvives(acknowledged)
	}
}

func TestEmptyMajorityWaitsForTheOperator(t *testing.T) {
	c := newTestCluster(t, 3)
	acknowledged := c.nodes[1].prepare()
	c.nodes[0].reboot(testDisk{})
	c.nodes[2].reboot(testDisk{})
	c.advance(500)
	c.expectStatus(0, wire.StatusRecovering)
	if wait := c.nodes[0].DescribeWait(); !strings.Contains(wait, "--trust-disk") {
		t.Fatalf("DescribeWait is %q, expected the remedy", wait)
	}
	c.forceQuorum()
	c.waitUntil("recovery", func() bool { return c.nodes[0].status == wire.StatusNormal })
	c.expectCommittedSurvives(acknowledged)
}

func TestDamagedMajorityIsNotMistakenForAShortLog(t *testing.T) {
	c := newTestCluster(t, 3)
	c.isolate(0)
	acknowledged := c.nodes[1].prepare()
	c.shouldHold = nil
	for _, node := range c.nodes[1:] {
		node.disk.log = node.disk.log[:acknowledged.Op-1]
		node.disk.metadata.LostView, node.disk.metadata.LostOp = acknowledged.View, acknowledged.Op
		node.reboot(node.disk)
	}
	c.advance(500)
	c.expectStatus(1, wire.StatusRecovering)
	c.expectStatus(2, wire.StatusRecovering)
}

func TestTrustedDiskRecoversWithAPeerGone(t *testing.T) {
	c := newTestCluster(t, 3)
	acknowledged := c.nodes[1].prepare()
	c.nodes[1].kill()
	c.nodes[2].reboot(c.nodes[2].disk)
	c.advance(500)
	c.expectStatus(2, wire.StatusRecovering)
	c.forceQuorum()
	c.expectCommittedSurvives(acknowledged)
}
