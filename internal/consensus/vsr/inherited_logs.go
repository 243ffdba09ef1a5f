package vsr

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A disk enters a fork only if that has its whole log. Once enough voters have done so or still have the earlier
// history, no acknowledged op is on an unknown disk, and the list of the lost changes is complete.

// recordInheritedLog precedes each other change of enterFork.
func (r *Replica) recordInheritedLog(record *wire.ForkRecord) {
	ownLog, earlierLogs, logs := r.getVoterLog(), r.metadata.InheritedLogs, &r.metadata.InheritedLogs
	clear(logs[:])
	r.metadata.HadWatermarkAtReplacement, r.metadata.ReplacedHead = false, wire.Position{}
	index := slices.IndexFunc(record.GetForks(), func(fork wire.Fork) bool {
		return fork.ParentID == r.metadata.HistoryID
	})
	if index < 0 {
		return
	}
	if r.metadata.FirstForkedID.IsZero() && !r.HasLostLog() {
		r.metadata.FirstForkedID = r.metadata.HistoryID
	}
	copy(logs[index+1:], earlierLogs[:])
	ownLog.IsCurrent = ownLog.IsCurrent || !record.Forks[index].MayLoseRequests
	// For a founder, the operator has had the choice to exclude an old copy.
	if ownLog.VoterCount > 0 && (ownLog.IsCurrent || record.Founders[r.Index] != r.incarnation) {
		logs[index] = ownLog
	}
}

// getVoterLog describes the log of the present history. It is zero for a learner, for a damaged log, for one that
// lacks ops of the previous voters, and if a later epoch with other voters may have begun.
func (r *Replica) getVoterLog() wire.VoterLog {
	head := r.log.getHead().GetPosition()
	if !r.isVoter(r.Index) || !r.HasCompleteLog() || r.IsEpochEnding() || head.IsBefore(r.membership.Start) {
		return wire.VoterLog{}
	}
	return wire.VoterLog{
		Epoch: r.membership.GetEpoch(), VoterCount: uint8(r.membership.Voters.GetCount()),
		IsCurrent: r.hasWatermark || r.recovery.preparation.hadWatermark || r.metadata.HadWatermarkAtReplacement,
	}
}

// IterateVoterLogs visits the present history and each ancestor, if this disk has kept every op as its voter.
func (r *Replica) IterateVoterLogs(yield func(id wire.HistoryID, log wire.VoterLog) bool) {
	if log := r.getVoterLog(); log.VoterCount > 0 && !yield(r.metadata.HistoryID, log) {
		return
	}
	for index, fork := range r.GetForkRecord().GetForks() {
		if log := r.durableMetadata.InheritedLogs[index]; log.VoterCount > 0 && !yield(fork.ParentID, log) {
			return
		}
	}
}

// GetFirstForkedID returns wire.ReplicaMetadata.FirstForkedID.
func (r *Replica) GetFirstForkedID() wire.HistoryID { return r.durableMetadata.FirstForkedID }

// recordRefill precedes the claim of a generation. The earlier disk of a learner may have served a promotion of which
// the voters have never heard. They know that it existed by its generation, or because it was a founder.
func (r *Replica) recordRefill() {
	hadEarlierDisk := r.recovery.supersedingGeneration != 0 || r.metadata.ForkRecord.Founders[r.Index] != 0
	if hadEarlierDisk && !r.metadata.WasVerified && !r.isVoter(r.Index) {
		r.metadata.RefilledID = r.metadata.HistoryID
	}
}

// GetRefilledID returns wire.ReplicaMetadata.RefilledID.
func (r *Replica) GetRefilledID() wire.HistoryID { return r.durableMetadata.RefilledID }
