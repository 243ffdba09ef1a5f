// Package feed serves the changes that committed prepares make.
//
// The log holds requests, not their outcomes, so changes have two sources. While
// the cluster has consumers, every replica records the changes of its own
// execution in files. A consumer that asks for ops that were not recorded gets
// them from a replay: a second copy of the state that executes the log again.
// Without consumers the feed costs nothing. See journal/043-change-feed.md.
package feed

import (
	"bytes"
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/internal/changestream"
	"github.com/palomar-seats/packlog/internal/inventory"
	"github.com/palomar-seats/packlog/internal/replay"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/wire"
)

const (
	// retentionDivisor gives the recorded changes their share of retention_bytes.
	retentionDivisor = 4
	// pageSize is the size from which the open page is sealed and written.
	pageSize = 256 << 10
	// maxRecentBytes bounds the sealed pages in memory. If the disk falls further
	// behind, the files get a gap; execution never waits for them.
	maxRecentBytes = 64 << 20
	// flushInterval bounds how long a change stays unsynced.
	flushInterval = time.Second
	// registrationTimeout is far above the time of a commit.
	registrationTimeout = 250 * time.Millisecond
	// defaultIdleTimeout is ten times the interval of a consumer's status calls.
	defaultIdleTimeout = 10 * time.Second
)

// Options configures a Feed.
type Options struct {
	Source *replay.Source
	// FileSystem is the replica's data directory.
	FileSystem storage.FileSystem
	// RetentionBytes is shared by the log and the recorded changes.
	RetentionBytes int64
	// Inventory is the machine that the replica executes.
	Inventory *inventory.Machine
	Logger    *slog.Logger

	// idleTimeout overrides defaultIdleTimeout in tests.
	idleTimeout time.Duration
}

// page holds the blocks of the ops from firstOp to nextOp-1. Written bytes never change.
type page struct {
	firstOp, nextOp uint64
	data            []byte
}

// Feed records and serves the changes of one replica. It implements
// replica.ChangeRecorder; its other methods are safe for concurrent use.
type Feed struct {
	options Options
	files   *fileSet
	// ctx ends at Close.
	ctx    context.Context
	cancel context.CancelFunc
	writer sync.WaitGroup
	wake   chan struct{}
	// streamSlots and replaySlots are semaphores.
	streamSlots, replaySlots chan struct{}

	// The executing goroutine owns these fields.
	encoder            changestream.Encoder
	scratch            []byte
	isRecordingPrepare bool

	// flushMutex serializes the writes of pages.
	flushMutex sync.Mutex

	mutex sync.Mutex
	// unrecordedOp is the latest op whose execution began without recording. It may be uncommitted.
	unrecordedOp uint64
	// completedOp is the latest op that is executed and committed. A rollback does not lower it.
	completedOp uint64
	// progress, if not nil, is closed by the next PublishChanges.
	progress    chan struct{}
	isRecording bool
	// recordedOp is the last recorded op. A restart or a rollback executes some ops again.
	recordedOp uint64
	// lastConsumerTime and unconsumedBytes describe the time since a consumer last called.
	lastConsumerTime time.Time
	unconsumedBytes  int64
	recentPages      []page
	recentBytes      int
	openPage         page
}

// Open resumes recording if the data directory holds recorded changes.
func Open(options Options) (*Feed, error) {
	if options.idleTimeout == 0 {
		options.idleTimeout = defaultIdleTimeout
	}
	files, err := openFileSet(options.FileSystem, options.Source.ClusterID, options.RetentionBytes/retentionDivisor)
	if err != nil {
		return nil, err
	}
	f := &Feed{
		options: options, files: files, wake: make(chan struct{}, 1),
		streamSlots: make(chan struct{}, maxStreamCount), replaySlots: make(chan struct{}, maxReplayCount),
		lastConsumerTime: time.Now(),
	}
	if nextOp := files.getNextOp(); nextOp > 0 {
		f.isRecording, f.recordedOp = true, nextOp-1
	}
	f.ctx, f.cancel = context.WithCancel(context.Background())
	return f, nil
}

// Start begins the background writes, once the replica has opened its storage for good.
func (f *Feed) Start() { f.writer.Go(f.runWriter) }

// Close ends the streams and writes the remaining changes. Execution must have stopped.
func (f *Feed) Close() {
	f.cancel()
	f.writer.Wait()
	f.FlushChanges()
	f.files.closeOutput()
}

