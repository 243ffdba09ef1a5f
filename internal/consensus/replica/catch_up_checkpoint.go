package replica

import (
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A backup that skips a replay (replay_skip.go) still lags by the age of the checkpoint. So when a replica begins to
// lag, the primary adds a checkpoint, and the other replicas write it without their delay and rate limit.
// See journal/4090-returning-replicas.md.

const (
	// catchUpCheckpointTicks bounds the time without the rate limit, and the wait of the lagging replica.
	catchUpCheckpointTicks = 300
	// catchUpIntervalTicks is the least time between two such checkpoints.
	catchUpIntervalTicks = 2 * catchUpCheckpointTicks
)

// catchUpCheckpoint describes the last checkpoint for a lagging replica.
type catchUpCheckpoint struct {
	// laggingMask has the replicas that have had their checkpoint and have not been absent since. So one that is
	// always slow causes no further ones.
	laggingMask wire.MemberSet
	// The checkpoint follows previousOp, and is awaited before endTick. The next one may start at nextTick.
	previousOp        uint64
	endTick, nextTick int
}

// updateCatchUpCheckpoint runs at each tick.
func (r *Replica) updateCatchUpCheckpoint() {
	catchUp := &r.catchUp
	var offsets [wire.MaxMemberCount]uint64
	var normalMask wire.MemberSet = 1 << r.index
	offsets[r.index] = r.execution.getExecutedOffset()
	highestOffset := offsets[r.index]
	for index := range r.membership.Members.IterateSlots {
		if state, isLive := r.protocol.GetPeerState(index); isLive && state.Status == wire.StatusNormal {
			offsets[index], normalMask = state.ExecutedOffset, normalMask|1<<index
			highestOffset = max(highestOffset, state.ExecutedOffset)
		}
	}
	catchUp.laggingMask &= normalMask
	var newMask wire.MemberSet
	for index := range (normalMask &^ catchUp.laggingMask).IterateSlots {
		lag := r.execution.rate.estimateDuration(highestOffset - offsets[index])
		if r.tick >= catchUp.nextTick && r.isSkipFasterThan(lag) {
			newMask |= 1 << index
		}
	}
	if newMask != 0 {
		*catchUp = catchUpCheckpoint{
			laggingMask: catchUp.laggingMask | newMask, previousOp: r.execution.applied.Op,
			endTick: r.tick + catchUpCheckpointTicks, nextTick: r.tick + catchUpIntervalTicks,
		}
		r.builder.requestCheckpoint()
	}
	r.checkpoints.isAwaitedByPeer.Store(r.tick < catchUp.endTick && r.checkpoints.computed.Op <= catchUp.previousOp &&
		catchUp.laggingMask&(1<<r.index) == 0)
}

// isSkipFasterThan reports whether a backup would fetch a checkpoint instead of executing for replayDuration.
func (r *Replica) isSkipFasterThan(replayDuration time.Duration) bool {
	return r.transfer.canSkipReplay() && replayDuration > r.Limits.ReplayTime &&
		replayDuration > transferCostFactor*estimateLoadDuration(r.checkpoints.files.GetLatest())
}

// awaitsCatchUpCheckpoint reports whether a current peer is about to store a later checkpoint than it has.
func (r *Replica) awaitsCatchUpCheckpoint() bool {
	if r.tick >= r.catchUp.endTick {
		return false
	}
	for index := range (r.membership.Members &^ r.catchUp.laggingMask).IterateSlots {
		state, isLive := r.protocol.GetPeerState(index)
		if isLive && (state.CheckpointReport.IsBusy || state.CheckpointReport.Op > state.Checkpoint.Op) {
			return true
		}
	}
	return false
}
