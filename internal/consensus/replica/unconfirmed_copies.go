package replica

import (
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

// Before wire.RulesVersion4 a replica stores checkpoints that no majority has confirmed. A copy of one is no evidence
// that its source is correct. See journal/bugs/7702-damaged-copy-of-the-fourth-release.md.

// findUnconfirmedCopies returns the voters with wire.CheckpointSummary.IsUnconfirmedCopy.
func (c *coreContext) findUnconfirmedCopies(
	getPeerState func(index int) (state *wire.ReplicaState, isLive bool),
) (copyMask wire.MemberSet) {
	for index := range c.membership.Voters.IterateSlots {
		state, _ := getPeerState(index)
		if index == c.index && c.isUnconfirmedCopy || index != c.index && state.Checkpoint.IsUnconfirmedCopy {
			copyMask |= 1 << index
		}
	}
	return copyMask
}

// omitContestedCopies returns the replicas of matchingMask that count for a majority. Those of copyMask count only if
// no other voter can have computed anything else.
func (c *coreContext) omitContestedCopies(matchingMask, copyMask wire.MemberSet) wire.MemberSet {
	if c.membership.Voters&^(matchingMask|copyMask) == 0 {
		return matchingMask
	}
	return matchingMask &^ copyMask
}

// confirmCopy clears isUnconfirmedCopy once a majority has the hash of a state that derives from the copy.
func (r *Replica) confirmCopy() {
	if r.comparison.agreement == agreementConfirmed && r.comparison.agreementOp >= r.checkpoints.latest.Op {
		r.checkpoints.isUnconfirmedCopy = false
	}
}

// storeCopyConfirmation removes the mark from the stored manifest after confirmCopy, since each start reads it. No
// execution job may be using store.
func (c *checkpointManager) storeCopyConfirmation(store *arraystore.Store) {
	if !c.hasStoredCopyMark || c.isUnconfirmedCopy || c.isBusy || c.tick < c.rewriteTick {
		return
	}
	if latest := c.files.GetLatest(); latest != nil {
		c.rewriteCheckpoint(latest, store, 2*checkpointRetryTicks) // spaceRetryTick passes between two failures.
	}
}
