package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// A state transfer may replace a log that nobody could compare with that of the cluster. Its files then stay in the
// directory as uncompared-OP-NAME, where OP is its head. Under the names NAME they are a data directory. The segments
// are hard links, which need no space until the log recycles them.

const (
	uncomparedPrefix = "uncompared-"
	// fileCopySize bounds one read and write of copyFile.
	fileCopySize = 1 << 20
)

// uncomparedMarkerName is the NAME of the file that completes an uncompared log.
var uncomparedMarkerName = getCopyName(metadataFileName, 1)

// GetUncomparedPrefix returns the start of the file names of the uncompared log that ends at headOp.
func GetUncomparedPrefix(headOp uint64) string { return fmt.Sprintf("%s%d-", uncomparedPrefix, headOp) }

// FindUncomparedLogs returns the head op of each complete result of KeepUncomparedLog.
func (s *Storage) FindUncomparedLogs() (headOps []uint64, err error) {
	return s.Log.findUncomparedLogs()
}

// GetUncomparedOp returns the highest result of the last FindUncomparedLogs, or 0. It does not block.
func (l *Log) GetUncomparedOp() uint64 { return l.uncomparedOp.Load() }

func (l *Log) findUncomparedLogs() (headOps []uint64, err error) {
	names, err := l.fileSystem.List()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		number, _, _ := strings.Cut(strings.TrimPrefix(name, uncomparedPrefix), "-")
		if op, err := strconv.ParseUint(number, 10, 64); err == nil &&
			name == GetUncomparedPrefix(op)+uncomparedMarkerName {
			headOps = append(headOps, op)
		}
	}
	l.uncomparedOp.Store(slices.Max(append([]uint64{0}, headOps...)))
	return headOps, nil
}

// KeepUncomparedLog durably keeps the log, the latest checkpoint and the metadata, unless it has done so at this head.
// No checkpoint may be written meanwhile. After an error it has kept nothing.
func (s *Storage) KeepUncomparedLog() (headOp uint64, err error) {
	headOp = s.Log.GetHead().Op
	if keptOps, err := s.FindUncomparedLogs(); err != nil || slices.Contains(keptOps, headOp) {
		return headOp, cmp.Or(err, s.fileSystem.SyncDirectory())
	}
	prefix := GetUncomparedPrefix(headOp)
	if _, err = s.removeFilesWithPrefix(prefix); err == nil {
		err = s.copyDirectory(prefix)
	}
	if err != nil {
		_, removalErr := s.removeFilesWithPrefix(prefix)
		return headOp, errors.Join(err, removalErr)
	}
	return headOp, nil
}

func (s *Storage) removeFilesWithPrefix(prefix string) (removedCount int, err error) {
	names, err := s.fileSystem.List()
	for _, name := range slices.Backward(names) { // The marker precedes the segments and the checkpoint.
		if err == nil && strings.HasPrefix(name, prefix) {
			removedCount, err = removedCount+1, s.fileSystem.Remove(name)
		}
	}
	return removedCount, err
}

func (s *Storage) copyDirectory(prefix string) error {
	numbers := s.Log.getSegmentNumbers()
	for index, number := range numbers {
		// The log shortens its newest file when it starts another, which the kept extent would take for damage.
		if err := s.keepSegment(number, prefix, index < len(numbers)-1); err != nil {
			return err
		}
	}
	var used []extent
	if latest := s.Checkpoints.GetLatest(); latest != nil {
		var start int64
		for _, free := range newExtentAllocator([]*Manifest{latest}, s.fileSystem.GetBlockSize()).free {
			used, start = append(used, extent{start, free.start}), free.end
		}
	}
	if err := copyFile(s.fileSystem, chunkFileName, prefix+chunkFileName, used...); err != nil {
		return err
	}
	s.metadataMutex.Lock()
	defer s.metadataMutex.Unlock()
	s.Log.maintenance.extentMutex.Lock()
	defer s.Log.maintenance.extentMutex.Unlock()
	for _, name := range []string{manifestFileName, extentFileName, metadataFileName} {
		for index := range 2 {
			copyName := getCopyName(name, index)
			data, err := vfs.ReadFile(s.fileSystem, copyName, nil)
			if errors.Is(err, fs.ErrNotExist) && copyName != uncomparedMarkerName {
				continue
			}
			if err == nil {
				err = ReplaceFile(s.fileSystem, prefix+copyName, data)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// keepSegment links a segment file, or copies it if that fails or is not allowed. It omits one that the log has
// retired meanwhile, whose file may already hold another segment.
func (s *Storage) keepSegment(number uint32, prefix string, allowsLink bool) (err error) {
	name := getSegmentName(number)
	if linker, canLink := s.fileSystem.(vfs.Linker); !allowsLink || !canLink || linker.Link(name, prefix+name) != nil {
		err = copyFile(s.fileSystem, name, prefix+name, extent{0, math.MaxInt64})
	}
	if err == nil && !slices.Contains(s.Log.getSegmentNumbers(), number) {
		err = s.fileSystem.Remove(prefix + name)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (l *Log) getSegmentNumbers() []uint32 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return appendFileNumbers(nil, l.segments)
}

// unlinkSharedFile durably removes the name of a retired segment file that has another name, and so must not be
// overwritten.
func (l *Log) unlinkSharedFile(name string) error {
	if isShared, err := l.isFileShared(name); !isShared {
		return err
	}
	return cmp.Or(l.removeFile(name), l.fileSystem.SyncDirectory())
}

// isFileShared reports whether the file called name has another name.
func (l *Log) isFileShared(name string) (bool, error) {
	linker, canLink := l.fileSystem.(vfs.Linker)
	if !canLink {
		return false, nil
	}
	linkCount, err := linker.CountLinks(name)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil && linkCount > 1, err
}

// copyFile copies the block-aligned extents of a file to the same offsets of a new one, and syncs that.
func copyFile(fileSystem vfs.FileSystem, name, newName string, extents ...extent) error {
	source, err := fileSystem.Open(name, false)
	if err != nil {
		return err
	}
	defer vfs.CloseFile(source)
	size, err := source.GetSize()
	if err != nil {
		return err
	}
	target, err := fileSystem.Open(newName, true)
	if err != nil {
		return err
	}
	defer vfs.CloseFile(target)
	blockSize := fileSystem.GetBlockSize()
	buffer := vfs.AllocateBuffer(int(min(size, fileCopySize)), blockSize)
	for _, part := range extents {
		end := min(part.end, vfs.AlignUp(size, blockSize))
		for offset := part.start; offset < end; offset += int64(len(buffer)) {
			data := buffer[:min(int64(len(buffer)), end-offset)]
			byteCount, err := source.Read(data, offset)
			clear(data[byteCount:])
			if err == nil {
				err = target.Write(data, offset)
			}
			if err != nil {
				return err
			}
		}
	}
	return target.Sync()
}
