package replica

import "time"

// A restart executes the log after the checkpoint again, which takes about as long as the first time. So the primary
// adds checkpoints by execution time to those by log size. See journal/bugs/274-execution-time.md.

// maxIntervalFactor times Limits.MinCheckpointInterval bounds the replay, whatever the size of a checkpoint.
const maxIntervalFactor = 3

// computeMinInterval returns the time after a checkpoint of storedBytes within which the primary adds none.
func computeMinInterval(limits *Limits, storedBytes int64) time.Duration {
	if limits.AddedCheckpointBytesPerSecond == 0 {
		return limits.MinCheckpointInterval
	}
	seconds := float64(storedBytes) / float64(limits.AddedCheckpointBytesPerSecond)
	interval := time.Duration(seconds * float64(time.Second))
	return min(max(interval, limits.MinCheckpointInterval), maxIntervalFactor*limits.MinCheckpointInterval)
}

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

// isReplayTooLong reports whether the primary has reached ReplayTime and computeMinInterval. It is false if the
// next multiple of CheckpointIntervalBytes is nearer than startOffset, because that checkpoint follows soon.
func (e *executionPipeline) isReplayTooLong(job *executionJob, now time.Duration) bool {
	estimate, limits := &e.replayEstimate, e.limits
	if estimate.executionTime < limits.ReplayTime ||
		now-estimate.startTime < computeMinInterval(limits, e.checkpoints.lastStoredBytes) {
		return false
	}
	offset, intervalBytes := job.prepare.Offset, limits.Protocol.CheckpointIntervalBytes
	return e.protocol.IsServing() && intervalBytes-offset%intervalBytes > offset-min(estimate.startOffset, offset)
}
