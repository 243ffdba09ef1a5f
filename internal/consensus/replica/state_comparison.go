package replica

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// maxComparedCheckpointCount bounds stateComparison.checkpoints.
const maxComparedCheckpointCount = 16

// stateAgreement is the result of comparing the replicas' state hashes. See journal/bugs/480-no-agreeing-majority.md.
type stateAgreement int

const (
	// agreementUndecided: this replica's hash may yet be that of a majority.
	agreementUndecided stateAgreement = iota
	// agreementConfirmed: a majority has this replica's hash.
	agreementConfirmed
	// agreementOutnumbered: more replicas have another hash. This replica still votes, but is not the primary.
	agreementOutnumbered
	// agreementOutvoted: a majority has another hash.
	agreementOutvoted
	// agreementImpossible: no hash has a majority, even if each live replica that has reported none had it.
	agreementImpossible
)

// checkpointHashes holds the StateHash of each replica at op. An unknown hash is zero.
type checkpointHashes struct {
	op     uint64
	hashes [wire.MaxMemberCount]wire.Checksum
	// confirmedHash is the one that the log confirms.
	confirmedHash wire.Checksum
	// outdatedMask has the replicas whose hash is from an earlier process. It can show a disagreement, but it
	// confirms no checkpoint.
	outdatedMask wire.MemberSet
}

// stateComparison decides from the state hashes of checkpoints whether this replica may answer clients.
type stateComparison struct {
	*coreContext
	getPeerState func(index int) (state *wire.ReplicaState, isLive bool)

	// checkpoints descends by op. Replicas finish a checkpoint at different times, and report only their latest one.
	checkpoints []checkpointHashes
	// agreement is that of the latest checkpoint that is not undecided, and agreementOp is its op.
	agreement   stateAgreement
	agreementOp uint64
	// disagreementOp is agreementOp while canAnswer is false, and otherwise 0.
	disagreementOp atomic.Uint64
	// mismatchMask has bit i set if the hash of peer i differs at the latest checkpoint that both replicas have.
	mismatchMask wire.MemberSet
	// matchingOps has, by peer, the last checkpoint with an equal state hash.
	matchingOps [wire.MaxMemberCount]uint64
	// mismatchOps has, by peer in mismatchMask, the first checkpoint since then at which one process had another hash.
	// restartedMask has the peers whose present process is a later one.
	mismatchOps   [wire.MaxMemberCount]uint64
	restartedMask wire.MemberSet
	// confirmedOp is the last checkpoint at which a majority had this replica's hash.
	confirmedOp uint64
	// retryTick is the first tick for the next repeated comparison since the disagreement has changed, and retryTicks
	// the interval after the last one.
	retryTick, retryTicks int
}

// canAnswer reports whether this replica may prepare requests, whose results a majority checks.
func (c *stateComparison) canAnswer() bool { return c.agreement <= agreementConfirmed }

// isContradicted reports whether a peer has begun to differ after confirmedOp. One of the two states is damaged, also
// if that peer has stopped since. A peer that differed up to confirmedOp is the damaged one.
func (c *stateComparison) isContradicted() bool {
	for index := range c.mismatchMask.IterateSlots {
		if c.mismatchOps[index] > c.confirmedOp {
			return true
		}
	}
	return false
}

// canServeReads reports whether this replica may serve unlogged reads, whose results no other replica checks.
func (c *stateComparison) canServeReads() bool { return c.canAnswer() && !c.isContradicted() }

// getLatestOp returns that of the latest checkpoint of any replica, or 0.
func (c *stateComparison) getLatestOp() uint64 {
	if len(c.checkpoints) == 0 {
		return 0
	}
	return c.checkpoints[0].op
}

// getComputedOp returns the last checkpoint whose hash a peer has reported.
func getComputedOp(state *wire.ReplicaState) uint64 {
	return max(state.Checkpoint.Op, state.CheckpointReport.Op)
}

// hasMajorityAt reports whether a majority has reported hash for the checkpoint at op.
func (c *stateComparison) hasMajorityAt(op uint64, hash wire.Checksum) bool {
	position, exists := c.findPosition(op)
	return exists && c.hasCurrentMajority(&c.checkpoints[position], hash)
}

