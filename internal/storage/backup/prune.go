package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// ObsoleteFile is a file of an archive that a restore does not need.
type ObsoleteFile struct {
	Directory vfs.FileSystem
	Name      string
}

// PrunePlan is the result of PlanPrune.
type PrunePlan struct {
	Files []ObsoleteFile
	// commitStart precedes the deletion of the ops up to startOp.
	commitStart func(startOp uint64) error
	backupPath  string
	checkpoint  wire.PrepareHeader
	history     *ArchivedHistory
}

// replicaDirectoryPattern matches the subdirectories that replicas write. Any other may be a snapshot or a copy.
var replicaDirectoryPattern = regexp.MustCompile(`^replica-[0-9]+$`)

// PlanPrune verifies a backup and selects the files of its history, in archiveDirectory and its replicas'
// subdirectories, that neither it nor a later backup needs.
func PlanPrune(backupPath, archiveDirectory string) (*PrunePlan, error) {
	report, err := verifyBackupFile(backupPath)
	if err != nil {
		return nil, err
	}
	if report.backup == nil {
		return nil, fmt.Errorf("%s is corrupt: %s", backupPath, report.Problems[0])
	}
	if report.backup.IsContested {
		return nil, fmt.Errorf("%s was taken during a state hash mismatch, so its checkpoint must not replace the "+
			"archived log; prune with another backup", backupPath)
	}
	histories, err := repeatListing(func() ([]*ArchivedHistory, error) {
		return listHistoriesOnce([]string{archiveDirectory}, replicaDirectoryPattern.MatchString)
	})
	if err != nil {
		return nil, err
	}
	history, keptOp := findHistory(histories, report.backup.HistoryID), report.backup.Checkpoint.Op
	if history == nil || history.getLastOp() < keptOp {
		return nil, fmt.Errorf("no file in %s or its replica-N reaches op %d of history %s, the backup's checkpoint",
			archiveDirectory, keptOp, report.backup.HistoryID)
	}
	return &PrunePlan{
		Files: history.findFilesBefore(keptOp), commitStart: func(uint64) error { return nil },
		backupPath: backupPath, checkpoint: report.backup.Checkpoint, history: history,
	}, nil
}

func (h *ArchivedHistory) findFilesBefore(op uint64) (files []ObsoleteFile) {
	for index, file := range h.Files {
		// A replica itself deletes a file that it has replaced by a longer one.
		isReplaced := index+1 < len(h.Files) && h.Files[index+1].LastOp >= op &&
			h.Files[index+1].FirstOp == file.FirstOp && h.Files[index+1].ReplicaIndex == file.ReplicaIndex
		if file.LastOp < op && !isReplaced {
			files = append(files, ObsoleteFile{file.Directory, file.GetName()})
		}
	}
	for _, checkpoint := range h.checkpoints {
		if checkpoint.Op < op {
			files = append(files, ObsoleteFile{checkpoint.directory, checkpoint.GetName()})
		}
	}
	return files
}

// DeleteFiles first gives the kept ops a base, which may reduce Files. It then records the new start, so that a
// lagging replica does not archive the deleted ops.
func (p *PrunePlan) DeleteFiles() error {
	history := p.history
	firstOp, nextOp := history.Files[0].FirstOp, p.checkpoint.Op+1
	if len(p.Files) == 0 && (firstOp > nextOp || len(history.findBases(firstOp, nextOp)) > 0) {
		return nil
	}
	if err := history.createOriginMarkers(); err != nil {
		return err
	}
	startOp, err := p.provideBase()
	if err == nil {
		err = p.commitStart(startOp)
	}
	if err != nil {
		return err
	}
	files := p.Files
	if startOp > history.startOp {
		for _, directory := range history.directories {
			err := storage.StartMarker{HistoryID: history.ID, Op: startOp}.CreateFile(directory)
			if err != nil && !errors.Is(err, vfs.ErrNoSpace) {
				return err
			}
		}
		files = slices.Concat(files, history.startMarkers)
	}
	return removeFiles(files)
}

// provideBase returns the op of the backup's checkpoint, which it archives, or on a full volume that of an earlier
// base. If there is none, it frees the space first: the backup holds the base meanwhile.
func (p *PrunePlan) provideBase() (op uint64, err error) {
	if err := p.archiveCheckpoint(); !errors.Is(err, vfs.ErrNoSpace) {
		return p.checkpoint.Op, err
	}
	op = p.history.findCommonBaseOp(p.checkpoint.Op)
	if files := p.history.findFilesBefore(op); len(files) > 0 {
		p.Files = files
		return op, nil
	}
	if err := p.commitStart(p.checkpoint.Op); err != nil {
		return 0, err
	}
	if err := errors.Join(removeFiles(p.Files), p.archiveCheckpoint()); err != nil {
		return 0, fmt.Errorf("%w; keep the backup, free space and repeat the prune, which makes the changes after "+
			"op %d readable again", err, p.checkpoint.Op)
	}
	return p.checkpoint.Op, nil
}

func removeFiles(files []ObsoleteFile) error {
	for _, file := range files {
		if err := file.Directory.Remove(file.Name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// archiveCheckpoint gives each replica a copy of the backup's checkpoint, so that its files need no other replica's.
func (p *PrunePlan) archiveCheckpoint() error {
	for index, newest := range p.history.findNewestFiles() {
		directory := newest.Directory
		base := archivedBase{directory: directory, ArchivedCheckpoint: storage.ArchivedCheckpoint{
			HistoryID: p.history.ID, Op: p.checkpoint.Op, LogOffset: p.checkpoint.Offset, ReplicaIndex: index,
		}}
		if p.history.verifyBase(base) == nil {
			continue
		}
		err := base.CreateFile(directory, p.readCheckpoint)
		if err == nil {
			if err = errors.Join(copyDirectoryOwner(base), p.history.verifyBase(base)); err != nil {
				_ = directory.Remove(base.GetName())
			}
		}
		if err != nil {
			return fmt.Errorf("copy the backup's checkpoint to %s: %w", directory, err)
		}
	}
	return nil
}

func (p *PrunePlan) readCheckpoint(write func([]byte)) error {
	file, err := os.Open(p.backupPath)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = readBackup(file, visitor{visitStored: write})
	return err
}

// copyDirectoryOwner lets the replica read a file that root has written.
func copyDirectoryOwner(base archivedBase) error {
	var status unix.Stat_t
	if err := unix.Stat(base.directory.String(), &status); err != nil || os.Geteuid() != 0 || status.Uid == 0 {
		return err
	}
	return os.Lchown(filepath.Join(base.directory.String(), base.GetName()), int(status.Uid), int(status.Gid))
}

// findCommonBaseOp returns the highest op from which each replica keeps its newest intact base that leads to op, or 0.
func (h *ArchivedHistory) findCommonBaseOp(op uint64) uint64 {
	bases, commonOp := h.findBases(findRange(h.Files, op).FirstOp, op+1), op
	slices.Reverse(bases)
	for replicaIndex, newest := range h.findNewestFiles() {
		if newest.LastOp < op {
			continue
		}
		index := slices.IndexFunc(bases, func(base archivedBase) bool {
			return base.ReplicaIndex == replicaIndex && h.verifyBase(base) == nil
		})
		if index < 0 {
			return 0
		}
		commonOp = min(commonOp, bases[index].Op)
	}
	return commonOp
}
