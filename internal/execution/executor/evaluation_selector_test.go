package executor

import (
	"testing"
	"time"
)

// simulatedLoad gives the nanoseconds per batch in each mode.
type simulatedLoad struct {
	serialCost, evaluatingCost time.Duration
	evaluatedPercent           int
}

// runPrepares returns the percentage of the prepares that selector has evaluated.
func (l simulatedLoad) runPrepares(selector *evaluationSelector) int {
	const prepareCount, batchCount = 10_000, 1000
	evaluatingCount := 0
	for range prepareCount {
		sample := applySample{batchCount: batchCount, duration: batchCount * l.serialCost}
		if selector.isEvaluating() {
			sample.evaluatedCount, sample.duration = batchCount*l.evaluatedPercent/100, batchCount*l.evaluatingCost
			evaluatingCount++
		}
		selector.addSample(sample)
	}
	return 100 * evaluatingCount / prepareCount
}

func TestEvaluationRunsOnlyWhileItPays(t *testing.T) {
	var selector evaluationSelector
	for _, test := range []struct {
		name                   string
		load                   simulatedLoad
		minPercent, maxPercent int
	}{
		{"most requests write", simulatedLoad{2000, 1500, 15}, 0, 0},
		{"most requests are rejected", simulatedLoad{500, 300, 85}, 85, 100},
		{"the workers get no CPU", simulatedLoad{500, 900, 85}, 0, 15},
		{"the workers return", simulatedLoad{500, 300, 85}, 85, 100},
		{"the gain is small", simulatedLoad{500, 490, 60}, 0, 15},
		{"the sale sells out", simulatedLoad{400, 100, 99}, 85, 100},
		{"most requests write again", simulatedLoad{2000, 1500, 15}, 0, 0},
	} {
		if percent := test.load.runPrepares(&selector); percent < test.minPercent || percent > test.maxPercent {
			t.Errorf("%s: %d%% of the prepares are evaluated, expected %d to %d%%", test.name, percent,
				test.minPercent, test.maxPercent)
		}
	}
}

func TestOnlyABusyStageIsSaturated(t *testing.T) {
	var load stageLoad
	now := time.Unix(1, 0)
	for _, test := range []struct {
		busyPercent time.Duration
		expected    bool
	}{{45, false}, {80, true}, {45, true}, {30, false}} {
		for range 100 {
			load.addWork(now, now.Add(time.Millisecond*test.busyPercent/100))
			now = now.Add(time.Millisecond)
		}
		if load.isSaturated != test.expected {
			t.Errorf("isSaturated is %t at a load of %d%%", load.isSaturated, test.busyPercent)
		}
	}
}
