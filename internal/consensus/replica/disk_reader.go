package replica

import (
	"errors"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
)

// maxPeerReadCount bounds the reads for peers that wait for the disk.
const maxPeerReadCount = 64

// readErrorTimeoutFactor is the multiple of Limits.TransferTicks after which an I/O error counts as damage.
const readErrorTimeoutFactor = 3

// diskReader runs the reads of committed prepares and of checkpoint chunks on WorkerRead.
type diskReader struct {
	*coreContext
	protocol *vsr.Replica
	log      *storage.Log

	peerReadCount int
	// unreadableOp is the highest op that a reset of the log has discarded.
	unreadableOp uint64
	// requestedRefillOp is storage.Log.GetRefillOp at the last requestCorruptRecord.
	requestedRefillOp uint64

	// lastError is the latest failure to read for a peer, at lastErrorTick.
	lastError     error
	lastErrorTick int
	// failingOp has been unreadable since failingStartTick, or is 0.
	failingOp        uint64
	failingStartTick int
	// damagedOp is corrupt, or has failed for a whole getErrorTimeoutTicks. Until damageEndTick the peers are told that
	// the log starts after it.
	damagedOp     uint64
	damageEndTick int
}

// getErrorTimeoutTicks returns for how long a read is retried, and for how long its failure is remembered.
func (d *diskReader) getErrorTimeoutTicks() int {
	return readErrorTimeoutFactor * d.limits.TransferTicks
}

// getOldestRepairableOp returns wire.ReplicaState.OldestOp.
func (d *diskReader) getOldestRepairableOp() uint64 {
	oldestOp, _ := d.getCommittedRange()
	if d.tick < d.damageEndTick {
		return max(oldestOp, d.damagedOp+1)
	}
	return oldestOp
}

func (d *diskReader) hasRecentError() bool {
	// A peer repeats its request for damagedOp only after one timeout.
	return d.lastError != nil && d.tick-d.lastErrorTick <= 2*d.getErrorTimeoutTicks()
}

// describeRecentError returns Status.ReadError.
func (d *diskReader) describeRecentError() string {
	if !d.hasRecentError() {
		return ""
	}
	return d.lastError.Error()
}

// recordError takes the failure of any read for a peer.
func (d *diskReader) recordError(err error) {
	if !d.hasRecentError() {
		d.logger.Error("data that a peer needs is unreadable", "error", err)
		d.failingOp = 0
	}
	d.lastError, d.lastErrorTick = err, d.tick
}

// recordLogError takes the failure to read op for a peer. A peer that cannot repair an op discards its own log for a
// checkpoint, so an error that may pass does not set damagedOp at once.
func (d *diskReader) recordLogError(op uint64, err error) {
	d.recordError(err)
	if d.failingOp == 0 {
		d.failingOp, d.failingStartTick = op, d.tick
	}
	if !errors.Is(err, storage.ErrCorrupt) && d.tick-d.failingStartTick < d.getErrorTimeoutTicks() {
		return
	}
	if d.tick >= d.damageEndTick || op > d.damagedOp {
		d.damagedOp, d.damageEndTick = op, d.tick+d.getErrorTimeoutTicks()
	}
}

// getCommittedRange returns the ops that the log on disk holds and will never replace.
func (d *diskReader) getCommittedRange() (firstOp, lastOp uint64) {
	return max(d.log.GetOldestOp(), d.unreadableOp+1), min(d.protocol.GetCommit(), d.protocol.GetDurableOp())
}

func (d *diskReader) markUnreadable(op uint64) { d.unreadableOp = max(d.unreadableOp, op) }

// submitPeerRead runs read on WorkerRead and then done. It drops both if maxPeerReadCount reads are
// waiting; the peer repeats its request.
func (d *diskReader) submitPeerRead(done, read func()) {
	if d.peerReadCount >= maxPeerReadCount {
		return
	}
	d.peerReadCount++
	d.submit(func() {
		d.peerReadCount--
		done()
	}, JobStage{WorkerRead, read})
}

// readForRepair implements vsr.Host.ReadLog.
func (d *diskReader) readForRepair(firstOp, lastOp uint64, maxBytes int, done func([]*wire.Prepare)) {
	if firstOp <= d.unreadableOp {
		return
	}
	var prepares []*wire.Prepare
	var err error
	d.submitPeerRead(func() {
		if err != nil && !errors.Is(err, storage.ErrNotRetained) {
			d.recordLogError(firstOp, err)
		} else if firstOp <= d.failingOp && d.failingOp < firstOp+uint64(len(prepares)) {
			d.failingOp = 0
		}
		done(prepares)
	}, func() { prepares, err = d.log.Read(firstOp, lastOp, maxBytes) })
}

// readForReplay reads up to replayReadBytes of the committed prepares from firstOp on.
func (d *diskReader) readForReplay(firstOp uint64, done func([]*wire.Prepare, error)) {
	_, lastOp := d.getCommittedRange()
	var prepares []*wire.Prepare
	var err error
	read := func() { prepares, err = d.log.Read(firstOp, lastOp, replayReadBytes) }
	d.submit(func() { done(prepares, err) }, JobStage{WorkerRead, read})
}
