package bench

import "testing"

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
				if isRunning = search.addResult(p50Ms, p99Ms); stepCount > 100 {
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
