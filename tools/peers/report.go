package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
)

type report struct {
	Runs    []runResult  `json:"runs"`
	Summary []summaryRow `json:"summary"`
	// NotMeasured maps a peer name to the reason.
	NotMeasured map[string]string `json:"not_measured,omitempty"`
}

type runResult struct {
	Round  int    `json:"round"`
	System string `json:"system"`
	shape
	measurement
	Settings settings `json:"settings,omitempty"`
	Error    string   `json:"error,omitempty"`
}

// summaryRow covers one system in one shape and event size. Each round contributes its best run.
type summaryRow struct {
	// MedianRun is the best run of the round with the median rate.
	MedianRun runResult `json:"median_run"`
	Rates     []float64 `json:"requests_per_s_by_round"`
	// Ratios holds packlog's rate divided by this system's rate in the same round.
	Ratios []float64 `json:"packlog_ratio_by_round,omitempty"`
}

func printRun(output io.Writer, run runResult) {
	text := fmt.Sprintf("%7.0f requests/s  p50 %.1f ms  p99 %.1f ms  cores: server %.1f, driver %.1f",
		run.RequestsPerSecond, run.LatencyP50Ms, run.LatencyP99Ms, run.ServerCores, run.DriverCores)
	switch {
	case run.Error != "":
		text = "FAILED: " + run.Error
	case run.System != packlogName:
		text += fmt.Sprintf("  checked %d  rejected %d", run.CheckedCount, run.RejectionCount)
	}
	fmt.Fprintf(output, "round %d  %-11s %-11s %-14s %s\n",
		run.Round, run.Name, run.System, formatClients(run.shape), text)
}

func formatClients(clientShape shape) string {
	if clientShape.ConnectionCount == 0 {
		return "-"
	}
	return fmt.Sprintf("%dx%d, %d B", clientShape.ConnectionCount, clientShape.InFlightCount, clientShape.EventSize)
}

// selectBestRuns returns the fastest successful run of each round, in round order.
func selectBestRuns(runs []runResult, shapeName, system string, size int) []runResult {
	var bestRuns []runResult
	for _, run := range runs {
		lastIndex := len(bestRuns) - 1
		switch {
		case run.Name != shapeName || run.System != system || run.EventSize != size || run.Error != "":
		case lastIndex < 0 || bestRuns[lastIndex].Round != run.Round:
			bestRuns = append(bestRuns, run)
		case run.RequestsPerSecond > bestRuns[lastIndex].RequestsPerSecond:
			bestRuns[lastIndex] = run
		}
	}
	return bestRuns
}

// summarizeRuns requires runs in round order.
func summarizeRuns(runs []runResult) []summaryRow {
	var rows []summaryRow
	isSummarized := map[[3]any]bool{}
	for _, run := range runs {
		key := [3]any{run.Name, run.System, run.EventSize}
		if run.Error != "" || isSummarized[key] {
			continue
		}
		isSummarized[key] = true
		var row summaryRow
		bestRuns := selectBestRuns(runs, run.Name, run.System, run.EventSize)
		packlogRuns := selectBestRuns(runs, run.Name, packlogName, 0)
		for _, bestRun := range bestRuns {
			row.Rates = append(row.Rates, bestRun.RequestsPerSecond)
			for _, packlogRun := range packlogRuns {
				if packlogRun.Round == bestRun.Round && run.System != packlogName {
					row.Ratios = append(row.Ratios, packlogRun.RequestsPerSecond/bestRun.RequestsPerSecond)
				}
			}
		}
		slices.SortFunc(bestRuns, func(a, b runResult) int {
			return cmp.Compare(a.RequestsPerSecond, b.RequestsPerSecond)
		})
		row.MedianRun = bestRuns[len(bestRuns)/2]
		rows = append(rows, row)
	}
	return rows
}

// formatRange formats values as "median (minimum-maximum)".
func formatRange(values []float64, precision int) string {
	if len(values) == 0 {
		return "-"
	}
	sorted := slices.Sorted(slices.Values(values))
	text := fmt.Sprintf("%.*f", precision, sorted[len(sorted)/2])
	if len(sorted) > 1 {
		text += fmt.Sprintf(" (%.*f-%.*f)", precision, sorted[0], precision, sorted[len(sorted)-1])
	}
	return text
}

func printSummary(output io.Writer, result report) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nshape\tsystem\tclients, event\trequests/s\tp50/p99 ms\tcores\tpacklog/peer")
	for _, row := range result.Summary {
		run := row.MedianRun
		latency := fmt.Sprintf("%.1f/%.1f", run.LatencyP50Ms, run.LatencyP99Ms)
		cores := fmt.Sprintf("%.1f+%.1f", run.ServerCores, run.DriverCores)
		cells := []string{
			run.Name, run.System, formatClients(run.shape),
			formatRange(row.Rates, 0), latency, cores, formatRange(row.Ratios, 2),
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	for name, reason := range result.NotMeasured {
		fmt.Fprintf(table, "%s: not measured (%s)\n", name, reason)
	}
	return table.Flush()
}

// writeReport does nothing if path is empty.
func writeReport(path string, result report) error {
	if path == "" {
		return nil
	}
	encodedReport, err := json.MarshalIndent(result, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(encodedReport, '\n'), 0o644)
}
