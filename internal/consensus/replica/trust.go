package replica

import (
	"fmt"
	"maps"
	"slices"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

// ForceQuorum is vsr.Replica.ForceQuorum, unless this replica has left the history parentID already. So a
// repeated or a delayed call begins no second one.
func (r *Replica) ForceQuorum(parentID wire.HistoryID, options vsr.ForkOptions) error {
	if err := r.checkIsInHistory(parentID); err != nil {
		return err
	}
	return r.protocol.ForceQuorum(options)
}

// PrepareFork is vsr.Replica.PrepareFork, unless this replica has another history than parentID.
func (r *Replica) PrepareFork(parentID wire.HistoryID, selectedHead wire.Position, suspendsVoting bool) error {
	if err := r.checkIsInHistory(parentID); err != nil && !r.protocol.IsInHistory(wire.HistoryID{}) {
		return err
	}
	r.protocol.PrepareFork(parentID, selectedHead, suspendsVoting)
	return nil
}

// FenceForkRequests is vsr.Replica.FenceForkRequests.
func (r *Replica) FenceForkRequests() { r.protocol.FenceForkRequests() }

// IntersectsEveryMajority reports whether every majority of the voters of initiator includes a replica that has
// answered with its history and a complete disk. statuses is indexed by member ID. The initiator cannot decide that
// alone, because the last message that it has from a peer may be outdated, or that of a dead process.
func IntersectsEveryMajority(statuses map[int]*Status, initiator *Status) bool {
	voters := initiator.Membership.Voters
	others := slices.DeleteFunc(slices.Clone(voters), func(id int) bool {
		status := statuses[id]
		return status != nil && status.HistoryID == initiator.HistoryID && !status.HasLostLog
	})
	return len(others) <= len(voters)/2
}

// IsInHistory is vsr.Replica.IsInHistory.
func (r *Replica) IsInHistory(id wire.HistoryID) bool { return r.protocol.IsInHistory(id) }

// GetServedFork is vsr.Replica.GetServedFork.
func (r *Replica) GetServedFork() wire.HistoryID { return r.protocol.GetServedFork() }

// GetVoterLogs collects vsr.Replica.IterateVoterLogs.
func (r *Replica) GetVoterLogs() map[wire.HistoryID]wire.VoterLog {
	return maps.Collect(r.protocol.IterateVoterLogs)
}

// HasCompleteLog is vsr.Replica.HasCompleteLog.
func (r *Replica) HasCompleteLog() bool { return r.protocol.HasCompleteLog() }

// GetRefilledID is vsr.Replica.GetRefilledID.
func (r *Replica) GetRefilledID() wire.HistoryID { return r.protocol.GetRefilledID() }

// GetFirstForkedID is vsr.Replica.GetFirstForkedID.
func (r *Replica) GetFirstForkedID() wire.HistoryID { return r.protocol.GetFirstForkedID() }

// HasUnappliedCommits reports whether the replica has yet to execute an op that it knows to be committed.
func (r *Replica) HasUnappliedCommits() bool { return r.execution.applied.Op < r.protocol.GetCommit() }

// HandleServedFork is vsr.Replica.HandleServedFork.
func (r *Replica) HandleServedFork(id wire.HistoryID) { r.protocol.HandleServedFork(id) }

func (r *Replica) checkIsInHistory(id wire.HistoryID) error {
	if !r.protocol.IsInHistory(id) {
		return fmt.Errorf("replica %d is not in history %s", r.membership.GetID(r.index), id)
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
			Earlier: catalog.NewForkedHistory(fork), EndsSessions: true, IsPromotion: fork.MayLoseRequests,
		}}})
	}
	// The catalog refuses a history without an ID, so only the pause and the end of the sessions take effect. Before
	// the first request a repetition of those changes nothing.
	if b.protocol.IsUnparentedForkIdle() {
		b.systemOps.enqueue(system.Op{EditCatalog: &catalog.Edit{BeginHistory: &catalog.BeginHistory{
			EndsSessions: true, IsPromotion: true,
		}}})
	}
	b.queue.hasProposedForks = true
	b.prepareSystemOps()
	return true
}
