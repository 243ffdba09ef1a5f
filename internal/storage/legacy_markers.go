package storage

import (
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// LegacyArchivePathsFileName has one line per directory to which version 0.4 has archived from this data directory.
const LegacyArchivePathsFileName = "archive-directories"

// legacyMarkerPrefixes name the files of a data directory in which version 0.4 kept what the catalog now records.
var legacyMarkerPrefixes = []string{
	LegacyArchivePathsFileName, "archive-ranges.json", "archive-volume", "archive-gap", "recycled-prefix",
	"first-op-confirmed", "ops-lost-up-to-", "base-marker-", "base-released-",
}

// RemoveLegacyMarkers follows the import of LegacyArchivePathsFileName into the catalog.
func RemoveLegacyMarkers(fileSystem vfs.FileSystem) error {
	names, err := fileSystem.List()
	for _, name := range names {
		isPrefix := func(prefix string) bool { return strings.HasPrefix(name, prefix) }
		if slices.ContainsFunc(legacyMarkerPrefixes, isPrefix) {
			err = errors.Join(err, fileSystem.Remove(name), fileSystem.SyncDirectory())
		}
	}
	return err
}

// checkLegacyArchiveExists fails if version 0.4, which wrote no ID, has archived to a directory that is now missing.
func (l *Log) checkLegacyArchiveExists(archive objectstore.Store, committed *catalog.Catalog) error {
	paths, _, err := ReadPathsFile(objectstore.NewDirectory(l.fileSystem), LegacyArchivePathsFileName)
	if committed.UncataloguedOp == 0 || !slices.Contains(paths, archive.String()) {
		return err
	}
	if _, err := archive.ListObjects(); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.New("the replica has archived there before its upgrade, but the directory is missing; mount its " +
		"volume or, if that is gone for good, create the directory")
}
