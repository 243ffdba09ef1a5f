package bench

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/palomar-seats/packlog/internal/network/eventloop"
	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/bench/measure"
	"github.com/palomar-seats/packlog/tools/bench/report"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

// scope is an interval, in time since the first phase, and a selection of groups.
type scope struct {
	start, end time.Duration
	groupIndex int
	// operation is 0 for all operations.
	operation reservation.Operation
	// followsFaults is set for an interval_s, whose bounds move with the faults at those times.
	followsFaults bool
}

// workloadRun executes the phases and faults of a workload and evaluates its criteria.
type workloadRun struct {
	*coordinator
	// origin is the start of the first phase.
	origin time.Duration
	// windows has one entry per distinct scope, so criteria with the same scope share their work.
	windows  map[scope]*measure.Window
	injector *faultInjector
	// drainEnd is when the last worker had drained.
	drainEnd time.Duration
}

func (c *coordinator) runWorkload(ctx context.Context) error {
	getStages := c.cluster.measureStages(ctx)
	run := &workloadRun{coordinator: c, origin: c.getNextStartTime(), windows: map[scope]*measure.Window{}}
	run.injector = newFaultInjector(run)
	run.addWindow(run.getWholeScope())
	for index := range c.workload.Phases {
		run.addWindow(run.getPhaseScope(index))
	}
	for _, criterion := range c.workload.PassCriteria {
		run.addWindow(run.getCriterionScope(criterion))
	}

	var background sync.WaitGroup
	var progress periodicTasks
	drained := make(chan struct{})
	background.Go(func() { run.injector.injectFaults(ctx, drained) })
	background.Go(func() { c.collectProfiles(ctx, run.origin, c.workload.GetDuration()) })
	background.Go(func() { c.readSnapshot(ctx, run.origin, drained) })
	run.startProgress(ctx, &progress)
	err := c.runSchedule(ctx, run.origin, c.workload.Phases)
	run.drainEnd = eventloop.ReadClock()
	close(drained)
	progress.stopTasks()
	if err != nil {
		c.abortRun(err)
	}
	background.Wait()
	if err == nil {
		run.fillReport()
		c.report.Stages = getStages()
	}
	return err
}

func (run *workloadRun) getWholeScope() scope {
	return scope{end: run.workload.GetDuration(), groupIndex: measure.NormalGroups}
}

func (run *workloadRun) getPhaseScope(index int) scope {
	return scope{start: run.workload.GetPhaseStart(index), end: run.workload.GetPhaseStart(index + 1),
		groupIndex: measure.NormalGroups}
}

func (run *workloadRun) getCriterionScope(criterion workload.Criterion) scope {
	s := run.getWholeScope()
	if criterion.Phase != "" {
		s = run.getPhaseScope(run.workload.FindPhase(criterion.Phase))
	} else if criterion.IntervalS != nil {
		// Nothing is scheduled after the last phase, which must not count as a stall.
		s.start, s.end = workload.ConvertSeconds(criterion.IntervalS[0]),
			min(workload.ConvertSeconds(criterion.IntervalS[1]), s.end)
		s.followsFaults = true
	}
	if criterion.Group != "" {
		s.groupIndex = run.workload.FindGroup(criterion.Group)
	}
	s.operation = criterion.GetOperation()
	return s
}

func (run *workloadRun) addWindow(s scope) {
	if run.windows[s] != nil {
		return
	}
	getBound := func(offset time.Duration) time.Duration {
		isFaultTime := slices.ContainsFunc(run.workload.Faults, func(fault workload.Fault) bool {
			return workload.ConvertSeconds(fault.AtS) == offset
		})
		if s.followsFaults && isFaultTime {
			return measure.Unset
		}
		return run.origin + offset
	}
	interval := measure.Interval{Start: getBound(s.start), End: getBound(s.end)}
	load := measure.Interval{Start: run.origin, End: run.origin + run.workload.GetDuration()}
	run.windows[s] = run.pipeline.aggregator.AddOperationWindow(interval, load, s.groupIndex, s.operation)
}

// setBoundsAt sets bound to now in the intervals in which it is at the fault time offset.
func (run *workloadRun) setBoundsAt(offset time.Duration, bound measure.Bound) {
	for s, window := range run.windows {
		boundOffset := s.start
		if bound == measure.BoundEnd {
			boundOffset = s.end
		}
		if s.followsFaults && boundOffset == offset {
			run.pipeline.aggregator.SetBound(window, bound, eventloop.ReadClock)
		}
	}
}

