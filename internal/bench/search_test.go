package bench

import "testing"

func TestSearchFindsTheCapacity(t *testing.T) {
	for _, capacity := range []float64{0, 1, 30_000, 400_000, 1_234_567} {
		search, stepCount := rateSearch{rate: 400_000}, 1
		// The first step fails for a transient reason.
		for search.addResult(search.rate <= capacity && stepCount > 1, stepCount == 1) {
			if stepCount++; stepCount > 100 {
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
