package report

import (
	"strings"
	"testing"

	"github.com/palomar-seats/packlog/tools/bench/measure"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

func TestVerdictNamesALateGenerator(t *testing.T) {
	for _, test := range []struct {
		lagMs, acknowledgedFraction measure.Value
		isLate                      bool
	}{{2, 1, false}, {9, 1, true}, {9, 0.5, false}} {
		metrics := measure.Metrics{
			workload.MetricSchedulingLagP99Ms:   test.lagMs,
			workload.MetricAcknowledgedFraction: test.acknowledgedFraction,
		}
		report := Report{
			Phases:   []Phase{{Name: "peak", Metrics: metrics, IsGeneratorLate: IsGeneratorLate(metrics)}},
			Criteria: []Criterion{{Status: StatusFail}},
		}
		verdict := report.getVerdict()
		if !strings.HasPrefix(verdict, "FAIL") || strings.Contains(verdict, `lag in phase "peak"`) != test.isLate {
			t.Errorf("the verdict for %+v is %q", test, verdict)
		}
	}
}

func TestLateGeneratorFailsARunThatBoundsLatency(t *testing.T) {
	for metric, isPass := range map[workload.Metric]bool{
		workload.MetricLatencyP99Ms: false, workload.MetricWorstSecondP99Ms: false,
		workload.MetricViewChangeCount: true,
	} {
		report := Report{
			Phases:   []Phase{{IsGeneratorLate: true}},
			Criteria: []Criterion{EvaluateCriterion(workload.Criterion{Metric: metric, Max: new(50.0)}, 9)},
		}
		if report.IsPass() != isPass {
			t.Errorf("the verdict with a bound on %s is %q", metric, report.getVerdict())
		}
	}
}
