package vsr

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// These are the counterexamples to a recovery from all peers but one, in any status, among four or six voters. No more
// than a minority of the running processes has a bad disk at any time. See journal entry 4140.

func TestGenerationModelRefutesRecoveryWithOneAbsent(t *testing.T) {
	t.Parallel()
	faults := []modelFault{
		{faultMove, 0}, {faultMoveEmpty, 0}, {faultMove, 1}, {faultResume, 0}, {faultStopResumed, 0},
		{faultMoveEmpty, 1}, {faultReturn, 1},
	}
	model := generationModel{replicaCount: 4, faultCount: len(faults), disturbedCount: 2, faults: faults}
	model.requireNoViolation(t)
	model.recoversWithOneAbsent, model.countsAnyReplier = true, true
	model.requireViolation(t)
}

// replaceUnverifiedNode reboots the node at index, and replaces it before a peer has received its claim. That claim
// exceeds the generation of the replacement, so the paused process never learns that it is old.
func (c *testCluster) replaceUnverifiedNode(index int) (paused *testNode) {
	node := c.nodes[index]
	node.clockOffset = time.Hour
	c.shouldHold = func(m envelope) bool {
		m.RecordsReservations = false // As beside version 0.5, no reservation orders the two claims.
		return m.from == index
	}
	node.reboot(node.disk)
	c.waitUntil("the claim", func() bool { return node.recovery.hasClaimed })
	c.shouldHold = nil
	return c.replacePausedNode(index)
}

// restartBesideAnOldProcess calls restart while the primary, replica 1, is cut off, and an old process of replica 0
// answers instead of the current one. The old process stops before it has recovered.
func (c *testCluster) restartBesideAnOldProcess(restart func()) {
	oldProcess := c.replaceUnverifiedNode(0)
	c.expectConvergence()
	currentProcess := c.nodes[0]
	c.nodes[0] = oldProcess
	c.shouldHold = func(m envelope) bool {
		return m.from == 1 || m.to == 1 || m.to == 0 && m.Type == wire.PeerRecoveryResponse
	}
	restart()
	c.advance(2000)
	c.nodes[0] = currentProcess
}

// If the reboot verified replica 2, its watermark would outrank the replacement, which acknowledges an op.
func TestFourVotersKeepAnOpAfterARebootBesideAnOldProcess(t *testing.T) {
	c := newTestCluster(t, 4)
	rebooted := c.nodes[2]
	c.restartBesideAnOldProcess(func() {
		rebooted.clockOffset = time.Hour
		rebooted.reboot(rebooted.disk)
	})
	oldDisk := c.nodes[0].disk.clone()
	c.isolate(3)
	c.replacePausedNode(2)
	acknowledged := c.waitForPrimary().prepare()
	c.expectCommitted(acknowledged, true)

	c.shouldHold = func(m envelope) bool { return len(m.Prepares) > 0 }
	c.nodes[2] = rebooted
	rebooted.start()
	c.advance(100)

	c.isolate(1)
	c.nodes[0].reboot(oldDisk)
	c.advance(2000)
	c.shouldHold = nil
	c.expectCommittedSurvives(acknowledged)
}

// If replicas 0, 3, 4 and 5 verified the replacement of replica 2, it would start a view with the last three. Replicas
// 0 and 1 and the old process of replica 2 know of neither, and verify an erased replica 3 in the earlier view.
func TestSixVotersKeepOneLogAfterAReplacementBesideAnOldProcess(t *testing.T) {
	c := newTestCluster(t, 6)
	replaced := c.nodes[2]
	c.restartBesideAnOldProcess(func() {
		c.nodes[2] = &testNode{cluster: c, index: 2}
		c.nodes[2].reboot(replaced.disk)
	})
	c.isolate(4, 5)
	c.nodes[2] = replaced
	c.nodes[3].reboot(testDisk{})
	c.waitForVerification(3)
	acknowledged := c.waitForPrimary().prepare()
	c.waitUntil("the commit", func() bool { return c.committed[acknowledged.Op] == acknowledged.Checksum })
	c.expectCommittedSurvives(acknowledged)
}
