package server

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	// resultsFileName is in the data directory. It holds an executor.ResultsRecord and the checksum of that.
	resultsFileName = "results-digest"
	// resultsWriteInterval is the minimum time between two writes of that file.
	resultsWriteInterval = 2 * time.Millisecond
)

// resultsFile stores the record of the last published results for the next start. Every earlier record stays true,
// so the writes run in the background, and a lost one only shortens the part of a replay that is checked.
type resultsFile struct {
	path    string
	logger  *slog.Logger
	updates chan struct{}
	writer  sync.WaitGroup

	mutex  sync.Mutex
	record executor.ResultsRecord
}

// openResultsFile reads the record at path, if there is one. The caller must call closeFile.
func openResultsFile(path string, logger *slog.Logger) *resultsFile {
	f := &resultsFile{path: path, logger: logger, updates: make(chan struct{}, 1)}
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("the results of the replay are not checked, because a file is unreadable", "error", err)
	}
	_, err = binary.Decode(content, binary.LittleEndian, &f.record)
	if len(content) > 0 && (err != nil || string(encodeResultsRecord(f.record)) != string(content)) {
		logger.Warn("the results of the replay are not checked, because a file is corrupt", "path", path)
		f.record = executor.ResultsRecord{}
	}
	f.writer.Go(f.writeUpdates)
	return f
}

func encodeResultsRecord(record executor.ResultsRecord) []byte {
	encoded, _ := binary.Append(nil, binary.LittleEndian, record) // It cannot fail for a type of fixed size.
	checksum := wire.ComputeChecksum(encoded)
	return append(encoded, checksum[:]...)
}

func (f *resultsFile) getRecord() executor.ResultsRecord {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.record
}

// setRecord does not block.
func (f *resultsFile) setRecord(record executor.ResultsRecord) {
	f.mutex.Lock()
	f.record = record
	f.mutex.Unlock()
	select {
	case f.updates <- struct{}{}:
	default:
	}
}

func (f *resultsFile) writeUpdates() {
	hasFailed := false
	for range f.updates {
		err := f.writeRecord()
		if err != nil && !hasFailed {
			f.logger.Warn("cannot record the digest of the results", "error", err)
		}
		hasFailed = err != nil
		// time.Sleep would wake up to three threads for each write.
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(resultsWriteInterval))), nil) // A signal only shortens it.
	}
}

// writeRecord does not truncate the file, so a kill leaves the previous record or the new one.
func (f *resultsFile) writeRecord() error {
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(encodeResultsRecord(f.getRecord()))
	return errors.Join(err, file.Close())
}

// closeFile waits for the last write.
func (f *resultsFile) closeFile() {
	close(f.updates)
	f.writer.Wait()
}
