package bench

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/tools/bench/measure"
	"github.com/palomar-seats/packlog/tools/bench/report"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

const (
	defaultSearchStepDuration = 3 * time.Second
	searchWarmupDuration      = 500 * time.Millisecond
	// searchQueueTimeoutMs ends a failing step soon. A request this late has missed the bound anyway.
	searchQueueTimeoutMs = 250
	maxSearchStepCount   = 24
	// searchPrecision is the ratio between the lowest failing and the highest passing rate that ends the search.
	searchPrecision = 1.04
	// maxConfirmationCount attempts end at 56% of the search's result.
	maxConfirmationCount    = 5
	maxConfirmationDuration = time.Hour
)

// prepareSearchWorkload keeps only the longest phase, as the template of every step.
func prepareSearchWorkload(w *workload.Workload) {
	template := slices.MaxFunc(w.Phases, func(a, b workload.Phase) int { return cmp.Compare(a.DurationS, b.DurationS) })
	template.InitialRequestsPerClient, template.InitialReconnectFraction = 0, 0
	w.Phases, w.Faults, w.PassCriteria = []workload.Phase{template}, nil, nil
	w.Clients.QueueTimeoutMs = min(w.Clients.QueueTimeoutMs, searchQueueTimeoutMs)
}

// rateSearch doubles or halves the rate until it has a passing and a failing one, and then bisects.
//
// A transient of the machine can fail a step, which would misdirect the rest of the search. So a step
// that fails with a median within the bound is repeated at once, and a failed rate is tried once more
// at the end if the rate just below it passed with half of the bound to spare.
type rateSearch struct {
	rate           float64
	highestPassing float64
	// failingRates is in descending order.
	failingRates []float64
	// hasHeadroom describes the step at highestPassing.
	hasHeadroom bool
	// isRepeat is set if rate has failed before.
	isRepeat bool
	// isFinal is set if that was before the search converged on it.
	isFinal bool
}

// addResult chooses the next rate and reports whether the search continues.
func (search *rateSearch) addResult(p50Ms, p99Ms float64) bool {
	isPass, wasRepeat, wasFinal := p99Ms <= report.MaxSearchP99Ms, search.isRepeat, search.isFinal
	search.isRepeat, search.isFinal = false, false
	switch {
	case isPass:
		search.highestPassing, search.hasHeadroom = search.rate, p99Ms <= report.MaxSearchP99Ms/2
		search.failingRates = slices.DeleteFunc(search.failingRates, func(rate float64) bool {
			return rate <= search.rate
		})
	case wasFinal:
		return false
	case p50Ms <= report.MaxSearchP99Ms && !wasRepeat:
		search.isRepeat = true
		return true
	default:
		search.failingRates = append(search.failingRates, search.rate)
	}
	if len(search.failingRates) == 0 {
		search.rate = min(2*search.rate, workload.MaxRequestsPerS)
		return search.rate > search.highestPassing
	}
	switch lowestFailing := search.failingRates[len(search.failingRates)-1]; {
	case search.highestPassing == 0:
		search.rate = math.Floor(lowestFailing / 2)
		return search.rate > 0
	case lowestFailing <= search.highestPassing*searchPrecision+1:
		search.rate, search.isFinal = lowestFailing, true
		return search.hasHeadroom
	default:
		search.rate = math.Round(math.Sqrt(search.highestPassing * lowestFailing))
		return true
	}
}

// confirmRate returns the first rate that passes runStep, or 0. It starts at rate and divides it
// after each failure by searchPrecision, then by the square of the previous divisor.
func confirmRate(rate float64, runStep func(rate float64) (report.SearchStep, error)) (float64, error) {
	divisor := searchPrecision
	for count := 0; count < maxConfirmationCount && rate > 0; count++ {
		step, err := runStep(rate)
		if err != nil || step.Status == report.StatusPass {
			return rate, err
		}
		rate, divisor = math.Floor(rate/divisor), divisor*divisor
	}
	return 0, nil
}

// searchMaxRate runs all steps on one cluster and one set of connections.
func (c *coordinator) searchMaxRate(ctx context.Context) (err error) {
	search := rateSearch{rate: max(math.Round(c.workload.Phases[0].RequestsPerS), 1)}
	c.report.Metrics = measure.Metrics{}
	stepDuration := cmp.Or(c.options.SearchStepDuration, defaultSearchStepDuration)
	for range maxSearchStepCount {
		step, err := c.runSearchStep(ctx, report.SearchStep{RequestsPerS: search.rate}, stepDuration)
		if err != nil {
			return err
		}
		isRunning := search.addResult(getLatenciesMs(step))
		if !isRunning {
			break
		}
	}
	maxRate := search.highestPassing
	if duration := c.options.ConfirmationDuration; duration > 0 {
		maxRate, err = confirmRate(maxRate, func(rate float64) (report.SearchStep, error) {
			return c.runSearchStep(ctx, report.SearchStep{RequestsPerS: rate, IsConfirmation: true}, duration)
		})
		if err != nil {
			return err
		}
	}
	c.report.Metrics.Set(report.MetricMaxRequestsPerS, maxRate)
	criterion := workload.Criterion{Metric: report.MetricMaxRequestsPerS, Min: new(1.0)}
	c.report.Criteria = append(c.report.Criteria, report.EvaluateCriterion(criterion, maxRate))
	return nil
}

func getLatenciesMs(step report.SearchStep) (p50Ms, p99Ms float64) {
	return step.Metrics.Get(workload.MetricLatencyP50Ms), step.Metrics.Get(workload.MetricLatencyP99Ms)
}

// runSearchStep fills in the step's status and metrics, and adds it to the report.
func (c *coordinator) runSearchStep(ctx context.Context, step report.SearchStep, duration time.Duration,
) (report.SearchStep, error) {
	summary, err := c.measureRate(ctx, step.RequestsPerS, duration)
	if err != nil {
		return step, err
	}
	step.Status, step.Metrics = report.StatusFail, summary.Metrics
	p50Ms, p99Ms := getLatenciesMs(step)
	if p99Ms <= report.MaxSearchP99Ms {
		step.Status = report.StatusPass
		c.setOverallSummary(summary)
	}
	c.report.SearchSteps = append(c.report.SearchSteps, step)
	c.printProgress("%10s requests/s for %4v   p50 %6s ms   p99 %6s ms   %s", report.FormatNumber(step.RequestsPerS),
		duration, report.FormatNumber(p50Ms), report.FormatNumber(p99Ms), step.Status)
	return step, nil
}

func (c *coordinator) measureRate(ctx context.Context, rate float64, duration time.Duration) (measure.Summary, error) {
	phase := c.workload.Phases[0]
	phase.RequestsPerS, phase.DurationS = rate, (searchWarmupDuration + duration).Seconds()
	// The checks of the previous step would otherwise compete with this one.
	if err := c.pipeline.waitForChecks(ctx); err != nil {
		return measure.Summary{}, err
	}
	start := c.getNextStartTime()
	interval := measure.Interval{Start: start + searchWarmupDuration, End: start + searchWarmupDuration + duration}
	window := c.pipeline.aggregator.AddWindow(interval, interval, measure.NormalGroups)
	if err := c.runSchedule(ctx, start, []workload.Phase{phase}); err != nil {
		return measure.Summary{}, err
	}
	c.waitForSamples()
	return c.summarizeWindow(window, measure.NoTarget), nil
}
