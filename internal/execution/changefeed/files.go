package changefeed

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sort"
	"sync"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	fileNameFormat = "changes-%020d-%020d"
	// A file has 1/minFileCount of the size limit, and at most maxFileSize.
	minFileCount = 16
	maxFileSize  = 32 << 20
)

// changeFile holds pages with consecutive ops, each padded to a block boundary.
type changeFile struct {
	firstOp uint64
	// runStartOp is the first op after the last gap before this file.
	runStartOp uint64
	size       int64
	// pages is built on first use for the files of an earlier process.
	pages     []pageLocation
	isIndexed bool
	// isNew reports that this process started the file. A process appends to no other file.
	isNew bool
	// damage covers the ops that reads have found corrupt or missing. Its lastOp is 0 if there are none.
	damage catalog.OpRange
}

type pageLocation struct {
	nextOp uint64
	offset int64
	size   int
}

func (c *changeFile) getName() string { return fmt.Sprintf(fileNameFormat, c.firstOp, c.runStartOp) }

func (c *changeFile) getNextOp() uint64 {
	if len(c.pages) == 0 {
		return c.firstOp
	}
	return c.pages[len(c.pages)-1].nextOp
}

// fileSet is the recorded changes on disk. They are committed and can be
// recomputed or read from another replica, so a damaged file is only a gap.
// One goroutine at a time writes; any may read.
type fileSet struct {
	fileSystem vfs.FileSystem
	clusterID  wire.ClusterID
	budget     *diskBudget

	// The writer owns these fields. output is nil or the last of files.
	output       vfs.File
	outputOffset int64
	isUnsynced   bool
	// syncedPageCount pages at the start of output are durable.
	syncedPageCount int
	buffer          []byte

	mutex sync.Mutex
	files []*changeFile
}

// listChangeFiles returns the files in the directory, ordered by their first ops.
func listChangeFiles(fileSystem vfs.FileSystem) (files []*changeFile, err error) {
	names, err := fileSystem.List()
	for _, name := range names {
		file := &changeFile{}
		_, err := fmt.Sscanf(name, fileNameFormat, &file.firstOp, &file.runStartOp)
		if err == nil && file.getName() == name {
			files = append(files, file)
		}
	}
	return files, err
}

func openFileSet(fileSystem vfs.FileSystem, clusterID wire.ClusterID, budget *diskBudget) (*fileSet, error) {
	files, err := listChangeFiles(fileSystem)
	if err != nil {
		return nil, err
	}
	s := &fileSet{fileSystem: fileSystem, clusterID: clusterID, budget: budget, files: files}
	for _, file := range files {
		file.size, _ = vfs.GetFileSize(fileSystem, file.getName()) // An unreadable file is a gap.
	}
	for len(s.files) > 0 {
		last := s.files[len(s.files)-1]
		// Recording resumes after the last indexed page, so index only synced data.
		data, err := vfs.ReadSyncedFile(fileSystem, last.getName(), nil)
		if err == nil {
			last.pages, last.isIndexed = s.indexPages(data, last.firstOp), true
			if len(last.pages) > 0 {
				break
			}
			_ = fileSystem.Remove(last.getName()) // The next start tries again.
		}
		s.files = s.files[:len(s.files)-1]
	}
	return s, nil
}

// indexPages locates the intact ops from firstOp on in the content of a file.
// The stale blocks of a recycled file have lower ops, so they end the scan.
func (s *fileSet) indexPages(data []byte, firstOp uint64) []pageLocation {
	var pages []pageLocation
	blockSize := s.fileSystem.GetBlockSize()
	for offset, nextOp := 0, firstOp; offset < len(data); {
		size := measureOp(data[offset:], s.clusterID, nextOp)
		if size == 0 {
			if offset%blockSize == 0 {
				break
			}
			offset += blockSize - offset%blockSize
			continue
		}
		last := len(pages) - 1
		if last < 0 || pages[last].offset+int64(pages[last].size) != int64(offset) ||
			pages[last].size >= defaultPageSize {
			pages = append(pages, pageLocation{offset: int64(offset)})
		}
		nextOp, offset = nextOp+1, offset+size
		location := &pages[len(pages)-1]
		location.nextOp, location.size = nextOp, location.size+size
	}
	return pages
}

