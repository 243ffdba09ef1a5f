package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/execution/system"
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
// It commits a checkpoint only once its state hash is confirmed, so every stored checkpoint is a confirmed one.
type checkpointManager struct {
	*coreContext
	files *storage.Checkpoints
	// changeRecorder may be nil.
	changeRecorder ChangeRecorder

	// latest is the last stored checkpoint, and computed the last one whose state hash is known.
	latest, computed wire.CheckpointSummary
	// recentManifests has those of computed and its predecessors. It lets a peer find the arrays that differ.
	recentManifests []*storage.Manifest
	// isBusy is set while a checkpoint is being written, installed or loaded. A replica skips the checkpoints
	// that fall into that time, so a slow disk delays no execution.
	isBusy bool
	// currentJob is set from startJob until finishCheckpoint, and uncommittedJob once it has written its chunks.
	currentJob, uncommittedJob *checkpointJob
	// damagedChunkIDs are the chunks of the latest checkpoint that could not be read for a peer.
	damagedChunkIDs []uint64
	// rewriteTick is the first tick for the next attempt of rewriteCheckpoint.
	rewriteTick int
	isCanceled  atomic.Bool
	schedule    checkpointSchedule
	// hasStoredCopyMark is storage.Manifest.IsUnconfirmedCopy of latest.
	hasStoredCopyMark bool
	// isAwaited is set by a failed tryReserve, and ends the delay of the checkpoint that is being written.
	isAwaited atomic.Bool
	// isAwaitedByPeer also ends its pauses and its rate limit (catch_up_checkpoint.go).
	isAwaitedByPeer atomic.Bool
	// isExecutionBehind suspends the pauses of the snapshot copy, because uncopied chunks slow execution.
	isExecutionBehind atomic.Bool
	// marked is the last executed prepare with wire.PrepareCheckpoint, or the head of the loaded checkpoint.
	marked wire.PrepareHeader
	// confirmed is the last executed confirmation. lastEventOffset is that of its prepare or of marked, if later.
	confirmed       system.Checkpoint
	lastEventOffset uint64
	// isNeeded and awaitedOp are the fields of wire.CheckpointReport.
	isNeeded  bool
	awaitedOp uint64
	// blockedOp is the op at which this replica's blocked log needs a checkpoint. awaitedOp equals it until a majority
	// has reported one hash there.
	blockedOp uint64
	// targetOp, if not 0, is the op that a blocked log awaits. It replaces the marked ops before it.
	targetOp uint64
	// spaceRetryTick is the first tick at which isNeeded may be set after a skipped checkpoint.
	spaceRetryTick int
	// shortage is that of the last checkpoint that has found the disk full, with all its changed chunks as missing.
	shortage spaceShortage
	// retentionTick is when latest last changed, or the log last fitted its retention without a new checkpoint.
	retentionTick int
	// writtenCount is Status.CheckpointCount.
	writtenCount uint64
	// lastStoredBytes is the size of the changed chunks of the last checkpoint that this process has computed.
	lastStoredBytes int64
}

// isCheckpointOp reports whether a checkpoint is due after prepare, which is the next one to execute.
func (c *checkpointManager) isCheckpointOp(prepare *wire.Prepare) bool {
	return c.isNeededAfter(prepare) || prepare.Flags&wire.PrepareCheckpoint != 0 && prepare.Op > c.targetOp
}

// isNeededAfter reports whether a log needs a checkpoint after prepare, with or without a mark.
func (c *checkpointManager) isNeededAfter(prepare *wire.Prepare) bool {
	return prepare.Op == c.targetOp || c.isNeeded && !c.isBusy && !hasConfirmedCheckpoints(&prepare.PrepareHeader)
}

