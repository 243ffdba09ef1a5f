package report

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"github.com/palomar-seats/packlog/internal/protocol/clientcore"
	"github.com/palomar-seats/packlog/tools/bench/measure"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

// FormatNumber formats a measurement with thousands separators and at least three significant digits.
func FormatNumber(value float64) string {
	printer := message.NewPrinter(language.English)
	switch magnitude := math.Abs(value); {
	case math.IsNaN(value):
		return "-"
	case math.IsInf(value, 0):
		return "inf"
	case magnitude >= 100 || value == math.Trunc(value):
		return printer.Sprintf("%.0f", value)
	case magnitude >= 10:
		return printer.Sprintf("%.1f", value)
	case magnitude >= 1:
		return printer.Sprintf("%.2f", value)
	case magnitude >= 0.9995: // A fraction just below 1 must not read as 1.
		return printer.Sprintf("%.7f", math.Floor(value*1e7)/1e7)
	default:
		return strconv.FormatFloat(value, 'g', 3, 64)
	}
}

func formatCount(count int) string { return FormatNumber(float64(count)) }

// Table is a titled grid of text. The first row holds the column names.
type Table struct {
	Title string
	Rows  [][]string
}

type metricColumn struct {
	name   string
	metric workload.Metric
}

var latencyColumns = []metricColumn{
	{"acknowledged/s", workload.MetricAcknowledgedPerS},
	{"p50 ms", workload.MetricLatencyP50Ms},
	{"p99 ms", workload.MetricLatencyP99Ms},
	{"p99.9 ms", workload.MetricLatencyP999Ms},
	{"max ms", workload.MetricLatencyMaxMs},
	{"worst 1 s p99", workload.MetricWorstSecondP99Ms},
	{"generator lag p99", workload.MetricSchedulingLagP99Ms},
	{"steal CPU s", workload.MetricStealCPUS},
	{"generator GCs", measure.MetricGeneratorCollectionCount},
	{"feed lag p99", workload.MetricFeedLagP99Ms},
	{"read p99", workload.MetricReadLatencyP99Ms},
	{"late executions", workload.MetricLateExecutionFraction},
}

var cpuColumns = []metricColumn{
	{"all replicas", measure.MetricReplicaCPUUsPerRequest},
	{"busiest replica", measure.MetricBusiestReplicaCPUUs},
	{"gateways", measure.MetricGatewayCPUUsPerRequest},
	{"generator", measure.MetricGeneratorCPUUsPerRequest},
	{"consumers", measure.MetricConsumerCPUUsPerRequest},
	{"checks", measure.MetricCoordinatorCPUUsPerRequest},
	{"requests/prepare", workload.MetricRequestsPerPrepare},
	{"packets/request", workload.MetricClientPacketsPerRequest},
	{"replica messages/s", workload.MetricReplicaMessagesPerS},
	{"disk bytes/request", workload.MetricDiskBytesPerRequest},
}

var totalColumns = []metricColumn{
	{"requests", measure.MetricScheduledCount},
	{"acknowledged fraction", workload.MetricAcknowledgedFraction},
	{"extra copies/request", workload.MetricExtraRequestFraction},
	{"hold success", workload.MetricHoldSuccessFraction},
	{"stall ms", workload.MetricStallMs},
	{"view changes", workload.MetricViewChangeCount},
	{"checkpoints", workload.MetricCheckpointCount},
	{"archive lag s", workload.MetricArchiveLagMaxS},
	{"replica RSS MiB", workload.MetricPeakRSSMiB},
	{"disk MiB", workload.MetricPeakDiskMiB},
	{"steal CPU s", workload.MetricStealCPUS},
}

func appendColumnNames(row []string, columns []metricColumn) []string {
	for _, column := range columns {
		row = append(row, column.name)
	}
	return row
}

func appendColumnValues(row []string, columns []metricColumn, metrics measure.Metrics) []string {
	for _, column := range columns {
		row = append(row, FormatNumber(metrics.Get(column.metric)))
	}
	return row
}

// getPhaseTable has one row per phase or search step, and omits the metrics that the run lacks.
func (report *Report) getPhaseTable(title string, columns []metricColumn) Table {
	columns = slices.DeleteFunc(slices.Clone(columns), func(column metricColumn) bool {
		return math.IsNaN(report.Metrics.Get(column.metric))
	})
	table := Table{title, [][]string{appendColumnNames([]string{"phase", "offered/s"}, columns)}}
	for _, phase := range report.Phases {
		table.Rows = append(table.Rows,
			appendColumnValues([]string{phase.Name, FormatNumber(phase.RequestsPerS)}, columns, phase.Metrics))
	}
	for index, step := range report.SearchSteps {
		name := fmt.Sprintf("step %d (%s)", index+1, step.Status)
		if step.IsConfirmation {
			name = fmt.Sprintf("confirmation (%s)", step.Status)
		}
		table.Rows = append(table.Rows,
			appendColumnValues([]string{name, FormatNumber(step.RequestsPerS)}, columns, step.Metrics))
	}
	return table
}

