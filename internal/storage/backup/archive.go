package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const archiveSuffix = ".archive"

// ArchiveFile is a file in one of several archive directories.
type ArchiveFile struct {
	storage.ArchiveFile
	Directory vfs.FileSystem
	// storedLastOp is the LastOp in the file's name if addPredecessorFiles has lowered that field, and otherwise 0.
	storedLastOp uint64
}

func compareFirstOps(a, b ArchiveFile) int { return cmp.Compare(a.FirstOp, b.FirstOp) }

// isArchiveSubdirectory excludes the hidden directories in which file systems keep their snapshots.
func isArchiveSubdirectory(name string) bool {
	return !strings.HasPrefix(name, ".") && name != "lost+found"
}

func listHistoriesOnce(directories []string, isIncluded func(subdirectory string) bool) ([]*ArchivedHistory, error) {
	lister := archiveLister{
		isVisited: map[string]bool{}, hasFiles: map[string]bool{}, originMarkerNames: map[string]bool{},
		isIncluded: isIncluded,
	}
	for _, directory := range directories {
		if err := lister.addDirectory(directory); err != nil {
			return nil, fmt.Errorf("archive: %w", err)
		}
	}
	for _, history := range lister.histories {
		history.listedPaths = lister.hasFiles
		slices.SortStableFunc(history.Files, compareFirstOps)
		slices.SortStableFunc(history.checkpoints, func(a, b archivedBase) int { return cmp.Compare(a.Op, b.Op) })
	}
	return lister.histories, nil
}

type archiveLister struct {
	histories  []*ArchivedHistory
	isIncluded func(subdirectory string) bool
	// isVisited and hasFiles hold results of resolvePath.
	isVisited, hasFiles map[string]bool
	originMarkerNames   map[string]bool
}

// addHistory returns the history of a file in directory.
func (l *archiveLister) addHistory(id wire.HistoryID, directory vfs.FileSystem) *ArchivedHistory {
	history := findHistory(l.histories, id)
	if history == nil {
		history = &ArchivedHistory{ID: id, hasEndMarker: map[int]bool{}, originMarkerNames: l.originMarkerNames}
		l.histories = append(l.histories, history)
	}
	if !slices.Contains(history.directories, directory) {
		history.directories = append(history.directories, directory)
	}
	return history
}

// addAuxiliaryFile records name if it is that of a checkpoint or a marker.
func (l *archiveLister) addAuxiliaryFile(name string, directory vfs.FileSystem) {
	if checkpoint, isValid := storage.ParseArchivedCheckpointName(name); isValid {
		history := l.addHistory(checkpoint.HistoryID, directory)
		history.checkpoints = append(history.checkpoints, archivedBase{checkpoint, directory})
	} else if marker, isValid := storage.ParseStartMarkerName(name); isValid {
		history := l.addHistory(marker.HistoryID, directory)
		history.startOp = max(history.startOp, marker.Op)
		history.startMarkers = append(history.startMarkers, ObsoleteFile{directory, name})
	} else if strings.HasSuffix(name, originSuffix) {
		l.originMarkerNames[name] = true
	} else if marker, isValid := storage.ParseEndMarkerName(name); isValid {
		history := l.addHistory(marker.HistoryID, directory)
		if end, err := marker.ReadEnd(directory); err != nil {
			history.markerErrors = append(history.markerErrors, err)
		} else {
			history.endOp, history.hasEndMarker[marker.ReplicaIndex] = max(history.endOp, end.LastOp), true
		}
	}
}

// resolvePath returns an absolute path without symbolic links.
func resolvePath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

func (l *archiveLister) addDirectory(path string) error {
	resolvedPath, err := resolvePath(path)
	if err != nil || l.isVisited[resolvedPath] {
		return err
	}
	l.isVisited[resolvedPath] = true
	entries, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	var fileNames []string
	for _, entry := range entries {
		entryPath, isDirectory := filepath.Join(path, entry.Name()), entry.IsDir()
		if entry.Type()&fs.ModeSymlink != 0 {
			target, err := os.Stat(entryPath)
			if err != nil {
				// Without %w, so that callers do not match fs.ErrNotExist and skip the archive.
				return fmt.Errorf("the target of symbolic link %s is unavailable: %s", entryPath, err.Error())
			}
			isDirectory = target.IsDir()
		}
		if !isDirectory {
			fileNames = append(fileNames, entry.Name())
		} else if l.isIncluded(entry.Name()) {
			if err := l.addDirectory(entryPath); err != nil {
				return err
			}
		}
	}
	l.hasFiles[resolvedPath] = len(fileNames) > 0
	return l.addFiles(path, fileNames)
}

// addFiles takes the sorted file names of one directory.
func (l *archiveLister) addFiles(path string, names []string) error {
	directory := vfs.NewArchiveFileSystem(path)
	for _, name := range names {
		if file, isValid := storage.ParseArchiveName(name); isValid {
			history := l.addHistory(file.HistoryID, directory)
			history.Files = append(history.Files, ArchiveFile{ArchiveFile: file, Directory: directory})
			continue
		}
		l.addAuxiliaryFile(name, directory)
		// A file such as NAME.archive.sha256 is harmless beside NAME.archive.
		stem, _, hasSuffix := strings.Cut(name, archiveSuffix)
		_, hasValidStem := storage.ParseArchiveName(stem + archiveSuffix)
		_, hasOriginal := slices.BinarySearch(names, stem+archiveSuffix)
		if hasSuffix && (!hasValidStem || !hasOriginal) {
			return fmt.Errorf("%s is a renamed, compressed or incomplete archive file; "+
				"restore its original name and content, or move it away", filepath.Join(path, name))
		}
	}
	return nil
}

// errStopPoint ends a replay at the requested op or time.
var errStopPoint = errors.New("reached the stop point")

// readArchivedLog visits the archived prepares after head in order, taking each
// from any file that holds it intact. It fails if a later op exists but the
// next one is missing.
func readArchivedLog(files []ArchiveFile, head wire.PrepareHeader, visit func(*wire.Prepare) error) error {
	var readErr error
	var lastOp uint64
	// A file that starts beyond head cannot help, since files is ordered.
	for _, file := range files {
		lastOp = max(lastOp, file.LastOp)
		if file.LastOp <= head.Op || file.FirstOp > head.Op+1 {
			continue
		}
		prepares, err := file.Read(file.Directory)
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
		gapErr := fmt.Errorf("%w %d but continues after it; add the other replicas' archives", ErrArchiveGap,
			head.Op+1)
		return errors.Join(gapErr, readErr)
	}
	return nil
}

// ErrArchiveGap means that no archive file holds an op that precedes an archived one.
var ErrArchiveGap = errors.New("the archive lacks op")