func (run *workloadRun) startProgress(ctx context.Context, tasks *periodicTasks) {
	interval := time.Second
	if run.workload.GetDuration() > 2*time.Minute {
		interval = 10 * time.Second
	}
	nextOffset := interval
	tasks.addTask(ctx, localFlushInterval/5, func(context.Context) {
		if eventloop.ReadClock() < run.origin+nextOffset {
			return
		}
		phaseName := "drain"
		for index, phase := range slices.Backward(run.workload.Phases) {
			if nextOffset <= run.workload.GetPhaseStart(index+1) {
				phaseName = phase.Name
			}
		}
		progress := run.pipeline.aggregator.TakeProgress()
		line := fmt.Sprintf("%5.0f s  %-10s %10s acknowledged/s   p50 %6s ms   p99 %6s ms", nextOffset.Seconds(),
			phaseName,
			report.FormatNumber(math.Round(float64(progress.AcknowledgedCount)/interval.Seconds())),
			report.FormatNumber(progress.P50Ms), report.FormatNumber(progress.P99Ms))
		if progress.UnacknowledgedCount > 0 {
			line += fmt.Sprintf("   %s dropped", report.FormatNumber(float64(progress.UnacknowledgedCount)))
		}
		run.printProgress("%s", line)
		nextOffset += interval
	})
}

// summarizeScope returns the metrics of a scope. target selects one replica or measure.NoTarget.
func (run *workloadRun) summarizeScope(s scope, target int) measure.Summary {
	summary := run.summarizeWindow(run.windows[s], target)
	if whole := run.getWholeScope(); !s.followsFaults && s.start == whole.start && s.end == whole.end {
		// Over the whole run, a view change during the drain counts too.
		summary.Metrics.Set(workload.MetricViewChangeCount, run.samples.CountViewChanges(run.origin, run.drainEnd))
	}
	return summary
}

func (c *coordinator) summarizeWindow(window *measure.Window, target int) measure.Summary {
	summary := c.pipeline.aggregator.CloseWindow(window)
	c.samples.AddMetrics(summary, target)
	if c.options.IsNullServer || c.options.isEventLog() {
		delete(summary.Metrics, workload.MetricHoldSuccessFraction)
	}
	return summary
}

func (c *coordinator) setOverallSummary(summary measure.Summary) {
	c.report.Metrics, c.report.Timeline, c.report.Percentiles = maps.Clone(summary.Metrics), summary.Timeline,
		summary.Percentiles
	c.report.Stalls, c.report.StartTime = summary.Stalls, time.Now().Add(summary.Start-eventloop.ReadClock()).UTC()
}

func (run *workloadRun) fillReport() {
	run.waitForSamples()
	run.setOverallSummary(run.summarizeScope(run.getWholeScope(), measure.NoTarget))
	for index, phase := range run.workload.Phases {
		summary := run.summarizeScope(run.getPhaseScope(index), measure.NoTarget)
		metrics, interval := summary.Metrics, measure.Interval{Start: summary.Start, End: summary.End}
		run.report.Phases = append(run.report.Phases, report.Phase{
			Name: phase.Name, StartS: run.workload.GetPhaseStart(index).Seconds(), DurationS: phase.DurationS,
			RequestsPerS: phase.RequestsPerS, Processes: run.describeProcesses(interval),
			Metrics: metrics, IsGeneratorLate: !hasSimultaneousArrivals(phase) && report.IsGeneratorLate(metrics),
		})
	}
	run.report.Faults = run.injector.results
	for _, criterion := range run.workload.PassCriteria {
		run.report.Criteria = append(run.report.Criteria, run.evaluateCriterion(criterion))
	}
}

func (run *workloadRun) evaluateCriterion(criterion workload.Criterion) report.Criterion {
	s, target := run.getCriterionScope(criterion), measure.NoTarget
	if criterion.Target != "" {
		target = run.injector.resolveReplicaLabelAt(criterion.Target, s.start)
	}
	result := report.EvaluateCriterion(criterion, run.summarizeScope(s, target).Metrics.Get(criterion.Metric))
	// A criterion says nothing if a fault before its end was not injected. Over the whole run, that is any fault.
	isWholeRun := criterion.Phase == "" && criterion.IntervalS == nil
	for _, fault := range run.report.Faults {
		if fault.Status != report.StatusPass && result.Status == report.StatusPass &&
			(isWholeRun || workload.ConvertSeconds(fault.AtS) < s.end) {
			result.Status, result.Reason = report.StatusNotTested,
				fmt.Sprintf("the fault at %g s was not injected", fault.AtS)
		}
	}
	return result
}
