package replica

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// appendSalvagedPrepares puts the prepares that followed a corrupt record back into the log, once the peers have
// supplied that record and have nothing later. That merges logs which are damaged at different ops. For the protocol,
// each is a delayed message from the primary that created it.
func (r *Replica) appendSalvagedPrepares() {
	recovered, protocol := &r.Storage.Recovered, r.protocol
	if len(recovered.Salvaged) == 0 {
		return
	}
	if protocol.GetStatus() != wire.StatusRecovering || !protocol.HasLostLog() || protocol.HasEnteredFork() {
		recovered.Salvaged = nil
		return
	}
	for index := range r.membership.Members.IterateSlots {
		state, isLive := protocol.GetPeerState(index)
		if isLive && protocol.GetHead().GetPosition().IsBefore(state.Head) {
			return
		}
	}
	for len(recovered.Salvaged) > 0 && recovered.Salvaged[0].Op <= protocol.GetHead().Op+1 {
		if prepare := recovered.Salvaged[0]; prepare.Parent == protocol.GetHead().Checksum {
			protocol.ReceiveSpooled(prepare)
		}
		recovered.Salvaged[0], recovered.Salvaged = nil, recovered.Salvaged[1:]
	}
}
