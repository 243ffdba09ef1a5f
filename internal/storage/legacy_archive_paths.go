package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/internal/storage/objectstore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// EarlierPathsFileName lists a replica's earlier archive directories in its current one. Only version 0.4 wrote it.
const EarlierPathsFileName = "earlier-directories"

// formatPathLine starts with a checksum, so that an operator can remove a line, and damage cannot invent a path.
func formatPathLine(path string) string { return fmt.Sprintf("%016x %s", xxh3.HashString(path), path) }

// ReadPathsFile returns the paths of the intact lines, and none if the file does not exist.
func ReadPathsFile(store objectstore.Store, name string) (paths []string, isCorrupt bool, err error) {
	data, err := store.ReadObject(name, 0, objectstore.WholeObject)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, false, nil
	}
	lines := strings.FieldsFunc(string(data), func(r rune) bool { return r == '\n' || r == '\r' || r == 0 })
	for _, line := range lines {
		if _, path, _ := strings.Cut(line, " "); line == formatPathLine(path) {
			paths = append(paths, path)
		}
	}
	return paths, len(paths) < len(lines) || len(paths) == 0 && bytes.IndexByte(data, 0) == 0, err
}

// WritePathsFile atomically replaces the file name.
func WritePathsFile(fileSystem vfs.FileSystem, name string, paths []string) error {
	var content []byte
	for _, path := range paths {
		content = fmt.Appendln(content, formatPathLine(path))
	}
	return ReplaceFile(fileSystem, name, content)
}
