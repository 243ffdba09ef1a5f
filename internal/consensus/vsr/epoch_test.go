package vsr

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

type change = wire.MembershipChange

// newClusterWithLearners returns a cluster in epoch 1, whose primary is node 1.
func newClusterWithLearners(t *testing.T, voterCount, learnerCount int) *testCluster {
	c, added := newTestCluster(t, voterCount), change{}
	for index := voterCount; index < voterCount+learnerCount; index++ {
		c.nodes, added.Add = append(c.nodes, &testNode{cluster: c, index: index}), append(added.Add, index)
		c.nodes[index].start()
	}
	c.commitChange(added)
	c.expectConvergence()
	return c
}

func (n *testNode) prepareChange(next change) error {
	next.Epoch = n.membership.GetEpoch()
	return n.PrepareMembership(next, wire.LoggedResults{})
}

func (c *testCluster) commitChange(next change) {
	c.t.Helper()
	primary := c.waitForPrimary()
	epoch := primary.membership.GetEpoch()
	c.advance(2)
	require.NoError(c.t, primary.prepareChange(next))
	c.waitForEpoch(epoch + 1)
}

// waitForEpoch returns the primary of epoch. It ignores that of an earlier epoch.
func (c *testCluster) waitForEpoch(epoch uint64) *testNode {
	c.t.Helper()
	isPrimary := func(node *testNode) bool {
		return node.Replica != nil && node.IsServing() && node.commit == node.GetHead().Op &&
			node.membership.GetEpoch() == epoch
	}
	c.waitUntil(fmt.Sprint("a primary of epoch ", epoch), func() bool {
		return slices.ContainsFunc(c.nodes, isPrimary)
	})
	return c.nodes[slices.IndexFunc(c.nodes, isPrimary)]
}

func (c *testCluster) expectVoters(expected ...int) {
	c.t.Helper()
	c.expectConvergence()
	for _, node := range c.nodes {
		if node.Replica == nil {
			continue
		}
		if actual := node.membership.GetIDs(node.membership.Voters); !slices.Equal(actual, expected) {
			c.t.Fatalf("replica %d has the voters %v, expected %v", node.index, actual, expected)
		}
	}
}

// expectNoCommit lets each primary among indexes prepare, and requires that nothing is committed.
func (c *testCluster) expectNoCommit(indexes ...int) {
	c.t.Helper()
	var commits []uint64
	for _, index := range indexes {
		commits = append(commits, c.nodes[index].GetHead().Op)
	}
	for range 60 {
		for position, index := range indexes {
			node := c.nodes[index]
			if node.CanPrepare() {
				node.prepare()
			}
			if node.commit > commits[position] {
				c.t.Fatalf("replica %d commits op %d, expected at most %d", index, node.commit, commits[position])
			}
		}
		c.advance(5)
	}
}

func expectRefusal(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("the change has the result %v, expected %q", err, expectedText)
	}
}

func TestLearnersCountForNoMajorityAndDelayNone(t *testing.T) {
	c := newClusterWithLearners(t, 3, 9)
	c.isolate(0, 2)
	prepare := c.nodes[1].prepare()
	c.expectNoCommit(1, 3, 4, 11)
	c.expectCommitted(prepare, false)
	c.expectCommitted(c.waitForPrimary().prepare(), true)
	c.nodes[1].reboot(testDisk{})
	c.advance(300)
	c.expectStatus(1, wire.StatusRecovering)
	c.expectVoters(0, 1, 2)
}

func TestChangeKeepsThePrimaryAndNeedsNoTimeout(t *testing.T) {
	c := newClusterWithLearners(t, 3, 1)
	require.NoError(t, c.nodes[1].prepareChange(change{Promote: []int{3}}))
	expectRefusal(t, c.nodes[1].prepareChange(change{Remove: []int{3}}), "another change")
	c.runUntilIdle()
	if primary := c.findPrimary(); primary != c.nodes[1] || primary.membership.GetEpoch() != 2 {
		t.Fatal("replica 1 does not serve epoch 2 before the next tick")
	}
	expectRefusal(t, c.nodes[1].PrepareMembership(change{Epoch: 1, Demote: []int{3}}, wire.LoggedResults{}), "epoch 2")
}

