package admin

import (
	"math"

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
	if holders := s.findLogHolders(); len(holders) == 1 && holders[0] == id {
		s.addProblem("Only %s has the retained log from op %d on, so keep its data directory. To make a second "+
			"copy, stop another replica, erase its data directory and start it.", id, status.OldestReplayableOp)
	}
}

// findLogHolders returns the replicas that have the whole retained log, or nil if that is unknown or archived.
func (s *ClusterStatus) findLogHolders() (holders []config.NodeID) {
	oldestOp := uint64(math.MaxUint64)
	for _, report := range s.Replicas {
		if report.Status == nil {
			return nil
		}
		// An earlier release reports no OldestReplayableOp. A replica keeps its ops until they are archived.
		status := report.Status.Replica
		if status.OldestReplayableOp == 0 || !status.IsVerified || status.ArchivedOp != 0 {
			return nil
		}
		oldestOp = min(oldestOp, status.OldestReplayableOp)
	}
	for _, report := range s.Replicas {
		if status := report.Status.Replica; status.HasRecycledLog || status.OldestReplayableOp == oldestOp {
			holders = append(holders, report.Node)
		}
	}
	return holders
}
