package replica

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// maxComparedCheckpointCount bounds stateComparison.checkpoints.
const maxComparedCheckpointCount = 16

// stateAgreement is the result of comparing the replicas' state hashes. See journal/480-no-agreeing-majority.md.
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
	hashes [wire.MaxReplicaCount]wire.Checksum
	// isCopy holds the wire.CheckpointSummary.IsUnconfirmedCopy of each hash.
	isCopy [wire.MaxReplicaCount]bool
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
	// confirmedOp is the last agreementOp with agreementConfirmed.
	confirmedOp atomic.Uint64
	// isContested is set while a peer has another hash at a checkpoint after confirmedOp.
	isContested atomic.Bool
	// mismatchMask has bit i set if the hash of peer i differs at the latest checkpoint that both replicas have.
	mismatchMask uint8
	// matchingOps has, by peer, the last checkpoint with an equal state hash.
	matchingOps [wire.MaxReplicaCount]uint64
	// retryTick is the first tick for the next repeated comparison since the disagreement has changed, and retryTicks
	// the interval after the last one.
	retryTick, retryTicks int
}

// canAnswer reports whether this replica may prepare requests and serve reads of its state.
func (c *stateComparison) canAnswer() bool { return c.agreement <= agreementConfirmed }

// getLatestOp returns that of the latest checkpoint of any replica, or 0.
func (c *stateComparison) getLatestOp() uint64 {
	if len(c.checkpoints) == 0 {
		return 0
	}
	return c.checkpoints[0].op
}

// isConfirmedAt reports whether a majority has this replica's hash at the checkpoint op.
func (c *stateComparison) isConfirmedAt(op uint64) bool {
	return c.agreement == agreementConfirmed && c.agreementOp == op
}

