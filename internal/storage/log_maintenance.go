package storage

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	// minSpareCount files are kept ready, so that a segment switch needs no directory operation.
	minSpareCount = 3
	// maxSpareCount files count against the retention; further ones are deleted.
	maxSpareCount = 4
	// maxIndexedSegmentCount bounds the memory of the indexes of old segments.
	maxIndexedSegmentCount = 256
	// maxLoadedIndexCount further ones are kept for the readers of older segments.
	maxLoadedIndexCount = 32
	// maintenanceInterval is the retry delay after a failure.
	maintenanceInterval = time.Second
	// spaceReleaseDelay is the time for a file system to free the blocks of a deleted file in the background.
	spaceReleaseDelay = 500 * time.Millisecond
	// A segment is truncated if more than 1/maxUnusedSizeDivisor of it is unused.
	maxUnusedSizeDivisor = 8
)

// spareFile is an open, durable segment file without a valid first record.
type spareFile struct {
	number uint32
	file   vfs.File
	// size is the length that has been written before.
	size int64
}

// logMaintenance is the state of recycling and preparing segments.
// Log.mutex guards it.
type logMaintenance struct {
	// retiredFileNumbers await erasure in this order, so that a segment never
	// outlives a later one that voids part of it.
	retiredFileNumbers []uint32
	spareFiles         []spareFile
	lastFileNumber     uint32
	lastError          error
	reserve            logReserve
	// extentFile holds recordedExtent. extentMutex guards both, and is locked before Log.mutex.
	extentMutex    sync.Mutex
	extentFile     *mirroredFile
	recordedExtent logExtent
	// repairPrepares is the latest argument of RepairRecords, until applyRepairs takes it.
	repairPrepares []*wire.Prepare
	// refill needs no lock. refillOp is the next op that it takes, or 0.
	refill   segmentRefill
	refillOp uint64
	// archivedPrepares is the next result of TakeArchivedRecords.
	archivedPrepares []*wire.Prepare
	// releaseTime is when the maintenance last deleted or shortened a file. It is zero without Options.UseGoroutines.
	releaseTime time.Time
	// deletedFileCheckTime and deletedFileError belong to detectDeletedFiles.
	deletedFileCheckTime time.Time
	deletedFileError     error

	// The channels are nil unless a goroutine runs the maintenance.
	wake, stop, done chan struct{}
}

func (l *Log) initializeMaintenance(scan *logScan) (err error) {
	l.maintenance = logMaintenance{retiredFileNumbers: scan.unusedFileNumbers, lastFileNumber: scan.lastFileNumber}
	if err := errors.Join(l.loadExtent(), l.removeRepairFile()); err != nil {
		return err
	}
	if l.options.UseGoroutines {
		if err := l.adoptReserve(); err != nil {
			return err
		}
	}
	// Reusing a file lets a replica start on a full disk.
	_, err = l.eraseRetiredFile()
	return err
}

func (l *Log) startMaintenance() {
	if !l.options.UseGoroutines {
		return
	}
	m := &l.maintenance
	m.wake, m.stop, m.done = make(chan struct{}, 1), make(chan struct{}), make(chan struct{})
	go func() {
		defer close(m.done)
		ticker := time.NewTicker(maintenanceInterval)
		defer ticker.Stop()
		for {
			l.runMaintenance()
			select {
			case <-m.wake:
			case <-ticker.C:
			case <-m.stop:
				return
			}
		}
	}()
}

