package vsr

import (
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

// findRefusedReplica returns an error unless the replica at index joins the history of the primary by itself.
func (c *testCluster) findRefusedReplica(index int) error {
	c.advance(500)
	if node := c.nodes[index]; node.GetHistoryID() != c.waitForPrimary().GetHistoryID() {
		return fmt.Errorf("replica %d has no acknowledged op that its peers lack, but: %s", index, node.DescribeWait())
	}
	return nil
}

func TestKnownBugUncommittedOpKeepsAReplicaFromFollowingAFork(t *testing.T) {
	c := newTestCluster(t, 3)
	c.isolate(1)
	c.nodes[1].prepare()
	c.nodes[1].kill()
	c.shouldHold = nil
	c.nodes[0].reboot(c.nodes[0].disk)
	c.nodes[2].reboot(c.nodes[2].disk)
	c.forceQuorum()
	c.waitForPrimary()
	c.nodes[1].start()
	knownbug.ExpectFailure(t, c.findRefusedReplica(1))
}

// No peer can read the last op of the absent replica.
func TestKnownBugReplicaThatMissedNineForksIsRefused(t *testing.T) {
	c, _, _ := newRebootedMajority(t)
	c.forceNineQuorums()
	c.recycledOp = uint64(len(c.nodes[2].disk.log))
	c.nodes[2].start()
	knownbug.ExpectFailure(t, c.findRefusedReplica(2))
}

// Neither a running node nor a record knows the first fork, whose ID is from a wall clock that was one hour ahead.
func TestKnownBugForkDoesNotReplaceAnUnknownForkWithALaterWallClock(t *testing.T) {
	c, _, _ := newRebootedMajority(t)
	c.nodes[0].clockOffset, c.nodes[1].clockOffset = time.Hour, time.Hour
	c.forceQuorum()
	missedID := c.waitForPrimary().GetHistoryID()
	c.commitAndForget()
	for _, node := range c.nodes[:2] {
		node.clockOffset = 0
		node.reboot(testDisk{})
	}
	c.nodes[2].start()
	c.forceQuorum()
	var violation error
	if id := c.waitForPrimary().GetHistoryID(); !id.IsSuccessorOf(missedID) {
		violation = fmt.Errorf("history %s does not replace the earlier history %s", id, missedID)
	}
	knownbug.ExpectFailure(t, violation)
}
