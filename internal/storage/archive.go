package storage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/wire"
)

const (
	// archiveFlushInterval bounds how long a committed op of a segment that is
	// still being written stays out of the archive.
	archiveFlushInterval = time.Minute
	// archiveIOSize is the size of one read of the log and one write of the archive.
	archiveIOSize = 256 << 10
	// Archiving runs at a multiple of the log's rate, so that it keeps up without
	// bursts that would delay the log's writes.
	archiveRateFactor        = 3
	minArchiveBytesPerSecond = 128 << 20
	archiveNameFormat        = "%32s-%020d-%020d-replica-%d.archive"
)

// ArchiveFile is one file of an archive: committed prepares with consecutive
// ops. Several replicas and clusters may share an archive directory.
type ArchiveFile struct {
	ClusterID       wire.ClusterID
	FirstOp, LastOp uint64
	ReplicaIndex    int
}

// GetName returns the file name.
func (a ArchiveFile) GetName() string {
	return fmt.Sprintf(archiveNameFormat, a.ClusterID, a.FirstOp, a.LastOp, a.ReplicaIndex)
}

// ListArchive returns the files of an archive directory ordered by first op.
func ListArchive(archive FileSystem) ([]ArchiveFile, error) {
	names, err := archive.List()
	if err != nil {
		return nil, err
	}
	var files []ArchiveFile
	for _, name := range names {
		var file ArchiveFile
		var clusterID []byte
		_, err := fmt.Sscanf(name, archiveNameFormat, &clusterID, &file.FirstOp, &file.LastOp, &file.ReplicaIndex)
		if err == nil && file.ClusterID.UnmarshalText(clusterID) == nil && file.GetName() == name {
			files = append(files, file)
		}
	}
	slices.SortStableFunc(files, func(a, b ArchiveFile) int { return cmp.Compare(a.FirstOp, b.FirstOp) })
	return files, nil
}

// Read returns the verified prepares of the file. With ErrCorrupt it returns
// those before the corruption.
func (a ArchiveFile) Read(archive FileSystem) ([]*wire.Prepare, error) {
	data, err := ReadFile(archive, a.GetName(), nil)
	if err != nil {
		return nil, err
	}
	prepares, err := a.parse(data)
	if err != nil {
		err = fmt.Errorf("archive file %s: %w", a.GetName(), err)
	}
	return prepares, err
}

func (a ArchiveFile) parse(data []byte) ([]*wire.Prepare, error) {
	header, err := parseEnvelope(kindArchive, data)
	if err != nil {
		return nil, err
	}
	if err := checkClusterID(header.clusterID, a.ClusterID); err != nil {
		return nil, err
	}
	data = data[envelopeHeaderSize+len(header.payload):]
	var prepares []*wire.Prepare
	for op := a.FirstOp; op <= a.LastOp; op++ {
		prepare, err := wire.ParsePrepare(data)
		if err != nil {
			return prepares, fmt.Errorf("%w: op %d: %w", ErrCorrupt, op, err)
		}
		if prepare.Op != op || len(prepares) > 0 && prepare.Parent != prepares[len(prepares)-1].Checksum {
			return prepares, fmt.Errorf("%w: prepare %d does not follow op %d", ErrCorrupt, prepare.Op, op-1)
		}
		prepares, data = append(prepares, prepare), data[prepare.Size:]
	}
	return prepares, nil
}

// findArchivedOp returns the last op that this replica has archived.
func (l *Log) findArchivedOp() (uint64, error) {
	if l.options.Archive == nil {
		return 0, nil
	}
	if err := l.options.Archive.SyncDirectory(); err != nil {
		return 0, fmt.Errorf("sync archive directory %s: %w", l.options.Archive, err)
	}
	files, err := ListArchive(l.options.Archive)
	var archivedOp uint64
	for _, file := range files {
		if file.ClusterID == l.identity.ClusterID && file.ReplicaIndex == l.identity.ReplicaIndex {
			archivedOp = max(archivedOp, file.LastOp)
		}
	}
	return archivedOp, err
}

// findUnarchivedRange returns the unarchived ops of one segment once they are
// all committed, or its committed ops so far if isPartialAllowed.
func (l *Log) findUnarchivedRange(isPartialAllowed bool) (firstOp, lastOp uint64, ok bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, segment := range l.segments {
		firstOp, lastOp = max(segment.firstOp, l.maintenance.archivedOp+1), min(segment.lastOp, l.committedOp)
		if firstOp <= lastOp {
			return firstOp, lastOp, lastOp == segment.lastOp || isPartialAllowed
		}
	}
	return 0, 0, false
}

