package vsr

import (
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A replica that stops gracefully in a bare majority may lose its watermark, as a recreated container
// does, and would then have too few peers for a recovery. So it seals its disk: it stops voting, and
// records its synced log and the other members of that majority, its witnesses. A sealed disk has
// forgotten nothing, unless it is a copy whose seal has been consumed since:
//
//  1. The start claims a generation, and polls all witnesses once they have synced it.
//  2. Each witness must be verified, and must have known no generation between the sealed one and the
//     claim. Every other start from that seal has told the same witnesses, and every recovery one of them.
//
// A majority without the witnesses would not know of such a start, so the seal replaces the watermark.
//
// The disk lacks the seal until its write is synced, and again from the claim until the verification. For those
// intervals the machine's memory has it. A restart there continues with the same claim, as a paused process would.

// witnessWaitTicks is the wait before a seal: for peers that have not acknowledged StateStopping or are in
// StatusRecovering, and for those that are about to stop too, as after a signal to all replicas.
const witnessWaitTicks = 50

// silentWitnessWaitTicks bounds the wait for a peer that has acknowledged StateStopping, but is not live at the end of
// witnessWaitTicks.
const silentWitnessWaitTicks = 3 * witnessWaitTicks

// sealedStartWaitTicks bounds the wait of a stop for the witnesses to accept a seal that the start has consumed.
// It leaves 0.5 s of the 5 s that a server allows for its seal.
const sealedStartWaitTicks = 450

// pendingWriteBit is inverted in the acknowledgement of a stop until the sender's disk has completed a write. An idle
// disk that has stalled would otherwise look healthy.
const pendingWriteBit = 2

type stopState struct {
	// isStopping is announced to the peers, so that they do not name this replica as a witness.
	isStopping      bool
	isSealRequested bool
	requestTick     int
	// informedMask has bit i set if replica i has acknowledged the stop since requestTick.
	informedMask wire.MemberSet
	// writtenMask has those that have also completed a write.
	writtenMask wire.MemberSet
	// syncedMask has bit i set if replica i has since been seen with a durable log, or beyond durablePositions[i].
	syncedMask       wire.MemberSet
	durablePositions [wire.MaxMemberCount]wire.Position
}

// startSeal is the seal that the replica found on its disk, or zero.
type startSeal struct {
	witnessMask wire.MemberSet
	generation  uint64
}

// restoreSeal sets recovery.seal from the disk or from the machine's memory.
func (r *Replica) restoreSeal(disk *DiskState) {
	seal, generation := disk.StoredSeal, r.metadata.Generations[r.Index]
	if disk.HasSeal {
		seal = StoredSeal{StopSeal: r.metadata.Seal, Generation: generation}
	}
	r.recovery.seal = startSeal{witnessMask: seal.WitnessMask, generation: seal.Generation}
	r.metadata.Seal = seal.StopSeal
	if seal.WitnessMask != 0 && seal.Generation != generation {
		r.metadata.Seal, r.recovery.hasClaimed = wire.StopSeal{}, true
	}
}

// discardSeal ends the start from a seal, also for a later process.
func (r *Replica) discardSeal() {
	if r.recovery.seal.witnessMask != 0 && !r.hasWatermark {
		r.host.DeleteWatermark()
	}
	r.recovery.seal, r.metadata.Seal = startSeal{}, wire.StopSeal{}
}

// BeginStop announces a graceful stop. The replica keeps serving until FinishStop.
func (r *Replica) BeginStop() {
	r.stop.isStopping = true
	r.broadcast(wire.PeerHeartbeat)
}

// FinishStop seals the disk if the next start may need that. The owner runs the replica until IsStopComplete.
func (r *Replica) FinishStop() {
	r.stop = stopState{isSealRequested: true, requestTick: r.tick}
	for index, peer := range r.iteratePeers {
		r.stop.durablePositions[index] = peer.state.Durable
	}
	r.BeginStop()
}

// IsStopComplete reports whether the seal is durable, or FinishStop has found that none is needed or possible.
func (r *Replica) IsStopComplete() bool {
	return r.stop.isStopping && !r.stop.isSealRequested && (!r.isHalted || r.metadata == r.durableMetadata)
}

// continueStop waits until the peers in candidateMask have acknowledged StateStopping. That proves that they run, and
// that none of them will put this replica into its own WitnessMask, which would deadlock the next start.
func (r *Replica) continueStop() {
	if !r.stop.isSealRequested {
		return
	}
	var candidateMask wire.MemberSet
	for index, peer := range r.iterateLivePeers {
		if r.isVoter(index) && peer.state.Status != wire.StatusRecovering && !peer.state.HasFlag(wire.StateStopping) {
			candidateMask |= 1 << index
		}
		durable := peer.state.Durable
		if durable.Op >= peer.state.Head.Op || durable != r.stop.durablePositions[index] {
			r.stop.syncedMask |= r.stop.writtenMask & (1 << index)
		}
	}
	informedMask, witnessCount := candidateMask&r.stop.informedMask, r.membership.GetMajority()-1
	hasTimedOut := r.tick-r.stop.requestTick > witnessWaitTicks
	// A peer with a stalled disk cannot sync the claim of the next start, so it counts only as the last choice.
	if syncedMask := informedMask & r.stop.syncedMask; !hasTimedOut || syncedMask.GetCount() >= witnessCount {
		informedMask = syncedMask
	}
	informedCount := informedMask.GetCount()
	switch {
	case r.recovery.seal.witnessMask != 0 && r.recovery.hasClaimed && r.tick-r.stop.requestTick <= sealedStartWaitTicks:
		return // Only the machine's memory has the seal until the disk is verified.
	case r.status == wire.StatusRecovering || !r.hasWatermark || !r.isVoter(r.Index):
	case informedCount > witnessCount: // The peers are a majority, from which the next start can recover.
	case informedCount == witnessCount && hasTimedOut && r.isEpochDurable(): // The witnesses are of this epoch.
		r.metadata.Seal = wire.StopSeal{WitnessMask: informedMask, Durable: r.log.durable.GetPosition()}
		r.host.StoreSeal(&r.durableMetadata, r.metadata.Seal, 0)
		r.halt()
	case !hasTimedOut:
		return
	case r.stop.informedMask != 0 && r.tick-r.stop.requestTick <= silentWitnessWaitTicks:
		return
	}
	r.stop.isSealRequested = false
}

// handleStopHeartbeat acknowledges a peer's stop, or takes a peer's acknowledgement. That echoes the
// incarnation, so a delayed one for an earlier stop does not count.
func (r *Replica) handleStopHeartbeat(message *wire.PeerMessage) {
	if message.HasFlag(wire.StateStopping) {
		r.stop.informedMask &^= 1 << message.Sender // It cannot be a witness, so the stop does not wait for it.
	}
	switch {
	case message.Nonce|pendingWriteBit == r.incarnation|pendingWriteBit && !message.HasFlag(wire.StateStopping):
		r.stop.informedMask |= 1 << message.Sender
		if message.Nonce == r.incarnation {
			r.stop.writtenMask |= 1 << message.Sender
		}
	case message.Nonce == 0 && message.HasFlag(wire.StateStopping):
		r.acknowledgeStop(int(message.Sender), message.Incarnation)
	}
}

func (r *Replica) acknowledgeStop(index int, incarnation uint64) {
	peer := &r.peers[index]
	if peer.stoppingIncarnation != incarnation && r.hasWatermark && r.isVoter(r.Index) && !r.stop.isStopping {
		peer.stoppingIncarnation, peer.stopWriteCount = incarnation, r.metadataWriteCount
		r.requiredWriteCount = r.metadataWriteCount + 1
	}
	reply := r.NewMessage(wire.PeerHeartbeat)
	reply.Nonce = incarnation
	if peer.stoppingIncarnation == incarnation && peer.stopWriteCount == r.metadataWriteCount {
		reply.Nonce ^= pendingWriteBit
	}
	r.host.Send(index, reply)
}

// getUnconsumedWitnessMask returns the witnesses of the seal until the replica claims a generation, and then 0.
func (r *Replica) getUnconsumedWitnessMask() wire.MemberSet {
	if r.recovery.hasClaimed {
		return 0
	}
	return r.recovery.seal.witnessMask
}

func (r *Replica) areSealWitnessesVerified() bool {
	var verifiedMask wire.MemberSet
	for index, peer := range r.iterateReachablePeers {
		if peer.state.Status != wire.StatusRecovering {
			verifiedMask |= 1 << index
		}
	}
	return r.recovery.seal.isCoveredBy(verifiedMask)
}

// haveSealWitnessesWatermarks reports whether every witness is live and reaches its watermark. They may need the
// unconsumed seal for isWatermarkConfirmed.
func (r *Replica) haveSealWitnessesWatermarks() bool {
	var watermarkMask wire.MemberSet
	for index, peer := range r.iterateLivePeers {
		if peer.state.HasFlag(wire.StateWatermark) {
			watermarkMask |= 1 << index
		}
	}
	return r.recovery.seal.isCoveredBy(watermarkMask)
}

// isSealAccepted is step 2.
func (r *Replica) isSealAccepted() bool {
	var acceptingMask wire.MemberSet
	for index, reply := range r.poll.iterateReplies {
		isDirectSuccessor := r.hasRecordedGeneration(reply) &&
			r.poll.previousGenerations[index] <= r.recovery.seal.generation
		if reply.Status != wire.StatusRecovering && isDirectSuccessor {
			acceptingMask |= 1 << index
		}
	}
	return r.recovery.seal.isCoveredBy(acceptingMask)
}

func (s startSeal) isCoveredBy(peerMask wire.MemberSet) bool {
	return s.witnessMask != 0 && s.witnessMask&peerMask == s.witnessMask
}

// describeSeal returns the start of a sentence of DescribeWait.
func (r *Replica) describeSeal() string {
	indexes := r.membership.GetIDs(r.recovery.seal.witnessMask)
	if len(indexes) == 0 {
		return ""
	}
	return fmt.Sprintf("the disk was sealed at a graceful stop and waits for its witnesses, replicas %v, "+
		"to be verified; without them ", indexes)
}