// hasCurrentMajority reports whether this process and the running processes of its peers are a majority with hash.
func (c *stateComparison) hasCurrentMajority(checkpoint *checkpointHashes, hash wire.Checksum) bool {
	mask := checkpoint.findHash(hash) &^ checkpoint.outdatedMask
	for index := range mask.IterateSlots {
		if _, isLive := c.getPeerState(index); !isLive && index != c.index {
			mask &^= 1 << index
		}
	}
	return c.membership.HasMajority(c.omitContestedCopies(mask, c.findUnconfirmedCopies(c.getPeerState)))
}

// markHashesOutdated follows the start of another process of the peer at index.
func (c *stateComparison) markHashesOutdated(index int) {
	c.restartedMask |= 1 << index
	for position := range c.checkpoints {
		c.checkpoints[position].outdatedMask |= 1 << index
	}
}

// discardHashes discards the hashes of the slots in mask, and the checkpoints that have no other.
func (c *stateComparison) discardHashes(mask wire.MemberSet) {
	for index := range mask.IterateSlots {
		c.matchingOps[index] = 0
		for position := range c.checkpoints {
			c.checkpoints[position].hashes[index] = wire.Checksum{}
		}
	}
	c.checkpoints = slices.DeleteFunc(c.checkpoints, func(checkpoint checkpointHashes) bool {
		return checkpoint == checkpointHashes{op: checkpoint.op, outdatedMask: checkpoint.outdatedMask}
	})
	c.mismatchMask &^= mask
}

// findMajorityHash returns the latest checkpoint for which a majority has reported one hash, or the zero value.
func (c *stateComparison) findMajorityHash() system.Checkpoint {
	for position := range c.checkpoints {
		checkpoint := &c.checkpoints[position]
		for _, hash := range checkpoint.hashes {
			if hash != (wire.Checksum{}) && c.hasCurrentMajority(checkpoint, hash) {
				return system.Checkpoint{Op: checkpoint.op, StateHash: hash}
			}
		}
	}
	return system.Checkpoint{}
}

// hasLiveMismatch reports whether a peer in mismatchMask is live. It may have restarted with a correct state.
func (c *stateComparison) hasLiveMismatch() bool {
	for index := range c.membership.Members.IterateSlots {
		if _, isLive := c.getPeerState(index); isLive && c.mismatchMask&(1<<index) != 0 {
			return true
		}
	}
	return false
}

func (h *checkpointHashes) findHash(hash wire.Checksum) (mask wire.MemberSet) {
	for index, other := range h.hashes {
		if other == hash {
			mask |= 1 << index
		}
	}
	return mask
}

// isDisagreementOutdated reports whether canAnswer is false while a live peer that has executed headOffset lacks the
// latest checkpoint. A peer skips checkpoints while it writes an earlier one, so only a new one can replace or add its
// hash.
func (c *stateComparison) isDisagreementOutdated(headOffset uint64) bool {
	if c.findDisagreement() < 0 {
		return false
	}
	for index := range c.membership.Voters.IterateSlots {
		state, isLive := c.getPeerState(index)
		if isLive && index != c.index && getComputedOp(state) < c.getLatestOp() && state.ExecutedOffset >= headOffset {
			return true
		}
	}
	return false
}

// findDisagreement returns the index in c.checkpoints that makes canAnswer false, or -1.
func (c *stateComparison) findDisagreement() int {
	if c.canAnswer() {
		return -1
	}
	return slices.IndexFunc(c.checkpoints, func(hashes checkpointHashes) bool { return hashes.op == c.agreementOp })
}

// isLatestCheckpointMissing reports whether this replica lacks the latest checkpoint or, while canAnswer, a live peer
// that has executed headOffset does. Only that checkpoint's hashes are sure to reach each replica.
func (c *stateComparison) isLatestCheckpointMissing(headOffset uint64) bool {
	for index := range c.membership.Voters.IterateSlots {
		state, isLive := c.getPeerState(index)
		if c.canAnswer() && isLive && index != c.index &&
			getComputedOp(state) < c.getLatestOp() && state.ExecutedOffset >= headOffset {
			return true
		}
	}
	return len(c.checkpoints) > 0 && c.checkpoints[0].hashes[c.index] == wire.Checksum{}
}

