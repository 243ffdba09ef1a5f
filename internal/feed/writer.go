package feed

import (
	"sort"
	"time"
)

func (f *Feed) runWriter() {
	ticker := time.NewTicker(flushInterval)
	defer ticker.Stop()
	hasFailed := false
	for {
		select {
		case <-f.ctx.Done():
			return
		case <-f.wake:
			if !hasFailed {
				hasFailed = f.writePages(false) != nil
			}
		case <-ticker.C:
			f.stopUnconsumedRecording()
			hasFailed = f.flushAndLogError() != nil
		}
	}
}

// FlushChanges implements replica.ChangeRecorder. A failure only leaves a
// gap in this replica's files, so it does not fail the checkpoint.
func (f *Feed) FlushChanges() { _ = f.flushAndLogError() }

func (f *Feed) flushAndLogError() error {
	f.mutex.Lock()
	f.sealOpenPage()
	f.mutex.Unlock()
	err := f.writePages(true)
	if err != nil {
		f.options.Logger.Warn("writing the change feed", "error", err)
	}
	return err
}

// writePages writes the sealed pages that are not in the files yet.
func (f *Feed) writePages(shouldSync bool) error {
	f.flushMutex.Lock()
	defer f.flushMutex.Unlock()
	nextOp := f.files.getNextOp()
	f.mutex.Lock()
	firstIndex := sort.Search(len(f.recentPages), func(index int) bool { return f.recentPages[index].firstOp >= nextOp })
	pages := append([]page(nil), f.recentPages[firstIndex:]...)
	f.mutex.Unlock()
	defer f.shareRetention()
	for _, next := range pages {
		if err := f.files.writePage(next); err != nil {
			return err
		}
	}
	if shouldSync {
		return f.files.syncOutput()
	}
	return nil
}

// shareRetention leaves the log what the files do not use.
func (f *Feed) shareRetention() {
	f.options.Source.Storage.Log.SetRetentionBytes(f.options.RetentionBytes - f.files.getTotalSize())
}

// stopUnconsumedRecording stops once the files have lost every offset that a
// consumer has seen: nobody can resume from them any more.
func (f *Feed) stopUnconsumedRecording() {
	f.flushMutex.Lock()
	defer f.flushMutex.Unlock()
	f.mutex.Lock()
	shouldStop := f.isRecording && f.unconsumedBytes > f.files.sizeLimit && time.Since(f.lastConsumerTime) > f.options.idleTimeout
	if shouldStop {
		f.isRecording, f.openPage, f.recentPages, f.recentBytes = false, page{}, nil, 0
	}
	f.mutex.Unlock()
	if shouldStop {
		f.options.Logger.Info("the change feed has no consumer; recording stops", "error", f.files.removeAll())
	}
}