func describeScope(criterion *Criterion) string {
	scope := "whole run"
	if criterion.Phase != "" {
		scope = "phase " + criterion.Phase
	} else if criterion.IntervalS != nil {
		scope = fmt.Sprintf("%g s to %g s", criterion.IntervalS[0], criterion.IntervalS[1])
	}
	if criterion.Group != "" {
		scope += ", group " + criterion.Group
	}
	if criterion.Operation != "" {
		scope += ", " + criterion.Operation
	}
	if criterion.Target != "" {
		scope += ", " + criterion.Target
	}
	return scope
}

func describeBounds(criterion *Criterion) string {
	var bounds []string
	if criterion.Min != nil {
		bounds = append(bounds, ">= "+FormatNumber(*criterion.Min))
	}
	if criterion.Max != nil {
		bounds = append(bounds, "<= "+FormatNumber(*criterion.Max))
	}
	return strings.Join(bounds, ", ")
}

// Describe returns the action and its targets in one line.
func (fault *Fault) Describe() string {
	description := strings.Join(append([]string{string(fault.Action)}, fault.Targets...), " ")
	if len(fault.Demote) > 0 {
		description += " in place of " + strings.Join(fault.Demote, " ")
	}
	if len(fault.Sides) > 0 {
		description += fmt.Sprint(" ", fault.Sides)
	}
	if fault.OneWay {
		description += " one way"
	}
	if len(fault.Nodes) > 0 {
		description += " (" + strings.Join(fault.Nodes, ", ") + ")"
	}
	return description
}

// getTables returns the tables of the summary. The text and the HTML report both show them.
func (report *Report) getTables() []Table {
	totalsTitle := "Whole run"
	if len(report.SearchSteps) > 0 {
		totalsTitle = "Best step"
	}
	criteria := Table{"Criteria", [][]string{{"status", "metric", "over", "value", "required", ""}}}
	for index := range report.Criteria {
		criterion := &report.Criteria[index]
		criteria.Rows = append(criteria.Rows, []string{
			string(criterion.Status), string(criterion.Metric), describeScope(criterion),
			FormatNumber(float64(criterion.Value)), describeBounds(criterion), criterion.Reason,
		})
	}
	faults := Table{"Faults that were not injected", [][]string{{"at s", "fault", "reason"}}}
	for index := range report.Faults {
		if fault := &report.Faults[index]; fault.Status != StatusPass {
			faults.Rows = append(faults.Rows, []string{FormatNumber(fault.AtS), fault.Describe(), fault.Reason})
		}
	}
	var tables []Table
	if len(report.Metrics) > 0 {
		tables = append(tables,
			report.getPhaseTable("Latency from the scheduled send time", latencyColumns),
			report.getPhaseTable("CPU time per acknowledged request, in µs", cpuColumns),
			Table{totalsTitle, [][]string{appendColumnNames(nil, totalColumns),
				appendColumnValues(nil, totalColumns, report.Metrics)}})
	}
	for _, table := range []Table{report.getProcessTable(), report.getLastProcessTable(), report.getStageTable(),
		report.getStallTable(), report.getCheckTable(), faults, criteria} {
		if len(table.Rows) > 1 {
			tables = append(tables, table)
		}
	}
	return tables
}

// getStallTable lists the stalls that are long and that the offered rate does not explain.
func (report *Report) getStallTable() Table {
	const minDurationMs, minScheduledCount = 50, 100
	table := Table{"Longest times without a write acknowledgement", [][]string{{"start s", "duration ms"}}}
	for _, stall := range report.Stalls {
		second := int(stall.StartS + stall.DurationMs/2000)
		if stall.DurationMs >= minDurationMs && second < len(report.Timeline) &&
			float64(report.Timeline[second].ScheduledCount)*stall.DurationMs/1000 >= minScheduledCount {
			table.Rows = append(table.Rows,
				[]string{strconv.FormatFloat(stall.StartS, 'f', 2, 64), FormatNumber(stall.DurationMs)})
		}
	}
	return table
}

