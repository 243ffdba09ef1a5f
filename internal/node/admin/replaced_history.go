package admin

import (
	"slices"
	"strings"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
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