func (l *Log) stopMaintenance() {
	m := &l.maintenance
	if m.stop != nil && !l.isStopping() {
		close(m.stop)
		<-m.done
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, spare := range m.spareFiles {
		vfs.CloseFile(spare.file)
	}
	m.spareFiles = nil
	vfs.CloseFile(m.reserve.partialFile)
}

func (l *Log) isStopping() bool {
	select {
	case <-l.maintenance.stop:
		return true
	default:
		return false
	}
}

// requestMaintenance follows each segment switch.
func (l *Log) requestMaintenance() {
	if l.options.UseGoroutines {
		l.wakeMaintenance()
	} else {
		l.runUploaders(passWoken)
		l.runMaintenance()
	}
}

func (l *Log) wakeMaintenance() {
	select {
	case l.maintenance.wake <- struct{}{}:
	default:
	}
}

// runMaintenance works until nothing is left to do. A failure is safe to retry
// and only lets the log grow, so it is reported in the status.
func (l *Log) runMaintenance() {
	var err, recordErr error
	repairErr := errors.Join(l.detectDeletedFiles(), l.applyRepairs())
	for hasProgressed, hasErased := true, false; hasProgressed && !l.isStopping(); {
		// A retired file counts neither as log nor as free space, so a measurement would retire further segments.
		if !hasErased && !l.isSpaceReleasePending() {
			l.updateDiskLimit()
		}
		truncateErr := l.truncateShortSegments()
		if l.options.UseGoroutines {
			l.retireSegments()
		} else {
			l.listAndRetireSegments()
		}
		recordErr = errors.Join(truncateErr, l.recordExtent(false))
		hasErased, err = l.eraseRetiredFile()
		hasProgressed = hasErased
		if !hasProgressed && err == nil && l.options.UseGoroutines {
			hasProgressed, err = l.addSpareFile()
		}
		if !hasProgressed && err == nil && l.options.UseGoroutines {
			hasProgressed, err = l.resizeReserve()
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.maintenance.lastError = errors.Join(err, recordErr, repairErr)
}

// isSpaceReleasePending reports whether the file system may not count the last freed blocks as available yet.
func (l *Log) isSpaceReleasePending() bool {
	return l.options.UseGoroutines && time.Since(l.maintenance.releaseTime) < spaceReleaseDelay
}

// removeFile deletes a file for the maintenance.
func (l *Log) removeFile(name string) error {
	defer l.recordSpaceRelease()
	return l.fileSystem.Remove(name)
}

func (l *Log) recordSpaceRelease() {
	if l.options.UseGoroutines {
		l.maintenance.releaseTime = time.Now()
	}
}

// truncateShortSegments frees the unused part of each segment that a start or a truncation has ended early.
func (l *Log) truncateShortSegments() error {
	var shortSegments []*segment
	l.mutex.Lock()
	for _, segment := range l.segments {
		if segment.usedSize > 0 && segment.usedSize < segment.size-segment.size/maxUnusedSizeDivisor {
			shortSegments = append(shortSegments, segment)
		}
	}
	l.mutex.Unlock()
	// Only the maintenance recycles files, so each of these still belongs to its segment.
	for _, segment := range shortSegments {
		name, size := getSegmentName(segment.fileNumber), vfs.AlignUp(segment.usedSize, l.fileSystem.GetBlockSize())
		if isShared, err := l.isFileShared(name); err != nil {
			return err
		} else if isShared { // It may be the last file of an uncompared log, which has recorded its size.
			continue
		}
		if err := vfs.TruncateFile(l.fileSystem, name, size); err != nil {
			return err
		}
		l.recordSpaceRelease()
		l.mutex.Lock()
		segment.size, segment.usedSize = size, size
		l.mutex.Unlock()
	}
	return nil
}

// eraseRetiredFile overwrites the first record of the oldest retired file, and
// then keeps the file as a spare or deletes it.
func (l *Log) eraseRetiredFile() (bool, error) {
	m := &l.maintenance
	l.mutex.Lock()
	retired, isSurplus := m.retiredFileNumbers, len(m.spareFiles) >= maxSpareCount
	l.mutex.Unlock()
	if len(retired) == 0 {
		return false, nil
	}
	name := getSegmentName(retired[0])
	if err := l.unlinkSharedFile(name); err != nil {
		return false, err
	}
	file, err := l.fileSystem.Open(name, false)
	var size int64
	if err == nil {
		size, err = vfs.GetWrittenSize(file)
	}
	// A file from a larger retention is surplus, because it counts as one segment and occupies more than two.
	isSurplus = isSurplus || size > 2*int64(max(l.options.SegmentSize, minDefaultSegmentSize))
	if err == nil && size > 0 {
		err = file.WriteDurably(vfs.AllocateBuffer(int(min(size, recordHeaderSize)), l.fileSystem.GetBlockSize()), 0)
	}
	if err == nil && isSurplus {
		err = l.removeFile(name)
	}
	if err != nil || isSurplus {
		vfs.CloseFile(file)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	m.retiredFileNumbers = m.retiredFileNumbers[1:]
	if err == nil && !isSurplus {
		m.spareFiles = append(m.spareFiles, spareFile{number: retired[0], file: file, size: size})
	}
	return true, nil
}

// addSpareFile adds a spare file if there are too few, or replaces the smallest one by a file of the reserve.
func (l *Log) addSpareFile() (bool, error) {
	m := &l.maintenance
	l.mutex.Lock()
	isNeeded := len(m.spareFiles) < minSpareCount ||
		len(m.reserve.names) > 0 && l.countPreallocatedSpares() < minSpareCount
	l.mutex.Unlock()
	if !isNeeded {
		return false, nil
	}
	spare, err := l.obtainSpareFile()
	if err != nil {
		return false, err
	}
	l.mutex.Lock()
	m.spareFiles = append(m.spareFiles, spare)
	if count := len(m.spareFiles); count <= minSpareCount || count == l.countPreallocatedSpares() {
		l.mutex.Unlock()
		return true, nil
	}
	smallest := m.removeSpare(len(m.spareFiles) - 1)
	l.mutex.Unlock()
	vfs.CloseFile(smallest.file)
	return true, l.fileSystem.Remove(getSegmentName(smallest.number))
}

func (l *Log) allocateFileNumber() uint32 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.maintenance.lastFileNumber++
	return l.maintenance.lastFileNumber
}

func (l *Log) createSpareFile() (spareFile, error) {
	number := l.allocateFileNumber()
	file, err := l.fileSystem.Open(getSegmentName(number), true)
	if err != nil {
		return spareFile{}, err
	}
	if err := l.fileSystem.SyncDirectory(); err != nil {
		vfs.CloseFile(file)
		return spareFile{}, err
	}
	return spareFile{number: number, file: file}, nil
}

// takeSpareFile returns the largest spare file. It obtains one if the
// maintenance has fallen behind.
func (l *Log) takeSpareFile() (spareFile, error) {
	l.mutex.Lock()
	if len(l.maintenance.spareFiles) > 0 {
		defer l.mutex.Unlock()
		return l.maintenance.removeSpare(0), nil
	}
	l.mutex.Unlock()
	return l.obtainSpareFile()
}

// removeSpare removes the spare file at index in the order of descending size.
func (m *logMaintenance) removeSpare(index int) spareFile {
	slices.SortStableFunc(m.spareFiles, func(a, b spareFile) int { return cmp.Compare(b.size, a.size) })
	spare := m.spareFiles[index]
	m.spareFiles = slices.Delete(m.spareFiles, index, index+1)
	return spare
}
