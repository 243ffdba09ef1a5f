package vsr

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// areLogEndsOnlyUnproven reports whether every peer has replied, and no disk is empty or has lost more than
// wire.UnprovenLogEndOp says. The logs then prove each other's ends, unless a majority of the disks is bad.
func (r *Replica) areLogEndsOnlyUnproven() bool {
	isUndamaged := func(lostOp uint64) bool { return lostOp == 0 || lostOp == wire.UnprovenLogEndOp }
	undamagedPeerCount := 0
	for _, reply := range r.poll.iterateReplies {
		if !reply.HasFlag(wire.StateEmpty) && isUndamaged(reply.Lost.Op) {
			undamagedPeerCount++
		}
	}
	return r.metadata.WasVerified && isUndamaged(r.metadata.LostOp) &&
		undamagedPeerCount == max(r.membership.Voters.GetCount()-1, 1)
}
