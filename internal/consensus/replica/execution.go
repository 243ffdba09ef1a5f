package replica

import (
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/internal/execution/executor"
	"github.com/palomar-seats/packlog/internal/platform/fifo"
	"github.com/palomar-seats/packlog/internal/protocol/wire"
	"github.com/palomar-seats/packlog/statestore"
)

const (
	// maxExecutionJobCount bounds the prepares on the execution workers.
	maxExecutionJobCount = 16
	// resultSizeDivisor estimates the size of the results from the decoded size of a prepare.
	resultSizeDivisor = 3
	// replayReadBytes bounds one read of the committed prepares that are no longer in memory.
	replayReadBytes = 4 << 20
)

// executionState feeds prepares to the executor, which belongs to the workers while jobCount is
// positive and to the replica's thread otherwise.
type executionState struct {
	// submitted is the last prepare whose execution has started. It may be uncommitted (speculation.go).
	submitted wire.PrepareHeader
	// applied is the last prepare that is both executed and committed.
	applied wire.PrepareHeader
	// confirmedOp is the last submitted op that is known to be committed.
	confirmedOp uint64
	// speculationView is the view in which the ops after confirmedOp were submitted.
	speculationView uint64
	// outcomes belong to the executed prepares after applied.
	outcomes fifo.Queue[executionOutcome]

	jobCount int
	// jobBytes is the decoded size of the prepares of those jobs.
	jobBytes uint64
	// workerCount is the same for all jobs in flight, because one on fewer workers would overtake the others.
	workerCount int
	// isSnapshotPending holds later jobs back, because their admission would alter the snapshot.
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

	deadline   int64
	statistics executor.Statistics
}

func (e *executionState) canStartJob() bool {
	return !e.isSuspended && !e.isSnapshotPending && e.jobCount < maxExecutionJobCount
}

// executionOutcome is what the execution of a prepare produces. Nothing of it leaves the replica
// before the prepare is committed.
type executionOutcome struct {
	prepare *wire.Prepare
	results []executor.ResultPack
	// resultBuffer is from Config.Buffers, and holds results as far as they fit.
	resultBuffer []byte
	changes      any
	snapshot     *statestore.Snapshot
	deadline     int64
	statistics   executor.Statistics
}

// executionJob carries one prepare through the workers.
type executionJob struct {
	executionOutcome
	replica    *Replica
	task       executor.Task
	size       uint64
	submitTime time.Duration
	// isReplying and isCheckpointing are decided when the job is submitted.
	isReplying, isCheckpointing bool
}

func (j *executionJob) decodeAndAdmit() {
	j.replica.Executor.Decode(&j.task, j.prepare, j.isReplying)
	j.replica.Executor.AdmitBatches(&j.task)
}

func (j *executionJob) apply() {
	r := j.replica
	if r.ChangeRecorder != nil {
		r.ChangeRecorder.BeginApply(&j.prepare.PrepareHeader)
	}
	r.Executor.Apply(&j.task)
	if r.ChangeRecorder != nil {
		j.changes = r.ChangeRecorder.FinishApply(&j.prepare.PrepareHeader)
	}
	j.deadline, j.statistics = r.Executor.GetNextDeadline(), r.Executor.GetStatistics()
	if j.isCheckpointing {
		j.snapshot = r.Store.BeginSnapshot()
	}
}

func (j *executionJob) encode() {
	j.results = j.replica.Executor.EncodeResults(&j.task, j.resultBuffer)
}

func (j *executionJob) runAllStages() {
	j.decodeAndAdmit()
	j.apply()
	j.encode()
}

// executePrepares starts the execution of every prepare that the limits allow.
func (r *Replica) executePrepares() {
	execution := &r.execution
	for r.publishCommitted(); execution.canStartJob(); r.publishCommitted() {
		prepare, last := r.findNextExecutable()
		if prepare == nil {
			return
		}
		backlogBytes := execution.jobBytes + last.Offset - execution.submitted.Offset
		workerCount := r.chooseWorkerCount(backlogBytes)
		if execution.jobCount > 0 && workerCount != execution.workerCount {
			return // The workers change once the jobs in flight have completed.
		}
		execution.workerCount = workerCount
		job := r.newExecutionJob(prepare)
		// Even a small prepare may take longer than the peers' timeout, so none runs on the replica's thread.
		if workerCount == 1 {
			r.submit(job.complete, Stage{WorkerApply, job.runAllStages})
		} else {
			stages := []Stage{{WorkerDecode, job.decodeAndAdmit}, {WorkerApply, job.apply}, {WorkerEncode, job.encode}}
			r.submit(job.complete, stages[:workerCount]...)
		}
	}
}

// chooseWorkerCount returns the number of workers that share the stages of the next job.
func (r *Replica) chooseWorkerCount(backlogBytes uint64) int {
	isPipelineBusy := r.execution.workerCount > 1 && r.execution.jobCount > 1
	switch {
	case backlogBytes < r.Limits.StagedExecutionBytes && !isPipelineBusy:
		return 1
	case r.protocol.IsPrimary():
		return 3
	default:
		return 2 // A backup encodes no results.
	}
}

