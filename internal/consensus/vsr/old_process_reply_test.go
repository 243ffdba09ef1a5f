package vsr

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// reuseSealAfterAnOldProcess starts replica 2 of 3 from a seal, while an old process runs instead of its witness. The
// old process stops before it has recovered, and a copy of the sealed disk starts beside the current one.
func reuseSealAfterAnOldProcess(t *testing.T, replaceNode func(*testCluster, int) *testNode) error {
	c := newTestCluster(t, 3)
	oldProcess := replaceNode(c, 0)
	c.expectConvergence()
	witness := c.nodes[0]
	c.nodes[1].kill()
	acknowledged := c.waitForPrimary().prepare()
	sealedDisk := c.nodes[2].stopGracefully()

	c.nodes[0] = oldProcess
	c.shouldHold = func(m envelope) bool { return m.to == 0 && m.Type == wire.PeerRecoveryResponse }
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

func TestOldProcessDoesNotAnswerARecoveryForItsReplacement(t *testing.T) {
	require.NoError(t, reuseSealAfterAnOldProcess(t, (*testCluster).replacePausedNode))
}

func TestKnownBugUnverifiedOldProcessAnswersARecovery(t *testing.T) {
	knownbug.ExpectFailure(t, reuseSealAfterAnOldProcess(t, (*testCluster).replaceUnverifiedNode))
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
