package changefeed

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	// archivePathsFileName has one line per directory to which this data directory has archived, the current one last.
	archivePathsFileName   = "archive-directories"
	archiveRecordFileName  = "archive-ranges.json"
	maxEarlierArchiveCount = 16
)

// archiveRecord is the content of archiveRecordFileName.
type archiveRecord struct {
	// Ranges are the ops of the last listing of HistoryID that lacked none. MissingPaths were missing from it.
	HistoryID    wire.HistoryID    `json:"history_id"`
	Ranges       []storage.OpRange `json:"ranges"`
	MissingPaths []string          `json:"missing_paths"`
	// Lineage is that of the listing. A missing directory may be the only proof of its oldest histories.
	Lineage changestream.Lineage `json:"lineage"`
	// PeerPaths are the results of findPeerPaths that were in the list, so that the removal of their lines is final.
	PeerPaths []string `json:"peer_paths"`
	// ExportedPaths is the last known content of storage.EarlierPathsFileName.
	ExportedPaths []string `json:"exported_paths"`
}

// earlierArchiveSet holds the directories that Options.Archive has replaced. archive.listSlot guards it.
type earlierArchiveSet struct {
	options *Options
	// ctx is nil until archive.addTimeouts.
	ctx context.Context
	// paths has the newest last, and directories the newest first.
	paths       []string
	directories []vfs.FileSystem
	record      archiveRecord
	// publishedPaths is paths and the current one, for any goroutine.
	publishedPaths atomic.Pointer[[]string]
	// peerDirectories holds the directories of findPeerPaths by path, so that a stalled one delays only one listing.
	peerDirectories map[string]vfs.FileSystem
	// storedPaths and storedRecord are the contents of the two files in the data directory.
	storedPaths  []string
	storedRecord []byte
}

// excludePaths returns a copy of paths without those in excluded.
func excludePaths(paths []string, excluded ...string) []string {
	return slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return slices.Contains(excluded, path) })
}

// loadEarlierArchives also records the path of Archive.
func loadEarlierArchives(options *Options) (_ *earlierArchiveSet, err error) {
	s := &earlierArchiveSet{options: options}
	if options.Archive == nil {
		return s, checkRemovedArchive(options)
	}
	var isCorrupt bool
	if s.storedPaths, isCorrupt, err = storage.ReadPathsFile(options.FileSystem, archivePathsFileName); err != nil {
		return nil, err
	}
	// The first op may be only in a peer's directory of the earlier archive, which this replica no longer reads.
	if count := len(s.storedPaths); count > 0 && !isCorrupt && s.storedPaths[count-1] != options.Archive.String() {
		if err := removeFirstOpMarker(options.FileSystem); err != nil {
			return nil, err
		}
	}
	s.setPaths(s.storedPaths)
	data, _ := vfs.ReadFile(options.FileSystem, archiveRecordFileName, nil) // Without it, every op is expected.
	if s.storedRecord = bytes.TrimRight(data, "\x00"); json.Unmarshal(s.storedRecord, &s.record) != nil {
		s.record = archiveRecord{}
	}
	if isCorrupt { // The file stays until importPaths has recovered its paths.
		s.record.ExportedPaths, s.storedPaths = nil, nil
	} else if err := s.storePaths(); err != nil { // A replica with a full disk must still start.
		options.Logger.Warn("recording the archive directory failed", "error", err)
	}
	return s, nil
}

// checkRemovedArchive fails if a log that must keep every op may have some only in an archive that is no longer set.
func checkRemovedArchive(options *Options) error {
	log := options.Source.Storage.Log
	if !log.KeepsUnarchivedOps() || log.GetOldestOp() == 1 {
		return nil
	}
	paths, _, err := storage.ReadPathsFile(options.FileSystem, archivePathsFileName)
	if err != nil || len(paths) == 0 {
		return err
	}
	return fmt.Errorf("archive_directory is not set, but the events before op %d are archived in %s; set it again or, "+
		"to give up those events, delete %s in %s", log.GetOldestOp(), paths[len(paths)-1], archivePathsFileName,
		options.FileSystem)
}

func (s *earlierArchiveSet) setPaths(paths []string) {
	paths = excludePaths(paths, s.options.Archive.String())
	s.paths, s.directories = paths[max(len(paths)-maxEarlierArchiveCount, 0):], nil
	s.publishedPaths.Store(new(append(slices.Clone(s.paths), s.options.Archive.String())))
	for _, path := range slices.Backward(s.paths) {
		var earlier vfs.FileSystem = &earlierArchive{vfs.NewArchiveFileSystem(path)}
		if s.ctx != nil {
			earlier = &timeoutFileSystem{FileSystem: earlier, ctx: s.ctx}
		}
		s.directories = append(s.directories, earlier)
	}
}

// importPaths adds the directories that an earlier disk of this replica has exported.
func (s *earlierArchiveSet) importPaths() error {
	exported, _, err := storage.ReadPathsFile(s.options.Archive, storage.EarlierPathsFileName)
	if err != nil {
		return err
	}
	if added := excludePaths(exported, slices.Concat(s.record.ExportedPaths, s.paths)...); len(added) > 0 {
		s.setPaths(append(added, s.paths...))
	}
	s.record.ExportedPaths = exported
	return nil
}

