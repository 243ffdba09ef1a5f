package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/palomar-seats/packlog/internal/platform/fifo"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
	"github.com/palomar-seats/packlog/statestore"
)

// checkpointRetryTicks is the delay of a checkpoint for space after one that found the disk full.
const checkpointRetryTicks = 10 * spaceRetryTicks

var errCheckpointCanceled = errors.New("checkpoint canceled")

type checkpointState struct {
	latest wire.CheckpointSummary
	// isBusy is set while a checkpoint is being written, installed or loaded. A replica skips the checkpoints
	// that fall into that time, so a slow disk delays no execution.
	isBusy bool
	// damagedChunkIDs are the chunks of the latest checkpoint that could not be read for a peer.
	damagedChunkIDs []uint64
	isCanceled      atomic.Bool
	schedule        checkpointSchedule
	// isAwaited ends the delay of the checkpoint that is being written.
	isAwaited atomic.Bool
	// isExecutionBehind suspends the pauses of the snapshot copy, because uncopied chunks slow execution.
	isExecutionBehind atomic.Bool
	// isSpaceNeeded asks for a checkpoint of this replica alone, at its next committed op.
	isSpaceNeeded bool
	// spaceRetryTick is the first tick at which isSpaceNeeded may be set after a skipped checkpoint.
	spaceRetryTick int
}

// CancelCheckpoint makes a checkpoint that is being written end early, and prevents later ones. It
// may be called from any goroutine.
func (r *Replica) CancelCheckpoint() { r.checkpoints.isCanceled.Store(true) }

// isCheckpointOp reports whether a checkpoint is due after prepare, which is the next one to execute.
func (r *Replica) isCheckpointOp(prepare *wire.Prepare) bool {
	return prepare.Flags&wire.PrepareCheckpoint != 0 || r.checkpoints.isSpaceNeeded
}

func (r *Replica) reserveCheckpoint() bool {
	wasBusy := r.checkpoints.isBusy
	r.checkpoints.isBusy, r.checkpoints.isSpaceNeeded = true, false
	r.checkpoints.isAwaited.Store(wasBusy)
	return !wasBusy
}

// writeCheckpoint stores snapshot, the state after head, while execution continues. The chunks in
// rewrittenIDs are written even if they have not changed.
func (r *Replica) writeCheckpoint(head wire.PrepareHeader, snapshot *statestore.Snapshot, rewrittenIDs ...uint64) {
	var manifest *storage.Manifest
	var err error
	startTime := r.getMonotonicTime()
	job := &checkpointJob{head: head, snapshot: snapshot, rewrittenIDs: rewrittenIDs}
	if r.isRegularCheckpoint(head) {
		job.delay = r.checkpoints.schedule.computeDelay(startTime, r.Index, r.ReplicaCount)
	}
	r.submit(func() {
		r.checkpoints.isBusy = false
		workDuration := max(r.getMonotonicTime()-startTime-job.elapsedDelay, 0)
		r.checkpoints.schedule = checkpointSchedule{startTime: startTime, workDuration: workDuration}
		switch {
		case errors.Is(err, vfs.ErrNoSpace) || errors.Is(err, errCheckpointCanceled):
			r.Logger.Warn("skipping a checkpoint", "op", head.Op, "error", err)
			r.checkpoints.spaceRetryTick = r.tick + checkpointRetryTicks
		case err != nil:
			r.fail(fmt.Errorf("write the checkpoint at op %d: %w", head.Op, err))
		default:
			r.status.CheckpointCount++
			r.checkpoints.damagedChunkIDs = r.checkpoints.damagedChunkIDs[len(rewrittenIDs):]
			r.adoptCheckpoint(manifest)
		}
	}, Stage{WorkerCheckpoint, func() {
		manifest, err = r.storeSnapshot(job)
		snapshot.Finish(err == nil)
	}})
}

// isRegularCheckpoint reports whether the log has passed a multiple of CheckpointIntervalBytes. The other checkpoints
// serve a request or free space, and are not delayed.
func (r *Replica) isRegularCheckpoint(head wire.PrepareHeader) bool {
	interval := r.Limits.Protocol.CheckpointIntervalBytes
	return head.Flags&wire.PrepareCheckpoint != 0 && head.Offset/interval != r.checkpoints.latest.Offset/interval
}

// checkpointJob belongs to WorkerCheckpoint until it completes.
type checkpointJob struct {
	head                wire.PrepareHeader
	snapshot            *statestore.Snapshot
	rewrittenIDs        []uint64
	delay, elapsedDelay time.Duration
}

func (r *Replica) storeSnapshot(job *checkpointJob) (*storage.Manifest, error) {
	snapshot := job.snapshot
	writer, err := r.Storage.Checkpoints.Begin(job.head)
	if err != nil {
		return nil, err
	}
	defer writer.Abort()
	writer.RewrittenIDs = job.rewrittenIDs
	snapshot.PauseCopy = func() {
		if !r.checkpoints.isExecutionBehind.Load() {
			writer.Pause(snapshotCopyPause)
		}
	}
	writer.SpreadWrites(int64(snapshot.GetChunkCount()) * statestore.DefaultChunkSize)
	if err := snapshot.ForEachDirtyChunk(func(id uint64, data []byte) error {
		r.delayCheckpoint(job, writer)
		if r.checkpoints.isCanceled.Load() {
			return errCheckpointCanceled
		}
		if snapshot.IsUrgent() {
			writer.DisablePacing() // Otherwise execution would soon wait for this checkpoint.
		}
		return writer.WriteChunk(id, data)
	}); err != nil {
		return nil, err
	}
	if r.ChangeRecorder != nil {
		if err := r.ChangeRecorder.FlushChanges(); err != nil {
			return nil, fmt.Errorf("%w: %w", errCheckpointCanceled, err)
		}
	}
	return writer.Commit()
}

