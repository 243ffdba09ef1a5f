package vsr

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

func TestSealEndsWithItsEpoch(t *testing.T) {
	c := newClusterWithLearners(t, 3, 1)
	sealed := c.nodes[0].disk.clone()
	sealed.metadata.Seal.WitnessMask = 1 << 1
	c.nodes[0].kill()
	c.commitChange(change{Promote: []int{3}})
	c.isolate(0, 1)
	c.nodes[0].reboot(sealed)
	c.advance(200)
	c.expectStatus(0, wire.StatusRecovering)
	c.expectVoters(0, 1, 2, 3)
}

// One witness suffices for the three voters, but the disk still has the epoch of four.
func TestReplicaSealsOnlyInTheEpochOfItsDisk(t *testing.T) {
	c := newTestCluster(t, 4)
	node := c.nodes[0]
	node.isDiskPaused = true
	c.commitChange(change{Demote: []int{3}})
	c.nodes[2].kill()
	c.advance(50)
	node.FinishStop()
	c.advance(2 * silentWitnessWaitTicks)
	if mask := node.storedSeal.WitnessMask; mask != 0 {
		t.Fatalf("the seal has the witnesses %b, expected no seal", mask)
	}
}

// One reply is too few among five voters, and would suffice among three.
func TestPollEndsWithItsEpoch(t *testing.T) {
	c := newTestCluster(t, 5)
	c.shouldHold = func(m envelope) bool { return m.to == 0 && (m.from != 2 || m.Membership.GetEpoch() > 0) }
	c.nodes[0].start()
	c.advance(20)
	c.commitChange(change{Demote: []int{3, 4}})
	c.nodes[0].HandleMessage(c.nodes[2].NewMessage(wire.PeerHeartbeat))
	c.advance(20)
	c.expectStatus(0, wire.StatusRecovering)
}

func TestMessageOfAnEarlierEpochIsIgnored(t *testing.T) {
	c := newTestCluster(t, 4)
	delayed := c.nodes[3].NewMessage(wire.PeerHeartbeat)
	c.commitChange(change{Demote: []int{3}})
	if c.nodes[0].HandleMessage(delayed) {
		t.Fatal("replica 0 accepts a message of epoch 0 in epoch 1")
	}
}

func TestEmptyDiskJoinsAForkWhoseMembersItDoesNotKnow(t *testing.T) {
	c := newClusterWithLearners(t, 3, 2)
	c.commitChange(change{Promote: []int{3, 4}, Demote: []int{1, 2}})
	for _, node := range c.nodes[:3] {
		node.kill()
	}
	c.nodes[3].reboot(c.nodes[3].disk)
	c.advance(2 * GetDefaultLimits().RepairTicks)
	require.NoError(t, c.nodes[4].ForceQuorum(ForkOptions{}))
	c.waitForPrimary()
	c.nodes[0].reboot(testDisk{})
	c.expectVoters(0, 3, 4)
}

// Replica 3 has missed a forced quorum and its removal, and runs on.
func TestRemovedReplicaOfAnEarlierHistoryDoesNotKeepEmptyDisksFromJoining(t *testing.T) {
	c := newClusterWithLearners(t, 3, 1)
	c.nodes[3].kill()
	c.nodes[1].kill()
	c.nodes[0].reboot(c.nodes[0].disk)
	c.advance(2 * GetDefaultLimits().RepairTicks)
	require.NoError(t, c.nodes[2].ForceQuorum(ForkOptions{}))
	c.nodes[1].start()
	c.waitForPrimary()
	c.advance(100)
	c.commitChange(change{Remove: []int{3}})
	c.advance(100)

	c.shouldHold = func(m envelope) bool { return m.to == 3 }
	c.nodes[3].start()
	c.nodes[0].reboot(testDisk{})
	c.nodes[1].reboot(testDisk{})
	c.advance(100)
	for _, node := range c.nodes[:2] {
		if actual, expected := node.GetHistoryID(), c.nodes[2].GetHistoryID(); actual != expected {
			t.Errorf("replica %d has history %s, expected %s", node.index, actual, expected)
		}
	}
}
