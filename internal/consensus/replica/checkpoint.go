package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

// checkpointRetryTicks is the delay of a checkpoint for space after one that found the disk full.
const checkpointRetryTicks = 10 * spaceRetryTicks

// recentManifestCount bounds checkpointManager.recentManifests.
const recentManifestCount = 4

var errCheckpointCanceled = errors.New("checkpoint canceled")

// checkpointManager writes this replica's checkpoints, and lets one write, state transfer or reload run at a time.
type checkpointManager struct {
	*coreContext
	files *storage.Checkpoints
	// changeRecorder may be nil.
	changeRecorder ChangeRecorder

	latest wire.CheckpointSummary
	// recentManifests descends by op. It lets a peer compare a checkpoint that this replica has already replaced.
	recentManifests []*storage.Manifest
	// isBusy is set while a checkpoint is being written, installed or loaded. A replica skips the checkpoints
	// that fall into that time, so a slow disk delays no execution.
	isBusy bool
	// uncommittedJob, if not nil, has written its chunks and waits for finishCheckpoint.
	uncommittedJob *checkpointJob
	// damagedChunkIDs are the chunks of the latest checkpoint that could not be read for a peer.
	damagedChunkIDs []uint64
	isCanceled      atomic.Bool
	schedule        checkpointSchedule
	// isAwaited is set by a failed tryReserve, and ends the delay of the checkpoint that is being written.
	isAwaited atomic.Bool
	// isExecutionBehind suspends the pauses of the snapshot copy, because uncopied chunks slow execution.
	isExecutionBehind atomic.Bool
	// isSpaceNeeded asks for a checkpoint of this replica alone, at its next committed op.
	isSpaceNeeded bool
	// spaceRetryTick is the first tick at which isSpaceNeeded may be set after a skipped checkpoint.
	spaceRetryTick int
	// writtenCount is Status.CheckpointCount.
	writtenCount uint64
}

// isCheckpointOp reports whether a checkpoint is due after prepare, which is the next one to execute.
func (c *checkpointManager) isCheckpointOp(prepare *wire.Prepare) bool {
	return prepare.Flags&wire.PrepareCheckpoint != 0 || c.isSpaceNeeded
}

// tryReserve sets isBusy, and reports false if it was set already. release or writeCheckpoint ends the reservation.
func (c *checkpointManager) tryReserve() (isReserved bool) {
	wasBusy := c.isBusy
	c.isBusy, c.isSpaceNeeded = true, false
	c.isAwaited.Store(wasBusy)
	return !wasBusy
}

func (c *checkpointManager) release() { c.isBusy = false }

// writeCheckpoint stores snapshot, the state after head, while execution continues.
func (c *checkpointManager) writeCheckpoint(head wire.PrepareHeader, snapshot *arraystore.Snapshot) {
	c.startJob(&checkpointJob{head: head, snapshot: snapshot})
}

func (c *checkpointManager) startJob(job *checkpointJob) {
	job.startTime, job.isUnconfirmedCopy = c.getMonotonicTime(), c.latest.IsUnconfirmedCopy
	if c.isRegularCheckpoint(job.head) {
		job.delay = c.schedule.computeDelay(job.startTime, c.index, c.replicaCount)
	}
	var err error
	c.submit(func() {
		c.uncommittedJob = job
		if err != nil {
			c.finishCheckpoint(err)
		}
	}, JobStage{WorkerCheckpoint, func() { err = c.storeSnapshot(job) }})
}

// finishCheckpoint commits uncommittedJob if err is nil, and otherwise aborts it.
func (c *checkpointManager) finishCheckpoint(err error) {
	job := c.uncommittedJob
	c.uncommittedJob = nil
	var manifest *storage.Manifest
	c.submit(func() {
		c.isBusy = false
		workDuration := max(c.getMonotonicTime()-job.startTime-job.elapsedDelay, 0)
		c.schedule = checkpointSchedule{startTime: job.startTime, workDuration: workDuration}
		switch {
		case errors.Is(err, vfs.ErrNoSpace) || errors.Is(err, errCheckpointCanceled) ||
			errors.Is(err, storage.ErrChunkChanged) || errors.Is(err, arraystore.ErrSnapshotAbandoned):
			c.logger.Warn("skipping a checkpoint", "op", job.head.Op, "error", err)
			c.spaceRetryTick = c.tick + checkpointRetryTicks
		case err != nil:
			c.fail(fmt.Errorf("write the checkpoint at op %d: %w", job.head.Op, err))
		default:
			c.writtenCount++
			c.damagedChunkIDs = c.damagedChunkIDs[len(job.rewrittenIDs):]
			c.setLatest(manifest)
		}
	}, JobStage{WorkerCheckpoint, func() {
		if err == nil {
			manifest, err = job.writer.Commit()
		} else if job.writer != nil {
			job.writer.Abort()
		}
		job.snapshot.Finish(err == nil && !job.isRewriteOnly) // The next checkpoint needs the skipped chunks.
	}})
}

// isRegularCheckpoint reports whether the log has passed a multiple of CheckpointIntervalBytes. The other checkpoints
// serve a request or free space, and are not delayed.
func (c *checkpointManager) isRegularCheckpoint(head wire.PrepareHeader) bool {
	interval := c.limits.Protocol.CheckpointIntervalBytes
	return head.Flags&wire.PrepareCheckpoint != 0 && head.Offset/interval != c.latest.Offset/interval
}

