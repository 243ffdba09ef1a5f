package simulator

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/storage"
)

// checkArchive requires that the shared archive holds only committed prepares. Unless a disk has
// lost data, it must also hold every op that no replica retains.
func (s *simulation) checkArchive() {
	archive := s.parameters.storage.Archive
	if archive == nil {
		return
	}
	files, err := storage.ListArchive(archive)
	requireNoError(err, "list the archive")
	oldestOp, hasLostData := uint64(len(s.oracle.log)), false
	for _, node := range s.replicas {
		oldestOp, hasLostData = min(oldestOp, node.storage.Log.GetOldestOp()), hasLostData || node.disk.damageCount > 0
	}
	s.waitUntil("every archived op is executed", func() bool {
		return !slices.ContainsFunc(files, func(file storage.ArchiveFile) bool { return file.LastOp > uint64(len(s.oracle.log)) })
	})
	log := s.oracle.log
	isArchived := make([]bool, len(log)+1)
	for _, file := range files {
		prepares, err := file.Read(archive)
		requireNoError(err, "read the archive")
		for _, prepare := range prepares {
			if prepare.Checksum != log[prepare.Op-1].prepare.Checksum {
				failf("%s holds op %d of view %d, which is not committed", file.GetName(), prepare.Op, prepare.View)
			}
			isArchived[prepare.Op] = true
			s.counters[CounterArchivedPrepare]++
		}
	}
	if index := slices.Index(isArchived[1:oldestOp], false); index >= 0 && !hasLostData {
		failf("op %d is neither in the archive nor in any log", index+1)
	}
}
