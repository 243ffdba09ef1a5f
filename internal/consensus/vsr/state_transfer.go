package vsr

import (
	"cmp"
	"fmt"
	"math"

	"github.com/palomar-seats/packlog/internal/consensus/failuredetector"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A state transfer discards the local log, which the change feed replays. So a replica takes a peer's latest checkpoint
// only if isLogRedundant. Otherwise it repairs the log or, if no peer has the next op, takes the oldest checkpoint of
// the peer with the longest log and repairs from there. With Limits.KeepsDataInLog it skips only ops that were recycled
// or that no replica can serve.

const (
	// stateTransferIntervalCount is the lag, in checkpoint intervals, beyond which a peer's
	// checkpoint is cheaper than its log.
	stateTransferIntervalCount = 2
	// minLogCopyCount copies of the retained log survive the replacement of one disk.
	minLogCopyCount = 2
	// maxOldestCheckpointAttemptCount bounds the failed attempts to fetch the oldest checkpoint of one peer.
	maxOldestCheckpointAttemptCount = 3
	// damageWaitFactor times Limits.RepairTicks outlasts the time for which a peer omits a damaged op, and the intact
	// ones before it, from wire.ReplicaState.OldestOp.
	damageWaitFactor = 8
)

// StateTransfer names the checkpoint to fetch.
type StateTransfer struct {
	Source int
	// MinOp, if not 0, selects the oldest checkpoint from that op on that the log of Source continues.
	// 0 selects the latest checkpoint.
	MinOp uint64
}

// transferHistory describes the state transfers since startTick, when the replica last had the latest log.
type transferHistory struct {
	startTick       int
	failureCounts   [wire.MaxMemberCount]int
	hasInstalled    bool
	isRepairBlocked bool
	// isCommitVerified says that the local commit is in a later log. isViewStartEvicted says that a peer cannot tell.
	isCommitVerified, isViewStartEvicted bool
}

// HandleStateTransferFailure reports that the transfer from source has ended without a checkpoint.
func (r *Replica) HandleStateTransferFailure(source int) { r.repair.transfers.failureCounts[source]++ }

// SetRepairBlocked reports, at each tick, whether the disk has no space for the log up to a peer's checkpoint.
func (r *Replica) SetRepairBlocked(isBlocked bool) { r.repair.transfers.isRepairBlocked = isBlocked }

// continueStateTransfer requests a checkpoint if that replaces the repair towards latest.
func (r *Replica) continueStateTransfer(latest wire.Position) (replacesRepair bool) {
	history, nextOp := &r.repair.transfers, r.repair.matchOp+1
	isRetained, responsiveMask := false, wire.MemberSet(0)
	for index, peer := range r.iterateResponsivePeers {
		isRetained = isRetained || r.canServeOp(&peer.state, min(nextOp, latest.Op), latest)
		responsiveMask |= 1 << index
	}
	isRetained = isRetained && !history.isRepairBlocked
	// A repair compares the logs, and another peer may yet send the view starts.
	if r.IsCommitUnverifiable() && (isRetained || r.tick-r.repair.progressTick <= r.Limits.RepairTicks) {
		return false
	}
	isRedundant := r.isLogRedundant()
	// A second transfer means that the peers recycle their logs faster than this replica fetches them.
	needsOldest := r.Limits.KeepsDataInLog || !isRedundant && !history.hasInstalled
	source := r.selectStateTransferSource(nextOp, needsOldest)
	if source < 0 || isRetained && (history.failureCounts[source] > 0 || !r.isCheckpointCheaper(source)) {
		return false
	}
	// A running peer that has not answered yet may have a longer log, or the second copy.
	isPeerAwaited := r.findRunningPeers()&^responsiveMask != 0
	if isRetained && !isRedundant {
		return isPeerAwaited && r.tick-history.startTick <= r.Limits.RepairTicks
	}
	if !isRetained && isPeerAwaited && r.tick-r.repair.progressTick <= r.Limits.RepairTicks {
		return true
	}
	if r.mayLackUnarchivedOps(source) && nextOp > 1 &&
		r.tick-r.repair.progressTick <= damageWaitFactor*r.Limits.RepairTicks {
		return true
	}
	transfer := StateTransfer{Source: source}
	if r.Limits.KeepsDataInLog || needsOldest && history.failureCounts[source] < maxOldestCheckpointAttemptCount {
		transfer.MinOp = nextOp
	}
	r.host.RequestStateTransfer(transfer)
	return true
}

// selectStateTransferSource returns the best peer with a checkpoint that includes nextOp, or -1.
func (r *Replica) selectStateTransferSource(nextOp uint64, needsOldest bool) int {
	source := -1
	for index, peer := range r.iterateResponsivePeers {
		if peer.state.Checkpoint.Op >= nextOp && r.findLongerLog(index, nextOp) < 0 &&
			(source < 0 || r.isBetterSource(index, source, needsOldest)) {
			source = index
		}
	}
	return source
}

// mayLackUnarchivedOps reports whether a transfer or damage has determined the oldest op of source, in a log that
// holds the application's data.
func (r *Replica) mayLackUnarchivedOps(source int) bool {
	return r.Limits.KeepsDataInLog && !r.peers[source].state.HasFlag(wire.StateLogRecycled)
}

// findLongerLog returns a peer that may have unarchived ops from nextOp on that source lacks, or -1.
func (r *Replica) findLongerLog(source int, nextOp uint64) int {
	if !r.mayLackUnarchivedOps(source) {
		return -1
	}
	for index, peer := range r.iteratePeers {
		if r.recovery.isFounder && r.metadata.ForkRecord.Founders[index] == 0 {
			continue // The operator has given up that log.
		}
		isStateOutdated := r.detector.GetHealth(index) != failuredetector.Responsive
		if isStateOutdated && !r.isVoter(index) {
			continue
		}
		if max(peer.state.OldestOp, nextOp) < r.peers[source].state.OldestOp &&
			(isStateOutdated || peer.state.Checkpoint.Op >= nextOp) {
			return index
		}
	}
	return -1
}

// DescribeLogWait says why the log cannot grow without an operator, or returns "".
func (r *Replica) DescribeLogWait() string {
	nextOp := r.repair.matchOp + 1
	if r.selectStateTransferSource(nextOp, true) >= 0 {
		return ""
	}
	for source := range r.iterateResponsivePeers {
		if index := r.findLongerLog(source, nextOp); index >= 0 && !r.IsPeerReachable(index) {
			return fmt.Sprintf("replica %d may have the only intact copy of ops from %d on; start it, with an empty "+
				"data directory if its disk is lost", r.membership.GetID(index), nextOp)
		}
	}
	return ""
}

func (r *Replica) isBetterSource(index, otherIndex int, needsOldest bool) bool {
	state, other, failureCounts := &r.peers[index].state, &r.peers[otherIndex].state, &r.repair.transfers.failureCounts
	order := cmp.Or(
		cmp.Compare(failureCounts[index], failureCounts[otherIndex]),
		cmp.Compare(other.Checkpoint.Op, state.Checkpoint.Op))
	if needsOldest && max(failureCounts[index], failureCounts[otherIndex]) < maxOldestCheckpointAttemptCount {
		order = cmp.Or(cmp.Compare(state.OldestOp, other.OldestOp), order)
	}
	if order == 0 && r.isInOwnRegion(index) != r.isInOwnRegion(otherIndex) {
		return r.isInOwnRegion(index)
	}
	// The primary's disk and link are the busiest, so a backup wins a tie.
	return order < 0 || order == 0 && otherIndex == r.GetPrimaryIndex()
}

// isCheckpointCheaper reports whether the checkpoint of source is more than stateTransferIntervalCount intervals
// after the head. If the spool is in use, it suffices that it and spoolStart.Offset are both a quarter interval plus
// RepairBufferBytes after the head.
func (r *Replica) isCheckpointCheaper(source int) bool {
	offset := r.peers[source].state.Checkpoint.Offset
	headOffset, interval := r.log.getHead().Offset, r.Limits.CheckpointIntervalBytes
	return offset > headOffset+stateTransferIntervalCount*interval ||
		min(offset, r.repair.spoolStart.Offset) > headOffset+interval/4+uint64(r.Limits.RepairBufferBytes)
}

// isLogRedundant reports whether minLogCopyCount peers have the whole retained log. One suffices for a verified
// replica if no other is running, because the majority then waits for this replica. A learner cannot rely on the
// copies of the voters, because it may replace them.
func (r *Replica) isLogRedundant() bool {
	if r.Limits.KeepsDataInLog || !r.isVoter(r.Index) && !r.Limits.HasArchive {
		return false
	}
	oldestOp := uint64(math.MaxUint64)
	if r.log.getHead().Op > 0 {
		var own wire.ReplicaState
		r.host.DescribeState(&own)
		oldestOp = own.OldestOp
	}
	runningMask := r.findRunningPeers()
	for index := range runningMask.IterateSlots {
		oldestOp = min(oldestOp, r.peers[index].state.OldestOp)
	}
	if oldestOp == 0 {
		return false // A running peer has sent no message yet.
	}
	copyCount := 0
	for index := range (runningMask & r.membership.Voters).IterateSlots {
		state := &r.peers[index].state
		if !state.HasFlag(wire.StateEmpty) && (state.HasFlag(wire.StateLogRecycled) || state.OldestOp == oldestOp) {
			copyCount++
		}
	}
	return copyCount >= minLogCopyCount ||
		r.status != wire.StatusRecovering && copyCount >= r.membership.CountVoters(runningMask)
}

// findRunningPeers returns the other members that are responsive, or live to a responsive peer.
func (r *Replica) findRunningPeers() (mask wire.MemberSet) {
	for index, peer := range r.iterateResponsivePeers {
		mask |= 1<<index | peer.state.LivePeerMask
	}
	return mask & r.membership.Members &^ r.getOwnMask()
}
