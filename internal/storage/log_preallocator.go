package storage

import (
	"crypto/rand"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// An overwrite syncs twice as fast as a write that extends a file, and only overwrites overlap. Until the log has
// segments to recycle, the maintenance therefore writes a reserve of zero-filled files. They hold no record and have
// their own name prefix, so a start need not read them. See journal/312-preallocator.md.
const (
	reservePrefix = "reserve-"
	// maxReserveBytes holds about a minute of the on-sale.
	maxReserveBytes = 8 << 30
	// minPreallocatedCount spare files are preallocated even if no burst is expected.
	minPreallocatedCount = 2

	// zeroWriteSize bounds the time for which one write of zeros can delay a log write.
	zeroWriteSize = 256 << 10
	// zeroSyncSize bounds the unsynced zeros.
	zeroSyncSize          = 4 << 20
	maxZeroBytesPerSecond = 384 << 20
	// After a write of zeros that overlapped a log write, the next one waits for backoffSyncCount times the log's sync
	// latency. So the zeros delay about one in backoffSyncCount writes of a busy log, on any disk.
	backoffSyncCount = 16
	// maxBackoffDuration bounds the delay of the other maintenance.
	maxBackoffDuration = 50 * time.Millisecond
)

// logReserve belongs to the maintenance, except for the fields that Log.mutex guards.
type logReserve struct {
	// expectedBytes, isIncomplete and names are guarded by Log.mutex.
	expectedBytes int64
	isIncomplete  bool
	// names are those of the complete files.
	names []string

	// partialFile, if not nil, has partialName and partialSize bytes.
	partialFile vfs.File
	partialName string
	partialSize int64
	pacer       Pacer
	zeros       []byte
}

// syncMeter observes the log's writes. It is safe for concurrent use. A nil syncMeter reads no clock.
type syncMeter struct {
	startedCount, finishedCount atomic.Uint64
	// latency is the time.Duration of the last finished write.
	latency atomic.Int64
}

func (m *syncMeter) startWrite() (startTime time.Time) {
	if m == nil {
		return time.Time{}
	}
	m.startedCount.Add(1)
	return time.Now()
}

func (m *syncMeter) finishWrite(startTime time.Time) {
	if m != nil {
		m.latency.Store(int64(time.Since(startTime)))
		m.finishedCount.Add(1)
	}
}

// measureBackoff runs write and returns the time to wait before the next one.
func (m *syncMeter) measureBackoff(write func() error) (time.Duration, error) {
	finishedCount := m.finishedCount.Load()
	if err := write(); err != nil || m.startedCount.Load() == finishedCount {
		return 0, err
	}
	return min(backoffSyncCount*time.Duration(m.latency.Load()), maxBackoffDuration), nil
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
	for _, name := range names {
		if !strings.HasPrefix(name, reservePrefix) {
			continue
		}
		if spare, err := l.openSpareFile(name); err == nil {
			vfs.CloseFile(spare.file)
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
		vfs.CloseFile(file)
		return spareFile{}, err
	}
	return spareFile{file: file, size: size}, nil
}

func (l *Log) getReserveBytes() int64 {
	reserve := &l.maintenance.reserve
	return int64(len(reserve.names))*int64(l.options.SegmentSize) + reserve.partialSize
}

// popReserveName takes the newest file. If a write-back cache still holds its zeros, the log replaces them there, and
// the disk writes those blocks only once (journal/5140-disk-bandwidth.md).
func (l *Log) popReserveName() (name string, exists bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	reserve := &l.maintenance.reserve
	if len(reserve.names) == 0 {
		return "", false
	}
	last := len(reserve.names) - 1
	name, reserve.names = reserve.names[last], reserve.names[:last]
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

// resizeReserve deletes a file that the retention has no room for, or extends a missing one.
func (l *Log) resizeReserve() (hasProgressed bool, err error) {
	reserve, segmentSize := &l.maintenance.reserve, int64(l.options.SegmentSize)
	l.mutex.Lock()
	// The change feed may take half of the retention at any time. Deleting files then would stall a disk
	// that discards their blocks.
	limitBytes := min(l.getRetentionBytes(), l.options.RetentionBytes/2)
	maxCount := int((limitBytes-l.sumSegmentSizes())/segmentSize) - maxSpareCount
	surplusCount := len(reserve.names) - int((l.getRetentionBytes()-l.sumSegmentSizes())/segmentSize)
	reserve.isIncomplete = len(reserve.names) < min(maxCount, int(reserve.expectedBytes/segmentSize))
	isGrowing := reserve.isIncomplete || len(reserve.names)+l.countPreallocatedSpares() < minPreallocatedCount
	l.mutex.Unlock()
	if surplusCount > 0 {
		name, exists := l.popReserveName()
		if exists {
			return true, l.removeFile(name)
		}
	}
	if !isGrowing {
		return false, l.discardPartialReserveFile()
	}
	if err := l.extendReserve(); err != nil {
		return false, errors.Join(err, l.discardPartialReserveFile())
	}
	return true, nil
}

func (l *Log) extendReserve() (err error) {
	reserve, segmentSize := &l.maintenance.reserve, int64(l.options.SegmentSize)
	if reserve.partialFile == nil {
		reserve.partialName = reservePrefix + rand.Text()
		if reserve.partialFile, err = l.fileSystem.Open(reserve.partialName, true); err != nil {
			return err
		}
	}
	if reserve.zeros == nil {
		reserve.zeros = GrowWriteBuffer(nil, zeroWriteSize, l.fileSystem.GetBlockSize())
	}
	end := min(reserve.partialSize+zeroWriteSize, segmentSize)
	reserve.pacer.BytesPerSecond = maxZeroBytesPerSecond
	reserve.pacer.WaitForTurn(int(end - reserve.partialSize))
	backoff, err := l.syncs.measureBackoff(func() error {
		err := reserve.partialFile.Write(reserve.zeros[:end-reserve.partialSize], reserve.partialSize)
		if err == nil && (end%zeroSyncSize == 0 || end == segmentSize) {
			err = reserve.partialFile.Sync()
		}
		return err
	})
	if err != nil {
		return err
	}
	time.Sleep(backoff)
	reserve.partialSize = end
	if end == segmentSize {
		vfs.CloseFile(reserve.partialFile)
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
	vfs.CloseFile(reserve.partialFile)
	reserve.partialFile, reserve.partialSize = nil, 0
	return l.fileSystem.Remove(reserve.partialName)
}

// countPreallocatedSpares includes recycled segments, which end up to one write before SegmentSize.
// The caller holds mutex.
func (l *Log) countPreallocatedSpares() (count int) {
	for _, spare := range l.maintenance.spareFiles {
		if 2*spare.size >= int64(l.options.SegmentSize) {
			count++
		}
	}
	return count
}

// shouldSwitchToPrefilledFile reports that the log is extending a nearly empty
// file although a full spare is ready. A slow log would otherwise spend
// minutes in the file that Open created.
func (l *Log) shouldSwitchToPrefilledFile() bool {
	if !l.options.UseGoroutines || l.writtenSize > int64(l.writeOffset) || l.writeOffset > l.options.SegmentSize/8 {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.countPreallocatedSpares() > 0
}
