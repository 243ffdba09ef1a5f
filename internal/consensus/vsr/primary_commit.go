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

// GetPrimaryCommitTime returns a time before the primary sent the message of GetPrimaryCommit.
func (r *Replica) GetPrimaryCommitTime() time.Duration {
	state, _ := r.GetPeerState(r.GetPrimaryIndex())
	return state.Echoes[r.Index].SendTime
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
