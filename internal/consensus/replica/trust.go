package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// ForceQuorum is vsr.Replica.ForceQuorum, unless this replica has left the history parentID already. So a
// repeated or a delayed call begins no second one. It does nothing if a majority resumes by itself.
func (r *Replica) ForceQuorum(parentID wire.HistoryID, promotedIDs ...int) error {
	if !r.protocol.IsInHistory(parentID) {
		return fmt.Errorf("replica %d is not in history %s", r.membership.GetID(r.index), parentID)
	}
	if err := r.protocol.ForceQuorum(promotedIDs...); !errors.Is(err, vsr.ErrQuorumNotNeeded) {
		return err
	}
	return nil
}

// prepareForks logs a catalog.BeginHistory for each fork that the log lacks. It is not done while that is unknown.
// The op ends all sessions, so no pack may precede it, and it must not be logged twice.
func (b *prepareBuilder) prepareForks() (isDone bool) {
	forks := b.protocol.GetForkRecord().GetForks()
	if b.queue.hasProposedForks || b.protocol.GetHead().RulesVersion.GetLogPart() < wire.RulesVersion4 {
		return true
	}
	for _, fork := range slices.Backward(forks) {
		if _, isLogged := b.systemOps.state.Catalog.FindHistory(fork.ParentID); isLogged {
			continue
		}
		if b.progress.applied.View != b.protocol.GetView() {
			return false
		}
		b.systemOps.enqueue(system.Op{EditCatalog: &catalog.Edit{BeginHistory: &catalog.BeginHistory{
			Earlier: catalog.NewForkedHistory(fork), EndsSessions: true, IsPromotion: fork.IsPromotion,
		}}})
	}
	b.queue.hasProposedForks = true
	b.prepareSystemOps()
	return true
}
