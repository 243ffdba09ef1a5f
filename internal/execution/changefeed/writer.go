package changefeed

import (
	"errors"
	"fmt"
	"sync"

	"github.com/palomar-seats/packlog/internal/platform/lasterror"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// writerState belongs to the goroutine that copies pages to the files.
type writerState struct {
	mutex  sync.Mutex
	buffer []byte
	// hasRefusedCheckpoint is set from when FlushChanges has failed until a sync succeeds.
	hasRefusedCheckpoint bool
	lastError            lasterror.Value
}

// FlushChanges implements replica.ChangeRecorder. An error fails only one call in a row: refusing every
// checkpoint would keep the log from being recycled. The changes then stay in memory, and GetStatus reports it.
func (f *Feed) FlushChanges() error {
	err := f.writePages(true)
	f.writer.mutex.Lock()
	if err != nil {
		if f.writer.hasRefusedCheckpoint {
			f.options.Logger.Error("a restart may lose recorded changes that cannot be written", "error", err)
			err = nil
		}
		f.writer.hasRefusedCheckpoint = true
	}
	f.writer.mutex.Unlock()
	if err != nil {
		return fmt.Errorf("write the change feed: %w", err)
	}
	f.storeEmptyRanges(0) // Store the empty ranges before the checkpoint lets the log recycle their ops.
	err = f.bases.retainLatestIfDue()
	if err != nil && f.bases.isRequired(f.options.Source.Storage.Checkpoints.GetLatest()) {
		return err
	}
	f.logFailure("retaining a checkpoint", err)
	return nil
}

// writePages writes the complete pages that are not in the files yet. With shouldSync it makes all published
// changes durable. It omits those that LimitChanges withholds: they may be wrong, and a restart would keep them.
func (f *Feed) writePages(shouldSync bool) error {
	writer := &f.writer
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	defer f.shareRetention()
	if shouldSync {
		f.encodePublished()
	}
	err := f.copyPagesToFiles(shouldSync, f.getLimitOp())
	if err == nil && shouldSync {
		err = f.files.syncOutput()
	}
	switch {
	case err == nil && shouldSync:
		writer.hasRefusedCheckpoint = false
	case err != nil && !errors.Is(err, vfs.ErrNoSpace):
		f.files.discardUnsyncedPages()
	}
	return writer.lastError.Set(err)
}

// copyPagesToFiles ends at lastOp, or at the ops that are cached when it begins, however fast later ones arrive.
func (f *Feed) copyPagesToFiles(includesOpenPage bool, lastOp uint64) error {
	_, endOp := f.pages.getLastRun()
	for nextOp := f.files.getNextOp(); nextOp < endOp; nextOp = f.files.getNextOp() {
		next, isComplete := f.pages.copyFrom(nextOp, f.writer.buffer)
		f.writer.buffer = next.data
		isComplete = isComplete && next.nextOp <= lastOp+1
		if err := next.truncateAfter(lastOp); err != nil {
			return err
		}
		if len(next.data) == 0 || !isComplete && !includesOpenPage {
			return nil
		}
		if err := f.files.writePage(next); err != nil {
			return err
		}
	}
	return nil
}

// DiscardWithheldChanges implements replica.ChangeRecorder. After a restart the files can end after the limit, but a
// majority has computed all their ops.
func (f *Feed) DiscardWithheldChanges() {
	f.removeChangesFrom(f.getFirstWithheldOp())
}

// stopUnconsumedRecording stops once the files have lost every offset that a
// consumer has seen: nobody can resume from them any more.
func (f *Feed) stopUnconsumedRecording() {
	f.writer.mutex.Lock()
	defer f.writer.mutex.Unlock()
	hasStopped := f.tryStopRecording(f.budget.getShareBytes())
	if hasStopped {
		err := f.files.removeAll()
		f.options.Logger.Info("the change feed has no consumer; recording stops", "error", err)
	}
}