// observePrepare takes each executed and committed prepare, and the system state after it.
func (c *checkpointManager) observePrepare(header *wire.PrepareHeader, state *system.State) {
	if header.Flags&wire.PrepareCheckpoint != 0 {
		c.marked, c.lastEventOffset = *header, header.Offset
	}
	if state.ConfirmedCheckpoint == c.confirmed {
		return
	}
	c.confirmed, c.lastEventOffset = state.ConfirmedCheckpoint, header.Offset
	if job := c.currentJob; job != nil && job.head.Op == c.confirmed.Op {
		job.confirmedHash = c.confirmed.StateHash
	}
}

// resetToCheckpoint follows the loading of the state after head.
func (c *checkpointManager) resetToCheckpoint(head *wire.PrepareHeader, state *system.State) {
	c.marked, c.confirmed, c.lastEventOffset = *head, state.ConfirmedCheckpoint, head.Offset
}

// awaitsConfirmation reports whether uncommittedJob holds the reservation, and yields it to any other use.
func (c *checkpointManager) awaitsConfirmation() bool {
	return c.uncommittedJob != nil && !c.uncommittedJob.isConfirmed()
}

// isOccupied reports whether tryReserve would fail.
func (c *checkpointManager) isOccupied() bool { return c.isBusy && !c.awaitsConfirmation() }

// tryReserve sets isBusy, and reports false if isOccupied. release or finishCheckpoint ends the reservation.
func (c *checkpointManager) tryReserve() (isReserved bool) {
	wasOccupied := c.isOccupied()
	if job := c.uncommittedJob; c.awaitsConfirmation() {
		c.logger.Info("discarding a checkpoint without a confirmation", "op", job.head.Op)
		job.writer.Abort()
		job.snapshot.Finish(false)
		c.currentJob, c.uncommittedJob = nil, nil
	}
	c.isBusy, c.isNeeded = true, false
	c.isAwaited.Store(wasOccupied)
	return !wasOccupied
}

func (c *checkpointManager) release() { c.isBusy = false }

// tryCreateJob returns the checkpoint of the state after head, or nil if isOccupied. The caller passes it to
// beginSnapshot and then to startJob.
func (c *checkpointManager) tryCreateJob(head *wire.PrepareHeader) *checkpointJob {
	if isReserved := c.tryReserve(); !isReserved {
		return nil
	}
	return &checkpointJob{head: *head, rewrittenIDs: slices.Clone(c.damagedChunkIDs)}
}

func (c *checkpointManager) startJob(job *checkpointJob) {
	c.currentJob, job.startTime = job, c.getMonotonicTime()
	if c.isRegularCheckpoint(job.head) {
		voters := c.membership.Voters
		job.delay = c.schedule.computeDelay(job.startTime, voters.GetRank(c.index)%voters.GetCount(), voters.GetCount())
		_, job.groupCount = divideIntoMinorities(voters.GetCount())
	}
	var err error
	c.submit(func() {
		c.uncommittedJob = job
		workDuration := max(c.getMonotonicTime()-job.startTime-job.elapsedDelay, 0)
		c.schedule = checkpointSchedule{startTime: job.startTime, workDuration: workDuration}
		if err != nil {
			c.finishCheckpoint(err)
		} else if !job.isRewriteOnly {
			c.lastStoredBytes = job.writer.GetStoredBytes()
			c.setComputed(job.manifest)
		}
	}, JobStage{WorkerCheckpoint, func() { err = c.storeSnapshot(job) }})
}

