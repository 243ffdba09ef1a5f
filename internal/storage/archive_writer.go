package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	// archiveIOSize is the size of one read of the log and one write of the archive.
	archiveIOSize = 256 << 10
	// Archiving runs at a multiple of the log's rate, so that it keeps up without
	// bursts that would delay the log's writes.
	archiveRateFactor        = 3
	minArchiveBytesPerSecond = 128 << 20
)

// writeArchiveFile archives the ops from firstOp up to lastOp or a corrupt record. It returns
// ErrCorrupt, and creates no file, if that record is at or before minLastOp.
func (l *Log) writeArchiveFile(firstOp, minLastOp, lastOp uint64) (_ ArchiveFile, size int64, err error) {
	return l.createArchiveFile(firstOp, func(writer *sequentialWriter) (uint64, error) {
		nextOp, err := l.copyRecords(writer, firstOp, lastOp)
		if errors.Is(err, ErrCorrupt) && nextOp > minLastOp {
			err = nil
		}
		return nextOp - 1, err
	})
}

// createArchiveFile creates the file of the prepares that write adds, from firstOp on.
func (l *Log) createArchiveFile(
	firstOp uint64, write func(*sequentialWriter) (lastOp uint64, err error),
) (_ ArchiveFile, size int64, err error) {
	archive, historyID := l.options.Archive, l.archiver.historyID
	temporaryName := l.getPartialName(historyID, "log")
	if err := archive.Remove(temporaryName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return ArchiveFile{}, 0, err
	}
	file, err := archive.Open(temporaryName, true)
	if err != nil {
		return ArchiveFile{}, 0, err
	}
	defer vfs.CloseFile(file)
	writer := newSequentialWriter(file, archiveIOSize, archive.GetBlockSize())
	origin := ArchiveOrigin{l.identity.ConfigurationHash, uint64(l.identity.ReplicaCount)}
	writer.write(encodeEnvelope(kindArchive, wire.ClusterID(historyID), appendStruct(nil, origin)))
	lastOp, err := write(writer)
	if err != nil {
		return ArchiveFile{}, 0, err
	}
	if err := writer.finish(); err != nil {
		return ArchiveFile{}, 0, err
	}
	written := ArchiveFile{historyID, firstOp, lastOp, l.identity.ReplicaIndex}
	if err := archive.Rename(temporaryName, written.GetName()); err != nil {
		return ArchiveFile{}, 0, err
	}
	return written, writer.offset, archive.SyncDirectory()
}

func getPartialPrefix(historyID wire.HistoryID, replicaIndex int) string {
	return fmt.Sprintf("%s-replica-%d.partial", historyID, replicaIndex)
}

// getPartialName returns a temporary name in the archive. An earlier process of this replica may still run, and
// must not rename this one's file.
func (l *Log) getPartialName(historyID wire.HistoryID, suffix string) string {
	return fmt.Sprintf("%s-%016x-%s", getPartialPrefix(historyID, l.identity.ReplicaIndex), l.archiver.nonce, suffix)
}

// removeForeignPartialFiles deletes the temporary files of this replica's earlier processes. A failure only wastes
// space.
func (l *Log) removeForeignPartialFiles() {
	prefix := getPartialPrefix(l.archiver.historyID, l.identity.ReplicaIndex)
	ownPrefix := l.getPartialName(l.archiver.historyID, "")
	names, _ := l.options.Archive.List()
	for _, name := range names {
		if strings.HasPrefix(name, prefix) && !strings.HasPrefix(name, ownPrefix) {
			_ = l.options.Archive.Remove(name)
		}
	}
}

// copyRecords writes the prepares from firstOp to lastOp, and returns the first op that it did not write.
func (l *Log) copyRecords(writer *sequentialWriter, firstOp, lastOp uint64) (nextOp uint64, err error) {
	var pacer Pacer
	for nextOp = firstOp; nextOp <= lastOp && writer.err == nil; {
		if pacer.BytesPerSecond, err = l.getArchiveRate(); err != nil {
			return nextOp, err
		}
		prepares, err := l.readRecords(nextOp, lastOp, archiveIOSize)
		if err != nil {
			return nextOp, err
		}
		for _, prepare := range prepares {
			writer.write(prepare.Bytes)
			pacer.WaitForTurn(len(prepare.Bytes))
		}
		nextOp += uint64(len(prepares))
	}
	return nextOp, nil
}

// logRateInterval is the shortest interval over which the log's rate is measured.
const logRateInterval = 50 * time.Millisecond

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

// sequentialWriter writes a byte stream in aligned pieces. Its first error is final.
type sequentialWriter struct {
	file      vfs.File
	blockSize int
	buffer    []byte
	offset    int64
	// hasher covers the bytes up to offset.
	hasher *xxh3.Hasher
	err    error
}

func newSequentialWriter(file vfs.File, bufferSize, blockSize int) *sequentialWriter {
	buffer := vfs.AllocateBuffer(min(bufferSize, 256*blockSize), blockSize)
	return &sequentialWriter{file: file, blockSize: blockSize, buffer: buffer[:0], hasher: xxh3.New()}
}

func (w *sequentialWriter) write(data []byte) {
	for len(data) > 0 && w.err == nil {
		size := min(len(data), cap(w.buffer)-len(w.buffer))
		w.buffer, data = append(w.buffer, data[:size]...), data[size:]
		if len(w.buffer) == cap(w.buffer) {
			w.flush()
		}
	}
}

func (w *sequentialWriter) flush() {
	blocks := w.buffer[:vfs.AlignUp(len(w.buffer), w.blockSize)]
	clear(blocks[len(w.buffer):])
	_, _ = w.hasher.Write(blocks) // It never fails.
	w.err = w.file.Write(blocks, w.offset)
	w.offset += int64(len(blocks))
	w.buffer = w.buffer[:0]
}

// finish pads the stream to a block boundary, syncs it and reads it back. Nothing else reads an
// archive file before the log is recycled, so a lost or corrupt write would be found only by a restore.
func (w *sequentialWriter) finish() error {
	if w.err == nil {
		w.flush()
	}
	if w.err != nil {
		return w.err
	}
	if err := w.file.Sync(); err != nil {
		return err
	}
	expectedHash := w.hasher.Sum64()
	w.hasher.Reset()
	for offset := int64(0); offset < w.offset; offset += int64(cap(w.buffer)) {
		buffer := w.buffer[:min(int64(cap(w.buffer)), w.offset-offset)]
		byteCount, err := w.file.Read(buffer, offset)
		if err != nil {
			return err
		}
		_, _ = w.hasher.Write(buffer[:byteCount])
	}
	if w.hasher.Sum64() != expectedHash {
		return fmt.Errorf("the %d bytes %w", w.offset, errReadBackMismatch)
	}
	return nil
}

var errReadBackMismatch = errors.New("that were read back differ from those that were written")
