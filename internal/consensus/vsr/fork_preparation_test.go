package vsr

import (
	"testing"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// newClusterWithOneLatestLog returns rebooted replicas, of which only replica 1 has the last op. It cannot send it.
func newClusterWithOneLatestLog(t *testing.T) (c *testCluster, last *wire.PrepareHeader) {
	c = newTestCluster(t, 3)
	c.shouldHold = func(m envelope) bool { return m.Type.IsBulk() }
	last = c.nodes[1].prepare()
	for _, node := range c.nodes {
		node.reboot(node.disk)
	}
	c.advance(2 * GetDefaultLimits().RepairTicks)
	return c, last
}

func (c *testCluster) expectLossFlag(initiator *testNode, expected bool) {
	c.t.Helper()
	if actual := initiator.metadata.ForkRecord.Forks[0].MayLoseRequests; actual != expected {
		c.t.Fatalf("MayLoseRequests is %t, expected %t", actual, expected)
	}
}

func TestRepeatedForceQuorumKeepsTheSelectedLog(t *testing.T) {
	for name, announcementTicks := range map[string]int{"announced fork": 20, "unannounced fork": -1} {
		t.Run(name, func(t *testing.T) {
			c, last := newClusterWithOneLatestLog(t)
			if announcementTicks < 0 {
				for _, node := range c.nodes {
					node.PrepareFork(node.GetHistoryID(), last.GetPosition(), false)
				}
			}
			require.NoError(t, c.nodes[1].ForceQuorum(ForkOptions{}))
			if announcementTicks > 0 {
				c.advance(announcementTicks)
			}
			c.nodes[1].kill()
			c.advance(200)
			require.ErrorText(t, c.nodes[0].ForceQuorum(ForkOptions{}), "--abandon-inherited-log")
			require.ErrorText(t, c.nodes[2].ForceQuorum(ForkOptions{}), "--abandon-inherited-log")
			c.nodes[1].start()
			c.expectConvergence()
			c.expectCommitted(last, true)
		})
	}
}

func TestForkSaysWhetherRequestsMayBeLost(t *testing.T) {
	options := ForkOptions{ExcludesOldDisks: true}
	t.Run("intact majority", func(t *testing.T) {
		c, _, _ := newRebootedMajority(t)
		c.expectLossFlag(c.forceQuorumWith(options), false)
	})
	t.Run("empty disk", func(t *testing.T) {
		c, _, _ := newRebootedMajority(t)
		c.nodes[1].reboot(testDisk{})
		c.expectLossFlag(c.forceQuorumWith(options), true)
	})
	t.Run("damaged disk", func(t *testing.T) {
		c, _, last := newRebootedMajority(t)
		disk := c.nodes[1].disk
		disk.metadata.LostView, disk.metadata.LostOp = last.View, last.Op+1
		c.nodes[1].reboot(disk)
		c.expectLossFlag(c.forceQuorumWith(options), true)
	})
	t.Run("abandoned log", func(t *testing.T) {
		c, _ := newClusterWithOneLatestLog(t)
		c.forceQuorumWith(options)
		c.advance(20)
		c.nodes[1].kill()
		c.expectLossFlag(c.forceQuorumWith(ForkOptions{AbandonsInheritedLog: true, ExcludesOldDisks: true}), true)
	})
	t.Run("interrupted switch of the regions", func(t *testing.T) {
		c := newClusterWithStandbys(t)
		c.shouldHold = func(m envelope) bool { return m.to >= 3 && m.Type.IsBulk() }
		c.nodes[1].prepare()
		require.NoError(t, c.nodes[1].prepareChange(change{Promote: []int{3, 4, 5}, Demote: []int{0, 1, 2}}))
		c.advance(10)
		for _, node := range c.nodes[:3] {
			node.kill()
		}
		c.expectLossFlag(c.forceQuorumWith(options), true)
	})
}

func TestForkOfAnOldDiskPausesTheSales(t *testing.T) {
	c, _ := newBareMajority(t, 3)
	oldDisk := c.nodes[0].disk.clone()
	acknowledged := c.commitAndForget()
	c.nodes[1].kill()
	c.nodes[0].reboot(oldDisk)
	c.nodes[2].start()
	initiator := c.forceQuorum()
	if head := initiator.getInheritedHead(); head.Op >= acknowledged.Op {
		t.Fatalf("the fork inherits op %d, expected the loss of op %d", head.Op, acknowledged.Op)
	}
	c.expectLossFlag(initiator, true)
}

// Replica 1 is empty and receives nothing, so it never fetches the log as a founder.
func TestFounderThatReceivesNothingDoesNotPreventAnotherFork(t *testing.T) {
	c, parentID, acknowledged := newRebootedMajority(t)
	c.nodes[1].reboot(testDisk{})
	c.shouldHold = func(m envelope) bool { return m.to == 1 }
	c.forceQuorum()
	c.nodes[2].reboot(c.nodes[2].disk)
	c.forceQuorum()
	c.waitForPrimary()
	c.expectFork(parentID, 2)
	c.expectCommittedSurvives(acknowledged)
}

func TestSuspendedMajorityForksOrResumes(t *testing.T) {
	c := newTestCluster(t, 3)
	parentID, acknowledged := c.nodes[0].GetHistoryID(), c.nodes[1].prepare()
	suspendVoting := func() {
		for _, node := range c.nodes {
			node.PrepareFork(parentID, wire.Position{}, true)
		}
		if c.advance(suspensionTicks / 2); c.findPrimary() != nil {
			t.Fatal("suspended replicas have a primary")
		}
	}
	suspendVoting()
	if id := c.waitForPrimary().GetHistoryID(); id != parentID {
		t.Fatalf("the replicas resume with history %s, expected %s", id, parentID)
	}
	suspendVoting()
	c.forceQuorum()
	c.expectFork(parentID, 1)
	c.expectCommittedSurvives(acknowledged)
}

func TestForkReplacesEveryKnownHistoryDespiteASlowWallClock(t *testing.T) {
	c, parentID, _ := newRebootedMajority(t)
	missedID := wire.NewForkHistoryID(1<<20, parentID, int64(startWallTime+time.Hour))
	c.forceQuorumWith(ForkOptions{LatestID: missedID})
	if id := c.waitForPrimary().GetHistoryID(); !id.IsSuccessorOf(missedID) {
		t.Fatalf("history %s is no successor of the missed history %s", id, missedID)
	}
}

func TestForkHasTheRequestedIDOnlyIfThatIsTheLatest(t *testing.T) {
	c, parentID, _ := newRebootedMajority(t)
	c.advance(2 * GetDefaultLimits().RepairTicks)
	missedID := wire.NewForkHistoryID(1<<20, parentID, 0)
	for _, id := range []wire.HistoryID{
		wire.NewForkHistoryID(2<<20, parentID, 0), wire.NewForkHistoryID(2<<20, wire.HistoryID{9}, 9e9),
	} {
		require.ErrorText(t, c.nodes[1].ForceQuorum(ForkOptions{LatestID: missedID, ID: id}), "does not replace")
	}
	expectedID := wire.NewForkHistoryID(2<<20, missedID, 0)
	c.forceQuorumWith(ForkOptions{LatestID: missedID, ID: expectedID})
	if id := c.waitForPrimary().GetHistoryID(); id != expectedID {
		t.Fatalf("the fork has the ID %s, expected %s", id, expectedID)
	}
}

func TestSelectedLogOfTheParentDoesNotBindAnEmptyDiskThatJoinsTheFork(t *testing.T) {
	c, parentID, _ := newRebootedMajority(t)
	c.forceQuorum()
	c.nodes[2].reboot(testDisk{})
	c.nodes[2].PrepareFork(parentID, wire.Position{View: 1 << 20, Op: 1 << 20}, false)
	c.expectFork(parentID, 1)
	if selected, expected := c.nodes[2].findSelectedHead(), c.nodes[0].getInheritedHead(); selected != expected {
		t.Fatalf("the selected log ends at %+v, expected %+v", selected, expected)
	}
}

func TestForceQuorumRefusesADelayedRequest(t *testing.T) {
	for name, delayRequest := range map[string]func(*testCluster, *testNode){
		"fence": func(_ *testCluster, node *testNode) { node.FenceForkRequests() },
		"pause": func(c *testCluster, _ *testNode) { c.now += suspensionTicks * TickInterval },
		"restart": func(c *testCluster, node *testNode) {
			node.start()
			c.advance(2 * GetDefaultLimits().RepairTicks)
			node.PrepareFork(node.GetHistoryID(), node.GetHead().GetPosition(), false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, last := newClusterWithOneLatestLog(t)
			node := c.nodes[1]
			node.PrepareFork(node.GetHistoryID(), last.GetPosition(), false)
			delayed := ForkOptions{Token: node.GetForkToken()}
			delayRequest(c, node)
			require.ErrorText(t, node.ForceQuorum(delayed), "the request for a fork has expired")
			node.PrepareFork(node.GetHistoryID(), last.GetPosition(), false)
			require.NoError(t, node.ForceQuorum(ForkOptions{Token: node.GetForkToken()}))
		})
	}
}
