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
}

// ListArchives returns the archive files in the directories and all their subdirectories, ordered by
// first op. It follows symbolic links, and fails rather than skip an entry that may hold ops.
func ListArchives(directories []string) ([]ArchiveFile, error) {
	lister := archiveLister{isVisited: map[string]bool{}}
	for _, directory := range directories {
		if err := lister.addDirectory(directory); err != nil {
			return nil, fmt.Errorf("archive: %w", err)
		}
	}
	slices.SortStableFunc(lister.files, func(a, b ArchiveFile) int { return cmp.Compare(a.FirstOp, b.FirstOp) })
	return lister.files, nil
}

type archiveLister struct {
	files []ArchiveFile
	// isVisited holds absolute paths without symbolic links.
	isVisited map[string]bool
}

func (l *archiveLister) addDirectory(path string) error {
	resolvedPath, err := filepath.Abs(path)
	if err == nil {
		resolvedPath, err = filepath.EvalSymlinks(resolvedPath)
	}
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
		} else if entry.Name() != "lost+found" {
			if err := l.addDirectory(entryPath); err != nil {
				return err
			}
		}
	}
	return l.addFiles(path, fileNames)
}

// addFiles takes the sorted file names of one directory.
func (l *archiveLister) addFiles(path string, names []string) error {
	directory := vfs.NewArchiveFileSystem(path)
	for _, name := range names {
		if file, isValid := storage.ParseArchiveName(name); isValid {
			l.files = append(l.files, ArchiveFile{file, directory})
			continue
		}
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
		gapErr := fmt.Errorf("%w %d but continues to op %d; add the other replicas' archives, or stop at op %d",
			ErrArchiveGap, head.Op+1, lastOp, head.Op)
		return errors.Join(gapErr, readErr)
	}
	return nil
}

// ErrArchiveGap means that no archive file holds an op that precedes an archived one.
var ErrArchiveGap = errors.New("the archive lacks op")
