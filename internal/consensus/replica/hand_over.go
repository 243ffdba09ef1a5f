package replica

import (
	"errors"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// HandOver makes a primary start a view change. It has no effect on a backup, or while every backup
// is catching up and would forfeit the view. It returns an error if no backup is in normal status.
func (r *Replica) HandOver() error {
	if !r.protocol.IsServing() {
		return nil
	}
	err := errors.New("no backup is in normal status")
	for index := range r.ReplicaCount {
		if state, isLive := r.protocol.GetPeerState(index); isLive && state.Status == wire.StatusNormal {
			err = nil
			if state.ExecutedOffset+r.Limits.Protocol.ForfeitLagBytes >= r.execution.applied.Offset {
				r.handOverView = r.protocol.GetView()
			}
		}
	}
	return err
}

func (r *Replica) isHandingOver() bool {
	return r.protocol.IsPrimary() && r.handOverView == r.protocol.GetView()
}

// continueHandOver abdicates once every executed prepare is committed, so a planned view change causes no
// rollback. Until then the primary serves without speculation.
func (r *Replica) continueHandOver() {
	if r.protocol.IsSlowPrimary() && !r.isHandingOver() {
		r.Logger.Warn("handing the primary role to a faster replica",
			"latency_estimate", r.protocol.GetLatencyEstimate(),
			"applied_op", r.execution.applied.Op, "commit_op", r.protocol.GetCommit())
		r.handOverView = r.protocol.GetView()
	}
	if r.isHandingOver() && r.execution.submitted.Op <= r.protocol.GetCommit() {
		r.protocol.Abdicate()
	}
}

func (r *Replica) logViewChange() {
	view, cause := r.protocol.GetView(), r.protocol.GetViewChangeCause()
	if view != r.loggedView && cause.Reason != "" {
		r.loggedView = view
		r.Logger.Info("changing the view", "view", view, "reason", cause.Reason, "longest_pause", cause.LongestPause)
	}
}