// isDisagreementOutdated reports whether canAnswer is false because of the hash of a live peer that has executed
// headOffset and lacks the latest checkpoint. A rebuilt peer skips checkpoints while it writes an earlier one, so only
// a new one can replace its hash.
func (c *stateComparison) isDisagreementOutdated(headOffset uint64) bool {
	position := c.findDisagreement()
	if position < 0 {
		return false
	}
	for index, hash := range c.checkpoints[position].hashes[:c.replicaCount] {
		state, isLive := c.getPeerState(index)
		if isLive && index != c.index && hash != (wire.Checksum{}) &&
			state.Checkpoint.Op < c.getLatestOp() && state.ExecutedOffset >= headOffset {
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
	for index := range c.replicaCount {
		state, isLive := c.getPeerState(index)
		if c.canAnswer() && isLive && index != c.index &&
			state.Checkpoint.Op < c.getLatestOp() && state.ExecutedOffset >= headOffset {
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
	var isLive [wire.MaxReplicaCount]bool
	votingPeerCount := 0
	for index := range c.replicaCount {
		state, isPeerLive := c.getPeerState(index)
		c.recordHash(index, state.Checkpoint)
		isLive[index] = isPeerLive || index == c.index
		if isPeerLive && index != c.index && state.Status != wire.StatusRecovering {
			votingPeerCount++
		}
	}
	c.recordHash(c.index, own)
	var mismatchOp uint64
	for index := range c.replicaCount {
		mismatchOp = max(mismatchOp, c.compareWithPeer(index))
	}
	c.updateAgreement(isLive[:], votingPeerCount)
	if c.agreement == agreementConfirmed {
		c.confirmedOp.Store(c.agreementOp)
	}
	c.isContested.Store(mismatchOp > c.confirmedOp.Load())
}

func (c *stateComparison) updateAgreement(isLive []bool, votingPeerCount int) {
	for _, checkpoint := range c.checkpoints {
		agreement := evaluateAgreement(checkpoint.hashes[:c.replicaCount], checkpoint.isCopy[:], isLive, c.index)
		if agreement == agreementOutvoted && votingPeerCount <= c.replicaCount/2 {
			agreement = agreementOutnumbered // The peers need this replica's log to recover or to commit.
		}
		if agreement != agreementUndecided {
			c.setAgreement(agreement, checkpoint.op)
			return
		}
	}
	c.setAgreement(agreementUndecided, 0)
}

func (c *stateComparison) recordHash(index int, summary wire.CheckpointSummary) {
	if summary.Op == 0 {
		return
	}
	compareOps := func(checkpoint checkpointHashes, op uint64) int { return cmp.Compare(op, checkpoint.op) }
	position, exists := slices.BinarySearchFunc(c.checkpoints, summary.Op, compareOps)
	if !exists {
		c.checkpoints = slices.Insert(c.checkpoints, position, checkpointHashes{op: summary.Op})
	}
	c.checkpoints[position].hashes[index] = summary.StateHash
	c.checkpoints[position].isCopy[index] = summary.IsUnconfirmedCopy
	if c.findDisagreement() == maxComparedCheckpointCount { // Undecided checkpoints must not end a disagreement.
		c.checkpoints[maxComparedCheckpointCount-1] = c.checkpoints[maxComparedCheckpointCount]
	}
	c.checkpoints = c.checkpoints[:min(len(c.checkpoints), maxComparedCheckpointCount)]
}

// compareWithPeer updates mismatchMask and matchingOps, and logs a new mismatch. It returns the op of the latest shared
// checkpoint if that differs, and otherwise 0.
func (c *stateComparison) compareWithPeer(index int) (mismatchOp uint64) {
	for _, checkpoint := range c.checkpoints {
		own, other := checkpoint.hashes[c.index], checkpoint.hashes[index]
		switch {
		case own == wire.Checksum{} || other == wire.Checksum{}:
			continue
		case own == other:
			c.matchingOps[index] = checkpoint.op
			c.mismatchMask &^= 1 << index
			return 0
		case c.mismatchMask&(1<<index) == 0:
			c.mismatchMask |= 1 << index
			c.logger.Error("state hash mismatch", "op", checkpoint.op, "state_hash", own, "peer", index,
				"peer_state_hash", other)
		}
		return checkpoint.op
	}
	return 0
}

// isUncontested reports whether each replica has reported either hash or a copy.
func isUncontested(hash wire.Checksum, hashes []wire.Checksum, isCopy []bool) bool {
	for index, other := range hashes {
		if other != hash && !isCopy[index] {
			return false
		}
	}
	return true
}

// evaluateAgreement takes the hashes of one checkpoint, by replica index. A copy is no evidence that its source is
// correct, so it counts only if no replica can have computed another hash.
func evaluateAgreement(hashes []wire.Checksum, isCopy, isLive []bool, ownIndex int) stateAgreement {
	// counts has the number of replicas with each hash, at the first index of that hash.
	var counts [wire.MaxReplicaCount]int
	pendingCount, distinctCount := 0, 0
	for index, hash := range hashes {
		if hash == (wire.Checksum{}) {
			if isLive[index] {
				pendingCount++
			}
			continue
		}
		firstIndex := slices.Index(hashes, hash)
		if firstIndex == index {
			distinctCount++
		}
		if !isCopy[index] || isUncontested(hash, hashes, isCopy) {
			counts[firstIndex]++
		}
	}
	ownCount := counts[slices.Index(hashes, hashes[ownIndex])]
	slices.Sort(counts[:])
	maxCount, hasMismatch := counts[len(counts)-1], distinctCount > 1
	switch majority := len(hashes)/2 + 1; {
	case ownCount >= majority:
		return agreementConfirmed
	case hasMismatch && maxCount+pendingCount < majority:
		return agreementImpossible
	case hashes[ownIndex] == wire.Checksum{} || ownCount == maxCount:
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
	if c.canAnswer() {
		c.disagreementOp.Store(0)
	} else {
		c.disagreementOp.Store(op)
	}
	switch {
	case agreement == previous:
	case agreement == agreementOutvoted:
		c.fail(fmt.Errorf("%w: a majority of the replicas has another state hash at op %d; "+
			"erase this replica's data directory", ErrDiverged, op))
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
func (r *Replica) GetMatchingOps() [wire.MaxReplicaCount]uint64 { return r.comparison.matchingOps }

// GetStateComparison returns the last checkpoint at which this process has seen a majority with its state hash, and
// whether a peer has another hash at a later one. It may be called from any goroutine.
func (r *Replica) GetStateComparison() (confirmedOp uint64, isContested bool) {
	return r.comparison.confirmedOp.Load(), r.comparison.isContested.Load()
}

// CheckAgreement returns ErrDiverged while this replica must not serve results of its state machine. It may be called
// from any goroutine.
func (r *Replica) CheckAgreement() error {
	if op := r.comparison.disagreementOp.Load(); op != 0 {
		return fmt.Errorf("%w: no majority has this replica's state hash at op %d", ErrDiverged, op)
	}
	return nil
}
