package storage

import (
	"crypto/rand"
	"errors"
	"strings"
	"time"
)

// An overwrite syncs twice as fast as a write that extends a file, but prefilling beside a busy log
// lengthens its tail. So an idle log writes a reserve of zero-filled files for the burst that it expects.
// They hold no record and have their own name prefix, so a start need not read them. See
// journal/193-log-reserve.md.
const (
	reservePrefix = "reserve-"
	// maxReserveBytes holds about a minute of the on-sale.
	maxReserveBytes       = 8 << 30
	reserveBytesPerSecond = 384 << 20
	// The reserve grows once the log has stayed below maxIdleLogBytesPerSecond for reserveIdleDuration.
	maxIdleLogBytesPerSecond = 16 << 20
	reserveIdleDuration      = time.Second
)

// logReserve belongs to the maintenance, except for the fields that Log.mutex guards.
type logReserve struct {
	// expectedBytes, isGrowing and names are guarded by Log.mutex.
	expectedBytes int64
	isGrowing     bool
	// names are those of the complete files.
	names []string

	// partialFile, if not nil, has partialName and partialSize bytes.
	partialFile File
	partialName string
	partialSize int64
	// busyTime is when the log was last seen above maxIdleLogBytesPerSecond.
	busyTime time.Time
}

// SetExpectedBytes announces a burst of that size, for which the log prepares space within its retention.
// It does not block.
func (l *Log) SetExpectedBytes(expectedBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.maintenance.reserve.expectedBytes = min(expectedBytes, maxReserveBytes)
}

// adoptReserve keeps the complete files of an earlier process, and deletes the others.
func (l *Log) adoptReserve() error {
	names, err := l.fileSystem.List()
	if err != nil {
		return err
	}
	reserve := &l.maintenance.reserve
	reserve.busyTime = time.Now()
	for _, name := range names {
		if !strings.HasPrefix(name, reservePrefix) {
			continue
		}
		if spare, err := l.openSpareFile(name); err == nil {
			closeFile(spare.file)
			if spare.size == int64(l.options.SegmentSize) {
				reserve.names = append(reserve.names, name)
				continue
			}
		}
		if err := l.fileSystem.Remove(name); err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) openSpareFile(name string) (spareFile, error) {
	file, err := l.fileSystem.Open(name, false)
	if err != nil {
		return spareFile{}, err
	}
	size, err := file.GetSize()
	if err != nil {
		closeFile(file)
		return spareFile{}, err
	}
	return spareFile{file: file, size: size}, nil
}

func (l *Log) getReserveBytes() int64 {
	reserve := &l.maintenance.reserve
	return int64(len(reserve.names))*int64(l.options.SegmentSize) + reserve.partialSize
}

func (l *Log) popReserveName() (name string, exists bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	reserve := &l.maintenance.reserve
	if len(reserve.names) == 0 {
		return "", false
	}
	name, reserve.names = reserve.names[0], reserve.names[1:]
	return name, true
}

// obtainSpareFile turns a complete file of the reserve into a spare file, or creates an empty one.
func (l *Log) obtainSpareFile() (spareFile, error) {
	name, exists := l.popReserveName()
	if !exists {
		return l.createSpareFile()
	}
	number := l.allocateFileNumber()
	if err := l.fileSystem.Rename(name, getSegmentName(number)); err != nil {
		return spareFile{}, err
	}
	if err := l.fileSystem.SyncDirectory(); err != nil {
		return spareFile{}, err
	}
	spare, err := l.openSpareFile(getSegmentName(number))
	spare.number = number
	return spare, err
}

// resizeReserve deletes a file that the retention has no room for, or writes a step of a missing one.
func (l *Log) resizeReserve() (hasProgressed bool, err error) {
	reserve, segmentSize := &l.maintenance.reserve, int64(l.options.SegmentSize)
	l.mutex.Lock()
	// The change feed may take half of the retention at any time. Deleting files then would stall a disk
	// that discards their blocks.
	limitBytes := min(l.getRetentionBytes(), l.options.RetentionBytes/2)
	maxCount := int((limitBytes-l.sumSegmentSizes())/segmentSize) - maxSpareCount
	surplusCount := len(reserve.names) - int((l.getRetentionBytes()-l.sumSegmentSizes())/segmentSize)
	if l.maintenance.prefill.measureLogRate() >= maxIdleLogBytesPerSecond {
		reserve.busyTime = time.Now()
	}
	isGrowing := len(reserve.names) < min(maxCount, int(reserve.expectedBytes/segmentSize))
	reserve.isGrowing = isGrowing
	l.mutex.Unlock()
	if surplusCount > 0 {
		name, exists := l.popReserveName()
		if exists {
			return true, l.fileSystem.Remove(name)
		}
	}
	switch {
	case !isGrowing:
		return false, l.discardPartialReserveFile()
	case time.Since(reserve.busyTime) < reserveIdleDuration:
		return false, nil
	}
	if err := l.extendReserve(); err != nil {
		return false, errors.Join(err, l.discardPartialReserveFile())
	}
	return true, nil
}

func (l *Log) extendReserve() (err error) {
	reserve, prefill, segmentSize := &l.maintenance.reserve, &l.maintenance.prefill, int64(l.options.SegmentSize)
	if reserve.partialFile == nil {
		reserve.partialName = reservePrefix + rand.Text()
		if reserve.partialFile, err = l.fileSystem.Open(reserve.partialName, true); err != nil {
			return err
		}
	}
	prefill.pacer.BytesPerSecond = reserveBytesPerSecond
	end := min(reserve.partialSize+prefillStepSize, segmentSize)
	if err := prefill.writeZeros(reserve.partialFile, reserve.partialSize, end, l.fileSystem.GetBlockSize()); err != nil {
		return err
	}
	reserve.partialSize = end
	if end == segmentSize {
		closeFile(reserve.partialFile)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		reserve.names, reserve.partialFile, reserve.partialSize = append(reserve.names, reserve.partialName), nil, 0
	}
	return nil
}

func (l *Log) discardPartialReserveFile() error {
	reserve := &l.maintenance.reserve
	if reserve.partialFile == nil {
		return nil
	}
	closeFile(reserve.partialFile)
	reserve.partialFile, reserve.partialSize = nil, 0
	return l.fileSystem.Remove(reserve.partialName)
}
