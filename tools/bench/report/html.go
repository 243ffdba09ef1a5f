package report

import (
	"cmp"
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"slices"
	"strconv"

	"github.com/palomar-seats/packlog/tools/bench/measure"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

//go:embed report.html.tmpl
var pageTemplate string

const (
	latencyAxisLabel = "ms (the top edge includes unacknowledged requests)"
	timeAxisLabel    = "seconds"
)

// WriteHTML writes the report as one self-contained page with plots and no script.
func (report *Report) WriteHTML(writer io.Writer) error {
	page, err := template.New("report").Parse(pageTemplate)
	if err != nil {
		return err
	}
	var drawings []drawing
	for _, p := range report.getPlots() {
		drawings = append(drawings, p.draw())
	}
	err = page.Execute(writer, map[string]any{"Report": report, "Verdict": report.getVerdict(),
		"Tables": report.getTables(), "Drawings": drawings})
	if err != nil {
		return fmt.Errorf("write the HTML report: %w", err)
	}
	return nil
}

func (report *Report) getPlots() (plots []plot) {
	if len(report.SearchSteps) > 0 {
		plots = report.getSearchPlots()
	} else if len(report.Timeline) > 0 {
		plots = report.getTimelinePlots()
	}
	if len(report.Percentiles) > 0 {
		plots = append(plots, report.getPercentilePlot())
	}
	return plots
}

// getTimeMarkers marks the faults or, if there are none, the starts of the phases.
func (report *Report) getTimeMarkers() (markers []marker) {
	for _, fault := range report.Faults {
		if fault.Status == StatusPass && fault.Action != workload.ActionAssignLabels {
			fault.Nodes, fault.Sides = nil, nil
			markers = append(markers, marker{fault.StartS, fault.Describe()})
		}
	}
	if len(markers) == 0 && len(report.Phases) > 1 {
		for _, phase := range report.Phases {
			markers = append(markers, marker{phase.StartS, phase.Name})
		}
	}
	return markers
}

func (report *Report) getTimelinePlots() []plot {
	newSeries := func(name string, getValue func(*measure.TimelinePoint) float64) series {
		s := series{name: name}
		for index := range report.Timeline {
			second := &report.Timeline[index]
			s.points = append(s.points, point{second.TimeS + 0.5, getValue(second)})
		}
		return s
	}
	return []plot{{
		title: "Latency by scheduled second", xLabel: timeAxisLabel, yLabel: latencyAxisLabel, hasLogarithmicY: true,
		xMarkers: report.getTimeMarkers(),
		series: []series{
			newSeries("p50", func(second *measure.TimelinePoint) float64 { return float64(second.LatencyP50Ms) }),
			newSeries("p99", func(second *measure.TimelinePoint) float64 { return float64(second.LatencyP99Ms) }),
			newSeries("max", func(second *measure.TimelinePoint) float64 { return float64(second.LatencyMaxMs) }),
		},
	}, {
		title: "Requests in each second", xLabel: timeAxisLabel, yLabel: "requests", xMarkers: report.getTimeMarkers(),
		series: []series{
			newSeries("scheduled", func(second *measure.TimelinePoint) float64 {
				return float64(second.ScheduledCount)
			}),
			newSeries("acknowledged", func(second *measure.TimelinePoint) float64 {
				return float64(second.AcknowledgedCount)
			}),
		},
	}}
}

func (report *Report) getPercentilePlot() plot {
	// The x coordinate is the number of nines, which spreads the tail.
	latency := series{name: "latency", hasDots: true}
	for _, percentile := range report.Percentiles {
		latency.points = append(latency.points,
			point{-math.Log10(1 - percentile.Percentile/100), float64(percentile.LatencyMs)})
	}
	title := "Latency percentiles of the whole run"
	if len(report.SearchSteps) > 0 {
		title = "Latency percentiles of the best step"
	}
	return plot{
		title: title, xLabel: "percentile", yLabel: latencyAxisLabel, hasLogarithmicY: true, series: []series{latency},
		formatX: func(nineCount float64) string {
			return strconv.FormatFloat(100-100/math.Pow(10, nineCount), 'g', 8, 64)
		},
	}
}

func (report *Report) getSearchPlots() []plot {
	steps := slices.SortedStableFunc(slices.Values(report.SearchSteps), func(a, b SearchStep) int {
		return cmp.Compare(a.RequestsPerS, b.RequestsPerS)
	})
	newSeries := func(name string, metric workload.Metric) series {
		s := series{name: name, hasDots: true}
		for _, step := range steps {
			s.points = append(s.points, point{step.RequestsPerS, step.Metrics.Get(metric)})
		}
		return s
	}
	const rateAxisLabel = "offered requests per second"
	highestRate := []marker{{report.Metrics.Get(MetricMaxRequestsPerS), "highest rate"}}
	return []plot{{
		title: "Latency against rate", xLabel: rateAxisLabel, yLabel: latencyAxisLabel, hasLogarithmicY: true,
		series: []series{newSeries("p50", workload.MetricLatencyP50Ms),
			newSeries("p99", workload.MetricLatencyP99Ms)},
		xMarkers: highestRate, yMarkers: []marker{{MaxSearchP99Ms, "bound on p99"}},
	}, {
		title: "Throughput against rate", xLabel: rateAxisLabel, yLabel: "requests per second", xMarkers: highestRate,
		series: []series{newSeries("acknowledged", workload.MetricAcknowledgedPerS)},
	}}
}
