package vsr

import (
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// GetPrimaryCommit returns, on a backup, the commit op of the primary's last message. isRecent says that the
// primary was serving when it sent that message, at most maxAge ago.
func (r *Replica) GetPrimaryCommit(maxAge time.Duration) (op uint64, isRecent bool) {
	now, _ := r.host.GetTime()
	state, isLive := r.GetPeerState(r.GetPrimaryIndex())
	isServing := state.View == r.view && state.Status == wire.StatusNormal && !state.HasFlag(wire.StateViewFailed)
	hasRecentEcho := isLive && now-state.Echoes[r.Index].SendTime <= maxAge
	return state.Commit, r.status == wire.StatusNormal && isServing && hasRecentEcho
}

// GetDatedCommit is GetPrimaryCommit for a read. The primary's commit was at most op at commitTime, which is at most
// maxAge ago if isRecent. A later view has committed nothing until Limits.FailureTicks before commitTime.
//
// The primary's message does not prove the latter: its timeouts exclude its own pauses, so it may have been replaced
// for longer without a step-down.
func (r *Replica) GetDatedCommit(maxAge time.Duration) (op uint64, commitTime time.Duration, isRecent bool) {
	now, _ := r.host.GetTime()
	op, isRecent = r.GetPrimaryCommit(maxAge)
	majorityTime, hasMajority := r.findMajorityEchoTime(now)
	commitTime = min(r.peers[r.GetPrimaryIndex()].state.Echoes[r.Index].SendTime,
		majorityTime+time.Duration(r.Limits.FailureTicks)*TickInterval)
	return op, commitTime, isRecent && hasMajority && now-commitTime <= maxAge
}

// findMajorityEchoTime returns the latest time at which a majority is known not to have left this view.
func (r *Replica) findMajorityEchoTime(now time.Duration) (latest time.Duration, exists bool) {
	var echoTimes [wire.MaxMemberCount]time.Duration
	var echoingPeers wire.MemberSet
	for index, peer := range r.iteratePeers {
		echo := peer.state.Echoes[r.Index] // An echo of the process before a reboot can have any time.
		if peer.state.View == r.view && peer.state.Status != wire.StatusRecovering && echo != (wire.Echo{}) &&
			echo.SendTime <= now {
			echoTimes[index], echoingPeers = echo.SendTime, echoingPeers|1<<index
		}
	}
	for candidate := range echoingPeers.IterateSlots {
		currentMask := r.getOwnMask()
		for index := range echoingPeers.IterateSlots {
			if echoTimes[index] >= echoTimes[candidate] {
				currentMask |= 1 << index
			}
		}
		if r.membership.HasMajority(currentMask) && (!exists || echoTimes[candidate] > latest) {
			latest, exists = echoTimes[candidate], true
		}
	}
	return latest, exists
}

// IsFollowingPrimary reports whether the replica is a backup that expects its primary to commit what it has prepared.
// It is false after a pause, during which that primary may have been replaced.
func (r *Replica) IsFollowingPrimary() bool {
	if r.status != wire.StatusNormal || r.IsPrimary() || r.viewChange.isVoting() {
		return false
	}
	now, _ := r.host.GetTime()
	return r.detector.HasRecentEcho(r.GetPrimaryIndex(), now)
}

// CanRepairMajorityFromMemory reports whether a majority without the primary would need no record from the disk of this
// backup. It counts each peer by its last message, however old.
func (r *Replica) CanRepairMajorityFromMemory() bool {
	backupMask := r.getOwnMask()
	for index, peer := range r.iteratePeers {
		if index != r.GetPrimaryIndex() && peer.state.Durable.Op >= r.log.base.Op {
			backupMask |= 1 << index
		}
	}
	return r.membership.HasMajority(backupMask)
}
