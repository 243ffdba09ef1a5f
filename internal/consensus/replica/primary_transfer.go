package replica

import (
	"errors"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// TransferPrimary makes a primary start a view change. It has no effect on a backup, or while every backup is still
// in the view change or lags by more than MaxPrimaryLagBytes. It returns an error if every backup is down or recovers.
func (r *Replica) TransferPrimary() error {
	if !r.protocol.IsServing() {
		return nil
	}
	err := errors.New("no backup is in normal status")
	for index := range r.membership.Voters.IterateSlots {
		state, isLive := r.protocol.GetPeerState(index)
		if !isLive || state.Status != wire.StatusNormal && state.Status != wire.StatusViewChange {
			continue
		}
		err = nil
		isCurrent := state.ExecutedOffset+r.Limits.Protocol.MaxPrimaryLagBytes >= r.execution.applied.Offset
		if state.Status == wire.StatusNormal && isCurrent {
			r.beginPrimaryTransfer()
		}
	}
	return err
}

func (r *Replica) beginPrimaryTransfer() {
	r.primaryTransferView = r.protocol.GetView()
	r.execution.stopSpeculation()
}

func (r *Replica) isTransferringPrimary() bool {
	return r.protocol.IsPrimary() && r.primaryTransferView == r.protocol.GetView()
}

// continuePrimaryTransfer steps down once every executed prepare is committed, so a planned view change causes no
// rollback. Until then the primary serves without speculation.
func (r *Replica) continuePrimaryTransfer() {
	if r.protocol.IsSlowPrimary() && !r.isTransferringPrimary() {
		r.Logger.Warn("handing the primary role to a faster replica",
			"latency_estimate", r.protocol.GetLatencyEstimate(),
			"applied_op", r.execution.applied.Op, "commit_op", r.protocol.GetCommit())
		r.beginPrimaryTransfer()
	}
	if r.isTransferringPrimary() && r.execution.submitted.Op <= r.protocol.GetCommit() {
		r.protocol.StepDown()
	}
}
