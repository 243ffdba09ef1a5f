package gateway

import (
	"time"

	"github.com/palomar-seats/packlog"
	"github.com/palomar-seats/packlog/internal/protocol/multibatch"
)

// Requests of equal size can differ a thousandfold in their execution time, and every other client waits
// for them. So admission also counts their weight, which Options.Admission estimates.
const (
	// maxRequestWeight keeps the sums of weights from overflowing.
	maxRequestWeight = 1 << 20
	// maxLightSubmissionWeight is the weight up to which a submission is packed at once. The heavier ones
	// share one Options.MaxInFlightWeight, because they have no connection.
	maxLightSubmissionWeight = 256
	// maxHeavySubmissionWait is the wait after which a queued submission is refused with ErrOverloaded.
	maxHeavySubmissionWait = 2 * time.Second
)

func computeWeight(admission *packlog.Admission, events []byte) int32 {
	if admission.ComputeWeight == nil || len(events) == 0 { // A probe has no events.
		return int32(len(events) / packlog.EventSize)
	}
	return clampWeight(admission.ComputeWeight(events))
}

func (g *Gateway) computeRequestWeight(events []byte) requestWeight {
	if len(events) == 0 {
		return requestWeight{}
	}
	var hintWeight, scanWeight int32
	if hint := g.uplink.weightHint.Load(); hint != 0 && g.weighWithHint != nil {
		hintWeight = clampWeight(g.weighWithHint(g.now, hint, events))
	}
	if computeScanWeight := g.options.Admission.ComputeScanWeight; computeScanWeight != nil {
		scanWeight = clampWeight(computeScanWeight(events))
	}
	return requestWeight{
		total: max(computeWeight(&g.options.Admission, events), hintWeight), scan: max(scanWeight, hintWeight),
	}
}

func clampWeight(weight int32) int32 { return min(max(weight, 0), maxRequestWeight) }

// IsLightSubmission reports whether Submit packs these events at once, unless the weight hint makes them heavy.
func IsLightSubmission(admission *packlog.Admission, events []byte) bool {
	return computeWeight(admission, events) <= maxLightSubmissionWeight
}

// admitSubmission packs a light submission, and queues a heavy one.
func (g *Gateway) admitSubmission(submission *submission) {
	weight := g.computeRequestWeight(submission.batch.Events).total
	if weight <= maxLightSubmissionWeight {
		g.packSubmission(submission)
		return
	}
	submission.queuedWeight = weight
	g.heavySubmissions.Push(submission)
}

// admitHeavySubmissions packs the queued submissions that Options.MaxInFlightWeight allows.
func (g *Gateway) admitHeavySubmissions() {
	for g.heavySubmissions.GetLength() > 0 && int(g.submissionWeight) < g.options.MaxInFlightWeight {
		next := g.heavySubmissions.Pop()
		if g.now-next.submitTime > g.getMaxSubmissionWait(next.batch.Events) {
			g.statistics.RefusalCount++
			g.completeSubmission(next, multibatch.Reply{}, ErrOverloaded)
			continue
		}
		next.weight = next.queuedWeight
		g.submissionWeight += next.weight
		g.packSubmission(next)
	}
}
