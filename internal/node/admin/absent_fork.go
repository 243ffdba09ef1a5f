package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// A replica that has missed a fork looks like one of the latest history. Every path of a recovery asks
// describeAbsentFork whether it continues such a history.

// maxAbandonedIDCount limits RecoveryRecord.AbandonedIDs and RecoveryRecord.KnownIDs to the latest ones.
const maxAbandonedIDCount = 64

// fenceTimeout bounds the call of one initiator in fencePendingForks.
const fenceTimeout = 3 * time.Second

// PendingFork is a forced quorum that a recovery has requested, and has seen neither refused nor serving.
type PendingFork struct {
	ID wire.HistoryID `json:"history_id"`
	// LatestID is the latest history that a node or a finished recovery knew at the request.
	LatestID       wire.HistoryID `json:"latest_history_id"`
	InitiatorIndex int            `json:"initiator_index"`
	Voters         []int          `json:"voters"`
	// InitiatorIncarnation is the replica.Status.Incarnation of the initiator before the request, or 0.
	InitiatorIncarnation uint64 `json:"initiator_incarnation,omitzero,string"`
	// EarlierPauseOp, unless 0, is the first op of the earliest fork that this one continues and no run has reported.
	EarlierPauseOp uint64 `json:"earlier_pause_op,omitzero"`
}

// findEarlierPauseOp returns the EarlierPauseOp of a fork of the history of parent.
func (record *RecoveryRecord) findEarlierPauseOp(parent *replica.Status) uint64 {
	if !record.isPending(parent.HistoryID) {
		return 0
	}
	return record.FindFirstPauseOp(parent)
}

// FindFirstPauseOp returns the op from which the history of status has the pauses that no run has reported, or 0.
func (record *RecoveryRecord) FindFirstPauseOp(status *replica.Status) uint64 {
	for _, fork := range record.PendingForks {
		if fork.ID == status.HistoryID && fork.EarlierPauseOp > 0 {
			return min(fork.EarlierPauseOp, status.ForkOp+1)
		}
	}
	if status.MayHaveLostRequests {
		return status.ForkOp + 1
	}
	return 0
}

// addAbandonedIDs records latestID and the pending forks, except those that a fork of parent continues.
func (record *RecoveryRecord) addAbandonedIDs(parent *replica.Status, latestID wire.HistoryID) {
	ids := []wire.HistoryID{latestID}
	for _, fork := range record.PendingForks {
		ids = append(ids, fork.ID)
	}
	for _, id := range ids {
		if id != parent.HistoryID && id != parent.ParentHistoryID && !slices.Contains(record.AbandonedIDs, id) {
			record.AbandonedIDs = append(slices.Clip(record.AbandonedIDs), id)
		}
	}
	record.AbandonedIDs = record.AbandonedIDs[max(len(record.AbandonedIDs)-maxAbandonedIDCount, 0):]
}

// addKnownIDs records the forks among surveyedIDs and in the other fields. It follows addAbandonedIDs.
func (record *RecoveryRecord) addKnownIDs(surveyedIDs []wire.HistoryID) {
	ids := slices.Concat(record.AbandonedIDs, []wire.HistoryID{record.HistoryID}, surveyedIDs)
	for _, fork := range record.PendingForks {
		ids = append(ids, fork.ID)
	}
	for _, id := range ids {
		if id.GetForkNumber() > 0 && !slices.Contains(record.KnownIDs, id) {
			record.KnownIDs = append(slices.Clip(record.KnownIDs), id)
		}
	}
	record.KnownIDs = record.KnownIDs[max(len(record.KnownIDs)-maxAbandonedIDCount, 0):]
}

// isSettledBy reports whether the history of status is the fork, continues it, or has replaced it and served.
func (f PendingFork) isSettledBy(status *replica.Status) bool {
	return status.HistoryID == f.ID || status.ParentHistoryID == f.ID ||
		status.HasServedFork && status.HistoryID.IsSuccessorOf(f.ID)
}

// isPending reports whether an unfinished recovery has requested the history id.
func (record *RecoveryRecord) isPending(id wire.HistoryID) bool {
	return slices.ContainsFunc(record.PendingForks, func(fork PendingFork) bool { return fork.ID == id })
}

// hasPendingSuccessor reports whether an unfinished recovery has requested a history that replaces id.
func (record *RecoveryRecord) hasPendingSuccessor(id wire.HistoryID) bool {
	return slices.ContainsFunc(record.PendingForks, func(fork PendingFork) bool { return fork.ID.IsSuccessorOf(id) })
}

