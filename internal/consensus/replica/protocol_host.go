package replica

import (
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
)

// protocolHost implements vsr.Host.
type protocolHost struct{ *Replica }

func (h protocolHost) Send(index int, message *wire.PeerMessage) {
	switch message.Type {
	case wire.PeerPrepare:
		h.deferAnnouncements()
		h.sender.sendPrepare(index, message, h.builder.fanOutMasks)
	case wire.PeerHeartbeat:
		h.environment.SendToPeer(index, h.forwarder.links[index].addDeliveryProgress(h.publisher.attachReport(message)))
	case wire.PeerPrepareOK:
		h.publisher.reportedOps[index] = max(h.publisher.reportedOps[index], message.Speculation.Op)
		h.environment.SendToPeer(index, message)
	default:
		h.environment.SendToPeer(index, message)
	}
}

func (h protocolHost) GetTime() (time.Duration, int64) { return h.environment.GetTime() }

func (h protocolHost) DescribeState(state *wire.ReplicaState) {
	state.OldestOp = h.reader.getOldestRepairableOp()
	space := h.Storage.Log.GetSpace()
	if space.HasRecycled && state.OldestOp <= h.Storage.Log.GetOldestOp() ||
		h.Limits.Protocol.KeepsDataInLog && h.Storage.Log.IsPrefixRecyclable(state.OldestOp) {
		state.Flags |= wire.StateLogRecycled
	}
	if space.IsFull {
		state.Flags |= wire.StateLogFull
	}
	state.ExecutedOffset = h.execution.getExecutedOffset()
	state.PrimaryPathLength = h.forwarder.getPrimaryPathLength()
	state.Checkpoint, state.CheckpointReport = h.checkpoints.latest, h.checkpoints.getReport()
	state.Checkpoint.IsUnconfirmedCopy = h.checkpoints.isUnconfirmedCopy
	state.Speculation = h.publisher.agreement.getSpeculation()
}

func (h protocolHost) AppendLog(prepares []*wire.Prepare, done func()) {
	h.writer.appendPrepares(prepares, done)
}

func (h protocolHost) IsLogAwaitingCheckpoint() bool {
	return h.hasDiscardedLog() || h.isLogAwaitingCheckpoint(h.protocol.GetCommit())
}

func (h protocolHost) CanOverlapAppend() bool { return h.writer.canOverlapAppend() }

// ReleasePrepare recycles the memory, unless execution or a link may still read it.
func (h protocolHost) ReleasePrepare(prepare *wire.Prepare) {
	h.execution.observeEviction(prepare)
	if prepare.Op <= h.execution.applied.Op && !h.environment.HasUnsentPrepares() {
		h.Buffers.ReleasePrepare(prepare)
	}
}

func (h protocolHost) ResetLog(head wire.PrepareHeader) {
	// Until the reset has run, the old log on disk may hold ops that never committed.
	h.reader.markUnreadable(head.Op)
	h.writer.queueWrite(func() error { return h.Storage.Log.Reset(head) }, func() {})
}

func (h protocolHost) WriteMetadata(metadata wire.ReplicaMetadata, done func()) {
	storedID := h.Storage.GetHistoryID()
	fork, _ := metadata.ForkRecord.FindFork(storedID)
	commonOp := max(h.storedHistoryCommit, fork.Common.Op)
	h.writer.queueMetadataWrite(func() error {
		if metadata.HistoryID != storedID && h.ChangeRecorder != nil {
			if err := h.ChangeRecorder.BeginHistory(metadata.HistoryID, commonOp); err != nil {
				return err
			}
		}
		return h.Storage.WriteMetadata(metadata)
	}, done)
}

func (h protocolHost) GetRecordedForkID() wire.HistoryID {
	if h.ChangeRecorder == nil {
		return wire.HistoryID{}
	}
	return h.ChangeRecorder.GetRecordedForkID()
}

func (h protocolHost) StoreWatermark(metadata *wire.ReplicaMetadata, durable wire.Position) {
	h.Watermark.Store(storage.Watermark{
		View: metadata.View, LogView: durable.View, Op: durable.Op, Checksum: durable.Checksum,
		Generations: metadata.Generations, ForkID: storage.GetForkID(metadata.HistoryID),
	})
}

func (h protocolHost) DeleteWatermark() { h.Watermark.Delete() }

func (h protocolHost) ReadLog(first, last uint64, maxBytes int, done func([]*wire.Prepare)) {
	h.reader.readForRepair(first, last, maxBytes, done)
}

func (h protocolHost) RequestStateTransfer(transfer vsr.StateTransfer) {
	h.transfer.tryStartAttempt(transferAttempt{source: transfer.Source, minOp: transfer.MinOp})
}

func (h protocolHost) IsTransferringState() bool { return h.transfer.attempt != nil }
