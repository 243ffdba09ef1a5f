package operations_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/testsupport/knownbug"
)

func TestDivergedReplicaStopsAfterItsPeersHaveRecycledTheConflictingOp(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0, "retention_bytes=1MiB")
	ids := d.waitForPrimary()
	survivor, rolledBack, lagging := ids[0], ids[1], ids[2]
	d.killNode(rolledBack)
	restoreMachine := d.snapshotMachine(rolledBack)
	d.startNode(rolledBack)
	d.waitUntilHealthy()
	d.killNode(lagging)
	d.startLoad().stopAndVerify()
	lostOp := d.getStatus().Replicas[survivor.Index].Status.Replica.HeadOp
	d.killNode(survivor)
	d.killNode(rolledBack)

	restoreMachine()
	d.startNode(rolledBack)
	d.startNode(lagging)
	d.waitForPrimary()
	d.newSeatCycler().cycleUntil(func() bool {
		for index, report := range d.getStatus().Replicas {
			if index != survivor.Index && (report.Status == nil || report.Status.Replica.OldestOp <= lostOp+1) {
				return false
			}
		}
		return true
	})

	// The second start shows that the first has left the log in place.
	for range 2 {
		output, _ := runPacklog(t, d.machines[survivor].directory, getNodeArguments(survivor)...)
		requireText(t, output, "conflicts with the log that replica")
	}
}

// transferPrimaryUntil returns the first view from minView on whose primary is id.
func (d *deployment) transferPrimaryUntil(id config.NodeID, minView uint64) (view uint64) {
	const maxTransferCount = 30
	for range maxTransferCount {
		primary := d.waitForPrimary()[0]
		if view = d.getStatus().Replicas[primary.Index].Status.Replica.View; primary == id && view >= minView {
			return view
		}
		d.runCommand(0, "transfer-primary")
	}
	d.t.Fatalf("%s is not the primary of a view from %d on after %d transfers", id, minView, maxTransferCount)
	return 0
}

// Both logs have committed ops in one view, whose primary the diverged replica does not reach. They have too few ops
// for a checkpoint, so no comparison of state hashes can stop the feed first.
func TestKnownBugDivergedReplicaServesLostChangesBesideABackupOfItsView(t *testing.T) {
	t.Parallel()
	// The timeout keeps a busy machine from starting a later view, in which the survivor exits.
	d := initializeCluster(t, 3, 0, "replica.failure_timeout=10s")
	firewalls := d.installFirewalls(time.Hour)
	d.startAllNodes()
	d.createSeats()
	_, from := d.receiveToEnd(client.SubscribeConfig{})
	ids := d.waitForPrimary()
	survivor, rolledBack, lagging := ids[0], ids[1], ids[2]
	d.killNode(rolledBack)
	restoreMachine := d.snapshotMachine(rolledBack)
	d.startNode(rolledBack)
	d.waitUntilHealthy()
	d.killNode(lagging)
	// The majority needs several views after the rollback, and must not pass lostView.
	lostView := d.transferPrimaryUntil(rolledBack, d.transferPrimaryUntil(survivor, 0)+6)
	d.holdSeat(0)
	d.killNode(survivor)
	d.killNode(rolledBack)
	lossTime := time.Now()

	restoreMachine()
	d.startNode(rolledBack)
	d.startNode(lagging)
	if view := d.transferPrimaryUntil(rolledBack, lostView); view != lostView {
		t.Fatalf("the majority has view %d, expected %d", view, lostView)
	}
	for seatIndex := range 5 {
		d.holdSeat(1 + seatIndex)
	}
	firewalls[survivor][rolledBack.Index].isBlocked.Store(true)
	firewalls[rolledBack][survivor.Index].isBlocked.Store(true)
	d.startNode(survivor)
	waitUntil(t, func() error { // The commits and the checkpoints decide which of the two can see the conflict.
		const expected = "ignoring a peer whose committed log conflicts"
		if !strings.Contains(d.machines[survivor].readLog()+d.machines[lagging].readLog(), expected) {
			return fmt.Errorf("the logs of %s and %s lack %q", survivor, lagging, expected)
		}
		return nil
	})
	_, violation := d.findLostChange(survivor, from, lossTime)
	knownbug.ExpectFailure(t, violation)
}
