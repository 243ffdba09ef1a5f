package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// findArchive returns the archive of the history to restore, which has no files if the backup suffices. It fails if
// the restore could omit an op before the stop point.
func (o *RestoreOptions) findArchive(header Header) (*ArchivedHistory, error) {
	historyID := cmp.Or(o.HistoryID, header.HistoryID)
	if o.SkipsArchive {
		return &ArchivedHistory{ID: header.HistoryID}, nil
	}
	for _, directory := range o.ArchiveDirectories {
		histories, err := ListHistories([]string{directory})
		if err != nil {
			return nil, err
		}
		// The origin of historyID may need the ops of the backup's history.
		if findHistory(histories, historyID) != nil || findHistory(histories, header.HistoryID) != nil {
			continue
		}
		other := otherArchive{histories, fmt.Errorf("%s has no archive file of history %s%s", directory, historyID,
			describeAlternatives(histories))}
		if !o.Application.KeepsDataInLog || len(histories) == 0 {
			return nil, other.err
		}
		o.otherArchives = append(o.otherArchives, other)
	}
	directories, configured := o.ArchiveDirectories, o.Cluster.ArchiveDirectory
	if _, err := os.Lstat(configured); !errors.Is(err, fs.ErrNotExist) {
		directories = append(slices.Clip(directories), configured)
	}
	histories, err := ListHistories(directories)
	if err != nil {
		return nil, err
	}
	history := cmp.Or(findHistory(histories, historyID), &ArchivedHistory{ID: historyID})
	if !o.HistoryID.IsZero() && len(history.Files) > 0 {
		histories = nil // The operator has chosen among them.
	}
	const hint = "name its archive with --archive, or pass --no-archive to omit every op after the backup"
	switch hasFiles := len(history.Files) > 0; {
	case historyID != header.HistoryID && !hasFiles:
		return nil, fmt.Errorf("no archive has a file of history %s%s", historyID, describeAlternatives(histories))
	case historyID != header.HistoryID:
		backupHash := header.Limits.ComputeHash() + header.Application.ComputeHash()
		return history, cmp.Or(history.CheckConfiguration(backupHash, o.Cluster.ComputeConfigurationHash()),
			history.checkIsComplete(histories, 0, o.StopPoint))
	case o.LastOp != 0 && o.LastOp <= header.LastOp &&
		(!o.Application.KeepsDataInLog || history.getLastOp() >= o.LastOp):
		// The backup has the state at that op, but only the archive has the earlier log.
	case hasFiles && history.getLastOp() >= header.LastOp:
		return history, cmp.Or(history.checkIsComplete(histories, header.LastOp, o.StopPoint),
			o.checkArchiveIsMounted(historyID))
	case hasFiles:
		return nil, fmt.Errorf("%w; %s", newOutdatedArchiveError(header), hint)
	case configured != "":
		return nil, fmt.Errorf("archive_directory %s has no archive file of history %s; %s%s",
			configured, historyID, hint, describeAlternatives(histories))
	case header.HasArchive:
		return nil, fmt.Errorf("cluster %s archived its log; %s", header.ClusterID, hint)
	case header.FormatVersion == minFormatVersion:
		return nil, fmt.Errorf("this backup does not say whether cluster %s archived its log; %s",
			header.ClusterID, hint)
	}
	return history, nil
}

// otherArchive is one of ArchiveDirectories that has only other histories than the one to restore.
type otherArchive struct {
	histories []*ArchivedHistory
	// err applies unless the restored log continues one of them.
	err error
}

// checkOtherArchives fails if one of them has no events of lineage. histories are those of all directories.
func (o *RestoreOptions) checkOtherArchives(lineage changestream.Lineage, histories []*ArchivedHistory) error {
	var needed []*ArchivedHistory
	for _, earlier := range extendLineage(lineage, histories) {
		needed = append(needed, findHistoryWithPredecessors(histories, earlier.ID)...)
	}
	isNeeded := func(history *ArchivedHistory) bool { return findHistory(needed, history.ID) != nil }
	for _, other := range o.otherArchives {
		if !slices.ContainsFunc(other.histories, isNeeded) {
			return other.err
		}
	}
	return nil
}

// checkArchiveIsMounted fails if archive_directory may hide later ops. A cluster that leaves a failed archive for it
// cannot record that in the end markers of the failed one.
func (o *RestoreOptions) checkArchiveIsMounted(historyID wire.HistoryID) error {
	if o.Cluster.ArchiveDirectory == "" || o.LastOp != 0 || !o.HistoryID.IsZero() {
		return nil
	}
	path := o.Cluster.ArchiveDirectory
	entries, err := os.ReadDir(path)
	for errors.Is(err, fs.ErrNotExist) && path != filepath.Dir(path) {
		path = filepath.Dir(path)
		entries, err = os.ReadDir(path)
	}
	if err == nil && len(entries) == 0 && !o.isVolumeRoot(path) {
		return fmt.Errorf("archive_directory may be on a volume that is not mounted, since %s is empty; mount it or, "+
			"if the old cluster never archived there, pass --history %s", path, historyID)
	}
	return nil
}

// isVolumeRoot reports whether path is a mount point that is not known to be the bind mount of a subdirectory.
func (o *RestoreOptions) isVolumeRoot(path string) bool {
	findMountRoot := vfs.FindMountRoot
	if o.findMountRoot != nil {
		findMountRoot = o.findMountRoot
	}
	root := findMountRoot(path)
	return root == "/" || root == vfs.UnknownMountRoot
}

func newOutdatedArchiveError(header Header) error {
	return fmt.Errorf("the archive ends before the backup's op %d, so it is an old copy or had failed", header.LastOp)
}

func describeAlternatives(histories []*ArchivedHistory) (text string) {
	for _, history := range histories {
		text += "\nthe archive has " + history.describeForRestore()
	}
	return text
}

// checkIsComplete fails if acknowledged ops before stopPoint may lie beyond the files of h, in h or in another of
// histories. An op as stopPoint is the operator's choice, and needs no check.
func (h *ArchivedHistory) checkIsComplete(histories []*ArchivedHistory, backupOp uint64, stopPoint StopPoint) error {
	if stopPoint.LastOp != 0 {
		return nil
	}
	if err := h.checkHasOneBranch(); err != nil {
		return err
	}
	err := h.checkIsLatest(histories, backupOp, stopPoint)
	if stopPoint.LastTime.IsZero() {
		err = errors.Join(h.checkEnd(true), err)
	}
	if err != nil {
		return fmt.Errorf("%w\nto accept the loss of any later op, restore with --to-op %d, the last available op "+
			"of history %s", err, h.getLastOp(), h.ID)
	}
	return nil
}