func TestSuccessivePrimariesProposeDifferentChanges(t *testing.T) {
	c := newClusterWithLearners(t, 4, 2)
	c.isolate(1, 4)
	require.NoError(t, c.nodes[1].prepareChange(change{Promote: []int{4}}))
	c.advance(100)
	c.commitChange(change{Promote: []int{5}, Demote: []int{1}})
	c.isolate(0, 1, 4)
	prepare := c.waitForEpoch(2).prepare()
	c.expectNoCommit(0)
	c.expectVoters(0, 2, 3, 5)
	c.expectCommitted(prepare, true)
}

func TestIsolatedPrimaryCannotReplaceItsPeers(t *testing.T) {
	c := newClusterWithLearners(t, 3, 2)
	c.isolate(1, 3, 4)
	require.NoError(t, c.nodes[1].prepareChange(change{Promote: []int{3, 4}, Demote: []int{0, 2}}))
	c.expectNoCommit(1, 3, 4)
	c.expectVoters(0, 1, 2)
}

func TestMinorityCannotShrinkTheVoters(t *testing.T) {
	c := newTestCluster(t, 5)
	for _, node := range c.nodes[2:] {
		node.kill()
	}
	require.NoError(t, c.nodes[1].prepareChange(change{Demote: []int{3, 4}})) // No failure is detected yet.
	c.expectNoCommit(0, 1)
	if epoch := c.nodes[1].membership.GetEpoch(); epoch != 0 {
		t.Fatalf("two of five voters have begun epoch %d", epoch)
	}
	c.nodes[2].start()
	c.expectVoters(0, 1, 2)
}

func TestReplicaSkipsSeveralEpochs(t *testing.T) {
	c := newClusterWithLearners(t, 3, 2)
	c.isolate(0)
	c.advance(50)
	c.commitChange(change{Promote: []int{3}, Demote: []int{1}})
	c.commitChange(change{Promote: []int{4}, Demote: []int{2}})
	prepare := c.waitForPrimary().prepare()
	c.isolate(0, 1, 2)
	c.expectNoCommit(1, 2)
	c.nodes[1].kill()
	c.nodes[2].kill()
	c.nodes[3].kill()
	c.expectVoters(0, 3, 4)
	c.expectCommitted(prepare, true)
}

func TestPrimaryDiesBeforeTheLearnerHearsOfItsPromotion(t *testing.T) {
	c := newClusterWithLearners(t, 3, 1)
	c.isolate(3)
	require.NoError(t, c.nodes[1].prepareChange(change{Promote: []int{3}}))
	c.waitForEpoch(2).kill()
	c.expectVoters(0, 1, 2, 3)
}

func TestOneSurvivorKnowsTheCommitAndAnotherHasTheLongerLog(t *testing.T) {
	c := newClusterWithLearners(t, 3, 1)
	c.shouldHold = func(m envelope) bool { return m.to == 3 && m.Type.IsBulk() || m.to != 3 && m.View >= 2e10 }
	require.NoError(t, c.nodes[1].prepareChange(change{Promote: []int{3}, Demote: []int{0}}))
	prepare := c.nodes[1].GetHead()
	c.runUntilIdle()
	c.expectCommitted(prepare, true)
	c.nodes[0].kill()
	c.nodes[1].kill()
	c.expectVoters(1, 2, 3)
}

func TestRemovedReplicaStaysRemovedAfterARestart(t *testing.T) {
	c := newTestCluster(t, 4)
	oldDisk := c.nodes[3].disk.clone()
	c.commitChange(change{Demote: []int{3}})
	c.commitChange(change{Remove: []int{3}})
	for _, node := range c.nodes {
		node.reboot(node.disk)
	}
	if !c.nodes[3].IsRemoved() {
		t.Fatal("the disk of replica 3 does not record its removal")
	}
	view := c.waitForPrimary().view
	c.nodes[3].returnToMachine(oldDisk)
	c.advance(300)
	c.expectStatus(3, wire.StatusRecovering)
	if actual := c.waitForPrimary().view; actual != view {
		t.Fatalf("the removed replica has changed the view from %d to %d", view, actual)
	}
	expectRefusal(t, c.waitForPrimary().prepareChange(change{Add: []int{3}}), "never used twice")
}

