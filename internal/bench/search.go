package bench

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/bench/measure"
	"github.com/palomar-seats/packlog/internal/bench/report"
	"github.com/palomar-seats/packlog/internal/bench/workload"
)

const (
	defaultSearchStepDuration = 3 * time.Second
	searchWarmupDuration      = 500 * time.Millisecond
	// searchQueueTimeoutMs ends a failing step soon. A request this late has missed the bound anyway.
	searchQueueTimeoutMs = 250
	maxSearchStepCount   = 16
	// searchPrecision is the ratio between the lowest failing and the highest passing rate that ends the search.
	searchPrecision = 1.04
)

// prepareSearchWorkload keeps only the longest phase, as the template of every step.
func prepareSearchWorkload(w *workload.Workload) {
	template := slices.MaxFunc(w.Phases, func(a, b workload.Phase) int { return cmp.Compare(a.DurationS, b.DurationS) })
	template.InitialRequestsPerClient, template.InitialReconnectFraction = 0, 0
	w.Phases, w.Faults, w.PassCriteria = []workload.Phase{template}, nil, nil
	w.Clients.QueueTimeoutMs = min(w.Clients.QueueTimeoutMs, searchQueueTimeoutMs)
}

// rateSearch doubles or halves the rate until it has a passing and a failing one, and then bisects.
type rateSearch struct {
	rate           float64
	highestPassing float64
	// lowestFailing is 0 until a rate has failed.
	lowestFailing float64
	isRepeat      bool
}

// addResult chooses the next rate and reports whether the search continues. A failure is marginal if
// the median met the bound. The cause can then be a transient of the machine, so that rate gets one
// more step: a wrong failure would misdirect the rest of the search.
func (search *rateSearch) addResult(isPass, isMarginal bool) bool {
	if search.isRepeat = !isPass && isMarginal && !search.isRepeat; search.isRepeat {
		return true
	}
	if isPass {
		search.highestPassing = search.rate
	} else {
		search.lowestFailing = search.rate
	}
	switch {
	case search.lowestFailing == 0:
		search.rate = min(2*search.rate, workload.MaxRequestsPerS)
	case search.highestPassing == 0:
		search.rate = math.Floor(search.rate / 2)
	case search.lowestFailing <= search.highestPassing*searchPrecision:
		return false
	default:
		search.rate = math.Round(math.Sqrt(search.highestPassing * search.lowestFailing))
	}
	return search.rate > search.highestPassing && search.rate != search.lowestFailing
}

// searchMaxRate runs all steps on one cluster and one set of connections.
func (c *coordinator) searchMaxRate(ctx context.Context) error {
	search := rateSearch{rate: max(math.Round(c.workload.Phases[0].RequestsPerS), 1)}
	c.report.Metrics = measure.Metrics{}
	for range maxSearchStepCount {
		summary, err := c.runSearchStep(ctx, search.rate)
		if err != nil {
			return err
		}
		p50Ms, p99Ms := summary.Metrics.Get(workload.MetricLatencyP50Ms), summary.Metrics.Get(workload.MetricLatencyP99Ms)
		step := report.SearchStep{RequestsPerS: search.rate, Status: report.StatusFail, Metrics: summary.Metrics}
		if p99Ms <= report.MaxSearchP99Ms {
			step.Status = report.StatusPass
			c.setOverallSummary(summary)
		}
		c.report.SearchSteps = append(c.report.SearchSteps, step)
		c.printProgress("%10s requests/s   p50 %6s ms   p99 %6s ms   %s",
			report.FormatNumber(search.rate), report.FormatNumber(p50Ms), report.FormatNumber(p99Ms), step.Status)
		if !search.addResult(step.Status == report.StatusPass, p50Ms <= report.MaxSearchP99Ms) {
			break
		}
	}
	c.report.Metrics.Set(report.MetricMaxRequestsPerS, search.highestPassing)
	criterion := workload.Criterion{Metric: report.MetricMaxRequestsPerS, Min: new(1.0)}
	c.report.Criteria = append(c.report.Criteria, report.EvaluateCriterion(criterion, search.highestPassing))
	return nil
}

func (c *coordinator) runSearchStep(ctx context.Context, rate float64) (measure.Summary, error) {
	duration := cmp.Or(c.options.SearchStepDuration, defaultSearchStepDuration)
	phase := c.workload.Phases[0]
	phase.RequestsPerS, phase.DurationS = rate, (searchWarmupDuration + duration).Seconds()
	// The checks of the previous step would otherwise compete with this one.
	if err := c.pipeline.waitForChecks(ctx); err != nil {
		return measure.Summary{}, err
	}
	start := c.getNextStartTime()
	window := c.pipeline.aggregator.AddWindow(start+searchWarmupDuration, start+searchWarmupDuration+duration, measure.NormalGroups)
	if err := c.runSchedule(ctx, start, []workload.Phase{phase}); err != nil {
		return measure.Summary{}, err
	}
	c.waitForSamples()
	return c.summarizeWindow(window, measure.NoTarget), nil
}