// retryComparison calls logCheckpoint while isDisagreementOutdated, or while a live peer hasOtherResults and
// isLatestCheckpointMissing. The interval doubles without a bound, so it comes to exceed the duration of any
// checkpoint, and a full disk causes few attempts.
func (c *stateComparison) retryComparison(
	headOffset uint64, hasOtherResults bool, logCheckpoint func() (isLogged bool),
) {
	if c.canAnswer() && !hasOtherResults {
		c.retryTick, c.retryTicks = 0, 0
	}
	isDue := c.isDisagreementOutdated(headOffset) || hasOtherResults && c.isLatestCheckpointMissing(headOffset)
	if isDue && c.tick >= c.retryTick && logCheckpoint() {
		c.retryTicks = max(2*c.retryTicks, mismatchCheckpointTicks)
		c.retryTick = c.tick + c.retryTicks
	}
}

// compareStateHashes records own and the peers' latest checkpoints, and updates agreement.
func (c *stateComparison) compareStateHashes(own wire.CheckpointSummary) {
	var liveMask, verifiedPeerMask wire.MemberSet
	for index := range c.membership.Members.IterateSlots {
		state, isPeerLive := c.getPeerState(index)
		c.recordHash(index, state.Checkpoint.Op, state.Checkpoint.StateHash)
		c.recordHash(index, state.CheckpointReport.Op, state.CheckpointReport.StateHash)
		if isPeerLive || index == c.index {
			liveMask |= 1 << index
		}
		if isPeerLive && index != c.index && state.Status != wire.StatusRecovering {
			verifiedPeerMask |= 1 << index
		}
	}
	c.recordHash(c.index, own.Op, own.StateHash)
	for index := range c.membership.Members.IterateSlots {
		c.compareWithPeer(index)
	}
	c.updateAgreement(liveMask, verifiedPeerMask)
}

func (c *stateComparison) updateAgreement(liveMask, verifiedPeerMask wire.MemberSet) {
	for position := range c.checkpoints {
		checkpoint := &c.checkpoints[position]
		agreement := c.evaluateAgreement(checkpoint, liveMask)
		switch own := checkpoint.hashes[c.index]; {
		case checkpoint.confirmedHash == wire.Checksum{}:
		case own == wire.Checksum{}:
			agreement = agreementUndecided
		case own == checkpoint.confirmedHash:
			agreement = agreementConfirmed
		default:
			agreement = agreementOutvoted
		}
		if agreement == agreementOutvoted && !c.membership.HasMajority(verifiedPeerMask) {
			agreement = agreementOutnumbered // The peers need this replica's log to recover or to commit.
		}
		if agreement != agreementUndecided {
			c.setAgreement(agreement, checkpoint.op)
			return
		}
	}
	c.setAgreement(agreementUndecided, 0)
}

func (c *stateComparison) findPosition(op uint64) (position int, exists bool) {
	compareOps := func(checkpoint checkpointHashes, op uint64) int { return cmp.Compare(op, checkpoint.op) }
	return slices.BinarySearchFunc(c.checkpoints, op, compareOps)
}

// updateCheckpoint calls update with the entry of op, unless op is 0.
func (c *stateComparison) updateCheckpoint(op uint64, update func(*checkpointHashes)) {
	if op == 0 {
		return
	}
	position, exists := c.findPosition(op)
	if !exists {
		c.checkpoints = slices.Insert(c.checkpoints, position, checkpointHashes{op: op})
	}
	update(&c.checkpoints[position])
	if c.findDisagreement() == maxComparedCheckpointCount { // Undecided checkpoints must not end a disagreement.
		c.checkpoints[maxComparedCheckpointCount-1] = c.checkpoints[maxComparedCheckpointCount]
	}
	c.checkpoints = c.checkpoints[:min(len(c.checkpoints), maxComparedCheckpointCount)]
}

func (c *stateComparison) recordHash(index int, op uint64, hash wire.Checksum) {
	c.updateCheckpoint(op, func(checkpoint *checkpointHashes) {
		checkpoint.hashes[index] = hash
		checkpoint.outdatedMask &^= 1 << index
	})
}

func (c *stateComparison) recordConfirmation(confirmed system.Checkpoint) {
	c.updateCheckpoint(confirmed.Op, func(checkpoint *checkpointHashes) {
		checkpoint.confirmedHash = confirmed.StateHash
	})
}

