package changefeed

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// removeOpsAfter durably removes the ops after lastOp, also from the files that openFileSet could not read. Only the
// writer may call it.
func (s *fileSet) removeOpsAfter(lastOp uint64) error {
	if err := s.syncOutput(); err != nil {
		s.discardUnsyncedPages()
	}
	s.closeOutput()
	listed, err := listChangeFiles(s.fileSystem)
	if err != nil {
		return err
	}
	s.removeFromList(func(file *changeFile) bool { return file.firstOp > lastOp })
	for _, file := range slices.Backward(listed) {
		isInUse := s.findFile(file.getName()) != nil
		wasChanged, err := s.truncateFile(file, func([]byte) uint64 { return lastOp })
		if err != nil {
			return err
		}
		if isInUse && !wasChanged {
			break
		}
	}
	return s.fileSystem.SyncDirectory()
}

// truncateFiles durably truncates each file by selectLastOp, which is that of truncateFile. It precedes any other
// use of s.
func (s *fileSet) truncateFiles(selectLastOp func(data []byte) uint64) error {
	listed, err := listChangeFiles(s.fileSystem)
	if err != nil {
		return err
	}
	runStartOp, followsGap := uint64(0), false
	for _, file := range listed {
		if followsGap {
			runStartOp = file.firstOp
		}
		if name := file.getName(); file.runStartOp < runStartOp {
			if known := s.findFile(name); known != nil {
				known.runStartOp = runStartOp
			}
			file.runStartOp = runStartOp
			if err := s.fileSystem.Rename(name, file.getName()); err != nil {
				return err
			}
		}
		if followsGap, err = s.truncateFile(file, selectLastOp); err != nil {
			return err
		}
	}
	return s.fileSystem.SyncDirectory()
}

// truncateFile keeps the ops up to the result of selectLastOp, which takes the intact part of the file. It removes a
// file that is unreadable or keeps no op. wasChanged reports whether an op may have been removed.
func (s *fileSet) truncateFile(
	file *changeFile, selectLastOp func(data []byte) uint64,
) (wasChanged bool, err error) {
	name := file.getName()
	data, readErr := vfs.ReadFile(s.fileSystem, name, nil)
	if file.pages = s.indexPages(data, file.firstOp); readErr == nil && len(file.pages) > 0 {
		last := file.pages[len(file.pages)-1]
		data = data[:last.offset+int64(last.size)]
		lastOp := selectLastOp(data)
		if wasChanged = lastOp+1 < last.nextOp; lastOp >= file.firstOp {
			if wasChanged {
				data = data[:findOpOffset(data, file.pages, lastOp+1)]
			}
			if s.shortenFile(name, data) == nil {
				s.replacePages(name, s.indexPages(data, file.firstOp), len(data))
				return wasChanged, nil
			}
		}
	}
	s.removeFromList(func(other *changeFile) bool { return other.getName() == name })
	if err := s.fileSystem.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return true, err
	}
	return true, nil
}

// findOpOffset returns the index in data of the first block of op, which one of pages has.
func findOpOffset(data []byte, pages []pageLocation, op uint64) int {
	index := slices.IndexFunc(pages, func(location pageLocation) bool { return location.nextOp > op })
	return len(data) - len(skipToOp(data[pages[index].offset:], op))
}

// shortenFile durably replaces the content of the file by its prefix data, which zeros pad to a block boundary.
func (s *fileSet) shortenFile(name string, data []byte) error {
	output, err := s.fileSystem.Open(name, false)
	if err != nil {
		return err
	}
	defer vfs.CloseFile(output)
	blockSize := s.fileSystem.GetBlockSize()
	size := vfs.AlignUp(len(data), blockSize)
	lastBlock := vfs.AllocateBuffer(blockSize, blockSize)
	copy(lastBlock, data[size-blockSize:])
	if err := output.Write(lastBlock, int64(size-blockSize)); err != nil {
		return err
	}
	if err := output.Truncate(int64(size)); err != nil {
		return err
	}
	return output.Sync()
}

// findFile returns nil unless reads use the file called name.
func (s *fileSet) findFile(name string) *changeFile {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.IndexFunc(s.files, func(file *changeFile) bool { return file.getName() == name }); index >= 0 {
		return s.files[index]
	}
	return nil
}

// replacePages describes the file called name after shortenFile.
func (s *fileSet) replacePages(name string, pages []pageLocation, byteCount int) {
	if file := s.findFile(name); file != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		file.pages, file.isIndexed = pages, true
		file.size = int64(vfs.AlignUp(byteCount, s.fileSystem.GetBlockSize()))
	}
}

func (s *fileSet) removeFromList(isRemoved func(*changeFile) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files = slices.DeleteFunc(s.files, isRemoved)
}
