package vsr

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A disk enters a fork only if that has its whole log. Once enough voters have done so or still have the earlier
// history, no acknowledged op is on an unknown disk, and the list of the lost changes is complete.

// recordInheritedLog precedes each other change of enterFork.
func (r *Replica) recordInheritedLog(record *wire.ForkRecord) {
	earlierCounts, counts := r.metadata.InheritedVoterCounts, &r.metadata.InheritedVoterCounts
	clear(counts[:])
	index := slices.IndexFunc(record.GetForks(), func(fork wire.Fork) bool {
		return fork.ParentID == r.metadata.HistoryID
	})
	if index < 0 {
		return
	}
	copy(counts[index+1:], earlierCounts[:])
	// A founder is the disk that the operator has chosen without its verification, so it may be an old copy.
	isCurrent := record.Founders[r.Index] != r.incarnation || r.hasWatermark || r.recovery.preparation.hadWatermark ||
		!record.Forks[index].MayLoseRequests
	if r.isVoter(r.Index) && !r.HasLostLog() && isCurrent {
		counts[index] = uint8(r.membership.Voters.GetCount())
	}
}

// IterateInheritedLogs visits each ancestor as whose voter this disk has kept every op, with its number of voters.
func (r *Replica) IterateInheritedLogs(yield func(id wire.HistoryID, voterCount int) bool) {
	for index, fork := range r.GetForkRecord().GetForks() {
		if count := r.durableMetadata.InheritedVoterCounts[index]; count > 0 && !yield(fork.ParentID, int(count)) {
			return
		}
	}
}
