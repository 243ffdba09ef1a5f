package replica

import (
	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// The bounds of checkpointCoordinator.retryTicks.
const (
	minCheckpointRetryTicks = 20
	maxCheckpointRetryTicks = 6000
)

// checkpointCoordinator is the primary's part of a checkpoint. It decides when a prepare may have
// wire.PrepareCheckpoint, and logs the state hash that a majority has then computed.
// See journal/2051-confirmed-checkpoints.md.
type checkpointCoordinator struct {
	*coreContext
	protocol  *vsr.Replica
	systemOps *systemOpQueue
	// progress, checkpoints and comparison are only read.
	progress    *executionProgress
	checkpoints *checkpointManager
	comparison  *stateComparison

	// readyView is the view in which the next prepare may be marked, or 0.
	readyView uint64
	// isNeeded says that a replica has asked for that mark.
	isNeeded bool
	// marked is the last prepare that this replica has marked, at markTick.
	marked   wire.PrepareHeader
	markTick int
	// retryTicks is the time that the confirmation of marked gets before another mark discards that checkpoint. It
	// doubles, so it comes to exceed the duration of a checkpoint.
	retryTicks   int
	isConfirming bool
}

// handleTick follows stateComparison.compareStateHashes.
func (c *checkpointCoordinator) handleTick() {
	c.readyView, c.isNeeded = 0, false
	view, applied := c.protocol.GetView(), &c.progress.applied
	if !c.protocol.IsServing() || c.isConfirming || !hasConfirmedCheckpoints(applied) || applied.View != view ||
		c.marked.View == view && applied.Op < c.marked.Op {
		return
	}
	confirmedOp := c.systemOps.state.ConfirmedCheckpoint.Op
	if checkpoint := c.comparison.findMajorityHash(); checkpoint.Op > confirmedOp && checkpoint.Op <= applied.Op {
		c.isConfirming = true
		c.systemOps.propose(system.Op{ConfirmCheckpoint: new(checkpoint)}, func(error) { c.isConfirming = false })
		return
	}
	isMarkConfirmed := max(confirmedOp, c.checkpoints.latest.Op) >= c.checkpoints.marked.Op
	if isMarkConfirmed {
		c.retryTicks = 0
	}
	var readyMask wire.MemberSet
	for index := range c.membership.Members.IterateSlots {
		state, isLive := c.protocol.GetPeerState(index)
		report, executedOffset := state.CheckpointReport, state.ExecutedOffset
		if index == c.index {
			report, executedOffset, isLive = c.checkpoints.getReport(), applied.Offset, true
		}
		isReady := isLive && !report.IsBusy && executedOffset >= c.checkpoints.lastEventOffset
		if isReady {
			readyMask |= 1 << index
		}
		// The need of another replica may precede its execution of the confirmation.
		c.isNeeded = c.isNeeded || isLive && report.IsNeeded && (isReady || !isMarkConfirmed)
	}
	if c.membership.HasMajority(readyMask) && c.tick-c.markTick >= c.retryTicks {
		c.readyView = view
	}
}

// isMarkDue reports whether the next prepare, which ends at offset, gets wire.PrepareCheckpoint. A request waits while
// this replica would skip the checkpoint.
func (c *checkpointCoordinator) isMarkDue(offset uint64, isRequested bool) bool {
	head, interval := c.protocol.GetHead(), c.limits.Protocol.CheckpointIntervalBytes
	isRequested = isRequested && !c.checkpoints.isOccupied()
	if !hasConfirmedCheckpoints(head) {
		return isRequested || offset/interval > head.Offset/interval
	}
	return c.readyView == c.protocol.GetView() &&
		(isRequested || c.isNeeded || offset/interval > c.checkpoints.marked.Offset/interval)
}

// recordMark follows the creation of marked, which has wire.PrepareCheckpoint.
func (c *checkpointCoordinator) recordMark(marked *wire.PrepareHeader) {
	c.marked, c.markTick, c.readyView = *marked, c.tick, 0
	if hasConfirmedCheckpoints(marked) { // Before that, no confirmation resets retryTicks.
		c.retryTicks = min(max(2*c.retryTicks, minCheckpointRetryTicks), maxCheckpointRetryTicks)
	}
}
