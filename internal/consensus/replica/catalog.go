package replica

import (
	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// catalogPublisher passes the committed catalog to the storage.
type catalogPublisher struct {
	published *system.State
	// targetOp is the commit when the replica was first seen in a status other than recovering, once hasTarget is set.
	targetOp             uint64
	hasTarget, isCurrent bool
}

func (r *Replica) publishCatalog() {
	p := &r.catalog
	if !p.hasTarget && r.protocol.GetStatus() != wire.StatusRecovering {
		p.targetOp, p.hasTarget = r.protocol.GetCommit(), true
	}
	isCurrent := p.hasTarget && r.execution.applied.Op >= p.targetOp
	if state := r.GetSystemState(); state != p.published || isCurrent != p.isCurrent {
		p.published, p.isCurrent = state, isCurrent
		r.Storage.Log.SetCatalog(state.GetCatalog(), isCurrent)
	}
}
