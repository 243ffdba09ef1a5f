package admin

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/node/config"
)

func (s *ClusterStatus) checkLog(id config.NodeID, status *replica.Status) {
	if status.IsLogFull {
		s.addProblem("The log of %s is full of unarchived events. Appends are refused unless a majority has space. "+
			"Enlarge its disk, set or repair archive_directory, or set delete_unarchived_events.", id)
	}
	if status.ReadError != "" {
		s.addProblem("%s cannot read what a peer needs to catch up. Check its disk, and start every other replica: %s",
			id, status.ReadError)
	}
	holders := s.findLogHolders()
	if status.KeepsUnarchivedOps && len(holders) > 0 && !slices.ContainsFunc(s.Replicas, func(report NodeReport) bool {
		return slices.Contains(holders, report.Node) && len(report.Status.Replica.Feed.MissingRanges) == 0
	}) {
		// The longest log is incomplete too, and a shorter one may have earlier ops before a lost file.
		if !slices.Contains(holders, id) {
			s.addProblem("%s cannot replay the events before op %d, and no replica has the whole log. Keep every "+
				"data directory, because each may have the only copy of some events.", id, status.OldestReplayableOp)
		}
		return
	}
	if status.KeepsUnarchivedOps && len(holders) > 1 && !slices.Contains(holders, id) {
		s.addProblem("%s lacks unarchived events before op %d, so keep the data directories of the other replicas. "+
			"To fetch those events, stop it, erase its data directory and start it.", id, status.OldestReplayableOp)
	}
	if len(holders) == 1 && holders[0] == id {
		s.addProblem("Only %s has the retained log from op %d on, so keep its data directory. To make a second "+
			"copy, stop another replica, erase its data directory and start it.", id, status.OldestReplayableOp)
	}
}

// CheckLogOutlivesRemoval fails if only the replicas at indexes have a part of the retained log. It counts no replica
// that is unreachable or unverified.
func (c *Client) CheckLogOutlivesRemoval(ctx context.Context, indexes []int) error {
	var ids []config.NodeID
	for _, index := range c.GetReplicaIndexes() {
		ids = append(ids, config.NewReplicaID(index))
	}
	return checkLogOutlivesRemoval(c.fetchReports(ctx, ids), indexes)
}

func checkLogOutlivesRemoval(reports []NodeReport, indexes []int) error {
	running := ClusterStatus{Replicas: slices.DeleteFunc(reports, func(report NodeReport) bool {
		return report.Status == nil || !report.Status.Replica.IsVerified
	})}
	holders := running.findLogHolders()
	isKept := func(id config.NodeID) bool { return !slices.Contains(indexes, id.Index) }
	if len(holders) == 0 || slices.ContainsFunc(holders, isKept) {
		return nil
	}
	return fmt.Errorf("only %v have the oldest changes of the feed; first start every replica or add a learner, "+
		"which copies them, or stop those replicas to give the changes up", holders)
}

// findLogHolders returns the replicas that have the unarchived part of the retained log, or nil if that is unknown.
func (s *ClusterStatus) findLogHolders() (holders []config.NodeID) {
	oldestOp, firstRequiredOp := uint64(math.MaxUint64), uint64(0)
	for _, report := range s.Replicas {
		if report.Status == nil {
			return nil
		}
		status := report.Status.Replica
		if status.OldestReplayableOp == 0 || !status.IsVerified ||
			status.ArchivedOp != 0 && !status.KeepsUnarchivedOps {
			return nil
		}
		oldestOp = min(oldestOp, status.OldestReplayableOp)
		firstRequiredOp = max(firstRequiredOp, status.ArchivedOp+1)
		if status.KeepsUnarchivedOps && status.HasRecycledLog { // A replaced disk may copy any such log.
			firstRequiredOp = max(firstRequiredOp, status.OldestReplayableOp)
		}
	}
	for _, report := range s.Replicas {
		status := report.Status.Replica
		if status.HasRecycledLog || status.OldestReplayableOp <= max(oldestOp, firstRequiredOp) {
			holders = append(holders, report.Node)
		}
	}
	return holders
}
