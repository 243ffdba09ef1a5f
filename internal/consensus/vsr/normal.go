package vsr

import (
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// primaryState is reset when the replica becomes primary.
type primaryState struct {
	// acknowledgedOps holds, for each replica, the last prepare of this view that it has synced.
	acknowledgedOps [wire.MaxMemberCount]uint64
	// progressTick is when the commit last advanced or the pipeline was last empty.
	progressTick int
	// isExecutionLagging says that a backup could answer clients much sooner (execution_lag.go).
	isExecutionLagging bool

	// slowTickCount is how long a backup has been clearly faster (successor.go).
	slowTickCount int
	suppression   transferSuppression

	relays relayState
}

// IsPrimary reports whether the replica is the primary in normal status.
func (r *Replica) IsPrimary() bool {
	return r.status == wire.StatusNormal && r.GetPrimaryIndex() == r.Index
}

// IsServing reports whether the replica is a primary that expects to commit what it prepares.
func (r *Replica) IsServing() bool { return r.IsPrimary() && !r.viewChange.isVoting() }

// CanPrepare reports whether Prepare may be called.
func (r *Replica) CanPrepare() bool {
	if !r.IsServing() || r.log.getUnsyncedBytes() >= r.Limits.UnsyncedBytes || !r.hasLiveMajority() ||
		r.IsEpochEnding() {
		return false
	}
	now, _ := r.host.GetTime()
	return r.clock.CheckPrimaryTime(now)
}

// GetOffsetStep returns what a prepare with rawSize decoded bytes of packs adds to wire.PrepareHeader.Offset.
func (l *Limits) GetOffsetStep(rawSize int) uint64 {
	return max(uint64(wire.PrepareHeaderSize+rawSize), l.MinPrepareBytes)
}

// Prepare appends packs, whose decoded size is rawSize, to the log as one prepare. The primary
// replicates it while it writes it.
func (r *Replica) Prepare(packs [][]byte, rawSize int, flags wire.PrepareFlags, results wire.LoggedResults) {
	if !r.IsPrimary() {
		panic(fmt.Sprintf("replica %d prepares in view %d with status %s", r.Index, r.view, r.status))
	}
	parent := r.log.getHead()
	if parent.Op == r.commit {
		r.primary.progressTick = r.tick
	}
	header := wire.PrepareHeader{
		Parent:       parent.Checksum,
		View:         r.view,
		Op:           parent.Op + 1,
		Commit:       r.commit,
		Offset:       parent.Offset + r.Limits.GetOffsetStep(rawSize),
		Flags:        flags,
		RulesVersion: r.selectRulesVersion(),
		Results:      results,
	}
	if r.hasEventChanges(header.RulesVersion, parent) {
		header.Flags |= wire.PrepareEventChanges
	}
	if r.endsEpoch(parent) {
		header.Flags |= wire.PrepareEndsEpoch
	}
	r.clock.StampPrepare(&header, parent)
	prepare := r.Buffers.NewPrepare(header, packs)
	r.log.append(prepare)
	r.repair.matchOp = prepare.Op
	r.sendPrepare(prepare)
}

// hasEventChanges decides wire.PrepareEventChanges, which lasts until the application's next rules version. A
// build keeps the recorder of an earlier one, so a version has none if any member lacks it.
func (r *Replica) hasEventChanges(version wire.RulesVersion, parent *wire.PrepareHeader) bool {
	lacksRecorder := r.Limits.MarksEventChanges
	for _, peer := range r.iteratePeers {
		lacksRecorder = lacksRecorder || peer.state.LacksChangeRecorder &&
			peer.state.MaxRulesVersion.GetApplicationPart() >= version.GetApplicationPart()
	}
	isInherited := parent.Flags&wire.PrepareEventChanges != 0 &&
		parent.RulesVersion.GetApplicationPart() == version.GetApplicationPart()
	return isInherited || lacksRecorder && version.GetLogPart() >= wire.RulesVersion3
}

// acknowledgeDurablePrepares runs after each sync of the log.
func (r *Replica) acknowledgeDurablePrepares() {
	switch {
	case r.IsPrimary():
		r.handlePrepareOK(r.Index, r.log.durable.GetPosition())
	case r.status == wire.StatusNormal && r.log.durable.View == r.view && r.isVoter(r.Index):
		r.host.Send(r.GetPrimaryIndex(), r.NewMessage(wire.PeerPrepareOK))
	}
}

// handlePrepareOK counts the synced log of a replica that is in normal status in this view. The
// majority need not include the primary, so a slow disk there delays no commit.
func (r *Replica) handlePrepareOK(replica int, durable wire.Position) {
	if !r.IsPrimary() || durable.View != r.view || durable.Op <= max(r.commit, r.primary.acknowledgedOps[replica]) {
		return
	}
	if !r.log.contains(durable.Op, durable.Checksum) {
		// The sender has another prepare with the same view and op. detectDivergence needs a later view to decide
		// between the logs.
		r.StepDown()
		return
	}
	r.primary.acknowledgedOps[replica] = durable.Op
	if op := r.membership.FindMajorityOp(&r.primary.acknowledgedOps); op > r.commit {
		r.commitMajorityOp(op)
		r.primary.progressTick = r.tick
	}
}

// handlePrimaryState processes any message from the normal-status primary of this view. The first
// one is what the VSR paper calls start_view.
func (r *Replica) handlePrimaryState(state *wire.ReplicaState) {
	if r.status == wire.StatusViewChange {
		r.enterNormalStatus()
	}
	// A log that ends in this view is a prefix of the primary's.
	if head := r.log.getHead(); head.View == r.view {
		r.advanceCommit(min(state.Commit, head.Op))
	}
}

// AdoptPeerCommit commits the part of the log that a peer knows to be committed. It needs no primary.
func (r *Replica) AdoptPeerCommit(index int) {
	if state := &r.peers[index].state; state.Commit > r.commit && r.log.contains(state.Commit, state.CommitChecksum) {
		r.advanceCommit(state.Commit)
	}
}

// adoptCommitsWithoutThePrimary lets a backup that has lost only its link from the primary execute the last ops. The
// others may need its results for a majority, and then prepare no op that would carry the commit.
func (r *Replica) adoptCommitsWithoutThePrimary() {
	if r.status == wire.StatusNormal && !r.IsPrimary() && r.viewChange.isVoting() {
		for index := range r.iterateLivePeers {
			r.AdoptPeerCommit(index)
		}
	}
}

func (r *Replica) advanceCommit(op uint64) {
	r.commit = max(r.commit, op)
	r.repair.matchOp = max(r.repair.matchOp, r.commit)
}
