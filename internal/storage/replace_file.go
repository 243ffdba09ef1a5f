package storage

import (
	"errors"
	"io/fs"
)

// ReplaceFile durably and atomically gives a file new content, which it pads with zeros to a block boundary.
func ReplaceFile(fileSystem FileSystem, name string, content []byte) error {
	return writeFileAtomically(fileSystem, name+".partial", name, func(writer *sequentialWriter) error {
		writer.write(content)
		return nil
	})
}

// writeFileAtomically calls write for a file at temporaryName, syncs that file and renames it to name.
func writeFileAtomically(fileSystem FileSystem, temporaryName, name string, write func(*sequentialWriter) error) error {
	if err := fileSystem.Remove(temporaryName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := fileSystem.Open(temporaryName, true)
	if err != nil {
		return err
	}
	defer closeFile(file)
	writer := newSequentialWriter(file, archiveIOSize, fileSystem.GetBlockSize())
	if err = write(writer); err == nil {
		err = writer.finish()
	}
	if err != nil {
		_ = fileSystem.Remove(temporaryName) // The next call tries again.
		return err
	}
	if err := fileSystem.Rename(temporaryName, name); err != nil {
		return err
	}
	return fileSystem.SyncDirectory()
}
