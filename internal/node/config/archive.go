package config

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/palomar-seats/packlog/internal/storage/storeurl"
)

// MaxArchiveStoreCount bounds Cluster.ArchiveStores.
const MaxArchiveStoreCount = 4

// HasArchive reports whether the cluster archives its log.
func (c *Cluster) HasArchive() bool { return len(c.GetArchiveRoots()) > 0 }

// GetArchiveRoots returns the directories that, with their subdirectories, hold the whole archive.
func (c *Cluster) GetArchiveRoots() []string {
	return prependIfSet(c.ArchiveDirectory, c.ArchiveStores)
}

// GetArchiveStores returns the URLs of the stores of one replica.
func (c *Cluster) GetArchiveStores(replicaIndex int) []string {
	return prependIfSet(c.GetArchiveDirectory(replicaIndex), c.ArchiveStores)
}

func prependIfSet(first string, others []string) []string {
	if first == "" {
		return slices.Clone(others)
	}
	return append([]string{first}, others...)
}

// GetArchiveDirectory returns the store of one replica in ArchiveDirectory, or "" if that is not set.
func (c *Cluster) GetArchiveDirectory(replicaIndex int) string {
	if c.ArchiveDirectory == "" {
		return ""
	}
	return filepath.Join(c.ArchiveDirectory, NewReplicaID(replicaIndex).String())
}

func (c *Cluster) validateArchiveRetention() error {
	switch {
	case c.ArchiveRetention == 0:
		return nil
	case !c.HasArchive():
		return errors.New("archive_retention is set, but neither archive_stores nor archive_directory")
	}
	return checkRange("archive_retention", c.ArchiveRetention, Duration(time.Second), Duration(1_000_000*time.Hour))
}

func (c *Cluster) validateArchiveStores() error {
	if storeurl.IsRemote(c.ArchiveDirectory) {
		return errors.New("archive_directory is a URL, expected a path; put the URL into archive_stores")
	}
	if len(c.ArchiveStores) > MaxArchiveStoreCount {
		return fmt.Errorf("archive_stores has %d elements, expected at most %d", len(c.ArchiveStores),
			MaxArchiveStoreCount)
	}
	usedPaths := []string{c.ArchiveDirectory}
	for index := range c.Replicas {
		usedPaths = append(usedPaths, c.GetArchiveDirectory(index), c.GetDataDirectory(index))
	}
	for index, path := range c.ArchiveStores {
		if storeurl.IsRemote(path) {
			var err error
			if path, err = storeurl.Normalize(path); err != nil {
				return fmt.Errorf("archive_stores[%d]: %w", index, err)
			}
		}
		isSamePath := func(used string) bool { return used != "" && filepath.Clean(used) == filepath.Clean(path) }
		switch {
		case path == "" || strings.HasPrefix(path, "s3:") && !storeurl.IsRemote(path) || strings.HasPrefix(path, "~/"):
			return fmt.Errorf("archive_stores[%d] is %q, expected the path of a directory or s3://BUCKET/PREFIX",
				index, path)
		case slices.ContainsFunc(usedPaths, isSamePath):
			return fmt.Errorf("archive_stores[%d] is %q, which the cluster file uses twice", index, path)
		}
		usedPaths = append(usedPaths, path)
	}
	return nil
}
