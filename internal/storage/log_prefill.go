package storage

import (
	"errors"
	"time"
)

// A write that extends a file must also sync the file's metadata, which takes
// about half as long again as overwriting. Until the log reaches its retention
// there is nothing to recycle, so the maintenance writes zeros to spare files
// first. See journal/040-wal-write-mode.md.
const (
	// prefilledSpareCount is below minSpareCount, so that a spare stays available
	// while another one is being written.
	prefilledSpareCount = minSpareCount - 1
	// prefillWriteSize bounds the time for which one write can delay the log's.
	prefillWriteSize = 256 << 10
	// prefillStepSize is the amount after which a file is synced and available again.
	prefillStepSize = 4 << 20
	// The prefill runs at a constant rate, and stops while the log needs more than three quarters of it.
	// Doubling the writes of a busier log lowers its median latency but raises its p99.
	prefillBytesPerSecond = 32 << 20
	// logRateInterval is the shortest interval over which the log's rate is measured.
	logRateInterval = 50 * time.Millisecond
)

type prefillState struct {
	// appendedBytes counts the log's writes since measuredAt. Log.mutex guards it.
	appendedBytes int64

	// The maintenance goroutine owns the remaining fields.
	measuredAt        time.Time
	logBytesPerSecond int64
	pacer             Pacer
	zeros             []byte
}

// measureLogRate requires Log.mutex.
func (p *prefillState) measureLogRate() int64 {
	if elapsed := time.Since(p.measuredAt); elapsed >= logRateInterval {
		p.logBytesPerSecond = int64(float64(p.appendedBytes) / elapsed.Seconds())
		p.appendedBytes, p.measuredAt = 0, time.Now()
	}
	return p.logBytesPerSecond
}

// prefillSpareFile extends one spare file by a step, unless enough are full.
func (l *Log) prefillSpareFile() (bool, error) {
	m, segmentSize := &l.maintenance, int64(l.options.SegmentSize)
	l.mutex.Lock()
	logBytesPerSecond := m.prefill.measureLogRate()
	var spare spareFile
	var ok bool
	if logBytesPerSecond < prefillBytesPerSecond*3/4 && m.countFullSpares(segmentSize) < prefilledSpareCount {
		spare, ok = m.removeLargestSpare(segmentSize)
	}
	l.mutex.Unlock()
	if !ok {
		return false, nil
	}
	m.prefill.pacer.BytesPerSecond = prefillBytesPerSecond
	end := min(spare.size+prefillStepSize, segmentSize)
	err := m.prefill.writeZeros(spare.file, spare.size, end, l.fileSystem.GetBlockSize())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case err == nil:
		spare.size = end
	case !errors.Is(err, ErrNoSpace):
		// The content is unknown after a failed sync, so the file is erased again.
		closeFile(spare.file)
		m.retiredFileNumbers = append(m.retiredFileNumbers, spare.number)
		return false, err
	}
	m.spareFiles = append(m.spareFiles, spare)
	return err == nil, err
}

func (p *prefillState) writeZeros(file File, start, end int64, blockSize int) error {
	if p.zeros == nil {
		p.zeros = growWriteBuffer(nil, prefillWriteSize, blockSize)
	}
	for offset := start &^ int64(blockSize-1); offset < end; offset += int64(len(p.zeros)) {
		zeros := p.zeros[:min(int64(len(p.zeros)), end-offset)]
		p.pacer.WaitForTurn(len(zeros))
		if err := file.Write(zeros, offset); err != nil {
			return err
		}
	}
	return file.Sync()
}

func (m *logMaintenance) countFullSpares(segmentSize int64) int {
	count := 0
	for _, spare := range m.spareFiles {
		if spare.size >= segmentSize {
			count++
		}
	}
	return count
}

// shouldSwitchToPrefilledFile reports that the log is extending a nearly empty
// file although a full spare is ready. A slow log would otherwise spend
// minutes in the file that Open created.
func (l *Log) shouldSwitchToPrefilledFile() bool {
	segmentSize := int64(l.options.SegmentSize)
	if !l.options.UseGoroutines || l.writtenSize > 0 || int64(l.writeOffset) > segmentSize/8 {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.maintenance.countFullSpares(segmentSize) > 0
}
