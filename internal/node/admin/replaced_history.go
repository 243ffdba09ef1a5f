package admin

import (
	"slices"
	"strings"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

// isReplaced reports whether one of statuses, which may be nil, has a later fork of the history of status.
func isReplaced(status *replica.Status, statuses []*replica.Status) bool {
	return status != nil && slices.ContainsFunc(statuses, func(other *replica.Status) bool {
		return other != nil && other.HistoryID != status.HistoryID && other.HistoryID.IsSuccessorOf(status.HistoryID)
	})
}

// omitReplacedHistories returns a copy of statuses with nil for each replica in a history before the primary's.
// The ops of such a replica are not comparable with the cluster's.
func omitReplacedHistories(statuses []*replica.Status, primaryIndex int) []*replica.Status {
	current := slices.Clone(statuses)
	for index, status := range statuses {
		if primaryIndex >= 0 && isReplaced(status, statuses[primaryIndex:primaryIndex+1]) {
			current[index] = nil
		}
	}
	return current
}

// checkReplacedHistories names the replicas that have not heard of a fork.
func (s *ClusterStatus) checkReplacedHistories(statuses []*replica.Status) {
	var names []string
	for index, status := range statuses {
		if isFollowing(status) && isReplaced(status, statuses) {
			names = append(names, s.Replicas[index].Node.String())
		}
	}
	if len(names) > 0 {
		s.addProblem("A forced quorum or a promotion has replaced the history of %s, which may still acknowledge "+
			"requests. Those are lost. Stop these replicas or their clients' access, or let them reach the "+
			"peer_address of the others: see the runbook 'Lost region'.", strings.Join(names, ", "))
	}
}

// checkRecordedHistory reports whether the operator's record has a fork that replaces the history of every replica that
// answers. Their members are then outdated.
func (s *ClusterStatus) checkRecordedHistory() (isReplaced bool) {
	var replacedID wire.HistoryID
	for _, status := range s.iterateReplicaStatuses {
		if s.recoveredID.IsSuccessorOf(status.HistoryID) {
			replacedID = status.HistoryID
		} else if !status.HistoryID.IsZero() {
			return false
		}
	}
	if !replacedID.IsZero() {
		s.addProblem("The file recovered-%s has history %s, which replaces history %s of the replicas that answer. "+
			"Requests that they acknowledge are lost if it has begun, and processes with that file refuse them. "+
			"Start or reach the replicas of that history, or run 'packlog recover' again.", s.ClusterID, s.recoveredID,
			replacedID)
	}
	return !replacedID.IsZero()
}
