package storage

import (
	"errors"
	"syscall"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	// maxBadBlockCount bounds the unreadable blocks of one file that count as corruption.
	maxBadBlockCount = 16
	// badBlockRetryCount is the number of rounds in which each of them must fail again.
	badBlockRetryCount = 8
	// unreadableFileName is the last log file that had errBadFirstBlock. It keeps that sector out of use.
	unreadableFileName = "unreadable-log"
)

var errBadFirstBlock = errors.New("the first block is unreadable, and the file has no other record")

// confirmBadFirstBlock reports whether the first block of file keeps failing between successful reads of the metadata,
// and no other block is unread. isRestRead says that readSegmentFile has succeeded.
func confirmBadFirstBlock(fileSystem vfs.FileSystem, file vfs.File, isRestRead bool) bool {
	blockSize := fileSystem.GetBlockSize()
	if size, err := file.GetSize(); err != nil || size > int64(blockSize) && !isRestRead {
		return false
	}
	metadataFile, err := fileSystem.Open(getCopyName(metadataFileName, 0), false)
	if err != nil {
		return false
	}
	defer vfs.CloseFile(metadataFile)
	reader := sectorReader{file: file, intactFile: metadataFile, blockSize: blockSize, badOffsets: []int64{0}}
	return reader.confirmBadBlocks()
}

// moveUnreadableFile follows the write of the metadata that records the damage.
func (s *logScan) moveUnreadableFile() error {
	if s.unreadableName == "" {
		return nil
	}
	if err := s.fileSystem.Rename(s.unreadableName, unreadableFileName); err != nil {
		return err
	}
	return s.fileSystem.SyncDirectory()
}

// readSegmentFile is vfs.ReadFile with zeros in place of bad sectors, which makes their records corrupt. A start voids
// the log after such a record, so an error that may pass, or that affects the whole device, is returned instead.
func readSegmentFile(fileSystem vfs.FileSystem, fileNumber uint32, buffer []byte) ([]byte, error) {
	return readFileWithBadSectors(fileSystem, getSegmentName(fileNumber), buffer)
}

func readFileWithBadSectors(fileSystem vfs.FileSystem, name string, buffer []byte) ([]byte, error) {
	data, err := vfs.ReadFile(fileSystem, name, buffer)
	if !errors.Is(err, syscall.EIO) {
		return data, err
	}
	file, openErr := fileSystem.Open(name, false)
	if openErr != nil {
		return nil, err
	}
	defer vfs.CloseFile(file)
	size, sizeErr := file.GetSize()
	if sizeErr != nil || size == 0 {
		return nil, err
	}
	reader := sectorReader{file: file, intactFile: file, blockSize: fileSystem.GetBlockSize(), intactOffset: -1}
	data = vfs.GrowBuffer(data, int(size), reader.blockSize)
	if !reader.tryReadRange(data, 0) || !reader.confirmBadBlocks() {
		return nil, err
	}
	return data[:size], nil
}

// readSyncedSegmentFile is readSegmentFile for recovery, as vfs.ReadSyncedFile is. A failed sync is never corruption.
func readSyncedSegmentFile(fileSystem vfs.FileSystem, fileNumber uint32, buffer []byte) ([]byte, error) {
	if err := vfs.SyncFile(fileSystem, getSegmentName(fileNumber)); err != nil {
		return nil, err
	}
	return readSegmentFile(fileSystem, fileNumber, buffer)
}

// sectorReader finds the unreadable blocks of a file.
type sectorReader struct {
	file       vfs.File
	blockSize  int
	badOffsets []int64
	// intactOffset is that of a readable block of intactFile, or -1.
	intactFile   vfs.File
	intactOffset int64
}

// tryReadRange bisects a range that fails with EIO. It reports false after another error or maxBadBlockCount.
func (r *sectorReader) tryReadRange(buffer []byte, offset int64) (isRead bool) {
	switch _, err := r.file.Read(buffer, offset); {
	case err == nil:
		r.intactOffset = offset
		return true
	case !errors.Is(err, syscall.EIO):
		return false
	case len(buffer) == r.blockSize:
		clear(buffer)
		r.badOffsets = append(r.badOffsets, offset)
		return len(r.badOffsets) <= maxBadBlockCount
	}
	middle := vfs.AlignUp(len(buffer)/2, r.blockSize)
	return r.tryReadRange(buffer[:middle], offset) && r.tryReadRange(buffer[middle:], offset+int64(middle))
}

// confirmBadBlocks reports whether there are badOffsets, and they keep failing between reads of intactFile.
func (r *sectorReader) confirmBadBlocks() bool {
	if len(r.badOffsets) == 0 || r.intactOffset < 0 {
		return false
	}
	block := vfs.AllocateBuffer(r.blockSize, r.blockSize)
	for round := range badBlockRetryCount {
		for _, offset := range r.badOffsets {
			if _, err := r.file.Read(block, offset); err == nil {
				return false
			}
		}
		for range 1 + round { // No periodic fault matches this sequence.
			if _, err := r.intactFile.Read(block, r.intactOffset); err != nil {
				return false
			}
		}
	}
	return true
}

// readEntries returns the records of entries, which are consecutive. After EIO it returns those of a prefix, so that
// only a first record that is itself unreadable causes an error.
func readEntries(fileSystem vfs.FileSystem, fileNumber uint32, entries []indexEntry) ([]byte, []indexEntry, error) {
	for {
		start, last := entries[0].offset, entries[len(entries)-1]
		data, err := vfs.ReadRange(fileSystem, getSegmentName(fileNumber), int64(start),
			int(last.offset+last.size-start))
		if !errors.Is(err, syscall.EIO) || len(entries) == 1 {
			return data, entries, err
		}
		entries = entries[:len(entries)/2]
	}
}
