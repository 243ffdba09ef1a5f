package admin

import (
	"cmp"
	"math"
	"slices"

	"github.com/palomar-seats/packlog/internal/consensus/replica"
	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

func (s *ClusterStatus) checkLog(id config.NodeID, status *replica.Status) {
	if status.IsLogFull {
		s.addProblem("The log of %s is full of unarchived ops. Writes are refused unless a majority has space. "+
			"Enlarge its disk, set or repair the archive, or set delete_unarchived_events.", id)
	}
	if status.ReadError != "" {
		s.addProblem("%s cannot read what a peer needs to catch up. Check its disk, and start every other replica: %s",
			id, status.ReadError)
	}
	for _, op := range status.UncomparedLogOps {
		s.addProblem("%s has replaced a log that was too old to compare, and keeps it in the files %s* of its data "+
			"directory. Delete them, unless a majority of the disks may have been rolled back (runbook \"Diverged "+
			"replica\").", id, storage.GetUncomparedPrefix(op))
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

// checkChangesOutliveRemoval fails if only the removed replicas have a part of the retained log, the recorded changes
// before it, or the offset of a named consumer. The catalog requires none of those unless hasStore. It counts no
// replica that is unreachable or unverified.
func checkChangesOutliveRemoval(reports []NodeReport, removal Removal, hasStore bool) error {
	running := ClusterStatus{Replicas: slices.DeleteFunc(reports, func(report NodeReport) bool {
		return report.Status == nil || !report.Status.Replica.IsVerified
	})}
	holders := running.findLogHolders()
	var removed, remaining servedChanges
	for _, report := range running.Replicas {
		changes := &remaining
		if slices.Contains(removal.ReplicaIndexes, report.Node.Index) {
			changes = &removed
		}
		changes.addReplica(report.Status.Replica, slices.Contains(holders, report.Node))
	}
	var lost []catalog.OpRange
	addLostOps := func(firstOp, keptOp uint64) {
		if firstOp < keptOp {
			lost = append(lost, catalog.OpRange{FirstOp: firstOp, LastOp: keptOp - 1})
		}
	}
	if removed.hasLog && !remaining.hasLog {
		addLostOps(removed.oldestLogOp, remaining.oldestLogOp)
	}
	if removed.hasOlderRecording && !remaining.hasOlderRecording && !hasStore {
		addLostOps(removed.oldestFeedOp, remaining.oldestFeedOp)
	}
	for _, consumer := range removed.consumers {
		isSame := func(other changestream.ConsumerStatus) bool { return other.Name == consumer.Name }
		if !slices.ContainsFunc(remaining.consumers, isSame) && !hasStore {
			addLostOps(consumer.NextOp, remaining.oldestFeedOp)
		}
	}
	lost = catalog.SubtractOpRanges(catalog.MergeOpRanges(lost), []catalog.OpRange{removal.AllowedOps})
	if len(lost) == 0 {
		return nil
	}
	return newLossError(lost, "only the removed replicas have the oldest changes of the feed, %s; first start every "+
		"replica, add a learner, which copies the log, and let each consumer read them")
}

// servedChanges describes the feeds of some replicas together.
type servedChanges struct {
	oldestLogOp, oldestFeedOp uint64
	// hasLog says that findLogHolders returns one of them, and hasOlderRecording that one serves ops before its log.
	hasLog, hasOlderRecording bool
	// consumers are those whose offset one of them serves.
	consumers []changestream.ConsumerStatus
}

func (c *servedChanges) addReplica(status *replica.Status, hasLog bool) {
	c.oldestLogOp = min(cmp.Or(c.oldestLogOp, math.MaxUint64), status.OldestReplayableOp)
	c.oldestFeedOp = min(cmp.Or(c.oldestFeedOp, math.MaxUint64), status.Feed.OldestOp)
	c.hasLog = c.hasLog || hasLog
	c.hasOlderRecording = c.hasOlderRecording || status.Feed.OldestOp < status.OldestReplayableOp
	for _, consumer := range status.Feed.Consumers {
		if !consumer.IsLost {
			c.consumers = append(c.consumers, consumer)
		}
	}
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
