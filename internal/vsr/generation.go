package vsr

import (
	"github.com/palomar-seats/packlog/internal/wire"
)

// A watermark proves that the disk holds all that the replica has announced on this machine. It says
// nothing of what the replica has done on another machine since. There it had to recover, so:
//
//  1. Each recovery claims a generation above every earlier one of that replica. It polls only peers
//     whose disks record the claim. Every message carries the sender's durable wire.Generations, and
//     every receiver merges them into its own, so a peer that recovers learns them again.
//  2. A replica whose disk reaches its watermark is verified once it forms a majority in which no
//     member knows a later generation of another. It needs that majority to do anything, so the
//     confirmation costs a round trip and no availability.
//
// The peers of step 1 intersect those of step 2. If several members of the majority are superseded,
// take the one that was superseded first: the member in its intersection was still current then, so
// it has recorded the later generation.

// generationRandomBits of a generation tell apart the claims that follow the same generation.
const generationRandomBits = 32

// claimGeneration starts a generation above previous, which has no watermark yet.
func (r *Replica) claimGeneration(previous uint64) {
	r.metadata.Generations[r.Index] = (previous>>generationRandomBits+1)<<generationRandomBits | uint64(r.Random.Uint32())
}

func (r *Replica) mergeGenerations(generations *wire.Generations) {
	own := &r.metadata.Generations
	for index := range r.iteratePeers {
		own[index] = max(own[index], generations[index])
	}
	// To a verified replica, a later generation is the claim of a recovery that never finished. That
	// claim would refute its watermark at the next start, so it takes a later one now, and stays verified.
	if generations[r.Index] <= own[r.Index] {
		return
	}
	if r.hasWatermark {
		// The operator's word, if any, was given without knowledge of the later generation.
		r.hasWatermark, r.recovery.isTrusted = false, false
		r.host.DeleteWatermark()
	}
	r.claimGeneration(generations[r.Index])
}

// hasRecordedGeneration reports whether the disk of a peer records the generation of this replica.
func (r *Replica) hasRecordedGeneration(state *wire.ReplicaState) bool {
	return state.Generations[r.Index] == r.metadata.Generations[r.Index]
}

// isLatestGeneration reports whether state comes from the latest known generation of the peer at index.
func (r *Replica) isLatestGeneration(index int, state *wire.ReplicaState) bool {
	return state.Generations[index] >= r.metadata.Generations[index]
}

// isWatermarkConfirmed is step 2. A reply that names a later generation of this replica has deleted
// the watermark already. Peers with unconfirmed watermarks count, since all may have restarted.
func (r *Replica) isWatermarkConfirmed() bool {
	count := 1
	for index, reply := range r.poll.iterateReplies {
		if reply.Status != wire.StatusRecovering || reply.HasFlag(wire.StateWatermark) && r.isLatestGeneration(index, reply) {
			count++
		}
	}
	return count >= r.getMajority()
}

// createDeferredWatermark serves a replica that is verified in a generation without step 1: by the
// operator's word, or since it has superseded an unfinished claim. It gets a watermark once a majority
// records its generation, so that every later claim is higher.
func (r *Replica) createDeferredWatermark() {
	if r.hasWatermark || r.status == wire.StatusRecovering {
		return
	}
	count := 1
	for index, peer := range r.iterateLivePeers {
		state := &peer.state
		if state.Status != wire.StatusRecovering && r.isLatestGeneration(index, state) && state.Generations[r.Index] >= r.metadata.Generations[r.Index] {
			count++
		}
	}
	r.hasWatermark = count >= r.getMajority()
	r.storeWatermark()
}
