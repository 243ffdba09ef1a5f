package vsr

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

// divergenceCase describes two committed logs, after the operator has vouched for an old disk.
type divergenceCase struct {
	// lostCount ops and lostViewCount view changes are only on the diverged replica.
	lostCount, lostViewCount int
	// newCount ops and newViewCount view changes are only on the other two.
	newCount, newViewCount int
	// isEvicted restarts only the diverged replica, without its committed ops in memory, as after a checkpoint.
	isEvicted bool
}

func (c *testCluster) changeViews(count int) {
	for range count {
		c.waitForPrimary().StepDown()
		c.advance(10)
	}
}

func (d divergenceCase) run(t *testing.T) {
	c := newTestCluster(t, 3)
	diverged, oldDisk := c.nodes[1], c.nodes[0].disk.clone()
	c.nodes[2].kill()
	c.changeViews(d.lostViewCount)
	for range d.lostCount {
		c.waitForPrimary().prepare()
	}
	c.advance(1)
	commits := []uint64{0, diverged.commit, 0}
	diverged.kill()
	diverged.isDiverged, c.committed = true, map[uint64]wire.Checksum{}
	c.nodes[0].returnToMachine(oldDisk) // The machine is restored with its memory.
	c.nodes[2].start()
	c.changeViews(d.newViewCount)
	for range d.newCount {
		c.waitForPrimary().prepare()
	}
	c.expectConvergence()

	commits[0], commits[2] = c.nodes[0].commit, c.nodes[2].commit
	for index, node := range c.nodes {
		if node == diverged || !d.isEvicted {
			node.start()
		}
		node.advanceCommit(commits[index])
		node.executedOffset = commits[index] * node.Limits.MaxPrimaryLagBytes
	}
	if d.isEvicted {
		diverged.log.evict(diverged.commit, 0, diverged)
	}
	c.advance(100)
	if c.findPrimary() == nil || diverged.GetDivergence() == nil {
		t.Fatalf("after 1 s the divergence is %v in view %d, expected an error and a primary",
			diverged.GetDivergence(), diverged.view)
	}
	if slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node != diverged && node.isHalted }) {
		t.Fatal("a replica of the majority has halted")
	}
	diverged.kill()
	c.expectConvergence()
}

func TestDivergedReplicaHaltsAtARestartOfAllReplicas(t *testing.T) {
	for lostViewCount := range 4 {
		for newViewCount := range 3 {
			for _, counts := range [][2]int{{30, 1}, {2, 30}} {
				testCase := divergenceCase{counts[0], lostViewCount, counts[1], newViewCount, false}
				t.Run(fmt.Sprintf("%+v", testCase), testCase.run)
			}
		}
	}
}

// Some of the cases use one view number in both logs.
func TestDivergedReplicaHaltsWithACheckpointAfterTheCommitOfItsPeers(t *testing.T) {
	for lostViewCount := range 5 {
		for newViewCount := range 5 {
			d := divergenceCase{20, lostViewCount, 1, newViewCount, true}
			t.Run(fmt.Sprintf("%+v", d), d.run)
		}
	}
}

// The diverged replica has been paused, so its first heartbeats say that its view works. The cases make it a backup
// or the primary, in a view before, equal to or after that of the majority.
func TestDivergedReplicaInNormalStatusHaltsNoReplicaOfTheMajority(t *testing.T) {
	for lostViewCount := range 5 {
		for newViewCount := range 4 {
			for _, counts := range [][2]int{{30, 1}, {2, 30}} {
				testCase := divergenceCase{counts[0], lostViewCount, counts[1], newViewCount, false}
				t.Run(fmt.Sprintf("%+v", testCase), testCase.runWithPausedReplica)
			}
		}
	}
}

// resumeDivergedReplica returns the cluster before the first message of that replica, which has index 1.
func (d divergenceCase) resumeDivergedReplica(t *testing.T) (c *testCluster, diverged *testNode) {
	c = newTestCluster(t, 3)
	diverged, oldDisk := c.nodes[1], c.nodes[0].disk.clone()
	c.nodes[2].kill()
	c.changeViews(d.lostViewCount)
	for range d.lostCount {
		c.waitForPrimary().prepare()
	}
	c.advance(diverged.Limits.HeartbeatTicks)
	c.nodes[1], c.committed = &testNode{cluster: c, index: 1}, map[uint64]wire.Checksum{}
	c.nodes[0].returnToMachine(oldDisk) // The machine is restored with its memory.
	c.nodes[2].start()
	c.changeViews(d.newViewCount)
	for range d.newCount {
		c.waitForPrimary().prepare()
	}
	c.expectConvergence()

	c.nodes[1], diverged.isDiverged = diverged, true
	return c, diverged
}

func (d divergenceCase) runWithPausedReplica(t *testing.T) {
	c, diverged := d.resumeDivergedReplica(t)
	diverged.sendHeartbeat(0)
	diverged.sendHeartbeat(2)
	c.advance(100)
	for _, node := range c.nodes {
		if err := node.GetDivergence(); (err != nil) != (node == diverged) {
			t.Fatalf("the divergence of replica %d is %v, expected one only at replica 1", node.index, err)
		}
	}
	diverged.kill()
	c.expectConvergence()
}

type transferringHost struct{ *testNode }

func (transferringHost) IsTransferringState() bool { return true }

func TestDivergedReplicaHaltsBeforeItCopiesTheStateOfABackupInItsView(t *testing.T) {
	c, diverged := divergenceCase{30, 1, 1, 1, false}.resumeDivergedReplica(t)
	source := c.nodes[2]
	if source.view != diverged.view || source.IsPrimary() {
		t.Fatalf("replica 2 is in view %d, expected a backup in view %d", source.view, diverged.view)
	}
	diverged.host = transferringHost{diverged}
	if diverged.HandleMessage(source.NewMessage(wire.PeerHeartbeat)); diverged.GetDivergence() == nil {
		t.Fatal("the replica has no divergence after the heartbeat of its source")
	}
}

// Both logs have committed ops in one view, whose primary the diverged replica does not reach. Until it halts, it
// serves its changes.
func TestKnownBugDivergedReplicaKeepsRunningBesideABackupOfItsView(t *testing.T) {
	c, diverged := divergenceCase{30, 1, 1, 1, false}.resumeDivergedReplica(t)
	backup := c.nodes[2]
	if backup.view != diverged.view || backup.IsPrimary() {
		t.Fatalf("replica 2 is in view %d, expected a backup in view %d", backup.view, diverged.view)
	}
	heartbeat := backup.NewMessage(wire.PeerHeartbeat)
	if !diverged.hasCommitConflict(heartbeat) {
		t.Fatal("the heartbeat of replica 2 shows no conflict")
	}
	var violation error
	if diverged.HandleMessage(heartbeat); diverged.GetDivergence() == nil {
		violation = errors.New("the replica has no divergence after the heartbeat of a backup of the majority")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestKnownBugIsolatedReplicaOfTheMajorityHaltsForAStaleLaterView(t *testing.T) {
	c, diverged := divergenceCase{30, 3, 1, 0, false}.resumeDivergedReplica(t)
	c.nodes[1] = &testNode{cluster: c, index: 1}
	c.isolate(0)
	c.advance(200)
	c.nodes[1], c.held = diverged, nil
	c.isolate(2)
	diverged.sendHeartbeat(0)
	c.runUntilIdle()
	knownbug.ExpectFailure(t, c.nodes[0].GetDivergence())
}