// compareWithPeer updates mismatchMask, mismatchOps and matchingOps, and logs a new mismatch.
func (c *stateComparison) compareWithPeer(index int) {
	for _, checkpoint := range c.checkpoints {
		own, other := checkpoint.hashes[c.index], checkpoint.hashes[index]
		switch {
		case own == wire.Checksum{} || other == wire.Checksum{}:
			continue
		case own == other:
			c.matchingOps[index] = checkpoint.op
			c.mismatchMask &^= 1 << index
		case !c.mismatchMask.Contains(index), (c.restartedMask &^ checkpoint.outdatedMask).Contains(index):
			c.mismatchMask |= 1 << index
			c.restartedMask &^= 1 << index &^ checkpoint.outdatedMask
			c.mismatchOps[index] = checkpoint.op
			c.logger.Error("state hash mismatch", "op", checkpoint.op, "state_hash", own,
				"peer", c.membership.GetID(index), "peer_state_hash", other)
		}
		return
	}
}

// evaluateAgreement counts the hashes of the voters.
func (c *stateComparison) evaluateAgreement(checkpoint *checkpointHashes, liveMask wire.MemberSet) stateAgreement {
	unknownMask := checkpoint.findHash(wire.Checksum{})
	knownVoters, copyMask := c.membership.Voters&^unknownMask, c.findUnconfirmedCopies(c.getPeerState)
	countVoters := func(hash wire.Checksum) int {
		return c.omitContestedCopies(checkpoint.findHash(hash)&knownVoters, copyMask).GetCount()
	}
	maxCount, hasMismatch := 0, false
	for index := range knownVoters.IterateSlots {
		maxCount = max(maxCount, countVoters(checkpoint.hashes[index]))
		hasMismatch = hasMismatch || knownVoters&^checkpoint.findHash(checkpoint.hashes[index]) != 0
	}
	ownCount, pendingCount := countVoters(checkpoint.hashes[c.index]), c.membership.CountVoters(unknownMask&liveMask)
	switch majority := c.membership.GetMajority(); {
	case ownCount >= majority:
		return agreementConfirmed
	case hasMismatch && maxCount+pendingCount < majority:
		return agreementImpossible
	case unknownMask.Contains(c.index) || ownCount == maxCount:
		return agreementUndecided
	case maxCount >= majority:
		return agreementOutvoted
	default:
		return agreementOutnumbered
	}
}

func (c *stateComparison) setAgreement(agreement stateAgreement, op uint64) {
	previous, couldAnswer := c.agreement, c.canAnswer()
	if op != c.agreementOp && agreement > agreementConfirmed {
		c.retryTick, c.retryTicks = 0, 0
	}
	c.agreement, c.agreementOp = agreement, op
	if agreement == agreementConfirmed {
		c.confirmedOp = op
	}
	if c.canAnswer() {
		c.disagreementOp.Store(0)
	} else {
		c.disagreementOp.Store(op)
	}
	switch {
	case agreement == previous:
	case agreement == agreementOutvoted:
		c.fail(fmt.Errorf("%w: a majority of the replicas has another state hash at op %d; "+
			"check this machine's memory and build; a restart continues from the last confirmed checkpoint",
			ErrDiverged, op))
	case agreement == agreementOutnumbered:
		c.logger.Error("more replicas agree on another state hash, so this replica answers no request", "op", op)
	case agreement == agreementImpossible:
		c.logger.Error("no majority of the replicas agrees on the state hash, so this replica answers no request; "+
			"the state machine is not deterministic, or memory is damaged; keep every data directory", "op", op)
	case !couldAnswer:
		c.logger.Info("a majority can agree on this replica's state hash, so it answers requests again")
	}
}

// GetMatchingOps returns, by peer, the last op at which this process has seen that their state hashes are equal.
func (r *Replica) GetMatchingOps() [wire.MaxMemberCount]uint64 { return r.comparison.matchingOps }

// CheckAgreement returns ErrDiverged while this replica must not serve results of its state machine. It may be called
// from any goroutine.
func (r *Replica) CheckAgreement() error {
	if op := r.comparison.disagreementOp.Load(); op != 0 {
		return fmt.Errorf("%w: no majority has this replica's state hash at op %d", ErrDiverged, op)
	}
	return nil
}
