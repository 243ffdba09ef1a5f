package backup

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/wire"
)

// Report is the result of VerifyPath.
type Report struct {
	// Contents says what the path holds, and Problems what is wrong with it, one line each.
	Contents, Problems []string
}

// VerifyPath checks a backup file, the data directory of a stopped replica, or
// an archive directory. It changes nothing. Corruption is not an error.
func VerifyPath(path string) (*Report, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !info.IsDir() {
		return verifyBackupFile(path)
	}
	fileSystem, err := storage.NewOSFileSystem(path)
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
	return fmt.Sprintf("backup of cluster %s up to %s, with a checkpoint at op %d; %d bytes", s.ClusterID, DescribePrepare(s.Head), s.Checkpoint.Op, s.Size)
}

func verifyBackupFile(path string) (*Report, error) {
	file, err := os.Open(path)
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
	return &Report{Contents: []string{summary.Describe()}}, nil
}

func verifyDataDirectory(fileSystem storage.FileSystem) (*Report, error) {
	verification, err := storage.Verify(fileSystem)
	switch {
	case errors.Is(err, storage.ErrLocked):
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
		contents += fmt.Sprintf("; checkpoint at %s with state hash %s", DescribePrepare(checkpoint.Head), checkpoint.StateHash)
	}
	return &Report{Contents: []string{contents}, Problems: verification.Problems}, nil
}

func verifyArchive(path string) (*Report, error) {
	files, err := listArchives([]string{path})
	if err != nil {
		return nil, err
	}
	if len(files) == 0 {
		return nil, fmt.Errorf("%s is neither a replica's data directory (data_directory/replica-N) nor an archive", path)
	}
	type coverage struct{ firstOp, nextOp uint64 }
	var clusterIDs []wire.ClusterID
	coverages := map[wire.ClusterID]coverage{}
	report := &Report{}
	for _, file := range files {
		prepares, err := file.Read(file.directory)
		if err != nil {
			report.Problems = append(report.Problems, err.Error())
		}
		covered, isKnown := coverages[file.ClusterID]
		if !isKnown {
			clusterIDs, covered.firstOp = append(clusterIDs, file.ClusterID), file.FirstOp
		} else if file.FirstOp > covered.nextOp {
			report.Problems = append(report.Problems, fmt.Sprintf("no file holds ops %d to %d of cluster %s", covered.nextOp, file.FirstOp-1, file.ClusterID))
		}
		covered.nextOp = max(covered.nextOp, file.FirstOp+uint64(len(prepares)))
		coverages[file.ClusterID] = covered
	}
	for _, clusterID := range clusterIDs {
		covered := coverages[clusterID]
		report.Contents = append(report.Contents, fmt.Sprintf("archive of cluster %s with ops %d to %d", clusterID, covered.firstOp, covered.nextOp-1))
	}
	return report, nil
}