// measureOp returns the size of the blocks of op at the start of data, or 0
// unless they are all intact.
func measureOp(data []byte, clusterID wire.ClusterID, op uint64) int {
	for size, nextIndex := 0, 0; ; {
		header, err := changestream.ParseBlock(data[size:])
		if err != nil || header.Op != op || int(header.FirstIndex) != nextIndex || header.ClusterID != clusterID {
			return 0
		}
		size, nextIndex = size+header.Size, nextIndex+header.ChangeCount
		if header.IsLast {
			return size
		}
	}
}

// getNextOp returns the op after the last written one, or 0 without files.
func (s *fileSet) getNextOp() uint64 {
	_, nextOp := s.getLastRun()
	return nextOp
}

// getLastRun returns the ops after the last gap, or zeros without files.
func (s *fileSet) getLastRun() (firstOp, nextOp uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.files) == 0 {
		return 0, 0
	}
	last := s.files[len(s.files)-1]
	return max(last.runStartOp, s.files[0].firstOp), last.getNextOp()
}

// findEarlierRuns returns the ranges of ops before the last gap. It reads the last file of each once.
func (s *fileSet) findEarlierRuns() (runs []catalog.OpRange) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	files := slices.Clone(s.files)
	for index := 1; index < len(files); index++ {
		last := files[index-1]
		if files[index].runStartOp == last.runStartOp {
			continue
		}
		if !last.isIndexed {
			s.mutex.Unlock()
			_, _ = s.readFrom(last.firstOp) // After a failure the run ends before this file.
			s.mutex.Lock()
		}
		if firstOp := max(last.runStartOp, files[0].firstOp); firstOp < last.getNextOp() {
			runs = append(runs, catalog.OpRange{FirstOp: firstOp, LastOp: last.getNextOp() - 1})
		}
	}
	return runs
}

func (s *fileSet) getTotalSize() (total int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range s.files {
		total += file.size
	}
	return total
}

// getBytesFrom returns the size of the files that hold op and the later ops.
func (s *fileSet) getBytesFrom(op uint64) (total int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range slices.Backward(s.files) {
		total += file.size
		if file.firstOp <= op {
			break
		}
	}
	return total
}

func (s *fileSet) getFileSize() int64 { return min(s.budget.getShareBytes()/minFileCount, maxFileSize) }

// getGuaranteedBytes returns the total size up to which no file is recycled.
func (s *fileSet) getGuaranteedBytes() int64 { return s.budget.getShareBytes() - s.getFileSize() }

// readFrom returns the verified blocks from op to the end of its page, or an
// empty page if op is missing, damaged or unreadable. The error is that of the file system.
func (s *fileSet) readFrom(op uint64) (found page, err error) {
	s.mutex.Lock()
	index := sort.Search(len(s.files), func(index int) bool { return s.files[index].firstOp > op }) - 1
	if index < 0 {
		s.mutex.Unlock()
		return page{}, nil
	}
	file := s.files[index]
	pages, isIndexed, endOp := file.pages, file.isIndexed, s.getExpectedEndOp(index)
	s.mutex.Unlock()
	defer func() {
		if len(found.data) == 0 && op < endOp && !archive.IsReadFailure(err) {
			s.recordDamage(file, catalog.OpRange{FirstOp: op, LastOp: endOp - 1})
		}
	}()
	if !isIndexed {
		data, err := vfs.ReadFile(s.fileSystem, file.getName(), nil)
		if err != nil {
			return page{}, err
		}
		pages = s.indexPages(data, file.firstOp)
		s.mutex.Lock()
		file.pages, file.isIndexed = pages, true
		s.mutex.Unlock()
	}
	index = sort.Search(len(pages), func(index int) bool { return pages[index].nextOp > op })
	if index == len(pages) {
		return page{}, nil
	}
	data, err := vfs.ReadRange(s.fileSystem, file.getName(), pages[index].offset, pages[index].size)
	if err != nil {
		return page{}, err
	}
	endOp = pages[index].nextOp // The later pages may be intact.
	data = skipToOp(data, op)
	intact := page{firstOp: op, nextOp: op, data: data[:0]}
	for size := measureOp(data, s.clusterID, op); size > 0; size = measureOp(data[len(intact.data):], s.clusterID,
		intact.nextOp) {
		intact.data, intact.nextOp = data[:len(intact.data)+size], intact.nextOp+1
	}
	return intact, nil
}

// skipToOp drops the blocks before op from the start of data.
func skipToOp(data []byte, op uint64) []byte {
	for {
		header, err := changestream.ParseHeader(data)
		if err != nil || header.Op >= op || header.Size > len(data) {
			return data
		}
		data = data[header.Size:]
	}
}

