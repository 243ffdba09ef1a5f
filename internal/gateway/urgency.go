package gateway

import "time"

// maxUrgentSubmissionWait is the timeout of an HTTP request.
const maxUrgentSubmissionWait = 10 * time.Second

func (g *Gateway) isUrgent(events []byte) bool {
	return g.options.Admission.IsUrgent != nil && len(events) > 0 && g.options.Admission.IsUrgent(events)
}

// getSubmissionSizeLimit returns the bound of Gateway.submissionSize for a new submission. Urgent ones have twice
// that of the others, so a flood of those refuses no urgent one.
func (g *Gateway) getSubmissionSizeLimit(events []byte) int {
	if g.isUrgent(events) {
		return g.options.MaxQueueSize
	}
	return g.options.MaxQueueSize / 2
}

// getMaxSubmissionWait returns the time after which a queued heavy submission is refused.
func (g *Gateway) getMaxSubmissionWait(events []byte) time.Duration {
	if g.isUrgent(events) {
		return maxUrgentSubmissionWait
	}
	return maxHeavySubmissionWait
}
