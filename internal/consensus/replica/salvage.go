package replica

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// appendSalvagedPrepares puts the prepares that followed a corrupt record back into the log, once the peers have
// supplied that record and have nothing later. That merges logs which are damaged at different ops. For the protocol,
// each is a delayed message from the primary that created it.
func (r *Replica) appendSalvagedPrepares() {
	recovered, protocol := &r.Storage.Recovered, r.protocol
	if recovered.Metadata.LostOp == 0 {
		return
	}
	r.releaseSalvageLinks()
	if protocol.GetStatus() != wire.StatusRecovering || !protocol.HasLostLog() || protocol.HasEnteredFork() {
		recovered.Salvaged, r.salvage.overflow, r.salvage.isFinished = nil, nil, true
		return
	}
	for index := range r.membership.Members.IterateSlots {
		state, isLive := protocol.GetPeerState(index)
		if isLive && protocol.GetHead().GetPosition().IsBefore(state.Head) {
			return
		}
	}
	recovered.Salvaged = r.appendSalvagedPrefix(recovered.Salvaged)
	r.salvage.overflow = r.appendSalvagedPrefix(r.salvage.overflow)
	r.readSalvageOverflow()
}

// appendSalvagedPrefix returns the prepares that are after the next op.
func (r *Replica) appendSalvagedPrefix(prepares []*wire.Prepare) []*wire.Prepare {
	for len(prepares) > 0 && prepares[0].Op <= r.protocol.GetHead().Op+1 {
		if prepare := prepares[0]; prepare.Parent == r.protocol.GetHead().Checksum {
			r.protocol.ReceiveSpooled(prepare)
		}
		prepares[0], prepares = nil, prepares[1:]
	}
	return prepares
}

// salvageState describes the salvaged prepares that are read on demand.
type salvageState struct {
	overflow []*wire.Prepare
	// nextOp is the op for which the last successful read has looked.
	nextOp                uint64
	isReading, isFinished bool
	// isReleasing and hasNoLinks belong to releaseSalvageLinks.
	isReleasing, hasNoLinks bool
}

// releaseSalvageLinks lets a full disk take the ops that replace its voided segments.
func (r *Replica) releaseSalvageLinks() {
	salvage := &r.salvage
	if salvage.isReleasing || salvage.hasNoLinks {
		return
	}
	var peerOp uint64
	lost := r.Storage.Recovered.Metadata.GetLostPosition()
	for index := range r.membership.Members.IterateSlots {
		state, isLive := r.protocol.GetPeerState(index)
		if isLive && state.Status == wire.StatusNormal {
			peerOp = max(peerOp, min(state.Commit, state.Head.Op))
		}
		// After a power loss everywhere, an intact voter serves only once this replica has recovered.
		if isLive && r.membership.Voters&(1<<index) != 0 && state.HistoryID == r.Storage.GetHistoryID() &&
			state.Lost == (wire.Position{}) && !state.Durable.IsBefore(lost) {
			peerOp = max(peerOp, state.Durable.Op)
		}
	}
	salvage.isReleasing = true
	var remainingCount int
	var err error
	r.submit(func() {
		salvage.isReleasing, salvage.hasNoLinks = false, err == nil && remainingCount == 0
	}, JobStage{WorkerRead, func() { remainingCount, err = r.Storage.ReleaseSalvageLinks(peerOp) }})
}

// readSalvageOverflow reads the stored prepares after the head, once for each head.
func (r *Replica) readSalvageOverflow() {
	salvage, headOp := &r.salvage, r.protocol.GetHead().Op
	if salvage.isReading || salvage.isFinished || salvage.nextOp == headOp+1 {
		return
	}
	salvage.isReading = true
	var prepares []*wire.Prepare
	var err error
	r.submit(func() {
		if salvage.isReading = false; err == nil && !salvage.isFinished {
			salvage.overflow, salvage.nextOp = prepares, headOp+1
		}
	}, JobStage{WorkerRead, func() { prepares, err = r.Storage.ReadSalvageOverflow(headOp) }})
}