func (report *Report) getCheckTable() Table {
	details := &report.CheckDetails
	table := Table{
		fmt.Sprintf("Checks of %s requests with %s events; %s unknown outcomes, %s second replies compared",
			formatCount(details.RequestCount), formatCount(details.EventCount),
			formatCount(details.UnknownOutcomeCount), formatCount(details.RepeatedReplyCount)),
		[][]string{{"status", "check", "violations", ""}},
	}
	for _, check := range report.Checks {
		table.Rows = append(table.Rows, []string{
			string(check.Status), fmt.Sprintf("%d. %s", check.Number, check.Description),
			formatCount(check.ViolationCount), check.Reason,
		})
	}
	return table
}

// Describe returns the processes of a run in one line.
func (setup Setup) Describe() string {
	servers := fmt.Sprintf("%d replicas, ", setup.ReplicaCount)
	if setup.IsNullServer {
		servers = "null server, "
	} else if setup.ReplicaCount == 0 {
		servers = "running cluster, "
	}
	if setup.SendsPacks {
		servers += "direct packs, "
	} else if setup.Transport == string(clientcore.TransportAuto) {
		servers += fmt.Sprintf("UDP with %s to TCP, ", formatQuantity(setup.FallbackCount, "fallback"))
	} else if setup.Transport != "" {
		servers += strings.ToUpper(setup.Transport) + ", "
	}
	if setup.HasTLS {
		servers += "encrypted, "
	} else {
		servers += "unencrypted, "
	}
	if setup.Replication != "" && !setup.IsNullServer {
		servers += string(setup.Replication) + " replication, "
	}
	if setup.HasArchive {
		servers += "archive, "
	}
	if setup.ConsumerCount > 0 {
		servers += formatQuantity(setup.ConsumerCount, "consumer") + ", "
	}
	application := formatCount(setup.SeatCount) + " seats"
	if setup.IsEventLog {
		application = "event log"
	}
	return fmt.Sprintf("%s%s, %s clients on %s in %s, %s, seed %d, %s", servers,
		formatQuantity(setup.GatewayCount, "gateway"), formatCount(setup.ClientCount),
		formatQuantity(setup.ThreadCount, "thread"),
		formatQuantity(setup.WorkerCount, "worker"), application, setup.Seed,
		formatQuantity(setup.CPUCount, "core"))
}

func formatQuantity(count int, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return formatCount(count) + " " + noun
}

// getVerdict returns the last line of the summary.
func (report *Report) getVerdict() string {
	passedCount := 0
	for _, criterion := range report.Criteria {
		if criterion.Status == StatusPass {
			passedCount++
		}
	}
	verdict := "FAIL"
	if report.IsPass() {
		verdict = "PASS"
	}
	verdict += ": " + formatQuantity(report.ViolationCount, "violation")
	if len(report.Criteria) > 0 {
		verdict += fmt.Sprintf(", %d of %d criteria met", passedCount, len(report.Criteria))
	}
	if rate, exists := report.Metrics[MetricMaxRequestsPerS]; exists {
		verdict += fmt.Sprintf(", highest rate %s requests/s", FormatNumber(float64(rate)))
	}
	if steal := report.Metrics.Get(workload.MetricStealCPUS); steal > 0 {
		verdict += fmt.Sprintf("; the host took %s CPU-seconds", FormatNumber(steal))
	}
	for _, phase := range report.Phases {
		if phase.IsGeneratorLate {
			verdict += fmt.Sprintf("; the generator's lag in phase %q was %s ms at p99, above %d ms", phase.Name,
				FormatNumber(phase.Metrics.Get(workload.MetricSchedulingLagP99Ms)), maxGeneratorLagMs)
		}
	}
	if report.Error != "" {
		verdict += "; the run ended early: " + report.Error
	}
	return verdict
}

// WriteText writes the summary for a terminal.
func (report *Report) WriteText(writer io.Writer) error {
	var text bytes.Buffer
	fmt.Fprintf(&text, "\n%s: %s\n", report.Workload, report.Setup.Describe())
	for _, table := range report.getTables() {
		fmt.Fprintf(&text, "\n%s\n", table.Title)
		var grid strings.Builder
		columns := tabwriter.NewWriter(&grid, 0, 0, 2, ' ', 0)
		for _, row := range table.Rows {
			fmt.Fprintf(columns, "  %s\n", strings.Join(row, "\t"))
		}
		_ = columns.Flush() // A strings.Builder does not fail.
		for line := range strings.Lines(grid.String()) {
			fmt.Fprintln(&text, strings.TrimRight(line, " \n"))
		}
	}
	for _, violation := range report.CheckDetails.Examples {
		fmt.Fprintf(&text, "\nViolation of check %d: %s\n", violation.Check, violation.Message)
	}
	fmt.Fprintf(&text, "\n%s\n", report.getVerdict())
	_, err := text.WriteTo(writer)
	return err
}
