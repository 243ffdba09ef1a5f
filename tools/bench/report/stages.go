package report

import (
	"time"

	"github.com/palomar-seats/packlog/internal/node/metrics"
)

// Stage describes one stage of the requests' time inside the cluster.
type Stage struct {
	Name   string  `json:"name"`
	MeanMs float64 `json:"mean_ms"`
	// These count the requests that took longer in all, and for which this was the longest stage.
	Over4MsCount  int `json:"over_4_ms_count"`
	Over16MsCount int `json:"over_16_ms_count"`
	Over64MsCount int `json:"over_64_ms_count"`
}

// SummarizeStages returns nil if statistics has no request.
func SummarizeStages(statistics *metrics.StageStatistics) (stages []Stage) {
	var requestCount uint64
	for _, latencies := range statistics.Latencies {
		requestCount += latencies.GetCount()
	}
	if requestCount == 0 {
		return nil
	}
	for stage := range metrics.StageCount {
		latencies := &statistics.Latencies[stage]
		stages = append(stages, Stage{
			Name: stage.String(), MeanMs: 1000 * statistics.SumSeconds[stage] / float64(requestCount),
			Over4MsCount:  countAbove(latencies, 4*time.Millisecond),
			Over16MsCount: countAbove(latencies, 16*time.Millisecond),
			Over64MsCount: countAbove(latencies, 64*time.Millisecond),
		})
	}
	return stages
}

// countAbove rounds threshold up to the bound of a bucket.
func countAbove(histogram *metrics.Histogram, threshold time.Duration) (count int) {
	for index := 1; index < metrics.BucketCount; index++ {
		if metrics.GetUpperBound(index-1) >= threshold {
			count += int(histogram.Counts[index])
		}
	}
	return count
}

func (report *Report) getStageTable() Table {
	table := Table{
		"Time inside the cluster, and slow requests by their longest stage",
		[][]string{{"stage", "mean ms", "over 4 ms", "over 16 ms", "over 64 ms"}},
	}
	for _, stage := range report.Stages {
		table.Rows = append(table.Rows, []string{
			stage.Name, FormatNumber(stage.MeanMs),
			formatCount(stage.Over4MsCount), formatCount(stage.Over16MsCount), formatCount(stage.Over64MsCount),
		})
	}
	return table
}
