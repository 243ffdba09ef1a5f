package replica

import (
	"os"
	"strings"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// The letters of PACKLOG_CATCH_UP select the prototypes of journal/4090-returning-replicas.md.
var (
	omitsCheckpoints      = strings.Contains(os.Getenv("PACKLOG_CATCH_UP"), "o")
	takesFreshCheckpoints = strings.Contains(os.Getenv("PACKLOG_CATCH_UP"), "f")
	pacesAdmission        = strings.Contains(os.Getenv("PACKLOG_CATCH_UP"), "p")
)

const unpacedCheckpointTicks = 300

type catchUpState struct {
	laggingMask    wire.MemberSet
	unpacedEndTick int
	pacedOffset    uint64
}

func (r *Replica) updateCatchUp() {
	state, execution := &r.catchUp, &r.execution
	ownOffset := execution.applied.Offset
	var laggingMask wire.MemberSet
	var pacedOffset, highestOffset uint64
	for index := range r.membership.Voters.IterateSlots {
		peer, isLive := r.protocol.GetPeerState(index)
		if !isLive {
			continue
		}
		highestOffset = max(highestOffset, peer.ExecutedOffset)
		lagBytes := ownOffset - min(ownOffset, peer.ExecutedOffset)
		if execution.rate.estimateDuration(lagBytes) > r.Limits.ReplayTime {
			laggingMask |= 1 << index
		}
		if lagBytes > r.Limits.PipelineBytes && lagBytes < 1<<30 && peer.Head.Op+100 > r.protocol.GetCommit() {
			pacedOffset = peer.ExecutedOffset
		}
	}
	execution.isFarBehind = omitsCheckpoints && !r.checkpoints.isNeeded &&
		execution.rate.estimateDuration(highestOffset-min(highestOffset, ownOffset)) > r.Limits.ReplayTime
	if takesFreshCheckpoints && laggingMask&^state.laggingMask != 0 && r.tick > state.unpacedEndTick {
		state.unpacedEndTick = r.tick + unpacedCheckpointTicks
		r.builder.requestCheckpoint()
	}
	r.checkpoints.isUnpaced.Store(r.tick < state.unpacedEndTick)
	switch {
	case !pacesAdmission || pacedOffset == 0:
		r.builder.maxOffset = 0
	case r.builder.maxOffset == 0:
		r.builder.maxOffset = r.protocol.GetHead().Offset + 8<<20
	default:
		r.builder.maxOffset += (pacedOffset - min(pacedOffset, state.pacedOffset)) / 2
	}
	state.laggingMask, state.pacedOffset = laggingMask, pacedOffset
}
