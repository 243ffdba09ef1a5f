package vsr

import (
	"math"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// bufferedPrepare is a received prepare that waits for its parent or for the disk.
type bufferedPrepare struct {
	*wire.Prepare
	// source is the head of a log that contains the prepare. The prepare may replace a conflicting
	// suffix only while that log is later than the local one.
	source wire.Position
}

// committedSource is the source of a committed prepare, which replaces whatever conflicts with it.
var committedSource = wire.Position{View: math.MaxUint64}

// receivePrepares takes the prepares of a prepare message or a repair response.
func (r *Replica) receivePrepares(message *wire.PeerMessage) {
	if r.IsPrimary() {
		return
	}
	for _, prepare := range message.Prepares {
		source := message.Head
		if prepare.Op <= message.Commit {
			source = committedSource
		}
		r.bufferPrepare(bufferedPrepare{Prepare: prepare, source: source})
		r.appendBufferedPrepares()
	}
	if message.View != r.view || message.Status != wire.StatusNormal {
		return
	}
	if int(message.Sender) == r.GetPrimaryIndex() {
		r.handlePrimaryState(&message.ReplicaState)
		// A control message that has overtaken the prepares may already have announced their commit.
		if latest := &r.peers[message.Sender].state; latest.View == r.view && latest.Status == wire.StatusNormal {
			r.handlePrimaryState(latest)
		}
	}
	if message.Type == wire.PeerPrepare && len(message.Prepares) > 0 {
		r.ExpectPrepare(message.Prepares[0].Op + 1)
	}
}

func (r *Replica) bufferPrepare(prepare bufferedPrepare) {
	repair := &r.repair
	if prepare.Op <= r.commit || !r.log.getHead().GetPosition().IsBefore(prepare.source) {
		return
	}
	if prepare.Op <= repair.matchOp {
		if r.log.contains(prepare.Op, prepare.Checksum) {
			return
		}
		repair.matchOp = prepare.Op - 1
	}
	if previous, exists := repair.buffer[prepare.Op]; exists {
		if !previous.source.IsBefore(prepare.source) {
			return
		}
		repair.removeBuffered(prepare.Op)
	}
	if prepare.Op > repair.matchOp+1 && repair.bufferedBytes+len(prepare.Bytes) > r.Limits.RepairBufferBytes {
		// The buffer has reached RepairBufferBytes. The live prepares after maxOp are dropped to make room for repair
		// responses, and are fetched later.
		maxOp := repair.getMaxRequestedOp()
		repair.discardBuffered(func(op uint64) bool { return op > maxOp })
		if repair.bufferedBytes+len(prepare.Bytes) > r.Limits.RepairBufferBytes {
			return
		}
	}
	repair.buffer[prepare.Op] = prepare
	repair.bufferedBytes += len(prepare.Bytes)
}

// appendBufferedPrepares moves every prepare that follows matchOp into the log.
func (r *Replica) appendBufferedPrepares() {
	repair := &r.repair
	for len(repair.buffer) > 0 && r.log.getUnsyncedBytes() < r.Limits.UnsyncedBytes {
		prepare, exists := repair.buffer[repair.matchOp+1]
		if !exists {
			return
		}
		head := r.log.getHead()
		switch {
		case r.log.contains(prepare.Op, prepare.Checksum):
			repair.matchOp = prepare.Op
		case !head.GetPosition().IsBefore(prepare.source):
			// The local log has overtaken the prepare's source.
		case !r.log.contains(repair.matchOp, prepare.Parent):
			// The logs diverge somewhere after the commit.
			repair.matchOp = r.commit
			repair.isActive = true
		default:
			if prepare.Op <= head.Op {
				r.truncateLog(prepare.Op - 1)
			}
			r.log.append(prepare.Prepare)
			repair.matchOp, repair.progressTick = prepare.Op, r.tick
			r.advanceCommit(prepare.Commit)
		}
		repair.removeBuffered(prepare.Op)
		if prepare.source == committedSource && repair.matchOp >= prepare.Op {
			r.advanceCommit(prepare.Op)
		}
	}
}

func (s *repairState) removeBuffered(op uint64) {
	s.bufferedBytes -= len(s.buffer[op].Bytes)
	delete(s.buffer, op)
}

func (s *repairState) discardBuffered(shouldDiscard func(op uint64) bool) {
	for op := range s.buffer {
		if shouldDiscard(op) {
			s.removeBuffered(op)
		}
	}
}
