// Package changefeed serves the changes that committed prepares make.
//
// The log holds requests, not their outcomes, so changes have two sources. While
// the cluster has consumers, every replica records the changes of its own
// execution in files. A consumer that asks for other ops gets them from a replay:
// a second copy of the state that starts at a stored checkpoint and executes the
// log or the archive again. See journal/043-change-feed.md and journal/175-replay-bases.md.
//
// Only Start and Stream use goroutines and timers. The simulator calls the methods that they call.
package changefeed

import (
	"context"
	"os"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/execution/replay"
	"github.com/palomar-seats/packlog/internal/platform/memorylimit"
	"github.com/palomar-seats/packlog/internal/protocol/changestream"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
)

const (
	defaultPageSize = 256 << 10
	// maintenanceInterval bounds how long a change stays unsynced.
	maintenanceInterval = time.Second
	// registrationTimeout is far above the time of a commit.
	registrationTimeout = 250 * time.Millisecond
	// consumerIdleTimeout is ten times the interval of a consumer's status calls.
	consumerIdleTimeout = 10 * time.Second
)

// Options configures a Feed.
type Options struct {
	archive.Options
	// RetentionBytes is shared by the log, the recorded changes and the retained checkpoints.
	RetentionBytes int64
	// HasCredential reports whether a valid credential has name. By default every name has one.
	HasCredential func(name string) bool

	// Tests and the simulator set the remaining fields.
	PageSize              int
	NewState              func() (*replay.State, error)
	MeasureAvailableBytes func() int64
}

func (o *Options) applyDefaults() {
	o.ApplyDefaults()
	if o.PageSize == 0 {
		o.PageSize = defaultPageSize
	}
	if source := o.Source; o.NewState == nil {
		o.NewState = func() (*replay.State, error) { return replay.NewState(source.Application, source.Limits) }
	}
	if o.HasCredential == nil {
		o.HasCredential = func(string) bool { return true }
	}
	if o.MeasureAvailableBytes == nil {
		o.MeasureAvailableBytes = func() int64 { return memorylimit.MeasureAvailableBytes(os.DirFS("/")) }
	}
}

// Feed records and serves the changes of one replica. It implements
// replica.ChangeRecorder; its other methods are safe for concurrent use.
type Feed struct {
	*recorder
	// Archive supplies the ops and the checkpoints that the data directory no longer has.
	Archive   *archive.Manager
	options   Options
	budget    *diskBudget
	files     *fileSet
	writer    writerState
	bases     *baseRetention
	consumers *consumerTable
	// recordedForkID is the content of recordingHistoryFileName at Open.
	recordedForkID wire.HistoryID
	// emptyRangeFile belongs to storeEmptyRanges.
	emptyRangeFile *emptyRangeFile

	// ctx ends at Close.
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	streamSlots, replaySlots *changestream.Slots

	// hasInvalidChanges belongs to the goroutine that calls Close.
	hasInvalidChanges bool
}

// Open resumes recording if the data directory holds recorded changes.
func Open(options Options) (*Feed, error) {
	options.applyDefaults()
	budget := newDiskBudget(options.RetentionBytes)
	files, err := openFileSet(options.FileSystem, options.Source.ClusterID, budget)
	if err != nil {
		return nil, err
	}
	f := &Feed{
		options:     options,
		budget:      budget,
		files:       files,
		streamSlots: changestream.NewSlots(maxTotalStreamCount, maxStreamCount).AddReserve(maxTotalStreamCount),
		replaySlots: changestream.NewSlots(maxTotalReplayCount, maxReplayCount),
	}
	wasRecording := files.getNextOp() > 0
	f.emptyRangeFile = loadEmptyRangeFile(&f.options)
	if err := removeReplacedOps(&f.options, files, f.emptyRangeFile); err != nil {
		return nil, err
	}
	f.recordedForkID = loadRecordingHistory(&f.options)
	f.recorder = newRecorder(&f.options, files.getNextOp())
	f.isRecording = wasRecording
	f.ctx, f.cancel = context.WithCancel(context.Background())
	f.Archive = archive.NewManager(f.ctx, &f.options.Options, archive.Execution{
		GetCompleted: f.getCompleted, GetLimitOp: f.getLimitOp, GetProgressChannel: f.getProgressChannel,
		ReplayState: f.replayState,
	})
	f.bases = &baseRetention{
		storage: options.Source.Storage, budget: budget, archive: f.Archive, HasArchive: options.HasArchive(),
	}
	f.consumers = loadConsumerTable(&f.options)
	f.recoverEmptyRanges(f.emptyRangeFile.loaded)
	return f, nil
}