// finishCheckpoint commits uncommittedJob if err is nil, and otherwise aborts it.
func (c *checkpointManager) finishCheckpoint(err error) {
	job := c.uncommittedJob
	c.currentJob, c.uncommittedJob = nil, nil
	if err == nil {
		job.writer.IsUnconfirmedCopy = c.isUnconfirmedCopy && !job.isTrusted
	}
	var manifest *storage.Manifest
	c.submit(func() {
		c.isBusy, c.isNeeded = false, false
		switch {
		case errors.Is(err, vfs.ErrNoSpace) || errors.Is(err, errCheckpointCanceled) ||
			errors.Is(err, storage.ErrChunkChanged) || errors.Is(err, arraystore.ErrSnapshotAbandoned):
			c.logger.Warn("skipping a checkpoint", "op", job.head.Op, "error", err)
			c.spaceRetryTick = c.tick + checkpointRetryTicks
			if errors.Is(err, vfs.ErrNoSpace) && !job.isRewriteOnly {
				c.shortage = spaceShortage{checkpointOp: job.head.Op, missingBytes: c.lastStoredBytes}
			}
		case err != nil:
			c.fail(fmt.Errorf("write the checkpoint at op %d: %w", job.head.Op, err))
		default:
			c.writtenCount++
			c.damagedChunkIDs, c.rewriteTick = c.damagedChunkIDs[len(job.rewrittenIDs):], 0
			c.setLatest(manifest)
		}
	}, JobStage{WorkerCheckpoint, func() {
		if err == nil && !job.isRewriteOnly {
			err = c.flushChanges()
		}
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
	// resultsDigest is that of the results up to head.
	resultsDigest uint64
	// rewrittenIDs and isRewriteOnly are the fields of storage.CheckpointWriter.
	rewrittenIDs        []uint64
	isRewriteOnly       bool
	startTime           time.Duration
	delay, elapsedDelay time.Duration
	// groupCount is the number of groups of replicas that write this checkpoint in turn, or 0.
	groupCount int
	writer     *storage.CheckpointWriter
	// manifest is set once all chunks are written.
	manifest *storage.Manifest

	// The remaining fields always belong to the replica's thread. confirmedHash is a majority's, or zero.
	confirmedHash wire.Checksum
	isTrusted     bool
}

// isConfirmed takes a job whose chunks are written.
func (j *checkpointJob) isConfirmed() bool {
	return j.isRewriteOnly || j.isTrusted || j.confirmedHash == j.manifest.StateHash
}

// beginSnapshot runs on the thread that owns store.
func (j *checkpointJob) beginSnapshot(store *arraystore.Store, resultsDigest uint64) {
	for _, id := range j.rewrittenIDs {
		store.MarkChunkDirty(id)
	}
	j.snapshot, j.resultsDigest = store.BeginSnapshot(), resultsDigest
}

func (c *checkpointManager) storeSnapshot(job *checkpointJob) error {
	snapshot := job.snapshot
	writer, err := c.files.Begin(job.head)
	if err != nil {
		return err
	}
	job.writer, writer.RewrittenIDs, writer.IsRewriteOnly = writer, job.rewrittenIDs, job.isRewriteOnly
	snapshot.PauseCopy = func() {
		if !c.isExecutionBehind.Load() && !c.isAwaitedByPeer.Load() {
			writer.Pause(snapshotCopyPause)
		}
	}
	byteCount := int64(snapshot.GetChunkCount()) * arraystore.DefaultChunkSize
	writer.SpreadWrites(byteCount, computeRateFactor(byteCount, job.groupCount))
	writeChunk := func(id uint64, data []byte) error {
		c.delayCheckpoint(job, writer)
		if c.isCanceled.Load() {
			return errCheckpointCanceled
		}
		// An urgent snapshot would otherwise soon be abandoned.
		if snapshot.IsUrgent() || c.isAwaitedByPeer.Load() {
			writer.DisablePacing()
		}
		// The peers need the state hash also if the disk is full. Commit returns that error.
		if err := writer.WriteChunk(id, data); !errors.Is(err, vfs.ErrNoSpace) {
			return err
		}
		return nil
	}
	if err = snapshot.ForEachDirtyChunk(writeChunk); err == nil && !job.isRewriteOnly {
		err = snapshot.ForEachDamagedChunk(writer, c.isCanceled.Load, func(id uint64, data []byte) error {
			c.logger.Error("a chunk of the state has changed without a write; check this machine's memory", "chunk", id)
			return writeChunk(id, data)
		})
		if err == nil && c.isCanceled.Load() {
			err = errCheckpointCanceled // The comparison may be incomplete.
		}
	}
	if err == nil {
		job.manifest = writer.FinishChunks()
	}
	return err
}

func (c *checkpointManager) flushChanges() error {
	if c.changeRecorder != nil {
		if err := c.changeRecorder.FlushChanges(); err != nil {
			return fmt.Errorf("%w: %w", errCheckpointCanceled, err)
		}
	}
	return nil
}

// delayCheckpoint waits for the rest of job.delay, unless the undo log of the uncopied chunks becomes too large.
func (c *checkpointManager) delayCheckpoint(job *checkpointJob, writer *storage.CheckpointWriter) {
	for job.elapsedDelay < job.delay {
		if job.snapshot.IsUrgent() || c.isAwaited.Load() || c.isAwaitedByPeer.Load() || c.isCanceled.Load() {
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

// rewriteDamagedChunks repairs the latest checkpoint from store, which no execution job may be using. That fails if a
// chunk has changed since, and then only the next checkpoint replaces it.
func (c *checkpointManager) rewriteDamagedChunks(store *arraystore.Store) {
	if len(c.damagedChunkIDs) == 0 || c.tick < c.rewriteTick {
		return
	}
	latest := c.files.GetLatest()
	if latest == nil {
		return // The start has found it unreadable, so store lacks its chunks too.
	}
	c.rewriteCheckpoint(latest, store, checkpointRetryTicks)
}

// rewriteCheckpoint stores latest again, with its damaged chunks and the current isUnconfirmedCopy.
func (c *checkpointManager) rewriteCheckpoint(latest *storage.Manifest, store *arraystore.Store, retryTicks int) {
	if job := c.tryCreateJob(&latest.Head); job != nil {
		job.isRewriteOnly, c.rewriteTick = true, c.tick+retryTicks
		job.beginSnapshot(store, 0)
		c.startJob(job)
	}
}

// updateNeed sets isNeeded if isUseful and a checkpoint can start.
func (c *checkpointManager) updateNeed(isUseful bool) {
	c.isNeeded = isUseful && !c.isOccupied() && c.tick >= c.spaceRetryTick
}

// getReport returns wire.ReplicaState.CheckpointReport.
func (c *checkpointManager) getReport() wire.CheckpointReport {
	return wire.CheckpointReport{
		Op: c.computed.Op, StateHash: c.computed.StateHash, AwaitedOp: c.awaitedOp,
		IsBusy: c.isOccupied(), IsNeeded: c.isNeeded && !c.isOccupied(),
	}
}

func summarizeCheckpoint(manifest *storage.Manifest) wire.CheckpointSummary {
	return wire.CheckpointSummary{Op: manifest.Head.Op, Offset: manifest.Head.Offset, StateHash: manifest.StateHash}
}

func (c *checkpointManager) setComputed(manifest *storage.Manifest) {
	c.computed = summarizeCheckpoint(manifest)
	earlier := c.recentManifests[:min(len(c.recentManifests), recentManifestCount-1)]
	c.recentManifests = append([]*storage.Manifest{manifest}, earlier...)
}

// setLatest records the latest durable checkpoint. manifest is nil at op 0.
func (c *checkpointManager) setLatest(manifest *storage.Manifest) {
	if manifest == nil {
		return
	}
	c.latest, c.retentionTick = summarizeCheckpoint(manifest), c.tick
	c.isUnconfirmedCopy, c.hasStoredCopyMark = manifest.IsUnconfirmedCopy(), manifest.IsUnconfirmedCopy()
	if c.latest.Op > c.computed.Op {
		c.setComputed(manifest)
	}
}

// GetRecentManifests returns those of the last checkpoints, the latest first. Their chunks may be overwritten.
func (r *Replica) GetRecentManifests() []*storage.Manifest { return r.checkpoints.recentManifests }
