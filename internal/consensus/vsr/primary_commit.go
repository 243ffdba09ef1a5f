package vsr

import (
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// GetPrimaryCommit returns, on a backup, the commit op of the primary's last message. isRecent says that the
// primary was serving when it sent that message, at most maxAge ago.
func (r *Replica) GetPrimaryCommit(maxAge time.Duration) (op uint64, isRecent bool) {
	now, _ := r.host.GetTime()
	state, isLive := r.GetPeerState(r.getPrimaryOfView(r.view))
	isServing := state.View == r.view && state.Status == wire.StatusNormal && !state.HasFlag(wire.StateViewFailed)
	hasRecentEcho := isLive && now-state.Echoes[r.Index].SendTime <= maxAge
	return state.Commit, r.status == wire.StatusNormal && isServing && hasRecentEcho
}
