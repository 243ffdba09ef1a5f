package storage

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/catalog"
)

const (
	// maxArchiveFileSize is the ArchiveFile.RawSize at which an object is full.
	maxArchiveFileSize = 8 << 20
	// maxConcurrentUploadCount is the number of objects that are compressed and written at once.
	maxConcurrentUploadCount = 4
	// archiveIOSize is the size of one read of the log.
	archiveIOSize = 256 << 10
	// Reads of the disk run at a multiple of the log's rate, so that a backlog shrinks without bursts that would delay
	// the log's writes.
	archiveRateFactor        = 3
	minArchiveBytesPerSecond = 128 << 20
	// logRateInterval is the shortest interval over which the log's rate is measured.
	logRateInterval = 50 * time.Millisecond
)

var errArchiverAbandoned = errors.New("the log was closed before it was archived")

func (l *Log) getArchiveFileSize() int {
	return min(cmp.Or(l.options.SegmentSize, maxArchiveFileSize), maxArchiveFileSize)
}

// uploadNextFiles uploads some objects after archivedOp. None spans two segments, so that each frees one.
func (u *uploader) uploadNextFiles(mustBeFull bool) error {
	l := u.log
	var contents [][]*wire.Prepare
	for nextOp := u.archivedOp + 1; len(contents) < maxConcurrentUploadCount; {
		ops, isFull := l.findFileRange(nextOp, l.getArchiveFileSize())
		if ops.FirstOp == 0 || !isFull && mustBeFull {
			break
		}
		prepares, lastOp, err := u.readFileContent(ops, len(contents))
		if err != nil && len(contents) > 0 {
			break
		} else if errors.Is(err, ErrCorrupt) {
			u.skipCorruptRecord(ops.FirstOp)
			return nil
		} else if err != nil {
			return err
		}
		contents, nextOp, mustBeFull = append(contents, prepares), lastOp+1, mustBeFull || !isFull
	}
	return u.uploadFiles(contents...)
}

// findFileRange is findCommittedRange, up to the op that reaches maxSize. isFull says that later ops do not fit.
func (l *Log) findFileRange(minOp uint64, maxSize int) (ops catalog.OpRange, isFull bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if ops = l.findCommittedRange(minOp); ops.FirstOp == 0 {
		return ops, false
	}
	segment, size := l.findSegment(ops.FirstOp), 0
	for op := ops.FirstOp; op <= ops.LastOp && op-segment.firstOp < uint64(len(segment.index)); op++ {
		if size += int(segment.index[op-segment.firstOp].size); size >= maxSize {
			return catalog.OpRange{FirstOp: ops.FirstOp, LastOp: op}, true
		}
	}
	return ops, ops.LastOp == segment.lastOp
}

// readFileContent returns the first of ops, up to a full object or an unreadable record. They are valid until the next
// call with bufferIndex.
func (u *uploader) readFileContent(
	ops catalog.OpRange, bufferIndex int,
) (prepares []*wire.Prepare, lastOp uint64, _ error) {
	l := u.log
	u.buffers[bufferIndex] = u.buffers[bufferIndex][:0]
	for size := 0; ops.FirstOp <= ops.LastOp && size < l.getArchiveFileSize(); {
		next, err := u.readNextPrepares(ops, &u.buffers[bufferIndex])
		if err != nil && len(prepares) == 0 {
			return nil, 0, err
		} else if err != nil {
			break
		}
		for _, prepare := range next {
			size += len(prepare.Bytes)
		}
		prepares, ops.FirstOp = append(prepares, next...), ops.FirstOp+uint64(len(next))
	}
	return prepares, ops.FirstOp - 1, nil
}

// readNextPrepares reads the disk only if the memory lacks the first of ops.
func (u *uploader) readNextPrepares(ops catalog.OpRange, buffer *[]byte) (prepares []*wire.Prepare, err error) {
	l := u.log
	if prepare := l.archiver.recent.copyPrepare(l.getView(ops.FirstOp), ops.FirstOp, buffer); prepare != nil {
		return []*wire.Prepare{prepare}, nil
	}
	if u.pacer.BytesPerSecond, err = l.getArchiveRate(); err == nil {
		prepares, err = l.readRecords(ops.FirstOp, ops.LastOp, archiveIOSize)
	}
	for _, prepare := range prepares {
		u.pacer.WaitForTurn(len(prepare.Bytes))
	}
	return prepares, err
}

// uploadFiles creates an object of each of contents. They appear in order, so that a crash leaves no gap.
func (u *uploader) uploadFiles(contents ...[]*wire.Prepare) error {
	// After a forced quorum during this pass, contents may have ops of the next history. The next pass has its ID.
	if u.log.getHistoryID() != u.historyID {
		return nil
	}
	waitForPrevious := func() error { return nil }
	for _, prepares := range contents {
		file, waitForParent := NewArchiveFile(u.historyID, prepares), waitForPrevious
		upload := sync.OnceValue(func() error {
			err := file.Upload(u.store, u.log.getArchiveOrigin(), prepares, waitForParent)
			if err == nil && !u.storeID.IsZero() { // The volume may have changed during a long pass.
				err = CheckStore(u.store, catalog.Store{Location: u.log.GetLocation(u.store.String()), ID: u.storeID})
			}
			if err = cmp.Or(waitForParent(), err); err == nil {
				u.recordUpload(file, prepares)
			}
			return err
		})
		if waitForPrevious = upload; u.log.options.UseGoroutines {
			go func() { _ = upload() }() // The next upload returns the error.
		} else if err := upload(); err != nil {
			return err
		}
	}
	return waitForPrevious()
}

func (l *Log) getArchiveOrigin() ArchiveOrigin {
	return ArchiveOrigin{l.identity.ConfigurationHash, uint64(l.identity.ReplicaCount), l.identity.ClusterID}
}

func (u *uploader) recordUpload(file ArchiveFile, prepares []*wire.Prepare) {
	u.addObject(file.GetName(), file.GetOps())
	if file.LastOp > u.loggableFile.LastOp && slices.ContainsFunc(prepares, (*wire.Prepare).HasPacks) {
		u.log.mutex.Lock()
		defer u.log.mutex.Unlock()
		u.loggableFile = file
	}
}

type logRateMeter struct {
	// appendedBytes counts the log's writes since measurementTime.
	appendedBytes   int64
	measurementTime time.Time
	bytesPerSecond  int64
}

func (m *logRateMeter) measureRate() int64 {
	if elapsed := time.Since(m.measurementTime); elapsed >= logRateInterval {
		m.bytesPerSecond = int64(float64(m.appendedBytes) / elapsed.Seconds())
		m.appendedBytes, m.measurementTime = 0, time.Now()
	}
	return m.bytesPerSecond
}

// getArchiveRate returns 0, which is unlimited, without Options.UseGoroutines and during Close.
func (l *Log) getArchiveRate() (int64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.archiver.isAbandoned:
		return 0, errArchiverAbandoned
	case !l.options.UseGoroutines || l.isStopping():
		return 0, nil
	}
	return max(archiveRateFactor*l.archiver.logRate.measureRate(), minArchiveBytesPerSecond), nil
}
