package measure

import (
	"encoding/json"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/palomar-seats/packlog/reservation"
	"github.com/palomar-seats/packlog/tools/bench/workload"
	"github.com/palomar-seats/packlog/tools/checker/history"
)

const origin = 100 * time.Second

// Clients 0 to 7 are normal, and clients 8 and 9 are slow readers.
var testClients = workload.Clients{Count: 10, Groups: []workload.Group{
	{ClientFraction: 0.8, Behavior: workload.BehaviorNormal},
	{ClientFraction: 0.2, Behavior: workload.BehaviorSlowReader},
}}

func addHold(chunk *history.Chunk, client uint32, scheduled, latency time.Duration, status reservation.Status) {
	chunk.Requests = append(chunk.Requests, history.Request{
		Scheduled: origin + scheduled, Sent: origin + scheduled, Completed: origin + scheduled + latency,
		Client:          client,
		LagMicroseconds: 50, Operation: reservation.OperationHold, Outcome: history.OutcomeAcknowledged, EventCount: 2,
	})
	chunk.Events = append(chunk.Events, history.Event{Status: status}, history.Event{Flags: history.EventInvalid})
}

func requireMetrics(t *testing.T, metrics Metrics, expected map[workload.Metric]float64) {
	t.Helper()
	for metric, expectedValue := range expected {
		// The histograms round up by at most one percent.
		value := metrics.Get(metric)
		if value != expectedValue && !(math.Abs(value-expectedValue) <= 0.01*expectedValue) {
			t.Errorf("%s is %v, expected %v", metric, value, expectedValue)
		}
	}
}

// One hold per millisecond for 4 s takes 2 ms, except that nothing is acknowledged from 1.8 s to 2.2 s.
func TestMetricsOfAStall(t *testing.T) {
	aggregator := NewAggregator(&testClients, 1)
	load := Interval{origin, origin + 4*time.Second}
	whole := aggregator.AddWindow(load, load, NormalGroups)
	duringStall := aggregator.AddWindow(Interval{origin + 1900*time.Millisecond, Unset}, load, NormalGroups)
	afterFault := aggregator.AddWindow(Interval{Unset, origin + 3*time.Second}, load, NormalGroups)
	slowGroup := aggregator.AddWindow(load, load, 1)
	aggregator.SetBound(duringStall, BoundEnd, func() time.Duration { return origin + 2100*time.Millisecond })
	// The fault begins at 1.8 s, and the process has exited at 2.18 s.
	aggregator.SetBound(afterFault, BoundStart, func() time.Duration { return origin + 1800*time.Millisecond })
	aggregator.SetBound(afterFault, BoundNewWriteStart, func() time.Duration { return origin + 2180*time.Millisecond })
	for millisecond := range 4000 {
		scheduled, latency := time.Duration(millisecond)*time.Millisecond, 2*time.Millisecond
		if millisecond >= 1799 && millisecond < 2198 {
			latency = 2200*time.Millisecond - scheduled
		}
		chunk := &history.Chunk{Watermark: origin + scheduled}
		addHold(chunk, uint32(millisecond%8), scheduled, latency,
			[]reservation.Status{reservation.StatusOK, reservation.StatusSeatHeld}[millisecond%2])
		aggregator.AddChunk(chunk)
	}
	chunk := &history.Chunk{Watermark: history.EndOfStream, Incidents: []history.Incident{
		{Time: origin, Client: 9, Kind: history.IncidentDropped},
		{Time: origin, Client: 9, Kind: history.IncidentForcedDisconnect},
	}}
	addHold(chunk, 8, 3900*time.Millisecond, time.Second, reservation.StatusOK)
	aggregator.AddChunk(chunk)

	summary := aggregator.CloseWindow(whole)
	requireMetrics(t, summary.Metrics, map[workload.Metric]float64{
		workload.MetricLatencyP50Ms: 2, workload.MetricLatencyP99Ms: 361, workload.MetricLatencyP999Ms: 397,
		workload.MetricLatencyMaxMs:     401,
		workload.MetricWorstSecondP99Ms: 391, workload.MetricAcknowledgedPerS: 999.5,
		workload.MetricMinAcknowledgedPerS:  601,
		workload.MetricAcknowledgedFraction: 1, workload.MetricStallMs: 400, workload.MetricUnservedClientFraction: 0,
		workload.MetricForcedDisconnectCount: 0, workload.MetricHoldSuccessFraction: 0.5,
		workload.MetricSchedulingLagP99Ms: 0.05,
	})
	if len(summary.Timeline) != 4 || summary.Timeline[1].ScheduledCount != 1000 ||
		summary.Timeline[1].AcknowledgedCount != 801 {
		t.Errorf("the timeline is %+v", summary.Timeline)
	}
	requireMetrics(t, aggregator.CloseWindow(duringStall).Metrics, map[workload.Metric]float64{
		workload.MetricNewWriteAcknowledgementCount: 0, workload.MetricStallMs: 400,
		workload.MetricAcknowledgedFraction: 1,
		workload.MetricLatencyMaxMs:         300, workload.MetricWorstSecondP99Ms: 298,
	})
	requireMetrics(t, aggregator.CloseWindow(afterFault).Metrics, map[workload.Metric]float64{
		workload.MetricNewWriteAcknowledgementCount: 818, workload.MetricStallMs: 400, workload.MetricLatencyMaxMs: 400,
	})
	requireMetrics(t, aggregator.CloseWindow(slowGroup).Metrics, map[workload.Metric]float64{
		workload.MetricLatencyP50Ms: 1000, workload.MetricLatencyP99Ms: math.Inf(1),
		workload.MetricAcknowledgedFraction:   0.5,
		workload.MetricUnservedClientFraction: 0.5, workload.MetricForcedDisconnectCount: 1,
		workload.MetricAcknowledgedPerS: 0,
	})
}

