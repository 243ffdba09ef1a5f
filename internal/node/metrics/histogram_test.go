package metrics

import (
	"math"
	"testing"
	"time"
)

func TestUpperBoundsAreInclusive(t *testing.T) {
	for index := range BucketCount - 1 {
		var histogram Histogram
		histogram.Observe(GetUpperBound(index))
		histogram.ObserveMany(GetUpperBound(index)+1, 2)
		if histogram.Counts[index] != 1 || histogram.Counts[index+1] != 2 {
			t.Errorf("the counts around the bound of bucket %d are %v", index, histogram.Counts)
		}
	}
}

func TestQuantileOfMergedHistograms(t *testing.T) {
	var fast, slow Histogram
	fast.ObserveMany(-time.Second, 99)
	slow.Observe(time.Hour)
	fast.Add(&slow)
	p99, p100 := fast.getQuantile(0.99), fast.getQuantile(1)
	if p99 != GetUpperBound(0) || p100 != GetUpperBound(BucketCount-1) {
		t.Errorf("p99 is %v and p100 is %v, expected the first and the last bucket", p99, p100)
	}
}

// getQuantile returns the upper bound of the bucket that contains the quantile
// (0 to 1), or 0 if the histogram is empty.
func (h *Histogram) getQuantile(quantile float64) time.Duration {
	rank := max(uint64(math.Ceil(quantile*float64(h.GetCount()))), 1)
	var cumulativeCount uint64
	for index, count := range h.Counts {
		cumulativeCount += count
		if cumulativeCount >= rank {
			return GetUpperBound(index)
		}
	}
	return 0
}
