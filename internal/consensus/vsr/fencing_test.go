package vsr

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// replacePausedNode starts the replica at index on a new machine, and returns its paused process.
func (c *testCluster) replacePausedNode(index int) (paused *testNode) {
	paused, c.nodes[index] = c.nodes[index], &testNode{cluster: c, index: index}
	c.nodes[index].start()
	c.waitForVerification(index)
	return paused
}

func TestResumedOldProcessFormsNoViewWithLaggingReplicas(t *testing.T) {
	for replicaCount := 3; replicaCount <= 6; replicaCount++ {
		for movedIndex := range replicaCount {
			c := newTestCluster(t, replicaCount)
			paused := c.replacePausedNode(movedIndex)
			c.expectConvergence()
			// The first replicas after the moved one stop, and the others commit with the replacement.
			peers := slices.Concat(c.nodes[movedIndex+1:], c.nodes[:movedIndex])
			lagging, current := peers[:(replicaCount-1)/2], peers[(replicaCount-1)/2:]
			for _, node := range lagging {
				node.kill()
			}
			acknowledged := c.waitForPrimary().prepare()
			c.expectCommitted(acknowledged, true)
			for _, node := range current {
				node.kill()
			}
			c.nodes[movedIndex] = paused
			for _, node := range lagging {
				node.start()
			}
			c.advance(500)
			c.expectStatus(movedIndex, wire.StatusRecovering)
			if primary := c.findPrimary(); primary != nil || paused.isWatermarkStored {
				t.Fatalf("%d replicas: the old process of replica %d keeps its watermark, or there is a primary",
					replicaCount, movedIndex)
			}
			for _, node := range current {
				node.start()
			}
			c.expectCommittedSurvives(acknowledged)
		}
	}
}

// The old process never hears that it is superseded, so only the receivers can fence it.
func TestPrimaryCountsNoAcknowledgementOfASupersededGeneration(t *testing.T) {
	c := newTestCluster(t, 3)
	paused, primary := c.replacePausedNode(0), c.nodes[1]
	c.isolate(1)
	header := primary.prepare()
	acknowledgement := paused.NewMessage(wire.PeerPrepareOK)
	acknowledgement.Durable = header.GetPosition()
	primary.HandleMessage(acknowledgement)
	c.runUntilIdle()
	c.expectCommitted(header, false)
}

func TestLaterGenerationDiscardsAnAcknowledgementThatWasCounted(t *testing.T) {
	c := newTestCluster(t, 5)
	primary := c.nodes[1]
	c.isolate(0, 1)
	header := primary.prepare()
	acknowledgement := c.nodes[2].NewMessage(wire.PeerPrepareOK)
	acknowledgement.Durable = header.GetPosition()
	acknowledgement.Generations[0]++
	primary.HandleMessage(acknowledgement)
	c.runUntilIdle()
	c.expectCommitted(header, false)
}

func TestLaterGenerationDiscardsADoViewChangeThatWasCounted(t *testing.T) {
	c := newTestCluster(t, 5)
	c.nodes[1].kill()
	c.shouldHold = func(m envelope) bool { return m.Type == wire.PeerDoViewChange && m.from != 0 }
	c.waitUntil("a do_view_change of replica 0",
		func() bool { return c.nodes[2].poll.replies[0] != nil && len(c.held) > 0 })
	vote := *c.held[len(c.held)-1].PeerMessage
	vote.Generations[0]++
	c.nodes[2].HandleMessage(&vote)
	c.nodes[2].ProcessPendingWork()
	c.expectStatus(2, wire.StatusViewChange)
}

// A process that is started by mistake on another machine sends messages, but the peers do not address it.
func TestProcessThatHearsNoPeerDoesNotFenceABareMajority(t *testing.T) {
	for replicaCount := 3; replicaCount <= 6; replicaCount++ {
		c := newTestCluster(t, replicaCount)
		for _, node := range c.nodes[replicaCount/2+1:] {
			node.kill()
		}
		duplicate := &testNode{cluster: c, index: 0, disk: c.nodes[0].disk.clone()}
		duplicate.start()
		for range 100 {
			duplicate.Tick()
			duplicate.ProcessPendingWork()
			c.advance(1)
			if len(duplicate.diskQueue) > 0 {
				t.Fatalf("%d replicas: the duplicate process writes a claim", replicaCount)
			}
		}
		acknowledged := c.waitForPrimary().prepare()
		c.nodes[0].start()
		c.waitForVerification(0)
		c.expectCommittedSurvives(acknowledged)
	}
}