// RegisterConsumer starts or prolongs the recording, and returns the last op that is executed and
// committed. It first waits, for at most registrationTimeout, for the ops whose execution began
// without the recording, so that a consumer of the later ops needs no replay.
func (f *Feed) RegisterConsumer() uint64 {
	f.prolongRecording()
	timeout := time.After(registrationTimeout)
	for {
		f.mutex.Lock()
		op, unrecordedOp, progress := max(f.completedOp, f.getCheckpointOp()), f.unrecordedOp, f.getProgressChannel()
		f.mutex.Unlock()
		if op >= unrecordedOp {
			return op
		}
		select {
		case <-progress:
		case <-timeout:
			return op
		}
	}
}

func (f *Feed) prolongRecording() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isRecording, f.lastConsumerTime, f.unconsumedBytes = true, time.Now(), 0
}

// getProgressChannel returns a channel that the next PublishChanges closes. It requires mutex.
func (f *Feed) getProgressChannel() <-chan struct{} {
	if f.progress == nil {
		f.progress = make(chan struct{})
	}
	return f.progress
}

// getCheckpointOp covers the ops that a restart or a state transfer has skipped.
func (f *Feed) getCheckpointOp() uint64 {
	if manifest := f.options.Source.Storage.Checkpoints.GetLatest(); manifest != nil {
		return manifest.Head.Op
	}
	return 0
}

// BeginApply implements replica.ChangeRecorder.
func (f *Feed) BeginApply(header *wire.PrepareHeader) {
	f.mutex.Lock()
	if f.isRecordingPrepare = f.isRecording && header.Op > f.recordedOp; f.isRecordingPrepare {
		f.unrecordedOp = min(f.unrecordedOp, header.Op-1) // A rollback may have discarded it.
	} else {
		f.unrecordedOp = header.Op
	}
	f.mutex.Unlock()
	f.options.Inventory.SetChangeRecording(f.isRecordingPrepare)
}

// FinishApply implements replica.ChangeRecorder.
func (f *Feed) FinishApply(header *wire.PrepareHeader) (blocks []byte) {
	if !f.isRecordingPrepare {
		return nil
	}
	f.scratch = appendChanges(f.scratch[:0], &f.encoder, f.options.Source.ClusterID, header, f.options.Inventory.GetChanges())
	return bytes.Clone(f.scratch)
}

// PublishChanges implements replica.ChangeRecorder.
func (f *Feed) PublishChanges(header *wire.PrepareHeader, blocks []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if blocks != nil && f.isRecording {
		f.addBlocks(header.Op, blocks)
	}
	f.completedOp = max(f.completedOp, header.Op)
	if f.progress != nil {
		close(f.progress)
		f.progress = nil
	}
}

// appendChanges appends the blocks of one prepare to output.
func appendChanges(output []byte, encoder *changestream.Encoder, clusterID wire.ClusterID, header *wire.PrepareHeader, changes []inventory.Change) []byte {
	encoder.Begin(changestream.Header{ClusterID: clusterID, Op: header.Op, Timestamp: header.Timestamp})
	for index := range changes {
		change := &changes[index]
		output = encoder.AppendChange(output, &change.Event, change.State, change.ExpiresAt)
	}
	return encoder.Finish(output)
}

// addBlocks requires mutex.
func (f *Feed) addBlocks(op uint64, blocks []byte) {
	if op != f.openPage.nextOp || len(f.openPage.data)+len(blocks) > cap(f.openPage.data) {
		f.sealOpenPage()
		f.openPage = page{firstOp: op, data: make([]byte, 0, max(pageSize, len(blocks)))}
	}
	f.openPage.data, f.openPage.nextOp = append(f.openPage.data, blocks...), op+1
	f.recordedOp = op
	f.unconsumedBytes += int64(len(blocks))
}

// sealOpenPage requires mutex.
func (f *Feed) sealOpenPage() {
	sealed := f.openPage
	if len(sealed.data) == 0 {
		return
	}
	// The next page continues in the same allocation.
	f.openPage = page{firstOp: sealed.nextOp, nextOp: sealed.nextOp, data: sealed.data[len(sealed.data):]}
	f.recentPages = append(f.recentPages, sealed)
	f.recentBytes += len(sealed.data)
	for len(f.recentPages) > 1 && f.recentBytes > maxRecentBytes {
		f.recentBytes -= len(f.recentPages[0].data)
		f.recentPages[0], f.recentPages = page{}, f.recentPages[1:]
	}
	select {
	case f.wake <- struct{}{}:
	default:
	}
}
