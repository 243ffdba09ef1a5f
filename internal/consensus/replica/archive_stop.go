package replica

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// RecordStopInArchive lets the archive's end marker say whether a majority serves on without this replica.
func (r *Replica) RecordStopInArchive() {
	servingCount := 0
	for index := range r.ReplicaCount {
		state, isLive := r.protocol.GetPeerState(index)
		isServing := state.Status != wire.StatusRecovering && !state.HasFlag(wire.StateStopping)
		if index != r.Index && isLive && isServing {
			servingCount++
		}
	}
	if servingCount > r.ReplicaCount/2 {
		r.Storage.Log.MarkHistoryContinued()
	}
}