// archiveRemainder archives the end of the log at Close, unless a backlog would delay the shutdown.
// The next Open resumes after a failure.
func (l *Log) archiveRemainder() {
	const maxRangeCount = 2
	for count, hasProgressed := 0, l.file != nil; count < maxRangeCount && hasProgressed; count++ {
		hasProgressed, _ = l.archiveNextRange(true)
	}
}

// archiveNextRange writes one archive file. It skips a corrupt record, which
// the other replicas archive, because waiting for it would fill the disk.
func (l *Log) archiveNextRange(isPartialAllowed bool) (bool, error) {
	if l.options.Archive == nil {
		return false, nil
	}
	firstOp, lastOp, ok := l.findUnarchivedRange(isPartialAllowed)
	if !ok {
		return false, nil
	}
	archivedOp, err := l.writeArchiveFile(firstOp, lastOp)
	if errors.Is(err, ErrCorrupt) {
		archivedOp = firstOp
	} else if err != nil {
		return false, fmt.Errorf("archive ops %d to %d in %s: %w", firstOp, lastOp, l.options.Archive, err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.maintenance.archivedOp = archivedOp
	return true, nil
}

// getArchiveRate returns 0, which is unlimited, unless the maintenance goroutine is archiving.
func (l *Log) getArchiveRate() int64 {
	if l.maintenance.stop == nil || l.isStopping() {
		return 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return max(archiveRateFactor*l.maintenance.prefill.measureLogRate(), minArchiveBytesPerSecond)
}

// writeArchiveFile archives the ops from firstOp up to lastOp or a corrupt
// record, and returns the last archived op.
func (l *Log) writeArchiveFile(firstOp, lastOp uint64) (uint64, error) {
	archive := l.options.Archive
	temporaryName := fmt.Sprintf("%s-replica-%d.partial", l.identity.ClusterID, l.identity.ReplicaIndex)
	file, err := archive.Open(temporaryName, true)
	if err != nil {
		return 0, err
	}
	defer closeFile(file)
	writer := newSequentialWriter(file, archiveIOSize, archive.GetBlockSize())
	writer.write(encodeEnvelope(kindArchive, l.identity.ClusterID, nil))
	nextOp := firstOp
	var pacer Pacer
	for nextOp <= lastOp && writer.err == nil {
		pacer.BytesPerSecond = l.getArchiveRate()
		prepares, err := l.readRecords(nextOp, lastOp, archiveIOSize)
		if errors.Is(err, ErrCorrupt) && nextOp > firstOp {
			break
		}
		if err != nil {
			return 0, err
		}
		for _, prepare := range prepares {
			writer.write(prepare.Bytes)
			pacer.WaitForTurn(len(prepare.Bytes))
		}
		nextOp += uint64(len(prepares))
	}
	if err := writer.finish(); err != nil {
		return 0, err
	}
	name := ArchiveFile{l.identity.ClusterID, firstOp, nextOp - 1, l.identity.ReplicaIndex}.GetName()
	if err := archive.Rename(temporaryName, name); err != nil {
		return 0, err
	}
	return nextOp - 1, archive.SyncDirectory()
}

// sequentialWriter writes a byte stream in aligned pieces. Its first error is final.
type sequentialWriter struct {
	file      File
	blockSize int
	buffer    []byte
	offset    int64
	err       error
}

func newSequentialWriter(file File, bufferSize, blockSize int) *sequentialWriter {
	return &sequentialWriter{file: file, blockSize: blockSize, buffer: AllocateBuffer(min(bufferSize, 256*blockSize), blockSize)[:0]}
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
	blocks := w.buffer[:alignUp(len(w.buffer), w.blockSize)]
	clear(blocks[len(w.buffer):])
	w.err = w.file.Write(blocks, w.offset)
	w.offset += int64(len(blocks))
	w.buffer = w.buffer[:0]
}

// finish pads the stream to a block boundary and syncs it.
func (w *sequentialWriter) finish() error {
	if w.err == nil {
		w.flush()
	}
	if w.err != nil {
		return w.err
	}
	return w.file.Sync()
}
