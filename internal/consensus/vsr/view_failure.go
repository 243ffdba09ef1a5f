package vsr

import (
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/failuredetector"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// ViewChangeCause says why a replica has left a view.
type ViewChangeCause struct {
	Reason string
	// LongestPause is the highest delay of the replica's own ticks in the two seconds before.
	LongestPause time.Duration
}

// The values of ViewChangeCause.Reason.
const (
	reasonPeersVoted       = "other replicas have voted for a view change"
	reasonTimeout          = "the view change has timed out"
	reasonPrimaryLost      = "the primary is disconnected"
	reasonPrimarySilent    = "the primary has not answered within its timeout"
	reasonPrimaryRestarted = "the primary is unverified, or was verified only in this view"
	reasonPrimaryVoted     = "the primary has asked for a view change"
	reasonPrimaryLink      = "forwarded packs are lost on the link to the primary"
	reasonStepDown         = "this replica has handed over the primary role"
	reasonExecutionLag     = "the execution of this primary is behind that of a backup"
	reasonNoMajority       = "this primary reaches no majority"
	reasonCommitStall      = "this primary's prepares are not committed in time"
	reasonDiskLag          = "the disk of this primary is behind the commit"
	reasonClockJump        = "this primary has paused, or its monotonic clock has jumped"
	reasonMembershipChange = "the members have changed"
)

// GetViewChangeCause describes the change to the current view. It is zero before the first one.
func (r *Replica) GetViewChangeCause() ViewChangeCause { return r.viewChange.cause }

// findViewFailure returns the reason to vote for a view change, or "".
func (r *Replica) findViewFailure() string {
	health := r.detector.GetHealth(r.GetPrimaryIndex())
	switch primary := &r.peers[r.GetPrimaryIndex()]; {
	case r.hasViewChangeTimedOut():
		return reasonTimeout
	case r.GetPrimaryIndex() == r.Index:
		return r.findStepDownReason()
	case health == failuredetector.Disconnected:
		return reasonPrimaryLost
	case health != failuredetector.Responsive && health != failuredetector.Unknown:
		return reasonPrimarySilent
	case primary.state.Status == wire.StatusRecovering:
		return reasonPrimaryRestarted
	case primary.state.View == r.view && primary.state.HasFlag(wire.StateViewFailed):
		return reasonPrimaryVoted
	case r.viewChange.hasPrimaryLinkFailed:
		return reasonPrimaryLink
	default:
		return ""
	}
}

// findStepDownReason returns why this replica, the primary of the view, cannot or should not lead it, or "".
func (r *Replica) findStepDownReason() string {
	switch now, _ := r.host.GetTime(); {
	case r.viewChange.hasSteppedDown:
		return reasonStepDown
	case r.view <= r.recovery.verifiedView:
		return reasonPrimaryRestarted // It may have prepared ops in this view before its restart.
	case r.status == wire.StatusViewChange:
		// After a timeout, the replica that is further ahead may be the one that cannot lead.
		if r.viewChange.timeoutCount == 0 && r.isExecutionLagging() {
			return reasonExecutionLag
		}
		return ""
	case r.hasClockJumped(now):
		return reasonClockJump
	case r.countReachableVoters() < r.membership.GetMajority():
		return reasonNoMajority
	case r.commit < r.log.getHead().Op && r.tick-r.primary.progressTick > r.Limits.StallTicks:
		return reasonCommitStall
	case r.log.getHeader(r.commit).Offset >= r.log.durable.Offset+r.Limits.UnsyncedBytes:
		return reasonDiskLag
	default:
		return ""
	}
}

// countReachableVoters includes this replica.
func (r *Replica) countReachableVoters() int {
	reachableMask := r.getOwnMask()
	for index, peer := range r.iterateReachablePeers {
		if peer.state.Status != wire.StatusRecovering {
			reachableMask |= 1 << index
		}
	}
	return r.membership.CountVoters(reachableMask)
}
