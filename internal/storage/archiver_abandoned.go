package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
)

// excludeAbandonedFiles renames this replica's files from the first op on that contradicts branch. So its consecutive
// files always hold one branch. The oldest file is renamed last, so that a restart finds the contradiction again.
func (l *Log) excludeAbandonedFiles(branch *Branch) error {
	archive, a := l.options.Archive, &l.archiver
	listed, err := ListArchive(archive)
	if err != nil {
		return err
	}
	var files []LocatedFile
	for _, file := range listed {
		if file.HistoryID == a.historyID && file.ReplicaIndex == l.identity.ReplicaIndex {
			files = append(files, LocatedFile{file, archive, file.LastOp})
		}
	}
	conflictOp := branch.CompareFiles(files).ConflictOp
	if conflictOp == 0 {
		return nil
	}
	if err := l.excludeAbandonedCheckpoints(branch, conflictOp); err != nil {
		return err
	}
	if err := l.writeEndMarker(ArchiveEnd{LastOp: conflictOp - 1}); err != nil && !errors.Is(err, fs.ErrPermission) {
		return err
	}
	for _, file := range slices.Backward(files) {
		if file.LastOp < conflictOp {
			continue
		}
		if err := l.copyOpsBefore(file.ArchiveFile, conflictOp); err != nil {
			return err
		}
		if err := l.renameAbandonedFile(file.GetName()); err != nil {
			return err
		}
	}
	return nil
}

// copyOpsBefore creates a file of the intact prepares of file before op, if there are any.
func (l *Log) copyOpsBefore(file ArchiveFile, op uint64) error {
	if file.FirstOp >= op {
		return nil
	}
	prepares, err := file.Read(l.options.Archive)
	if len(prepares) > 0 {
		_, err = l.archivePrepares(prepares[:min(uint64(len(prepares)), op-file.FirstOp)])
	}
	if errors.Is(err, ErrCorrupt) {
		return nil
	}
	return err
}

// excludeAbandonedCheckpoints renames this replica's checkpoints from conflictOp on, unless branch has their heads.
func (l *Log) excludeAbandonedCheckpoints(branch *Branch, conflictOp uint64) error {
	checkpoints, err := ListArchivedCheckpoints(l.options.Archive)
	for _, file := range checkpoints {
		if file.HistoryID != l.archiver.historyID || file.ReplicaIndex != l.identity.ReplicaIndex ||
			file.Op < conflictOp {
			continue
		}
		checksum, _ := branch.findChecksum(file.Op)
		if manifest, err := file.ReadManifest(l.options.Archive); err == nil && manifest.Head.Checksum == checksum {
			continue
		}
		if err := l.renameAbandonedFile(file.GetName()); err != nil {
			return err
		}
	}
	return err
}

// renameAbandonedFile removes the extension, because a restore refuses an unknown name that contains ".archive".
func (l *Log) renameAbandonedFile(name string) error {
	newName := fmt.Sprintf("%s-%016x.abandoned", strings.ReplaceAll(name, ".", "-"), l.archiver.nonce)
	if err := l.options.Archive.Rename(name, newName); err != nil {
		return fmt.Errorf("%s holds ops that the cluster has abandoned; move it away: %w", name, err)
	}
	return l.options.Archive.SyncDirectory()
}
