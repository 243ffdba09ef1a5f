package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/consensus/vsr"
	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/execution/system"
	"github.com/palomar-seats/packlog/internal/node/metrics"
	"github.com/palomar-seats/packlog/internal/platform/fifo"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/internal/storage/arraystore"
)

const (
	// maxExecutionJobCount bounds the prepares on the execution workers.
	maxExecutionJobCount = 16
	// resultSizeDivisor estimates the size of the results from the decoded size of a prepare.
	resultSizeDivisor = 3
)

// executionMode selects the workers that share the stages of a job.
type executionMode int

const (
	// executionSerial runs all stages on WorkerApply.
	executionSerial executionMode = iota
	// executionPipelined decodes on WorkerDecode, and applies and finishes on WorkerApply. It encodes no results.
	executionPipelined
	// executionPipelinedWithResults finishes and encodes the results on WorkerEncode.
	executionPipelinedWithResults
	executionModeCount
)

// executionProgress describes the state after the last prepare that is both executed and committed.
type executionProgress struct {
	applied wire.PrepareHeader
	// deadline is the next logged time at which the state changes without a request, or 0.
	deadline   int64
	statistics executor.Statistics
}

// executionPipeline feeds prepares to the executor, which belongs to the workers while jobCount is
// positive and to the replica's thread otherwise.
type executionPipeline struct {
	*coreContext
	protocol    *vsr.Replica
	checkpoints *checkpointManager
	reader      *diskReader
	publisher   *resultPublisher
	systemOps   *systemOpQueue
	executor    *executor.Executor
	store       *arraystore.Store
	// changeRecorder and observeExecution are from Config, and may be nil.
	changeRecorder   ChangeRecorder
	observeExecution func(*wire.Prepare)
	// earlierResults is from Config.
	earlierResults executor.ResultsRecord
	loggedDigest   loggedDigest
	// minCheckpointOp is the later of their ops, because an earlier checkpoint could store the state of a wrong replay.
	// It is at most the log's last op at the start, because the later ops may be lost.
	minCheckpointOp uint64
	// requestCheckpoint is called when a replay from the last checkpoint would exceed Limits.ReplayTime.
	requestCheckpoint func() bool

	executionProgress
	// submitted is the last prepare whose execution has started. It may be uncommitted (speculation.go).
	submitted wire.PrepareHeader
	// confirmedOp is the last submitted op that is known to be committed.
	confirmedOp uint64
	// nonSpeculativeView is the view of the last call of stopSpeculation.
	nonSpeculativeView uint64
	// outcomes belong to the executed prepares after applied.
	outcomes fifo.Queue[executionOutcome]

	jobCount int
	// jobBytes is the decoded size of the prepares of those jobs.
	jobBytes uint64
	// mode is the same for all jobs in flight, because one on fewer workers would overtake the others.
	mode executionMode
	// isSnapshotPending blocks later jobs, because their AdmitBatches would alter the snapshot.
	isSnapshotPending bool
	idleJobs          []*executionJob
	// isSuspended is set from when the state must be replaced by the latest checkpoint until it has been.
	isSuspended bool
	// isReloadPending is set until that load starts.
	isReloadPending bool

	// replayed holds the next prepares after submitted, read back from the log.
	replayed       []*wire.Prepare
	isReading      bool
	replayEstimate replayEstimate
	rate           executionRate

	rollbackCount uint64
	jobLatency    metrics.Histogram
}

func (e *executionPipeline) canStartJob() bool {
	return !e.isSuspended && !e.isSnapshotPending && e.jobCount < maxExecutionJobCount
}

func (e *executionPipeline) isPipelined() bool { return e.mode != executionSerial }

// isStateCommitted reports whether store holds exactly the state after applied.
func (e *executionPipeline) isStateCommitted() bool {
	return !e.isSuspended && e.submitted.Op == e.applied.Op
}

// executionOutcome is what the execution of a prepare produces. Nothing of it leaves the replica
// before the prepare is committed.
type executionOutcome struct {
	prepare *wire.Prepare
	results []executor.ResultPack
	// resultBuffer is from Config.Buffers, and holds results as far as they fit.
	resultBuffer []byte
	changes      any
	// checkpoint is nil unless one follows the prepare.
	checkpoint  *checkpointJob
	deadline    int64
	statistics  executor.Statistics
	systemState *system.State
	// systemOpError is executor.Task.GetSystemOpError.
	systemOpError error
}

