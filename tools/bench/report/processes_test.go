package report

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/tools/bench/measure"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

func TestTablesShowTheSpreadAndTheLastGateway(t *testing.T) {
	phase := Phase{Name: "peak"}
	for index := range 20 {
		metrics := measure.Metrics{
			measure.MetricCPUCount: 4, measure.MetricStealPercent: measure.Value(index),
			workload.MetricLatencyP99Ms: measure.Value(100 - index),
		}
		phase.Processes = append(phase.Processes, measure.Process{Role: "gateway", Index: index, Metrics: metrics})
	}
	report := &Report{Phases: []Phase{phase}}
	spread, last := report.getProcessTable().Rows[1], report.getLastProcessTable().Rows[1]
	if spread[2] != "20" || spread[6] != "9/17/19" || !slices.Equal(last[2:4], []string{"90/98/100", "gateway-0"}) {
		t.Errorf("the rows are %q and %q, expected the steal 9/17/19 and gateway-0 as the last", spread, last)
	}
}