// checkMissingDirectories fails if listing lacks ops that the directories in missingErrors, by path, may have held.
// Otherwise it records listing, after which the deletion of further files is no error.
func (s *earlierArchiveSet) checkMissingDirectories(listing *archiveListing, missingErrors map[string]error) error {
	expected, tolerated, lineage := s.record.Ranges, s.record.MissingPaths, s.record.Lineage
	isSameLog := listing.historyID == s.record.HistoryID || listing.historyID.IsSuccessorOf(s.record.HistoryID)
	if !isSameLog || len(expected) == 0 || len(lineage) < len(listing.recordedLineage) {
		expected, tolerated = []storage.OpRange{{FirstOp: 1, LastOp: newOpenRange(1).lastOp}}, nil
		lineage = listing.lineage
	}
	prunedOp := listing.findPrunedOp(lineage)
	lacksOps := slices.ContainsFunc(expected, func(r storage.OpRange) bool {
		firstOp := max(r.FirstOp, prunedOp+1)
		return firstOp <= r.LastOp && !slices.ContainsFunc(listing.ranges, func(listed opRange) bool {
			return listed.firstOp <= firstOp && r.LastOp <= listed.lastOp
		})
	})
	var missingPaths []string
	for _, path := range s.paths {
		if err := missingErrors[path]; err != nil {
			if lacksOps && !slices.Contains(tolerated, path) {
				return errors.New(err.Error()) // isReadFailure must not match fs.ErrNotExist.
			}
			missingPaths = append(missingPaths, path)
		}
	}
	// The range of a log without a checkpoint starts at op 1, also if a state transfer is about to skip ops.
	if listing.readErr == nil && listing.latest != nil {
		s.record.HistoryID, s.record.MissingPaths, s.record.Ranges = listing.historyID, missingPaths, nil
		s.record.Lineage = listing.lineage
		for _, listed := range listing.ranges {
			s.record.Ranges = append(s.record.Ranges, storage.OpRange{FirstOp: listed.firstOp, LastOp: listed.lastOp})
		}
	}
	return nil
}

// findPrunedOp returns the op up to which a prune has ended the changes, or 0. The storage.StartMarker of a restore
// in lineage does not count, since the earlier history has the ops before it.
func (l *archiveListing) findPrunedOp(lineage changestream.Lineage) uint64 {
	startOp := max(l.startOp, l.startOps[l.historyID])
	for _, history := range lineage {
		if startOp > history.GetRestoreOp() {
			break
		}
		startOp = min(l.startOps[history.ID], history.LastOp)
	}
	return startOp
}

func (s *earlierArchiveSet) storePaths() error {
	paths := append(slices.Clone(s.paths), s.options.Archive.String())
	if slices.Equal(paths, s.storedPaths) {
		return nil
	}
	err := storage.WritePathsFile(s.options.FileSystem, archivePathsFileName, paths)
	if err == nil {
		s.storedPaths = paths
	}
	return err
}

// storeFiles writes the files whose content has changed.
func (s *earlierArchiveSet) storeFiles() (exportErr error) {
	if err := s.storePaths(); err != nil {
		return err
	}
	if paths := excludePaths(s.paths, s.record.MissingPaths...); !slices.Equal(paths, s.record.ExportedPaths) {
		exportErr = storage.WritePathsFile(s.options.Archive, storage.EarlierPathsFileName, paths)
		if exportErr == nil {
			s.record.ExportedPaths = paths
		}
	}
	data, err := json.Marshal(s.record)
	if err == nil && !bytes.Equal(data, s.storedRecord) {
		if err = storage.ReplaceFile(s.options.FileSystem, archiveRecordFileName, data); err == nil {
			s.storedRecord = data
		}
	}
	return errors.Join(exportErr, err)
}

// earlierArchive is a directory that another has replaced as this replica's archive.
type earlierArchive struct{ vfs.FileSystem }

// List fails with the remedy if the directory is missing or empty.
func (a *earlierArchive) List() ([]string, error) {
	names, err := a.FileSystem.List()
	if err == nil && len(names) == 0 { // It may be a mount point without its volume.
		err = fmt.Errorf("%s is empty: %w", a.FileSystem, fs.ErrNotExist)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; if this earlier archive is obsolete, remove it from the file %s in the data "+
			"directory and restart the replica", err, archivePathsFileName)
	}
	return names, nil
}

// findStartOps returns the highest storage.StartMarker of each history in directories.
func findStartOps(directories ...vfs.FileSystem) map[wire.HistoryID]uint64 {
	startOps := map[wire.HistoryID]uint64{}
	for _, directory := range directories {
		ops, _ := storage.FindStartOps(directory) // The listing of its files reports the error.
		for historyID, op := range ops {
			startOps[historyID] = max(startOps[historyID], op)
		}
	}
	return startOps
}

// inheritStartOps raises each entry of l.startOps to those of the history's predecessors among historyIDs.
func (l *archiveListing) inheritStartOps(historyIDs []wire.HistoryID) {
	for _, id := range append(slices.Clip(historyIDs), l.historyID) {
		for _, predecessorID := range storage.FindPredecessors(id, historyIDs) {
			l.startOps[id] = max(l.startOps[id], l.startOps[predecessorID])
		}
	}
}
