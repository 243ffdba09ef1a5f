package replica

import (
	"errors"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
)

// maxPeerReadCount bounds the reads for peers that wait for the disk.
const maxPeerReadCount = 64

// diskReader runs the reads of committed prepares and of checkpoint chunks on WorkerRead.
type diskReader struct {
	*coreContext
	protocol *vsr.Replica
	log      *storage.Log

	peerReadCount int
	// unreadableOp is the highest op that cannot be read for a peer.
	unreadableOp uint64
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
			d.logger.Error("a logged op is unreadable; peers must repair it elsewhere", "op", firstOp, "error", err)
			d.markUnreadable(firstOp)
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