// delayCheckpoint waits for the rest of job.delay. It does not wait while execution is slowed by uncopied chunks.
func (r *Replica) delayCheckpoint(job *checkpointJob, writer *storage.CheckpointWriter) {
	for job.elapsedDelay < job.delay {
		if !job.snapshot.IsCopied() || r.checkpoints.isAwaited.Load() || r.checkpoints.isCanceled.Load() {
			job.delay = 0
			return
		}
		writer.Pause(checkpointDelayStep)
		job.elapsedDelay += checkpointDelayStep
	}
}

// rewriteDamagedChunks repairs the latest checkpoint from the state in memory.
func (r *Replica) rewriteDamagedChunks() {
	ids := r.checkpoints.damagedChunkIDs
	if len(ids) == 0 || r.execution.isSuspended || r.execution.submitted.Op != r.execution.applied.Op ||
		r.tick%spaceRetryTicks != 0 || !r.reserveCheckpoint() {
		return
	}
	for _, id := range ids {
		r.Store.MarkChunkDirty(id)
	}
	r.writeCheckpoint(r.execution.applied, r.Store.BeginSnapshot(), slices.Clone(ids)...)
}

// checkpointForSpace starts a checkpoint if the log cannot otherwise fit its retention. The primary's
// checkpoints may be too far apart for this replica's disk, and an idle cluster has none.
func (r *Replica) checkpointForSpace() {
	checkpoints, execution := &r.checkpoints, &r.execution
	checkpoints.isSpaceNeeded = !checkpoints.isBusy && !execution.isSuspended && r.tick >= checkpoints.spaceRetryTick &&
		r.Storage.Log.NeedsCheckpoint(checkpoints.latest.Op, execution.applied.Op)
	if checkpoints.isSpaceNeeded && execution.submitted.Op == execution.applied.Op {
		r.reserveCheckpoint()
		r.writeCheckpoint(execution.applied, r.Store.BeginSnapshot())
	}
}

// adoptCheckpoint takes note of the latest durable checkpoint, which is nil at op 0.
func (r *Replica) adoptCheckpoint(manifest *storage.Manifest) {
	if manifest != nil {
		r.checkpoints.latest = wire.CheckpointSummary{Op: manifest.Head.Op, Offset: manifest.Head.Offset,
			StateHash: manifest.StateHash}
	}
}

// releaseLog lets storage recycle the ops that neither a restart nor a peer's state transfer needs.
func (r *Replica) releaseLog() {
	op := min(r.checkpoints.latest.Op, r.protocol.GetDurableOp())
	for _, lease := range r.leases {
		if lease.manifest != nil {
			op = min(op, lease.manifest.Head.Op)
		}
	}
	r.Storage.Log.SetReclaimableOp(op)
}

// suspendExecution stops execution until reloadState has replaced the state.
func (r *Replica) suspendExecution() {
	r.execution.isSuspended, r.execution.isReloadPending = true, true
}

// reloadState loads the latest checkpoint once the execution jobs and the checkpoint writes have ended.
func (r *Replica) reloadState() {
	execution := &r.execution
	if !execution.isReloadPending || execution.jobCount > 0 || !r.reserveCheckpoint() {
		return
	}
	execution.isReloadPending = false
	manifest := r.Storage.Checkpoints.GetLatest()
	var err error
	r.submit(func() {
		if err != nil {
			r.fail(wrapReadError(r.checkpoints.latest.Op, err))
			return
		}
		r.checkpoints.isBusy = false
		r.adoptLoadedState(manifest)
	}, Stage{WorkerApply, func() { err = r.loadState(manifest) }})
}

// loadState replaces the state by that of a checkpoint. The caller owns the executor.
func (r *Replica) loadState(manifest *storage.Manifest) error {
	r.Store.Reset()
	if err := r.Storage.Checkpoints.Load(manifest, r.Store.LoadChunk); err != nil {
		return err
	}
	r.Executor.Reload()
	return nil
}

// adoptLoadedState continues execution after loadState. No execution job may be in flight.
func (r *Replica) adoptLoadedState(manifest *storage.Manifest) {
	execution := &r.execution
	var head wire.PrepareHeader
	if manifest != nil {
		head = manifest.Head
	}
	execution.submitted, execution.applied, execution.confirmedOp = head, head, head.Op
	execution.outcomes = fifo.Queue[executionOutcome]{}
	execution.replayed, execution.isSuspended = nil, false
	execution.deadline, execution.statistics = r.Executor.GetNextDeadline(), r.Executor.GetStatistics()
}

// compareStateHashes looks for a peer with another state at the op of the latest checkpoint. A
// replica that two others outvote stops, since its answers could be wrong.
func (r *Replica) compareStateHashes() {
	own := r.checkpoints.latest
	var otherHashes []wire.Checksum
	for index := range r.ReplicaCount {
		state, _ := r.protocol.GetPeerState(index)
		other := state.Checkpoint
		if own.Op == 0 || other.Op != own.Op || other.StateHash == own.StateHash {
			continue
		}
		if !r.status.HasStateHashMismatch {
			r.Logger.Error("state hash mismatch", "op", own.Op, "state_hash", own.StateHash, "peer", index,
				"peer_state_hash", other.StateHash)
		}
		r.status.HasStateHashMismatch = true
		if slices.Contains(otherHashes, other.StateHash) {
			r.fail(fmt.Errorf("%w: the state hash at op %d is %s, but two peers have %s; erase this replica's data "+
				"directory",
				ErrDiverged, own.Op, own.StateHash, other.StateHash))
		}
		otherHashes = append(otherHashes, other.StateHash)
	}
}
