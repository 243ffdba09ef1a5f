package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/storeurl"
)

// fileNamePattern finds the name of a storage.ArchiveFile in another name.
var fileNamePattern = regexp.MustCompile(`[0-9a-f]{32}-[0-9]{20}-.*?\.archive`)

// ListHistories returns the histories with files in the directories and their subdirectories, ordered by first op. It
// skips the hidden directories in which file systems keep their snapshots.
func ListHistories(directories []string) ([]*History, error) {
	return ListDirectories(directories, func(name string) bool {
		return !strings.HasPrefix(name, ".") && name != "lost+found"
	})
}

// ListDirectories is ListHistories for the subdirectories whose name isIncluded. It follows symbolic links, and fails
// rather than skip an entry that may hold ops.
func ListDirectories(directories []string, isIncluded func(name string) bool) ([]*History, error) {
	listing := NewListing(nil)
	for _, directory := range directories {
		if err := listing.addDirectory(directory, isIncluded); err != nil {
			return nil, fmt.Errorf("archive: %w", err)
		}
	}
	if err := listing.checkRenamedFiles(); err != nil {
		return nil, fmt.Errorf("archive: %w", err)
	}
	return listing.GetHistories(), nil
}

// ResolvePath returns an absolute path without symbolic links, or a normalized URL.
func ResolvePath(path string) (string, error) {
	path, err := storeurl.Normalize(path)
	if err != nil || storeurl.IsRemote(path) {
		return path, err
	}
	return filepath.EvalSymlinks(path)
}

func listEntries(path string) (fileNames, subdirectoryNames []string, _ error) {
	if storeurl.IsRemote(path) {
		return objectstore.OpenBucket(path).ListEntries()
	}
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		entryPath, isDirectory := filepath.Join(path, entry.Name()), entry.IsDir()
		if entry.Type()&fs.ModeSymlink != 0 {
			target, err := os.Stat(entryPath)
			if err != nil {
				// Without %w, so that callers do not match fs.ErrNotExist and skip the archive.
				return nil, nil, fmt.Errorf("the target of symbolic link %s is unavailable: %s", entryPath, err.Error())
			}
			isDirectory = target.IsDir()
		}
		if isDirectory {
			subdirectoryNames = append(subdirectoryNames, entry.Name())
		} else {
			fileNames = append(fileNames, entry.Name())
		}
	}
	return fileNames, subdirectoryNames, err
}

func (l *Listing) addDirectory(path string, isIncluded func(name string) bool) error {
	resolvedPath, err := ResolvePath(path)
	if _, isVisited := l.HasFiles[resolvedPath]; err != nil || isVisited {
		return err
	}
	l.HasFiles[resolvedPath] = false
	fileNames, subdirectoryNames, err := listEntries(path)
	if err != nil {
		return err
	}
	for _, name := range subdirectoryNames {
		if !isIncluded(name) {
			continue
		}
		// Some S3 servers list a directory whose objects are all deleted.
		err := l.addDirectory(storeurl.Join(path, name), isIncluded)
		if isEmptyPrefix := storeurl.IsRemote(path) && errors.Is(err, fs.ErrNotExist); err != nil && !isEmptyPrefix {
			return err
		}
	}
	l.HasFiles[resolvedPath] = len(fileNames) > 0
	l.addObjects(objectstore.Open(path), fileNames)
	for _, name := range fileNames {
		if _, isValid := storage.ParseArchiveName(name); !isValid && fileNamePattern.MatchString(name) {
			l.renamedPaths = append(l.renamedPaths, filepath.Join(path, name))
		}
	}
	return nil
}

// checkRenamedFiles ignores a file such as NAME.archive.sha256 if the ops of NAME.archive are listed or pruned.
func (l *Listing) checkRenamedFiles() error {
	ranges := map[wire.HistoryID][]catalog.OpRange{}
	for _, path := range l.renamedPaths {
		file, isValid := storage.ParseArchiveName(fileNamePattern.FindString(filepath.Base(path)))
		if history := l.GetHistory(file.HistoryID); ranges[history.ID] == nil {
			ranges[history.ID] = append(GetRanges(history.Files), catalog.OpRange{FirstOp: 1, LastOp: history.StartOp})
		}
		if !isValid || len(catalog.SubtractOpRanges([]catalog.OpRange{file.GetOps()}, ranges[file.HistoryID])) > 0 {
			return fmt.Errorf("%s is a renamed, compressed or incomplete archive file; "+
				"restore its original name and content, or move it away", path)
		}
	}
	return nil
}