// findNextExecutable returns the prepare after execution.submitted, or nil if it cannot start yet,
// and the header of the last prepare that is expected to follow without a wait.
func (r *Replica) findNextExecutable() (next *wire.Prepare, last *wire.PrepareHeader) {
	if last = r.protocol.GetCommittedHeader(); r.canSpeculate() {
		last = r.protocol.GetHead()
	}
	switch op := r.execution.submitted.Op + 1; {
	case op > last.Op:
		return nil, last
	case op <= r.protocol.GetCommit():
		return r.findNextCommitted(), last
	default:
		return r.findNextSpeculative(), last
	}
}

func (r *Replica) newExecutionJob(prepare *wire.Prepare) *executionJob {
	execution := &r.execution
	if prepare.Parent != execution.submitted.Checksum {
		panic(fmt.Sprintf("replica %d executes op %d with parent %s after op %d with checksum %s",
			r.Index, prepare.Op, prepare.Parent, execution.submitted.Op, execution.submitted.Checksum))
	}
	var job *executionJob
	if last := len(execution.idleJobs) - 1; last >= 0 {
		job, execution.idleJobs = execution.idleJobs[last], execution.idleJobs[:last]
	} else {
		job = &executionJob{replica: r}
	}
	job.prepare, job.isReplying = prepare, r.protocol.IsPrimary()
	job.isCheckpointing = r.isCheckpointOp(prepare) && r.reserveCheckpoint()
	job.size, job.submitTime = prepare.Offset-execution.submitted.Offset, r.getMonotonicTime()
	if job.isReplying {
		job.resultBuffer = r.Buffers.Acquire(int(job.size) / resultSizeDivisor)
	}
	execution.submitted, execution.isSnapshotPending = prepare.PrepareHeader, job.isCheckpointing
	if prepare.Op <= r.protocol.GetCommit() {
		execution.confirmedOp = prepare.Op
	} else {
		execution.speculationView = r.protocol.GetView()
	}
	execution.jobCount++
	execution.jobBytes += job.size
	return job
}

func (j *executionJob) complete() {
	r := j.replica
	execution := &r.execution
	execution.jobCount--
	execution.jobBytes -= j.size
	if j.isCheckpointing {
		execution.isSnapshotPending = false
	}
	now := r.getMonotonicTime()
	r.status.ExecutionLatency.Observe(now - j.submitTime)
	r.observeExecutionTime(j, now)
	execution.outcomes.Push(j.executionOutcome)
	j.executionOutcome = executionOutcome{}
	execution.idleJobs = append(execution.idleJobs, j)
}

// publishCommitted releases the outcomes of the executed prepares that are committed.
func (r *Replica) publishCommitted() {
	r.confirmSpeculation()
	execution := &r.execution
	for execution.outcomes.GetLength() > 0 && execution.applied.Op < execution.confirmedOp {
		outcome := execution.outcomes.Pop()
		header := &outcome.prepare.PrepareHeader
		execution.applied, execution.deadline, execution.statistics = *header, outcome.deadline, outcome.statistics
		if r.ChangeRecorder != nil {
			r.ChangeRecorder.PublishChanges(header, outcome.changes)
		}
		for _, result := range outcome.results {
			r.reportTiming(result.ID)
			delete(r.queue.unanswered, result.ID)
			r.sendResult(result.ID.Gateway, result.Bytes, 0)
		}
		r.Buffers.Release(outcome.resultBuffer)
		if outcome.snapshot != nil {
			r.writeCheckpoint(*header, outcome.snapshot)
		}
		if r.ObserveExecution != nil {
			r.ObserveExecution(outcome.prepare)
		}
	}
}

// findNextCommitted returns the prepare after execution.submitted, or nil while it is being read.
func (r *Replica) findNextCommitted() *wire.Prepare {
	execution := &r.execution
	op := execution.submitted.Op + 1
	for len(execution.replayed) > 0 && execution.replayed[0].Op < op {
		execution.replayed[0], execution.replayed = nil, execution.replayed[1:]
	}
	if len(execution.replayed) > 0 && execution.replayed[0].Op == op {
		return execution.replayed[0]
	}
	prepare := r.protocol.GetPrepare(op)
	if prepare == nil && !execution.isReading {
		r.readForReplay(op)
	}
	return prepare
}

func (r *Replica) readForReplay(firstOp uint64) {
	execution := &r.execution
	execution.isReading = true
	_, lastOp := r.GetCommittedRange()
	var prepares []*wire.Prepare
	var err error
	r.submit(func() {
		execution.isReading, execution.replayed = false, prepares
		// A checkpoint may have replaced the state and the log in the meantime.
		if len(prepares) == 0 && !execution.isSuspended && execution.submitted.Op+1 == firstOp {
			r.fail(wrapReadError(firstOp, err))
		}
	}, Stage{WorkerRead, func() { prepares, err = r.Storage.Log.Read(firstOp, lastOp, replayReadBytes) }})
}