func TestAllVotersAreReplacedInOneChange(t *testing.T) {
	c := newClusterWithLearners(t, 6, 6)
	c.shouldHold = func(m envelope) bool { return m.to >= 6 && m.Type.IsBulk() }
	prepare := c.nodes[1].prepare()
	require.NoError(t, c.nodes[1].prepareChange(change{
		Promote: []int{6, 7, 8, 9, 10, 11}, Demote: []int{0, 1, 2, 3, 4, 5},
	}))
	c.runUntilIdle()
	c.nodes[11].reboot(c.nodes[11].disk)
	c.expectNoCommit(6, 7, 8, 9, 10) // They are a majority, but lack the end of the previous epoch.
	c.expectStatus(11, wire.StatusRecovering)
	c.expectVoters(6, 7, 8, 9, 10, 11)
	for _, node := range c.nodes[:8] {
		node.kill()
	}
	c.expectVoters(6, 7, 8, 9, 10, 11)
	c.expectCommitted(prepare, true)
}

func TestUnsafeChangesAreRefused(t *testing.T) {
	c := newClusterWithLearners(t, 5, 2)
	c.nodes[3].kill()
	c.nodes[4].kill()
	c.nodes[6].kill()
	c.advance(50)
	primary := c.waitForPrimary()
	for expectedText, refused := range map[string]change{
		"would have no majority, because replicas [3 4]": {Demote: []int{0}},
		"learners [6] are unreachable":                   {Promote: []int{6}},
		"would have 2 voters":                            {Demote: []int{0, 3, 4}},
		"one more at a time":                             {Promote: []int{5, 6}},
		"replica 0 is not a learner":                     {Remove: []int{0}},
		"replica 5 is not a voter":                       {Demote: []int{5}},
		"none twice":                                     {Promote: []int{5}, Remove: []int{5}},
		"equal modulo 12":                                {Add: []int{12}},
		"expected 0 to 255":                              {Add: []int{-1}},
	} {
		expectRefusal(t, primary.prepareChange(refused), expectedText)
	}
	c.commitChange(change{Demote: []int{4}})
	c.advance(2)
	expectRefusal(t, c.waitForPrimary().prepareChange(change{Promote: []int{5}}), "needs every voter")
	c.commitChange(change{Promote: []int{5}, Demote: []int{3}})
	c.expectVoters(0, 1, 2, 5)
}

// Replica 0 recovers through 1 and 2 while the change is undecided. Its old process, 3 and 4 know nothing of that.
func TestRecoveryDuringAChangeDoesNotVerifyForTheNextEpoch(t *testing.T) {
	c := newClusterWithLearners(t, 3, 2)
	isolatesLearners := func(m envelope) bool { return m.from >= 3 || m.to >= 3 }
	c.shouldHold = func(m envelope) bool { return isolatesLearners(m) || m.from == 2 && m.to == 1 }
	require.NoError(t, c.nodes[1].prepareChange(change{Promote: []int{3, 4}, Demote: []int{1, 2}}))
	c.nodes[0].reboot(c.nodes[0].disk)
	c.waitUntil("the commit of the change", func() bool { return c.nodes[0].membership.GetEpoch() == 2 })
	if count := c.nodes[0].statistics.RecoveryCount; count != 1 || c.nodes[0].isWatermarkStored {
		t.Fatalf("replica 0 has %d recoveries and a watermark: %t, expected 1 and none", count,
			c.nodes[0].isWatermarkStored)
	}
	c.advance(100)
	c.expectStatus(0, wire.StatusRecovering)
	c.expectVoters(0, 3, 4)
}

// Replicas 0 and 2 never hear that replica 1 has committed the change, and then an op with the new voters.
func TestVerificationInAnEndedEpochIsNotReported(t *testing.T) {
	for name, loseDisk := range map[string]func(node *testNode, oldDisk testDisk){
		"recovery": (*testNode).reboot, "watermark": (*testNode).returnToMachine,
	} {
		c := newClusterWithLearners(t, 3, 2)
		node, oldDisk := c.nodes[1], c.nodes[1].disk.clone()
		c.shouldHold = func(m envelope) bool { return (m.to == 0 || m.to == 2) && m.Membership.GetEpoch() == 2 }
		require.NoError(t, node.prepareChange(change{Promote: []int{3, 4}, Demote: []int{0, 2}}))
		c.waitForEpoch(2)
		c.shouldHold = func(m envelope) bool { return m.from >= 3 != (m.to >= 3) || m.Type == wire.PeerDoViewChange }
		loseDisk(node, oldDisk)
		c.waitUntil("the verification of replica 1", func() bool { return node.status != wire.StatusRecovering })
		if node.IsVerified() {
			t.Errorf("%s: replica 1 reports a verified disk in epoch %d", name, node.membership.GetEpoch())
		}
		node.HandleMessage(c.nodes[3].NewMessage(wire.PeerHeartbeat))
		c.expectStatus(1, wire.StatusRecovering)
		c.expectVoters(1, 3, 4)
		c.waitUntil("replica 1 to report its verification", node.IsVerified)
	}
}

