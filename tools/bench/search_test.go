package bench

import (
	"slices"
	"testing"

	"github.com/palomar-seats/packlog/tools/bench/report"
	"github.com/palomar-seats/packlog/tools/bench/workload"
)

func TestConfirmationLowersTheRateUntilAStepPasses(t *testing.T) {
	allRates := []float64{1000, 961, 888, 759, 554}
	for _, testCase := range []struct {
		capacity, expectedRate float64
		expectedStepCount      int
	}{{1000, 1000, 1}, {900, 888, 3}, {554, 554, 5}, {500, 0, 5}} {
		var rates []float64
		rate, err := confirmRate(1000, func(rate float64) (report.SearchStep, error) {
			rates = append(rates, rate)
			if rate > testCase.capacity {
				return report.SearchStep{Status: report.StatusFail}, nil
			}
			return report.SearchStep{Status: report.StatusPass}, nil
		})
		if err != nil || rate != testCase.expectedRate || !slices.Equal(rates, allRates[:testCase.expectedStepCount]) {
			t.Errorf("%+v: the result is %v (error %v) after steps at %v", testCase, rate, err, rates)
		}
	}
}

func TestSearchFindsTheCapacityDespiteATransient(t *testing.T) {
	for _, capacity := range []float64{0, 1, 30_000, 400_000, 1_234_567} {
		// Up to two consecutive steps fail whatever their rate is.
		for transientStepCount := range 3 {
			search, stepCount := rateSearch{rate: 400_000}, 0
			for isRunning := true; isRunning; stepCount++ {
				p50Ms, p99Ms := 2.0, 5.0
				if search.rate > capacity {
					p50Ms, p99Ms = 100, 200
				} else if stepCount < transientStepCount {
					p99Ms = 80
				}
				isRunning = search.addResult(p50Ms, p99Ms)
				if stepCount > 100 {
					t.Fatalf("capacity %v: the search does not end: %+v", capacity, search)
				}
			}
			if search.highestPassing > capacity || search.highestPassing*searchPrecision < capacity {
				t.Errorf("capacity %v: the search found %v", capacity, search.highestPassing)
			}
			if capacity >= 30_000 && stepCount > maxSearchStepCount {
				t.Errorf("capacity %v: the search took %d steps", capacity, stepCount)
			}
		}
	}
}

func TestIncompressibleWorkloadPassesTheChecks(t *testing.T) {
	t.Parallel()
	w := loadScaledWorkload(t, "incompressible", 0.05, 2000)
	result, err := Run(t.Context(), Options{Workload: w})
	if err != nil {
		t.Fatal(err)
	}
	if result.ViolationCount != 0 || !(result.Metrics.Get(workload.MetricHoldSuccessFraction) > 0) {
		t.Errorf("the report has %d violations and the metrics %v", result.ViolationCount, result.Metrics)
	}
}
