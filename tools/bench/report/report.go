// Package report holds the result of a benchmark run and renders it as text, JSON and HTML.
package report

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/palomar-seats/packlog/internal/node/config"
	"github.com/palomar-seats/packlog/tools/bench/measure"
	"github.com/palomar-seats/packlog/tools/bench/workload"
	"github.com/palomar-seats/packlog/tools/checker"
)

// MetricMaxRequestsPerS is the result of a search for the highest rate.
const MetricMaxRequestsPerS workload.Metric = "max_requests_per_s"

// MaxSearchP99Ms is the latency bound of that search.
const MaxSearchP99Ms = 20

// Status is the verdict on a criterion, a fault or a check.
type Status string

// The verdicts.
const (
	StatusPass      Status = "pass"
	StatusFail      Status = "fail"
	StatusNotTested Status = "not_tested"
)

// Report is the result of one run. Its JSON form is the output of --json.
type Report struct {
	Workload string `json:"workload"`
	Setup    Setup  `json:"setup"`
	// StartTime is the wall-clock time of second 0 of the timeline.
	StartTime time.Time `json:"start_time,omitzero"`
	// Error is the reason why the run ended early, if it did.
	Error          string          `json:"error,omitempty"`
	ViolationCount int             `json:"violation_count"`
	Metrics        measure.Metrics `json:"metrics"`
	Phases         []Phase         `json:"phases"`
	Criteria       []Criterion     `json:"criteria"`
	Checks         []Check         `json:"checks"`
	CheckDetails   checker.Result  `json:"check_details"`
	Faults         []Fault         `json:"faults,omitempty"`
	// SearchSteps lists the steps of --find-max-rate in the order in which they ran.
	SearchSteps []SearchStep              `json:"search_steps,omitempty"`
	Timeline    []measure.TimelinePoint   `json:"timeline"`
	Percentiles []measure.PercentilePoint `json:"percentiles"`
	Stages      []Stage                   `json:"stages,omitempty"`
	Stalls      []measure.Stall           `json:"longest_stalls"`
}

// Setup describes the processes and the machine of a run.
type Setup struct {
	Seed uint64 `json:"seed"`
	// ReplicaCount is 0 for a null server and for a running cluster without a cluster file.
	ReplicaCount   int    `json:"replica_count"`
	GatewayCount   int    `json:"gateway_count"`
	ClientCount    int    `json:"client_count"`
	SeatCount      int    `json:"seat_count"`
	WorkerCount    int    `json:"worker_count"`
	ThreadCount    int    `json:"generator_thread_count"`
	CPUCount       int    `json:"cpu_count"`
	IsNullServer   bool   `json:"null_server"`
	SendsPacks     bool   `json:"packs,omitzero"`
	IsEventLog     bool   `json:"event_log,omitzero"`
	HasTLS         bool   `json:"tls"`
	Transport      string `json:"transport"`
	SharesSockets  bool   `json:"shared_sockets,omitzero"`
	NodeExecutable string `json:"node_executable,omitempty"`
	// FallbackCount says how often a client of transport auto has moved from UDP to TCP.
	FallbackCount int `json:"tcp_fallback_count"`
	// MissingStandbyCount is the number of normal clients that setup has connected without a standby connection.
	MissingStandbyCount int `json:"missing_standby_count"`
	// Replication is empty for a running cluster without a cluster file.
	Replication   config.Replication `json:"replication,omitempty"`
	ConsumerCount int                `json:"consumer_count"`
	HasArchive    bool               `json:"archive,omitzero"`
	Overrides     []string           `json:"overrides,omitempty"`
	// ClockErrorMs is the largest bound on the difference between a worker's clock and the coordinator's.
	ClockErrorMs float64 `json:"clock_error_ms"`
}

// Phase holds the metrics of one phase.
type Phase struct {
	Name         string          `json:"name"`
	StartS       float64         `json:"start_s"`
	DurationS    float64         `json:"duration_s"`
	RequestsPerS float64         `json:"requests_per_s"`
	Metrics      measure.Metrics `json:"metrics"`
	// Processes says what each process and its machine did.
	Processes []measure.Process `json:"processes,omitempty"`
	// IsGeneratorLate is the result of the function IsGeneratorLate, in a phase without simultaneous arrivals.
	IsGeneratorLate bool `json:"generator_late,omitzero"`
}

// maxGeneratorLagMs is the highest scheduling_lag_p99_ms of a generator with spare capacity.
const maxGeneratorLagMs = 2

