package localcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// faultyDisk passes every call through to a real directory, and records in an
// undo directory how to revert what has not been synced. SIGKILL alone thus
// loses nothing, as on a real machine, and discardUnsyncedWrites then turns the
// kill into a power loss. The undo directory contains:
//
//	listing      the name and inode of each file at the last SyncDirectory
//	INODE        a hard link that keeps a removed or replaced file alive
//	INODE.undo   the file's undo records since its last sync
type faultyDisk struct {
	vfs.FileSystem
	dataDirectory string
	undoDirectory string
	isFull        func() bool

	// mutex serializes directory operations.
	mutex    sync.Mutex
	undoLogs map[string]*undoLog
}

func newFaultyDisk(dataDirectory, undoDirectory string, isFull func() bool) (*faultyDisk, error) {
	fileSystem, err := vfs.NewOSFileSystem(dataDirectory)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(undoDirectory, 0o700); err != nil {
		return nil, err
	}
	disk := &faultyDisk{FileSystem: fileSystem, dataDirectory: dataDirectory, undoDirectory: undoDirectory,
		isFull: isFull, undoLogs: map[string]*undoLog{}}
	if _, err = os.Stat(filepath.Join(undoDirectory, listingFileName)); errors.Is(err, fs.ErrNotExist) {
		err = disk.SyncDirectory()
	}
	return disk, err
}

func (d *faultyDisk) Open(name string, create bool) (vfs.File, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	file, err := d.FileSystem.Open(name, create)
	if err != nil {
		return nil, err
	}
	inode, err := d.pinInode(name)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &faultyFile{File: file, disk: d, undoLog: d.undoLogs[inode]}, nil
}

// pinInode links the file into the undo directory and returns its inode number.
func (d *faultyDisk) pinInode(name string) (string, error) {
	path := filepath.Join(d.dataDirectory, name)
	inode, err := getInode(path)
	if err != nil || d.undoLogs[inode] != nil {
		return inode, err
	}
	linkPath := filepath.Join(d.undoDirectory, inode)
	if err := os.Link(path, linkPath); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	d.undoLogs[inode], err = openUndoLog(linkPath + undoSuffix)
	return inode, err
}

func (d *faultyDisk) Rename(oldName, newName string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.FileSystem.Rename(oldName, newName)
}

func (d *faultyDisk) Remove(name string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.FileSystem.Remove(name)
}

func (d *faultyDisk) SyncDirectory() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := d.FileSystem.SyncDirectory(); err != nil {
		return err
	}
	names, err := d.List()
	if err != nil {
		return err
	}
	namesByInode := map[string]string{}
	for _, name := range names {
		inode, err := d.pinInode(name)
		if err != nil {
			return err
		}
		namesByInode[inode] = name
	}
	listing, err := json.Marshal(namesByInode)
	if err != nil {
		return err
	}
	listingPath := filepath.Join(d.undoDirectory, listingFileName)
	err = errors.Join(os.WriteFile(listingPath+".new", listing, 0o600), os.Rename(listingPath+".new", listingPath))
	if err != nil {
		return err
	}
	for inode, log := range d.undoLogs {
		if namesByInode[inode] == "" {
			delete(d.undoLogs, inode)
			if err := errors.Join(log.remove(), os.Remove(filepath.Join(d.undoDirectory, inode))); err != nil {
				return err
			}
		}
	}
	return nil
}

type faultyFile struct {
	vfs.File
	disk    *faultyDisk
	undoLog *undoLog
}

func (f *faultyFile) Write(data []byte, offset int64) error {
	f.undoLog.mutex.Lock()
	defer f.undoLog.mutex.Unlock()
	if err := f.prepareWrite(len(data), offset); err != nil {
		return err
	}
	return f.File.Write(data, offset)
}

func (f *faultyFile) WriteDurably(data []byte, offset int64) error {
	f.undoLog.mutex.Lock()
	defer f.undoLog.mutex.Unlock()
	hasUnsyncedWrites := f.undoLog.size > 0
	if err := f.prepareWrite(len(data), offset); err != nil {
		return err
	}
	if err := f.File.WriteDurably(data, offset); err != nil {
		return err
	}
	if hasUnsyncedWrites {
		return f.undoLog.appendRecord(undoRecord{Offset: offset, IsDurable: true}, data)
	}
	return f.undoLog.truncate()
}

// prepareWrite saves the bytes that a write is about to replace.
func (f *faultyFile) prepareWrite(size int, offset int64) error {
	if f.disk.isFull() {
		return fmt.Errorf("%w: injected in %s", vfs.ErrNoSpace, f.disk)
	}
	fileSize, err := f.GetSize()
	if err != nil {
		return err
	}
	oldData := vfs.AllocateBuffer(size, f.disk.GetBlockSize())
	byteCount, err := f.Read(oldData, offset)
	if err != nil {
		return err
	}
	return f.undoLog.appendRecord(undoRecord{Offset: offset, FileSize: fileSize}, oldData[:byteCount])
}

func (f *faultyFile) Sync() error {
	f.undoLog.mutex.Lock()
	defer f.undoLog.mutex.Unlock()
	if err := f.File.Sync(); err != nil {
		return err
	}
	return f.undoLog.truncate()
}
