package changefeed

import (
	"bytes"
	"fmt"

	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// Every recorded op and empty range is committed in the history that the metadata names. The recording can be ahead
// of the log, so BeginHistory truncates it before the metadata names another one. Version 0.5 did not, so in a fork
// recordingHistoryFileName names the history for which this is known to hold.
const recordingHistoryFileName = "recording-history"

// BeginHistory implements replica.ChangeRecorder.
func (f *Feed) BeginHistory(id wire.HistoryID, commonOp uint64) error {
	f.writer.mutex.Lock()
	defer f.writer.mutex.Unlock()
	// The retained checkpoints outlast a corrupt latest checkpoint and its log.
	if err := f.releaseCheckpointsAfter(commonOp); err != nil {
		return err
	}
	if err := f.removeRecordingAfter(commonOp); err != nil {
		return err
	}
	storeRecordingHistory(&f.options, id)
	return nil
}

// DiscardUncomparedOps implements replica.ChangeRecorder.
func (f *Feed) DiscardUncomparedOps(lastOp uint64) error {
	f.writer.mutex.Lock()
	defer f.writer.mutex.Unlock()
	// A log that is the only copy of its ops needs its checkpoints. No replay reads it until a refill has connected it.
	if !f.options.KeepsDataInLog || f.options.HasArchive() {
		if err := f.releaseCheckpointsAfter(0); err != nil {
			return err
		}
	}
	f.excludeOpsUpTo(lastOp)
	if err := f.removeRecordingAfter(0); err != nil {
		return err
	}
	f.emptyRangeFile.mutex.Lock()
	defer f.emptyRangeFile.mutex.Unlock()
	return f.emptyRangeFile.replaceOrRemove(nil)
}

func (f *Feed) releaseCheckpointsAfter(op uint64) error {
	checkpoints := f.options.Source.Storage.Checkpoints
	for _, manifest := range checkpoints.GetRetained() {
		if manifest.Head.Op > op {
			if err := checkpoints.Release(manifest); err != nil {
				return fmt.Errorf("release the checkpoint at op %d: %w", manifest.Head.Op, err)
			}
		}
	}
	return nil
}

// removeRecordingAfter requires writer.mutex.
func (f *Feed) removeRecordingAfter(commonOp uint64) error {
	if err := f.files.removeOpsAfter(commonOp); err != nil {
		return fmt.Errorf("remove the recorded changes after op %d: %w", commonOp, err)
	}
	f.removeChangesFrom(commonOp + 1)
	f.emptyRanges.removeFrom(commonOp + 1) // A replay or an earlier recording can have added later ranges.
	f.emptyRangeFile.removeLoadedRanges(commonOp + 1)
	return nil
}

// GetRecordedForkID implements replica.ChangeRecorder.
func (f *Feed) GetRecordedForkID() wire.HistoryID { return f.recordedForkID }

// loadRecordingHistory returns zero for an unreadable file, which proves nothing.
func loadRecordingHistory(options *Options) (id wire.HistoryID) {
	content, _ := vfs.ReadFile(options.FileSystem, recordingHistoryFileName, nil)
	if id.UnmarshalText(bytes.TrimRight(content, "\x00")) != nil {
		return wire.HistoryID{}
	}
	return id
}

// storeRecordingHistory only logs a failure, which makes the next start call removeReplacedOps.
func storeRecordingHistory(options *Options, id wire.HistoryID) {
	if id.GetForkNumber() == 0 {
		return
	}
	if err := storage.ReplaceFile(options.FileSystem, recordingHistoryFileName, []byte(id.String())); err != nil {
		options.Logger.Warn("the history of the recorded changes is not stored", "error", err)
	}
}

// findUncheckedFork reports whether the recording may have ops of a replaced history, which then follow commonOp.
func findUncheckedFork(options *Options) (commonOp uint64, exists bool) {
	metadata := &options.Source.Storage.Recovered.Metadata
	checkedID := loadRecordingHistory(options)
	if metadata.HistoryID.GetForkNumber() == 0 || checkedID == metadata.HistoryID {
		return 0, false
	}
	for _, fork := range metadata.ForkRecord.GetForks() {
		if fork.ParentID == checkedID || fork.ParentID.GetForkNumber() == 0 {
			return fork.Common.Op, true
		}
	}
	return 0, true
}

// removeReplacedOps keeps what follows an unchecked fork only if the log confirms it.
func removeReplacedOps(options *Options, files *fileSet, ranges *emptyRangeFile) error {
	commonOp, exists := findUncheckedFork(options)
	if !exists {
		return nil
	}
	log, previousBytes := options.Source.Storage.Log, files.getTotalSize()
	err := files.truncateFiles(func(data []byte) uint64 {
		return max(commonOp, findConfirmedOp(log, files, data))
	})
	if err == nil {
		ranges.removeLoadedRanges(commonOp + 1)
		err = ranges.replaceOrRemove(ranges.loaded)
	}
	if err != nil {
		return fmt.Errorf("remove the recorded changes of a replaced history after op %d: %w", commonOp, err)
	}
	options.Logger.Info("removed the recorded changes after a fork that the log does not confirm", "fork_op", commonOp,
		"removed_bytes", previousBytes-files.getTotalSize())
	storeRecordingHistory(options, options.Source.Storage.GetHistoryID())
	return nil
}

// findConfirmedOp compares the last op of a file that does not follow the log's head with the log, by its timestamp.
// It returns that op if they are equal, and otherwise 0. One process has executed all ops of a file in sequence, so
// the earlier ones then belong to the log too.
func findConfirmedOp(log *storage.Log, files *fileSet, data []byte) uint64 {
	first, _ := changestream.ParseHeader(data) // The caller has verified the blocks.
	pages := files.indexPages(data, first.Op)
	op := min(pages[len(pages)-1].nextOp-1, log.GetHead().Op)
	if op < first.Op {
		return 0
	}
	recorded, _ := changestream.ParseHeader(data[findOpOffset(data, pages, op):])
	if prepares, err := log.Read(op, op, 1); err != nil || prepares[0].GetCalendarTime() != recorded.Timestamp {
		return 0
	}
	return op
}