// Start begins the background work, once the replica has opened its storage for good. An archive may
// block for long, and a disk for a moment, so each has its own goroutine.
func (f *Feed) Start() {
	f.Archive.Start()
	f.goroutines.Go(f.runEncoder)
	f.goroutines.Go(f.runWriter)
	f.goroutines.Go(f.runArchiver)
}

// InvalidateChanges makes Close remove the changes that were recorded since Open, instead of storing them.
func (f *Feed) InvalidateChanges() { f.hasInvalidChanges = true }

// Close ends the streams and writes the remaining changes. Execution must have stopped.
func (f *Feed) Close() {
	f.cancel()
	f.goroutines.Wait()
	if f.hasInvalidChanges {
		f.logFailure("removing recorded changes", f.files.removeNewFiles())
		f.revertEmptyRanges()
	} else {
		f.logFailure("writing the change feed", f.writePages(true))
		f.storeEmptyRanges(0)
	}
	f.logFailure("storing the consumers' offsets", f.consumers.store())
	f.files.closeOutput()
	f.Archive.Close()
}

func (f *Feed) logFailure(action string, err error) {
	if err != nil {
		f.options.Logger.Warn("a task of the change feed failed", "task", action, "error", err)
	}
}

func (f *Feed) runEncoder() {
	for {
		select {
		case <-f.ctx.Done():
			return
		case <-f.encoderWake:
			f.encodePublished()
		}
	}
}

func (f *Feed) runWriter() {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for {
		select {
		case <-f.ctx.Done():
			return
		case <-f.pages.writerWake:
			if f.writer.lastError.Get() == nil {
				_ = f.writePages(false) // Maintain repeats a failed write and reports it.
			}
		case <-ticker.C:
			f.Maintain()
		}
	}
}

func (f *Feed) runArchiver() {
	for f.options.HasArchive() && f.ctx.Err() == nil {
		f.MaintainArchive()
		select {
		case <-f.ctx.Done():
		case <-time.After(maintenanceInterval):
		}
	}
}

// Maintain does the periodic work on the data directory.
func (f *Feed) Maintain() {
	f.fitBudgetToDisk()
	f.stopUnconsumedRecording()
	f.logFailure("writing the change feed", f.writePages(true))
	f.logFailure("releasing a checkpoint", f.bases.releaseExcess())
	f.shareRetention()
	f.consumers.resolveTimestamps(f.findTimestamp)
	f.logFailure("storing the consumers' offsets", f.consumers.store())
	f.storeEmptyRanges(emptyRangeStoreInterval)
}

// MaintainArchive does the periodic work on the archive.
func (f *Feed) MaintainArchive() {
	f.Archive.Maintain(f.HasActiveConsumer() || len(f.consumers.list()) > 0)
	if f.ctx.Err() == nil {
		f.consumers.resolveTimestamps(f.Archive.FindTimestamp)
	}
}

// RegisterConsumer starts or prolongs the recording, and returns the last op that is executed and
// committed. It first waits, for at most registrationTimeout, for the ops whose execution began
// without the recording, so that a consumer of the later ops needs no replay.
func (f *Feed) RegisterConsumer() uint64 {
	unrecordedOp := f.ProlongRecording()
	if progress := f.getProgressChannel(unrecordedOp); progress != nil {
		ctx, cancel := context.WithTimeout(f.ctx, registrationTimeout)
		defer cancel()
		for ; progress != nil && ctx.Err() == nil; progress = f.getProgressChannel(unrecordedOp) {
			select {
			case <-progress:
			case <-ctx.Done():
			}
		}
	}
	return f.getCompletedOp()
}

// signal wakes the goroutine that receives from wake, whose capacity is 1.
func signal(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