// IsGeneratorLate reports whether the generator's lag exceeded its bound outside an overload, in which requests
// remain unacknowledged.
func IsGeneratorLate(metrics measure.Metrics) bool {
	return metrics.Get(workload.MetricSchedulingLagP99Ms) > maxGeneratorLagMs &&
		metrics.Get(workload.MetricAcknowledgedFraction) == 1
}

// Criterion is a pass criterion with its measured value.
type Criterion struct {
	workload.Criterion
	Value  measure.Value `json:"value"`
	Status Status        `json:"status"`
	// Reason says why the criterion was not tested.
	Reason string `json:"reason,omitempty"`
}

// Check is the verdict on one check.
type Check struct {
	Number         int    `json:"number"`
	Description    string `json:"description"`
	ViolationCount int    `json:"violation_count"`
	Status         Status `json:"status"`
	// Reason says why the check was not run.
	Reason string `json:"reason,omitempty"`
}

// Fault is a step of the fault schedule with its actual times, in seconds from the first phase.
type Fault struct {
	workload.Fault
	// Nodes names the processes that the labels stood for.
	Nodes  []string `json:"nodes,omitempty"`
	StartS float64  `json:"start_s"`
	EndS   float64  `json:"end_s"`
	// Status is pass if the fault was injected, and not_tested otherwise.
	Status Status `json:"status"`
	Reason string `json:"reason,omitempty"`
}

// SearchStep is one rate that the search tried.
type SearchStep struct {
	IsConfirmation bool            `json:"is_confirmation,omitempty"`
	RequestsPerS   float64         `json:"requests_per_s"`
	Status         Status          `json:"status"`
	Metrics        measure.Metrics `json:"metrics"`
}

// EvaluateCriterion compares value, which is NaN if it could not be measured, with the bounds.
func EvaluateCriterion(criterion workload.Criterion, value float64) Criterion {
	result := Criterion{Criterion: criterion, Value: measure.Value(value), Status: StatusPass}
	switch {
	case math.IsNaN(value):
		result.Status, result.Reason = StatusNotTested, "the run has no data for this metric"
	case criterion.Min != nil && value < *criterion.Min, criterion.Max != nil && value > *criterion.Max:
		result.Status = StatusFail
	}
	return result
}

// SetChecks stores the result of the checks. skipReasons gives, by check, why it was not run.
func (report *Report) SetChecks(result *checker.Result, skipReasons map[checker.Check]string) {
	report.CheckDetails, report.ViolationCount, report.Checks = *result, result.GetViolationCount(), nil
	for index, violationCount := range result.ViolationCounts {
		number := checker.Check(index + 1)
		description := number.GetDescription()
		if report.Setup.IsEventLog {
			description = number.GetEventLogDescription()
		}
		if description == "" || number == checker.CheckFeed && report.Setup.ConsumerCount == 0 ||
			number == checker.CheckRestore && !report.Setup.HasArchive {
			continue
		}
		check := Check{Number: int(number), Description: description, ViolationCount: violationCount,
			Status: StatusPass}
		if violationCount > 0 {
			check.Status = StatusFail
		} else if reason := skipReasons[number]; reason != "" {
			check.Status, check.Reason = StatusNotTested, reason
		}
		report.Checks = append(report.Checks, check)
	}
}

// hasInvalidLatencies reports whether a criterion bounds the latency of requests, and the generator was late.
func (report *Report) hasInvalidLatencies() bool {
	return slices.ContainsFunc(report.Phases, func(phase Phase) bool { return phase.IsGeneratorLate }) &&
		slices.ContainsFunc(report.Criteria, func(criterion Criterion) bool {
			return criterion.Max != nil && criterion.Metric.IsRequestLatency()
		})
}

// IsPass reports whether the run completed without a violation, with every fault injected, every
// criterion met, and no generator lag that invalidates one.
func (report *Report) IsPass() bool {
	return report.Error == "" && report.ViolationCount == 0 && !report.hasInvalidLatencies() &&
		!slices.ContainsFunc(report.Criteria, func(criterion Criterion) bool {
			return criterion.Status != StatusPass
		}) &&
		!slices.ContainsFunc(report.Faults, func(fault Fault) bool { return fault.Status != StatusPass })
}

// WriteJSON writes the report as indented JSON.
func (report *Report) WriteJSON(writer io.Writer) error {
	encoder := json.NewEncoder(writer)
	encoder.SetIndent("", "  ")
	if err := encoder.Encode(report); err != nil {
		return fmt.Errorf("write the JSON report: %w", err)
	}
	return nil
}
