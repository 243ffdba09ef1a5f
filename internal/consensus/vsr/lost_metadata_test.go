package vsr

import (
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

func (*testNode) GetRecordedForkID() wire.HistoryID { return wire.HistoryID{} }

func TestDiskWithoutMetadataJoinsAForkOnlyWithoutLostOps(t *testing.T) {
	for _, name := range []string{"lost op", "salvaged op", "earlier log"} {
		t.Run(name, func(t *testing.T) {
			c, _ := newBareMajority(t, 3)
			parentID, earlierDisk := c.nodes[0].GetHistoryID(), c.nodes[0].disk.clone()
			lost := c.commitAndForget()
			c.nodes[1].kill()
			c.nodes[0].reboot(earlierDisk)
			c.nodes[2].start()
			c.forceQuorum()
			c.expectFork(parentID, 1)

			switch name {
			case "earlier log":
				c.nodes[1].reboot(testDisk{log: earlierDisk.log})
				c.expectFork(parentID, 1)
				return
			case "salvaged op":
				c.nodes[1].reboot(testDisk{wire.ReplicaMetadata{LostView: lost.View, LostOp: lost.Op}, earlierDisk.log})
			default:
				c.nodes[1].reboot(testDisk{log: c.nodes[1].disk.log})
			}
			c.advance(300)
			if id := c.nodes[1].GetHistoryID(); !id.IsZero() {
				t.Fatalf("the disk with a lost op has joined history %s, expected none", id)
			}
			c.expectWaitReason(1, "refuse each other")
		})
	}
}

func TestDiskWithoutMetadataFoundsNoLaterForkWithLostOps(t *testing.T) {
	c, _ := newBareMajority(t, 3)
	parentID, earlierDisk := c.nodes[0].GetHistoryID(), c.nodes[0].disk.clone()
	c.commitAndForget()
	c.nodes[1].kill()
	c.nodes[0].reboot(earlierDisk)
	c.nodes[2].start()
	c.forceQuorum()
	c.expectFork(parentID, 1)

	c.nodes[2].kill()
	c.nodes[0].reboot(c.nodes[0].disk)
	c.nodes[1].reboot(testDisk{log: c.nodes[1].disk.log})
	c.forceQuorum()
	c.advance(300)
	if id := c.nodes[1].GetHistoryID(); !id.IsZero() {
		t.Fatalf("the disk with a lost op has founded history %s, expected none", id)
	}
}

// newForkWithOwnOps returns three replicas that have committed an op of their fork.
func newForkWithOwnOps(t *testing.T) *testCluster {
	c, parentID, _ := newRebootedMajority(t)
	c.forceQuorum()
	c.nodes[2].start()
	c.expectFork(parentID, 1)
	return c
}

func TestDiskWithoutMetadataRejoinsTheForkOfItsLastOp(t *testing.T) {
	c := newForkWithOwnOps(t)
	c.nodes[2].disk.metadata = wire.ReplicaMetadata{}
	for _, node := range c.nodes {
		node.reboot(node.disk)
	}
	c.expectConvergence()
}

// newForkWithALaggingDisk stops replica 2. GetRecordedForkID is zero, as if recording-history were corrupt too.
func newForkWithALaggingDisk(t *testing.T) (c *testCluster, withoutMetadata testDisk) {
	c = newForkWithOwnOps(t)
	c.nodes[2].kill()
	c.expectConvergence()
	c.expectConvergence()
	c.evictCommittedPrepares()
	return c, testDisk{log: c.nodes[2].disk.log}
}

func TestLaggingDiskWithoutMetadataRejoinsItsFork(t *testing.T) {
	c, disk := newForkWithALaggingDisk(t)
	c.nodes[2].reboot(disk)
	c.expectConvergence()
}

// No peer can read the last op of that disk.
func TestKnownBugLaggingDiskWithoutMetadataIsRefusedByItsFork(t *testing.T) {
	c, disk := newForkWithALaggingDisk(t)
	c.recycledOp = uint64(len(disk.log))
	c.nodes[2].reboot(disk)
	c.advance(300)
	var violation error
	if c.nodes[2].GetHistoryID().IsZero() {
		violation = errors.New(c.nodes[2].DescribeWait())
	}
	knownbug.ExpectFailure(t, violation)
}

func TestDiskWithoutMetadataHearsAPeerThatEndsBeforeItsCheckpoint(t *testing.T) {
	c := newForkWithOwnOps(t)
	c.nodes[1].kill()
	c.expectConvergence()
	c.expectConvergence()
	c.nodes[0].kill()
	node := c.nodes[2]
	node.reboot(testDisk{log: node.disk.log})
	node.advanceCommit(node.GetHead().Op) // With the eviction, that is the state after a start from a checkpoint.
	c.evictCommittedPrepares()
	c.nodes[1].start()
	c.advance(100)
	c.nodes[0].start()
	c.expectConvergence()
}
