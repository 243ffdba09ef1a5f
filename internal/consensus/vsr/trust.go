package vsr

import "github.com/palomar-seats/packlog/internal/protocol/wire"

// TrustDisk says that the disk is current at the time of the call. The process may pause at any time afterwards, while
// another process of the replica recovers and acknowledges ops. That one must have the higher generation, so trust
// verifies only two kinds of claim:
//
//  1. An adjacent claim, which follows the last verified generation so closely that every untrusted claim is higher.
//  2. A claim that a majority had recorded before the call, so that every later recovery learns it.
//
// With any other claim the trust is pending, and the operator must repeat it.

const (
	// maxTrustedIncrement bounds what a trusted process adds to the latest generation.
	maxTrustedIncrement = 1 << 16
	// maxAdjacentIncrement allows for one trusted claim that a restart has left unfinished.
	maxAdjacentIncrement = 2 * maxTrustedIncrement
)

// PendingTrustReason is the result of DescribeWait while TrustDisk must be called again.
const PendingTrustReason = "the trust has no effect yet, because the replica has begun a recovery that no majority " +
	"of verified or trusted replicas had recorded; start a majority, run packlog recover --trust-disk for its other " +
	"unverified replicas, and then again for this one"

// TrustDisk records that the operator vouches for this replica's disk. An unverified replica then
// recovers from whichever peers answer, unless IsTrustPending, and empty peers may recover from a verified one.
func (r *Replica) TrustDisk() {
	if !r.recovery.isTrusted {
		r.recovery.isTrusted, r.recovery.trustTick = true, r.tick
	}
	switch {
	case !r.IsTrustPending():
	case r.isClaimRecordedByMajority():
		r.recovery.trustedClaim = r.metadata.Generations[r.Index]
	case r.isAdjacentGeneration(r.recovery.recordedGeneration):
		r.metadata.DroppedClaim = max(r.metadata.DroppedClaim, r.metadata.Generations[r.Index])
		r.claimGeneration(max(r.getVerifiedGeneration(), r.recovery.recordedGeneration))
	}
}

// IsTrustPending reports whether TrustDisk must be called again before it can verify the replica. The replies of all
// peers make any claim safe, as in a recovery without trust.
func (r *Replica) IsTrustPending() bool {
	replyCount, _ := r.poll.summarizeReplies()
	claim := r.getLatestOwnGeneration()
	return r.recovery.isTrusted && !r.isHalted && !r.isAdjacentGeneration(claim) &&
		claim != r.recovery.trustedClaim && replyCount < r.ReplicaCount-1
}

// isTrustEffective gives the peers RepairTicks to offer a later log.
func (r *Replica) isTrustEffective() bool {
	return r.recovery.isTrusted && r.tick-r.recovery.trustTick > r.Limits.RepairTicks && !r.IsTrustPending()
}

func (r *Replica) isAdjacentGeneration(generation uint64) bool {
	return generation <= r.getVerifiedGeneration()+maxAdjacentIncrement
}

// isClaimRecordedByMajority counts no unverified peer without a watermark or trust. It may be a duplicate process,
// whose record the replica's other process never gets.
func (r *Replica) isClaimRecordedByMajority() bool {
	count := 1
	for index, reply := range r.poll.iterateReplies {
		if r.hasRecordedGeneration(reply) && r.isLatestGeneration(index, reply) &&
			(reply.Status != wire.StatusRecovering || reply.HasFlag(wire.StateWatermark|wire.StateTrusted)) {
			count++
		}
	}
	return count >= r.getMajority()
}
