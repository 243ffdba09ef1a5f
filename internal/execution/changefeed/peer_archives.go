package changefeed

import (
	"path/filepath"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// A replica that gets a new disk and a new archive at once can learn its earlier directories only from its peers.

// findPeerPaths returns the path of this replica's subdirectory beside each of listing.peerPaths.
func (s *earlierArchiveSet) findPeerPaths(listing *archiveListing) (paths []string) {
	currentPath := s.options.Archive.String()
	for _, peerPath := range listing.peerPaths {
		path := filepath.Join(filepath.Dir(peerPath), filepath.Base(currentPath))
		if path != currentPath && !slices.Contains(paths, path) {
			paths = append(paths, path)
		}
	}
	return paths
}

// importPeerPaths adds those results of findPeerPaths that have ops of this log. A missing one is no error, since
// archive_directory may differ between the machines.
func (s *earlierArchiveSet) importPeerPaths(listing *archiveListing) {
	paths := excludePaths(s.findPeerPaths(listing), s.record.PeerPaths...)
	if len(paths) == 0 {
		return
	}
	historyIDs := s.listHistoryIDs(paths)
	// The peer's paths are oldest first, and each one is prepended.
	for _, path := range slices.Backward(paths) {
		if !slices.Contains(s.paths, path) {
			if !s.hasOpsOfLog(path, listing, historyIDs) {
				continue
			}
			s.setPaths(append([]string{path}, s.paths...))
		}
		known := append(s.record.PeerPaths, path)
		s.record.PeerPaths = known[max(len(known)-maxPeerPathCount, 0):]
	}
}

// maxPeerPathCount bounds archiveRecord.PeerPaths.
const maxPeerPathCount = 4 * maxEarlierArchiveCount

func (s *earlierArchiveSet) getPeerDirectory(path string) vfs.FileSystem {
	directory := vfs.NewArchiveFileSystem(path)
	if s.ctx == nil {
		return directory
	}
	if s.peerDirectories == nil {
		s.peerDirectories = map[string]vfs.FileSystem{}
	}
	if s.peerDirectories[path] == nil {
		s.peerDirectories[path] = &timeoutFileSystem{FileSystem: directory, ctx: s.ctx}
	}
	return s.peerDirectories[path]
}

// listHistoryIDs returns the histories in this replica's directories and in those at paths. They link a history to the
// predecessors of its predecessor.
func (s *earlierArchiveSet) listHistoryIDs(paths []string) (ids []wire.HistoryID) {
	directories := append([]vfs.FileSystem{s.options.Archive}, s.directories...)
	for _, path := range paths {
		directories = append(directories, s.getPeerDirectory(path))
	}
	for _, directory := range directories {
		files, _ := storage.ListArchive(directory) // The next listing repeats a failed call.
		for _, file := range files {
			if !slices.Contains(ids, file.HistoryID) {
				ids = append(ids, file.HistoryID)
			}
		}
	}
	return ids
}

func (s *earlierArchiveSet) hasOpsOfLog(path string, listing *archiveListing, historyIDs []wire.HistoryID) bool {
	files, _ := storage.ListArchive(s.getPeerDirectory(path)) // The next listing repeats a failed call.
	return slices.ContainsFunc(files, func(file storage.ArchiveFile) bool {
		id := listing.recordedLineage.FindHistoryID(file.FirstOp, listing.historyID)
		return id == file.HistoryID || slices.Contains(storage.FindPredecessors(id, historyIDs), file.HistoryID)
	})
}
