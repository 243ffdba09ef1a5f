package replica

import (
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/platform/fifo"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

// suspendExecution stops execution until reloadState has replaced the state.
func (e *executionPipeline) suspendExecution() {
	e.isSuspended, e.isReloadPending = true, true
}

// isIdle reports whether store holds the state after submitted, and no job uses it.
func (e *executionPipeline) isIdle() bool { return !e.isSuspended && e.jobCount == 0 }

// reloadState loads the latest checkpoint once the execution jobs and the checkpoint writes have ended.
func (e *executionPipeline) reloadState() {
	if !e.isReloadPending || e.jobCount > 0 {
		return
	}
	isReserved := e.checkpoints.tryReserve()
	if !isReserved {
		return
	}
	e.isReloadPending = false
	manifest := e.checkpoints.files.GetLatest()
	var err error
	e.submit(func() {
		if err != nil {
			e.fail(wrapReadError(e.checkpoints.latest.Op, err))
			return
		}
		e.checkpoints.release()
		e.adoptLoadedState(manifest)
	}, JobStage{WorkerApply, func() { err = loadState(e.checkpoints.files, manifest, e.store, e.executor) }})
}

// loadState replaces the content of store by the checkpoint of manifest. The caller owns stateExecutor.
func loadState(
	files *storage.Checkpoints, manifest *storage.Manifest, store *arraystore.Store, stateExecutor *executor.Executor,
) error {
	store.Reset()
	if err := files.Load(manifest, store.LoadChunk); err != nil {
		return err
	}
	if err := store.CheckLayouts(); err != nil {
		return err
	}
	stateExecutor.Reload()
	return nil
}

// adoptLoadedState continues execution after loadState. No execution job may be in flight.
func (e *executionPipeline) adoptLoadedState(manifest *storage.Manifest) {
	var head wire.PrepareHeader
	if manifest != nil {
		head = manifest.Head
	}
	e.submitted, e.applied, e.confirmedOp = head, head, head.Op
	e.outcomes = fifo.Queue[executionOutcome]{}
	e.replayed, e.isSuspended = nil, false
	e.deadline, e.statistics = e.executor.GetNextDeadline(), e.executor.GetStatistics()
	e.systemOps.setState(e.executor.GetSystemState())
	// A later agreement proves nothing about the changes of the execution that manifest replaces.
	if e.changeRecorder != nil {
		e.changeRecorder.DiscardWithheldChanges()
	}
	e.checkpoints.resetToCheckpoint(&head, e.systemOps.state)
	e.publisher.resetToCheckpoint(&head, e.statistics.ResultsDigest)
}
