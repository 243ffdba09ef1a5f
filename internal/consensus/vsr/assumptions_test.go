package vsr

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// These runs break an assumption of docs/reference/guarantees.md. The survivors have the state and the messages of a
// mere pause, after which they must serve.

// expectReportedLoss requires that the cluster serves without acknowledged. When holder returns, it must keep that op,
// and either halt or end the service.
func (c *testCluster) expectReportedLoss(acknowledged *wire.PrepareHeader, holder *testNode) {
	c.t.Helper()
	require.ErrorText(c.t, c.findLostOp(acknowledged), "serves without the committed op")
	holder.start()
	holder.advanceCommit(acknowledged.Op)
	if c.advance(500); holder.GetDivergence() == nil && c.findPrimary() != nil || !holder.hasSynced(acknowledged) {
		c.t.Fatalf("expected replica %d to keep op %d, and to halt or to end the service",
			holder.index, acknowledged.Op)
	}
}

func TestLossAfterAMachineIsRestoredWithItsMemoryIsReported(t *testing.T) {
	c, acknowledged := restoreMachineWithItsMemory(t)
	c.expectReportedLoss(acknowledged, c.nodes[1])
}

// Copies of replicas 0 and 1 serve. The old process of 0 then resumes, and 1 returns to the machine that it has left.
func TestLossAfterAProcessResumesBesideAnOldDiskIsReported(t *testing.T) {
	c := newTestCluster(t, 3)
	paused, formerMachine := c.nodes[0], c.nodes[1]
	for index, original := range []*testNode{paused, formerMachine} {
		c.nodes[index] = &testNode{cluster: c, index: index}
		c.nodes[index].reboot(original.disk)
	}
	c.expectConvergence()
	acknowledged := c.commitAndForget()
	c.nodes[2].kill()
	c.nodes[0], c.nodes[1], paused.isDiverged, formerMachine.isDiverged = paused, formerMachine, true, true
	formerMachine.start()
	c.expectReportedLoss(acknowledged, c.nodes[2])
}