// An old disk reaches its watermark, so the cluster loses lostCount ops that replica 1 has committed.
func TestReplicaWithAConflictingCommittedLogHalts(t *testing.T) {
	for _, counts := range []struct{ lostCount, newCount int }{{2, 0}, {2, 1}, {2, 30}, {30, 1}} {
		for _, isRestarted := range []bool{false, true} {
			c := newTestCluster(t, 3)
			survivor, oldDisk := c.nodes[1], c.nodes[0].disk.clone()
			c.isolate(2)
			for range counts.lostCount {
				survivor.prepare()
			}
			c.nodes[1] = &testNode{cluster: c, index: 1}
			c.shouldHold, c.committed = nil, map[uint64]wire.Checksum{}
			c.nodes[0].returnToMachine(oldDisk) // The machine is restored with its memory.
			for range counts.newCount {
				c.waitForPrimary().prepare()
			}
			c.expectConvergence()

			c.nodes[1], survivor.isDiverged = survivor, true
			if isRestarted {
				commit := survivor.commit
				survivor.start()
				survivor.advanceCommit(commit)
			}
			c.waitUntil("the divergence to be detected", func() bool { return survivor.GetDivergence() != nil })
			c.expectStatus(1, wire.StatusRecovering)
			if survivor.isWatermarkStored {
				t.Fatalf("%+v: the diverged replica keeps its watermark", counts)
			}
			survivor.kill()
			c.expectConvergence()
		}
	}
}

// With six replicas, two recovery quorums need not intersect: the replacement of replica 2 recovers from 0, 1 and 3,
// and the erased replica 0 reaches the old process, 4 and 5. Only the need for the primary's reply stops it.
func TestErasedReplicaDoesNotRecoverFromAnOldProcessAndLaggingPeers(t *testing.T) {
	c := newTestCluster(t, 6)
	lagging := slices.Clone(c.nodes[4:])
	c.nodes[4], c.nodes[5] = &testNode{}, &testNode{}
	paused := c.replacePausedNode(2)
	acknowledged := c.waitForPrimary().prepare()
	c.waitUntil("the commit", func() bool { return c.committed[acknowledged.Op] == acknowledged.Checksum })

	c.isolate(1, 3)
	c.nodes[2], c.nodes[4], c.nodes[5] = paused, lagging[0], lagging[1]
	c.nodes[0].reboot(testDisk{})
	c.advance(500)
	c.expectStatus(0, wire.StatusRecovering)
	replyMask, _ := c.nodes[0].poll.summarizeReplies()
	if replyCount := replyMask.GetCount(); replyCount != c.nodes[0].getVerifiedQuorum() {
		t.Fatalf("replica 0 has %d replies, expected %d", replyCount, c.nodes[0].getVerifiedQuorum())
	}
	c.shouldHold = nil
	c.expectCommittedSurvives(acknowledged)
}

// Of the witnesses 0 and 1, only the replacement of replica 0 learns of the recovery of replica 2. Its old process
// records the claim of a second copy of the sealed disk first, and must not vouch for that after its own recovery.
func TestSupersededWitnessDoesNotAcceptASealAfterItsRecovery(t *testing.T) {
	c := newTestCluster(t, 5)
	oldProcess := c.replacePausedNode(0)
	c.expectConvergence()
	c.nodes[3].kill()
	c.nodes[4].kill()
	delayed, witness := c.nodes[2], c.nodes[1]
	sealedDisk := delayed.stopGracefully()
	c.shouldHold = func(m envelope) bool { return m.from == 2 && m.SealWitnessMask == 0 }
	delayed.reboot(sealedDisk)
	c.waitUntil("the claim", func() bool { return delayed.recovery.hasClaimed })
	delayed.metadata.Generations[2] |= 1<<generationRandomBits - 1

	c.nodes[1], c.nodes[2], c.shouldHold = &testNode{}, &testNode{cluster: c, index: 2}, nil
	c.nodes[3].start()
	c.nodes[4].start()
	c.nodes[2].reboot(sealedDisk)
	c.waitForVerification(2)

	c.nodes[0], c.nodes[1], c.nodes[2] = oldProcess, witness, delayed
	c.isolate(3, 4)
	c.advance(100)
	c.shouldHold = func(m envelope) bool { return min(m.from, m.to) == 2 }
	c.waitForVerification(0)
	c.advance(500)
	c.expectStatus(2, wire.StatusRecovering)
	c.expectConvergence()
}
