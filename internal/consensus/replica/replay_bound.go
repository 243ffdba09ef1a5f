package replica

import "time"

// A restart executes the log after the checkpoint again, which takes about as long as the first time. So the primary
// adds checkpoints by execution time to those by log size. See journal/274-execution-time.md.

// replayEstimate describes the prepares that were executed after the last checkpoint.
type replayEstimate struct {
	executionTime time.Duration
	// startTime and startOffset belong to that checkpoint.
	startTime   time.Duration
	startOffset uint64
	// completionTime is that of the last job.
	completionTime time.Duration
}

// observeExecutionTime takes a job that has completed at now.
func (e *executionPipeline) observeExecutionTime(job *executionJob, now time.Duration) {
	estimate := &e.replayEstimate
	duration := now - max(job.submitTime, estimate.completionTime)
	e.rate.addSample(job.size, duration)
	estimate.executionTime += duration
	estimate.completionTime = now
	isDue := !job.isCheckpointing && e.isReplayTooLong(job, now)
	if isDue {
		e.requestCheckpoint()
	}
	if isDue || job.isCheckpointing || estimate.startTime == 0 {
		*estimate = replayEstimate{startTime: now, startOffset: job.prepare.Offset, completionTime: now}
	}
}

// isReplayTooLong reports whether the primary has reached ReplayTime and MinCheckpointInterval. It is false if the
// next multiple of CheckpointIntervalBytes is nearer than startOffset, because that checkpoint follows soon.
func (e *executionPipeline) isReplayTooLong(job *executionJob, now time.Duration) bool {
	estimate, limits := &e.replayEstimate, e.limits
	if estimate.executionTime < limits.ReplayTime || now-estimate.startTime < limits.MinCheckpointInterval {
		return false
	}
	offset, intervalBytes := job.prepare.Offset, limits.Protocol.CheckpointIntervalBytes
	return e.protocol.IsServing() && intervalBytes-offset%intervalBytes > offset-min(estimate.startOffset, offset)
}
