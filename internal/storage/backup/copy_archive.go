package backup

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// copiedSuffixes has the end markers first, since a running replica advances them after its files.
var copiedSuffixes = []string{".end", ".start", originSuffix, ".checkpoint", archiveSuffix}

// archiveCopier adds files to the archive of a restored cluster.
type archiveCopier struct {
	targetDirectory string
	// isPresent holds the file names in the archive directories of the cluster's replicas.
	isPresent map[string]bool
}

// copyEarlierHistories makes the archive files of lineage readable for the new cluster, which serves their changes.
func (o *RestoreOptions) copyEarlierHistories(
	ctx context.Context, lineage changestream.Lineage, histories []*ArchivedHistory,
) error {
	if o.Cluster.ArchiveDirectory == "" || len(lineage) == 0 {
		return nil
	}
	copier := archiveCopier{o.Cluster.GetArchiveDirectory(o.ReplicaIndexes[0]), map[string]bool{}}
	for index := range o.Cluster.Replicas {
		entries, _ := os.ReadDir(o.Cluster.GetArchiveDirectory(index)) // An unreadable directory supplies no file.
		for _, entry := range entries {
			copier.isPresent[entry.Name()] = true
		}
	}
	for _, earlier := range lineage {
		if history := findHistory(histories, earlier.ID); history != nil {
			if err := copier.copyHistory(ctx, history); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c archiveCopier) copyHistory(ctx context.Context, history *ArchivedHistory) (err error) {
	for _, suffix := range copiedSuffixes {
		for _, directory := range history.directories {
			// A running replica replaces its newest file.
			for range maxListingCount {
				if err = c.copyFiles(ctx, directory, history.ID.String(), suffix); !errors.Is(err, fs.ErrNotExist) {
					break
				}
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (c archiveCopier) copyFiles(ctx context.Context, source vfs.FileSystem, prefix, suffix string) error {
	names, err := source.List()
	for _, name := range names {
		if c.isPresent[name] || !strings.HasPrefix(name, prefix) || !strings.HasSuffix(name, suffix) {
			continue
		}
		if err := errors.Join(ctx.Err(), c.linkOrCopyFile(filepath.Join(source.String(), name))); err != nil {
			return err
		}
		c.isPresent[name] = true
	}
	return err
}

// linkOrCopyFile can use a hard link, because no file of an archive is changed in place.
func (c archiveCopier) linkOrCopyFile(sourcePath string) error {
	target := vfs.NewArchiveFileSystem(c.targetDirectory)
	if err := target.SyncDirectory(); err != nil { // It creates the directory.
		return err
	}
	targetPath := filepath.Join(c.targetDirectory, filepath.Base(sourcePath))
	if unix.Linkat(unix.AT_FDCWD, sourcePath, unix.AT_FDCWD, targetPath, unix.AT_SYMLINK_FOLLOW) != nil {
		if err := copyFileAtomically(sourcePath, targetPath); err != nil {
			return err
		}
	}
	return target.SyncDirectory()
}

func copyFileAtomically(sourcePath, targetPath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	temporary, err := os.CreateTemp(filepath.Dir(targetPath), "restore-*.partial")
	if err != nil {
		return err
	}
	_, err = io.Copy(temporary, source)
	if err := errors.Join(err, temporary.Sync(), temporary.Close()); err != nil {
		return errors.Join(err, os.Remove(temporary.Name()))
	}
	return os.Rename(temporary.Name(), targetPath)
}