func TestOldDisksOfBothFirstBackupsDoNotReviveTheFirstEpoch(t *testing.T) {
	c := newClusterWithLearners(t, 3, 2)
	oldDisks := []testDisk{c.nodes[0].disk.clone(), c.nodes[1].disk.clone()}
	c.commitChange(change{Promote: []int{3}})
	c.advance(2)
	c.isolate(2)
	require.NoError(t, c.nodes[1].prepareChange(change{Promote: []int{4}}))
	prepare := c.waitForEpoch(3).prepare()
	c.isolate(0, 1, 2)
	c.nodes[0].reboot(oldDisks[0])
	c.nodes[1].reboot(oldDisks[1])
	c.expectNoCommit(2)
	c.expectVoters(0, 1, 2, 3, 4)
	c.expectCommitted(prepare, true)
}

func TestForcedQuorumCancelsAnUndecidedChange(t *testing.T) {
	c := newClusterWithLearners(t, 3, 1)
	c.shouldHold = func(m envelope) bool { return m.to == 1 }
	require.NoError(t, c.nodes[1].prepareChange(change{Promote: []int{3}, Demote: []int{0}}))
	c.runUntilIdle()
	c.nodes[1].kill()
	c.nodes[0].reboot(c.nodes[0].disk)
	c.nodes[2].reboot(c.nodes[2].disk)
	c.advance(2 * GetDefaultLimits().RepairTicks)
	expectRefusal(t, c.nodes[3].ForceQuorum(ForkOptions{}), "is a learner")
	require.NoError(t, c.nodes[0].ForceQuorum(ForkOptions{}))
	c.expectVoters(0, 1, 2)
}

func TestFaultAtEachMessageOfAChange(t *testing.T) {
	faults := map[string]func(c *testCluster, node *testNode, oldDisk testDisk){
		"kill":       func(_ *testCluster, node *testNode, _ testDisk) { node.start() },
		"old disk":   func(_ *testCluster, node *testNode, oldDisk testDisk) { node.reboot(oldDisk) },
		"empty disk": func(_ *testCluster, node *testNode, _ testDisk) { node.reboot(testDisk{}) },
		"power loss": func(c *testCluster, _ *testNode, _ testDisk) {
			for _, node := range c.nodes {
				node.reboot(node.disk)
			}
		},
		"copied seal": func(c *testCluster, node *testNode, _ testDisk) {
			sealed := node.disk.clone()
			membership := &sealed.metadata.Membership
			peers := membership.GetIDs(membership.Voters &^ (1 << node.index))
			for _, index := range peers[:membership.GetMajority()-1] {
				sealed.metadata.Seal.WitnessMask |= 1 << index
			}
			node.reboot(sealed)
			c.expectConvergence()
			node.reboot(sealed)
		},
		"resumed process": func(c *testCluster, node *testNode, _ testDisk) {
			replacement := &testNode{cluster: c, index: node.index}
			c.nodes[node.index] = replacement
			replacement.start()
			c.expectConvergence()
			c.nodes[node.index] = node
		},
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for step, isComplete := 0, false; !isComplete; step++ {
				c, messageCount := newClusterWithLearners(t, 3, 1), 0
				node := c.nodes[step%len(c.nodes)]
				oldDisk := node.disk.clone()
				c.shouldHold = func(envelope) bool { messageCount++; return messageCount > step }
				require.NoError(t, c.nodes[1].prepareChange(change{Promote: []int{3}, Demote: []int{1}}))
				c.runUntilIdle()
				isComplete = len(c.held) == 0
				inject(c, node, oldDisk)
				c.expectConvergence()
			}
		})
	}
}
