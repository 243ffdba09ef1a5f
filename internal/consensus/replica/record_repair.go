package replica

import (
	"bytes"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// recordRepairNonce marks the requests for corrupt records. Those of package vsr have other nonces.
const recordRepairNonce = 0

// requestCorruptRecord asks a peer for a committed op whose record is corrupt or lost. Successive requests pass
// through all pairs of an op and a peer, so that a damaged or lagging peer blocks no repair. The archive
// may supply the op too.
func (r *Replica) requestCorruptRecord() {
	intervalTicks := r.Limits.Protocol.RepairTicks
	refillOp := r.Storage.Log.GetRefillOp()
	if r.tick%intervalTicks != 0 && refillOp == r.reader.requestedRefillOp {
		return
	}
	r.reader.requestedRefillOp = refillOp
	if prepares := r.Storage.Log.TakeArchivedRecords(); len(prepares) > 0 && r.writer.spaceError == nil {
		r.logger.Warn("repairing a corrupt log record from the archive", "op", prepares[0].Op)
		r.writer.queueWrite(func() error { return r.Storage.Log.RepairRecords(prepares) }, func() {})
	}
	type candidate struct {
		op        uint64
		peerIndex int
	}
	var candidates []candidate
	_, committedOp := r.reader.getCommittedRange()
	for _, op := range r.Storage.Log.GetRepairableOps() {
		if op <= r.checkpoints.latest.Op && !r.GetSystemState().GetCatalog().RequiresOp(op) {
			continue
		}
		for index := range r.membership.Members.IterateSlots {
			state, isLive := r.protocol.GetPeerState(index)
			if isLive && state.OldestOp <= op && op <= min(state.Commit, committedOp) {
				candidates = append(candidates, candidate{op, index})
			}
		}
	}
	if len(candidates) == 0 {
		return
	}
	selected := candidates[r.tick/intervalTicks%len(candidates)]
	request := r.protocol.NewMessage(wire.PeerRequestPrepares)
	request.Nonce, request.First, request.Last = recordRepairNonce, selected.op, committedOp
	r.environment.SendToPeer(selected.peerIndex, request)
}

// repairCorruptRecords takes every repair response.
func (r *Replica) repairCorruptRecords(response *wire.PeerMessage) {
	if response.Nonce != recordRepairNonce || r.writer.spaceError != nil {
		return
	}
	var prepares []*wire.Prepare
	_, committedOp := r.reader.getCommittedRange()
	for _, prepare := range response.Prepares {
		if prepare.Op <= min(response.Commit, committedOp) {
			// A response to an earlier process may also enter the protocol's log, which recycles its memory.
			prepares = append(prepares, &wire.Prepare{PrepareHeader: prepare.PrepareHeader,
				Bytes: bytes.Clone(prepare.Bytes)})
		}
	}
	if len(prepares) > 0 {
		r.logger.Warn("repairing a corrupt log record from a peer", "op", prepares[0].Op,
			"peer", r.membership.GetID(int(response.Sender)))
		r.writer.queueWrite(func() error { return r.Storage.Log.RepairRecords(prepares) }, func() {})
	}
}