// executionJob carries one prepare through the workers.
type executionJob struct {
	executionOutcome
	pipeline   *executionPipeline
	task       executor.Task
	size       uint64
	submitTime time.Duration
	// isReplying and isCheckpointing are decided when the job is submitted.
	isReplying, isCheckpointing bool

	// These arguments of Environment.Submit are bound once, so that a reused job allocates nothing.
	stages [executionModeCount][]JobStage
	done   func()
}

func (j *executionJob) decodeAndAdmit() {
	j.pipeline.executor.Decode(&j.task, j.prepare, j.isReplying)
	j.pipeline.executor.AdmitBatches(&j.task)
}

func (j *executionJob) apply() {
	e := j.pipeline
	if e.changeRecorder != nil {
		e.changeRecorder.BeginApply(&j.prepare.PrepareHeader)
	}
	e.executor.ApplyRequests(&j.task)
	if e.changeRecorder != nil {
		j.changes = e.changeRecorder.FinishApply(&j.prepare.PrepareHeader)
	}
	j.deadline = e.executor.GetNextDeadline()
	e.executor.CollectApplyStatistics(&j.statistics)
	j.systemState, j.systemOpError = e.executor.GetSystemState(), j.task.GetSystemOpError()
}

func (j *executionJob) finishAndEncode() {
	e := j.pipeline
	e.executor.FinishReplies(&j.task)
	e.executor.CollectReplyStatistics(&j.statistics)
	if j.isCheckpointing {
		j.checkpoint.beginSnapshot(e.store, j.statistics.ResultsDigest)
	}
	j.results = e.executor.EncodeResults(&j.task, j.resultBuffer)
}

func (j *executionJob) applyAndFinish() {
	j.apply()
	j.finishAndEncode()
}

func (j *executionJob) runAllStages() {
	j.decodeAndAdmit()
	j.applyAndFinish()
}

// executePrepares starts the execution of every prepare that the limits allow. Even a small prepare may take longer
// than the peers' failure timeout, so none runs on the replica's thread.
func (e *executionPipeline) executePrepares() {
	for {
		e.publishCommitted()
		if !e.canStartJob() {
			return
		}
		prepare, last := e.findNextExecutable()
		if prepare == nil {
			return
		}
		if e.checkpoints.awaitsConfirmation() && e.checkpoints.isCheckpointOp(prepare) && !e.isStateCommitted() {
			return // A job in flight may confirm the checkpoint that prepare would discard.
		}
		hasBacklog := e.jobBytes+last.Offset-e.submitted.Offset >= e.limits.StagedExecutionBytes
		mode := e.selectExecutionMode(hasBacklog)
		if e.jobCount > 0 && mode != e.mode {
			return // The mode changes once the jobs in flight have completed.
		}
		e.mode = mode
		job := e.beginJob(prepare)
		job.task.HasBacklog = hasBacklog
		e.environment.Submit(job.done, job.stages[mode]...)
	}
}

func (e *executionPipeline) selectExecutionMode(hasBacklog bool) executionMode {
	isPipelineBusy := e.isPipelined() && e.jobCount > 1
	switch {
	case !hasBacklog && !isPipelineBusy:
		return executionSerial
	case e.protocol.IsPrimary():
		return executionPipelinedWithResults
	default:
		return executionPipelined
	}
}

// submitRead runs read on WorkerApply after the jobs in flight, so it sees the state after submitted.
func (e *executionPipeline) submitRead(done, read func()) {
	stages := []JobStage{{WorkerApply, read}}
	if e.isPipelined() {
		stages = slices.Insert(stages, 0, JobStage{WorkerDecode, func() {}})
	}
	e.jobCount++
	e.submit(func() {
		e.jobCount--
		done()
	}, stages...)
}

// findNextExecutable returns the prepare after submitted, or nil if it cannot start yet,
// and the header of the last prepare that is expected to follow without a wait.
func (e *executionPipeline) findNextExecutable() (next *wire.Prepare, last *wire.PrepareHeader) {
	last = e.protocol.GetCommittedHeader()
	if e.canSpeculate() {
		last = e.protocol.GetHead()
	}
	switch op := e.submitted.Op + 1; {
	case op > last.Op:
		return nil, last
	case op <= e.protocol.GetCommit():
		return e.findNextCommitted(), last
	default:
		return e.findNextSpeculative(), last
	}
}

