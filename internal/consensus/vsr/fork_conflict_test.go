package vsr

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// newRegionsWithTwoForks promotes replicas 3 to 5 with a wall clock that differs by clockOffset, stops them, and forks
// replicas 0 to 2. If isKnown, the second fork has the ID of the first.
func newRegionsWithTwoForks(
	t *testing.T, clockOffset time.Duration, isKnown bool,
) (c *testCluster, first wire.HistoryID) {
	c = newClusterWithStandbys(t)
	for _, node := range c.nodes[:3] {
		node.isDiverged = true
		node.kill()
	}
	c.advance(100)
	options := newPromotion(3, 4, 5)
	options.ID = wire.NewForkHistoryID(1<<16, c.nodes[5].GetHistoryID(), int64(1000*time.Hour+clockOffset))
	require.NoError(t, c.nodes[5].ForceQuorum(options))
	first = c.waitForEpoch(2).GetServedFork()
	c.commitAndForget()
	for _, node := range c.nodes[3:] {
		node.isDiverged = true
		node.kill()
	}
	for _, node := range c.nodes[:2] {
		node.reboot(node.disk)
	}
	options = ForkOptions{ID: wire.NewForkHistoryID(2<<16, c.nodes[0].GetHistoryID(), int64(1000*time.Hour))}
	if isKnown {
		options.KnownIDs = []wire.HistoryID{first}
	}
	c.forceQuorumWith(options)
	c.waitForPrimary()
	c.nodes[2].start()
	c.advance(200)
	return c, first
}

func TestForksThatDidNotKnowEachOtherBothStop(t *testing.T) {
	for _, clockOffset := range []time.Duration{time.Hour, 0, -time.Hour} {
		c, _ := newRegionsWithTwoForks(t, clockOffset, false)
		for _, node := range c.nodes[3:] {
			node.start()
		}
		c.advance(300)
		for _, node := range c.nodes {
			node.start()
		}
		c.advance(300)
		for index := range c.nodes {
			c.expectStatus(index, wire.StatusRecovering)
			c.expectWaitReason(index, "without knowing of each other")
		}
	}
}

func TestForkAfterAConflictContinuesEitherHistory(t *testing.T) {
	for _, kept := range []int{0, 3} {
		c, _ := newRegionsWithTwoForks(t, time.Hour, false)
		for _, node := range c.nodes[3:] {
			node.start()
		}
		c.advance(300)
		keptID, others := c.nodes[kept].GetHistoryID(), c.nodes[3-kept:][:3]
		for _, node := range others {
			node.kill()
		}
		c.forceQuorumWith(ForkOptions{ExcludesOldDisks: true})
		c.waitForPrimary()
		for _, node := range others {
			node.start()
		}
		c.advance(300)
		if fork := c.waitForPrimary().GetForkRecord().Forks[0]; fork.ParentID != keptID || !fork.MayLoseRequests {
			t.Fatalf("the fork is %+v, expected one of history %s that pauses the sales", fork, keptID)
		}
		for _, node := range others {
			c.expectWaitReason(node.index, "packlog tail --lost")
		}
	}
}

func TestForkReplacesAKnownForkWithoutAConflict(t *testing.T) {
	c, first := newRegionsWithTwoForks(t, -time.Hour, true)
	second := c.waitForPrimary().GetHistoryID()
	c.waitForPrimary().HandleServedFork(first)
	for _, node := range c.nodes[3:] {
		node.start()
	}
	c.advance(300)
	if id := c.waitForPrimary().GetHistoryID(); id != second {
		t.Fatalf("history %s serves, expected %s", id, second)
	}
	c.expectWaitReason(3, "packlog tail --lost")
}