// hasPendingPromotion is hasPendingSuccessor for the forks with other voters than status. Unlike the others, such a
// fork can still get its majority while that history serves.
func (record *RecoveryRecord) hasPendingPromotion(status *replica.Status) bool {
	return slices.ContainsFunc(record.PendingForks, func(fork PendingFork) bool {
		return fork.ID.IsSuccessorOf(status.HistoryID) && !slices.Equal(fork.Voters, status.Membership.Voters)
	})
}

// fencePendingForks returns the initiators that now refuse the requests of record, which may still be in transit. It
// precedes the survey, so that a fork which their statuses lack never begins.
func (c *Client) fencePendingForks(ctx context.Context, record *RecoveryRecord) (fencedIndexes []int) {
	for index := range c.cluster.IterateReplicas {
		if !slices.ContainsFunc(record.PendingForks, func(f PendingFork) bool { return f.InitiatorIndex == index }) {
			continue
		}
		callCtx, cancel := context.WithTimeout(ctx, fenceTimeout)
		if c.Call(callCtx, config.NewReplicaID(index), http.MethodPost, fenceForksPath, nil) == nil {
			fencedIndexes = append(fencedIndexes, index)
		}
		cancel()
	}
	return fencedIndexes
}

// withdrawUnbegunForks removes the pending forks of the serving history whose initiator is fenced, and still has that
// history in the same incarnation. No incarnation leaves a fork for its parent, and a refilled disk has another one.
func (r *Recovery) withdrawUnbegunForks(fencedIndexes []int) {
	primary, record := r.survey.getPrimaryStatus(), &r.options.Record
	if primary == nil {
		return
	}
	forks := slices.DeleteFunc(slices.Clone(record.PendingForks), func(fork PendingFork) bool {
		for id, status := range r.survey.iterateReplicaStatuses {
			if id.Index == fork.InitiatorIndex && status.Incarnation == fork.InitiatorIncarnation {
				return status.Incarnation != 0 && slices.Contains(fencedIndexes, id.Index) &&
					status.HistoryID == primary.HistoryID &&
					!status.LatestHistoryID.IsSuccessorOf(primary.HistoryID) && // Its disk may be storing the fork.
					fork.LatestID == primary.HistoryID && !r.mayHaveServedSuccessor(fork.Voters, primary.HistoryID)
			}
		}
		return false
	})
	if len(forks) < len(record.PendingForks) {
		record.PendingForks = forks
		r.saveRecord()
		if r.options.ReportWithdrawal != nil {
			r.options.ReportWithdrawal()
		}
	}
}

// describeAbsentFork names the evidence that a history which no running replica has may have replaced that of status,
// or returns "".
func (r *Recovery) describeAbsentFork(status *replica.Status) string {
	id := status.HistoryID
	if id.IsZero() || r.survey.checkIsLatest(id) != nil {
		return ""
	}
	if latestID := r.findLatestKnownHistory(id); latestID != id {
		return fmt.Sprintf("an earlier packlog recover has replaced history %s with history %s", id, latestID)
	}
	if conflictingID := r.findConflictingFork(id); !conflictingID.IsZero() {
		return fmt.Sprintf("history %s did not know of history %s", id, conflictingID)
	}
	if forks := r.listPossibleForks(status); len(forks) > 0 {
		return fmt.Sprintf("an unfinished packlog recover may have replaced history %s with one of the voters %v",
			id, forks[0].Voters)
	}
	if r.DiffersFromListedVoters(status) && r.mayHaveServedSuccessor(r.listedVoters, id) {
		return r.describeListedVoters(status)
	}
	return ""
}

// findConflictingFork returns a fork that has stopped a replica of historyID, or zero.
func (r *Recovery) findConflictingFork(historyID wire.HistoryID) wire.HistoryID {
	for _, status := range r.survey.iterateReplicaStatuses {
		if status.HistoryID == historyID && !status.SuccessorID.IsZero() {
			return status.SuccessorID
		}
	}
	return wire.HistoryID{}
}

func (r *Recovery) describeListedVoters(status *replica.Status) string {
	return fmt.Sprintf("history %s has the voters %v, but the cluster file has the voters %v (correct its roles if "+
		"they are outdated), so a promotion may have begun a later history", status.HistoryID,
		status.Membership.Voters, r.listedVoters)
}

// abandonAbsentFork needs the operator's consent, because the command may only be a repetition of that fork's.
func (r *Recovery) abandonAbsentFork(evidence string) error {
	if r.requiresFork = true; r.options.AbandonsInheritedLog {
		return nil
	}
	return fmt.Errorf("%s, which no running replica has; start its replicas, or pass --abandon-inherited-log if "+
		"their disks are gone for good", evidence)
}

