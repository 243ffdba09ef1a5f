package vsr

import (
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// moveToNewMachine restarts the node with disk and without a watermark. It returns the disk that
// stays behind, with a watermark that it reaches.
func (n *testNode) moveToNewMachine(disk testDisk) (formerDisk testDisk) {
	formerDisk = n.disk.clone()
	n.reboot(disk)
	return formerDisk
}

func (n *testNode) returnToMachine(formerDisk testDisk) {
	n.disk, n.isWatermarkStored = formerDisk.clone(), true
	n.start()
}

func (c *testCluster) waitForVerification(index int) {
	c.t.Helper()
	c.waitUntil("verification", func() bool { return c.nodes[index].status != wire.StatusRecovering })
}

// expectNoVerification lets the given nodes hear only each other, and expects that the first stays unverified.
func (c *testCluster) expectNoVerification(indexes ...int) {
	c.t.Helper()
	c.isolate(indexes...)
	c.advance(500)
	c.expectStatus(indexes[0], wire.StatusRecovering)
}

func TestReplicaBackOnItsFormerMachineFormsNoViewWithALaggingReplica(t *testing.T) {
	for name, disturbWitness := range map[string]func(witness *testNode){
		"running witness":   func(*testNode) {},
		"restarted witness": (*testNode).start,
		"rebooted witness":  func(witness *testNode) { witness.reboot(witness.disk) },
		"erased witness":    func(witness *testNode) { witness.reboot(testDisk{}) },
	} {
		t.Run(name, func(t *testing.T) {
			// Replica 2 would be the primary of the next view, and replica 0 its backup.
			for _, indexes := range [][2]int{{2, 0}, {0, 2}} {
				c := newTestCluster(t, 3)
				moved, witness := c.nodes[indexes[0]], c.nodes[indexes[1]]
				formerDisk := moved.moveToNewMachine(testDisk{})
				c.expectConvergence()
				disturbWitness(witness)
				c.expectConvergence()
				c.isolate(witness.index)
				acknowledged := c.nodes[1].prepare()
				c.expectCommitted(acknowledged, true)
				moved.returnToMachine(formerDisk)
				c.expectNoVerification(moved.index, witness.index)
				if moved.isWatermarkStored {
					t.Fatalf("replica %d keeps the watermark of a superseded generation", moved.index)
				}
				c.expectConvergence()
			}
		})
	}
}

func TestSupersededWatermarkConfirmsNoOther(t *testing.T) {
	c := newTestCluster(t, 5)
	c.isolate(4)
	firstDisk := c.nodes[0].moveToNewMachine(testDisk{})
	c.waitForVerification(0)
	secondDisk := c.nodes[2].moveToNewMachine(testDisk{})
	c.waitForVerification(2)
	c.advance(10)
	c.expectCommitted(c.nodes[1].prepare(), true)
	// Neither replica 0's former disk nor replica 4 knows the later generation of replica 2. Replica 0
	// does not learn that it is superseded itself.
	c.nodes[0].returnToMachine(firstDisk)
	c.nodes[2].returnToMachine(secondDisk)
	c.shouldHold = func(m envelope) bool { return m.from%2 != m.to%2 }
	c.nodes[2].HandleMessage(c.newConfirmation(0, 2))
	c.nodes[2].HandleMessage(c.newConfirmation(4, 2))
	if c.nodes[2].isWatermarkConfirmed() {
		t.Fatal("replica 2 counts the confirmation of a superseded generation of replica 0")
	}
	c.expectNoVerification(2, 0, 4)
	c.expectConvergence()
}

// newConfirmation returns the present state of sender as its reply to a poll of replicas 0 and 4.
func (c *testCluster) newConfirmation(sender, receiver int) *wire.PeerMessage {
	c.nodes[receiver].openPoll(wire.PeerRecovery, incarnationSet{0: c.nodes[0].incarnation, 4: c.nodes[4].incarnation})
	reply := c.nodes[sender].NewMessage(wire.PeerRecoveryResponse)
	reply.Nonce = c.nodes[receiver].poll.nonce
	return reply
}

func TestErasedWitnessLearnsAGenerationFromTheOtherWitnesses(t *testing.T) {
	c := newTestCluster(t, 5)
	c.isolate(4)
	formerDisk := c.nodes[0].moveToNewMachine(testDisk{})
	c.waitForVerification(0)
	c.nodes[0].kill()
	c.nodes[2].reboot(testDisk{})
	c.expectConvergence()
	c.nodes[0].returnToMachine(formerDisk)
	c.expectNoVerification(0, 2, 4)
	c.expectConvergence()
}

func TestRecoveryWaitsUntilThePeersHaveSyncedItsGeneration(t *testing.T) {
	c := newTestCluster(t, 3)
	c.nodes[2].isDiskPaused = true
	c.nodes[0].reboot(c.nodes[0].disk)
	c.advance(100)
	c.expectStatus(0, wire.StatusRecovering)
	c.expectConvergence()
}

func TestEmptyDiskClaimsAGenerationAboveAllEarlierOnes(t *testing.T) {
	c := newTestCluster(t, 3)
	var generations []uint64
	for range 10 {
		c.nodes[0].reboot(testDisk{})
		c.waitForVerification(0)
		generations = append(generations, c.nodes[0].disk.metadata.Generations[0])
	}
	if !slices.IsSorted(generations) {
		t.Fatalf("generations are %x, expected an ascending order", generations)
	}
}

func TestAnyMajorityOfRestartedProcessesServesWithoutARecovery(t *testing.T) {
	for replicaCount := 3; replicaCount <= 6; replicaCount++ {
		c := newTestCluster(t, replicaCount)
		c.nodes[0].moveToNewMachine(c.nodes[0].disk)
		c.expectConvergence()
		acknowledged := c.nodes[1].prepare()
		for _, node := range c.nodes {
			node.kill()
		}
		majority := c.nodes[:replicaCount/2+1]
		for _, node := range majority {
			node.start()
		}
		c.expectCommittedSurvives(acknowledged)
		for _, node := range majority {
			if node.statistics.RecoveryCount != 0 {
				t.Fatalf("replica %d of %d has recovered after a process restart", node.index, replicaCount)
			}
		}
	}
}

func TestFoundersRestartWithTheirWatermarks(t *testing.T) {
	c, parentID, acknowledged := newRebootedMajority(t)
	c.forceQuorum()
	c.waitForVerification(1)
	c.nodes[0].start()
	c.nodes[1].start()
	c.expectFork(parentID, 1)
	c.expectCommittedSurvives(acknowledged)
}

func TestTrustDoesNotVerifyASupersededWatermark(t *testing.T) {
	c := newTestCluster(t, 3)
	formerDisk := c.nodes[2].moveToNewMachine(testDisk{})
	c.expectConvergence()
	c.nodes[2].returnToMachine(formerDisk)
	c.expectNoVerification(2)
	require.ErrorText(t, c.nodes[2].ForceQuorum(ForkOptions{}), "1 of the 2 replicas")
	c.expectNoVerification(2, 0)
	c.expectConvergence()
}

// A process that was started by mistake on another machine hears the peers, announces a claim, and is killed.
func TestUnfinishedClaimElsewhereDoesNotTurnALaterRestartIntoARecovery(t *testing.T) {
	for replicaCount := 3; replicaCount <= 6; replicaCount++ {
		c := newTestCluster(t, replicaCount)
		duplicate := &testNode{cluster: c, index: 0, disk: c.nodes[0].disk.clone()}
		duplicate.start()
		for _, peer := range c.nodes[1:] {
			duplicate.HandleMessage(peer.NewMessage(wire.PeerHeartbeat))
		}
		duplicate.ProcessPendingWork()
		duplicate.diskQueue[0]()
		c.expectConvergence()
		acknowledged := c.waitForPrimary().prepare()
		for _, node := range c.nodes[replicaCount/2+1:] {
			node.kill()
		}
		c.nodes[0].start()
		c.waitForVerification(0)
		c.expectCommittedSurvives(acknowledged)
	}
}

// Two processes that start from the same known generation claim the same counter, and either claim may be higher.
func TestDelayedClaimOfAKilledProcessDoesNotFenceItsSuccessor(t *testing.T) {
	c := newTestCluster(t, 3)
	node, primary := c.nodes[0], c.nodes[1]
	delayed := node.NewMessage(wire.PeerHeartbeat)
	node.reboot(testDisk{})
	c.expectConvergence()
	c.advance(10)
	c.nodes[2].kill()
	delayed.Status, delayed.Generations[node.index] = wire.StatusRecovering, node.metadata.Generations[node.index]+1
	primary.HandleMessage(delayed)
	c.advance(10)
	if node.status != wire.StatusNormal {
		t.Fatalf("replica 0 has status %s, expected %s", node.status, wire.StatusNormal)
	}
	c.expectCommitted(primary.prepare(), true)
}

// The replaced process receives nothing, so it still echoes the monotonic clocks from before its peers' reboots.
func TestEchoOfAnEarlierBootDoesNotBlockAReplacement(t *testing.T) {
	const earlierUptime = 1000 * time.Hour
	c := newTestCluster(t, 3)
	node := c.nodes[0]
	heartbeat := node.NewMessage(wire.PeerHeartbeat)
	node.reboot(testDisk{})
	for range 200 {
		heartbeat.Sequence++
		for _, peer := range c.nodes[1:] {
			heartbeat.Echoes[peer.index].SendTime = earlierUptime
			peer.HandleMessage(heartbeat)
		}
		c.advance(1)
	}
	c.expectStatus(0, wire.StatusNormal)
}
