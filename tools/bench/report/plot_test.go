package report

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/tools/bench/measure"
)

func TestTooltipNamesThePercentileAndCloseLabelsDoNotOverlap(t *testing.T) {
	p := (&Report{Percentiles: []measure.PercentilePoint{{Percentile: 99.95, LatencyMs: 4}}}).getPercentilePlot()
	p.xMarkers = slices.Repeat([]marker{{1, "pause primary"}}, 10)
	drawn := p.draw()
	if tooltip := drawn.Lines[0].Dots[0].Tooltip; tooltip != "latency at 99.95: "+FormatNumber(4) {
		t.Errorf("tooltip = %q, expected the percentile 99.95", tooltip)
	}
	isRowUsed := map[float64]bool{}
	for _, label := range drawn.XMarkers {
		if label.Label != "" && isRowUsed[label.Row] {
			t.Errorf("two labels overlap in row %v", label.Row)
		}
		isRowUsed[label.Row] = true
	}
}
