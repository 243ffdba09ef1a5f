package storage

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"slices"
	"time"
)

const (
	// minSpareCount files are kept ready, so that a segment switch needs no directory operation.
	minSpareCount = 3
	// maxSpareCount files count against the retention; further ones are deleted.
	maxSpareCount = 4
	// maxIndexedSegmentCount bounds the memory of the indexes of old segments.
	maxIndexedSegmentCount = 256
	// maintenanceInterval is the retry delay after a failure.
	maintenanceInterval = time.Second
)

// spareFile is an open, durable segment file without a valid first record.
type spareFile struct {
	number uint32
	file   File
	// size is the length that has been written before.
	size int64
}

// logMaintenance is the state of archiving, recycling and preparing segments.
// Log.mutex guards it.
type logMaintenance struct {
	// retiredFileNumbers await erasure in this order, so that a segment never
	// outlives a later one that voids part of it.
	retiredFileNumbers []uint32
	spareFiles         []spareFile
	lastFileNumber     uint32
	archivedOp         uint64
	lastError          error
	prefill            prefillState

	// The channels are nil unless a goroutine runs the maintenance.
	wake, stop, done chan struct{}
}

func (l *Log) initializeMaintenance(scan *logScan) (err error) {
	l.maintenance = logMaintenance{retiredFileNumbers: scan.unusedFileNumbers, lastFileNumber: scan.lastFileNumber}
	if l.maintenance.archivedOp, err = l.findArchivedOp(); err != nil {
		return err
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
		lastFlush := time.Now()
		for {
			shouldFlush := time.Since(lastFlush) >= archiveFlushInterval
			if shouldFlush {
				lastFlush = time.Now()
			}
			l.runMaintenance(shouldFlush)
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
		closeFile(spare.file)
	}
	m.spareFiles = nil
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
		l.runMaintenance(false)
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
func (l *Log) runMaintenance(shouldFlushArchive bool) {
	var directoryError, archiveError error
	for hasProgressed := true; hasProgressed && !l.isStopping(); {
		l.retireSegments()
		hasProgressed, directoryError = l.eraseRetiredFile()
		if !hasProgressed && directoryError == nil && l.options.UseGoroutines {
			hasProgressed, directoryError = l.addSpareFile()
		}
		if !hasProgressed && archiveError == nil {
			hasProgressed, archiveError = l.archiveNextRange(shouldFlushArchive)
			shouldFlushArchive = false
		}
		if !hasProgressed && directoryError == nil && l.options.UseGoroutines {
			hasProgressed, directoryError = l.prefillSpareFile()
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.maintenance.lastError = errors.Join(directoryError, archiveError)
}

// retireSegments removes the oldest segments from the log while it exceeds the retention.
func (l *Log) retireSegments() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	m := &l.maintenance
	total := l.sumSegmentSizes()
	if l.options.UseGoroutines {
		total += maxSpareCount * int64(l.options.SegmentSize)
	}
	for total > l.retentionBytes && len(l.segments) > 1 {
		oldest := l.segments[0]
		needsArchiving := l.options.Archive != nil && oldest.lastOp >= max(oldest.firstOp, m.archivedOp+1)
		if oldest.lastOp > l.reclaimableOp || needsArchiving {
			break
		}
		total -= oldest.size
		l.segments[0] = nil
		l.segments = l.segments[1:]
		m.retiredFileNumbers = append(m.retiredFileNumbers, oldest.fileNumber)
	}
	for _, segment := range l.segments[:max(0, len(l.segments)-maxIndexedSegmentCount)] {
		if segment.lastOp <= l.reclaimableOp {
			segment.index, segment.isIndexed = nil, false
		}
	}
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
	file, err := l.fileSystem.Open(name, false)
	var size int64
	if err == nil {
		size, err = file.GetSize()
	}
	if err == nil && size > 0 {
		err = file.WriteDurably(AllocateBuffer(int(min(size, recordHeaderSize)), l.fileSystem.GetBlockSize()), 0)
	}
	if err == nil && isSurplus {
		err = l.fileSystem.Remove(name)
	}
	if err != nil || isSurplus {
		closeFile(file)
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

// addSpareFile creates a spare file if there are too few.
func (l *Log) addSpareFile() (bool, error) {
	m := &l.maintenance
	l.mutex.Lock()
	hasEnough := len(m.spareFiles) >= minSpareCount
	l.mutex.Unlock()
	if hasEnough {
		return false, nil
	}
	spare, err := l.createSpareFile()
	if err != nil {
		return false, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	m.spareFiles = append(m.spareFiles, spare)
	return true, nil
}

func (l *Log) createSpareFile() (spareFile, error) {
	l.mutex.Lock()
	l.maintenance.lastFileNumber++
	number := l.maintenance.lastFileNumber
	l.mutex.Unlock()
	file, err := l.fileSystem.Open(getSegmentName(number), true)
	if err != nil {
		return spareFile{}, err
	}
	if err := l.fileSystem.SyncDirectory(); err != nil {
		closeFile(file)
		return spareFile{}, err
	}
	return spareFile{number: number, file: file}, nil
}

// takeSpareFile returns the largest spare file. It creates one if the
// maintenance has fallen behind.
func (l *Log) takeSpareFile() (spareFile, error) {
	l.mutex.Lock()
	spare, ok := l.maintenance.removeLargestSpare(math.MaxInt64)
	l.mutex.Unlock()
	if ok {
		return spare, nil
	}
	return l.createSpareFile()
}

// removeLargestSpare removes the largest spare file that is smaller than sizeLimit.
func (m *logMaintenance) removeLargestSpare(sizeLimit int64) (spareFile, bool) {
	slices.SortStableFunc(m.spareFiles, func(a, b spareFile) int { return cmp.Compare(b.size, a.size) })
	for index, spare := range m.spareFiles {
		if spare.size < sizeLimit {
			m.spareFiles = slices.Delete(m.spareFiles, index, index+1)
			return spare, true
		}
	}
	return spareFile{}, false
}
