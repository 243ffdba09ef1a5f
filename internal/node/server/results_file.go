package server

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/network/eventloop"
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
	path string
	// directory stays the data directory if another volume is mounted at its path.
	directory *os.Root
	logger    *slog.Logger
	// worker does the writes. A goroutine that sleeps so often would wake the threads of the Go runtime 4,000 times per
	// second (journal/checks/5160-on-sale-against-the-earlier-release.md).
	worker    *eventloop.Loop
	hasFailed bool
	// wasAbsent says that the directory is new, or that the operator has deleted the file to accept other results.
	wasAbsent bool
	// isCreationPending says that the file stays absent until the first record, so that a restart accepts them too.
	isCreationPending bool

	mutex  sync.Mutex
	record executor.ResultsRecord
	// isChanged says that record is not written, and isScheduled that writePeriodically will run.
	isChanged, isScheduled bool
}

// openResultsFile reads the record in directoryPath, if there is one. The caller must call close after worker has
// stopped.
func openResultsFile(
	directoryPath string, isLogEmpty bool, worker *eventloop.Loop, logger *slog.Logger,
) (*resultsFile, error) {
	directory, err := os.OpenRoot(directoryPath)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(directoryPath, resultsFileName)
	f := &resultsFile{path: path, directory: directory, logger: logger, worker: worker}
	content, err := directory.ReadFile(resultsFileName)
	if f.wasAbsent = errors.Is(err, fs.ErrNotExist); f.wasAbsent {
		err, f.isCreationPending = nil, !isLogEmpty
		if isLogEmpty {
			err = f.createFile(nil)
		}
	}
	if err != nil {
		logger.Warn("only the log checks the results of a replay, because a file is inaccessible", "error", err)
	}
	_, err = binary.Decode(content, binary.LittleEndian, &f.record)
	if len(content) > 0 && (err != nil || string(encodeResultsRecord(f.record)) != string(content)) {
		logger.Warn("only the log checks the results of the replay, because a file is corrupt", "path", path)
		f.record = executor.ResultsRecord{}
	}
	return f, nil
}

// createFile syncs the file and its name, so that a power loss neither passes for its deletion nor undoes one.
func (f *resultsFile) createFile(content []byte) error {
	file, err := f.directory.OpenFile(resultsFileName, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	directory, err := f.directory.Open(".")
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (f *resultsFile) close() {
	f.flushRecord()
	_ = f.directory.Close() // It holds no data.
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
	wasScheduled := f.isScheduled
	f.record, f.isChanged, f.isScheduled = record, true, true
	f.mutex.Unlock()
	if !wasScheduled {
		f.worker.Post(f.writePeriodically)
	}
}

// writePeriodically runs on worker, and repeats until record has not changed for resultsWriteInterval.
func (f *resultsFile) writePeriodically() {
	if wasChanged := f.flushRecord(); wasChanged {
		f.worker.ScheduleAfter(resultsWriteInterval, f.writePeriodically)
	}
}

// flushRecord runs on worker, or after that has stopped.
func (f *resultsFile) flushRecord() (wasChanged bool) {
	f.mutex.Lock()
	record, wasChanged := f.record, f.isChanged
	f.isChanged, f.isScheduled = false, wasChanged
	f.mutex.Unlock()
	if !wasChanged {
		return false
	}
	err := f.writeRecord(record)
	if err != nil && !f.hasFailed {
		f.logger.Warn("cannot record the digest of the results", "error", err)
	}
	f.hasFailed = err != nil
	return true
}

// writeRecord does not truncate the file, so a kill leaves the previous record or the new one.
func (f *resultsFile) writeRecord(record executor.ResultsRecord) error {
	if f.isCreationPending {
		err := f.createFile(encodeResultsRecord(record))
		f.isCreationPending = err != nil
		return err
	}
	file, err := f.directory.OpenFile(resultsFileName, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(encodeResultsRecord(record))
	return errors.Join(err, file.Close())
}
