package operations_test

import (
	"strconv"
	"testing"
)

func TestTrustStateLetsABareMajorityPassACorruptRecord(t *testing.T) {
	t.Parallel()
	d := deployCluster(t, 3, 0)
	d.createSeats()
	ids := d.waitForPrimary()
	// A backup executes no uncommitted op, for which the command would refuse.
	lost, survivor, lagging := ids[0], ids[1], ids[2]
	index := strconv.Itoa(survivor.Index)
	requireText(t, d.runCommand(1, "trust-state", "--index", index), "waits for no confirmation")
	d.killNode(lagging)
	d.holdSeat(0)
	missedOp := d.getStatus().CommitOp
	d.holdSeat(1)
	d.killNode(survivor) // The restart removes the op from its memory.
	d.startNode(survivor)
	d.holdSeat(3)
	if d.waitForPrimary()[0] == survivor {
		d.runCommand(0, "transfer-primary")
	}
	d.killNode(lost)
	d.corruptLoggedText(survivor, string(d.findLoggedPrepare(survivor, missedOp)))

	d.startNode(lagging)
	d.waitForStatusText(exitCodeUnavailable, "packlog trust-state --index "+index)
	requireText(t, d.runCommand(0, "trust-state", "--index", index), "has stored its state")
	d.holdSeat(2)
	d.startNode(lost)
	d.waitUntilHealthy()
	d.compareStateHashes()
	d.requireSeatCounts(1, 4, 0)
}
