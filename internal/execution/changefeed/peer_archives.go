package changefeed

import (
	"path/filepath"
	"slices"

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
	// The peer's paths are oldest first, and each one is prepended.
	for _, path := range slices.Backward(excludePaths(s.findPeerPaths(listing), s.record.PeerPaths...)) {
		if !slices.Contains(s.paths, path) {
			if !s.hasOpsOfLog(path, listing) {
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

func (s *earlierArchiveSet) hasOpsOfLog(path string, listing *archiveListing) bool {
	if s.peerDirectories == nil {
		s.peerDirectories = map[string]vfs.FileSystem{}
	}
	directory := vfs.NewArchiveFileSystem(path)
	if s.ctx != nil {
		if s.peerDirectories[path] == nil {
			s.peerDirectories[path] = &timeoutFileSystem{FileSystem: directory, ctx: s.ctx}
		}
		directory = s.peerDirectories[path]
	}
	files, _ := storage.ListArchive(directory) // The next listing repeats a failed call.
	return slices.ContainsFunc(files, func(file storage.ArchiveFile) bool {
		id := listing.recordedLineage.FindHistoryID(file.FirstOp, listing.historyID)
		return id == file.HistoryID || id.IsSuccessorOf(file.HistoryID)
	})
}
