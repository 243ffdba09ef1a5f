package backup

import (
	"fmt"
	"math"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// ObsoleteFile is a file of an archive that a restore does not need.
type ObsoleteFile struct {
	Directory vfs.FileSystem
	Name      string
}

// FindObsoleteFiles verifies a backup and returns the files of its history, below archiveDirectory, that neither
// it nor a later backup needs.
func FindObsoleteFiles(backupPath, archiveDirectory string) (obsolete []ObsoleteFile, err error) {
	report, err := verifyBackupFile(backupPath)
	if err != nil {
		return nil, err
	}
	if report.backup == nil {
		return nil, fmt.Errorf("%s is corrupt: %s", backupPath, report.Problems[0])
	}
	files, err := ListArchives([]string{archiveDirectory})
	if err != nil {
		return nil, err
	}
	summary, directories := report.backup, map[vfs.FileSystem]bool{}
	firstKeptOp := uint64(math.MaxUint64)
	for _, file := range files {
		if file.HistoryID != summary.HistoryID {
			continue
		}
		directories[file.Directory] = true
		if file.LastOp < summary.Checkpoint.Op {
			obsolete = append(obsolete, ObsoleteFile{file.Directory, file.GetName()})
		} else {
			firstKeptOp = min(firstKeptOp, file.FirstOp)
		}
	}
	if firstKeptOp == math.MaxUint64 {
		return nil, fmt.Errorf("no file in %s reaches op %d of history %s, the checkpoint of the backup",
			archiveDirectory, summary.Checkpoint.Op, summary.HistoryID)
	}
	for directory := range directories {
		checkpoints, err := storage.ListArchivedCheckpoints(directory)
		if err != nil {
			return nil, err
		}
		for _, checkpoint := range checkpoints {
			if checkpoint.HistoryID == summary.HistoryID && checkpoint.Op+1 < firstKeptOp {
				obsolete = append(obsolete, ObsoleteFile{directory, checkpoint.GetName()})
			}
		}
	}
	return obsolete, nil
}
