package vsr

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// runTrustCommand repeats TrustDisk while it is pending, as packlog recover --trust-disk does.
func (n *testNode) runTrustCommand() {
	n.TrustDisk()
	for tick := 0; tick < 500 && n.status == wire.StatusRecovering; tick++ {
		if n.cluster.advance(1); n.IsTrustPending() {
			n.TrustDisk()
		}
	}
}

func TestTrustedClaimThatOnePeerRecordedDoesNotOutrankTheReplacement(t *testing.T) {
	c := recordClaimOnOnePeer(t)
	c.nodes[4].runTrustCommand()
	c.shouldHold = nil
	paused := c.replacePausedNode(4)
	c.nodes[0].kill()
	acknowledged := c.commitAndForget()
	c.nodes[1].kill()
	c.nodes[2].kill()
	c.nodes[4], paused.isDiverged = paused, true
	c.nodes[0].start()
	c.nodes[3].start()
	require.NoError(t, c.findLostOp(acknowledged))
	c.nodes[1].start()
	c.nodes[2].start()
	c.expectCommittedSurvives(acknowledged)
}

// expectOpSurvivesResume commits an op on replicas 1 and 2, and resumes paused as replica 2 beside replica 0 alone.
func (c *testCluster) expectOpSurvivesResume(paused *testNode) {
	c.t.Helper()
	c.isolate(0)
	acknowledged := c.commitAndForget()
	c.nodes[1].kill()
	c.nodes[2], paused.isDiverged, c.shouldHold = paused, true, nil
	require.NoError(c.t, c.findLostOp(acknowledged))
	c.nodes[1].start()
	c.expectCommittedSurvives(acknowledged)
}

func TestProcessThatPausesDirectlyAfterTheTrustDoesNotOutrankItsReplacement(t *testing.T) {
	for name, isEmpty := range map[string]bool{"current disk": false, "empty disk": true} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3)
			trusted := c.nodes[2]
			if trusted.clockOffset = time.Hour; isEmpty {
				trusted.disk = testDisk{}
			}
			c.shouldHold = func(m envelope) bool { return m.from == 2 }
			trusted.reboot(trusted.disk)
			c.advance(200)
			trusted.TrustDisk()
			c.shouldHold = nil
			c.expectOpSurvivesResume(c.replacePausedNode(2))
		})
	}
}

// A duplicate of replica 2 claims a generation and pauses. The original learns of it, and is trusted while isolated.
func TestTrustedProcessDoesNotOutrankAPausedClaimant(t *testing.T) {
	c := newTestCluster(t, 3)
	original, duplicate := c.nodes[2], &testNode{cluster: c, index: 2}
	c.nodes[2] = duplicate
	c.shouldHold = func(m envelope) bool { return m.Type == wire.PeerRecovery }
	duplicate.reboot(original.disk)
	c.advance(100)
	c.nodes[2] = original
	c.shouldHold = func(m envelope) bool { return m.from == 2 }
	c.advance(100)
	c.expectStatus(2, wire.StatusRecovering)
	original.runTrustCommand()
	c.nodes[2], c.shouldHold = duplicate, nil
	c.expectConvergence()
	c.expectOpSurvivesResume(original)
}

// All machines reboot and claim a generation, and replica 2 is lost before it replies.
func TestPendingTrustTakesEffectWhenItIsRepeatedBesideATrustedPeer(t *testing.T) {
	c := newTestCluster(t, 3)
	acknowledged := c.nodes[1].prepare()
	c.shouldHold = func(m envelope) bool { return m.from == 2 && m.Type == wire.PeerRecoveryResponse }
	for _, node := range c.nodes {
		node.reboot(node.disk)
	}
	c.advance(50)
	c.nodes[2].kill()
	c.nodes[0].runTrustCommand()
	c.nodes[1].runTrustCommand()
	c.advance(500)
	c.expectWaitReason(0, PendingTrustReason)
	c.nodes[0].runTrustCommand()
	c.expectCommittedSurvives(acknowledged)
}

func TestDelayedClaimThatTheTrustHasReplacedFencesNobody(t *testing.T) {
	c := newTestCluster(t, 3)
	c.shouldHold = func(m envelope) bool { return m.from == 2 }
	c.nodes[2].reboot(c.nodes[2].disk)
	c.advance(200)
	c.nodes[1].kill()
	c.shouldHold = nil
	c.nodes[2].runTrustCommand()
	c.waitForPrimary()
	c.release(func(m envelope) bool { return m.Generations[2] > c.nodes[2].GetGenerations()[2] })
	require.NoError(t, c.findOutage())
}

// Replica 2 claims a generation that only replica 0 records, and is trusted while replica 0 is down.
func TestOwnDroppedClaimDoesNotDiscardTheTrustAfterARestart(t *testing.T) {
	c := newTestCluster(t, 3)
	acknowledged := c.nodes[1].prepare()
	trusted := c.nodes[2]
	c.shouldHold = func(m envelope) bool { return m.from != 1 && m.to == 1 || m.Type == wire.PeerRecoveryResponse }
	trusted.reboot(trusted.disk)
	c.advance(200)
	c.nodes[0].kill()
	c.nodes[1].kill()
	trusted.reboot(trusted.disk)
	trusted.TrustDisk()
	c.advance(2)
	if recorded, own := c.nodes[0].disk.metadata.Generations[2], trusted.disk.metadata.Generations[2]; recorded <= own {
		t.Fatalf("replica 0 has recorded generation %x, expected one above %x", recorded, own)
	}
	c.shouldHold = nil
	trusted.reboot(trusted.disk)
	c.nodes[0].start()
	trusted.runTrustCommand()
	require.NoError(t, c.findOutage())
	c.expectCommittedSurvives(acknowledged)
}
