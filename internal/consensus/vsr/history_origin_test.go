package vsr

import (
	"fmt"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// newRestoredCluster returns a serving cluster whose disks were all restored with opCount ops.
func newRestoredCluster(t *testing.T, replicaCount, opCount int) *testCluster {
	c := newEmptyCluster(t, replicaCount)
	for _, node := range c.nodes {
		node.reboot(newRestoredDisk(wire.HistoryID{}, opCount))
	}
	c.expectConvergence()
	return c
}

func TestStaleMinorityDoesNotReplaceRestoredDisks(t *testing.T) {
	for name, newCluster := range map[string]func(t *testing.T, replicaCount int) *testCluster{
		"bootstrap":       newTestCluster,
		"later restore":   func(t *testing.T, count int) *testCluster { return newRestoredCluster(t, count, 23) },
		"earlier restore": func(t *testing.T, count int) *testCluster { return newRestoredCluster(t, count, 2) },
		"same restore":    func(t *testing.T, count int) *testCluster { return newRestoredCluster(t, count, 9) },
	} {
		// r is a restored disk, e an empty one, and s the stale disk of the earlier history.
		for _, layout := range []string{"rrs", "srr", "res", "ers", "rrss", "rress", "srsrsr"} {
			t.Run(name+"/"+layout, func(t *testing.T) {
				c := newCluster(t, len(layout))
				c.expectConvergence()
				restored := newRestoredDisk(wire.HistoryID{}, 9)
				clear(c.committed)
				for index, node := range c.nodes {
					node.isDiverged = layout[index] == 's'
					node.reboot(map[byte]testDisk{'r': restored, 's': node.disk}[layout[index]])
				}
				c.advance(300)
				for index, node := range c.nodes {
					if layout[index] == 'r' {
						c.expectWaitReason(index, "refuse each other")
					}
					if !node.isDiverged && !node.GetHistoryID().IsZero() {
						t.Fatalf("replica %d has joined the stale history", index)
					}
				}
				for _, node := range c.nodes {
					if node.isDiverged {
						node.reboot(restored)
					}
				}
				c.expectCommittedSurvives(&restored.log[8].PrepareHeader)
			})
		}
	}
}

func TestLateRestoredDiskJoinsOnlyTheHistoryOfItsOwnHead(t *testing.T) {
	c := newRestoredCluster(t, 3, 9)
	late := c.nodes[2]
	late.isDiverged = true
	for _, opCount := range []int{2, 23} {
		late.reboot(newRestoredDisk(wire.HistoryID{}, opCount))
		late.TrustDisk()
		c.advance(300)
		if !late.GetHistoryID().IsZero() {
			t.Fatalf("a disk with %d restored ops has joined a history that began with 9", opCount)
		}
		c.expectWaitReason(2, "refuse each other")
	}
	late.reboot(newRestoredDisk(wire.HistoryID{}, 9))
	c.expectConvergence()
}

// expectSuccessorHistory requires that all running nodes serve one direct successor of parent.
func (c *testCluster) expectSuccessorHistory(parent wire.HistoryID) {
	c.t.Helper()
	c.expectConvergence()
	if id := c.waitForPrimary().GetHistoryID(); !id.IsSuccessorOf(parent) {
		c.t.Fatalf("the cluster serves history %s, expected a successor of %s", id, parent)
	}
}

func TestTrustAfterTheLossOfAMajorityBeginsASuccessorHistory(t *testing.T) {
	for name, restartSurvivor := range map[string]func(*testNode){
		"running":   func(*testNode) {},
		"restarted": (*testNode).start,
		"rebooted":  func(node *testNode) { node.reboot(node.disk) },
	} {
		for replicaCount := 3; replicaCount <= 6; replicaCount++ {
			// The index replicaCount stands for all replicas at once.
			for _, trustedIndex := range []int{0, replicaCount - 1, replicaCount} {
				t.Run(fmt.Sprintf("%s/%d replicas/trust %d", name, replicaCount, trustedIndex), func(t *testing.T) {
					c := newTestCluster(t, replicaCount)
					for range 2 {
						parent, surviving := c.nodes[0].GetHistoryID(), c.waitForPrimary().prepare()
						for index, node := range c.nodes {
							if index <= replicaCount/2 {
								node.reboot(testDisk{})
							} else {
								restartSurvivor(node)
							}
						}
						c.advance(400)
						for index, node := range c.nodes {
							if index == trustedIndex || trustedIndex == replicaCount {
								node.TrustDisk()
							}
						}
						c.expectSuccessorHistory(parent)
						c.expectCommittedSurvives(surviving)
					}
				})
			}
		}
	}
}

// Replica 1 is down and replica 0 is empty, so the trust abandons the op that only they had.
func TestDiskWithAbandonedOpsIsRefusedByTheSuccessorHistory(t *testing.T) {
	c := newTestCluster(t, 3)
	parent := c.nodes[0].GetHistoryID()
	c.nodes[2].kill()
	abandoned := c.nodes[1].prepare()
	c.nodes[1].kill()
	c.nodes[1].isDiverged = true
	clear(c.committed)
	c.nodes[0].reboot(testDisk{})
	c.nodes[2].start()
	c.nodes[0].runTrustCommand()
	c.expectSuccessorHistory(parent)

	c.nodes[1].start()
	c.advance(300)
	c.expectWaitReason(1, "refuse each other")
	if !c.nodes[1].hasSynced(abandoned) {
		t.Fatalf("replica 1 has discarded op %d", abandoned.Op)
	}
}

func TestTrustWithoutALostMajorityKeepsTheHistory(t *testing.T) {
	c := newTestCluster(t, 5)
	expected, acknowledged := c.nodes[0].GetHistoryID(), c.nodes[1].prepare()
	c.nodes[4].kill()
	c.nodes[0].disk = testDisk{}
	for _, node := range c.nodes[:4] {
		node.reboot(node.disk)
		node.TrustDisk()
	}
	c.expectCommittedSurvives(acknowledged)
	if actual := c.nodes[0].GetHistoryID(); actual != expected {
		t.Fatalf("history is %s, expected %s", actual, expected)
	}
}

// Replica 2 already has the first op when it receives the replies that its peers sent while they were empty.
func TestTrustDuringTheBootstrapKeepsTheHistory(t *testing.T) {
	c := newEmptyCluster(t, 3)
	c.shouldHold = func(m envelope) bool { return m.to == 2 && m.Type == wire.PeerRecoveryResponse }
	c.nodes[0].TrustDisk()
	c.waitUntil("the bootstrap", func() bool { return c.nodes[BootstrapIndex].Bootstrap() == nil })
	expected := c.waitForPrimary().GetHistoryID()
	c.advance(2)
	c.release(func(m envelope) bool { return m.HasFlag(wire.StateEmpty) })
	c.expectConvergence()
	if actual := c.nodes[2].GetHistoryID(); actual != expected {
		t.Fatalf("history is %s, expected %s", actual, expected)
	}
}
