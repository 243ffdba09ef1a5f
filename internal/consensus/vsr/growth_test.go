package vsr

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// newClusterBeforeGrowth has four voters and the learner 4. It returns the primary, and the other voters.
func newClusterBeforeGrowth(t *testing.T) (c *testCluster, primary *testNode, backups []*testNode) {
	c = newClusterWithLearners(t, 4, 1)
	c.expectConvergence()
	c.advance(2)
	primary = c.waitForPrimary()
	for _, node := range c.nodes[:4] {
		if node != primary {
			backups = append(backups, node)
		}
	}
	return c, primary, backups
}

// One voter misses the growth, and another moves meanwhile. Its former machine and an empty disk are later two bad
// disks of five, and with the first voter a majority of the four.
func TestRecoveryDuringTheGrowthToFiveNeedsEveryVoter(t *testing.T) {
	c, primary, backups := newClusterBeforeGrowth(t)
	moved, lagging, intact := backups[0], backups[1], backups[2]
	require.NoError(t, primary.prepareChange(change{Promote: []int{4}}))
	c.isolate(lagging.index)
	formerDisk := moved.moveToNewMachine(testDisk{})
	c.advance(300)
	c.expectStatus(moved.index, wire.StatusRecovering)
	c.shouldHold = nil
	c.waitForVerification(moved.index)
	c.waitUntil("five voters serve", func() bool {
		node := c.findPrimary()
		return node != nil && node.membership.Voters.GetCount() == 5
	})
	acknowledged := c.commitAndForget()
	intact.kill()
	c.nodes[4].kill()
	primary.reboot(testDisk{})
	moved.returnToMachine(formerDisk)
	require.NoError(t, c.findLostOp(acknowledged))
}

func TestGrowthToFiveWaitsUntilEveryVoterHasRecordedEachRecovery(t *testing.T) {
	c, primary, backups := newClusterBeforeGrowth(t)
	moved, stalled := backups[0], backups[1]
	stalled.isDiskPaused = true
	moved.moveToNewMachine(moved.disk)
	c.waitForVerification(moved.index)
	c.advance(5)
	require.ErrorText(t, primary.prepareChange(change{Promote: []int{4}}), "has yet to record the recovery")
	stalled.isDiskPaused = false
	c.advance(5)
	c.commitChange(change{Promote: []int{4}})
	c.expectVoters(0, 1, 2, 3, 4)
}

// Each former machine keeps the disk that it had at the move, because its watermark refuses an earlier one.
func TestTwoFormerMachinesOfFiveLoseNoOpIfAVoterMissedTheGrowth(t *testing.T) {
	c := newClusterWithLearners(t, 3, 2)
	c.commitChange(change{Promote: []int{3}})
	c.expectConvergence()
	c.advance(2)
	require.NoError(t, c.waitForPrimary().prepareChange(change{Promote: []int{4}}))
	c.isolate(2)
	c.waitForEpoch(3)
	var formerDisks [2]testDisk
	for index := range formerDisks {
		c.advance(100)
		formerDisks[index] = c.nodes[index].moveToNewMachine(c.nodes[index].disk)
		c.waitForVerification(index)
	}
	acknowledged := c.commitAndForget()
	c.nodes[3].kill()
	c.nodes[4].kill()
	c.shouldHold = nil
	for index, disk := range formerDisks {
		c.nodes[index].returnToMachine(disk)
	}
	require.NoError(t, c.findLostOp(acknowledged))
}

// The former primary answers the recovery while its log still has the change, and fails.
func TestRecoveryAfterADiscardedChangeToleratesAnAbsentVoter(t *testing.T) {
	c, former, backups := newClusterBeforeGrowth(t)
	c.isolate(former.index)
	require.NoError(t, former.prepareChange(change{Promote: []int{4}}))
	c.waitUntil("another primary", func() bool {
		return slices.ContainsFunc(backups, func(node *testNode) bool {
			return node.IsServing() && node.GetCommittedHeader().View == node.view
		})
	})
	rebooted := backups[slices.IndexFunc(backups, func(node *testNode) bool { return !node.IsPrimary() })]
	c.shouldHold = func(m envelope) bool { return len(m.Prepares) > 0 }
	rebooted.reboot(testDisk{})
	c.waitUntil("a reply with the change", func() bool { return rebooted.poll.endingView != 0 })
	former.kill()
	c.advance(2 * GetDefaultLimits().FailureTicks)
	c.shouldHold = nil
	c.waitForVerification(rebooted.index)
}
