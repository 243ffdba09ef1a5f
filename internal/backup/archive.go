package backup

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/palomar-seats/packlog/internal/replay"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/wire"
)

// archiveFile is a file in one of several archive directories.
type archiveFile struct {
	storage.ArchiveFile
	directory storage.FileSystem
}

// listArchives returns the archive files in the directories and in their
// immediate subdirectories, one per replica, ordered by first op.
func listArchives(directories []string) ([]archiveFile, error) {
	var paths []string
	for _, directory := range directories {
		entries, err := os.ReadDir(directory)
		if err != nil {
			return nil, fmt.Errorf("archive: %w", err)
		}
		paths = append(paths, directory)
		for _, entry := range entries {
			if entry.IsDir() && entry.Name() != "lost+found" {
				paths = append(paths, filepath.Join(directory, entry.Name()))
			}
		}
	}
	var files []archiveFile
	for _, path := range paths {
		fileSystem, err := storage.NewOSFileSystem(path)
		if err != nil {
			return nil, err
		}
		listed, err := storage.ListArchive(fileSystem)
		if err != nil {
			return nil, err
		}
		for _, file := range listed {
			files = append(files, archiveFile{file, fileSystem})
		}
	}
	slices.SortStableFunc(files, func(a, b archiveFile) int { return cmp.Compare(a.FirstOp, b.FirstOp) })
	return files, nil
}

// errStopPoint ends a replay at the requested op or time.
var errStopPoint = errors.New("reached the stop point")

// readArchivedLog visits the archived prepares after head in order, taking each
// from any file that holds it intact. It fails if a later op exists but the
// next one is missing.
func readArchivedLog(files []archiveFile, head wire.PrepareHeader, visit func(*wire.Prepare) error) error {
	var readErr error
	var lastOp uint64
	// A file that starts beyond head cannot help, since files is ordered.
	for _, file := range files {
		if lastOp = max(lastOp, file.LastOp); file.LastOp <= head.Op || file.FirstOp > head.Op+1 {
			continue
		}
		prepares, err := file.Read(file.directory)
		readErr = errors.Join(readErr, err)
		for _, prepare := range prepares[min(head.Op+1-file.FirstOp, uint64(len(prepares))):] {
			if err := replay.CheckSuccessor(head, prepare.PrepareHeader); err != nil {
				return fmt.Errorf("archive file %s: %w", file.GetName(), err)
			}
			if err := visit(prepare); err != nil {
				return err
			}
			head = prepare.PrepareHeader
		}
	}
	if head.Op < lastOp {
		return errors.Join(fmt.Errorf("the archive lacks op %d but continues to op %d; add the other replicas' archives, or stop at op %d",
			head.Op+1, lastOp, head.Op), readErr)
	}
	return nil
}
