package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/storeurl"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// Report is the result of VerifyPath.
type Report struct {
	Path string
	// Contents says what the path holds, and Problems what is wrong with it, one line each.
	Contents, Problems []string

	// backup is set for an intact backup file.
	backup    *Summary
	isArchive bool
}

// VerifyPath checks a backup file, the data directory of a stopped replica, or
// an archive directory. It changes nothing. Corruption is not an error.
func VerifyPath(path string) (*Report, error) {
	report, err := verifyByKind(path)
	if err != nil {
		return nil, err
	}
	report.Path = path
	return report, nil
}

func verifyByKind(path string) (*Report, error) {
	if storeurl.IsRemote(path) {
		report, err := verifyBackupFile(path)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, storeurl.ErrNoObjectName) {
			return verifyArchive(path)
		}
		return report, err
	}
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !info.IsDir() {
		return verifyBackupFile(path)
	}
	fileSystem, err := vfs.NewOSFileSystem(path)
	if err != nil {
		return nil, err
	}
	isDataDirectory, err := storage.IsDataDirectory(fileSystem)
	switch {
	case err != nil:
		return nil, err
	case isDataDirectory:
		return verifyDataDirectory(fileSystem)
	}
	return verifyArchive(path)
}

// DescribePrepare names an op and its logged time.
func DescribePrepare(header wire.PrepareHeader) string {
	if header.Op == 0 {
		return "op 0"
	}
	return fmt.Sprintf("op %d (%s)", header.Op, GetLoggedTime(header).Format(time.RFC3339Nano))
}

// Describe returns one line about the backup.
func (s *Summary) Describe() string {
	return fmt.Sprintf("backup of cluster %s, history %s, up to %s, with a checkpoint at op %d; %d bytes",
		s.ClusterID, s.HistoryID, DescribePrepare(s.Head), s.Checkpoint.Op, s.Size)
}

func verifyBackupFile(path string) (*Report, error) {
	file, err := objectstore.OpenFile(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	summary, err := Verify(file)
	switch {
	case errors.Is(err, storage.ErrCorrupt):
		return &Report{Problems: []string{err.Error()}}, nil
	case err != nil:
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &Report{Contents: []string{summary.Describe()}, backup: summary}, nil
}

func verifyDataDirectory(fileSystem vfs.FileSystem) (*Report, error) {
	verification, err := storage.Verify(fileSystem)
	switch {
	case errors.Is(err, vfs.ErrLocked):
		return nil, fmt.Errorf("%w; stop the replica first", err)
	case errors.Is(err, storage.ErrCorrupt):
		return &Report{Problems: []string{err.Error()}}, nil
	case err != nil:
		return nil, err
	}
	identity := verification.Identity
	contents := fmt.Sprintf("data directory of replica %d of cluster %s; view %d; log up to op %d",
		identity.ReplicaIndex, identity.ClusterID, verification.Metadata.View, verification.Head.Op)
	if checkpoint := verification.Checkpoint; checkpoint != nil {
		contents += fmt.Sprintf("; checkpoint at %s with state hash %s", DescribePrepare(checkpoint.Head),
			checkpoint.StateHash)
	}
	if !verification.Metadata.WasVerified {
		verification.Problems = append(verification.Problems,
			"no restore, bootstrap or recovery has completed in it, so it counts as an empty disk")
	}
	return &Report{Contents: []string{contents}, Problems: verification.Problems}, nil
}
