package vsr

import (
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A verified replica syncs, then raises its watermark, and only then tells a peer what it has synced.
// After a restart, a disk that reaches the watermark has therefore forgotten no vote and no
// acknowledgement of its generation (generation.go).

func (r *Replica) isViewDurable() bool { return r.durableMetadata.View == r.view }

func (r *Replica) storeWatermark() {
	if r.hasWatermark {
		r.host.StoreWatermark(&r.durableMetadata, r.log.durable.GetPosition())
	}
}

func (r *Replica) writeMetadata() {
	if r.isWritingMetadata || r.metadata == r.durableMetadata && r.metadataWriteCount >= r.requiredWriteCount {
		return
	}
	r.isWritingMetadata = true
	metadata := r.metadata
	r.host.WriteMetadata(metadata, func() {
		previous := r.durableMetadata
		r.isWritingMetadata, r.durableMetadata = false, metadata
		r.metadataWriteCount++
		r.storeWatermark()
		if r.status == wire.StatusViewChange && r.isViewDurable() {
			r.broadcast(wire.PeerJoinView)
		} else if metadata.Generations != previous.Generations || metadata.Reservations != previous.Reservations ||
			metadata.HistoryID != previous.HistoryID {
			r.broadcast(wire.PeerHeartbeat)
		}
	})
}

func (r *Replica) writeLog() {
	if r.durableMetadata.View < r.log.getHead().View {
		return // The metadata must record an acknowledged view first, because a truncation can remove it from the log.
	}
	if r.log.submittedOp == r.log.getHead().Op || len(r.log.writes) > 0 && !r.host.CanOverlapAppend() {
		return
	}
	if r.log.submittedOp < r.commit && r.host.IsLogAwaitingCheckpoint() {
		return // Repair would otherwise fill the space that the checkpoint needs.
	}
	startTime, _ := r.host.GetTime()
	prepares := r.log.beginWrite(r.Limits.WriteBytes, startTime)
	if prepares == nil {
		return
	}
	r.host.AppendLog(prepares, func() {
		now, _ := r.host.GetTime()
		r.detector.ObserveSync(now - r.log.finishWrite())
		r.storeWatermark()
		r.acknowledgeDurablePrepares()
	})
}

// truncateLog discards the prepares after op. The watermark drops before the disk does.
func (r *Replica) truncateLog(op uint64) {
	if op < r.commit {
		panic(fmt.Sprintf("replica %d truncates its log to op %d, below commit %d", r.Index, op, r.commit))
	}
	r.log.truncate(op)
	r.storeWatermark()
	r.statistics.TruncationCount++
}

// InstallCheckpoint reports that a peer's checkpoint, which ends with head, is durable here.
func (r *Replica) InstallCheckpoint(head wire.PrepareHeader) {
	if head.Op <= r.commit {
		return
	}
	if !r.log.contains(head.Op, head.Checksum) {
		r.log.reset(head)
		r.host.ResetLog(head)
		clear(r.metadata.ViewStarts[:]) // They may describe another log than that of head.
		r.storeWatermark()
		r.repair.matchOp = head.Op
	}
	r.advanceCommit(head.Op)
	r.repair.discardBuffered(func(op uint64) bool { return op <= head.Op })
	r.repair.requests, r.repair.transfers = nil, transferHistory{hasInstalled: true, isCommitVerified: true}
}
