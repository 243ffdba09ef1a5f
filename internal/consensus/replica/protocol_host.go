package replica

import (
	"errors"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
)

// maxRepairReadCount bounds the reads for peers that wait for the disk.
const maxRepairReadCount = 64

// submitPeerRead runs read on WorkerRead and then done. It drops both if maxRepairReadCount reads are
// waiting; the peer asks again.
func (r *Replica) submitPeerRead(done, read func()) {
	if r.disk.repairReadCount >= maxRepairReadCount {
		return
	}
	r.disk.repairReadCount++
	r.submit(func() {
		r.disk.repairReadCount--
		done()
	}, Stage{WorkerRead, read})
}

// protocolHost implements vsr.Host.
type protocolHost struct{ *Replica }

func (h protocolHost) Send(index int, message *wire.PeerMessage) {
	switch message.Type {
	case wire.PeerPrepare:
		h.sendPrepare(index, message)
	case wire.PeerHeartbeat:
		h.environment.SendToPeer(index, h.forwarding.links[index].addDeliveryProgress(message))
	default:
		h.environment.SendToPeer(index, message)
	}
}

func (h protocolHost) GetTime() (time.Duration, int64) { return h.environment.GetTime() }

func (h protocolHost) DescribeState(state *wire.ReplicaState) {
	state.OldestOp, _ = h.GetCommittedRange()
	state.ExecutedOffset = h.getExecutedOffset()
	state.PrimaryPathLength = h.getPrimaryPathLength()
	if len(h.checkpoints.damagedChunkIDs) == 0 {
		state.Checkpoint = h.checkpoints.latest
	}
}

func (h protocolHost) AppendLog(prepares []*wire.Prepare, done func()) {
	startTime := h.getMonotonicTime()
	h.queueWrite(func() error { return h.Storage.Log.Append(prepares) }, func() {
		h.status.SyncLatency.Observe(h.getMonotonicTime() - startTime)
		done()
	}, prepares...)
}

func (h protocolHost) CountLogBytesBefore(op uint64) int64 {
	return h.Storage.Log.CountBytesBefore(op)
}

func (h protocolHost) CanOverlapAppend() bool {
	return h.disk.startedCount == len(h.disk.writes) && h.canOverlapWrite() && h.Storage.Log.CanBeginWrite()
}

// ReleasePrepare recycles the memory, unless execution or a link may still read it.
func (h protocolHost) ReleasePrepare(prepare *wire.Prepare) {
	if prepare.Op <= h.execution.applied.Op && !h.environment.HasUnsentPrepares() {
		h.Buffers.ReleasePrepare(prepare)
	}
}

func (h protocolHost) ResetLog(head wire.PrepareHeader) {
	// Until the reset has run, the old log on disk may hold ops that never committed.
	h.disk.unreadableOp = max(h.disk.unreadableOp, head.Op)
	h.queueWrite(func() error { return h.Storage.Log.Reset(head) }, func() {})
}

func (h protocolHost) WriteMetadata(metadata vsr.Metadata, done func()) {
	h.queueWrite(func() error {
		return h.Storage.WriteMetadata(storage.Metadata{
			View:        metadata.View,
			WasVerified: metadata.WasVerified,
			LostView:    metadata.Lost.View,
			LostOp:      metadata.Lost.Op,
			Generations: metadata.Generations,
			HistoryID:   metadata.HistoryID,
			Seal:        metadata.Seal,
		})
	}, done)
}

func (h protocolHost) StoreWatermark(metadata *vsr.Metadata, durable wire.Position) {
	h.Watermark.Store(storage.Watermark{
		View: metadata.View, LogView: durable.View, Op: durable.Op, Checksum: durable.Checksum,
		Generations: metadata.Generations,
	})
}

func (h protocolHost) DeleteWatermark() { h.Watermark.Delete() }

func (h protocolHost) ReadLog(first, last uint64, maxBytes int, done func([]*wire.Prepare)) {
	if first <= h.disk.unreadableOp {
		return
	}
	var prepares []*wire.Prepare
	var err error
	h.submitPeerRead(func() {
		if err != nil && !errors.Is(err, storage.ErrNotRetained) {
			h.Logger.Error("a logged op is unreadable; peers must repair it elsewhere", "op", first, "error", err)
			h.disk.unreadableOp = max(h.disk.unreadableOp, first)
		}
		done(prepares)
	}, func() { prepares, err = h.Storage.Log.Read(first, last, maxBytes) })
}

func (h protocolHost) RequestStateTransfer(source int) { h.startStateTransfer(source) }