func (e *executionPipeline) acquireJob() (job *executionJob) {
	if last := len(e.idleJobs) - 1; last >= 0 {
		job, e.idleJobs = e.idleJobs[last], e.idleJobs[:last]
		return job
	}
	job = &executionJob{pipeline: e}
	job.done = e.skipAfterFailure(job.complete)
	decode := JobStage{WorkerDecode, job.decodeAndAdmit}
	job.stages = [...][]JobStage{
		executionSerial:               {{WorkerApply, job.runAllStages}},
		executionPipelined:            {decode, {WorkerApply, job.applyAndFinish}},
		executionPipelinedWithResults: {decode, {WorkerApply, job.apply}, {WorkerEncode, job.finishAndEncode}},
	}
	return job
}

func (e *executionPipeline) beginJob(prepare *wire.Prepare) *executionJob {
	if prepare.Parent != e.submitted.Checksum {
		panic(fmt.Sprintf("replica %d executes op %d with parent %s after op %d with checksum %s",
			e.index, prepare.Op, prepare.Parent, e.submitted.Op, e.submitted.Checksum))
	}
	job := e.acquireJob()
	job.prepare, job.isReplying = prepare, e.protocol.IsPrimary()
	if e.checkpoints.isCheckpointOp(prepare) && prepare.Op >= e.minCheckpointOp ||
		e.checkpoints.isNeededAfter(prepare) {
		job.checkpoint = e.checkpoints.tryCreateJob(&prepare.PrepareHeader)
	}
	job.isCheckpointing = job.checkpoint != nil
	job.size, job.submitTime = prepare.Offset-e.submitted.Offset, e.getMonotonicTime()
	if job.isReplying {
		job.resultBuffer = e.buffers.Acquire(int(job.size) / resultSizeDivisor)
	}
	e.submitted, e.isSnapshotPending = prepare.PrepareHeader, job.isCheckpointing
	if prepare.Op <= e.protocol.GetCommit() {
		e.confirmedOp = prepare.Op
	}
	e.jobCount++
	e.jobBytes += job.size
	return job
}

func (j *executionJob) complete() {
	e := j.pipeline
	e.jobCount--
	e.jobBytes -= j.size
	if j.isCheckpointing {
		e.isSnapshotPending = false
	}
	now := e.getMonotonicTime()
	e.jobLatency.Observe(now - j.submitTime)
	e.observeExecutionTime(j, now)
	e.outcomes.Push(j.executionOutcome)
	if header := &j.prepare.PrepareHeader; header.Op > e.confirmedOp && hasSpeculationReports(header) {
		e.publisher.agreement.uncommitted.Push(
			wire.SpeculationReport{Op: header.Op, Digest: j.statistics.ResultsDigest, Checksum: header.Checksum})
	}
	j.executionOutcome = executionOutcome{}
	e.idleJobs = append(e.idleJobs, j)
}

// publishCommitted releases the outcomes of the executed prepares that are committed.
func (e *executionPipeline) publishCommitted() {
	e.confirmSpeculation()
	for e.failure == nil && e.outcomes.GetLength() > 0 && e.applied.Op < e.confirmedOp {
		outcome := e.outcomes.Pop()
		header := &outcome.prepare.PrepareHeader
		digest := outcome.statistics.ResultsDigest
		if err := cmp.Or(e.earlierResults.CheckReplay(header, digest),
			e.loggedDigest.checkReplay(header, digest)); err != nil {
			e.fail(err)
			return
		}
		e.applied, e.deadline, e.statistics = *header, outcome.deadline, outcome.statistics
		e.systemOps.setState(outcome.systemState)
		e.systemOps.completeProposal(header, outcome.systemOpError)
		if e.changeRecorder != nil {
			e.changeRecorder.PublishChanges(header, outcome.changes)
		}
		if e.observeExecution != nil {
			e.observeExecution(outcome.prepare)
		}
		e.publisher.addOutcome(&outcome)
		e.checkpoints.observePrepare(header, e.systemOps.state)
		if outcome.checkpoint != nil {
			e.checkpoints.startJob(outcome.checkpoint)
		}
	}
}

// checkpointAppliedState requires isStateCommitted. It returns nil if another checkpoint is being written.
func (e *executionPipeline) checkpointAppliedState() *checkpointJob {
	job := e.checkpoints.tryCreateJob(&e.applied)
	if job != nil {
		job.beginSnapshot(e.store, e.statistics.ResultsDigest)
		e.checkpoints.startJob(job)
	}
	return job
}
