package simulator

import (
	"slices"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// checkArchive requires that the shared archive holds only committed prepares. Unless a disk has
// lost data, it must also hold every executed op. It then restores the backups.
func (s *simulation) checkArchive() {
	archive, hasArchive := s.parameters.archive.(*vfs.MemoryFileSystem)
	if !hasArchive {
		return
	}
	s.takeBackup(s.getMembers()[0])
	for _, client := range s.clients {
		client.pause() // With a short idle timeout, their keepalives leave no instant at which 12 members are current.
	}
	s.waitUntilArchived(archive)
	if len(s.earlierOracles) > 0 {
		s.checkArchivedHistories(archive)
	} else {
		s.checkArchiveContent(archive)
	}
}

func (s *simulation) hasAnyDiskLostData() bool {
	return slices.ContainsFunc(s.replicas, func(node *replicaNode) bool { return node.disk.damageCount > 0 })
}

func (s *simulation) checkArchiveContent(archive vfs.FileSystem) {
	files, err := storage.ListArchive(objectstore.NewDirectory(archive))
	requireNoError(err, "list the archive")
	hasLostData := s.hasAnyDiskLostData()
	log := s.oracle.log
	isArchived := make([]bool, len(log)+1)
	var archiveFiles []storage.LocatedFile
	for _, file := range files {
		archiveFiles = append(archiveFiles, storage.LocatedFile{
			ArchiveFile: file, Store: objectstore.NewDirectory(archive), LastKeptOp: file.LastOp,
		})
		prepares, err := file.Read(objectstore.NewDirectory(archive))
		requireNoError(err, "read the archive")
		for _, prepare := range prepares {
			if prepare.Op > uint64(len(log)) || prepare.Checksum != log[prepare.Op-1].prepare.Checksum {
				failf("%s holds op %d of view %d, which is not committed", file.GetName(), prepare.Op, prepare.View)
			}
			isArchived[prepare.Op] = true
			s.counters[CounterArchivedPrepare]++
		}
	}
	if index := slices.Index(isArchived[1:], false); index >= 0 && !hasLostData {
		failf("op %d is not in the archive", index+1)
	}
	s.checkRestores(archiveFiles, hasLostData)
}
