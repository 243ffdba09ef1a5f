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
	// A checkpoint, which is due by the time, would let the lagging replica pass missedOp without the command.
	var missedOp uint64
	seatCount := 0
	holdNextSeat := func() {
		d.holdSeat(seatCount)
		seatCount++
	}
	for {
		holdNextSeat()
		missedOp = d.getStatus().CommitOp
		holdNextSeat()
		d.killNode(survivor) // The restart removes the op from its memory.
		d.startNode(survivor)
		holdNextSeat()
		if d.waitForPrimary()[0] == survivor {
			d.runCommand(0, "transfer-primary")
		}
		d.killNode(lost)
		if d.getStatus().Replicas[survivor.Index].Status.Replica.CheckpointOp < missedOp {
			break
		} else if seatCount > 30 {
			t.Fatalf("a checkpoint has followed each of %d ops", seatCount/3)
		}
		d.startNode(lost)
	}
	d.corruptLoggedText(survivor, string(d.findLoggedPrepare(survivor, missedOp)))

	d.startNode(lagging)
	d.waitForStatusText(exitCodeUnavailable, "packlog trust-state --index "+index)
	requireText(t, d.runCommand(0, "trust-state", "--index", index), "has stored its state")
	holdNextSeat()
	d.startNode(lost)
	d.waitUntilHealthy()
	d.compareStateHashes()
	d.requireSeatCounts(1, uint32(seatCount), 0)
}
