package localcluster

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"

	"github.com/palomar-seats/packlog/internal/node/config"
)

const (
	listingFileName = "listing"
	undoSuffix      = ".undo"
)

// undoRecord precedes DataSize bytes: those that a write replaced or, if
// IsDurable, those of a durable write that followed unsynced ones.
type undoRecord struct {
	Offset    int64
	FileSize  int64
	DataSize  int64
	IsDurable bool
}

type undoEntry struct {
	undoRecord
	data []byte
}

// undoLog holds the undo records of one inode. It is never synced, because it
// has to outlive only the process. mutex also orders the writes of that inode.
type undoLog struct {
	mutex sync.Mutex
	// file is nil once the inode is durably removed.
	file *os.File
	size int64
}

func getUndoDirectory(clusterDirectory string, replicaIndex int) string {
	return filepath.Join(clusterDirectory, "undo", config.NewReplicaID(replicaIndex).String())
}

func getInode(path string) (string, error) {
	var stat syscall.Stat_t
	if err := syscall.Stat(path, &stat); err != nil {
		return "", &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return strconv.FormatUint(stat.Ino, 10), nil
}

// openUndoLog continues the log of a killed process, without a partial record.
func openUndoLog(path string) (*undoLog, error) {
	_, size, err := readUndoLog(path)
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	return &undoLog{file: file, size: size}, file.Truncate(size)
}

// readUndoLog returns the complete records and their total size.
func readUndoLog(path string) (entries []undoEntry, size int64, err error) {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, 0, err
	}
	for headerSize := int64(binary.Size(undoRecord{})); int64(len(content)) >= size+headerSize; {
		var record undoRecord
		if _, err := binary.Decode(content[size:], binary.LittleEndian, &record); err != nil {
			return nil, 0, err
		}
		end := size + headerSize + record.DataSize
		if end > int64(len(content)) {
			break
		}
		entries, size = append(entries, undoEntry{record, content[size+headerSize : end]}), end
	}
	return entries, size, nil
}

func (l *undoLog) appendRecord(record undoRecord, data []byte) error {
	if l.file == nil {
		return nil
	}
	record.DataSize = int64(len(data))
	l.size += int64(binary.Size(record)) + record.DataSize
	if err := binary.Write(l.file, binary.LittleEndian, record); err != nil {
		return err
	}
	_, err := l.file.Write(data)
	return err
}

func (l *undoLog) truncate() error {
	if l.file == nil || l.size == 0 {
		return nil
	}
	l.size = 0
	return l.file.Truncate(0)
}

func (l *undoLog) remove() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	file := l.file
	l.file = nil
	return errors.Join(file.Close(), os.Remove(file.Name()))
}

// discardUnsyncedWrites reverts the data directory of a dead process to its
// durable state. See faultyDisk.
func discardUnsyncedWrites(dataDirectory, undoDirectory string) error {
	listing, err := os.ReadFile(filepath.Join(undoDirectory, listingFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil // No process has written since the last power loss.
	} else if err != nil {
		return err
	}
	var namesByInode map[string]string
	if err := json.Unmarshal(listing, &namesByInode); err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(dataDirectory), os.Mkdir(dataDirectory, 0o700)); err != nil {
		return err
	}
	for inode, name := range namesByInode {
		linkPath := filepath.Join(undoDirectory, inode)
		err := errors.Join(revertFile(linkPath), os.Rename(linkPath, filepath.Join(dataDirectory, name)))
		if err != nil {
			return err
		}
	}
	return os.RemoveAll(undoDirectory)
}

func revertFile(path string) error {
	entries, _, err := readUndoLog(path + undoSuffix)
	if err != nil || len(entries) == 0 {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	var problems []error
	writeEntry := func(entry undoEntry) {
		_, err := file.WriteAt(entry.data, entry.Offset)
		problems = append(problems, err)
	}
	for _, entry := range slices.Backward(entries) {
		if !entry.IsDurable {
			writeEntry(entry)
		}
	}
	problems = append(problems, file.Truncate(entries[0].FileSize))
	for _, entry := range entries {
		if entry.IsDurable {
			writeEntry(entry)
		}
	}
	return errors.Join(append(problems, file.Close())...)
}
