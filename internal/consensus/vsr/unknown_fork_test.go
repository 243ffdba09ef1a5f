package vsr

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func stopDivergedNodes(nodes []*testNode) {
	for _, node := range nodes {
		node.isDiverged = true
		node.kill()
	}
}

func startNodes(nodes []*testNode) {
	for _, node := range nodes {
		node.start()
	}
}

// findStoppedVoter returns an error if one of the replicas 0 to 2 has stopped voting for another fork.
func (c *testCluster) findStoppedVoter() error {
	c.advance(300)
	for _, node := range c.nodes[:3] {
		if node.isHistoryReplaced() {
			return fmt.Errorf("replica %d has stopped: %s", node.index, node.DescribeWait())
		}
	}
	return nil
}

// returnWithAncestorOfAbandonedFork forks west twice, the second time without replica 5. East forks without knowing
// either, meets the second, and gives that up. Then replica 5 returns.
func returnWithAncestorOfAbandonedFork(t *testing.T, restartsEast bool) error {
	c := newClusterWithStandbys(t)
	east, west := c.nodes[:3], c.nodes[3:]
	stopDivergedNodes(east)
	c.advance(100)
	require.NoError(t, west[2].ForceQuorum(newPromotion(3, 4, 5)))
	c.waitForEpoch(2)
	c.commitAndForget()
	stopDivergedNodes(west)
	for _, node := range west[:2] {
		node.reboot(node.disk)
	}
	c.forceQuorum()
	secondID := c.waitForPrimary().GetHistoryID()
	c.waitForPrimary().prepare()
	stopDivergedNodes(west)
	for _, node := range east[:2] {
		node.reboot(node.disk)
	}
	c.forceQuorumWith(ForkOptions{ID: wire.NewForkHistoryID(2<<16, secondID, 0)})
	c.waitForPrimary()
	east[2].start()
	c.advance(200)
	startNodes(west[:2])
	if c.findStoppedVoter() == nil {
		t.Fatal("the forks do not conflict")
	}
	if stopDivergedNodes(west); restartsEast {
		startNodes(east)
	}
	c.forceQuorum()
	c.waitForPrimary()
	west[2].start()
	return c.findStoppedVoter()
}

func TestForkKnowsTheAncestorsOfTheForkThatItGivesUp(t *testing.T) {
	require.NoError(t, returnWithAncestorOfAbandonedFork(t, false))
}

func TestKnownBugRestartForgetsTheAncestorsOfAConflictingFork(t *testing.T) {
	knownbug.ExpectFailure(t, returnWithAncestorOfAbandonedFork(t, true))
}

// forkEastAfterWest leaves west stopped in a promotion with the ID of 1000 h, and east serving a fork with options.
// beforeFork runs while west serves.
func forkEastAfterWest(
	t *testing.T, eastTime time.Duration, options ForkOptions, beforeFork func(*testCluster),
) *testCluster {
	c := newClusterWithStandbys(t)
	stopDivergedNodes(c.nodes[:3])
	c.advance(100)
	promotion, rootID := newPromotion(3, 4, 5), c.nodes[5].GetHistoryID()
	promotion.ID = wire.NewForkHistoryID(1<<16, rootID, int64(1000*time.Hour))
	require.NoError(t, c.nodes[5].ForceQuorum(promotion))
	c.waitForEpoch(2)
	if c.commitAndForget(); beforeFork != nil {
		beforeFork(c)
	}
	stopDivergedNodes(c.nodes[3:])
	for _, node := range c.nodes[:2] {
		node.reboot(node.disk)
	}
	options.ID = wire.NewForkHistoryID(2<<16, rootID, int64(eastTime))
	c.forceQuorumWith(options)
	c.waitForPrimary()
	c.nodes[2].start()
	c.advance(200)
	return c
}

func TestKnownBugForkThatWasGivenUpWithoutItsIDStopsTheCluster(t *testing.T) {
	c := forkEastAfterWest(t, 1001*time.Hour, ForkOptions{AbandonsInheritedLog: true}, nil)
	startNodes(c.nodes[3:])
	knownbug.ExpectFailure(t, c.findStoppedVoter())
}

// findSilentReplacement starts west, which has the fork with the higher number. East was forked later.
func (c *testCluster) findSilentReplacement() error {
	startNodes(c.nodes[3:])
	if c.findStoppedVoter() == nil {
		c.t.Fatal("east has not heard of west")
	}
	if !c.nodes[3].isHistoryReplaced() {
		return errors.New("the earlier fork serves on, and has replaced the later one without a conflict")
	}
	return nil
}

