package report

import (
	"bytes"
	"encoding/json"
	"math"
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/tools/bench/measure"
	"github.com/palomar-seats/packlog/tools/bench/workload"
	"github.com/palomar-seats/packlog/tools/checker"
)

func TestBoundsAreInclusive(t *testing.T) {
	criterion := workload.Criterion{Min: new(1.0), Max: new(2.0)}
	for value, expected := range map[float64]Status{
		0.999: StatusFail, 1: StatusPass, 2: StatusPass, 2.001: StatusFail, math.Inf(1): StatusFail,
		math.NaN(): StatusNotTested,
	} {
		if status := EvaluateCriterion(criterion, value).Status; status != expected {
			t.Errorf("value %v has status %s, expected %s", value, status, expected)
		}
	}
}

func TestOnlyACompleteRunPasses(t *testing.T) {
	if !(&Report{Criteria: []Criterion{{Status: StatusPass}}}).IsPass() {
		t.Error("a run that meets its criterion fails")
	}
	for _, report := range []Report{
		{ViolationCount: 1}, {Error: "interrupted"}, {Faults: []Fault{{Status: StatusNotTested}}},
		{Criteria: []Criterion{{Status: StatusFail}}}, {Criteria: []Criterion{{Status: StatusNotTested}}},
	} {
		if report.IsPass() {
			t.Errorf("%+v passes", report)
		}
	}
}

func TestFormatNumber(t *testing.T) {
	for value, expected := range map[float64]string{
		1234567.8: "1,234,568", 12.34: "12.3", 1.234: "1.23", 0.01234: "0.0123", 3: "3", 0.99999999: "0.9999999",
		math.Inf(1): "inf", math.NaN(): "-",
	} {
		if text := FormatNumber(value); text != expected {
			t.Errorf("%v is formatted as %q, expected %q", value, text, expected)
		}
	}
}

func TestEveryFormatHandlesInfiniteAndMissingValues(t *testing.T) {
	infinite, missing := measure.Value(math.Inf(1)), measure.Value(math.NaN())
	metrics := measure.Metrics{workload.MetricLatencyP99Ms: infinite, MetricMaxRequestsPerS: 0}
	for _, steps := range [][]SearchStep{nil, {{RequestsPerS: 5, Status: StatusFail, Metrics: metrics}}} {
		report := &Report{
			Workload: "<b>", Metrics: metrics, Phases: []Phase{{Name: "peak", Metrics: metrics}}, SearchSteps: steps,
			Criteria: []Criterion{EvaluateCriterion(workload.Criterion{Metric: workload.MetricLatencyP99Ms,
				Max: new(5.0)}, math.Inf(1))},
			Timeline:    []measure.TimelinePoint{{LatencyP50Ms: missing, LatencyP99Ms: infinite}},
			Percentiles: []measure.PercentilePoint{{Percentile: 0, LatencyMs: infinite}},
		}
		var result checker.Result
		result.AddViolation(checker.CheckSeatState, "seat 7 has two owners")
		report.SetChecks(&result, map[checker.Check]string{checker.CheckReplicas: "no access"})

		var text, page, encoded bytes.Buffer
		for _, err := range []error{report.WriteText(&text), report.WriteHTML(&page), report.WriteJSON(&encoded)} {
			if err != nil {
				t.Fatal(err)
			}
		}
		for _, output := range []string{text.String(), page.String()} {
			if !strings.Contains(output, "seat 7 has two owners") || !strings.Contains(output, "FAIL: 1 violation") ||
				strings.Contains(output, "NaN") {
				t.Errorf("the output is:\n%s", output)
			}
		}
		if strings.Contains(page.String(), "<b>") || strings.Count(page.String(), "<svg") != 3 {
			t.Errorf("the page is:\n%s", &page)
		}
		var decoded struct {
			ViolationCount int `json:"violation_count"`
			Criteria       []struct {
				Metric, Status string
				Value          float64
			}
		}
		err := json.Unmarshal(encoded.Bytes(), &decoded)
		if err != nil || decoded.ViolationCount != 1 ||
			decoded.Criteria[0].Metric != "latency_p99_ms" ||
			decoded.Criteria[0].Status != "fail" || decoded.Criteria[0].Value != math.MaxFloat64 {
			t.Errorf("the JSON report decodes to %+v, %v", decoded, err)
		}
	}
}
