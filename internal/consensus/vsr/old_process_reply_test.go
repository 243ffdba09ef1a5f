package vsr

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// reuseSealAfterAnOldProcess starts replica 2 of 3 from a seal, while an old process runs instead of its witness. The
// old process stops before it has recovered, and a copy of the sealed disk starts beside the current one.
func reuseSealAfterAnOldProcess(
	t *testing.T, replaceNode func(*testCluster, int) *testNode, heldType wire.PeerMessageType,
) error {
	c := newTestCluster(t, 3)
	oldProcess := replaceNode(c, 0)
	c.expectConvergence()
	witness := c.nodes[0]
	c.nodes[1].kill()
	acknowledged := c.waitForPrimary().prepare()
	sealedDisk := c.nodes[2].stopGracefully()

	c.nodes[0] = oldProcess
	c.shouldHold = func(m envelope) bool { return m.to == 0 && m.Type == heldType }
	c.nodes[1].start()
	c.nodes[2].reboot(sealedDisk)
	c.advance(500)
	if c.findPrimary() != nil {
		acknowledged = c.commitAndForget()
	}

	c.nodes[0], witness.isDiverged = witness, true
	c.nodes[1].kill()
	c.nodes[2].reboot(sealedDisk)
	return c.findLostOp(acknowledged)
}

func TestOldProcessDoesNotVerifyAPeer(t *testing.T) {
	// The old process lacks either the replies or the log of its own recovery.
	for _, heldType := range []wire.PeerMessageType{wire.PeerRecoveryResponse, wire.PeerRepairResponse} {
		require.NoError(t, reuseSealAfterAnOldProcess(t, (*testCluster).replacePausedNode, heldType))
		require.NoError(t, reuseSealAfterAnOldProcess(t, (*testCluster).replaceUnverifiedNode, heldType))
	}
}

// loseAllPower erases the disk of replica 0 too, and holds the log that it fetches.
func (c *testCluster) loseAllPower() (acknowledged *wire.PrepareHeader) {
	acknowledged = c.waitForPrimary().prepare()
	c.shouldHold = func(m envelope) bool { return m.to == 0 && len(m.Prepares) > 0 }
	for _, node := range c.nodes {
		node.kill()
	}
	c.nodes[0].reboot(testDisk{})
	for _, node := range c.nodes[1:] {
		node.reboot(node.disk)
	}
	return acknowledged
}

func TestThreeVotersWaitForTheSlowestRecoveryAfterAPowerLoss(t *testing.T) {
	c := newTestCluster(t, 3)
	acknowledged := c.loseAllPower()
	c.advance(500)
	c.expectWaitReason(1, "verified once 1 of replicas [0] have recovered too")
	c.shouldHold = nil
	c.expectCommittedSurvives(acknowledged)
}

func TestFourAndFiveVotersServeBeforeTheSlowestRecoveryAfterAPowerLoss(t *testing.T) {
	for _, replicaCount := range []int{4, 5} {
		c := newTestCluster(t, replicaCount)
		acknowledged := c.loseAllPower()
		c.expectCommitted(c.waitForPrimary().prepare(), true)
		c.expectStatus(0, wire.StatusRecovering)
		c.shouldHold = nil
		c.expectCommittedSurvives(acknowledged)
	}
}

func TestOldProcessesRecoverFromEachOther(t *testing.T) {
	c := newTestCluster(t, 5)
	first, second := c.replacePausedNode(0), c.replacePausedNode(2)
	acknowledged := c.waitForPrimary().prepare()
	for _, node := range c.nodes {
		node.reboot(node.disk)
	}
	c.nodes[0], c.nodes[2] = first, second
	c.expectCommittedSurvives(acknowledged)
}
