package vsr

import (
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
		c.advance(300)
		if late.ForceQuorum(ForkOptions{}) == nil || !late.GetHistoryID().IsZero() {
			t.Fatalf("a disk with %d restored ops has joined a history that began with 9", opCount)
		}
		c.expectWaitReason(2, "refuse each other")
	}
	late.reboot(newRestoredDisk(wire.HistoryID{}, 9))
	c.expectConvergence()
}

func TestLateRestoredDiskJoinsOnlyAForkOfItsOwnHead(t *testing.T) {
	c := newRestoredCluster(t, 3, 9)
	rootID, late := c.nodes[0].GetHistoryID(), c.nodes[2]
	for forkCount := uint16(1); forkCount <= 2; forkCount++ {
		acknowledged := c.waitForPrimary().prepare()
		late.kill()
		c.nodes[0].reboot(c.nodes[0].disk)
		c.nodes[1].reboot(c.nodes[1].disk)
		c.forceQuorum()
		c.waitForPrimary()
		late.isDiverged = true
		for _, opCount := range []int{2, 23} {
			late.reboot(newRestoredDisk(wire.HistoryID{}, opCount))
			c.advance(300)
			if !late.GetHistoryID().IsZero() {
				t.Fatalf("a disk with %d restored ops has joined a fork of a history that began with 9", opCount)
			}
			c.expectWaitReason(2, "refuse each other")
		}
		late.reboot(newRestoredDisk(wire.HistoryID{}, 9))
		late.isDiverged = false
		c.expectFork(rootID, forkCount)
		c.expectCommittedSurvives(acknowledged)
	}
}

func TestForkedMinorityDoesNotReplaceRestoredDisks(t *testing.T) {
	c := newRestoredCluster(t, 3, 9)
	c.nodes[2].kill()
	c.nodes[0].reboot(c.nodes[0].disk)
	c.nodes[1].reboot(c.nodes[1].disk)
	c.forceQuorum()
	c.waitForPrimary().prepare()
	for _, node := range c.nodes[1:] {
		node.reboot(newRestoredDisk(wire.HistoryID{}, 9))
	}
	c.advance(300)
	for _, node := range c.nodes[1:] {
		if !node.GetHistoryID().IsZero() {
			t.Fatalf("replica %d has joined the fork of an earlier restore", node.index)
		}
		c.expectWaitReason(node.index, "refuse each other")
	}
}