// findLatestKnownHistory returns the latest successor of historyID that the operator or any node knows, or historyID.
func (r *Recovery) findLatestKnownHistory(historyID wire.HistoryID) wire.HistoryID {
	ids := append(r.survey.listKnownHistories(), r.options.Record.HistoryID)
	for _, fork := range r.options.Record.PendingForks {
		ids = append(ids, fork.LatestID)
	}
	return selectLatestFork(historyID, ids...)
}

// selectLatestFork returns the latest of ids that is a fork and replaces historyID, or historyID.
func selectLatestFork(historyID wire.HistoryID, ids ...wire.HistoryID) wire.HistoryID {
	for _, id := range ids {
		if id.GetForkNumber() > 0 && id.IsSuccessorOf(historyID) {
			historyID = id
		}
	}
	return historyID
}

// findSilentRegion returns the replicas of a region, or the learners, if a majority of them may have served a successor
// of the history of status. A recovery on another machine leaves no evidence of that here.
func (r *Recovery) findSilentRegion(status *replica.Status) []int {
	groups := [][]int{status.Membership.Learners}
	for _, node := range r.cluster.IterateReplicas {
		groups = append(groups, r.cluster.FindRegionReplicas(node.Region))
	}
	for _, indexes := range groups {
		if wire.CheckVoterCount(len(indexes)) == nil && r.mayHaveServedSuccessor(indexes, status.HistoryID) {
			return indexes
		}
	}
	return nil
}

// checkRepetition takes the primary of the requested history, of which no successor is known. If there may be one,
// only a new fork is sure to be the latest. After a finished recovery that needs consent, since it pauses the sales.
func (r *Recovery) checkRepetition(primary *replica.Status) error {
	indexes := r.findSilentRegion(primary)
	if indexes == nil {
		return nil
	}
	if r.RepeatsFork = r.options.Record.isPending(primary.HistoryID); r.RepeatsFork || r.options.AbandonsInheritedLog {
		r.requiresFork = true
		return r.survey.unknownLogError
	}
	r.isRepetitionRefused = true
	return fmt.Errorf("a majority serves history %s, so no history was begun; but most of the replicas %v give no "+
		"log, and a later packlog recover on another machine may have made them the voters; if there was none, "+
		"nothing remains to be done; otherwise pass --abandon-inherited-log to give up their history, and "+
		"empty them before they return, since an unknown history stops the cluster",
		primary.HistoryID, indexes)
}

// listPossibleForks returns the pending forks that may have served after the history of status.
func (r *Recovery) listPossibleForks(status *replica.Status) []PendingFork {
	return slices.DeleteFunc(slices.Clone(r.options.Record.PendingForks), func(fork PendingFork) bool {
		return fork.LatestID.GetRootPrefix() != status.HistoryID.GetRootPrefix() || fork.isSettledBy(status) ||
			!r.mayHaveServedSuccessor([]int{fork.InitiatorIndex}, status.HistoryID) ||
			!r.mayHaveServedSuccessor(fork.Voters, status.HistoryID)
	})
}

// mayHaveServedSuccessor is false if so many of voters run with a complete log of no successor of historyID that the
// others are no majority.
func (r *Recovery) mayHaveServedSuccessor(voters []int, historyID wire.HistoryID) bool {
	return r.countUnknownLogs(voters, historyID) > len(voters)/2
}

// countUnknownLogs counts the voters that may have, or may have lost, a successor of historyID.
func (r *Recovery) countUnknownLogs(voters []int, historyID wire.HistoryID) int {
	unknownCount := len(voters)
	for id, status := range r.survey.iterateReplicaStatuses {
		if slices.Contains(voters, id.Index) && status.HeadOp > 0 && !status.HasLostLog &&
			!status.HistoryID.IsSuccessorOf(historyID) {
			unknownCount--
		}
	}
	return unknownCount
}

// DiffersFromListedVoters reports whether status has other voters than the cluster file had at the start.
func (r *Recovery) DiffersFromListedVoters(status *replica.Status) bool {
	return len(status.Membership.Voters) > 0 && !slices.Equal(status.Membership.Voters, r.listedVoters)
}

// getParentStatus returns the status with the latest epoch of parentID.
func (r *Recovery) getParentStatus() (latest *replica.Status) {
	for _, status := range r.nodes.iterateReplicaStatuses {
		if status.HistoryID == r.parentID && (latest == nil || status.Membership.Epoch > latest.Membership.Epoch) {
			latest = status
		}
	}
	return latest
}
