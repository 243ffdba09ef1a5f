package vsr

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// stopGracefully returns a copy of the disk of the stopped node.
func (n *testNode) stopGracefully() testDisk {
	n.FinishStop()
	n.cluster.waitUntil("the stop", n.IsStopComplete)
	n.kill()
	return n.disk.clone()
}

// newBareMajority returns a cluster in which only the first replicas run, those of majority.
func newBareMajority(t *testing.T, replicaCount int) (c *testCluster, majority []*testNode) {
	c = newTestCluster(t, replicaCount)
	for _, node := range c.nodes[replicaCount/2+1:] {
		node.kill()
	}
	return c, c.nodes[:replicaCount/2+1]
}

func TestBareMajorityResumesAfterEachGracefulStopWithoutAWatermark(t *testing.T) {
	for replicaCount := 3; replicaCount <= 6; replicaCount++ {
		c, majority := newBareMajority(t, replicaCount)
		for round := range 2 * len(majority) {
			node, acknowledged := majority[round%len(majority)], c.waitForPrimary().prepare()
			node.reboot(node.stopGracefully())
			c.waitForVerification(node.index)
			c.expectCommittedSurvives(acknowledged)
		}
	}
}

func TestOldCopyOfASealedDiskIsNeverVerifiedByItsSeal(t *testing.T) {
	for name, disturbWitness := range map[string]func(witness *testNode){
		"running witness":   func(*testNode) {},
		"restarted witness": (*testNode).start,
		"sealed witness":    func(witness *testNode) { witness.reboot(witness.stopGracefully()) },
	} {
		t.Run(name, func(t *testing.T) {
			for _, replicaCount := range []int{3, 5} {
				c, majority := newBareMajority(t, replicaCount)
				oldCopy := c.nodes[0].stopGracefully()
				c.nodes[0].reboot(oldCopy)
				c.waitForVerification(0)
				disturbWitness(c.nodes[1])
				c.expectConvergence()
				acknowledged := c.waitForPrimary().prepare()
				c.nodes[0].reboot(oldCopy)
				c.advance(500)
				c.expectStatus(0, wire.StatusRecovering)

				// Nor do the replicas that have missed the first start accept it.
				for _, witness := range majority[1:] {
					witness.kill()
				}
				c.nodes[0].reboot(oldCopy)
				for _, node := range c.nodes[len(majority):] {
					node.start()
				}
				c.advance(500)
				c.expectWaitReason(0, "waits for its witnesses")
				if c.findPrimary() != nil || c.nodes[replicaCount-1].status != wire.StatusRecovering {
					t.Fatalf("%d replicas: the old copy has confirmed a watermark", replicaCount)
				}
				for _, witness := range majority[1:] {
					witness.start()
				}
				c.expectCommittedSurvives(acknowledged)
			}
		})
	}
}

// The other replica was cut off, so it is verified and knows nothing of the first start.
func TestVerifiedPeerThatIsNoWitnessAcceptsNoSeal(t *testing.T) {
	c := newTestCluster(t, 3)
	c.isolate(2)
	c.advance(100)
	oldCopy := c.nodes[0].stopGracefully()
	c.nodes[0].reboot(oldCopy)
	c.waitForVerification(0)
	c.expectCommitted(c.waitForPrimary().prepare(), true)
	c.isolate(1)
	c.nodes[0].reboot(oldCopy)
	c.expectNoVerification(0, 2)
	c.expectConvergence()
}

// The claim of the second copy is the higher one, and reaches the witness after the first copy has served.
func TestDelayedClaimOfASecondCopyDoesNotConsumeTheSealAgain(t *testing.T) {
	c, _ := newBareMajority(t, 3)
	sealedDisk := c.nodes[0].stopGracefully()
	delayed := c.nodes[0]
	c.shouldHold = func(m envelope) bool { return m.from == 0 && m.SealWitnessMask == 0 }
	delayed.reboot(sealedDisk)
	c.waitUntil("the claim", func() bool { return delayed.recovery.hasClaimed })
	delayed.metadata.Generations[0] |= 1<<generationRandomBits - 1

	c.nodes[0], c.shouldHold = &testNode{cluster: c, index: 0}, nil
	c.nodes[0].reboot(sealedDisk)
	c.waitForVerification(0)
	c.expectCommitted(c.waitForPrimary().prepare(), true)
	c.nodes[0] = delayed
	c.advance(500)
	c.expectStatus(0, wire.StatusRecovering)
}

func TestSealedDiskAndRestartedWitnessesVerifyEachOther(t *testing.T) {
	for replicaCount := 3; replicaCount <= 6; replicaCount++ {
		c, majority := newBareMajority(t, replicaCount)
		acknowledged := c.nodes[1].prepare()
		for _, node := range majority {
			node.stopGracefully()
		}
		for _, node := range majority {
			node.start()
		}
		c.expectCommittedSurvives(acknowledged)
	}
}

func TestStopSealsNothingBesideAMajorityOrDuringAStopOfAll(t *testing.T) {
	expectWatermark := func(node *testNode) {
		t.Helper()
		if node.disk.metadata.Seal != (wire.StopSeal{}) || !node.isWatermarkStored {
			t.Fatalf("replica %d has seal %+v, expected a watermark instead", node.index, node.disk.metadata.Seal)
		}
	}
	for replicaCount := 3; replicaCount <= 6; replicaCount++ {
		c := newTestCluster(t, replicaCount)
		c.nodes[0].stopGracefully()
		expectWatermark(c.nodes[0])

		c, majority := newBareMajority(t, replicaCount)
		c.advance(100)
		for _, node := range majority {
			node.FinishStop()
		}
		for _, node := range majority {
			node.stopGracefully()
			expectWatermark(node)
		}
	}
}

func TestStopWaitsForAWitnessWhoseStateIsOutdated(t *testing.T) {
	c, _ := newBareMajority(t, 3)
	acknowledged := c.nodes[1].prepare()
	delayed := c.nodes[1].NewMessage(wire.PeerHeartbeat)
	delayed.Status, delayed.Incarnation = wire.StatusRecovering, delayed.Incarnation+2
	c.nodes[0].HandleMessage(delayed)
	c.nodes[0].reboot(c.nodes[0].stopGracefully())
	c.waitForVerification(0)
	c.expectCommittedSurvives(acknowledged)
}

func TestDelayedAcknowledgementOfAnEarlierStopDoesNotPreventTheSeal(t *testing.T) {
	c := newTestCluster(t, 3)
	c.shouldHold = func(m envelope) bool { return m.from == 2 && m.to == 0 }
	c.nodes[0].BeginStop()
	c.advance(10)
	c.nodes[2].kill()
	c.nodes[0].start()
	c.waitForVerification(0)
	acknowledged := c.waitForPrimary().prepare()
	c.nodes[0].FinishStop()
	c.release(func(envelope) bool { return true })
	c.waitUntil("the stop", c.nodes[0].IsStopComplete)
	c.nodes[0].reboot(c.nodes[0].disk)
	c.waitForVerification(0)
	c.expectCommittedSurvives(acknowledged)
}

func TestTrustVerifiesASealedDiskWhoseWitnessIsGone(t *testing.T) {
	c, _ := newBareMajority(t, 3)
	acknowledged := c.nodes[1].prepare()
	c.nodes[0].stopGracefully()
	c.nodes[1].kill()
	c.nodes[0].start()
	c.nodes[2].start()
	c.advance(200)
	c.expectWaitReason(0, "witnesses, replicas [1]")
	c.forceQuorum()
	c.expectCommittedSurvives(acknowledged)
}