func TestWindowWithAnUnsetBoundHasNoMetrics(t *testing.T) {
	aggregator := NewAggregator(&testClients, 1)
	for _, interval := range []Interval{{Unset, origin}, {origin, Unset}} {
		window := aggregator.AddWindow(interval, Interval{origin, origin + time.Second}, NormalGroups)
		if metrics := aggregator.CloseWindow(window).Metrics; len(metrics) != 0 {
			t.Errorf("the metrics are %v", metrics)
		}
	}
}

// Replica 1 restarts at 4 s, in a new view, and gains 3 ops on the others with each sample.
func TestServerMetricsAcrossARestart(t *testing.T) {
	const mebibyte = 1 << 20
	samples := NewSamples()
	for step := range uint64(101) {
		now := origin + time.Duration(step)*100*time.Millisecond
		view := min(step/40, 1) + 5
		samples.AddStatus(0, StatusSample{Time: now, View: view, CommitOp: step, AppliedOp: step,
			CheckpointCount: step / 10, PrepareCount: step, RequestCount: 7 * step})
		restarted := StatusSample{Time: now, View: view, CommitOp: step, AppliedOp: step, CheckpointCount: step / 20}
		if step >= 40 {
			restarted = StatusSample{Time: now, ProcessStart: time.Unix(1, 0), View: view,
				AppliedOp: min(4*(step-40), step), CheckpointCount: (step - 40) / 20}
		}
		samples.AddStatus(1, restarted)
		samples.AddUsage(RoleReplica, 0, UsageSample{Time: now, CPUTime: (now - origin) / 2,
			RSSBytes: int64(100+step) * mebibyte, DiskBytes: 9 * mebibyte})
		samples.AddUsage(RoleReplica, 1,
			UsageSample{Time: now, RSSBytes: mebibyte, PeakRSSBytes: int64(step/50) * 150 * mebibyte})
		samples.AddUsage(RoleGateway, 0, UsageSample{Time: now, CPUTime: now - origin})
	}
	measureInterval := func(start time.Duration, target int) Metrics {
		summary := Summary{Start: origin + start, End: origin + 10*time.Second,
			Metrics: Metrics{MetricAcknowledgementCount: 1e6}}
		samples.AddMetrics(summary, target)
		return summary.Metrics
	}
	requireMetrics(t, measureInterval(0, NoTarget), map[workload.Metric]float64{
		workload.MetricViewChangeCount: 1, workload.MetricCheckpointCount: 4, workload.MetricRequestsPerPrepare: 7,
		workload.MetricServerCPUUsPerRequest: 15, MetricBusiestReplicaCPUUs: 5, workload.MetricPeakRSSMiB: 300,
		workload.MetricPeakDiskMiB: 9, workload.MetricRSSGrowthRatio: 2,
	})
	requireMetrics(t, measureInterval(0, 0), map[workload.Metric]float64{
		workload.MetricCheckpointCount: 10, workload.MetricPeakRSSMiB: 200, workload.MetricRSSGrowthRatio: 200.0 / 150,
	})
	requireMetrics(t, measureInterval(4*time.Second, 1),
		map[workload.Metric]float64{workload.MetricCatchUpS: 1.1, workload.MetricViewChangeCount: 0})
}

func TestValueEncodesInfinityAsANumber(t *testing.T) {
	encoded, err := json.Marshal([]Value{1.5, Value(math.Inf(1)), Value(math.NaN())})
	if expected := "[1.5,1.7976931348623157e+308,null]"; err != nil || string(encoded) != expected {
		t.Errorf("got %s, %v; expected %s", encoded, err, expected)
	}
}

