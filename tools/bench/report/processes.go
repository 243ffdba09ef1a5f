package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/palomar-seats/packlog/tools/bench/measure"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

var processColumns = []metricColumn{
	{"CPUs", measure.MetricCPUCount},
	{"own %", measure.MetricOwnPercent},
	{"other %", measure.MetricOtherPercent},
	{"steal %", measure.MetricStealPercent},
	{"idle %", measure.MetricIdlePercent},
	{"busiest thread %", measure.MetricThreadPercent},
	{"CPU wait %", measure.MetricCPUWaitPercent},
	{"in MB/s", measure.MetricReceivedMBPerS},
	{"out MB/s", measure.MetricSentMBPerS},
	{"written MB/s", measure.MetricWrittenMBPerS},
	{"disk busy %", measure.MetricDiskPercent},
}

// selectProcesses returns the processes of role that have metric, in its ascending order.
func (phase *Phase) selectProcesses(role string, metric workload.Metric) []measure.Process {
	processes := slices.DeleteFunc(slices.Clone(phase.Processes), func(process measure.Process) bool {
		return process.Role != role || math.IsNaN(process.Metrics.Get(metric))
	})
	slices.SortFunc(processes, func(a, b measure.Process) int {
		return cmp.Compare(a.Metrics[metric], b.Metrics[metric])
	})
	return processes
}

// formatSpread returns the median, the 90th percentile and the highest value of sorted processes, without those that
// stand for the same process.
func formatSpread(processes []measure.Process, metric workload.Metric, format func(float64) string) string {
	if len(processes) == 0 {
		return "-"
	}
	var values []string
	count := len(processes)
	for _, index := range slices.Compact([]int{(count - 1) / 2, (9*count - 1) / 10, count - 1}) {
		values = append(values, format(processes[index].Metrics.Get(metric)))
	}
	return strings.Join(values, "/")
}

func formatRounded(value float64) string { return FormatNumber(math.Round(value)) }

// getProcessTable has one row for each role in each phase.
func (report *Report) getProcessTable() Table {
	table := Table{"What the processes did: median / 90th percentile / highest",
		[][]string{appendColumnNames([]string{"phase", "role", "count"}, processColumns)}}
	for _, phase := range report.Phases {
		for index, process := range phase.Processes {
			if index > 0 && process.Role == phase.Processes[index-1].Role {
				continue
			}
			row := []string{phase.Name, process.Role,
				formatCount(len(phase.selectProcesses(process.Role, measure.MetricCPUCount)))}
			for _, column := range processColumns {
				processes := phase.selectProcesses(process.Role, column.metric)
				row = append(row, formatSpread(processes, column.metric, formatRounded))
			}
			table.Rows = append(table.Rows, row)
		}
	}
	return table
}

// getLastProcessTable names the slowest gateway and replica of each phase.
func (report *Report) getLastProcessTable() Table {
	columns := processColumns[1:7]
	table := Table{"Which processes were last",
		[][]string{appendColumnNames([]string{"phase", "by", "median / 90th percentile / last", "last"}, columns)}}
	for _, phase := range report.Phases {
		for _, ranking := range []struct {
			role measure.Role
			metricColumn
		}{
			{measure.RoleGateway, metricColumn{"p99 ms inside", workload.MetricLatencyP99Ms}},
			{measure.RoleReplica, metricColumn{"execution lag ms", measure.MetricMaxLagMs}},
		} {
			processes := phase.selectProcesses(ranking.role.String(), ranking.metric)
			if len(processes) < 2 || processes[len(processes)-1].Metrics.Get(ranking.metric) == 0 {
				continue
			}
			last := processes[len(processes)-1]
			row := []string{phase.Name, ranking.name, formatSpread(processes, ranking.metric, FormatNumber),
				fmt.Sprint(last.Role, "-", last.Index)}
			for _, column := range columns {
				row = append(row, formatRounded(last.Metrics.Get(column.metric)))
			}
			table.Rows = append(table.Rows, row)
		}
	}
	return table
}
