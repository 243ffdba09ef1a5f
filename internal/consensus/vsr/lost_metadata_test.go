package vsr

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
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
