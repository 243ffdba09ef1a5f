package executor

import "time"

const (
	// batchesPerPeriod is the length of one measurement.
	batchesPerPeriod = 8192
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

// evaluationSelector turns evaluation on while it is faster than serial execution. It compares the two by trials, so
// it also notices writes, conflicts, and workers that get no CPU. The zero value starts without evaluation.
type evaluationSelector struct {
	prefersEvaluation bool
	// isInTrial says that the current period uses the other mode.
	isInTrial bool
	period    applySample
	// preferredCost is the moving average of the nanoseconds per batch in the preferred mode.
	preferredCost                 float64
	trialInterval, remainingCount int
}

func (s *evaluationSelector) isEvaluating() bool { return s.prefersEvaluation != s.isInTrial }

// addSample takes a prepare that has run in the mode of isEvaluating.
func (s *evaluationSelector) addSample(sample applySample) {
	period := &s.period
	period.batchCount += sample.batchCount
	period.evaluatedCount += sample.evaluatedCount
	period.duration += sample.duration
	hasFewAnswers := s.isEvaluating() && 100*period.evaluatedCount < minEvaluatedPercent*period.batchCount
	if period.batchCount < batchesPerPeriod && (!hasFewAnswers || !s.isInTrial) {
		return
	}
	cost := float64(period.duration) / float64(period.batchCount)
	if *period = (applySample{}); s.isEvaluating() {
		cost /= maxDurationRatio
	}
	switch {
	case s.isInTrial && !hasFewAnswers && cost < s.preferredCost, !s.isInTrial && hasFewAnswers:
		*s = evaluationSelector{prefersEvaluation: !s.prefersEvaluation}
		s.trialInterval, s.remainingCount = minTrialInterval, minTrialInterval
	case s.isInTrial:
		s.trialInterval = min(max(2*s.trialInterval, minTrialInterval), maxTrialInterval)
		s.isInTrial, s.remainingCount = false, s.trialInterval
	default:
		if s.preferredCost == 0 {
			s.preferredCost = cost
		}
		s.preferredCost += (cost - s.preferredCost) / 4
		s.remainingCount--
		s.isInTrial = s.remainingCount <= 0
	}
}
