package replica

import (
	"fmt"
	"time"

	"github.com/palomar-seats/packlog/internal/executor"
	"github.com/palomar-seats/packlog/internal/statestore"
	"github.com/palomar-seats/packlog/internal/storage"
	"github.com/palomar-seats/packlog/internal/wire"
)

const (
	// maxExecutionJobCount bounds the prepares on the execution lanes.
	maxExecutionJobCount = 16
	// replayReadBytes bounds one read of the committed prepares that are no longer in memory.
	replayReadBytes = 4 << 20
)

// executionState feeds committed prepares to the executor, which belongs to LaneApply while
// jobCount is positive and to the replica's thread otherwise.
type executionState struct {
	// submitted and applied are the last prepares whose execution has started and completed.
	submitted, applied wire.PrepareHeader
	jobCount           int
	// isStaged says that the jobs in flight use three lanes. Jobs on one lane would overtake them.
	isStaged bool
	idleJobs []*executionJob
	// isSuspended is set while a checkpoint replaces the state.
	isSuspended bool
	// pendingManifest is that checkpoint, until the jobs in flight have completed.
	pendingManifest *storage.Manifest

	// replayed holds the next prepares after submitted, read back from the log.
	replayed  []*wire.Prepare
	isReading bool

	deadline   int64
	statistics executor.Statistics
}

// executionJob carries one prepare through the lanes.
type executionJob struct {
	replica    *Replica
	task       executor.Task
	prepare    *wire.Prepare
	submitTime time.Duration
	// isReplying and isCheckpointing are decided when the job is submitted.
	isReplying, isCheckpointing bool

	results    []executor.ResultPack
	snapshot   *statestore.Snapshot
	deadline   int64
	statistics executor.Statistics
}

func (j *executionJob) decode() { j.task.Decode(j.prepare) }

func (j *executionJob) apply() {
	r := j.replica
	if r.ChangeRecorder != nil {
		r.ChangeRecorder.BeginApply(&j.prepare.PrepareHeader)
		defer r.ChangeRecorder.FinishApply(&j.prepare.PrepareHeader)
	}
	r.Executor.Apply(&j.task)
	j.deadline, j.statistics = r.Executor.GetNextDeadline(), r.Executor.GetStatistics()
	if j.isCheckpointing {
		j.snapshot = r.Store.BeginSnapshot()
	}
}

func (j *executionJob) encode() {
	if j.isReplying {
		j.results = j.task.EncodeResults()
	}
}

func (j *executionJob) runAllStages() {
	j.decode()
	j.apply()
	j.encode()
}

// executeCommitted starts the execution of every committed prepare that the limits allow.
func (r *Replica) executeCommitted() {
	execution := &r.execution
	for !execution.isSuspended && execution.submitted.Op < r.protocol.GetCommit() && execution.jobCount < maxExecutionJobCount {
		prepare := r.findNextCommitted()
		if prepare == nil {
			return
		}
		backlogBytes := r.protocol.GetCommittedHeader().Offset - execution.applied.Offset
		shouldStage := backlogBytes >= r.Limits.StagedExecutionBytes
		if execution.jobCount > 0 && shouldStage != execution.isStaged {
			if shouldStage || execution.jobCount == 1 {
				return // The lanes change once the jobs in flight have completed.
			}
			shouldStage = true
		}
		execution.isStaged = shouldStage
		job := r.newExecutionJob(prepare)
		switch {
		case shouldStage:
			r.submit(job.complete, Stage{LaneDecode, job.decode}, Stage{LaneApply, job.apply}, Stage{LaneEncode, job.encode})
		case job.isReplying && execution.jobCount == 1 && backlogBytes <= r.Limits.InlineExecutionBytes:
			job.runAllStages()
			job.complete()
		default:
			r.submit(job.complete, Stage{LaneApply, job.runAllStages})
		}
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
	job.isCheckpointing = prepare.Flags&wire.PrepareCheckpoint != 0 && r.reserveCheckpoint()
	job.submitTime = r.getMonotonicTime()
	execution.submitted = prepare.PrepareHeader
	execution.jobCount++
	return job
}

func (j *executionJob) complete() {
	r := j.replica
	execution := &r.execution
	execution.jobCount--
	r.status.ExecutionLatency.Observe(r.getMonotonicTime() - j.submitTime)
	execution.applied, execution.deadline, execution.statistics = j.prepare.PrepareHeader, j.deadline, j.statistics
	for _, result := range j.results {
		delete(r.queue.unanswered, result.ID)
		r.environment.SendResult(result.ID.Gateway, result.Bytes)
	}
	if j.snapshot != nil {
		r.writeCheckpoint(j.prepare.PrepareHeader, j.snapshot)
	}
	if r.ObserveExecution != nil {
		r.ObserveExecution(j.prepare)
	}
	j.prepare, j.results, j.snapshot = nil, nil, nil
	execution.idleJobs = append(execution.idleJobs, j)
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
		// A state transfer may have replaced the log in the meantime.
		if len(prepares) == 0 && !execution.isSuspended && execution.submitted.Op+1 == firstOp {
			r.fail(wrapReadError(firstOp, err))
		}
	}, Stage{LaneRead, func() { prepares, err = r.Storage.Log.Read(firstOp, lastOp, replayReadBytes) }})
}
