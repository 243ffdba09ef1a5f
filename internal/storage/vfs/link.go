package vfs

import (
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Linker is a FileSystem that may support hard links.
type Linker interface {
	// Link gives a file a further name. It is durable after SyncDirectory.
	Link(name, newName string) error
	// CountLinks returns the number of names of a file.
	CountLinks(name string) (int, error)
}

// Link implements Linker.
func (f *OSFileSystem) Link(name, newName string) error {
	if err := f.checkDirectory(); err != nil {
		return err
	}
	return ConvertError(os.Link(filepath.Join(f.directory, name), filepath.Join(f.directory, newName)))
}

// CountLinks implements Linker.
func (f *OSFileSystem) CountLinks(name string) (int, error) {
	var status unix.Stat_t
	path := filepath.Join(f.directory, name)
	if err := unix.Stat(path, &status); err != nil {
		return 0, &os.PathError{Op: "stat", Path: path, Err: err}
	}
	return int(status.Nlink), nil
}
