package executor

import (
	"cmp"
	"time"
)

const (
	// batchesPerPeriod is the length of one measurement. After a change of the mode, warmUpBatchCount batches precede
	// it, in which the workers start and the caches adapt.
	batchesPerPeriod, warmUpBatchCount = 8192, 4096
	// The number of periods between two trials doubles after each trial that changes nothing.
	minTrialInterval, maxTrialInterval = 4, 128
	// Evaluation takes CPU time from other threads, so it must lower the elapsed time to maxDurationRatio.
	maxDurationRatio = 0.9
	// Answered batches are the cheap ones, so evaluation cannot pay below minEvaluatedPercent.
	minEvaluatedPercent = 40
)

// applySample describes the application of some prepares.
type applySample struct {
	batchCount, evaluatedCount int
	duration                   time.Duration
}

func (s applySample) hasFewAnswers() bool {
	return 100*s.evaluatedCount < minEvaluatedPercent*s.batchCount
}

// evaluationSelector turns evaluation on while it is faster than serial execution. It compares the two by trials, so
// it also notices writes, conflicts, and workers that get no CPU. The zero value starts without evaluation.
type evaluationSelector struct {
	prefersEvaluation bool
	// isInTrial says that the current period uses the other mode.
	isInTrial bool
	period    applySample
	// remainingWarmUpCount is a number of batches.
	remainingWarmUpCount int
	// preferredCost is the moving average of the nanoseconds per batch in the preferred mode.
	preferredCost float64
	// These are numbers of periods.
	trialInterval, remainingCount int
}

func (s *evaluationSelector) isEvaluating() bool { return s.prefersEvaluation != s.isInTrial }

// addSample takes a prepare that has run in the mode of isEvaluating.
func (s *evaluationSelector) addSample(sample applySample) {
	wasEvaluating := s.isEvaluating()
	switch {
	case s.isInTrial && wasEvaluating && sample.hasFewAnswers():
		s.postponeTrial()
	case s.remainingWarmUpCount > 0:
		s.remainingWarmUpCount -= sample.batchCount
	default:
		s.period.batchCount += sample.batchCount
		s.period.evaluatedCount += sample.evaluatedCount
		if s.period.duration += sample.duration; s.period.batchCount >= batchesPerPeriod {
			s.finishPeriod()
		}
	}
	if s.isEvaluating() != wasEvaluating {
		s.period, s.remainingWarmUpCount = applySample{}, warmUpBatchCount
	}
}

func (s *evaluationSelector) finishPeriod() {
	cost := float64(s.period.duration) / float64(s.period.batchCount)
	if s.isEvaluating() {
		cost /= maxDurationRatio
	}
	switch {
	case s.isInTrial && cost < s.preferredCost, !s.isInTrial && s.prefersEvaluation && s.period.hasFewAnswers():
		*s = evaluationSelector{prefersEvaluation: !s.prefersEvaluation}
		s.postponeTrial()
	case s.isInTrial:
		s.postponeTrial()
	default:
		s.preferredCost = (cmp.Or(s.preferredCost, cost) + cost) / 2
		s.remainingCount--
		s.isInTrial = s.remainingCount <= 0
	}
	s.period = applySample{}
}

func (s *evaluationSelector) postponeTrial() {
	s.trialInterval = min(max(2*s.trialInterval, minTrialInterval), maxTrialInterval)
	s.isInTrial, s.remainingCount = false, s.trialInterval
}
