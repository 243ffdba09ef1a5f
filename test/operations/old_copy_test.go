package operations_test

import (
	"testing"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/reservation"
)

// Two disks have a hold. One is lost, and the other is replaced with an old copy on a machine that has not rebooted.
func TestOldCopyBelowItsWatermarkCountsAsABadDisk(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	d.createTenSeats()
	d.waitUntilCommitIsReplicated()
	ids := d.waitForPrimary()
	d.killNode(ids[1])
	oldCopy := d.copyDataDirectory(ids[1])
	d.startNode(ids[1])
	d.waitUntilHealthy()
	d.killNode(ids[2])
	requireHoldStatus(t, d.connectToReplicas(ids[:2]), 0, reservation.StatusOK)
	d.killNode(ids[1])
	d.loseMachine(ids[0])
	d.replaceDataDirectory(ids[1], oldCopy)
	d.startNode(ids[1])
	d.waitForStatusText(exitCodeUnavailable, ids[1].String()+" is not ready")
	d.killNode(ids[1]) // That start has deleted the watermark.
	for _, id := range []config.NodeID{ids[0], ids[1], ids[2]} {
		d.startNode(id)
	}
	d.waitForStatusText(exitCodeUnavailable, "a majority of the disks is empty or damaged")
	requireText(t, d.runCommand(0, "recover", "--trust-disk", "--no-old-disk"), "has begun")
	requireHoldStatus(t, d.connectToReplicas(ids), 0, reservation.StatusSalePaused)
}
