package operations_test

import (
	"testing"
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
