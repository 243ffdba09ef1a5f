package vsr

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestPromotionNeedsALostMajorityAndItsOwn(t *testing.T) {
	c := newClusterWithStandbys(t)
	standby := c.nodes[3]
	expectRefusal(t, standby.ForceQuorum(newPromotion(3, 4, 5)), "a majority of the voters runs")
	prepare := c.nodes[1].prepare()
	for _, index := range []int{0, 1, 2, 4, 5} {
		c.nodes[index].kill()
	}
	c.advance(100)
	expectRefusal(t, standby.ForceQuorum(newPromotion(3, 4, 5)), "1 of the 2 replicas")
	expectRefusal(t, standby.ForceQuorum(newPromotion(3)), "would have 1 voters")
	expectRefusal(t, standby.ForceQuorum(newPromotion(3, 4, 6)), "the member 6")
	c.nodes[4].reboot(testDisk{})
	c.advance(10)
	require.NoError(t, standby.ForceQuorum(newPromotion(3, 4, 5)))
	c.waitForEpoch(2)
	require.ErrorIs(t, standby.ForceQuorum(newPromotion(3, 4, 5)), ErrQuorumNotNeeded, "")
	for _, index := range []int{0, 1, 2, 5} {
		c.nodes[index].start()
	}
	c.expectVoters(3, 4, 5)
	c.expectCommitted(prepare, true)
}

func TestReplacedVotersNeverResumeAndKnowTheirLastCommit(t *testing.T) {
	c := newClusterWithStandbys(t)
	c.isolate(3, 4, 5)
	for _, node := range c.nodes[:3] {
		node.isDiverged = true
	}
	lost := c.nodes[1].prepare()
	for _, node := range c.nodes[:3] {
		node.kill()
	}
	c.advance(100)
	require.NoError(t, c.nodes[5].ForceQuorum(newPromotion(3, 4, 5)))
	c.waitForEpoch(2)
	c.shouldHold = func(m envelope) bool { return m.from < 3 }
	for _, node := range c.nodes[:3] {
		node.start()
	}
	c.advance(20)
	c.isolate(3, 4, 5)
	for _, node := range c.nodes[:3] {
		node.reboot(node.disk)
	}
	c.advance(300)
	for _, node := range c.nodes[:3] {
		c.expectStatus(node.index, wire.StatusRecovering)
		if node.commit != lost.Op {
			t.Fatalf("replica %d has commit %d, expected the acknowledged op %d", node.index, node.commit, lost.Op)
		}
	}
	require.NoError(t, c.nodes[0].ForceQuorum(ForkOptions{})) // The promoted region is lost too.
	c.waitForEpoch(1)
}

func newPromotion(promotedIDs ...int) ForkOptions { return ForkOptions{PromotedIDs: promotedIDs} }