func TestKnownBugIncompleteForkRecordReplacesAnUnknownFork(t *testing.T) {
	const eastTime = 900 * time.Hour
	require.NoError(t, forkEastAfterWest(t, eastTime, ForkOptions{}, nil).findSilentReplacement())
	t.Run("begun by 0.5", func(t *testing.T) {
		c := forkEastAfterWest(t, eastTime, ForkOptions{}, nil)
		for _, node := range c.nodes[3:] {
			node.disk.metadata.ForkRecord.Omissions = wire.ForkOmissions{}
		}
		knownbug.ExpectFailure(t, c.findSilentReplacement())
	})
	t.Run("17 abandoned forks", func(t *testing.T) {
		c := forkEastAfterWest(t, eastTime, ForkOptions{}, func(c *testCluster) {
			var options ForkOptions
			for id := c.nodes[3].GetHistoryID(); len(options.KnownIDs) <= wire.MaxAbandonedForkCount; {
				id = wire.NewForkHistoryID(3<<16, id, 0)
				options.KnownIDs, options.LatestID = append(options.KnownIDs, id), id
			}
			c.nodes[5].kill()
			for _, node := range c.nodes[3:5] {
				node.reboot(node.disk)
			}
			c.forceQuorumWith(options)
			c.waitForPrimary()
			c.nodes[5].start()
			c.advance(200)
		})
		knownbug.ExpectFailure(t, c.findSilentReplacement())
	})
}

// The messages of east never reach west, which has removed its members and refuses their connections. East gets the
// notice of a refused dialer.
func TestKnownBugForkThatHasRemovedTheMembersOfAnotherReplacesIt(t *testing.T) {
	c := forkEastAfterWest(t, 900*time.Hour, ForkOptions{}, func(c *testCluster) {
		for index := range 3 {
			c.commitChange(change{Remove: []int{index}})
		}
	})
	startNodes(c.nodes[3:])
	c.advance(300)
	for _, node := range c.nodes[:3] {
		node.HandleServedFork(c.nodes[3].GetServedFork())
	}
	knownbug.ExpectFailure(t, c.findSilentReplacement())
}

func TestKnownBugLogOfARebootedFounderOfAPromotionNeverCounts(t *testing.T) {
	c := newClusterWithStandbys(t)
	stopDivergedNodes(c.nodes[:3])
	c.advance(100)
	require.NoError(t, c.nodes[5].ForceQuorum(newPromotion(3, 4, 5)))
	parentID := c.waitForEpoch(2).GetHistoryID()
	c.nodes[5].kill()
	c.nodes[4].reboot(c.nodes[4].disk)
	c.nodes[3].reboot(c.nodes[3].disk)
	c.forceQuorumWith(newPromotion(3, 4, 5))
	c.waitForPrimary()
	violation := errors.New("tail --lost --no-old-disk gets no log of the parent from the intact disk of replica 4")
	for id := range c.nodes[4].IterateVoterLogs {
		if id == parentID {
			violation = nil
		}
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugReplacedLogWithAnUndecidedChangeNeverCounts(t *testing.T) {
	findUncountedLog := func(hasChange bool) error {
		c := newClusterWithStandbys(t)
		c.advance(2)
		c.shouldHold = func(m envelope) bool { return m.from != 1 || m.to >= 3 }
		if hasChange {
			require.NoError(t, c.nodes[1].prepareChange(change{Remove: []int{5}}))
		} else {
			c.nodes[1].prepare()
		}
		c.advance(1)
		for _, node := range c.nodes[:3] {
			node.HandleServedFork(wire.NewForkHistoryID(1<<16, node.GetHistoryID(), 0))
		}
		c.shouldHold = func(m envelope) bool { return m.from >= 3 || m.to >= 3 }
		c.advance(300)
		if node := c.nodes[1]; node.getVoterLog().VoterCount == 0 || node.commit < node.log.getHead().Op {
			return fmt.Errorf("all voters run, but the log is committed up to op %d of %d, and counts as %+v",
				node.commit, node.log.getHead().Op, node.getVoterLog())
		}
		return nil
	}
	require.NoError(t, findUncountedLog(false))
	knownbug.ExpectFailure(t, findUncountedLog(true))
}