func (s *fileSet) writePage(next page) error {
	fileSize := s.getFileSize()
	if s.output == nil || next.firstOp != s.getNextOp() ||
		s.outputOffset > 0 && s.outputOffset+int64(len(next.data)) > fileSize {
		if err := s.startFile(next.firstOp, fileSize); err != nil {
			return err
		}
	}
	s.buffer = storage.GrowWriteBuffer(s.buffer, len(next.data), s.fileSystem.GetBlockSize())
	clear(s.buffer[copy(s.buffer, next.data):])
	if err := s.output.Write(s.buffer, s.outputOffset); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file := s.files[len(s.files)-1]
	file.pages = append(file.pages, pageLocation{nextOp: next.nextOp, offset: s.outputOffset, size: len(next.data)})
	s.outputOffset += int64(len(s.buffer))
	file.size, s.isUnsynced = max(file.size, s.outputOffset), true
	return nil
}

// startFile makes room for fileSize bytes, and recycles the last file that this frees.
func (s *fileSet) startFile(firstOp uint64, fileSize int64) error {
	if err := s.syncOutput(); err != nil {
		return err
	}
	s.closeOutput()
	file := &changeFile{firstOp: firstOp, runStartOp: firstOp, isIndexed: true, isNew: true}
	if runStartOp, nextOp := s.getLastRun(); nextOp == firstOp {
		file.runStartOp = runStartOp
	}
	for total := s.getTotalSize(); total > 0 && total+fileSize > s.budget.getShareBytes(); total = s.getTotalSize() {
		oldest := s.popOldestFile()
		if err := s.fileSystem.Rename(oldest.getName(), file.getName()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		file.size = oldest.size
	}
	output, err := s.fileSystem.Open(file.getName(), true)
	if err != nil {
		return err
	}
	s.output, s.outputOffset, s.syncedPageCount = output, 0, 0
	s.mutex.Lock()
	s.files = append(s.files, file)
	s.mutex.Unlock()
	return s.fileSystem.SyncDirectory()
}

// popOldestFile returns nil without files.
func (s *fileSet) popOldestFile() (oldest *changeFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.files) > 0 {
		oldest, s.files[0], s.files = s.files[0], nil, s.files[1:]
	}
	return oldest
}

func (s *fileSet) syncOutput() error {
	if !s.isUnsynced {
		return nil
	}
	s.isUnsynced = false
	err := s.output.Sync()
	if err == nil {
		s.syncedPageCount = len(s.files[len(s.files)-1].pages)
	}
	if errors.Is(err, vfs.ErrNoSpace) {
		// Unlike a write, a sync cannot be repeated: the kernel may have dropped the data.
		return fmt.Errorf("sync the recorded changes: %s", err.Error())
	}
	return err
}

// discardUnsyncedPages follows a failed write or sync, after which the content of output is unknown. The next
// write stores those pages in a new file if they are still cached, and otherwise leaves a gap.
func (s *fileSet) discardUnsyncedPages() {
	if s.output == nil {
		return
	}
	s.closeOutput()
	s.mutex.Lock()
	last := s.files[len(s.files)-1]
	last.pages = last.pages[:s.syncedPageCount]
	if s.syncedPageCount == 0 {
		s.files = s.files[:len(s.files)-1]
	}
	s.mutex.Unlock()
	if s.syncedPageCount == 0 {
		_ = s.fileSystem.Remove(last.getName()) // If it remains, the next start verifies its pages.
	}
}

func (s *fileSet) closeOutput() {
	if s.output != nil {
		_ = s.output.Close() // Only Sync reports the loss of data.
	}
	s.output, s.isUnsynced = nil, false
}

func (s *fileSet) removeAll() (err error) {
	s.closeOutput()
	for oldest := s.popOldestFile(); oldest != nil; oldest = s.popOldestFile() {
		err = errors.Join(err, s.fileSystem.Remove(oldest.getName()))
	}
	return err
}

// removeNewFiles deletes the files that this process has written.
func (s *fileSet) removeNewFiles() (err error) {
	s.closeOutput()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for last := len(s.files) - 1; last >= 0 && s.files[last].isNew; last-- {
		err = errors.Join(err, s.fileSystem.Remove(s.files[last].getName()))
		s.files = s.files[:last]
	}
	return errors.Join(err, s.fileSystem.SyncDirectory())
}