// checkpointJob belongs to WorkerCheckpoint while one of its stages is submitted.
type checkpointJob struct {
	head     wire.PrepareHeader
	snapshot *arraystore.Snapshot
	// rewrittenIDs, isRewriteOnly and isUnconfirmedCopy are the fields of storage.CheckpointWriter.
	rewrittenIDs        []uint64
	isRewriteOnly       bool
	isUnconfirmedCopy   bool
	startTime           time.Duration
	delay, elapsedDelay time.Duration
	writer              *storage.CheckpointWriter
}

func (c *checkpointManager) storeSnapshot(job *checkpointJob) error {
	snapshot := job.snapshot
	writer, err := c.files.Begin(job.head)
	if err != nil {
		return err
	}
	job.writer, writer.RewrittenIDs, writer.IsRewriteOnly = writer, job.rewrittenIDs, job.isRewriteOnly
	writer.IsUnconfirmedCopy = job.isUnconfirmedCopy
	snapshot.PauseCopy = func() {
		if !c.isExecutionBehind.Load() {
			writer.Pause(snapshotCopyPause)
		}
	}
	writer.SpreadWrites(int64(snapshot.GetChunkCount()) * arraystore.DefaultChunkSize)
	err = snapshot.ForEachDirtyChunk(func(id uint64, data []byte) error {
		c.delayCheckpoint(job, writer)
		if c.isCanceled.Load() {
			return errCheckpointCanceled
		}
		if snapshot.IsUrgent() {
			writer.DisablePacing() // Otherwise the snapshot would soon be abandoned.
		}
		return writer.WriteChunk(id, data)
	})
	if err != nil {
		return err
	}
	if c.changeRecorder != nil && !job.isRewriteOnly {
		if err := c.changeRecorder.FlushChanges(); err != nil {
			return fmt.Errorf("%w: %w", errCheckpointCanceled, err)
		}
	}
	return nil
}

// delayCheckpoint waits for the rest of job.delay. It does not wait while execution is slowed by uncopied chunks.
func (c *checkpointManager) delayCheckpoint(job *checkpointJob, writer *storage.CheckpointWriter) {
	for job.elapsedDelay < job.delay {
		if !job.snapshot.IsCopied() || c.isAwaited.Load() || c.isCanceled.Load() {
			job.delay = 0
			return
		}
		writer.Pause(checkpointDelayStep)
		job.elapsedDelay += checkpointDelayStep
	}
}

// recordDamagedChunk adds a chunk of the checkpoint at op to damagedChunkIDs.
func (c *checkpointManager) recordDamagedChunk(op, chunkID uint64) {
	if !slices.Contains(c.damagedChunkIDs, chunkID) {
		c.logger.Error("a checkpoint chunk is unreadable; writing it again from memory", "op", op, "chunk", chunkID)
		c.damagedChunkIDs = append(c.damagedChunkIDs, chunkID)
	}
}

// rewriteDamagedChunks repairs the latest checkpoint from store, which no execution job may be using. If
// isCommitted, store holds the state after head. Otherwise it has also executed uncommitted ops, and supplies only
// chunks that have not changed since that checkpoint.
func (c *checkpointManager) rewriteDamagedChunks(head *wire.PrepareHeader, store *arraystore.Store, isCommitted bool) {
	if len(c.damagedChunkIDs) == 0 || c.tick%spaceRetryTicks != 0 || !isCommitted && c.tick < c.spaceRetryTick {
		return
	}
	isReserved := c.tryReserve()
	if !isReserved {
		return
	}
	for _, id := range c.damagedChunkIDs {
		store.MarkChunkDirty(id)
	}
	if !isCommitted {
		head = &c.files.GetLatest().Head
	}
	c.startJob(&checkpointJob{
		head: *head, snapshot: store.BeginSnapshot(),
		rewrittenIDs: slices.Clone(c.damagedChunkIDs), isRewriteOnly: !isCommitted,
	})
}

// updateSpaceNeed sets isSpaceNeeded if isLogOverRetention and a checkpoint can start.
func (c *checkpointManager) updateSpaceNeed(isLogOverRetention bool) {
	c.isSpaceNeeded = isLogOverRetention && !c.isBusy && c.tick >= c.spaceRetryTick
}

// setLatest records the latest durable checkpoint. manifest is nil at op 0.
func (c *checkpointManager) setLatest(manifest *storage.Manifest) {
	if manifest != nil {
		c.latest = wire.CheckpointSummary{Op: manifest.Head.Op, Offset: manifest.Head.Offset,
			StateHash: manifest.StateHash, IsUnconfirmedCopy: manifest.IsUnconfirmedCopy()}
		earlier := c.recentManifests[:min(len(c.recentManifests), recentManifestCount-1)]
		c.recentManifests = append([]*storage.Manifest{manifest}, earlier...)
	}
}

// GetRecentManifests returns those of the last checkpoints, the latest first. Their chunks may be overwritten.
func (r *Replica) GetRecentManifests() []*storage.Manifest { return r.checkpoints.recentManifests }
