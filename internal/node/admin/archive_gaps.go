package admin

import "github.com/palomar-seats/packlog/internal/storage"

// checkArchiveGaps names the latest ops that the archives of all replicas lack. A gap in one archive is normal, so it
// needs the ranges of every replica that has one.
func (s *ClusterStatus) checkArchiveGaps() {
	var ranges []storage.OpRange
	for _, report := range s.Replicas {
		if report.Status == nil {
			return
		}
		status := report.Status.Replica
		hasArchive := status.ArchivedOp > 0 || status.ArchiveLagSeconds > 0
		if hasArchive && status.ArchiveRanges == nil {
			return // It has yet to list its archive.
		}
		ranges = append(ranges, status.ArchiveRanges...)
	}
	ranges = storage.MergeOpRanges(ranges)
	if last := len(ranges) - 1; last > 0 {
		s.addProblem("No replica's archive holds ops %d to %d. Put their files back into archive_directory, or take "+
			"a new backup and run 'packlog prune-archive' with it.", ranges[last-1].LastOp+1, ranges[last].FirstOp-1)
	}
}
