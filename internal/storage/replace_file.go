package storage

import (
	"errors"
	"io"
	"io/fs"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// ReplaceFile durably and atomically gives a file new content, which it pads with zeros to a block boundary.
func ReplaceFile(fileSystem vfs.FileSystem, name string, content []byte) error {
	return writeFileAtomically(fileSystem, name+".partial", name, content)
}

// writeFileAtomically writes parts to a file at temporaryName, syncs that file and renames it to name.
func writeFileAtomically(fileSystem vfs.FileSystem, temporaryName, name string, parts ...[]byte) error {
	if err := fileSystem.Remove(temporaryName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := fileSystem.Open(temporaryName, true)
	if err != nil {
		return err
	}
	defer vfs.CloseFile(file)
	err = vfs.WriteVerified(file, fileSystem.GetBlockSize(), func(writer io.Writer) error {
		for _, part := range parts {
			if _, err := writer.Write(part); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		_ = fileSystem.Remove(temporaryName) // The next call tries again.
		return err
	}
	if err := fileSystem.Rename(temporaryName, name); err != nil {
		return err
	}
	return fileSystem.SyncDirectory()
}