func TestRefusalsAreNotAcknowledgementsAndWindowsSelectOperations(t *testing.T) {
	aggregator, load := NewAggregator(&testClients, 1), Interval{origin, origin + time.Second}
	holds := aggregator.AddOperationWindow(load, load, NormalGroups, reservation.OperationHold)
	confirms := aggregator.AddOperationWindow(load, load, NormalGroups, reservation.OperationConfirm)
	chunk := &history.Chunk{}
	addHold(chunk, 0, 0, 7*time.Millisecond, reservation.StatusOK)
	chunk.Requests[0].Operation = reservation.OperationConfirmReservation
	for _, status := range []reservation.Status{reservation.StatusOK, reservation.StatusSeatHeld,
		reservation.StatusStateFull, reservation.StatusWorkLimitExceeded} {
		addHold(chunk, 0, 0, time.Millisecond, status)
	}
	aggregator.AddChunk(chunk)
	requireMetrics(t, aggregator.CloseWindow(holds).Metrics, map[workload.Metric]float64{
		workload.MetricAcknowledgedFraction: 0.5, workload.MetricLatencyMaxMs: math.Inf(1),
		MetricAcknowledgementCount: 2,
	})
	requireMetrics(t, aggregator.CloseWindow(confirms).Metrics,
		map[workload.Metric]float64{MetricScheduledCount: 1, workload.MetricLatencyP50Ms: 7})
}

// One op is committed per second. Replica 0 never archives, and replica 1 archives nothing from 3 s to 7 s.
func TestArchiveLagFollowsTheMostCompleteArchive(t *testing.T) {
	samples := NewSamples()
	for op, archivedOp := range []uint64{0, 1, 2, 2, 2, 2, 2, 7, 8, 9} {
		sample := StatusSample{Time: time.Duration(op) * time.Second, CommitOp: uint64(op), HasArchive: true}
		samples.AddStatus(0, sample)
		sample.ArchivedOp = archivedOp
		samples.AddStatus(1, sample)
	}
	for interval, expected := range map[Interval]float64{
		{0, 9 * time.Second}: 4, {0, 5500 * time.Millisecond}: 2.5, {8 * time.Second, 9 * time.Second}: 0,
	} {
		if lag := samples.getMaxArchiveLagS(interval.Start, interval.End); lag != expected {
			t.Errorf("the archive's lag in %v is %v s, expected %v", interval, lag, expected)
		}
	}
}

func TestAbandonedAttemptsAreLateExecutionsAndNoCalls(t *testing.T) {
	clients := workload.Clients{Count: 1,
		Groups: []workload.Group{{ClientFraction: 1, Behavior: workload.BehaviorNormal}}}
	aggregator, interval := NewAggregator(&clients, 1), Interval{End: time.Second}
	all := aggregator.AddWindow(interval, interval, NormalGroups)
	confirms := aggregator.AddOperationWindow(interval, interval, NormalGroups, reservation.OperationConfirm)
	confirm := history.Request{Operation: reservation.OperationConfirmReservation, EventCount: 1,
		Outcome: history.OutcomeAcknowledged}
	aggregator.AddChunk(&history.Chunk{
		Requests: []history.Request{confirm, confirm}, Events: []history.Event{{Flags: history.EventAbandoned}, {}},
		Incidents: []history.Incident{history.NewDroppedIncident(0, 0, reservation.OperationHold)},
	})
	aggregator.AddExecutions([]history.Executions{
		{RequestCount: 6, EventCount: 12, LateCount: 1, UnrecordedEventCount: 8},
		{Time: time.Second, RequestCount: 1, EventCount: 1, LateCount: 1},
	})
	for window, expectedFraction := range map[*Window]float64{all: 0.5, confirms: 1} {
		metrics := aggregator.CloseWindow(window).Metrics
		if metrics.Get(workload.MetricAcknowledgedFraction) != expectedFraction ||
			metrics.Get(MetricAcknowledgementCount) != 1 || metrics.Get(workload.MetricLateExecutionFraction) != 0.5 {
			t.Errorf("the metrics are %v, expected one acknowledgement, the fraction %v and half late executions",
				metrics, expectedFraction)
		}
	}
}

func TestWaitOfReadsForAConnectionIsGeneratorLag(t *testing.T) {
	for waitingCount, expectedMs := range map[int]float64{5: 0, 20: 7} {
		clients, interval := workload.Clients{Count: 1, Groups: []workload.Group{{ClientFraction: 1}}}, Interval{End: 1}
		aggregator, wait := NewAggregator(&clients, 1), history.NewReadIncident(0, 7*time.Millisecond)
		window := aggregator.AddWindow(interval, interval, 0)
		incidents := slices.Repeat([]history.Incident{wait}, 1000)
		wait.Kind = history.IncidentReadWait
		aggregator.AddChunk(&history.Chunk{
			Requests: []history.Request{{EventCount: 1}}, Events: []history.Event{{}},
			Incidents: append(incidents, slices.Repeat([]history.Incident{wait}, waitingCount)...),
		})
		lagMs := aggregator.CloseWindow(window).Metrics.Get(workload.MetricSchedulingLagP99Ms)
		if math.Abs(lagMs-expectedMs) > 0.1 {
			t.Errorf("%d of 1,000 reads wait, and the lag is %v ms, expected %v", waitingCount, lagMs, expectedMs)
		}
	}
}
