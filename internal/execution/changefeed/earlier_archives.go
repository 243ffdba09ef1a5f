package changefeed

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	// archivePathsFileName has one line per directory to which this data directory has archived, the current one last.
	archivePathsFileName   = "archive-directories"
	maxEarlierArchiveCount = 16
)

// addEarlierArchives records the path of Archive, and adds the directories that it has replaced to PeerArchives.
func (o *Options) addEarlierArchives() error {
	if o.Archive == nil {
		return nil
	}
	data, err := vfs.ReadFile(o.FileSystem, archivePathsFileName, nil)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	storedPaths := strings.FieldsFunc(string(data), func(r rune) bool { return r == '\n' || r == '\r' || r == 0 })
	paths := slices.DeleteFunc(slices.Clone(storedPaths), func(path string) bool { return path == o.Archive.String() })
	paths = paths[max(len(paths)-maxEarlierArchiveCount, 0):]
	successors := []vfs.FileSystem{o.Archive}
	for _, path := range slices.Backward(paths) {
		directory := vfs.NewArchiveFileSystem(path)
		o.PeerArchives = append(o.PeerArchives, &earlierArchive{directory, successors})
		successors = append(successors, directory)
	}
	if paths = append(paths, o.Archive.String()); !slices.Equal(paths, storedPaths) {
		// A replica with a full disk must still start. The next start repeats the write.
		content := []byte(strings.Join(paths, "\n") + "\n")
		if err := storage.ReplaceFile(o.FileSystem, archivePathsFileName, content); err != nil {
			o.Logger.Warn("recording the archive directory failed", "error", err)
		}
	}
	return nil
}

// earlierArchive is a directory that successors have replaced as this replica's archive.
type earlierArchive struct {
	vfs.FileSystem
	successors []vfs.FileSystem
}

// List omits the files that a prune of a successor has made obsolete, since a gap would follow them.
func (a *earlierArchive) List() ([]string, error) {
	startOps := map[wire.HistoryID]uint64{}
	for _, successor := range a.successors {
		names, _ := successor.List() // The listing of successor itself reports the error.
		for _, name := range names {
			if marker, isValid := storage.ParseStartMarkerName(name); isValid {
				startOps[marker.HistoryID] = max(startOps[marker.HistoryID], marker.Op)
			}
		}
	}
	names, err := a.FileSystem.List()
	if err != nil {
		return nil, fmt.Errorf("%w; if this earlier archive is obsolete, remove it from the file %s in the data "+
			"directory and restart the replica", err, archivePathsFileName)
	}
	return slices.DeleteFunc(names, func(name string) bool {
		file, isLog := storage.ParseArchiveName(name)
		checkpoint, isCheckpoint := storage.ParseArchivedCheckpointName(name)
		return isLog && file.LastOp < startOps[file.HistoryID] ||
			isCheckpoint && checkpoint.Op < startOps[checkpoint.HistoryID]
	}), nil
}
