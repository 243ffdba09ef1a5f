package vsr

import (
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A watermark proves that the disk holds all that the replica has announced on this machine, and a
// running process has forgotten nothing either. Neither says what the replica has done on another
// machine since. There it had to recover, so:
//
//  1. Each recovery claims a generation above every earlier one of that replica. It polls only peers
//     whose disks record the claim. Every message carries the sender's durable wire.RecoveryGenerations, and
//     every receiver merges them into its own, so a peer that recovers learns them again.
//  2. No majority counts a member of which another member knows a later generation: not for a commit,
//     a view change or a recovery. A process that learns of a later generation of its own is unverified.
//  3. A replica whose disk reaches its watermark is verified once it forms such a majority. It needs
//     one to do anything, so the confirmation costs a round trip and no availability.
//
// The peers of step 1 intersect every majority. If several members of a majority are superseded, take
// the one that was superseded first: the member in its intersection was still current then. That member
// has either recorded the later generation, or made its promise before it answered that recovery.

const (
	// A recovery generation is a counter followed by generationRandomBits, which distinguish concurrent claims.
	generationRandomBits = 32
	// The counter is at least the wall clock in units of generationTimeUnit, up to maxTimeCounter.
	generationTimeUnit = 2 * time.Second
	maxTimeCounter     = 1 << 31
)

// canClaimGeneration reports whether enough peers send to this process for a recovery to finish. A claim fences the
// replica's other process, so a duplicate that the peers do not address must make none.
func (r *Replica) canClaimGeneration() bool {
	var contactMask, verifiedMask wire.MemberSet
	for index, contact := range r.iterateContacts {
		if contact.HistoryID == r.GetHistoryID() && !contact.isRefused {
			contactMask |= 1 << index
		}
	}
	for index, peer := range r.iterateLivePeers {
		if peer.state.Status != wire.StatusRecovering {
			verifiedMask |= 1 << index
		}
	}
	canRecover := r.membership.HasAllVoters(contactMask|r.getOwnMask()) ||
		r.membership.IntersectsEveryMajority(verifiedMask)
	return canRecover && !r.haveSealWitnessesWatermarks() || r.areSealWitnessesVerified()
}

// isClaimPending reports whether this process is about to sync a claim above supersedingGeneration. Until then the
// peers may ignore its messages (isFenced), and a lost repair request would delay the recovery by RepairTicks.
func (r *Replica) isClaimPending() bool {
	return r.recovery.supersedingGeneration > r.durableMetadata.Generations[r.Index] && r.canClaimGeneration()
}

// drawGeneration returns a generation above latest.
func (r *Replica) drawGeneration(latest uint64) uint64 {
	_, wall := r.host.GetTime()
	timeCounter := uint64(min(max(wall/int64(generationTimeUnit), 0), maxTimeCounter))
	counter := max(latest>>generationRandomBits+1, timeCounter)
	return counter<<generationRandomBits | uint64(r.Random.Uint32())
}

// claimGeneration starts generation, which has no watermark yet.
func (r *Replica) claimGeneration(generation uint64) {
	r.metadata.Generations[r.Index], r.recovery.reservedGeneration = generation, 0
	if r.metadata.Seal.WitnessMask != 0 {
		r.host.StoreSeal(&r.durableMetadata, r.metadata.Seal, r.metadata.Generations[r.Index])
	}
	r.metadata.Seal, r.recovery.hasClaimed = wire.StopSeal{}, true
	r.poll = poll{} // Its peers have recorded only an earlier claim.
}

// GetGenerations returns the generation of this process, and the latest known one of each peer.
func (r *Replica) GetGenerations() wire.RecoveryGenerations { return r.metadata.Generations }

func (r *Replica) getLatestOwnGeneration() uint64 {
	return max(r.metadata.Generations[r.Index], r.recovery.supersedingGeneration)
}

func (r *Replica) mergeGenerations(generations *wire.RecoveryGenerations) {
	for index := range r.iteratePeers {
		if generations[index] > r.metadata.Generations[index] {
			r.recordPeerGeneration(index, generations[index])
		}
	}
	if generations[r.Index] > r.getLatestOwnGeneration() {
		r.abandonGeneration(generations[r.Index])
	}
}

// recordPeerGeneration also discards the acknowledgements and the verified poll reply of the peer's earlier
// generations.
func (r *Replica) recordPeerGeneration(index int, generation uint64) {
	peer := &r.peers[index]
	peer.previousGeneration = r.metadata.Generations[index]
	if r.status == wire.StatusRecovering {
		peer.previousGeneration = generation // An unverified disk may have forgotten one in between.
	}
	r.metadata.Generations[index] = generation
	r.primary.acknowledgedOps[index] = 0
	if reply := r.poll.replies[index]; reply != nil && reply.Status != wire.StatusRecovering {
		r.poll.replies[index] = nil
	}
	if peer.state.Status > wire.StatusRecovering {
		r.detector.MarkDisconnected(index)
	}
}

// abandonGeneration makes the replica recover, because another process of it has claimed generation.
// That claim may never have finished, but the replica cannot tell.
func (r *Replica) abandonGeneration(generation uint64) {
	if r.hasWatermark || r.status != wire.StatusRecovering {
		r.statistics.SupersededCount++
		r.revokeVerification()
	}
	r.recovery.supersedingGeneration, r.recovery.hasClaimed, r.recovery.isFounder = generation, false, false
	r.discardSeal()
}

// revokeVerification ends all voting and acknowledging, and deletes the watermark.
func (r *Replica) revokeVerification() {
	r.status, r.viewChange, r.poll = wire.StatusRecovering, viewChangeState{}, poll{}
	r.hasWatermark = false
	if r.metadata.Seal.WitnessMask == 0 { // Otherwise StoreSeal has replaced it, or the start has found none.
		r.host.DeleteWatermark()
	}
	for index, peer := range r.iteratePeers {
		// The replica's other process may have recorded a generation in between.
		peer.previousGeneration = r.metadata.Generations[index]
	}
}

// isDelayedClaim reports whether message is from an unverified process, and has an earlier echo than the last message
// of the sender's live, verified process. The claim of a killed process can exceed that of its successor, and would
// fence it. A duplicate that no peer addresses would overwrite peer.state, and cause view changes.
// Ignoring a message is safe, and a real replacement repeats it with a later echo.
func (r *Replica) isDelayedClaim(message *wire.PeerMessage) bool {
	if message.Status != wire.StatusRecovering {
		return false
	}
	sender := int(message.Sender)
	current := &r.peers[sender].state
	if current.Incarnation == message.Incarnation {
		return false
	}
	now, _ := r.host.GetTime()
	if current.Echoes[r.Index].SendTime > now {
		return false // The echo is from an earlier boot of this machine, so no replacement could exceed it.
	}
	return r.detector.IsLive(sender) && current.Status != wire.StatusRecovering &&
		message.Echoes[r.Index].SendTime < current.Echoes[r.Index].SendTime
}

// isFenced reports whether message comes from a superseded generation and must be ignored. A message in
// StatusRecovering holds no vote or acknowledgement, so it is ignored only if it would overwrite the peer.state of a
// live process with a later generation.
func (r *Replica) isFenced(message *wire.PeerMessage) bool {
	sender := int(message.Sender)
	if r.isLatestGeneration(sender, &message.ReplicaState) {
		return false
	}
	peer := &r.peers[sender]
	return message.Status != wire.StatusRecovering ||
		r.detector.IsLive(sender) && peer.state.Generations[sender] > message.Generations[sender]
}

// hasRecordedGeneration reports whether the disk of a peer records the claim of this replica.
func (r *Replica) hasRecordedGeneration(state *wire.ReplicaState) bool {
	return r.recovery.hasClaimed && state.Generations[r.Index] == r.metadata.Generations[r.Index]
}

// isLatestGeneration reports whether state comes from the latest known generation of the peer at index.
func (r *Replica) isLatestGeneration(index int, state *wire.ReplicaState) bool {
	return state.Generations[index] >= r.metadata.Generations[index]
}

// isWatermarkConfirmed is step 3. A reply that names a later generation of this replica has deleted
// the watermark already. Peers with unconfirmed watermarks count, since all may have restarted. A sealed
// peer counts together with its witnesses, which alone know whether a copy of it has been started.
func (r *Replica) isWatermarkConfirmed() bool {
	memberMask, sealedMask := r.getOwnMask(), wire.MemberSet(0)
	for index, reply := range r.poll.iterateReplies {
		if r.isLatestGeneration(index, reply) &&
			(reply.Status != wire.StatusRecovering || reply.HasFlag(wire.StateWatermark)) {
			memberMask |= 1 << index
		}
	}
	for index, reply := range r.poll.iterateReplies {
		if mask := reply.SealWitnessMask; mask != 0 && mask&memberMask == mask && r.isLatestGeneration(index, reply) {
			sealedMask |= 1 << index
		}
	}
	return r.membership.HasMajority(memberMask | sealedMask)
}
