package gateway

import (
	"time"

	"github.com/palomar-seats/packlog/internal/ticketing/eventview"
)

// maxUrgentSubmissionWait is the timeout of an HTTP request.
const maxUrgentSubmissionWait = 10 * time.Second

func isUrgent(events []byte) bool { return eventview.IsUrgent(eventview.ViewEvents(events)) }

// getSubmissionSizeLimit returns the bound of Gateway.submissionSize for a new submission. Urgent ones have twice
// that of the others, so a flood of holds refuses no confirm.
func (g *Gateway) getSubmissionSizeLimit(events []byte) int {
	if isUrgent(events) {
		return g.options.MaxQueueSize
	}
	return g.options.MaxQueueSize / 2
}

// getMaxSubmissionWait returns the time after which a queued heavy submission is refused.
func getMaxSubmissionWait(events []byte) time.Duration {
	if isUrgent(events) {
		return maxUrgentSubmissionWait
	}
	return maxHeavySubmissionWait
}
